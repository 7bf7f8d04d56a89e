#pragma once

#include "server/migration/migration_directory.h"

namespace coldpage {

// What `coldpage sql` does to each database. An empty string stands for an option that is not set.
struct MigrationPlan {
  std::string sql;  // Without `migrations`.
  std::string migration_id;
  std::vector<DirectoryMigration> migrations;
  std::string marked_id;
  std::string baseline_id;
  bool allows_out_of_order = false;
};

// Returns an error for a script that SQLite would misread, or that exceeds a limit of the store.
Status CheckScript(const std::string& sql);

// `plan` must outlive the result. Returns kNotFound for an id that no migration has.
Result<MigrationStep> CreateMigrationStep(const MigrationPlan& plan);
// Selects the records that have the id or the SQL of a migration of `plan`.
MigrationRecordFilter CreateRecordFilter(const MigrationPlan& plan);

}  // namespace coldpage
