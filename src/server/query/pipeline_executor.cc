#include "server/query/pipeline_executor.h"

#include <algorithm>

#include "server/admission/limits.h"
#include "server/api/statement_codec.h"
#include "server/query/turso_push.h"
#include "sql/page_limit.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// A result is in memory twice: in its outcome, and in the response.
constexpr uint64_t kResultCopyCount = 2;

// Returns, for each statement and for the end of the pipeline, whether that statement or a later
// one writes before the transaction ends.
std::vector<bool> FindStatementsThatPrecedeWrites(const Pipeline& pipeline) {
  std::vector<bool> precedes_write(pipeline.statements.size() + 1);
  for (size_t index = pipeline.statements.size(); index-- > 0;) {
    const SqlAnalysis& analysis = pipeline.settings[index].analysis;
    precedes_write[index] = analysis.writes_before_transaction_end ||
                            (!analysis.ends_transaction && precedes_write[index + 1]);
  }
  return precedes_write;
}

// Returns the index of the last statement that can write, or zero.
size_t FindLastWriteIndex(const Pipeline& pipeline) {
  size_t index = pipeline.settings.size();
  while (index > 0 && pipeline.settings[--index].analysis.is_repeatable) {
  }
  return index;
}

bool EvaluateCondition(const BatchCondition& condition, std::span<const StatementOutcome> steps,
                       bool is_autocommit) {
  using Type = BatchCondition::Type;
  const auto evaluate = [&](const BatchCondition& operand) {
    return EvaluateCondition(operand, steps, is_autocommit);
  };
  if (condition.type == Type::kAnd) return std::ranges::all_of(condition.operands, evaluate);
  if (condition.type == Type::kOr) return std::ranges::any_of(condition.operands, evaluate);
  if (condition.type == Type::kNot) return !evaluate(condition.operands.front());
  if (condition.type == Type::kIsAutocommit) return is_autocommit;
  const StatementOutcome& step = steps[condition.step];
  return !step.is_skipped && step.error.has_value() == (condition.type == Type::kError);
}

// True for an error of the SQL itself, and for a read whose result the node cannot return.
bool AllowsLaterWrites(StatusCode code, bool is_read) {
  return code == StatusCode::kInvalidArgument ||
         (is_read && (code == StatusCode::kLimitExceeded || code == StatusCode::kUnsupported));
}

// migrate() of @libsql/client ends with this statement and does not await it, so its error would
// terminate the client's process. Directly before `close`, it has no effect.
bool IsPragmaBeforeClose(const Pipeline& pipeline, size_t index) {
  return index + 1 == pipeline.statements.size() && ClosesStream(pipeline) &&
         pipeline.statements[index].sql == "PRAGMA foreign_keys=on";
}

// @tursodatabase/sync ignores this error, because another replica can have added the column.
bool AddsExistingColumn(std::string_view sql, const ApiError& error) {
  return TokenizeFirstStatement(sql).ReadToken().Matches("ALTER") &&
         error.message.starts_with("duplicate column name");
}

class PipelineRun {
 public:
  PipelineRun(const Pipeline& pipeline, SqlSession& session, RequestContext& context,
              const ExecutionOptions& options)
      : pipeline_(pipeline),
        session_(session),
        context_(context),
        options_(options),
        precedes_write_(FindStatementsThatPrecedeWrites(pipeline)),
        last_write_index_(FindLastWriteIndex(pipeline)) {
    outcome_.statements.resize(pipeline.statements.size());
    if (TursoPush::HandlesPipeline(pipeline, session, context)) {
      push_.emplace(pipeline, session, context);
    }
  }

