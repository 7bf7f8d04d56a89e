#include "sqlite_compat/legacy_functions.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <chrono>
#include <cstring>
#include <string>

namespace coldpage {
namespace {

// Returns an empty text for other types.
const char* GetTextArgument(sqlite3_value* argument) {
  if (sqlite3_value_type(argument) != SQLITE_TEXT) return "";
  const auto* text = reinterpret_cast<const char*>(sqlite3_value_text(argument));
  return text == nullptr ? "" : text;
}

// Returns whether `text` has hour 24, or a day after the end of its month.
bool IsOverflowingDate(const char* text) {
  if (sqlite3_strglob("24:*", text) == 0 || sqlite3_strglob("*-[0-3][0-9][ T]24:*", text) == 0) {
    return true;
  }
  if (sqlite3_strglob("[0-9][0-9][0-9][0-9]-[01][0-9]-[23][0-9]*", text) != 0) return false;
  const auto parse_field = [&](size_t offset, size_t size) {
    int value = 0;
    std::from_chars(text + offset, text + offset + size, value);
    return value;
  };
  return !(std::chrono::year(parse_field(0, 4)) / parse_field(5, 2) / parse_field(8, 2)).ok();
}

// Returns whether a date function has a conversion or modifier for which SQLite 3.40 returns NULL.
bool HasNewDateSyntax(std::span<sqlite3_value*> arguments, bool has_format) {
  constexpr std::string_view kOldConversions = "%HJMSWYdfjmsw";
  const std::string_view format =
      has_format && !arguments.empty() ? GetTextArgument(arguments[0]) : "";
  for (size_t index = 0; index + 1 < format.size(); ++index) {
    if (format[index] != '%') continue;
    if (kOldConversions.find(format[++index]) == std::string_view::npos) return true;
  }
  for (size_t index = has_format ? 1 : 0; index < arguments.size(); ++index) {
    for (const char* modifier : {"ceiling", "floor", "subsec", "subsecond"}) {
      if (sqlite3_stricmp(GetTextArgument(arguments[index]), modifier) == 0) return true;
    }
  }
  return false;
}

// Returns whether SQLite 3.40 rounds the time `text` up to the next second in a calculation.
bool HasCarryingFraction(const char* text) {
  return sqlite3_strglob("*:[0-5][0-9].999[5-9]*", text) == 0;
}

bool HasNonzeroZoneOffset(const char* text) { return sqlite3_strglob("*:*[+-]*[1-9]*", text) == 0; }

// Returns whether strftime of SQLite 3.40 rounds the time `text`. Its `%f` is at most 59.999.
bool IsRoundedByFormat(const char* text, const char* format) {
  return std::strstr(format, "%s") != nullptr ||
         (std::strstr(format, "%f") != nullptr && std::strstr(text, ":59.") == nullptr);
}

// SQLite 3.40 compares keys without decoding them. In the result, no escaped key matches a path.
std::string MaskJsonEscapes(std::string document) {
  std::vector<size_t> escape_indexes;  // Of the current string.
  for (size_t index = 0; index < document.size(); ++index) {
    if (document[index] == '\\') {
      escape_indexes.push_back(index++);
    } else if (document[index] == '"') {
      const size_t next_index = document.find_first_not_of(" \t\r\n", index + 1);
      if (next_index != std::string::npos && document[next_index] == ':') {
        for (const size_t escape_index : escape_indexes) document.replace(escape_index, 2, "??");
      }
      escape_indexes.clear();
    }
  }
  return document;
}

bool IsJsonFunction(std::string_view name) {
  return name == "json_extract" || name.starts_with("->");
}

}  // namespace

LegacyFunctions::LegacyFunctions(sqlite3* connection, sqlite3* evaluator) : evaluator_(evaluator) {
  for (const char* name : {"date", "datetime", "strftime", "time", "julianday", "unixepoch",
                           "json_extract", "->", "->>"}) {
    if (evaluator != nullptr || !IsJsonFunction(name)) functions_.push_back({this, name});
  }
  for (Function& function : functions_) {
    sqlite3_create_function(connection, std::string(function.name).c_str(), -1,
                            SQLITE_UTF8 | SQLITE_DETERMINISTIC | SQLITE_INNOCUOUS, &function,
                            CallFunction, nullptr, nullptr);
  }
}

void LegacyFunctions::CallFunction(sqlite3_context* context, int argument_count,
                                   sqlite3_value** arguments) {
  auto& function = *static_cast<Function*>(sqlite3_user_data(context));
  try {
    function.owner->ComputeResult(context, function, std::span(arguments, argument_count));
  } catch (const std::bad_alloc&) {
    sqlite3_result_error_nomem(context);
  }
}

void LegacyFunctions::ComputeResult(sqlite3_context* context, Function& function,
                                    std::span<sqlite3_value*> arguments) {
  const bool has_format = function.name == "strftime";
  const size_t input_index = has_format ? 1 : 0;
  const char* input = input_index < arguments.size() ? GetTextArgument(arguments[input_index]) : "";
  std::string masked_document;
  bool rounds_up = false;
  if (IsJsonFunction(function.name)) {
    const auto has_escape = [](sqlite3_value* argument) {
      return std::strchr(GetTextArgument(argument), '\\') != nullptr;
    };
    if (arguments.size() >= 2 && has_escape(arguments[0]) &&
        std::ranges::none_of(arguments.subspan(1), has_escape)) {
      masked_document = MaskJsonEscapes(input);
    }
  } else {
    if (HasNewDateSyntax(arguments, has_format)) return;
    const bool returns_number = function.name == "julianday" || function.name == "unixepoch";
    has_formatted_overflowing_date_ |= !returns_number && IsOverflowingDate(input);
    if (evaluator_ == nullptr) return;
    rounds_up =
        HasCarryingFraction(input) &&
        (returns_number || arguments.size() > input_index + 1 || HasNonzeroZoneOffset(input) ||
         (has_format && IsRoundedByFormat(input, GetTextArgument(arguments[0]))));
  }
  const size_t parameter_count = arguments.size() + (rounds_up ? 1 : 0);
  StatementHandle& call = function.calls[parameter_count];
  int code = SQLITE_OK;
  if (!call) {
    const std::string sql = fmt::format(R"(SELECT "{}"({}))", function.name,
                                        fmt::join(std::string(parameter_count, '?'), ","));
    sqlite3_stmt* statement = nullptr;
    code = sqlite3_prepare_v2(evaluator_, sql.c_str(), -1, &statement, nullptr);
    call.reset(statement);
  }
  for (size_t index = 0; index < parameter_count && code == SQLITE_OK; ++index) {
    const int parameter = static_cast<int>(index) + 1;
    code = index < arguments.size()
               ? sqlite3_bind_value(call.get(), parameter, arguments[index])
               : sqlite3_bind_text(call.get(), parameter, "+0.001 seconds", -1, SQLITE_STATIC);
  }
  if (code == SQLITE_OK) code = sqlite3_step(call.get());
  if (code == SQLITE_ROW) sqlite3_result_value(context, sqlite3_column_value(call.get(), 0));
  sqlite3_reset(call.get());
  if (code == SQLITE_ROW && !masked_document.empty()) {
    code = sqlite3_bind_text(call.get(), 1, masked_document.c_str(), -1, SQLITE_TRANSIENT);
    if (code == SQLITE_OK) code = sqlite3_step(call.get());
    // Several paths give an array, with a null for each escaped key.
    if (code == SQLITE_ROW &&
        (arguments.size() > 2 || sqlite3_column_type(call.get(), 0) == SQLITE_NULL)) {
      sqlite3_result_value(context, sqlite3_column_value(call.get(), 0));
    }
    sqlite3_reset(call.get());
  }
  if (code != SQLITE_ROW) sqlite3_result_error_code(context, code);
}

}  // namespace coldpage
