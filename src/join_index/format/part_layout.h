#pragma once

// A large section is stored as several objects, its parts. The part that describes a key follows
// from the key alone, so round 1 can name it before it has read any byte of the database. See
// journal/section-parts.md.

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "btree/value.h"
#include "util/coding.h"

namespace coldpage {

inline constexpr size_t kMaxPartCount = 16;
// The part of a key also has this many rows before and after the key's rows, and at each end of the
// tree. That covers the LIMIT of a typical page of results.
inline constexpr uint64_t kPartMarginRowCount = 256;

// The first `key_bit_count` bits of a key are the number of its bucket, and the buckets are
// assigned to the parts round-robin. A layout therefore reveals no key of the database.
struct PartLayout {
  uint8_t part_count = 0;  // Zero for a section that is not partitioned.
  uint8_t key_bit_count = 0;
  // ComputeNameId of the tree whose leading column or rowid is the key: the section's own tree, or
  // an index whose order is almost that of the section's table.
  uint16_t key_tree_id = 0;

  // Makes `reader` fail if the layout is malformed.
  static PartLayout Decode(ByteReader& reader);
  void Encode(std::string& output) const;

  // `key` is a result of EncodePartKey. Requires a nonzero `part_count`.
  size_t GetPartIndex(std::string_view key) const;
  // Returns one bit for each part that has a key between the two, inclusive and in either order.
  uint32_t GetPartMask(std::string_view first_key, std::string_view last_key) const;

  auto operator<=>(const PartLayout&) const = default;  // NOLINT(modernize-use-nullptr)
};

// Returns bytes that preserve the order of numbers, of blobs, and of text in any letter case.
std::string EncodePartKey(const Value& value);

std::string GetPartName(std::string_view section_name, size_t part_index);

// Returns a hash of the name of a tree or column that ignores letter case.
uint16_t ComputeNameId(std::string_view name);

inline uint32_t MakeColumnId(uint16_t table_id, uint16_t column_name_id) {
  return uint32_t{table_id} << 16 | column_name_id;
}

}  // namespace coldpage
