#include "server/http/serverless_client.h"

namespace coldpage {
namespace {

// A marker precedes the underscore of a baton's payload, and is no hexadecimal digit.
constexpr char kServerlessMarker = 's';
constexpr char kAbortedMarker = 'x';

// Other clients follow a statement with get_autocommit too, and expect HTTP errors. The exact bytes
// exclude more of them. Inside a JSON string, the quotation marks would be escaped.
constexpr std::string_view kAutocommitRequest = R"(},{"type":"get_autocommit"}])";

char GetMarker(std::string_view baton) {
  return IsHeldBaton(baton) ? baton[baton.rfind('_') - 1] : '\0';
}

bool HasMarker(std::string_view baton) {
  const char marker = GetMarker(baton);
  return marker == kServerlessMarker || marker == kAbortedMarker;
}

bool HasMarkedBaton(const HttpExchange& exchange) {
  const std::string_view path = exchange.GetPath();
  return HasMarker(exchange.GetHeldBaton()) &&
         (path.ends_with("/v3/pipeline") || path.ends_with("/v3/cursor"));
}

// The result has the form of GenerateRolledBackBaton, so IsTransactionBaton holds for it.
std::string MakeAbortedBaton(std::string_view baton) {
  return fmt::format("{}:r{}_0", baton.substr(0, baton.rfind(':')), kAbortedMarker);
}

}  // namespace

bool IsServerlessRequest(HttpExchange& exchange, const Pipeline& pipeline) {
  if (pipeline.is_cursor) {
    return pipeline.statements.size() == 2 && pipeline.statements[1].sql == "SELECT 1" &&
           pipeline.settings[1].condition.type == BatchCondition::Type::kIsAutocommit;
  }
  // After an error of a cursor.
  if (pipeline.requests.size() == 1 && pipeline.requests[0].type == RequestType::kGetAutocommit) {
    return HasMarkedBaton(exchange);
  }
  return pipeline.requests.size() == 2 && pipeline.requests[0].statement_count != 0 &&
         pipeline.requests[0].type != RequestType::kExecute &&
         pipeline.requests[1].type == RequestType::kGetAutocommit &&
         exchange.GetPath().ends_with("/v3/pipeline") &&
         exchange.GetBody().rfind(kAutocommitRequest) != std::string::npos;
}

std::string AddServerlessMarker(std::string baton) {
  if (!IsHeldBaton(baton) || HasMarker(baton)) return baton;
  return baton.insert(baton.rfind('_'), 1, kServerlessMarker);
}

std::string RemoveServerlessMarker(std::string baton) {
  if (GetMarker(baton) == kServerlessMarker) baton.erase(baton.rfind('_') - 1, 1);
  return baton;
}

bool IsAbortedBaton(std::string_view baton) { return GetMarker(baton) == kAbortedMarker; }

void ConvertErrorForServerlessClient(const HttpExchange& exchange, HttpResponse& response) {
  if (!HasMarkedBaton(exchange) || exchange.KeepsHttpErrors()) return;
  const std::string error = std::move(response.body);
  response.status_code = 200;
  response.body =
      fmt::format(R"({{"baton":"{}","base_url":null)", MakeAbortedBaton(exchange.GetHeldBaton()));
  if (exchange.GetPath().ends_with("/cursor")) {
    response.content_type = "application/x-ndjson";
    response.body += fmt::format("}}\n{{\"type\":\"error\",\"error\":{}}}\n", error);
    return;
  }
  // The driver's pipelines have two requests, or only get_autocommit, whose errors it ignores.
  response.body += R"(,"results":[)";
  response.body +=
      fmt::format(R"({0},{0}]}})", fmt::format(R"({{"type":"error","error":{}}})", error));
}

}  // namespace coldpage
