#include "server/hrana/expired_baton.h"

#include "server/api/baton_scanner.h"
#include "server/hrana/pipeline_encoder.h"
#include "server/sessions/baton.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// COMMIT is excluded, because a wrapper's ROLLBACK would then replace its error with one of SQLite.
bool AbandonsTransaction(const Pipeline& pipeline) {
  if (pipeline.statements.empty() || pipeline.requests.front().type == RequestType::kDescribe) {
    return false;
  }
  std::string_view sql = pipeline.statements.front().sql;
  const auto [text, kind] = ConsumeStatement(sql);
  return kind == StatementKind::kBegin || kind == StatementKind::kBeginWithLock ||
         (kind == StatementKind::kEndTransaction &&
          TokenizeFirstStatement(text).ReadToken().Matches("ROLLBACK"));
}

}  // namespace

std::optional<HttpResponse> ResetExpiredBaton(const HttpHead& head, const Pipeline& pipeline) {
  if (!IsNativeLibsqlClient(head) || !IsHeldBaton(pipeline.baton.value_or("")) ||
      (IsTransactionBaton(*pipeline.baton) && !AbandonsTransaction(pipeline))) {
    return std::nullopt;
  }
  ApiError error = MakeStreamExpiredError("the connection's next call starts a new stream");
  // The client's error can omit the code.
  error.message = fmt::format("{}: {}", error.code, error.message);
  PipelineOutcome outcome{.statements = std::vector<StatementOutcome>(pipeline.statements.size()),
                          .autocommit_states = std::vector<bool>(pipeline.requests.size(), true),
                          .executed_request_count = pipeline.requests.size()};
  for (const StreamRequest& request : pipeline.requests) {
    if (request.statement_count == 0) continue;
    outcome.statements[request.first_statement_index] = {.is_skipped = false, .error = error};
  }
  return EncodePipelineResponse(pipeline, outcome, "");
}

}  // namespace coldpage
