#pragma once

#include "cli/bulk_job.h"
#include "cli/row_printer.h"
#include "cli/script.h"
#include "db/engine/leased_engine.h"
#include "vfs/migration_log.h"

namespace coldpage {

enum class StepOutcome { kSkipped, kDone, kHasNextStep };

// An open transaction, which the runner commits.
struct MigrationTransaction {
  Status RunSql(const std::string& sql, bool disables_foreign_key_actions = false) const;
  Status RecordId(const std::string& id, const std::string& sql_hash) const;

  Connection& connection;
  std::string& announced_sql;  // What the prefetcher plans.
  RowVisitor visit_row;
  MigrationRecords records;  // At the start of the transaction.
};

// Runs inside a transaction. It must decide what to do from the database alone, because it is
// repeated after a conflict or an unknown commit outcome.
using MigrationStep = std::function<Result<StepOutcome>(const MigrationTransaction&)>;

// Runs `step` in one transaction after another, while it returns kHasNextStep. Prints the rows of
// each after its commit is saved. Retries conflicts and unknown outcomes, with `leased_engine` once
// an attempt was fenced. The pages of `expected_sql` are prefetched when the database is opened.
Result<ItemOutcome> RunMigrationSteps(Engine& engine, LeasedEngine& leased_engine,
                                      const std::string& database_name, const MigrationStep& step,
                                      RowPrinter& printer, const std::string& expected_sql = "");

}  // namespace coldpage
