#pragma once

// The directory lists the sections of each tree, and holds the embedded ones.

#include <optional>
#include <string>
#include <vector>

#include "join_index/format/section_info.h"

namespace coldpage {

// In order of usefulness. Without the essential ones, a query can need a third round.
enum class SectionPriority : uint8_t {
  kOverflow,
  kKey,       // The leading key of an index with its row locator, or an observed join column.
  kJoin,      // A primary key, a declared or inferred foreign key, or a selective key column.
  kFilter,    // Rowids, flags, states, columns that are often NULL, and observed filters.
  kInferred,  // Indexed columns, values that resemble keys, and other further key columns.
  kSort,      // Timestamps.
  kTerms,     // A term section. It is outside the budget of the others.
};

inline bool IsEssential(SectionPriority priority) { return priority <= SectionPriority::kJoin; }

struct SectionColumn {
  int position = 0;           // In the stored record.
  uint32_t prefix_bytes = 0;  // Longer text and blobs are cut, keys only as far as they differ.
  bool is_key = false;        // The column is part of the tree's sort key.
  // If not zero, a JSON object is stored as its projection on these members. See GetJsonMemberBit.
  uint64_t json_member_mask = 0;

  bool operator==(const SectionColumn&) const = default;
};

struct SectionEntry {
  SectionPriority priority = SectionPriority::kKey;
  // Empty for the overflow section, and for the section that has only the rowids of a table.
  std::vector<SectionColumn> columns;
  uint64_t size = 0;  // An estimate until the section is encoded.
  Bytes bytes;        // Empty for an external section.
  // MakeColumnId of the table column that a statement names if it uses the section, or zero.
  uint32_t column_id = 0;
  PartLayout layout;
  std::vector<ObjectDigest> objects;  // Of an external section: the whole section, or its parts.
  // Of a term section: the leaves that compactions found changed since it was built.
  uint64_t changed_leaf_count = 0;

  bool IsOverflow() const { return priority == SectionPriority::kOverflow; }
};

struct TreeEntry {
  std::string name;
  PageNumber root_page = 0;
  bool is_table = false;
  int rowid_position = -1;  // Of an index on a rowid table.
  // What the choice of sections was based on. A rebuild keeps the choice while these still hold.
  uint32_t schema_checksum = 0;
  uint64_t planned_leaf_count = 0;
  uint64_t leaf_checksum = 0;  // Of the leaves' page numbers and rowid bounds.
  // All but the overflow section have the same rows.
  std::vector<SectionEntry> sections;
  std::optional<SectionEntry> term_section;  // See term_section.h.
};

// `trees` are ordered by root page.
std::string EncodeDirectory(const std::vector<TreeEntry>& trees);
// Returns no trees if `directory` is malformed or has another format version.
std::vector<TreeEntry> DecodeDirectory(const Bytes& directory);

SectionInfo DescribeSection(const TreeEntry& tree, const SectionEntry& section);

}  // namespace coldpage
