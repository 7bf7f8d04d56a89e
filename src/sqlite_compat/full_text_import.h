#pragma once

#include <memory>
#include <string>
#include <vector>

#include "btree/tree.h"
#include "util/runtime.h"

namespace coldpage {

// The operator's decisions about the full-text indexes of an imported file, by table name.
struct FullTextChoices {
  std::vector<std::string> rebuilt_tables;
  std::vector<std::string> kept_tables;
};

// Returns kInvalidArgument if a table is in both lists of `choices`.
Status ValidateFullTextChoices(const FullTextChoices& choices);

// Returns kInvalidArgument if `choices` names a table that is no full-text table of `pages`.
Status CheckChosenTablesExist(PageSource& pages, const FullTextChoices& choices);

// Returns the full-text tables whose tokens can depend on the version of SQLite: a function
// computes their content, or it has a real number with more than 15 digits. Blocks.
Result<std::vector<SchemaEntry>> ListFullTextTablesWithReals(PageSource& pages,
                                                             Duration max_cpu_time);

// A delete removes the tokens that this SQLite computes, so an index must have those. Rebuilds the
// `rebuilt_tables`, and compares each version-dependent table that `choices` omits with a trial
// rebuild. If they differ, rebuilds a table that stores its content, and returns kInvalidArgument
// for external content, of which an application can index only some rows, or other text.
//
// A rebuild replaces `pages` by a copy in TMPDIR, and adds a message to `warnings`. So does a
// comparison that is impossible. `max_cpu_time` applies to the scan of all tables and to each
// rebuild, and twice that time to all rebuilds. Blocks.
Status PrepareFullTextIndexes(std::unique_ptr<PageSource>& pages, const FullTextChoices& choices,
                              Duration max_cpu_time, std::vector<std::string>& warnings);

}  // namespace coldpage
