#pragma once

#include <string>
#include <vector>

#include "btree/page_source.h"
#include "btree/value.h"
#include "join_index/format/part_layout.h"

namespace coldpage {

// Column numbers are positions in the stored record, as in the operand P2 of the Column opcode.
inline constexpr int kRowidColumn = -1;     // Of a table b-tree cell or of an index entry.
inline constexpr int kOverflowColumn = -2;  // The overflow pages of each cell.
inline constexpr int kTermsColumn = -3;     // The terms of a full-text index, by its blocks' tree.

// A directory embeds its overflow sections, and the smallest other sections up to this total.
inline constexpr uint64_t kMaxEmbeddedJoinIndexBytes = 384 * kKiB;

struct ObjectDigest {
  uint64_t size = 0;
  uint64_t checksum = 0;  // ComputeChecksum of the object.
};

// Describes a section, or one part of a section.
struct SectionInfo {
  // Usable in an object key. Depends only on the names of the tree and the columns, so tenants
  // with one schema have equal section names.
  std::string name;
  uint64_t size = 0;
  uint64_t checksum = 0;  // ComputeChecksum of its object. Zero if it is embedded or has parts.
  bool is_embedded = false;
  bool is_essential = false;  // Without it, a query can need a third round.
  bool is_of_table = false;   // Its tree is a rowid table.
  uint32_t column_id = 0;     // See SectionEntry::column_id.
  PartLayout layout;
  std::vector<ObjectDigest> parts;  // `layout.part_count` of them.
};

// Returns the parts of `section` in order, or the section itself if it has none. These are what a
// store holds and what a SectionSource supplies.
std::vector<SectionInfo> ListSectionObjects(const SectionInfo& section);

// Returns the name of the section whose first column is `column`.
std::string GetSectionName(std::string_view tree_name, int column);

struct OverflowChain {
  int first_column = 0;  // The first column that is not wholly stored on the leaf.
  std::vector<PageNumber> pages;
};

}  // namespace coldpage
