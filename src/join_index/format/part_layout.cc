#include "join_index/format/part_layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "util/checksum.h"
#include "util/text.h"

namespace coldpage {
namespace {

// Enough for any `key_bit_count`, and for the words of a search.
constexpr size_t kMaxPartKeyBytes = 96;
// Stemming rarely changes this many characters, and an application rarely searches for a shorter
// prefix.
constexpr size_t kTermKeyCharacterCount = 2;

bool IsContinuationByte(char byte) { return (byte & 0xc0) == 0x80; }

// The built-in tokenizers split ASCII text at the other characters.
bool IsWordByte(char byte) {
  return (byte & 0x80) != 0 || IsDigit(byte) || (byte >= 'a' && byte <= 'z');
}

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
  const PartLayout layout{part_count, reader.ReadFixed<uint8_t>(), reader.ReadFixed<uint16_t>()};
  if (layout.HasTermKeys() ? part_count > 1 && part_count <= kMaxTermPartCount
                           : part_count <= kMaxPartCount) {
    return layout;
  }
  reader.SetFailed();
  return {};
}

void PartLayout::Encode(std::string& output) const {
  AppendFixed(output, part_count);
  if (part_count == 0) return;
  AppendFixed(output, key_bit_count);
  AppendFixed(output, key_tree_id);
}

size_t PartLayout::GetTermPartIndex(std::string_view term) const {
  size_t size = 0;
  for (size_t count = 0; size < term.size(); ++size) {
    if (!IsContinuationByte(term[size]) && ++count > kTermKeyCharacterCount) break;
  }
  return 1 + ComputeChecksum(ConvertToLowerCase(term.substr(0, size))) % (part_count - 1);
}

std::vector<size_t> PartLayout::ListPartIndexes(std::string_view key) const {
  if (!HasTermKeys()) return {GetPartIndex(key)};
  std::vector<size_t> part_indexes = {0};
  for (auto word = key.begin(); (word = std::find_if(word, key.end(), IsWordByte)) != key.end();) {
    const auto end = std::find_if_not(word, key.end(), IsWordByte);
    part_indexes.push_back(GetTermPartIndex({std::exchange(word, end), end}));
  }
  return part_indexes;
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

bool IsPrefixInOnePart(std::string_view prefix) {
  return prefix.size() - std::ranges::count_if(prefix, IsContinuationByte) >=
         kTermKeyCharacterCount;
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
