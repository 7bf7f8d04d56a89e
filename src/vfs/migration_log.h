#pragma once

// The ids of the migrations that `coldpage sql --all` has applied to a database.
//
// They are stored inside the database, so they commit with their migration and follow every
// restore, fork and export. Each is a row of the table _coldpage_migrations. An ORM can drop that
// table as one that it does not know, so each id is also a row of sqlite_sequence, which SQLite
// never drops and ORMs ignore.

#include <optional>
#include <string>

#include "util/sqlite_api.h"

namespace coldpage {

inline constexpr const char* kMigrationTableName = "_coldpage_migrations";

// Each function returns a SQLite result code.

// Sets `sql_hash` if the migration `id` was applied.
int FindMigration(sqlite3* connection, const std::string& id, std::optional<std::string>& sql_hash);
// Requires a transaction.
int RecordMigration(sqlite3* connection, const std::string& id, const std::string& sql_hash);
// Copies the table's ids to sqlite_sequence. Call it before the table is dropped, because version
// 0.1.0 wrote only the table. It changes nothing if all ids have a copy.
int CopyMigrationIds(sqlite3* connection);

}  // namespace coldpage
