#include "server/hrana/expired_baton.h"

#include "server/api/baton_scanner.h"
#include "server/http/serverless_client.h"
#include "server/query/pipeline_encoder.h"
#include "server/sessions/baton.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

constexpr std::string_view kEmptyDescription =
    R"({"params":[],"cols":[],"is_explain":false,"is_readonly":true})";

StatementAnalysis AnalyzeFirstStatement(const Pipeline& pipeline) {
  std::string_view sql =
      pipeline.statements.empty() ? "" : std::string_view(pipeline.statements.front().sql);
  return ConsumeStatement(sql);
}

bool StartsWithRollback(const Pipeline& pipeline) {
  const auto [text, kind] = AnalyzeFirstStatement(pipeline);
  return kind == StatementKind::kEndTransaction &&
         TokenizeFirstStatement(text).ReadToken().Matches("ROLLBACK");
}

// Requires a statement. The serverless client's autocommit probe does not count.
bool HasSingleStatement(const Pipeline& pipeline) {
  std::string_view sql = pipeline.statements.front().sql;
  ConsumeStatement(sql);
  return (pipeline.statements.size() == 1 || HasAutocommitProbe(pipeline)) &&
         ConsumeStatement(sql).kind == StatementKind::kNone;
}

bool IsLoneRollback(const Pipeline& pipeline) {
  if (!StartsWithRollback(pipeline)) return false;
  const StreamRequest& request = pipeline.requests.front();
  if (!pipeline.client.IsServerless()) {
    return pipeline.statements.size() == 1 && request.type == RequestType::kBatch;
  }
  return request.type != RequestType::kDescribe && HasSingleStatement(pipeline);
}

bool AbandonsTransaction(const Pipeline& pipeline) {
  const StatementKind kind = AnalyzeFirstStatement(pipeline).kind;
  // After a lost reply, the serverless client wraps a queued batch in BEGIN and COMMIT.
  return (kind == StatementKind::kBegin || kind == StatementKind::kBeginWithLock ||
          StartsWithRollback(pipeline)) &&
         (!pipeline.client.IsServerless() || HasSingleStatement(pipeline));
}

// Gives `first_outcome` to the first statement of each request, and skips the others.
HttpResponse EncodeWithoutRunning(const Pipeline& pipeline, StatementOutcome first_outcome,
                                  const std::string& baton) {
  first_outcome.is_skipped = false;
  first_outcome.summary.columns_json = "[]";
  PipelineOutcome outcome{
      .statements = std::vector<StatementOutcome>(pipeline.statements.size()),
      .autocommit_states = std::vector<bool>(pipeline.requests.size(), !IsTransactionBaton(baton)),
      .executed_request_count = pipeline.requests.size()};
  for (const StreamRequest& request : pipeline.requests) {
    if (request.statement_count != 0)
      outcome.statements[request.first_statement_index] = first_outcome;
  }
  // The probe runs only in autocommit mode.
  if (HasAutocommitProbe(pipeline) && !first_outcome.error) {
    outcome.statements.back() = first_outcome;
  }
  return EncodePipelineResponse(pipeline, outcome, baton);
}

}  // namespace

std::optional<HttpResponse> ResetExpiredBaton(const Pipeline& pipeline, std::string_view node_id,
                                              std::string_view database_name,
                                              const Result<HttpResponse>& response) {
  const std::string baton = pipeline.baton.value_or("");
  // The serverless client sends this request after an error, and ignores its failure.
  if (pipeline.client.IsServerless() && pipeline.statements.empty() && !IsTransactionBaton(baton) &&
      response.ok() && IsStreamExpiredResponse(*response)) {
    return EncodeWithoutRunning(pipeline, {}, baton);
  }
  if (!pipeline.client.KeepsBatonAfterHttpError(IsTransactionBaton(baton)) || !IsHeldBaton(baton))
    return std::nullopt;
  if (response.ok() && response->status_code == 200) return std::nullopt;
  if (IsLoneRollback(pipeline)) {
    const bool has_lost_settings = pipeline.client.IsServerless() && HasSettingsMarker(baton);
    return EncodeWithoutRunning(
        pipeline, {}, has_lost_settings ? GenerateRandomBaton(node_id, database_name) : "");
  }
  if (!response.ok() || !IsStreamExpiredResponse(*response)) return std::nullopt;
  if (IsTransactionBaton(baton)) {
    if (!AbandonsTransaction(pipeline)) return std::nullopt;
    // The statement can be prepared for later, so only its execution resets the baton.
    if (pipeline.requests.front().type == RequestType::kDescribe) {
      if (pipeline.statements.size() != 1) return std::nullopt;
      return EncodeWithoutRunning(pipeline, {.json = std::string(kEmptyDescription)}, baton);
    }
  }
  ApiError error = MakeStreamExpiredError("the connection's next call starts a new stream");
  // The client's error can omit the code.
  error.message = fmt::format("{}: {}", error.code, error.message);
  return EncodeWithoutRunning(pipeline, {.error = std::move(error)}, "");
}

std::optional<HttpResponse> AcceptRollbackWithoutStream(const Pipeline& pipeline) {
  if (pipeline.baton || !pipeline.client.IsNative() || !IsLoneRollback(pipeline))
    return std::nullopt;
  return EncodeWithoutRunning(pipeline, {}, "");
}

}  // namespace coldpage
