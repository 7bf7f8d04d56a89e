#pragma once

#include "util/sqlite_api.h"
#include "vfs/checks/schema_cache.h"
#include "vfs/files/write_buffer.h"

namespace coldpage {

// Makes a stored schema cookie identify one schema of its lineage. Every cache of a schema, in any
// process, relies on that. SQLite restarts the cookie when it resets a database, lets a pragma set
// it, and keeps it when SQL writes sqlite_schema directly.
//
// Refuses `changes`, which `connection` made on `base`, or raises their cookie if necessary.
// Returns the amount by which it was raised. Requires WriteBuffer::Finish.
Result<uint32_t> UpdateSchemaCookie(SchemaCache& schemas, const DatabaseVersion& base,
                                    sqlite3* connection, WriteBuffer& changes);

}  // namespace coldpage
