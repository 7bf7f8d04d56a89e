#pragma once

#include <optional>

#include "btree/tree.h"
#include "db/base/database.h"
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
//
// One for each connection. Not thread-safe.
class Fts5Guard {
 public:
  // Refuses `changes`, which were made on `base`, or stores the hash in them. Never refuses them
  // in SQLite 3.44 and later. Requires WriteBuffer::Finish.
  Status CheckCommit(const DatabaseVersion& base, WriteBuffer& changes);
  // Returns the names of the tables that an older SQLite must not change. Scans their indexes.
  Result<std::vector<std::string>> ListIncompatibleTables(PageSource& pages);

 private:
  struct Structure {
    SchemaEntry data_table;
    std::string record;
    size_t segment_count = 0;
  };

  // Returns zero if no index has several segments.
  static uint32_t HashStructures(const std::vector<Structure>& structures);
  Result<std::vector<Structure>> ReadStructures(PageSource& pages);
  // Returns false for an index that was dropped or emptied.
  static bool IsModified(const Structure& before, const std::vector<Structure>& new_structures);

  // The key of `data_tables_`.
  uint64_t lineage_id_ = 0;
  std::optional<uint32_t> schema_cookie_;
  std::vector<SchemaEntry> data_tables_;
};

}  // namespace coldpage
