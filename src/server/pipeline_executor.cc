#include "server/pipeline_executor.h"

#include <algorithm>

#include "server/limits.h"
#include "server/statement_codec.h"

namespace coldpage {
namespace {

// A result is in memory twice: in its outcome, and in the response.
constexpr uint64_t kResultCopyCount = 2;

bool HasCode(const StatementOutcome& outcome, StatusCode code) {
  return outcome.error && outcome.error->code == GetStatusCodeName(code);
}

// Returns, for each statement, whether a later one writes before the transaction ends.
std::vector<bool> FindStatementsThatPrecedeWrites(const Pipeline& pipeline) {
  std::vector<bool> precedes_write(pipeline.statements.size());
  for (size_t index = precedes_write.size(); index-- > 1;) {
    const SqlAnalysis& analysis = pipeline.settings[index].analysis;
    precedes_write[index - 1] = analysis.writes_before_transaction_end ||
                                (!analysis.ends_transaction && precedes_write[index]);
  }
  return precedes_write;
}

class PipelineRun {
 public:
  PipelineRun(const Pipeline& pipeline, SqlSession& session, const ExecutionOptions& options)
      : pipeline_(pipeline),
        session_(session),
        options_(options),
        precedes_write_(FindStatementsThatPrecedeWrites(pipeline)) {
    outcome_.statements.resize(pipeline.statements.size());
  }

  Result<PipelineOutcome> Run() {
    if (pipeline_.statements.empty()) {
      RunRequests();
      return std::move(outcome_);
    }
    const RequestOptions request{.statements = pipeline_.statements,
                                 .trace = options_.trace,
                                 .allows_writes = options_.allows_writes,
                                 .allows_commit = options_.allows_commit,
                                 .is_restartable = !pipeline_.baton};
    const Status begun = session_.BeginRequest(request, options_.check_progress);
    if (begun.ok()) RunRequests();
    const Status ended = session_.EndRequest();
    RETURN_IF_ERROR(begun);
    if (!ended.ok()) DiscardUnpublishedResults(ended);
    // An interrupt can roll back a transaction, and the client must not continue outside it.
    outcome_.is_stream_closed |= session_.IsInterrupted();
    return std::move(outcome_);
  }

 private:
  void RunRequests() {
    for (const StreamRequest& request : pipeline_.requests) {
      for (size_t step = 0; step < request.statement_count; ++step) {
        const size_t index = request.first_statement_index + step;
        if (Evaluate(pipeline_.settings[index].condition, request.first_statement_index)) {
          RunStatement(request.type, index);
        }
      }
      outcome_.autocommit_states.push_back(session_.IsAutocommit());
      ++outcome_.executed_request_count;
      outcome_.is_stream_closed = request.type == RequestType::kClose;
      if (outcome_.is_stream_closed) return;
    }
  }

  bool Evaluate(const BatchCondition& condition, size_t first_index) const {
    using Type = BatchCondition::Type;
    const auto evaluate = [&](const auto& operand) { return Evaluate(operand, first_index); };
    const std::vector<BatchCondition>& operands = condition.operands;
    if (condition.type == Type::kAnd)
      return std::all_of(operands.begin(), operands.end(), evaluate);
    if (condition.type == Type::kOr) return std::any_of(operands.begin(), operands.end(), evaluate);
    if (condition.type == Type::kNot) return !evaluate(operands.front());
    if (condition.type == Type::kIsAutocommit) return session_.IsAutocommit();
    const StatementOutcome& step = outcome_.statements[first_index + condition.step];
    return !step.is_skipped && step.error.has_value() == (condition.type == Type::kError);
  }

