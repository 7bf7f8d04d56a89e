#include "server/api/pipeline_parser.h"

#include <openssl/evp.h>

#include <array>
#include <charconv>
#include <cstdlib>
#include <utility>

#include "server/admission/limits.h"
#include "server/api/json_reader.h"

namespace coldpage {
namespace {

using namespace json_reader;

static_assert(kJsonPaddingBytes >= simdjson::SIMDJSON_PADDING);
// The value, condition or statement that a JSON object becomes, in a vector that doubles.
constexpr uint64_t kParsedBytesPerObject = 96;
// For each statement: its request, its outcome, and the fixed text of its result.
constexpr uint64_t kExecutionBytesPerStatement = 512;

void RequireAtMost(size_t count, size_t max_count, std::string_view subject) {
  if (count <= max_count) return;
  throw ParseError{MakeError(StatusCode::kLimitExceeded, "{} exceeds {}", subject, max_count)};
}

std::string DecodeBlobArgument(std::string_view text) {
  std::string padded(text.substr(0, text.find_last_not_of('=') + 1));
  const size_t digit_count = padded.size();
  Require(digit_count % 4 != 1 && padded.find_first_of("= \t\r\n") == std::string::npos,
          "blob value is not base64");
  padded.resize((digit_count + 3) / 4 * 4, '=');
  std::string bytes(padded.size() / 4 * 3, '\0');
  const int size = EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                                   reinterpret_cast<const unsigned char*>(padded.data()),
                                   static_cast<int>(padded.size()));
  Require(size == static_cast<int>(bytes.size()), "blob value is not base64");
  bytes.resize(digit_count * 3 / 4);
  return bytes;
}

// get_double of simdjson 3.0.1 overflows on 20 digits after "0.", and refuses the infinity 1e999.
double ParseFloat(json::value value) {
  const std::string_view token = value.raw_json_token();
  const std::string text(token.substr(0, token.find_last_not_of(" \t\r\n") + 1));
  char* end = nullptr;
  const double number = std::strtod(text.c_str(), &end);
  Require(*end == '\0' && text.find_first_not_of("+-.0123456789Ee") == std::string::npos,
          "float value {:?} is not a number", token.substr(0, 32));
  return number;
}

SqlValue ParseValue(json::object object) {
  std::string_view type;
  std::optional<std::string_view> text;
  std::optional<std::string_view> base64;
  std::optional<double> number;
  VisitFields(object, [&](std::string_view key, json::value value) {
    if (key == "type") type = value.get_string();
    if (key == "base64") base64 = value.get_string().value();
    if (key != "value") return;
    if (value.type() == json::json_type::number) {
      number = ParseFloat(value);
    } else {
      text = value.get_string().value();
    }
  });
  if (type == "text" && text) return std::string(*text);
  if (type == "float" && number) return *number;
  if (type == "blob" && base64) return Blob{DecodeBlobArgument(*base64)};
  if (type == "integer" && text) {
    int64_t integer = 0;
    const auto [end, error] = std::from_chars(text->begin(), text->end(), integer);
    Require(error == std::errc() && end == text->end(), "integer value is not a 64-bit integer");
    return integer;
  }
  Require(type == "null", "value of type {:?} is unknown or lacks its field", type.substr(0, 32));
  return {};
}

NamedArgument ParseNamedArgument(json::object object) {
  NamedArgument argument;
  bool has_value = false;
  VisitFields(object, [&](std::string_view key, json::value value) {
    if (key == "name") argument.name = value.get_string().value();
    if (key == "value") argument.value = ParseValue(value);
    has_value |= key == "value";
  });
  Require(has_value && !argument.name.empty(), "named argument needs a name and a value");
  return argument;
}

// NOLINTNEXTLINE(misc-no-recursion): `depth` bounds it.
BatchCondition ParseCondition(json::object object, size_t step_index, int depth) {
  using Type = BatchCondition::Type;
  RequireAtMost(depth, kMaxJsonDepth, "the nesting of a batch condition");
  BatchCondition condition{.step = UINT32_MAX};
  std::string_view type;
  VisitFields(object, [&](std::string_view key, json::value value) {
    if (key == "type") type = value.get_string();
    if (key == "step") condition.step = ParseInteger<uint32_t>(value, key);
    if (key == "cond") condition.operands.push_back(ParseCondition(value, step_index, depth + 1));
    if (key != "conds") return;
    for (json::object operand : value.get_array()) {
      condition.operands.push_back(ParseCondition(operand, step_index, depth + 1));
    }
  });
  if (type == "ok" || type == "error") {
    Require(condition.step < step_index, "condition of step {} names no earlier step", step_index);
    condition.type = type == "ok" ? Type::kOk : Type::kError;
  } else if (type == "not") {
    Require(condition.operands.size() == 1, "condition \"not\" needs one operand");
    condition.type = Type::kNot;
  } else if (type == "and" || type == "or") {
    condition.type = type == "and" ? Type::kAnd : Type::kOr;
  } else {
    Require(type == "is_autocommit", "unknown condition type {:?}", type.substr(0, 32));
    condition.type = Type::kIsAutocommit;
  }
  return condition;
}

// The "sql" and "sql_id" fields of an object.
struct SqlReference {
  std::optional<std::string_view> text;
  std::optional<int32_t> sql_id;