  Result<PipelineOutcome> Run() {
    if (pipeline_.statements.empty()) {
      RunRequests();
      return std::move(outcome_);
    }
    const RequestOptions request{
        .statements = pipeline_.statements,
        .trace = options_.trace,
        .allows_writes = context_.permissions.allows_writes,
        .allows_commit = context_.permissions.allows_commit,
        .token_issue_time = context_.permissions.token_issue_time,
        .is_restartable = !pipeline_.baton,
        .expects_commit = ExpectsCommit(),
        .upgrade_lock_timeout = options_.upgrade_lock_timeout,
        .check_index_progress =
            [this] { return context_.CheckProgress(ProgressMonitor::Phase::kCheckingIndexes); },
        .report_lock_wait = [this](bool is_waiting) { context_.SetCountsCpuTime(!is_waiting); },
        .writer = {options_.tracked_request, &context_.commits,
                   push_ ? &push_->GetManifestEdit() : nullptr, options_.max_lock_timeout}};
    const bool had_undetected_rollback = session_.HasUndetectedRollback();
    const Status begun = session_.BeginRequest(request, context_);
    if (begun.ok()) RunRequests();
    const Status ended = session_.EndRequest();
    RETURN_IF_ERROR(begun);
    COLDPAGE_CHECK(session_.GetUnsavedCommitCount() <= commits_.size());
    commits_.resize(commits_.size() - session_.GetUnsavedCommitCount());
    // The client must not continue a transaction that has lost a statement or was rolled back.
    is_transaction_failed_ |= !ended.ok() && !session_.IsAutocommit();
    is_transaction_failed_ |= had_undetected_rollback && session_.HasUndetectedRollback() &&
                              (!ended.ok() || session_.IsInterrupted());
    const bool has_failed_transaction = is_transaction_failed_ && !outcome_.is_stream_closed;
    if (!ended.ok()) context_.ReplaceFailure(ended);
    // Unlike a null baton, which @libsql/client ignores, an HTTP error ends a stream in every
    // client.
    if (commits_.empty() && (!ended.ok() || has_failed_transaction || ShouldRestart()) &&
        !context_.GetFailure().ok()) {
      return context_.GetFailure();
    }
    if (!ended.ok()) DiscardUnpublishedResults(context_.GetFailure());
    ReplaceRetryableErrors();
    outcome_.has_failed_transaction = has_failed_transaction;
    if (has_failed_transaction && pipeline_.client.SendsStatementsAfterError()) {
      outcome_.autocommit_states.assign(outcome_.autocommit_states.size(), false);
    }
    outcome_.is_stream_closed |= !ended.ok() || has_failed_transaction ||
                                 session_.IsInterrupted() || (push_ && push_->HasChangedSession());
    return std::move(outcome_);
  }

 private:
  struct CommitPoint {
    SavedPosition position;
    size_t finished_count = 0;  // The statements of the pipeline that end at or before it.
  };

  bool ExpectsCommit() const {
    return context_.permissions.allows_writes &&
           ClassifyPipeline(pipeline_) == PipelineEffect::kCanCommit &&
           !MayLeaveTransactionOpen(pipeline_);
  }

  // Returns whether the entry node or the client should send this new stream again as a whole.
  bool ShouldRestart() const {
    return !pipeline_.baton && (context_.GetFailure().code() == StatusCode::kFenced ||
                                context_.GetFailure().code() == StatusCode::kOverloaded);
  }

  void RunRequests() {
    bool has_reported_rollback = false;
    for (const StreamRequest& request : pipeline_.requests) {
      for (size_t step = 0; step < request.statement_count; ++step) {
        const size_t index = request.first_statement_index + step;
        outcome_.statements[index].was_autocommit = session_.IsAutocommit();
        if (IsConditionTrue(request, index)) RunStatement(request, index);
        const auto& error = outcome_.statements[index].error;
        has_reported_rollback |= error && error->code == "TRANSACTION_CLOSED";
      }
      // An application checks the autocommit state only after an error. A client that learned it
      // earlier would close the stream, and the rest of its transaction would commit.
      const bool reports_autocommit =
          request.type == RequestType::kGetAutocommit && pipeline_.client.DetectsRollback();
      if (reports_autocommit && has_reported_rollback) session_.ClearUndetectedRollback();
      outcome_.autocommit_states.push_back(
          session_.IsAutocommit() && !AwaitsRollback() &&
          !(reports_autocommit && session_.HasUndetectedRollback()));
      ++outcome_.executed_request_count;
      outcome_.is_stream_closed = request.type == RequestType::kClose;
      if (outcome_.is_stream_closed) return;
    }
  }

