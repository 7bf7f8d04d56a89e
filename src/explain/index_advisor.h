#pragma once

#include <set>
#include <string>
#include <vector>

#include "btree/page_source.h"

namespace coldpage {

// Read-only SQL that has run.
struct ObservedQuery {
  std::string sql;
  std::set<PageNumber> read_pages;
  uint64_t result_row_count = 0;
};

// Returns CREATE INDEX statements that SQLite's plan for `query` would use, all together, and of
// which each is estimated to halve the pages read of its table. Only tables of which the query read
// `min_read_bytes` count. Reads a sample of their leaves, and builds no index. Blocks.
Result<std::vector<std::string>> AdviseIndexes(PageSource& pages, const ObservedQuery& query,
                                               uint64_t min_read_bytes = kMiB);

}  // namespace coldpage
