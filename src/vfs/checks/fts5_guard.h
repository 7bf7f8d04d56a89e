#pragma once

#include "vfs/checks/schema_cache.h"
#include "vfs/files/write_buffer.h"

namespace coldpage {

// Keeps a SQLite before 3.44 from changing an FTS5 index that it could corrupt.
//
// When the older one merges a delete marker with an entry that has no delete flag, it drops both.
// The merges of later versions clear that flag even if a third segment has the same term and rowid,
// whose entry then reappears. An index with at most one segment is safe.
//
// Before it changes an index, an older SQLite scans for such entries. If no index has any, it
// stores a hash of the structure records in the database header, which saves the next commit that
// scan.

// Refuses `changes`, which were made on `base`, or stores the hash in them. Never refuses them in
// SQLite 3.44 and later. Requires WriteBuffer::Finish.
Status CheckFts5Commit(const CommitSchemas& schemas, const DatabaseVersion& base,
                       WriteBuffer& changes);
// Returns the names of the tables that an older SQLite must not change. Scans their indexes.
Result<std::vector<std::string>> ListIncompatibleFts5Tables(PageSource& pages);

}  // namespace coldpage
