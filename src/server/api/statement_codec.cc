#include "server/api/statement_codec.h"

#include <simdjson.h>

#include <array>

#include "server/api/json_writer.h"
#include "util/stop_flag.h"

namespace coldpage {
namespace {

// A shorter value is counted after it is encoded, which saves a pass over its bytes.
constexpr size_t kMaxUnreservedValueBytes = kKiB;

// SQLite searches all named parameters in each lookup, so a loop of lookups takes quadratic time.
Status CheckNotStopped() {
  if (!StopFlag::IsCurrentSet()) return {};
  return {StatusCode::kLimitExceeded, "the statement was stopped"};
}

// Sets the values of the parameters that `source` names, with or without their prefix.
Status AssignNamedArguments(sqlite3_stmt* statement, const BoundStatement& source,
                            std::vector<const SqlValue*>& values) {
  for (const NamedArgument& argument : source.named_arguments) {
    RETURN_IF_ERROR(CheckNotStopped());
    bool is_used = false;
    for (const char* prefix : {"", ":", "@", "$", "?"}) {
      const int index = sqlite3_bind_parameter_index(statement, (prefix + argument.name).c_str());
      if (index != 0) values[index - 1] = &argument.value;
      is_used |= index != 0;
    }
    if (!is_used) {
      return MakeError(StatusCode::kInvalidArgument, "the statement has no parameter {:?}",
                       argument.name.substr(0, 64));
    }
  }
  return {};
}

Status AppendBytesValue(std::string& output, sqlite3_stmt* statement, int column, bool is_text,
                        const SizeReserver& reserve_size) {
  ASSIGN_OR_RETURN(const std::string_view bytes, ReadColumnBytes(statement, column, is_text));
  if (is_text && !simdjson::validate_utf8(bytes.data(), bytes.size())) {
    return MakeError(StatusCode::kUnsupported,
                     "result column {} has text that is not valid UTF-8; select CAST(... AS BLOB)",
                     column + 1);
  }
  if (bytes.size() > kMaxUnreservedValueBytes) {
    RETURN_IF_ERROR(
        reserve_size(output.size() + (is_text ? GetJsonStringSize(bytes) : bytes.size() / 3 * 4)));
  }
  if (is_text) {
    output += R"({"type":"text","value":)";
    AppendJsonString(output, bytes);
    output += '}';
  } else {
    output += R"({"type":"blob","base64":")";
    AppendBase64(output, bytes);
    output += R"("})";
  }
  return {};
}

// `name` can be null.
Status AppendName(std::string& output, const char* name, const SizeReserver& reserve_size) {
  const size_t size = output.size() + (name != nullptr ? GetJsonStringSize(name) : 0);
  if (reserve_size && size > kMaxUnreservedValueBytes) RETURN_IF_ERROR(reserve_size(size));
  AppendNullableJsonString(output, name);
  return {};
}

}  // namespace

Result<std::string_view> ReadColumnBytes(sqlite3_stmt* row, int column, bool is_text) {
  const void* data = is_text ? sqlite3_column_text(row, column) : sqlite3_column_blob(row, column);
  if (data == nullptr && sqlite3_errcode(sqlite3_db_handle(row)) == SQLITE_NOMEM) {
    return MakeError(StatusCode::kLimitExceeded, "result column {} exceeds the memory limit",
                     column + 1);
  }
  return std::string_view(static_cast<const char*>(data), sqlite3_column_bytes(row, column));
}

Status BindArguments(sqlite3_stmt* statement, const BoundStatement& source) {
  std::vector<const SqlValue*> values(sqlite3_bind_parameter_count(statement));
  if (std::max(source.arguments.size(), source.named_arguments.size()) > values.size()) {
    return MakeError(StatusCode::kInvalidArgument, "{} arguments were given for {} parameters",
                     source.arguments.size() + source.named_arguments.size(), values.size());
  }
  for (size_t index = 0; index < source.arguments.size(); ++index) {
    values[index] = &source.arguments[index];
  }
  RETURN_IF_ERROR(AssignNamedArguments(statement, source, values));
  for (int number = 1; number <= static_cast<int>(values.size()); ++number) {
    if (values[number - 1] == nullptr) {
      if (sqlite3_stmt_isexplain(statement) != 0) continue;  // The statement does not run.
      const char* name = sqlite3_bind_parameter_name(statement, number);
      return MakeError(StatusCode::kInvalidArgument, "parameter {} ({:.64}) has no argument",
                       number, name == nullptr ? "?" : name);
    }
    const int result = BindValue(statement, number, *values[number - 1], SQLITE_STATIC);
    if (result != SQLITE_OK) {
      return MakeError(StatusCode::kInvalidArgument, "bind parameter {}: {}", number,
                       sqlite3_errstr(result));
    }
  }
  return {};
}

