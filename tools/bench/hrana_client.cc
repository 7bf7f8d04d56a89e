#include "tools/bench/hrana_client.h"

#include <openssl/evp.h>

#include <boost/algorithm/string.hpp>
#include <nlohmann/json.hpp>

namespace coldpage::bench {
namespace {

using Json = nlohmann::json;

std::string EncodeBase64(std::string_view bytes) {
  std::string text(bytes.size() / 3 * 4 + 5, '\0');
  text.resize(EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                              reinterpret_cast<const unsigned char*>(bytes.data()),
                              static_cast<int>(bytes.size())));
  return text;
}

Json EncodeValue(const SqlValue& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) {
    return {{"type", "integer"}, {"value", std::to_string(*integer)}};
  }
  if (const auto* real = std::get_if<double>(&value)) return {{"type", "float"}, {"value", *real}};
  if (const auto* text = std::get_if<std::string>(&value)) {
    return {{"type", "text"}, {"value", *text}};
  }
  if (const auto* blob = std::get_if<BlobValue>(&value)) {
    return {{"type", "blob"}, {"base64", EncodeBase64(blob->bytes)}};
  }
  return {{"type", "null"}};
}

SqlValue DecodeValue(const Json& value) {
  const std::string type = value.at("type");
  if (type == "null") return {};
  if (type == "integer") return int64_t{std::stoll(value.at("value").get<std::string>())};
  if (type == "float") return value.at("value").get<double>();
  if (type == "blob") return BlobValue{DecodeBase64(value.at("base64").get<std::string>())};
  return value.at("value").get<std::string>();
}

// Returns a Hrana statement without its `sql` or `sql_id`.
Json EncodeArguments(const std::vector<Argument>& arguments, bool returns_rows) {
  Json encoded = {
      {"args", Json::array()}, {"named_args", Json::array()}, {"want_rows", returns_rows}};
  for (const auto& [name, value] : arguments) {
    if (name.empty()) {
      encoded["args"].push_back(EncodeValue(value));
    } else {
      encoded["named_args"].push_back({{"name", name}, {"value", EncodeValue(value)}});
    }
  }
  return encoded;
}

Json EncodeControlStatement(std::string_view sql) {
  Json statement = EncodeArguments({}, false);
  statement["sql"] = sql;
  return statement;
}

void AppendBatch(const TraceRequest& request, bool is_write, Json& requests) {
  Json steps = Json::array();
  const auto make_previous_ok = [&] { return Json{{"type", "ok"}, {"step", steps.size() - 1}}; };
  steps.push_back({{"stmt", EncodeControlStatement(is_write ? "BEGIN IMMEDIATE"
                                                            : "BEGIN TRANSACTION READONLY")}});
  std::map<std::string_view, size_t> sql_ids;
  for (const Statement& statement : request.statements) {
    const auto [entry, is_new] = sql_ids.emplace(statement.sql, sql_ids.size());
    if (is_new) {
      requests.push_back(
          {{"type", "store_sql"}, {"sql_id", entry->second}, {"sql", statement.sql}});
    }
    Json encoded = EncodeArguments(statement.arguments, true);
    encoded["sql_id"] = entry->second;
    steps.push_back({{"stmt", encoded}, {"condition", make_previous_ok()}});
  }
  steps.push_back({{"stmt", EncodeControlStatement("COMMIT")}, {"condition", make_previous_ok()}});
  steps.push_back({{"stmt", EncodeControlStatement("ROLLBACK")},
                   {"condition", {{"type", "not"}, {"cond", make_previous_ok()}}}});
  requests.push_back({{"type", "batch"}, {"batch", {{"steps", steps}}}});
}

StatementAnswer DecodeResult(const Json& result) {
  StatementAnswer answer{.changed_row_count = result.at("affected_row_count").get<int64_t>()};
  std::vector<SqlValue> values;
  for (const Json& row : result.at("rows")) {
    values.clear();
    for (const Json& value : row) values.push_back(DecodeValue(value));
    answer.AddRow(values);
  }
  return answer;
}

Answer DecodeError(const Json& error) {
  const Json code = error.value("code", Json());
  return {.error = fmt::format("{}: {}", code.is_string() ? code.get<std::string>() : "UNKNOWN",
                               error.at("message").get<std::string>())};
}

Answer DecodeReply(const TraceRequest& request, const Json& reply) {
  const Json& results = reply.at("results");
  for (const Json& result : results) {
    if (result.at("type") == "error") return DecodeError(result.at("error"));
  }
  const Json& result = results.at(results.size() - 2).at("response").at("result");
  if (request.statements.size() == 1) return {.statements = {DecodeResult(result)}};
  for (const Json& error : result.at("step_errors")) {
    if (!error.is_null()) return DecodeError(error);
  }
  Answer answer;
  // Step 0 is BEGIN. The step after the statements is COMMIT, which must have a result too.
  for (size_t index = 1; index <= request.statements.size() + 1; ++index) {
    answer.statements.push_back(DecodeResult(result.at("step_results").at(index)));
  }
  answer.statements.pop_back();
  return answer;
}

}  // namespace

std::string BuildPipelineBody(const TraceRequest& request, bool is_write) {
  Json requests = Json::array();
  if (request.statements.size() == 1) {
    Json statement = EncodeArguments(request.statements.front().arguments, true);
    statement["sql"] = request.statements.front().sql;
    requests.push_back({{"type", "execute"}, {"stmt", statement}});
  } else {
    AppendBatch(request, is_write, requests);
  }
  requests.push_back({{"type", "close"}});
  return Json{{"requests", requests}}.dump();
}

Result<Answer> ParsePipelineReply(const TraceRequest& request, std::string_view body) {
  try {
    return DecodeReply(request, Json::parse(body));
  } catch (const std::exception& error) {
    return MakeError(StatusCode::kCorrupt, "malformed reply: {}", error.what());
  }
}

double GetServerTiming(std::string_view header, std::string_view metric) {
  std::vector<std::string> entries;
  for (std::string& entry : boost::split(entries, header, boost::is_any_of(","))) {
    boost::trim(entry);
    const size_t digit_index = entry.find_first_of("0123456789", metric.size());
    if (entry.starts_with(std::string(metric) + ";") && digit_index != std::string::npos) {
      return std::strtod(entry.c_str() + digit_index, nullptr);
    }
  }
  return 0;
}

std::string DecodeBase64(std::string_view text) {
  std::string padded(text.substr(0, text.find('=')));
  const size_t byte_count = padded.size() * 3 / 4;
  padded.resize((padded.size() + 3) / 4 * 4, '=');
  std::string bytes(padded.size(), '\0');
  EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                  reinterpret_cast<const unsigned char*>(padded.data()),
                  static_cast<int>(padded.size()));
  bytes.resize(byte_count);
  return bytes;
}

}  // namespace coldpage::bench