  void ParseField(std::string_view key, json::value value) {
    if (key == "sql") text = value.get_string().value();
    if (key == "sql_id") sql_id = ParseInteger<int32_t>(value, key);
    Require(key != "sql" || text->find('\0') == std::string_view::npos, "sql holds a NUL byte");
  }
};

void AddStatement(const SqlReference& sql, BoundStatement statement, Pipeline& pipeline) {
  Require(sql.text.has_value() != sql.sql_id.has_value(),
          "exactly one of sql and sql_id is needed");
  RequireAtMost(pipeline.statements.size() + 1, kMaxStatementCount, "the number of statements");
  statement.sql = sql.text.value_or("");
  pipeline.statements.push_back(std::move(statement));
  pipeline.settings.push_back({.sql_id = sql.sql_id, .is_resolved = !sql.sql_id});
}

void ParseStatement(json::object object, Pipeline& pipeline) {
  SqlReference sql;
  BoundStatement statement;
  bool wants_rows = true;
  VisitFields(object, [&](std::string_view key, json::value value) {
    if (key == "want_rows") {
      wants_rows = value.get_bool();
    } else if (key == "args") {
      for (json::object item : value.get_array()) statement.arguments.push_back(ParseValue(item));
    } else if (key == "named_args") {
      for (json::object item : value.get_array()) {
        statement.named_arguments.push_back(ParseNamedArgument(item));
      }
    } else {
      sql.ParseField(key, value);
    }
  });
  AddStatement(sql, std::move(statement), pipeline);
  pipeline.settings.back().wants_rows = wants_rows;
}

void ParseBatch(json::object object, Pipeline& pipeline) {
  const size_t first_index = pipeline.statements.size();
  VisitFields(object, [&](std::string_view batch_key, json::value steps) {
    if (batch_key != "steps") return;
    for (json::object step : steps.get_array()) {
      const size_t index = pipeline.statements.size();
      BatchCondition condition;
      VisitFields(step, [&](std::string_view key, json::value value) {
        if (key == "condition") condition = ParseCondition(value, index - first_index, 1);
        if (key == "stmt") ParseStatement(value, pipeline);
      });
      Require(pipeline.statements.size() == index + 1, "a batch step needs one stmt");
      pipeline.settings.back().condition = std::move(condition);
    }
  });
}

RequestType ParseRequestType(std::string_view name) {
  for (int number = 0; number <= static_cast<int>(RequestType::kGetAutocommit); ++number) {
    const auto type = static_cast<RequestType>(number);
    if (name == GetRequestTypeName(type)) return type;
  }
  throw ParseError{
      MakeError(StatusCode::kInvalidArgument, "unknown request type {:?}", name.substr(0, 32))};
}

// The field is the last one of its body, so its baton replaces the client's.
void ParseMovedStream(json::object object, Pipeline& pipeline) {
  pipeline.baton = object["baton"].get_string().value();
  for (json::object entry : object["stored_sql"].get_array()) {
    RequireAtMost(pipeline.moved_sql.size() + 1, kMaxStoredSqlCount, "the number of SQL texts");
    SqlReference sql;
    VisitFields(entry,
                [&](std::string_view key, json::value value) { sql.ParseField(key, value); });
    Require(sql.sql_id && sql.text, "an entry of stored_sql lacks sql_id or sql");
    pipeline.moved_sql.push_back({.type = RequestType::kStoreSql,
                                  .sql_id = sql.sql_id.value_or(0),
                                  .sql = std::string(sql.text.value_or(""))});
  }
}

// Parses a StreamRequest, or the body of a cursor request, which has the fields of a batch request.
void ParseRequest(json::object object, Pipeline& pipeline) {
  RequireAtMost(pipeline.requests.size() + 1, 2 * kMaxStatementCount, "the number of requests");
  StreamRequest request{.first_statement_index = pipeline.statements.size()};
  std::string_view type_name = pipeline.is_cursor ? "batch" : "";
  SqlReference sql;
  int stmt_count = 0;
  int batch_count = 0;
  VisitFields(object, [&](std::string_view key, json::value value) {
    if (pipeline.is_cursor && key == "baton") pipeline.baton = value.get_string().value();
    if (pipeline.is_cursor && key == "moved_stream") ParseMovedStream(value, pipeline);
    if (!pipeline.is_cursor && key == "type") type_name = value.get_string();
    if (key == "stmt" && ++stmt_count == 1) ParseStatement(value, pipeline);
    if (key == "batch" && ++batch_count == 1) ParseBatch(value, pipeline);
    sql.ParseField(key, value);
  });
  request.type = ParseRequestType(type_name);
  Require(stmt_count == (request.type == RequestType::kExecute ? 1 : 0) &&
              batch_count == (request.type == RequestType::kBatch ? 1 : 0),
          "request {:?} has a missing or unexpected stmt or batch", type_name);
  if (request.type == RequestType::kSequence || request.type == RequestType::kDescribe) {
    AddStatement(sql, {}, pipeline);
  } else if (request.type == RequestType::kStoreSql || request.type == RequestType::kCloseSql) {
    Require(sql.sql_id && (sql.text || request.type == RequestType::kCloseSql),
            "request {:?} lacks sql_id or sql", type_name);
    request.sql_id = sql.sql_id.value_or(0);
    request.sql = sql.text.value_or("");
  }
  request.statement_count = pipeline.statements.size() - request.first_statement_index;
  pipeline.requests.push_back(std::move(request));
}

void ParseRequests(json::object object, Pipeline& pipeline) {
  bool has_requests = false;
  VisitFields(object, [&](std::string_view key, json::value value) {
    if (key == "baton") pipeline.baton = value.get_string().value();
    if (key == "moved_stream") ParseMovedStream(value, pipeline);
    if (key != "requests") return;
    has_requests = true;
    for (json::object request : value.get_array()) ParseRequest(request, pipeline);
  });
  Require(has_requests, "the body has no field \"requests\"");
}

struct ParserMemory {
  uint64_t temporary_bytes = 0;  // simdjson's index of tokens, and its unescaped strings.
  uint64_t result_bytes = 0;
};

// The body size does not determine these: "0,0,0" is five tokens, and a long blob is one.
ParserMemory EstimateParserMemory(std::string_view body) {
  if (body.size() <= kMaxReusedParserBytes) return {.result_bytes = body.size()};
  std::array<uint64_t, 256> byte_counts{};
  for (const unsigned char byte : body) ++byte_counts[byte];
  // Each token is a delimiter, or follows one.
  uint64_t token_count = 0;
  for (const unsigned char delimiter : std::string_view("{}[],:\" \t\r\n")) {
    token_count += 2 * byte_counts[delimiter];
  }
  return {.temporary_bytes = body.size() + sizeof(uint32_t) * std::min(token_count, body.size()),
          .result_bytes = body.size() + kParsedBytesPerObject * byte_counts['{']};
}

}  // namespace

