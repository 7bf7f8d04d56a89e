#pragma once

// The tables in which other tools record the migrations that they have applied.

#include <span>

#include "server/migration/migration_directory.h"

namespace coldpage {

// Returns an error if such a table names one of the `migrations` for which `is_pending(index)`. A
// short number counts only if its row is dated after the first record, since an earlier row can
// belong to another directory with the same numbers.
Status CheckIsNotAppliedExternally(Connection& connection,
                                   std::span<const DirectoryMigration> migrations,
                                   const std::function<bool(size_t index)>& is_pending);

// Adds `migration` to the table of Drizzle's migrator, which would otherwise run it again. Has no
// effect without that table, or without a journal.
Status AddToDrizzleHistory(const DirectoryMigration& migration,
                           const MigrationTransaction& transaction);

}  // namespace coldpage