  bool IsConditionTrue(const StreamRequest& request, size_t index) const {
    return EvaluateCondition(pipeline_.settings[index].condition,
                             std::span(outcome_.statements).subspan(request.first_statement_index),
                             outcome_.statements[index].was_autocommit && !AwaitsRollback());
  }

  bool AwaitsRollback() const {
    return pipeline_.client.SendsStatementsAfterError() && session_.HasUndetectedRollback();
  }

  void RunStatement(const StreamRequest& request, size_t index) {
    const StatementSettings& settings = pipeline_.settings[index];
    StatementOutcome& outcome = outcome_.statements[index];
    outcome.is_skipped = false;
    if (options_.running_statement_index != nullptr) *options_.running_statement_index = index;
    if (options_.meter != nullptr) options_.meter->BeginStatement(index);
    const TimePoint start_time = GetSystemRuntime().GetTime();
    const uint64_t earlier_result_bytes = result_bytes_;
    StatementCall call{.index = index,
                       .precedes_write = precedes_write_[index],
                       .client_detects_rollback = pipeline_.client.DetectsRollback(),
                       .client_detects_commit_rollback =
                           pipeline_.client.DetectsCommitRollback(pipeline_.baton.has_value()),
                       .may_have_lost_counters = pipeline_.client.may_have_lost_counters,
                       .defers_commit = index < last_write_index_};
    call.reserve_bytes = [this](size_t size) { return ReserveResultBytes(result_bytes_ + size); };
    call.record_prepared_sql = [this, index](std::string_view remaining_sql) {
      const size_t unprepared_size =
          TokenizeFirstStatement(remaining_sql).PeekToken() ? remaining_sql.size() : 0;
      pipeline_.settings[index].prepared_size.SetBytes(pipeline_.statements[index].sql.size() -
                                                       unprepared_size);
    };
    const auto record_result = [&, awaited_rollback = AwaitsRollback()](StatementResult result) {
      if (awaited_rollback) AcceptRollback(pipeline_.statements[index].sql, result, outcome);
      RefuseCommitAfterFailure(pipeline_.statements[index].sql, outcome.was_autocommit, result);
      RecordResult(std::move(result), index, index - request.first_statement_index + 1,
                   outcome.was_autocommit);
    };
    SetCommitPosition(index - request.first_statement_index + 1);
    if (!settings.is_resolved) {
      record_result({ToApiError(MakeError(StatusCode::kInvalidArgument, "sql_id {} is not stored",
                                          settings.sql_id.value_or(0)))});
    } else if (Status status = ChargeResultBytes(0); !status.ok()) {
      record_result({ToApiError(status)});  // Columns and messages of earlier statements count too.
    } else if (request.type == RequestType::kSequence) {
      RunSequence(call);
    } else if (request.type == RequestType::kDescribe) {
      record_result({session_.Describe(index, outcome.json, call.reserve_bytes)});
      result_bytes_ += outcome.json.size();
    } else if (Status limit = CheckPageLimit(index, pipeline_.statements[index].sql); !limit.ok()) {
      record_result({ToApiError(limit)});
    } else {
      if (options_.consume_row) {
        call.consume_row = options_.consume_row;
      } else if (settings.wants_rows) {
        call.consume_row = [this, &outcome](sqlite3_stmt* row) { return AddRow(row, outcome); };
      }
      record_result(push_ ? push_->Execute(call, outcome.summary)
                          : session_.Execute(call, outcome.summary));
      if (session_.IsInterrupted() && IsPragmaBeforeClose(pipeline_, index)) {
        outcome.error.reset();
        outcome.summary.columns_json = "[]";
      }
      // OR FAIL and RAISE(FAIL) commit the rows before the one that fails.
      if (outcome.error && outcome.commit == CommitOutcome::kSaved) {
        outcome.error->saved_position = commits_.back().position;
      }
      // These rows could lack an earlier write of the request, which is saved later.
      if (context_.GetFailure().code() == StatusCode::kCommitUnknown && !outcome.error &&
          outcome.summary.columns_json.find('{') != std::string::npos) {
        outcome.error =
            ToApiError(context_.GetFailure().AddContext("after the error of an earlier statement"));
      }
      result_bytes_ += outcome.summary.columns_json.size();
    }
    outcome.usage = session_.TakeRowCounts();
    outcome.duration = GetSystemRuntime().GetTime() - start_time;
    if (outcome.error) {
      // After an exception, the last row is in `json` and not counted.
      result_bytes_ = earlier_result_bytes + outcome.summary.columns_json.size();
      std::string().swap(outcome.json);
      ChargeErrorMessage(*outcome.error);
    }
  }

