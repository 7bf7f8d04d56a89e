#pragma once

// Finds the columns that joins can follow: declared foreign keys, and columns whose sampled values
// are found in a unique key. See journal/key-inference.md.

#include <functional>
#include <map>
#include <set>
#include <span>

#include "join_index/builder/source_tree.h"

namespace coldpage {

struct InferredKey {
  JoinRole role = JoinRole::kNone;
  // The length of a string's prefix that finds its row among the keys. Zero if it is not known.
  size_t prefix_bytes = 0;
  uint64_t json_member_mask = 0;  // The members that hold keys, if the column holds JSON objects.
};

using InferredKeys = std::map<ColumnId, InferredKey>;

// Calls a function with each index below a count, in parallel, and returns any failed read.
using TaskRunner = std::function<Status(size_t, const std::function<void(size_t)>&)>;

// Examines the columns of the tables whose root pages are in `table_roots`. `trees` are all trees
// of the database.
Result<InferredKeys> InferKeys(PageSource& pages, const DatabaseHeader& header,
                               std::span<const SourceTree> trees,
                               const std::set<PageNumber>& table_roots,
                               const TaskRunner& run_tasks);

}  // namespace coldpage