  void RunStatement(RequestType type, size_t index) {
    const StatementSettings& settings = pipeline_.settings[index];
    StatementOutcome& outcome = outcome_.statements[index];
    outcome.is_skipped = false;
    const uint64_t earlier_commit_count = session_.GetSavedCommitCount();
    const TimePoint start_time = GetSystemRuntime().GetTime();
    StatementCall call{.index = index, .precedes_write = precedes_write_[index]};
    if (!settings.is_resolved) {
      outcome.error = ToApiError(MakeError(StatusCode::kInvalidArgument, "sql_id {} is not stored",
                                           settings.sql_id.value_or(0)));
    } else if (Status status = ChargeResultBytes(0); !status.ok()) {
      outcome.error = ToApiError(status);  // Columns and messages of earlier statements count too.
    } else if (type == RequestType::kSequence) {
      outcome.error = session_.ExecuteSequence(call);
    } else if (type == RequestType::kDescribe) {
      outcome.error = session_.Describe(index, outcome.json);
      result_bytes_ += outcome.json.size();
    } else {
      if (settings.wants_rows) {
        call.consume_row = [this, &outcome](sqlite3_stmt* row) { return AddRow(row, outcome); };
      }
      outcome.error = session_.Execute(call, outcome.summary);
      result_bytes_ += outcome.summary.columns_json.size();
    }
    outcome.duration = GetSystemRuntime().GetTime() - start_time;
    if (outcome.error) {
      result_bytes_ -= outcome.json.size();
      std::string().swap(outcome.json);
      result_bytes_ += outcome.error->message.size();
    }
    const bool is_saved = session_.GetSavedCommitCount() != earlier_commit_count;
    if (is_saved) published_count_ = index + 1;
    outcome_.may_have_committed |= is_saved || HasCode(outcome, StatusCode::kCommitUnknown);
  }

  Status AddRow(sqlite3_stmt* row, StatementOutcome& outcome) {
    std::string& json = outcome.json;
    const size_t earlier_size = json.size();
    const size_t max_size = earlier_size + kMaxResultBytes - result_bytes_;
    if (pipeline_.is_cursor) json += R"({"type":"row","row":)";
    if (!pipeline_.is_cursor && outcome.row_count != 0) json += ',';
    const bool is_complete = AppendRow(json, row, max_size);
    if (pipeline_.is_cursor) json += "}\n";
    ++outcome.row_count;
    RETURN_IF_ERROR(ChargeResultBytes(json.size() - earlier_size));
    return is_complete ? Status() : MakeResultTooLargeError();
  }

  Status ChargeResultBytes(uint64_t byte_count) {
    result_bytes_ += byte_count;
    if (result_bytes_ > kMaxResultBytes) return MakeResultTooLargeError();
    if (result_bytes_ <= charged_bytes_) return {};
    RETURN_IF_ERROR(
        options_.result_account->Add(kResultCopyCount * (result_bytes_ - charged_bytes_)));
    charged_bytes_ = result_bytes_;
    return {};
  }

  static Status MakeResultTooLargeError() {
    return MakeError(StatusCode::kLimitExceeded, "the results exceed {} bytes of JSON",
                     kMaxResultBytes);
  }

  // A saved commit proves that everything before it was published. Later results, errors included,
  // may derive from commits that were never saved.
  void DiscardUnpublishedResults(const Status& cause) {
    for (size_t index = published_count_; index < outcome_.statements.size(); ++index) {
      StatementOutcome& outcome = outcome_.statements[index];
      if (outcome.is_skipped || HasCode(outcome, StatusCode::kCommitUnknown)) continue;
      outcome = {.is_skipped = false, .error = ToApiError(cause)};
    }
    outcome_.is_stream_closed = true;
  }

  const Pipeline& pipeline_;
  SqlSession& session_;
  const ExecutionOptions& options_;
  const std::vector<bool> precedes_write_;
  PipelineOutcome outcome_;
  size_t published_count_ = 0;  // The statements up to the last saved commit.
  uint64_t result_bytes_ = 0;
  uint64_t charged_bytes_ = 0;
};

}  // namespace

const ApiError* PipelineOutcome::FindError(StatusCode code) const {
  for (const StatementOutcome& outcome : statements) {
    if (outcome.error && HasCode(outcome, code)) return &*outcome.error;
  }
  return nullptr;
}

Result<PipelineOutcome> ExecutePipeline(const Pipeline& pipeline, SqlSession& session,
                                        const ExecutionOptions& options) {
  return PipelineRun(pipeline, session, options).Run();
}

}  // namespace coldpage
