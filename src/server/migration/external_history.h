#pragma once

// The tables in which other tools record the migrations that they have applied.

#include <span>

#include "server/migration/migration_directory.h"

namespace coldpage {

// A condition on sqlite_schema for the names that such tools use.
inline constexpr std::string_view kHistoryTableCondition = R"(
    type = 'table' AND name != '_coldpage_migrations' AND EXISTS (
      SELECT 1 FROM (VALUES ('%migrat%'), ('%schemaversion%'), ('%schemarevision%'),
        ('%schemahistory'), ('%schemachange%'), ('schemainfo'), ('%dbversion%'),
        ('databaseversion%'), ('alembicversion%'), ('versioninfo'), ('changelog'),
        ('databasechangelog'), ('playevolutions'), ('sequelizemeta'))
      WHERE replace(replace(lower(name), '_', ''), 'immigra', '') LIKE column1))";

// Returns an error if such a table names one of the `migrations` for which `is_pending(index)`. A
// short number counts only if its row is dated after the first record, since an earlier row can
// belong to another directory with the same numbers.
Status CheckIsNotAppliedExternally(Connection& connection,
                                   std::span<const DirectoryMigration> migrations,
                                   const std::function<bool(size_t index)>& is_pending);

// Adds `migration` to __drizzle_migrations, since Drizzle's migrator would otherwise run it again.
// Has no effect without that table, or without a journal. A table with another name can belong to
// the application or to another directory, and is never written.
Status AddToDrizzleHistory(const DirectoryMigration& migration,
                           const MigrationTransaction& transaction);

}  // namespace coldpage
