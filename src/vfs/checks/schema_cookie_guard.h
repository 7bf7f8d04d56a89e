#pragma once

#include <optional>
#include <set>

#include "btree/database_header.h"
#include "db/base/database.h"
#include "util/sqlite_api.h"
#include "vfs/files/write_buffer.h"

namespace coldpage {

// Makes a stored schema cookie identify one schema of its lineage. Every cache of a schema, in any
// process, relies on that.
//
// SQLite restarts the cookie when it resets a database, lets a pragma set it, and keeps it when SQL
// writes sqlite_schema directly.
//
// One for each connection. Not thread-safe.
class SchemaCookieGuard {
 public:
  // Refuses `changes`, which `connection` made on `base`, or raises their cookie if necessary.
  // Returns the amount by which it was raised. Requires WriteBuffer::Finish.
  Result<uint32_t> UpdateHeader(const DatabaseVersion& base, sqlite3* connection,
                                WriteBuffer& changes);

 private:
  // `header` is that of `base_pages`.
  Result<bool> HasSchemaChanged(PageSource& base_pages, const DatabaseHeader& header,
                                WriteBuffer& changes);

  // The key of `schema_pages_`.
  uint64_t lineage_id_ = 0;
  std::optional<uint32_t> schema_cookie_;
  std::set<PageNumber> schema_pages_;  // Of sqlite_schema, without page 1.
};

}  // namespace coldpage
