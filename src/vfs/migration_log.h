#pragma once

// The ids of the migrations that `coldpage sql --all` has applied to a database.
//
// They are stored inside the database, so they commit with their migration and follow every
// restore, fork and export. Each is a row of the table _coldpage_migrations. An ORM can drop that
// table as one that it does not know, so each id is also a row of sqlite_sequence, which cannot be
// dropped and which ORMs ignore.

#include <functional>
#include <string>

#include "util/sqlite_api.h"
#include "util/status.h"

namespace coldpage {

// Each int result is a SQLite result code.

// Visits the rows of the table, and then their copies.
int VisitMigrationRecords(
    sqlite3* connection,
    const std::function<void(const std::string& id, const std::string& sql_hash)>& visit);
// Adds the record of `id`, or replaces its hash. Requires a transaction.
int RecordMigration(sqlite3* connection, const std::string& id, const std::string& sql_hash);
// Returns an error if both copies of an id were deleted, which the extension cannot prevent. Call
// it after RecordMigration, in the same transaction.
Status CheckMigrationIdsAreComplete(sqlite3* connection);
// Call it before stepping a user's `statement`. DROP, ALTER, DELETE and VACUUM can remove one copy
// of the ids, so this first completes the other. Outside a transaction that is a commit of its own,
// which is harmless to repeat.
int ProtectMigrationIds(sqlite3_stmt* statement);

}  // namespace coldpage
