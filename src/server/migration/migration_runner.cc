#include "server/migration/migration_runner.h"

#include "server/api/api_error.h"
#include "util/backoff.h"

namespace coldpage {
namespace {

constexpr int kMaxMigrationAttemptCount = 5;
constexpr int kMigrationProgressInstructionCount = 1000;
constexpr Backoff kMigrationBackoff{std::chrono::milliseconds(200), std::chrono::seconds(30)};
// Rows are held back until the commit, so that a retry cannot print them twice.
constexpr uint64_t kMaxHeldRowBytes = 64 * kMiB;

bool IsMigrationRetryable(StatusCode code) {
  return code == StatusCode::kBusy || code == StatusCode::kStaleSnapshot ||
         code == StatusCode::kFenced || code == StatusCode::kCommitUnknown ||
         code == StatusCode::kOverloaded;
}

// A cancellation can end a statement with any error.
bool IsTemporaryFailure(const MigrationContext& context, const Status& error) {
  return IsRetryableByClient(error.code()) || error.code() == StatusCode::kCancelled ||
         (context.check_commit && IsRetryableByClient(context.check_commit().code()));
}

// One attempt, on a connection of its own. Its commits share manifest writes.
class MigrationAttempt {
 public:
  MigrationAttempt(const std::string& database_name, const MigrationStep& step,
                   bool takes_writer_lock, const MigrationContext& context)
      : database_name_(database_name),
        step_(step),
        takes_writer_lock_(takes_writer_lock),
        context_(context) {}