  // The error keeps its code, since that states what the statement has saved.
  void ChargeErrorMessage(ApiError& error) {
    std::string json;
    AppendApiError(json, error);
    const Status status = ChargeResultBytes(json.size());
    if (status.ok() || json.size() <= kKiB) return;
    result_bytes_ -= json.size();
    status.AddContext("the error's message is omitted").ToString().swap(error.message);
  }

  void RunSequence(StatementCall call) {
    std::string_view sql = pipeline_.statements[call.index].sql;
    StatementOutcome& outcome = outcome_.statements[call.index];
    const size_t undeferred_size = call.defers_commit ? 0 : MeasureSuffixFromLastWrite(sql);
    bool has_begun_transaction = false;
    for (size_t number = 1; !outcome.error; ++number) {
      call.defers_commit = sql.size() > undeferred_size;
      const bool was_autocommit = session_.IsAutocommit();
      const bool awaited_rollback = AwaitsRollback();
      const std::string_view statement_sql = sql;
      SetCommitPosition(number);
      const Status status = CheckPageLimit(call.index, sql);
      std::optional<StatementResult> result =
          status.ok() ? session_.ExecuteNext(call, sql) : StatementResult{ToApiError(status)};
      if (!result) return;
      if (result->includes_next_statement) ++number;
      if (awaited_rollback) AcceptRollback(statement_sql, *result, outcome);
      RefuseCommitAfterFailure(statement_sql, was_autocommit, *result);
      RecordResult(*std::move(result), call.index, number, was_autocommit);
      // The rest of the script is classified once for each transaction that it begins.
      if (was_autocommit && !session_.IsAutocommit()) {
        has_begun_transaction = true;
        const SqlAnalysis rest = AnalyzeSql(sql, /*stops_at_transaction_end=*/true);
        call.precedes_write = rest.writes_before_transaction_end ||
                              (!rest.ends_transaction && precedes_write_[call.index + 1]);
      }
    }
    if (outcome.commit == CommitOutcome::kSaved) AddSavedPosition(*outcome.error);
    // A malformed script does not show whether it would have ended its transaction.
    if (pipeline_.client.IgnoresTransactionOfScript() && has_begun_transaction &&
        !session_.IsAutocommit()) {
      session_.AbortTransaction(call);
    }
  }

  // `sql` is a suffix of `pipeline_.statements[index]`. Its first statement is about to run.
  Status CheckPageLimit(size_t index, std::string_view sql) {
    if (pipeline_.baton || pipeline_.settings[index].analysis.is_repeatable ||
        !SetsPageLimit(sql)) {
      return {};
    }
    if (!page_limit_status_) {
      PageLimitCheck check;
      for (const BoundStatement& statement : pipeline_.statements) check.AddSql(statement.sql);
      page_limit_status_ = ClosesStream(pipeline_) ? check.GetStatus() : Status();
    }
    return *page_limit_status_;
  }

  void SetCommitPosition(size_t number) const {
    if (options_.tracked_request == nullptr) return;
    options_.tracked_request->position = {outcome_.executed_request_count, number, error_count_};
  }