Status AppendColumns(std::string& output, sqlite3_stmt* statement,
                     const SizeReserver& reserve_size) {
  output += '[';
  for (int column = 0; column < sqlite3_column_count(statement); ++column) {
    output += column == 0 ? R"({"name":)" : R"(,{"name":)";
    RETURN_IF_ERROR(AppendName(output, sqlite3_column_name(statement, column), reserve_size));
    output += R"(,"decltype":)";
    RETURN_IF_ERROR(AppendName(output, sqlite3_column_decltype(statement, column), reserve_size));
    output += '}';
  }
  output += ']';
  return {};
}

Status AppendDescription(std::string& output, sqlite3_stmt* statement,
                         const SizeReserver& reserve_size) {
  output += R"({"params":[)";
  for (int number = 1; number <= sqlite3_bind_parameter_count(statement); ++number) {
    RETURN_IF_ERROR(CheckNotStopped());
    output += number == 1 ? R"({"name":)" : R"(,{"name":)";
    RETURN_IF_ERROR(
        AppendName(output, sqlite3_bind_parameter_name(statement, number), reserve_size));
    output += '}';
  }
  output += R"(],"cols":)";
  RETURN_IF_ERROR(AppendColumns(output, statement, reserve_size));
  output +=
      fmt::format(R"(,"is_explain":{},"is_readonly":{}}})", sqlite3_stmt_isexplain(statement) != 0,
                  sqlite3_stmt_readonly(statement) != 0);
  return {};
}

Status AppendRow(std::string& output, sqlite3_stmt* statement, const SizeReserver& reserve_size) {
  output += '[';
  const int column_count = sqlite3_column_count(statement);
  for (int column = 0; column < column_count; ++column) {
    if (column != 0) output += ',';
    const int type = sqlite3_column_type(statement, column);
    if (type == SQLITE_INTEGER) {
      output += R"({"type":"integer","value":")";
      AppendInteger(output, sqlite3_column_int64(statement, column));
      output += R"("})";
    } else if (type == SQLITE_FLOAT) {
      output += R"({"type":"float","value":)";
      AppendJsonNumber(output, sqlite3_column_double(statement, column));
      output += '}';
    } else if (type == SQLITE_NULL) {
      output += R"({"type":"null"})";
    } else {
      RETURN_IF_ERROR(
          AppendBytesValue(output, statement, column, type == SQLITE_TEXT, reserve_size));
    }
  }
  output += ']';
  return {};
}

std::string_view GetSqliteCodeName(int result_code) {
  constexpr std::array<std::string_view, 27> kNames = {
      "SQLITE_OK",       "SQLITE_ERROR",     "SQLITE_INTERNAL", "SQLITE_PERM",
      "SQLITE_ABORT",    "SQLITE_BUSY",      "SQLITE_LOCKED",   "SQLITE_NOMEM",
      "SQLITE_READONLY", "SQLITE_INTERRUPT", "SQLITE_IOERR",    "SQLITE_CORRUPT",
      "SQLITE_NOTFOUND", "SQLITE_FULL",      "SQLITE_CANTOPEN", "SQLITE_PROTOCOL",
      "SQLITE_EMPTY",    "SQLITE_SCHEMA",    "SQLITE_TOOBIG",   "SQLITE_CONSTRAINT",
      "SQLITE_MISMATCH", "SQLITE_MISUSE",    "SQLITE_NOLFS",    "SQLITE_AUTH",
      "SQLITE_FORMAT",   "SQLITE_RANGE",     "SQLITE_NOTADB"};
  const size_t primary_code = result_code & 0xff;
  return primary_code < kNames.size() ? kNames[primary_code] : "SQLITE_ERROR";
}

}  // namespace coldpage
