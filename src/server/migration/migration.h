#pragma once

// Runs SQL on a database at most once.
//
// If the SQL can write, its id goes into the migration log of the same database, in the
// same transaction. A later attempt therefore learns the outcome of an earlier one from the
// database itself, after a crash or an unknown commit outcome too.

#include <string>
#include <vector>

#include "server/migration/migration_runner.h"

namespace coldpage {

struct Migration {
  // An empty `id` stands for a hash of `sql_text`.
  explicit Migration(std::string sql_text, const std::string& id = "");

  std::string sql;
  // In both lists, the first entry is recorded, and any entry identifies this migration.
  std::vector<std::string> sql_hashes;
  std::vector<std::string> ids;
  bool has_explicit_id;
};

// The MigrationStep of `migration`.
Result<StepOutcome> ApplyMigration(const Migration& migration,
                                   const MigrationTransaction& transaction);

}  // namespace coldpage