  // For AwaitsRollback. SQLite reports that no transaction is active.
  static void AcceptRollback(std::string_view sql, StatementResult& result,
                             StatementOutcome& outcome) {
    if (!result.ends_transaction || !TokenizeFirstStatement(sql).ReadToken().Matches("ROLLBACK"))
      return;
    result.error.reset();
    outcome.summary.columns_json = "[]";
  }

  // A transaction whose writes were refused is empty, so SQLite reports its commit as a success.
  void RefuseCommitAfterFailure(std::string_view sql, bool was_autocommit,
                                StatementResult& result) const {
    if (context_.GetFailure().ok() || result.error || was_autocommit || !session_.IsAutocommit() ||
        TokenizeFirstStatement(sql).ReadToken().Matches("ROLLBACK")) {
      return;
    }
    result.error = ToStatementError(context_.GetWriteRefusal());
    result.ends_transaction = true;
  }

  // Records one SQL statement of `pipeline_.statements[index]`. `number` counts from 1 within its
  // batch or sequence.
  void RecordResult(StatementResult result, size_t index, size_t number, bool was_autocommit) {
    StatementOutcome& outcome = outcome_.statements[index];
    outcome.commit = std::max(outcome.commit, result.commit);
    if (!result.schema_change_sql.empty() && options_.schema_change_audit != nullptr) {
      options_.schema_change_audit->AddStatement(result.schema_change_sql);
    }
    // A sequence has continued after its commit.
    if (!commits_.empty() && commits_.back().finished_count > index)
      --commits_.back().finished_count;
    if (result.commit == CommitOutcome::kSaved) {
      commits_.push_back({{outcome_.executed_request_count, number}, index + 1});
    }
    if (result.error) {
      ++error_count_;
      RecordError(*result.error, was_autocommit, index);
    }
    // The stream closes after an interruption, whatever the statement has returned.
    is_transaction_failed_ |= session_.IsInterrupted() && !session_.IsAutocommit();
    // An interrupted session prepares nothing, and its stream closes with either form of reply.
    if (session_.IsInterrupted()
            ? pipeline_.settings[index].analysis.ends_transaction &&
                  pipeline_.client.DetectsCommitRollback(pipeline_.baton.has_value())
            : result.ends_transaction && session_.IsAutocommit()) {
      is_transaction_failed_ = false;
    }
    outcome.error = std::move(result.error);
  }

  void RecordError(const ApiError& error, bool was_autocommit, size_t index) {
    const StatusCode code = error.status_code;
    const bool is_read = pipeline_.settings[index].analysis.is_repeatable;
    const bool fails_transaction = pipeline_.client.CommitsAfterError() &&
                                   !AddsExistingColumn(pipeline_.statements[index].sql, error);
    // A rollback that the SQL asked for, as with OR ROLLBACK, has SQLite's usual consequences.
    const bool is_rolled_back =
        !was_autocommit && (session_.IsInterrupted() ||
                            (session_.IsAutocommit() && code != StatusCode::kInvalidArgument));
    if (AllowsLaterWrites(code, is_read) && !is_rolled_back && !fails_transaction) return;
    const bool is_temporary = IsRetryableByClient(code) || code == StatusCode::kCommitUnknown;
    // A transaction that could not take the writer lock has no changes, and continues as in SQLite.
    is_transaction_failed_ |=
        is_rolled_back || (!was_autocommit && is_temporary && code != StatusCode::kBusy);
    // That client sends no ROLLBACK after a failed COMMIT, so its stream must close.
    is_transaction_failed_ |= fails_transaction && !session_.IsAutocommit();
    if (context_.RecordFailure(error.ToStatus())) session_.RefuseCommits();
  }

  Status AddRow(sqlite3_stmt* row, StatementOutcome& outcome) {
    std::string& json = outcome.json;
    const size_t earlier_size = json.size();
    const auto reserve_size = [&](size_t size) {
      return ReserveResultBytes(result_bytes_ + size - earlier_size);
    };
    if (pipeline_.is_cursor) json += R"({"type":"row","row":)";
    if (!pipeline_.is_cursor && outcome.row_count != 0) json += ',';
    Status status = AppendRow(json, row, std::cref(reserve_size));
    if (pipeline_.is_cursor) json += "}\n";
    ++outcome.row_count;
    RETURN_IF_ERROR(ChargeResultBytes(json.size() - earlier_size));
    return status;
  }

