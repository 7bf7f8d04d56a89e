#include "server/hrana/go_driver.h"

#include "server/api/transaction_scope.h"
#include "server/sessions/baton.h"

namespace coldpage {

bool RequiresClosedStreamAfterError(const Pipeline& pipeline) {
  if (!pipeline.client.is_go_driver || pipeline.statements.empty() ||
      !IsTransactionBaton(pipeline.baton.value_or(""))) {
    return false;
  }
  // After a failed step, the driver either sends ROLLBACK and continues in autocommit mode, or, for
  // a script above 20 MiB, sends COMMIT.
  if (!pipeline.client.IsGoWebSocket())
    return pipeline.requests.front().type == RequestType::kBatch;
  // No ROLLBACK follows a failed COMMIT, and the pool reuses the stream.
  std::string_view sql = pipeline.statements.front().sql;
  return ConsumeStatement(sql).kind == StatementKind::kEndTransaction;
}

bool IsGoDriverHandshake(const HttpHead& head, int hrana_version) {
  return hrana_version == 1 && head.FindField("User-Agent").starts_with("Go-http-client/");
}

Status CheckGoWriteIsNotRepeated(const Pipeline& pipeline) {
  if (!pipeline.client.IsGoWebSocket() || IsTransactionBaton(pipeline.baton.value_or("")) ||
      pipeline.requests.front().type != RequestType::kExecute || !HasDmlStatement(pipeline)) {
    return {};
  }
  return {StatusCode::kUnsupported,
          "the write did not run, because libSQL's Go driver would repeat it if its WebSocket lost "
          "the reply; use the URL scheme https instead of wss, or write in a transaction"};
}

std::optional<HttpResponse> ConvertErrorForGoDriver(const HttpResponse& response) {
  if (response.status_code != 200) return std::nullopt;
  // These rely on the text of AppendApiError. Inside a JSON string, the quotation marks would be
  // escaped.
  constexpr std::string_view kMessageKey = R"({"message":)";
  constexpr std::string_view kCodeKey = R"(,"code":")";
  const size_t error_offset = response.body.find(kMessageKey);
  if (error_offset == std::string::npos) return std::nullopt;
  const std::string_view json =
      std::string_view(response.body).substr(error_offset + kMessageKey.size());
  const std::string_view members = json.substr(0, json.find(kCodeKey));
  const std::string_view message = members.substr(0, members.find(R"(,"saved":)"));
  std::string_view code = json.substr(members.size() + kCodeKey.size());
  code = code.substr(0, code.find('"'));
  return HttpResponse{
      .status_code = GetStatementHttpStatus(code),
      .body = fmt::format(R"({{"message":{},"code":"{}","error":{}}})", members, code, message)};
}

}  // namespace coldpage
