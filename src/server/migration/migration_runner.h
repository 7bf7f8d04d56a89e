#pragma once

#include "db/engine/leased_engine.h"
#include "server/migration/migration_files.h"
#include "server/migration/migration_records.h"
#include "server/migration/row_sink.h"
#include "server/migration/script.h"
#include "vfs/migration_log.h"

namespace coldpage {

enum class StepOutcome { kSkipped, kDone, kHasNextStep };

enum class ItemOutcome { kDone, kSkipped };  // Of an operation on one of many databases.

struct MigrationContext {
  Engine& engine;
  // Repeats a fenced attempt. Null on a node, which returns kFenced and sandboxes the SQL.
  LeasedEngine* leased_engine;
  RowSink& rows;
  WarningReporter report_warning;
  ConnectionOptions connection;
  bool allows_writes = true;
  bool omits_values_from_errors = false;  // See ScriptOptions.
  // Both are optional, and can block. An error ends the work without a further commit. The first
  // is called often while SQL runs, and the second before each commit.
  std::function<Status()> check_progress;
  std::function<Status()> check_commit;
  // Optional. Receives the total size of the rows and records that an attempt holds. After an
  // error, the attempt fails, and holds no rows.
  std::function<Status(uint64_t byte_count)> reserve_memory;
  MigrationRecordFilter record_filter;  // Selects MigrationTransaction::records.
};

// An open transaction, which the runner commits.
struct MigrationTransaction {
  Status RunSql(const std::string& sql, bool disables_foreign_key_actions = false) const;
  // Fails unless the new record and all of `records` are readable afterwards.
  Status RecordId(const std::string& id, const std::string& sql_hash) const;

  const MigrationContext& context;
  Connection& connection;
  Sandbox* sandbox;            // Can be null.
  std::string& announced_sql;  // What the prefetcher plans.
  RowVisitor visit_row;
  MigrationRecords records;  // At the start of the transaction.
};

// Runs inside a transaction. It must decide what to do from the database alone, because it is
// repeated after a conflict or an unknown commit outcome.
using MigrationStep = std::function<Result<StepOutcome>(const MigrationTransaction&)>;

// Runs `step` in one transaction after another, while it returns kHasNextStep. Adds the rows of
// each to the sink after its commit is saved. Retries conflicts and unknown outcomes. The pages of
// `expected_sql` are prefetched when the database is opened.
Result<ItemOutcome> RunMigrationSteps(const MigrationContext& context,
                                      const std::string& database_name, const MigrationStep& step,
                                      const std::string& expected_sql = "");

}  // namespace coldpage