  Status ChargeResultBytes(uint64_t byte_count) {
    result_bytes_ += byte_count;
    return ReserveResultBytes(result_bytes_);
  }

  Status ReserveResultBytes(uint64_t total_bytes) {
    if (total_bytes > kMaxResultBytes) {
      return MakeError(StatusCode::kLimitExceeded, "the results exceed {} bytes of JSON",
                       kMaxResultBytes);
    }
    if (total_bytes <= charged_bytes_) return {};
    RETURN_IF_ERROR(
        options_.result_account->Add(kResultCopyCount * (total_bytes - charged_bytes_)));
    charged_bytes_ = total_bytes;
    return {};
  }

  // A saved commit proves that everything before it was published. Later results, errors included,
  // may derive from commits that were never saved, and so may the conditions that depend on them.
  void DiscardUnpublishedResults(const Status& cause) {
    for (const StreamRequest& request :
         std::span(pipeline_.requests).first(outcome_.executed_request_count)) {
      const size_t end_index = request.first_statement_index + request.statement_count;
      for (size_t index = std::max(request.first_statement_index, commits_.back().finished_count);
           index < end_index; ++index) {
        StatementOutcome& outcome = outcome_.statements[index];
        if (outcome.commit == CommitOutcome::kUnknown) continue;
        // A step that ran can still be saved by a commit of unknown outcome.
        const bool may_be_saved = !outcome.is_skipped && cause.code() == StatusCode::kCommitUnknown;
        outcome = {.is_skipped = !may_be_saved && !IsConditionTrue(request, index),
                   .commit = outcome.commit};
        if (!outcome.is_skipped) AddSavedPosition(outcome.error.emplace(ToApiError(cause)));
      }
    }
  }

  // Keeps a client from repeating what is saved, and tells it how much that is.
  void ReplaceRetryableErrors() {
    if (!context_.commits.MayHaveCommitted()) return;
    const bool is_unknown = context_.GetFailure().code() == StatusCode::kCommitUnknown;
    for (StatementOutcome& outcome : outcome_.statements) {
      if (!outcome.error) continue;
      ApiError& error = *outcome.error;
      if (IsRetryableByClient(error.status_code)) {
        error.status_code = is_unknown ? StatusCode::kCommitUnknown : StatusCode::kPartiallySaved;
        error.code = GetStatusCodeName(error.status_code);
      }
      if (error.status_code == StatusCode::kCommitUnknown ||
          error.status_code == StatusCode::kPartiallySaved) {
        AddSavedPosition(error);
      }
    }
  }

  void AddSavedPosition(ApiError& error) const {
    if (commits_.empty() || error.saved_position) return;
    const SavedPosition& position = error.saved_position.emplace(commits_.back().position);
    error.message +=
        fmt::format("; the last saved commit before this error is statement {} of requests[{}]",
                    position.statement_count, position.request_index);
  }

  const Pipeline& pipeline_;
  SqlSession& session_;
  RequestContext& context_;
  const ExecutionOptions& options_;
  const std::vector<bool> precedes_write_;
  const size_t last_write_index_;
  std::optional<TursoPush> push_;
  PipelineOutcome outcome_;
  std::vector<CommitPoint> commits_;    // Saved or deferred. After EndRequest, only the saved ones.
  bool is_transaction_failed_ = false;  // Until the client's COMMIT or ROLLBACK.
  uint32_t error_count_ = 0;
  std::optional<Status> page_limit_status_;
  uint64_t result_bytes_ = 0;
  uint64_t charged_bytes_ = 0;
};

}  // namespace

Result<PipelineOutcome> ExecutePipeline(const Pipeline& pipeline, SqlSession& session,
                                        RequestContext& context, const ExecutionOptions& options) {
  return PipelineRun(pipeline, session, context, options).Run();
}

}  // namespace coldpage
