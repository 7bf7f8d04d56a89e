#pragma once

#include <optional>

#include "btree/tree.h"
#include "db/database.h"
#include "vfs/write_buffer.h"

namespace coldpage {

// Keeps a SQLite before 3.44 from changing an FTS5 index that a later one has written.
//
// When the older one merges a delete marker with an entry that has no delete flag, it drops both.
// The merges of later versions clear that flag even if a third segment has the same term and rowid,
// whose entry then reappears. An index with at most one segment is safe.
//
// Each commit of an older SQLite stores a hash of the other indexes' structure records in the
// database header, so the next one can tell whether anything else has changed them.
//
// One for each connection. Not thread-safe.
class Fts5Guard {
 public:
  // Refuses `changes`, which were made on `base`, or stores the hash in them. Never refuses them
  // in SQLite 3.44 and later. Requires WriteBuffer::Finish.
  Status CheckCommit(const DatabaseVersion& base, WriteBuffer& changes);

 private:
  struct Structure {
    SchemaEntry data_table;
    std::string record;
    size_t segment_count = 0;
  };

  // Returns zero if no index has several segments.
  static uint32_t HashStructures(const std::vector<Structure>& structures);
  Result<std::vector<Structure>> ReadStructures(PageSource& pages);
  // For SQLite 3.44 and later. Keeps the hash of the indexes as an older SQLite left them: VACUUM
  // clears it, and an imported file has none.
  Status PreserveHash(PageSource& base_pages, std::string_view base_header, WriteBuffer& changes);

  // The key of `data_tables_`.
  uint64_t lineage_id_ = 0;
  std::optional<uint32_t> schema_cookie_;
  std::vector<SchemaEntry> data_tables_;
};

}  // namespace coldpage
