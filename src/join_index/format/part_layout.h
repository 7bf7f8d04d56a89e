#pragma once

// A large section is stored as several objects, its parts. The part that describes a key follows
// from the key alone, so round 1 can name it before it has read any byte of the database. See
// journal/section-parts.md.

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "btree/value.h"
#include "util/coding.h"

namespace coldpage {

inline constexpr size_t kMaxPartCount = 16;
inline constexpr size_t kMaxTermPartCount = 65;
// Stands for the column's name in the column id of a term section.
inline constexpr uint16_t kTermsNameId = 0;
// The part of a key also has this many rows before and after the key's rows, and at each end of the
// tree. That covers the LIMIT of a typical page of results.
inline constexpr uint64_t kPartMarginRowCount = 256;

// The first `key_bit_count` bits of a key are the number of its bucket, and the buckets are
// assigned to the parts round-robin. A layout therefore reveals no key of the database.
struct PartLayout {
  // Marks the layout of a term section, whose key is a hash of the first characters of a term.
  static constexpr uint8_t kTermKeyBitCount = UINT8_MAX;

  uint8_t part_count = 0;  // Zero for a section that is not partitioned.
  uint8_t key_bit_count = 0;
  // ComputeNameId of the tree whose leading column or rowid is the key: the section's own tree, or
  // an index whose order is almost that of the section's table. In a term section, that of
  // the full-text table.
  uint16_t key_tree_id = 0;

  // Makes `reader` fail if the layout is malformed.
  static PartLayout Decode(ByteReader& reader);
  void Encode(std::string& output) const;

  bool HasTermKeys() const { return key_bit_count == kTermKeyBitCount; }
  // Requires HasTermKeys(). The result is not zero, which is the part of the documents.
  size_t GetTermPartIndex(std::string_view term) const;

  // Returns the parts that a seek for `key` reads, or in a term section a search for that text.
  // `key` is a result of EncodePartKey. Requires a nonzero `part_count`.
  std::vector<size_t> ListPartIndexes(std::string_view key) const;
  // As ListPartIndexes, for a layout without term keys.
  size_t GetPartIndex(std::string_view key) const;
  // Returns one bit for each part that has a key between the two, inclusive and in either order.
  uint32_t GetPartMask(std::string_view first_key, std::string_view last_key) const;

  auto operator<=>(const PartLayout&) const = default;  // NOLINT(modernize-use-nullptr)
};

// Returns whether all terms that start with `prefix` are in the same part.
bool IsPrefixInOnePart(std::string_view prefix);

// Returns bytes that preserve the order of numbers, of blobs, and of text in any letter case.
std::string EncodePartKey(const Value& value);

std::string GetPartName(std::string_view section_name, size_t part_index);

// Returns a hash of the name of a tree or column that ignores letter case.
uint16_t ComputeNameId(std::string_view name);

inline uint32_t MakeColumnId(uint16_t table_id, uint16_t column_name_id) {
  return uint32_t{table_id} << 16 | column_name_id;
}

}  // namespace coldpage
