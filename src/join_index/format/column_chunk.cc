#include "join_index/format/column_chunk.h"

#include <algorithm>
#include <array>
#include <unordered_map>

#include "join_index/format/integer_stream.h"

namespace coldpage {
namespace {

constexpr size_t kCopyBlockBytes = 8;

enum Tag : uint8_t {
  kNull,
  kInteger,
  kReal,
  kText,
  kTextPrefix,
  kBlob,
  kBlobPrefix,
  kUnknown,
  kMissing
};
enum Stream : uint8_t { kIntegerStream, kRealStream, kStringStream, kNoStream };

Tag GetTag(const Value& value) {
  switch (value.type) {
    case ValueType::kNull:
      return kNull;
    case ValueType::kInteger:
      return kInteger;
    case ValueType::kReal:
      return kReal;
    case ValueType::kText:
      return value.is_prefix ? kTextPrefix : kText;
    case ValueType::kBlob:
      return value.is_prefix ? kBlobPrefix : kBlob;
    default:
      return value.is_missing ? kMissing : kUnknown;
  }
}

Stream GetStream(uint8_t tag) {
  if (tag == kNull || tag >= kUnknown) return kNoStream;
  return static_cast<Stream>(std::min<int>(tag - kInteger, kStringStream));
}

void AppendDictionary(std::string& output, std::span<const std::string_view> strings) {
  std::vector<int64_t> shared_sizes;
  std::vector<int64_t> suffix_sizes;
  std::string suffixes;
  std::string_view previous;
  for (const std::string_view string : strings) {
    const size_t shared_size = std::ranges::mismatch(string, previous).in1 - string.begin();
    shared_sizes.push_back(static_cast<int64_t>(shared_size));
    suffix_sizes.push_back(static_cast<int64_t>(string.size() - shared_size));
    suffixes.append(string.substr(shared_size));
    previous = string;
  }
  AppendVarint(output, strings.size());
  AppendIntegerStream(output, shared_sizes);
  AppendIntegerStream(output, suffix_sizes);
  AppendCompressedBytes(output, suffixes);
}

// Copies whole blocks, so it can read and write up to a block past `size`. For strings this short,
// that is several times faster than a copy of variable size.
void CopyBlocks(char* output, const char* input, size_t size) {
  for (size_t offset = 0; offset < size; offset += kCopyBlockBytes) {
    std::memmove(output + offset, input + offset, kCopyBlockBytes);
  }
}

bool ReadDictionary(ByteReader& reader, size_t max_count, std::string& bytes,
                    std::vector<uint32_t>& offsets) {
  const uint64_t count = reader.ReadVarint();
  if (count > max_count) return false;
  const std::vector<int64_t> shared_sizes = ReadIntegerStream(reader, count);
  const std::vector<int64_t> suffix_sizes = ReadIntegerStream(reader, count);
  std::string suffixes = ReadCompressedBytes(reader, count * kMaxSummaryValueBytes);
  offsets.resize(count + 1);
  uint64_t previous_size = 0;
  uint64_t suffix_bytes = 0;
  for (size_t index = 0; index < count; ++index) {
    const auto shared_size = static_cast<uint64_t>(shared_sizes[index]);
    const auto suffix_size = static_cast<uint64_t>(suffix_sizes[index]);
    if (shared_size > previous_size || suffix_size > kMaxSummaryValueBytes - shared_size)
      return false;
    previous_size = shared_size + suffix_size;
    suffix_bytes += suffix_size;
    offsets[index + 1] = offsets[index] + previous_size;
  }
  if (suffix_bytes > suffixes.size()) return false;
  suffixes.append(kCopyBlockBytes, '\0');
  bytes.resize(offsets.back() + kCopyBlockBytes);
  const char* suffix = suffixes.data();
  for (size_t index = 0; index < count; ++index) {
    char* const output = bytes.data() + offsets[index];
    if (index > 0) CopyBlocks(output, bytes.data() + offsets[index - 1], shared_sizes[index]);
    CopyBlocks(output + shared_sizes[index], suffix, suffix_sizes[index]);
    suffix += suffix_sizes[index];
  }
  return true;
}

}  // namespace

std::string EncodeColumnChunk(std::span<const Value> values) {
  std::vector<int64_t> tags;
  tags.reserve(values.size());
  std::array<std::vector<int64_t>, kNoStream> streams;
  std::unordered_map<std::string_view, int64_t> string_indexes;
  std::vector<std::string_view> strings;
  for (const Value& value : values) {
    tags.push_back(GetTag(value));
    if (value.type == ValueType::kInteger) {
      streams[kIntegerStream].push_back(value.integer);
    } else if (value.type == ValueType::kReal) {
      streams[kRealStream].push_back(std::bit_cast<int64_t>(value.real));
    } else if (value.HasBytes()) {
      const auto [entry, is_new] = string_indexes.try_emplace(value.bytes, strings.size());
      if (is_new) strings.push_back(value.bytes);
      streams[kStringStream].push_back(entry->second);
    }
  }
  std::string output;
  AppendIntegerStream(output, tags);
  for (const std::vector<int64_t>& stream : streams) AppendIntegerStream(output, stream);
  if (!strings.empty()) AppendDictionary(output, strings);
  return output;
}

ColumnChunk::ColumnChunk(std::string_view encoded, size_t row_count) {
  if (!Decode(encoded, row_count)) tags_.clear();
}

bool ColumnChunk::Decode(std::string_view encoded, size_t row_count) {
  ByteReader reader(encoded);
  std::array<size_t, kNoStream + 1> counts{};
  if (const std::optional<int64_t> tag = ReadConstantStream(reader)) {
    tags_.assign(row_count, *tag);
    counts[GetStream(*tag)] = row_count;
  } else {
    const std::vector<int64_t> tags = ReadIntegerStream(reader, row_count);
    tags_.assign(tags.begin(), tags.end());
    for (const uint8_t tag : tags_) ++counts[GetStream(tag)];
  }
  for (const Stream stream : {kIntegerStream, kRealStream, kStringStream}) {
    std::vector<int64_t> values = ReadIntegerStream(reader, counts[stream]);
    if (values.size() == row_count) {
      payloads_ = std::move(values);
      continue;
    }
    if (!values.empty()) payloads_.resize(row_count);
    for (size_t row = 0, index = 0; index < values.size(); ++row) {
      if (GetStream(tags_[row]) == stream) payloads_[row] = values[index++];
    }
  }
  return (counts[kStringStream] == 0 ||
          ReadDictionary(reader, counts[kStringStream], dictionary_, dictionary_offsets_)) &&
         reader.ok();
}

bool ColumnChunk::HasInteger(size_t first_row, size_t end_row, int64_t integer) const {
  end_row = std::min({end_row, tags_.size(), payloads_.size()});
  for (size_t row = first_row; row < end_row; ++row) {
    if (payloads_[row] == integer && tags_[row] == kInteger) return true;
  }
  return false;
}

Value ColumnChunk::GetValue(size_t row) const {
  if (row >= tags_.size()) return {};
  const uint8_t tag = tags_[row];
  if (tag == kInteger) return Value::CreateInteger(payloads_[row]);
  if (tag == kNull) return Value::CreateNull();
  if (tag == kReal) return Value::CreateReal(std::bit_cast<double>(payloads_[row]));
  if (tag >= kUnknown) return {.is_missing = tag == kMissing};
  const auto index = static_cast<uint64_t>(payloads_[row]);
  if (index >= dictionary_offsets_.size() - 1) return {};
  return {.type = tag <= kTextPrefix ? ValueType::kText : ValueType::kBlob,
          .is_prefix = tag == kTextPrefix || tag == kBlobPrefix,
          .bytes = {dictionary_.data() + dictionary_offsets_[index],
                    dictionary_.data() + dictionary_offsets_[index + 1]}};
}

}  // namespace coldpage