Result<Pipeline> ParsePipeline(std::string& body, bool is_cursor) {
  Pipeline pipeline;
  RETURN_IF_ERROR(ParseJsonObject(body, [&](json::object object) {
    pipeline = {.is_cursor = is_cursor};
    (is_cursor ? ParseRequest : ParseRequests)(object, pipeline);
  }));
  return pipeline;
}

Result<Pipeline> ParsePipeline(std::string& body, bool is_cursor, MemoryAccount& account) {
  const ParserMemory memory = EstimateParserMemory(body);
  RETURN_IF_ERROR(account.Add(memory.temporary_bytes + memory.result_bytes));
  Result<Pipeline> pipeline = ParsePipeline(body, is_cursor);
  account.Subtract(memory.temporary_bytes);
  if (pipeline.ok())
    RETURN_IF_ERROR(account.Add(kExecutionBytesPerStatement * pipeline->statements.size()));
  return pipeline;
}

Result<std::string_view> FindObjectField(std::string& body, std::string_view name,
                                         MemoryAccount& account) {
  const uint64_t parser_bytes = EstimateParserMemory(body).temporary_bytes;
  RETURN_IF_ERROR(account.Add(parser_bytes));
  std::string_view field_json;
  const Status status = ParseJsonObject(body, [&](json::object object) {
    VisitFields(object, [&](std::string_view key, json::value value) {
      if (key == name) field_json = value.get_object().value().raw_json();
    });
    Require(!field_json.empty(), "the body has no field {:?}", name);
  });
  account.Subtract(parser_bytes);
  RETURN_IF_ERROR(status);
  return field_json;
}

}  // namespace coldpage
