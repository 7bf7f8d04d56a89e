#include "server/hrana/single_request.h"

#include "server/api/json_writer.h"
#include "server/api/pipeline_parser.h"
#include "server/hrana/hrana_endpoint.h"
#include "server/monitoring/trace_context.h"
#include "util/text.h"

namespace coldpage {
namespace {

std::string StartBodyWithBaton(const std::string& baton, const InlinedRequest& request) {
  std::string body = R"({"baton":)";
  AppendNullableJsonString(body, baton.empty() ? nullptr : baton.c_str());
  body += ',';
  body.reserve(body.size() + request.GetSize() + 2 * kJsonPaddingBytes);
  return body;
}

// Returns the text between the first `opening` and the last `closing`, or an empty string.
std::string_view ExtractEnclosedText(std::string_view text, std::string_view opening,
                                     std::string_view closing) {
  const size_t offset = text.find(opening);
  if (offset == std::string_view::npos) return {};
  text.remove_prefix(offset + opening.size());
  return text.substr(0, text.rfind(closing));
}

// No character of a baton needs an escape.
std::string_view ExtractBaton(std::string_view body) {
  return ExtractEnclosedText(body.substr(0, body.find(R"(,"base_url")")), R"("baton":")", "\"");
}

}  // namespace

HttpHead MakePipelineHead(std::string_view database_name, std::string_view endpoint,
                          const HttpHead& client_head) {
  HttpHead head{.method = "POST", .target = fmt::format("/db/{}/{}", database_name, endpoint)};
  for (const auto& field : client_head.fields) {
    const std::string name = ConvertToLowerCase(field.first);
    if (name == "authorization" || name == "idempotency-key" || name == "x-libsql-client-version" ||
        name == kTraceParentField) {
      head.fields.push_back(field);
    }
  }
  return head;
}

std::string EncodeSingleRequest(const std::string& baton, const InlinedRequest& request) {
  std::string body = StartBodyWithBaton(baton, request);
  request.AppendJson(body += R"("requests":[)");
  body += "]}";
  return body;
}

std::string EncodeCursorRequest(const std::string& baton, const InlinedRequest& request) {
  std::string body = StartBodyWithBaton(baton, request);
  const size_t brace_offset = body.size();
  request.AppendJson(body);
  body[brace_offset] = ' ';
  return body;
}

SingleResult DecodeSingleResult(const HttpResponse& response) {
  if (response.status_code != 200) return {.is_error = true, .json = response.body};
  const std::string_view result = ExtractEnclosedText(response.body, R"("results":[)", "]");
  const bool is_error = result.starts_with(R"({"type":"error")");
  return {ExtractBaton(response.body), is_error,
          ExtractEnclosedText(result, is_error ? R"("error":)" : R"("response":)", "}")};
}

SingleResult DecodeCursorResult(const HttpResponse& response) {
  if (response.status_code != 200) return {.is_error = true, .json = response.body};
  const std::string_view body = response.body;
  return {.baton = ExtractBaton(body), .json = body.substr(body.find('\n') + 1)};
}

HttpResponse HandleVersion1Request(const HttpService& service, HttpExchange& exchange) {
  const bool is_batch = exchange.GetPath().ends_with("/batch");
  const std::string_view field_name = is_batch ? "batch" : "stmt";
  const Result<std::string_view> field_json =
      FindObjectField(exchange.GetBody(), field_name, exchange.GetAccount());
  if (!field_json.ok()) return MakeErrorResponse(field_json.status());
  const std::string query_string = exchange.GetHead().target.substr(exchange.GetPath().size());
  InternalRequest request(
      MakePipelineHead(HranaEndpoint::GetDatabaseName(exchange.GetPath()),
                       "v2/pipeline" + query_string, exchange.GetHead()),
      fmt::format(R"({{"requests":[{{"type":"{}","{}":{}}},{{"type":"close"}}]}})",
                  is_batch ? "batch" : "execute", field_name, *field_json),
      [&exchange] { return exchange.IsClientDisconnected(); });
  exchange.ReleaseMemory(/*kept_bytes=*/0);
  request.Run(service);
  HttpResponse response = request.TakeResponse(exchange.GetAccount());
  if (response.status_code != 200) return response;

  // The body is edited in place, because an allocation must not fail after a commit.
  std::string& body = response.body;
  body.replace(body.rfind(R"(,{"type":"ok")"), std::string::npos, "]}");  // The result of "close".
  const SingleResult result = DecodeSingleResult(response);
  const std::string_view fields =
      ExtractEnclosedText(result.json, result.is_error ? "{" : ",", "}");
  if (result.is_error) {
    response.status_code =
        GetStatementHttpStatus(ExtractEnclosedText(fields, R"(,"code":")", "\""));
  }
  body.erase(fields.end() - body.data()).replace(0, fields.begin() - body.data(), "{") += '}';
  return response;
}

}  // namespace coldpage
