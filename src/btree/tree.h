#pragma once

// Walks the trees of an untrusted database. Each function returns the error of a failed read, or
// kCorrupt for a malformed structure, and does work that is bounded by the page count.

#include <string>
#include <vector>

#include "btree/database_header.h"
#include "btree/page.h"

namespace coldpage {

inline constexpr size_t kMaxTreeDepth = 20;  // As in SQLite.
// No import or commit grows a schema beyond this. A database that an earlier release gave a larger
// one works, but without a join index or planning.
inline constexpr uint64_t kMaxSchemaBytes = 16 * kMiB;

struct TreeLeaf {
  PageNumber page_number = 0;
  // Table b-trees: the inclusive bounds that the interior pages put on the leaf's rowids.
  int64_t min_rowid = INT64_MIN;
  int64_t max_rowid = INT64_MAX;
};

struct TreePages {
  bool is_table = false;                   // False for indexes and WITHOUT ROWID tables.
  std::vector<PageNumber> interior_pages;  // Level by level from the root, each in key order.
  std::vector<TreeLeaf> leaves;            // In key order. No page is listed twice.
};

// Reads the interior pages and the first leaf only, so the other leaves can still be malformed.
Result<TreePages> ListTreePages(PageSource& pages, uint32_t usable_size, PageNumber root_page);

// Returns the pages of a tree that have rows or index entries. It reads the same pages.
Result<std::vector<PageNumber>> ListRecordPages(PageSource& pages, uint32_t usable_size,
                                                PageNumber root_page);

// Reads the path to the first leaf of each tree, in one round for each level. The other functions
// then need no round for each tree. Ignores malformed trees.
Status PrefetchFirstLeaves(PageSource& pages, uint32_t usable_size,
                           std::vector<PageNumber> root_pages);

struct Subtree {
  PageNumber root_page = 0;
  size_t depth = 0;  // Zero for a whole tree.
};

// Returns each page of a table B-tree that has `is_marked`, has no marked ancestor, and is on the
// path to one of `rowids`, in key order. Returns only `root_page` for an index B-tree. Reads the
// first leaf, and the interior pages above those, in one round for each level.
Result<std::vector<Subtree>> FindMarkedSubtrees(PageSource& pages, uint32_t usable_size,
                                                PageNumber root_page,
                                                std::span<const int64_t> rowids,
                                                const std::vector<bool>& is_marked);

// Returns the ListRecordPages of `subtrees`, which are disjoint parts of the tree at `root_page`,
// in their order. Only a table B-tree can have other parts than the whole. Reads the tree's first
// leaf, and the interior pages of all subtrees in one round for each level.
Result<std::vector<PageNumber>> ListSubtreeRecordPages(PageSource& pages, uint32_t usable_size,
                                                       PageNumber root_page,
                                                       std::vector<Subtree> subtrees);

// Returns the overflow pages of `cell` in chain order. Reads all but the last one.
Result<std::vector<PageNumber>> ListOverflowPages(PageSource& pages, const Cell& cell);
// The same for many cells, whose chains share their rounds of reads.
Result<std::vector<std::vector<PageNumber>>> ListOverflowChains(PageSource& pages,
                                                                std::span<const Cell> cells);

// Returns the whole payload of `cell`.
Result<std::string> ReadPayload(PageSource& pages, uint32_t usable_size, const Cell& cell);

// One row of sqlite_schema, in UTF-8.
struct SchemaEntry {
  bool operator==(const SchemaEntry&) const = default;

  std::string type;  // "table", "index", "view" or "trigger".
  std::string name;
  std::string table_name;
  PageNumber root_page = 0;  // Zero for views, triggers and virtual tables.
  std::string sql;           // Empty for automatic indexes.
};

// Returns the rows in rowid order. sqlite_schema itself, whose root is page 1, is not among them.
// Returns kLimitExceeded if their size exceeds `max_bytes`, which only optional work may set.
Result<std::vector<SchemaEntry>> ReadSchema(PageSource& pages, const DatabaseHeader& header,
                                            uint64_t max_bytes = UINT64_MAX);
// Returns the size that kMaxSchemaBytes limits: that of the entries and their texts.
uint64_t GetSchemaBytes(std::span<const SchemaEntry> entries);
Status MakeSchemaSizeError(uint64_t max_bytes);

}  // namespace coldpage
