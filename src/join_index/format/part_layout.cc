#include "join_index/format/part_layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "util/checksum.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr size_t kMaxPartKeyBytes = 32;  // Enough for any `key_bit_count`.

// A key is padded with zeros.
int GetKeyBit(std::string_view key, size_t index) {
  return index / 8 < key.size() ? static_cast<uint8_t>(key[index / 8]) >> (7 - index % 8) & 1 : 0;
}

std::string EncodeIntegerKey(int64_t integer) {
  std::string key;
  AppendFixed(key, static_cast<uint64_t>(integer) ^ uint64_t{1} << 63);
  std::ranges::reverse(key);
  return key;
}

}  // namespace

PartLayout PartLayout::Decode(ByteReader& reader) {
  const auto part_count = reader.ReadFixed<uint8_t>();
  if (part_count == 0) return {};
  if (part_count > kMaxPartCount) {
    reader.SetFailed();
    return {};
  }
  return {part_count, reader.ReadFixed<uint8_t>(), reader.ReadFixed<uint16_t>()};
}

void PartLayout::Encode(std::string& output) const {
  AppendFixed(output, part_count);
  if (part_count == 0) return;
  AppendFixed(output, key_bit_count);
  AppendFixed(output, key_tree_id);
}

size_t PartLayout::GetPartIndex(std::string_view key) const {
  size_t part_index = 0;
  for (size_t index = 0; index < key_bit_count; ++index) {
    part_index = 2 * part_index + GetKeyBit(key, index);
    if (part_index >= part_count) part_index -= part_count;
  }
  return part_index;
}

uint32_t PartLayout::GetPartMask(std::string_view first_key, std::string_view last_key) const {
  if (last_key < first_key) std::swap(first_key, last_key);
  int bucket_distance = 0;
  for (size_t index = 0; index < key_bit_count && bucket_distance < part_count; ++index) {
    bucket_distance =
        2 * bucket_distance + GetKeyBit(last_key, index) - GetKeyBit(first_key, index);
  }
  const size_t first_part_index = GetPartIndex(first_key);
  uint32_t mask = 0;
  for (int offset = 0; offset <= bucket_distance; ++offset) {
    mask |= 1U << (first_part_index + offset) % part_count;
  }
  return mask;
}

std::string EncodePartKey(const Value& value) {
  switch (value.type) {
    case ValueType::kInteger:
      return EncodeIntegerKey(value.integer);
    case ValueType::kReal:
      // JavaScript clients bind integers as reals, so both must have the same key. The bounds keep
      // the conversion defined, also for a NaN.
      return EncodeIntegerKey(
          static_cast<int64_t>(std::fmin(std::fmax(std::floor(value.real), -9e18), 9e18)));
    case ValueType::kText:
      return ConvertToLowerCase(value.bytes.substr(0, kMaxPartKeyBytes));
    default:
      return std::string(value.bytes.substr(0, kMaxPartKeyBytes));
  }
}

std::string GetPartName(std::string_view section_name, size_t part_index) {
  return fmt::format("{}-p{}", section_name, part_index);
}

uint16_t ComputeNameId(std::string_view name) {
  return static_cast<uint16_t>(ComputeChecksum(ConvertToLowerCase(name)));
}

}  // namespace coldpage
