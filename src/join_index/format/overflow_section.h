#pragma once

// The overflow section of a tree has one row for each leaf cell that has overflow pages.

#include <span>
#include <vector>

#include "join_index/format/section.h"
#include "join_index/format/section_info.h"

namespace coldpage {

struct OverflowRow {
  PageNumber leaf_page = 0;
  int64_t key = 0;  // The rowid of a table cell, or the index of an index cell in its leaf.
  OverflowChain chain;
};

// `rows` are in key order. A chain with more than about 60 discontinuities loses its tail.
std::string EncodeOverflowSection(std::span<const OverflowRow> rows, bool is_table);

// Returns the rows of `leaf_page` whose key is within the inclusive bounds.
std::vector<OverflowRow> FindOverflowRows(SectionCursor& cursor, bool is_table,
                                          PageNumber leaf_page, int64_t min_key, int64_t max_key);

// Returns the overflow pages of all rows of an encoded section, and at most about `max_count`.
std::vector<PageNumber> ListOverflowPages(const Bytes& section, bool is_table, size_t max_count);

// Encodes the pages after the first as runs of consecutive pages, in at most
// kMaxSummaryValueBytes.
std::string EncodeChainTail(std::span<const PageNumber> pages);
std::vector<PageNumber> DecodeChain(PageNumber first_page, std::string_view tail);

}  // namespace coldpage
