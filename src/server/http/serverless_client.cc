#include "server/http/serverless_client.h"

#include "format/keys.h"
#include "server/api/json_writer.h"
#include "server/http/database_url.h"

namespace coldpage {
namespace {

// A marker precedes the underscore of a baton's payload, and is no hexadecimal digit.
constexpr char kServerlessMarker = 's';
constexpr char kAbortedMarker = 'x';
constexpr char kAutocommitMarker = 'n';  // The stream is held, but has no transaction.

// Other clients follow a statement with get_autocommit too, and expect HTTP errors. The exact bytes
// exclude more of them. Inside a JSON string, the quotation marks would be escaped.
constexpr std::string_view kAutocommitRequest = R"(},{"type":"get_autocommit"}])";

constexpr std::string_view kTransactionSegment = "/transaction";

char GetMarker(std::string_view baton) {
  return IsHeldBaton(baton) ? baton[baton.rfind('_') - 1] : '\0';
}

bool HasMarker(std::string_view baton) {
  const char marker = GetMarker(baton);
  return marker == kServerlessMarker || marker == kAbortedMarker;
}

bool HasAutocommitMarker(std::string_view baton) {
  return GetMarker(baton) == kAutocommitMarker ||
         (!IsHeldBaton(baton) && baton.substr(0, baton.find(':')) == kServerlessBatonIssuer);
}

struct DriverPath {
  std::string_view database_name;
  bool is_transaction_url = false;
};

// Returns nullopt unless the driver uses the request's endpoint.
std::optional<DriverPath> ParseDriverPath(const HttpExchange& exchange) {
  std::string_view path = exchange.GetPath();
  if (!path.starts_with(kDatabasePathPrefix)) return std::nullopt;
  path.remove_prefix(kDatabasePathPrefix.size());
  const std::string_view database_name = path.substr(0, path.find('/'));
  path.remove_prefix(database_name.size());
  const std::string_view endpoint = RemoveTransactionSegment(path);
  if ((endpoint != "/v3/pipeline" && endpoint != "/v3/cursor") ||
      !ValidateDatabaseName(database_name).ok()) {
    return std::nullopt;
  }
  return DriverPath{database_name, endpoint != path};
}

bool UsesTransactionUrl(const HttpExchange& exchange) {
  const std::optional<DriverPath> path = ParseDriverPath(exchange);
  return path && path->is_transaction_url;
}

// Returns the aborted baton if the request's baton or URL is that of the driver's transaction.
std::optional<std::string> FindAbortedBaton(const HttpExchange& exchange) {
  const std::optional<DriverPath> path = ParseDriverPath(exchange);
  if (!path || (!path->is_transaction_url && !HasMarker(exchange.GetHeldBaton()))) {
    return std::nullopt;
  }
  return MakeAbortedBaton(path->database_name, exchange.GetHeldBaton());
}

// Returns the request's own baton if it is that of the driver's stream without a transaction.
std::optional<std::string> FindAutocommitBaton(const HttpExchange& exchange) {
  const std::string_view baton = exchange.GetBaton();
  if (!ParseDriverPath(exchange) || !HasAutocommitMarker(baton)) return std::nullopt;
  return std::string(baton);
}

bool ContinuesTransaction(const HttpExchange& exchange) {
  return FindAbortedBaton(exchange).has_value();
}

// In the driver's batch, each step depends on the success of the previous one. Only a final
// ROLLBACK has another condition.
bool HasDriverConditions(const Pipeline& pipeline) {
  for (size_t index = 1; index < pipeline.settings.size(); ++index) {
    if (pipeline.settings[index].condition.type != BatchCondition::Type::kOk &&
        (index + 1 != pipeline.settings.size() || pipeline.statements[index].sql != "ROLLBACK")) {
      return false;
    }
  }
  return true;
}

}  // namespace

bool HasAutocommitProbe(const Pipeline& pipeline) {
  return pipeline.is_cursor && pipeline.statements.size() == 2 &&
         pipeline.statements[1].sql == "SELECT 1" &&
         pipeline.settings[1].condition.type == BatchCondition::Type::kIsAutocommit;
}

bool IsServerlessRequest(HttpExchange& exchange, const Pipeline& pipeline) {
  const auto continues_stream = [&] {
    return (pipeline.baton && HasAutocommitMarker(*pipeline.baton)) ||
           ContinuesTransaction(exchange);
  };
  // The cursors of version 1.2 have no probe.
  if (pipeline.is_cursor) return HasAutocommitProbe(pipeline) || continues_stream();
  // After an error of a cursor.
  if (pipeline.requests.size() == 1 && pipeline.requests[0].type == RequestType::kGetAutocommit) {
    return continues_stream();
  }
  if (pipeline.requests.size() != 2) return false;
  const RequestType type = pipeline.requests[0].type;
  return (type == RequestType::kSequence || type == RequestType::kDescribe ||
          (type == RequestType::kBatch && (HasDriverConditions(pipeline) || continues_stream()))) &&
         pipeline.requests[1].type == RequestType::kGetAutocommit &&
         exchange.GetPath().ends_with("/v3/pipeline") &&
         exchange.GetBody().rfind(kAutocommitRequest) != std::string::npos;
}

std::string AddServerlessMarker(std::string baton, bool has_transaction) {
  if (!IsHeldBaton(baton) || HasMarker(baton) || HasAutocommitMarker(baton)) return baton;
  return baton.insert(baton.rfind('_'), 1, has_transaction ? kServerlessMarker : kAutocommitMarker);
}

std::string RemoveServerlessMarker(std::string baton) {
  const char marker = GetMarker(baton);
  if (marker == kServerlessMarker || marker == kAutocommitMarker) {
    baton.erase(baton.rfind('_') - 1, 1);
  }
  return baton;
}

std::string MakeAbortedBaton(std::string_view database_name, std::string_view previous_baton) {
  // This has the form of GenerateRolledBackBaton, so IsTransactionBaton holds for it.
  std::string baton = fmt::format("aborted:{}:r_0", database_name);
  if (IsHeldBaton(previous_baton) && HasSettingsMarker(previous_baton)) {
    baton = AddSettingsMarker(std::move(baton));
  }
  return baton.insert(baton.rfind('_'), 1, kAbortedMarker);
}

bool IsAbortedBaton(std::string_view baton) { return GetMarker(baton) == kAbortedMarker; }

std::string_view RemoveTransactionSegment(std::string_view endpoint) {
  const bool has_segment = endpoint.starts_with(kTransactionSegment) &&
                           endpoint.substr(kTransactionSegment.size()).starts_with("/v3/");
  return has_segment ? endpoint.substr(kTransactionSegment.size()) : endpoint;
}

void ReplaceDroppedBaton(const HttpExchange& exchange, Pipeline& pipeline) {
  if (!pipeline.baton && UsesTransactionUrl(exchange)) pipeline.baton = FindAbortedBaton(exchange);
}

void SetBaseUrl(const HttpExchange& exchange, HttpResponse& response) {
  std::string url = GetDatabaseUrl(exchange.GetHead());
  if (url.empty() || response.status_code != 200) return;
  const bool has_transaction = HasMarker(FindHeldBaton(response.body));
  if (has_transaction == UsesTransactionUrl(exchange)) return;
  if (has_transaction) url += kTransactionSegment;
  constexpr std::string_view kNullMember = R"("base_url":null)";
  const size_t offset = response.body.find(kNullMember);
  if (offset == std::string::npos) return;
  std::string member = R"("base_url":)";
  AppendNullableJsonString(member, url.c_str());
  response.body.replace(offset, kNullMember.size(), member);
}

void ConvertErrorForServerlessClient(const HttpExchange& exchange, HttpResponse& response) {
  std::optional<std::string> baton = FindAbortedBaton(exchange);
  const bool is_autocommit = !baton;
  // After that error, the application knows that its next call starts a new stream.
  if (is_autocommit && !IsStreamExpiredResponse(response)) baton = FindAutocommitBaton(exchange);
  if (!baton || exchange.KeepsHttpErrors()) return;
  const std::string error = std::move(response.body);
  response.status_code = 200;
  response.body = fmt::format(R"({{"baton":"{}","base_url":null)", *baton);
  if (exchange.GetPath().ends_with("/cursor")) {
    response.content_type = "application/x-ndjson";
    response.body += fmt::format("}}\n{{\"type\":\"error\",\"error\":{}}}\n", error);
    return;
  }
  // The driver reads the first result, and then searches all results for the autocommit state.
  response.body += fmt::format(R"(,"results":[{{"type":"error","error":{}}},)", error);
  response.body +=
      fmt::format(R"({{"type":"ok","response":{{"type":"get_autocommit","is_autocommit":{}}}}}]}})",
                  is_autocommit);
}

}  // namespace coldpage
