#pragma once

// What a directory of migrations does to one database.

#include "server/migration/migration_directory.h"

namespace coldpage {

// The ids of a directory and of a database, each in one list.
struct MigrationReport {
  std::vector<std::string> applied_ids;
  std::vector<std::string> pending_ids;
  std::vector<std::string> changed_ids;  // The file was edited or renamed after it was applied.
  std::vector<std::string> other_ids;    // Only the database has them.
};

MigrationReport CompareMigrations(std::span<const DirectoryMigration> migrations,
                                  const MigrationRecords& records);

// Applies the first pending migration. Fails if any has changed, or if a later one is applied,
// unless `allows_out_of_order`.
Result<StepOutcome> ApplyNextMigration(std::span<const DirectoryMigration> migrations,
                                       bool allows_out_of_order,
                                       const MigrationTransaction& transaction);

// Records the migrations from `first_index` through `last_index` with their current SQL, without
// running them. Fails if an earlier one is pending.
Result<StepOutcome> MarkMigrationsApplied(std::span<const DirectoryMigration> migrations,
                                          size_t first_index, size_t last_index,
                                          const MigrationTransaction& transaction);

}  // namespace coldpage
