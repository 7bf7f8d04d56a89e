#pragma once

// Reads an FTS5 index from the pages of its %_data table, whose root is `root_page`.

#include "btree/fts5_structure.h"
#include "btree/tree.h"

namespace coldpage {

// Returns an empty record if the row is missing or the tree is malformed.
Result<std::string> ReadFts5Record(PageSource& pages, uint32_t usable_size, PageNumber root_page,
                                   int64_t rowid);

// Returns whether an entry without the delete flag replaces a live entry with the same term and
// rowid in an older segment. `table_sql` is the CREATE VIRTUAL TABLE statement. Reads every leaf.
Result<bool> HasUnflaggedFts5Replacement(PageSource& pages, PageNumber root_page,
                                         std::string_view table_sql,
                                         const Fts5Structure& structure);

}  // namespace coldpage
