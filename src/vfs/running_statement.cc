#include "vfs/running_statement.h"

#include <algorithm>
#include <charconv>

#include "sql/tokenizer.h"

namespace coldpage {
namespace {

bool ConsumePrefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

std::string_view ConsumeLength(std::string_view& text, size_t length) {
  const std::string_view consumed = text.substr(0, length);
  text.remove_prefix(consumed.size());
  return consumed;
}

SqlToken ConsumeToken(std::string_view& text) {
  SqlTokenizer tokenizer(text);
  const SqlToken token = tokenizer.ReadToken();
  text = tokenizer.GetRemainingText();
  return token;
}

// Consumes one value in the notation of sqlite3_expanded_sql.
SqlValue ConsumeLiteral(std::string_view& text) {
  if (ConsumePrefix(text, "NULL")) return {};
  if (text.starts_with('\'')) return ConsumeToken(text).GetUnquotedText();
  if (text.starts_with('x')) return Blob{ConsumeToken(text).DecodeBlob()};
  if (ConsumePrefix(text, "zeroblob(")) {
    ConsumeLength(text, text.find(')') + 1);
    return Blob{};
  }
  int64_t integer = 0;
  double real = 0;
  const char* integer_end = std::from_chars(text.begin(), text.end(), integer).ptr;
  const char* real_end = std::from_chars(text.begin(), text.end(), real).ptr;
  ConsumeLength(text, real_end - text.data());
  return integer_end == real_end ? SqlValue(integer) : SqlValue(real);
}

// No literal starts with a parameter's prefix character, so the two texts first differ exactly at
// a parameter.
std::vector<SqlValue> RecoverArguments(sqlite3_stmt* statement, std::string_view sql,
                                       std::string_view expanded_sql) {
  std::vector<SqlValue> arguments(sqlite3_bind_parameter_count(statement));
  int max_number = 0;
  for (;;) {
    const size_t equal_length = std::ranges::mismatch(sql, expanded_sql).in1 - sql.begin();
    sql.remove_prefix(equal_length);
    expanded_sql.remove_prefix(equal_length);
    if (sql.empty()) return arguments;
    const SqlToken parameter = ConsumeToken(sql);
    if (parameter.kind != SqlTokenKind::kParameter) return {};

    const std::string name(parameter.text);
    int number = max_number + 1;
    if (name[0] == '?') {
      std::from_chars(name.data() + 1, name.data() + name.size(), number);
    } else {
      number = sqlite3_bind_parameter_index(statement, name.c_str());
    }
    if (number < 1 || static_cast<size_t>(number) > arguments.size()) return {};
    arguments[number - 1] = ConsumeLiteral(expanded_sql);
    max_number = std::max(max_number, number);
  }
}

}  // namespace

sqlite3_stmt* FindRunningStatement(sqlite3* connection) {
  for (sqlite3_stmt* statement = sqlite3_next_stmt(connection, nullptr); statement != nullptr;
       statement = sqlite3_next_stmt(connection, statement)) {
    // A busy statement that has a row is paused. SQLite's schema queries have no text.
    if (sqlite3_stmt_busy(statement) != 0 && sqlite3_data_count(statement) == 0 &&
        sqlite3_sql(statement) != nullptr) {
      return statement;
    }
  }
  return nullptr;
}

BoundStatement GetBoundStatement(sqlite3_stmt* statement) {
  BoundStatement bound_statement{.sql = sqlite3_sql(statement)};
  if (sqlite3_bind_parameter_count(statement) == 0) return bound_statement;
  const std::unique_ptr<char, void (*)(void*)> expanded_sql(sqlite3_expanded_sql(statement),
                                                            sqlite3_free);
  if (expanded_sql) {
    bound_statement.arguments =
        RecoverArguments(statement, bound_statement.sql, expanded_sql.get());
  }
  return bound_statement;
}

}  // namespace coldpage
