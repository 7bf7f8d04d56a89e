#include "btree/record.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "btree/sqlite_coding.h"

namespace coldpage {
namespace {

constexpr uint64_t kReservedSerialType = 10;

uint64_t GetSerialTypeSize(uint64_t serial_type) {
  static constexpr uint8_t kFixedSizes[] = {0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0};
  return serial_type < 12 ? kFixedSizes[serial_type] : (serial_type - 12) / 2;
}

int64_t LoadSignedInteger(std::string_view bytes) {
  uint64_t value = static_cast<uint8_t>(bytes[0]) >= 0x80 ? UINT64_MAX : 0;
  for (const char byte : bytes) value = value << 8 | static_cast<uint8_t>(byte);
  return static_cast<int64_t>(value);
}

}  // namespace

RecordReader::RecordReader(std::string_view payload) : payload_(payload) {
  const char* position = payload.data();
  uint64_t header_size = 0;
  if (!ReadSqliteVarint(position, position + payload.size(), header_size) ||
      header_size < static_cast<uint64_t>(position - payload.data())) {
    is_header_incomplete_ = true;
    return;
  }
  is_header_incomplete_ = header_size > payload.size();
  body_offset_ = std::min<uint64_t>(header_size, payload.size());
  header_position_ = position;
  header_end_ = payload.data() + body_offset_;
}

uint64_t RecordReader::ReadSerialType() {
  uint64_t serial_type = 0;
  if (ReadSqliteVarint(header_position_, header_end_, serial_type) && serial_type <= UINT32_MAX) {
    return serial_type;
  }
  is_header_incomplete_ = true;
  header_position_ = header_end_;
  return kReservedSerialType;
}

void RecordReader::SkipNext() { body_offset_ += GetSerialTypeSize(ReadSerialType()); }

Value RecordReader::ReadNext() {
  return DecodeNext(payload_.substr(std::min<uint64_t>(body_offset_, payload_.size())));
}

Value RecordReader::DecodeNext(std::string_view body) {
  const uint64_t serial_type = ReadSerialType();
  const uint64_t size = GetSerialTypeSize(serial_type);
  const std::string_view bytes = body.substr(0, size);
  body_offset_ += size;
  if (serial_type >= 12) {
    return {.type = serial_type % 2 == 1 ? ValueType::kText : ValueType::kBlob,
            .is_prefix = bytes.size() < size,
            .bytes = bytes};
  }
  if (serial_type == 0) return Value::CreateNull();
  if (serial_type >= kReservedSerialType || bytes.size() < size) return {};
  if (serial_type >= 8) return Value::CreateInteger(static_cast<int64_t>(serial_type - 8));
  const int64_t integer = LoadSignedInteger(bytes);
  if (serial_type != 7) return Value::CreateInteger(integer);
  const auto real = std::bit_cast<double>(integer);
  return std::isnan(real) ? Value::CreateNull() : Value::CreateReal(real);
}

std::optional<Value> ReadRecordColumn(std::string_view payload, size_t column) {
  RecordReader reader(payload);
  for (size_t index = 0; index < column && reader.HasNext(); ++index) reader.SkipNext();
  if (reader.HasNext()) return reader.ReadNext();
  if (reader.IsHeaderIncomplete()) return Value{};
  return std::nullopt;
}

Value ReadLastRecordColumn(std::string_view payload) {
  RecordReader reader(payload);
  Value value;
  while (reader.HasNext()) value = reader.ReadNext();
  return reader.IsHeaderIncomplete() ? Value{} : value;
}

size_t CountLocalColumns(std::string_view payload) {
  RecordReader reader(payload);
  if (reader.IsHeaderIncomplete()) return 0;
  size_t column_count = 0;
  while (reader.HasNext() && reader.ReadNext().IsExact()) ++column_count;
  return column_count;
}

}  // namespace coldpage
