#include "server/api/websocket_message.h"

#include "server/api/json_reader.h"

namespace coldpage {
namespace {

using namespace json_reader;

// Visits an object that can refer to stored SQL, and passes its other fields to `visit`. Returns
// its fields "sql" and "sql_id".
template <typename Visitor>
std::pair<std::string_view, std::optional<int32_t>> VisitSqlObject(json::object object,
                                                                   WebSocketMessage& message,
                                                                   Visitor visit) {
  std::string_view sql_json;
  std::optional<SqlIdField> field;
  VisitFields(object, [&](std::string_view key, json::value value) {
    if (key == "sql") {
      Require(value.type() == json::json_type::string, "sql is not a string");
      sql_json = value.raw_json_token();
    } else if (key == "sql_id") {
      const std::string_view value_json = value.raw_json_token();
      field = {ParseInteger<int32_t>(value, key), value_json};
    } else {
      visit(key, value);
    }
  });
  if (!field) return {sql_json, std::nullopt};
  if (sql_json.empty()) message.sql_id_fields.push_back(*field);
  return {sql_json, field->sql_id};
}

void VisitStatementField(std::string_view key, json::value value, WebSocketMessage& message) {
  if (key == "stmt") VisitSqlObject(value, message, [](std::string_view, json::value) {});
}

void VisitBatchSteps(json::object batch, WebSocketMessage& message) {
  VisitFields(batch, [&](std::string_view batch_key, json::value steps) {
    if (batch_key != "steps") return;
    for (json::object step : steps.get_array()) {
      VisitFields(step, [&](std::string_view key, json::value value) {
        VisitStatementField(key, value, message);
      });
    }
  });
}

void ParseRequestEnvelope(json::object request, WebSocketMessage& message) {
  Require(message.request_json.empty(), "the message has two requests");
  message.request_json = request.raw_json();
  request.reset().value();
  std::tie(message.sql_json, message.sql_id) =
      VisitSqlObject(request, message, [&](std::string_view key, json::value value) {
        if (key == "type") message.request_type = value.get_string().value();
        if (key == "stream_id") message.stream_id = ParseInteger<int32_t>(value, key);
        if (key == "cursor_id") message.cursor_id = ParseInteger<int32_t>(value, key);
        if (key == "max_count") message.max_entry_count = ParseInteger<uint32_t>(value, key);
        if (key == "batch") VisitBatchSteps(value, message);
        VisitStatementField(key, value, message);
      });
  std::ranges::sort(message.sql_id_fields, {},
                    [](const SqlIdField& field) { return field.value_json.data(); });
}

}  // namespace

Result<WebSocketMessage> ParseWebSocketMessage(std::string& text) {
  WebSocketMessage message;
  RETURN_IF_ERROR(ParseJsonObject(text, [&message](json::object object) {
    message = {};
    std::string_view type;
    bool has_request_id = false;
    VisitFields(object, [&](std::string_view key, json::value value) {
      if (key == "type") type = value.get_string();
      if (key == "jwt") message.token = value.get_string().value();
      if (key == "request_id") message.request_id = ParseInteger<int32_t>(value, key);
      if (key == "request") ParseRequestEnvelope(value, message);
      has_request_id |= key == "request_id";
    });
    message.is_hello = type == "hello";
    if (message.is_hello) return;
    Require(type == "request", "unknown message type {:?}", type.substr(0, 32));
    Require(has_request_id && !message.request_type.empty(),
            "a request message needs request_id, and a request with a type");
  }));
  return message;
}

}  // namespace coldpage
