#include "cli/row_printer.h"

#include <simdjson.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

#include "cli/terminal.h"
#include "server/api/json_writer.h"

namespace coldpage {
namespace {

std::string GetColumnText(sqlite3_stmt* statement, int column) {
  const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(statement, column));
  return text == nullptr ? "" : std::string(text, sqlite3_column_bytes(statement, column));
}

std::string FormatBlob(sqlite3_stmt* statement, int column) {
  const auto* bytes = static_cast<const uint8_t*>(sqlite3_column_blob(statement, column));
  return fmt::format("{:02X}",
                     fmt::join(bytes, bytes + sqlite3_column_bytes(statement, column), ""));
}

std::string FormatJsonString(std::string_view text) { return FormatJson(nlohmann::json(text)); }

std::string FormatJsonValue(sqlite3_stmt* statement, int column) {
  switch (sqlite3_column_type(statement, column)) {
    case SQLITE_INTEGER:
      return std::to_string(sqlite3_column_int64(statement, column));
    case SQLITE_FLOAT: {
      const double value = sqlite3_column_double(statement, column);
      // JSON has no infinity. SQLite's JSON functions write it in the same way.
      if (std::isinf(value)) return value > 0 ? "9e999" : "-9e999";
      return nlohmann::json(value).dump();
    }
    case SQLITE_TEXT: {
      const std::string text = GetColumnText(statement, column);
      if (simdjson::validate_utf8(text)) return FormatJsonString(text);
      return fmt::format(R"({{"hex":"{}","type":"text"}})", FormatBlob(statement, column));
    }
    case SQLITE_BLOB:
      return fmt::format(R"({{"hex":"{}"}})", FormatBlob(statement, column));
    default:
      return "null";
  }
}

std::string FormatTextValue(sqlite3_stmt* statement, int column) {
  if (sqlite3_column_type(statement, column) != SQLITE_BLOB)
    return GetColumnText(statement, column);
  return fmt::format("X'{}'", FormatBlob(statement, column));
}

}  // namespace

std::string RowPrinter::FormatRow(sqlite3_stmt* statement, std::string_view database_name) const {
  std::vector<std::string> fields;
  std::set<std::string> keys;
  // A JSON parser keeps one value of a repeated key. SQLite renames a view's columns in this way.
  const auto format_key = [&](const std::string& name) {
    std::string key = name;
    for (int suffix = 1; !keys.insert(key).second; ++suffix)
      key = fmt::format("{}:{}", name, suffix);
    return FormatJsonString(key) + ':';
  };
  if (!database_name.empty()) {
    fields.push_back(prints_json_ ? format_key("_database") + FormatJsonString(database_name)
                                  : std::string(database_name));
  }
  for (int column = 0; column < sqlite3_column_count(statement); ++column) {
    fields.push_back(prints_json_ ? format_key(sqlite3_column_name(statement, column)) +
                                        FormatJsonValue(statement, column)
                                  : FormatTextValue(statement, column));
  }
  return prints_json_ ? fmt::format("{{{}}}", fmt::join(fields, ","))
                      : fmt::format("{}\n", fmt::join(fields, "|"));
}

void RowPrinter::PrintRow(std::string_view row) {
  const MutexLock lock(mutex_);
  if (prints_json_) PrintText(has_rows_ ? ",\n" : "[");
  PrintText(row);
  has_rows_ = true;
}

Status RowPrinter::FlushRows() { return FlushOutput(); }

void RowPrinter::Finish(bool has_succeeded) {
  const MutexLock lock(mutex_);
  if (prints_json_ && (has_rows_ || has_succeeded)) PrintText(has_rows_ ? "]\n" : "[]\n");
}

}  // namespace coldpage