  Status Run(Engine& engine, const std::string& expected_sql) {
    // A directory's SQL is not known yet, but a write needs its computed indexes repaired first.
    announced_statement_.sql =
        expected_sql.empty() && takes_writer_lock_ ? "BEGIN IMMEDIATE" : expected_sql;
    ASSIGN_OR_RETURN(connection_, Connection::Open(engine, database_name_, context_.connection));
    RETURN_IF_ERROR(InstallLimits());
    Status status = RunRequest(*connection_,
                               {.statements = {&announced_statement_, 1},
                                .allows_writes = context_.allows_writes,
                                .is_restartable = engine.GetContext().IsNode(),
                                .check_index_progress = context_.check_progress},
                               [this] { return RunSteps(); });
    if (status.code() == StatusCode::kInvalidArgument) status = ExplainSqlError(status);
    for (const ResultRow& row : rows_) {
      if (!status.ok() && row.commit_index >= connection_->GetSavedCommitCount()) {
        unprinted_record_count_ = row.record_count;
        break;
      }
      context_.rows.AddRow(row.text);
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

  Status InstallLimits() {
    sqlite3* const handle = connection_->GetHandle();
    if (context_.leased_engine == nullptr) RETURN_IF_ERROR(sandbox_.emplace().Install(handle));
    if (!context_.check_progress) return {};
    const auto is_interrupted = [](void* self) {
      MigrationAttempt& attempt = *static_cast<MigrationAttempt*>(self);
      if (attempt.interruption_.ok()) attempt.interruption_ = attempt.context_.check_progress();
      return attempt.interruption_.ok() ? 0 : 1;
    };
    sqlite3_progress_handler(handle, kMigrationProgressInstructionCount, is_interrupted, this);
    return {};
  }

  // SQLite's message names the cause of neither an interruption nor a refusal.
  Status ExplainSqlError(const Status& error) {
    RETURN_IF_ERROR(interruption_);
    const std::string reason = sandbox_ ? sandbox_->TakeDenialReason() : "";
    return reason.empty() ? error : MakeError(error.code(), "{}: {}", error.message(), reason);
  }

  Status RunSteps() {
    for (StepOutcome outcome = StepOutcome::kHasNextStep; outcome == StepOutcome::kHasNextStep;) {
      RETURN_IF_ERROR(
          RunStatements(*connection_, "BEGIN", {}, {.takes_writer_lock = takes_writer_lock_}));
      MigrationTransaction transaction{context_, *connection_, sandbox_ ? &*sandbox_ : nullptr,
                                       announced_statement_.sql,
                                       std::bind_front(&MigrationAttempt::AddRow, this)};
      ASSIGN_OR_RETURN(transaction.records,
                       ReadMigrationRecords(*connection_, context_.record_filter));
      record_count_ = transaction.records.size();
      record_bytes_ = 0;
      for (const auto& [id, hash] : transaction.records) record_bytes_ += id.size() + hash.size();
      RETURN_IF_ERROR(ReserveMemory());
      if (!initial_record_count_) initial_record_count_ = record_count_;
      ASSIGN_OR_RETURN(outcome, step_(transaction));
      if (result_bytes_ > kMaxHeldRowBytes) {
        return MakeError(StatusCode::kLimitExceeded, "the result exceeds {} bytes",
                         kMaxHeldRowBytes);
      }
      RETURN_IF_ERROR(interruption_);
      if (context_.check_commit) RETURN_IF_ERROR(context_.check_commit());
      RETURN_IF_ERROR(RunStatements(
          *connection_, "COMMIT", {},
          {.defers_commits = true, .omits_values_from_errors = context_.omits_values_from_errors}));
      has_effect_ |= outcome != StepOutcome::kSkipped;
    }
    return {};
  }

  void AddRow(sqlite3_stmt* statement) {
    if (result_bytes_ > kMaxHeldRowBytes || context_.rows.DiscardsRows() || !interruption_.ok()) {
      return;
    }
    rows_.push_back({context_.rows.FormatRow(statement, database_name_),
                     connection_->GetSavedCommitCount() + connection_->GetUnsavedCommitCount(),
                     record_count_});
    result_bytes_ += sizeof(ResultRow) + rows_.back().text.size();
    interruption_ = ReserveMemory();
    if (!interruption_.ok()) std::vector<ResultRow>().swap(rows_);
  }

  Status ReserveMemory() const {
    return context_.reserve_memory ? context_.reserve_memory(result_bytes_ + record_bytes_)
                                   : Status();
  }

  const std::string& database_name_;
  const MigrationStep& step_;
  const bool takes_writer_lock_;
  const MigrationContext& context_;
  std::optional<Sandbox> sandbox_;
  Status interruption_;
  BoundStatement announced_statement_;
  std::unique_ptr<Connection> connection_;
  std::vector<ResultRow> rows_;
  uint64_t result_bytes_ = 0;
  uint64_t record_bytes_ = 0;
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
                        .disables_foreign_key_actions = disables_foreign_key_actions,
                        .omits_values_from_errors = context.omits_values_from_errors,
                        .sandbox = sandbox});
}

Status MigrationTransaction::RecordId(const std::string& id, const std::string& sql_hash) const {
  Status unreadable_error(
      StatusCode::kPreconditionFailed,
      "table _coldpage_migrations does not keep the migration's record, so nothing is applied; "
      "drop the triggers on that table, or the view or changed table that has its name");
  if (RecordMigration(connection.GetHandle(), id, sql_hash) != SQLITE_OK) {
    const Status error = GetConnectionError(connection);
    // The message of a tenant's trigger can quote a row.
    return error.code() == StatusCode::kInvalidArgument && context.omits_values_from_errors &&
                   sqlite3_errcode(connection.GetHandle()) != SQLITE_INTERRUPT
               ? unreadable_error
               : error;
  }
  ASSIGN_OR_RETURN(const MigrationRecords stored,
                   ReadMigrationRecords(connection, context.record_filter));
  const auto record = stored.find(id);
  if (record == stored.end() || record->second != sql_hash ||
      !std::ranges::includes(stored, records, stored.value_comp())) {
    return unreadable_error;
  }
  return CheckMigrationIdsAreComplete(connection.GetHandle());
}

Result<ItemOutcome> RunMigrationSteps(const MigrationContext& context,
                                      const std::string& database_name, const MigrationStep& step,
                                      const std::string& expected_sql) {
  if (const Status status = context.rows.FlushRows(); !status.ok())
    return status.AddContext("no SQL was run");
  Result<Engine*> attempt_engine = &context.engine;
  size_t unprinted_record_count = SIZE_MAX;
  Status unknown_outcome;
  bool has_effect = false;
  for (int attempt_count = 1;; ++attempt_count) {
    // The first attempt reads first, so that a query or a finished migration takes no ownership.
    MigrationAttempt attempt(database_name, step, attempt_count > 1, context);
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
      if (const Status flushed = context.rows.FlushRows(); !flushed.ok()) {
        return flushed.AddContext("the SQL was run and saved, but its rows can be missing");
      }
      return has_effect ? ItemOutcome::kDone : ItemOutcome::kSkipped;
    }
    if (attempt_count == kMaxMigrationAttemptCount || !IsMigrationRetryable(status.code()) ||
        (status.code() == StatusCode::kFenced && context.leased_engine == nullptr)) {
      // Only a successful attempt resolves the outcome of an earlier one.
      RETURN_IF_ERROR(unknown_outcome);
      if (!has_effect || !IsTemporaryFailure(context, status)) return status;
      return MakeError(StatusCode::kPartiallySaved,
                       "earlier migrations are saved, and the next failed with {}; run the command "
                       "again to resume",
                       status.ToString());
    }
    if (status.code() == StatusCode::kFenced) attempt_engine = context.leased_engine->GetEngine();
    Runtime& runtime = context.engine.GetRuntime();
    runtime.SleepFor(kMigrationBackoff.ComputeDelay(attempt_count, runtime.GenerateRandom()));
  }
}

}  // namespace coldpage
