#include "cli/migration/migration_runner.h"

#include "cli/terminal.h"
#include "server/api/api_error.h"
#include "util/backoff.h"

namespace coldpage {
namespace {

constexpr int kMaxAttemptCount = 5;
constexpr Backoff kMigrationBackoff{std::chrono::milliseconds(200), std::chrono::seconds(30)};
// Rows are held back until the commit, so that a retry cannot print them twice.
constexpr uint64_t kMaxResultBytes = 64 * kMiB;

bool IsRetryable(StatusCode code) {
  return code == StatusCode::kBusy || code == StatusCode::kStaleSnapshot ||
         code == StatusCode::kFenced || code == StatusCode::kCommitUnknown ||
         code == StatusCode::kOverloaded;
}

// One attempt, on a connection of its own. Its commits share manifest writes.
class MigrationAttempt {
 public:
  MigrationAttempt(const std::string& database_name, const MigrationStep& step,
                   bool takes_writer_lock, RowPrinter& printer)
      : database_name_(database_name),
        step_(step),
        takes_writer_lock_(takes_writer_lock),
        printer_(printer) {}

  Status Run(Engine& engine, const std::string& expected_sql) {
    // A directory's SQL is not known yet, but a write needs its computed indexes repaired first.
    announced_statement_.sql =
        expected_sql.empty() && takes_writer_lock_ ? "BEGIN IMMEDIATE" : expected_sql;
    ASSIGN_OR_RETURN(connection_, Connection::Open(engine, database_name_));
    Status status = RunRequest(*connection_, {.statements = {&announced_statement_, 1}},
                               [this] { return RunSteps(); });
    for (const ResultRow& row : rows_) {
      if (!status.ok() && row.commit_index >= connection_->GetSavedCommitCount()) {
        unprinted_record_count_ = row.record_count;
        break;
      }
      printer_.PrintRow(row.text);
    }
    has_effect_ = status.ok() ? has_effect_ : connection_->GetSavedCommitCount() != 0;
    return status;
  }

  bool HasEffect() const { return has_effect_; }
  // Both count the database's migration records: before the first step, and before the first step
  // whose rows were not printed.
  size_t GetInitialRecordCount() const { return initial_record_count_.value_or(0); }
  size_t GetUnprintedRecordCount() const { return unprinted_record_count_; }

 private:
  struct ResultRow {
    std::string text;
    uint64_t commit_index = 0;
    size_t record_count = 0;
  };

  Status RunSteps() {
    for (StepOutcome outcome = StepOutcome::kHasNextStep; outcome == StepOutcome::kHasNextStep;) {
      RETURN_IF_ERROR(
          RunStatements(*connection_, "BEGIN", {}, {.takes_writer_lock = takes_writer_lock_}));
      MigrationTransaction transaction{*connection_, announced_statement_.sql,
                                       std::bind_front(&MigrationAttempt::AddRow, this)};
      if (ReadMigrationRecords(connection_->GetHandle(), transaction.records) != SQLITE_OK) {
        return GetConnectionError(*connection_);
      }
      record_count_ = transaction.records.size();
      if (!initial_record_count_) initial_record_count_ = record_count_;
      ASSIGN_OR_RETURN(outcome, step_(transaction));
      if (result_bytes_ > kMaxResultBytes) {
        return MakeError(StatusCode::kLimitExceeded, "the result exceeds {} bytes",
                         kMaxResultBytes);
      }
      RETURN_IF_ERROR(RunStatements(*connection_, "COMMIT", {}, {.defers_commits = true}));
      has_effect_ |= outcome != StepOutcome::kSkipped;
    }
    return {};
  }

  void AddRow(sqlite3_stmt* statement) {
    if (result_bytes_ > kMaxResultBytes) return;
    rows_.push_back({printer_.FormatRow(statement, database_name_),
                     connection_->GetSavedCommitCount() + connection_->GetUnsavedCommitCount(),
                     record_count_});
    result_bytes_ += sizeof(ResultRow) + rows_.back().text.size();
  }

  const std::string& database_name_;
  const MigrationStep& step_;
  const bool takes_writer_lock_;
  RowPrinter& printer_;
  BoundStatement announced_statement_;
  std::unique_ptr<Connection> connection_;
  std::vector<ResultRow> rows_;
  uint64_t result_bytes_ = 0;
  size_t record_count_ = 0;
  std::optional<size_t> initial_record_count_;
  size_t unprinted_record_count_ = SIZE_MAX;
  bool has_effect_ = false;
};

}  // namespace

Status MigrationTransaction::RunSql(const std::string& sql,
                                    bool disables_foreign_key_actions) const {
  announced_sql = sql;
  return RunStatements(connection, sql, visit_row,
                       {.is_transaction_implicit = true,
                        .disables_foreign_key_actions = disables_foreign_key_actions});
}

Status MigrationTransaction::RecordId(const std::string& id, const std::string& sql_hash) const {
  if (RecordMigration(connection.GetHandle(), id, sql_hash) == SQLITE_OK) return {};
  return GetConnectionError(connection);
}

Result<ItemOutcome> RunMigrationSteps(Engine& engine, LeasedEngine& leased_engine,
                                      const std::string& database_name, const MigrationStep& step,
                                      RowPrinter& printer, const std::string& expected_sql) {
  if (const Status status = FlushOutput(); !status.ok()) return status.AddContext("no SQL was run");
  Result<Engine*> attempt_engine = &engine;
  size_t unprinted_record_count = SIZE_MAX;
  Status unknown_outcome;
  bool has_effect = false;
  for (int attempt_count = 1;; ++attempt_count) {
    // The first attempt reads first, so that a query or a finished migration takes no ownership.
    MigrationAttempt attempt(database_name, step, attempt_count > 1, printer);
    Status status =
        attempt_engine.ok() ? attempt.Run(**attempt_engine, expected_sql) : attempt_engine.status();
    if (status.code() != StatusCode::kCommitUnknown &&
        attempt.GetInitialRecordCount() > unprinted_record_count) {
      return MakeError(StatusCode::kPartiallySaved,
                       "a migration was saved after an unknown outcome, and its rows were not "
                       "printed; read the earlier version with --at");
    }
    if (status.code() == StatusCode::kCommitUnknown) {
      unknown_outcome = status;
      unprinted_record_count = std::min(unprinted_record_count, attempt.GetUnprintedRecordCount());
    }
    has_effect |= attempt.HasEffect() || !unknown_outcome.ok();
    if (status.ok()) {
      if (const Status flushed = FlushOutput(); !flushed.ok()) {
        return flushed.AddContext("the SQL was run and saved, but its rows can be missing");
      }
      return has_effect ? ItemOutcome::kDone : ItemOutcome::kSkipped;
    }
    if (attempt_count == kMaxAttemptCount || !IsRetryable(status.code())) {
      // Only a successful attempt resolves the outcome of an earlier one.
      RETURN_IF_ERROR(unknown_outcome);
      if (!has_effect || !IsRetryableByClient(status.code())) return status;
      return MakeError(StatusCode::kPartiallySaved,
                       "earlier migrations are saved, and the next failed with {}; run the command "
                       "again to resume",
                       status.ToString());
    }
    if (status.code() == StatusCode::kFenced) attempt_engine = leased_engine.GetEngine();
    Runtime& runtime = engine.GetRuntime();
    runtime.SleepFor(kMigrationBackoff.ComputeDelay(attempt_count, runtime.GenerateRandom()));
  }
}

}  // namespace coldpage
