#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "btree/tree.h"
#include "util/runtime.h"

namespace coldpage {

// Returns whether `entry` is a virtual table with the option `content`, even an empty one.
bool HasExternalContent(const SchemaEntry& entry);

// Older versions of SQLite index a real number of a full-text table with 15 digits, so this one
// would delete other tokens. Replaces `pages` by a copy in TMPDIR in which such indexes are
// rebuilt, and adds a message to `warnings` for each. An index that is incomplete or cannot be
// checked stays unchanged, also with a message. `max_cpu_time` applies to the
// scan of all tables, and to each rebuild. `recomputed_tables` has the lower-case names of the
// tables whose STORED columns the import has changed. Blocks.
Status RebuildFullTextReals(std::unique_ptr<PageSource>& pages, Duration max_cpu_time,
                            const std::set<std::string>& recomputed_tables,
                            std::vector<std::string>& warnings);

}  // namespace coldpage
