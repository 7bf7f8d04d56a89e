#include "tools/store/index_log.h"

#include <unistd.h>

#include "util/checksum.h"
#include "util/coding.h"

namespace coldpage::rig {
namespace {

// A record is a 16-bit payload length, the payload's 32-bit checksum, and the payload.
constexpr size_t kHeaderBytes = 6;

std::string EncodeRecord(const LogRecord& record) {
  std::string payload;
  AppendLengthPrefixed(payload, record.key);
  if (record.extent) {
    AppendVarint(payload, record.modified_at_ms);
    AppendVarint(payload, record.extent->offset);
    AppendVarint(payload, record.extent->size);
    AppendFixed(payload, record.extent->md5);
  }
  std::string header;
  AppendFixed<uint16_t>(header, payload.size());
  AppendFixed<uint32_t>(header, ComputeChecksum(payload));
  return header + payload;
}

LogRecord DecodePayload(std::string_view payload) {
  ByteReader reader(payload);
  LogRecord record{.key = reader.ReadLengthPrefixed()};
  if (reader.IsAtEnd()) return record;
  record.modified_at_ms = reader.ReadVarint();
  record.extent = BlobExtent{.offset = reader.ReadVarint(),
                             .size = reader.ReadVarint(),
                             .md5 = reader.ReadFixed<decltype(BlobExtent::md5)>()};
  return record;
}

}  // namespace

Status IndexLog::Open(const std::string& path, const RecordVisitor& visit) {
  path_ = path;
  output_.open(path, std::ios::binary | std::ios::app);
  std::ifstream input(path, std::ios::binary);
  if (!output_ || !input) return MakeErrnoError("open " + path);

  uint64_t valid_bytes = 0;
  std::string header(kHeaderBytes, '\0');
  std::string payload;
  while (input.read(header.data(), kHeaderBytes)) {
    ByteReader header_reader(header);
    payload.resize(header_reader.ReadFixed<uint16_t>());
    if (!input.read(payload.data(), std::ssize(payload))) break;
    if (header_reader.ReadFixed<uint32_t>() != static_cast<uint32_t>(ComputeChecksum(payload))) {
      return MakeError(StatusCode::kCorrupt, "{}: the record at offset {} has a wrong checksum",
                       path, valid_bytes);
    }
    visit(DecodePayload(payload));
    valid_bytes += kHeaderBytes + payload.size();
    ++record_count_;
  }
  if (input.bad()) return MakeErrnoError("read " + path);
  if (truncate(path.c_str(), valid_bytes) != 0) return MakeErrnoError("truncate " + path);
  return {};
}

Status IndexLog::AppendRecord(const LogRecord& record) {
  // A failed stream stays failed, so no record can follow an incomplete one.
  if (!(output_ << EncodeRecord(record) << std::flush)) {
    return MakeError(StatusCode::kIoError, "cannot append to {}", path_);
  }
  ++record_count_;
  return {};
}

Status IndexLog::Rewrite(const std::function<void(const RecordVisitor&)>& produce_records) {
  const std::string temporary_path = path_ + ".new";
  std::ofstream new_output(temporary_path, std::ios::binary | std::ios::trunc);
  uint64_t new_record_count = 0;
  produce_records([&](const LogRecord& record) {
    new_output << EncodeRecord(record);
    ++new_record_count;
  });
  if (!new_output.flush() || rename(temporary_path.c_str(), path_.c_str()) != 0) {
    return MakeErrnoError("rewrite " + path_);
  }
  output_ = std::move(new_output);
  record_count_ = new_record_count;
  return {};
}

}  // namespace coldpage::rig
