#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "btree/tree.h"
#include "util/runtime.h"
#include "util/sqlite_api.h"

namespace coldpage {

// Returns whether `entry` is a virtual table with the option `content`, even an empty one.
bool HasExternalContent(const SchemaEntry& entry);

// Returns the tables that RebuildFullTextReals would check. Scans their content twice. Blocks.
Result<std::vector<SchemaEntry>> ListFullTextTablesWithReals(PageSource& pages,
                                                             Duration max_cpu_time);

// Older versions of SQLite index a real number of a full-text table with 15 digits, so this one
// would delete other tokens. Replaces `pages` by a copy in TMPDIR in which such indexes are
// rebuilt, and adds a message to `warnings` for each. An index that is incomplete or cannot be
// checked stays unchanged, also with a message. `max_cpu_time` applies to the
// scan of all tables, and to each rebuild. Blocks.
Status RebuildFullTextReals(std::unique_ptr<PageSource>& pages, Duration max_cpu_time,
                            std::vector<std::string>& warnings);

// Calls `update_rows`, which changes `table` without triggers. Returns kUnsupported if that changes
// a generated column that a trigger can copy into a contentless full-text index. The caller must
// then roll back.
Status PreserveContentlessIndexes(sqlite3* connection, std::span<const SchemaEntry> schema,
                                  const SchemaEntry& table,
                                  const std::function<Status()>& update_rows);

// Calls `update_rows`, which changes table `table_name` without triggers, and rebuilds each
// full-text index whose external content changes with it. It can undo and repeat that call. Returns
// kUnsupported if an index has a changed row, but is incomplete or cannot be rebuilt. Requires a
// transaction, which the caller must roll back after an error.
Status UpdateFullTextContent(sqlite3* connection, std::span<const SchemaEntry> schema,
                             std::string_view table_name,
                             const std::function<Status()>& update_rows);

}  // namespace coldpage
