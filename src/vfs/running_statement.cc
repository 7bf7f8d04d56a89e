#include "vfs/running_statement.h"

#include <algorithm>
#include <charconv>
#include <set>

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

// SQLite's modules write a table as 'main'.'name', and other modules as "main"."name_suffix".
bool IsModuleStatement(sqlite3_stmt* statement) {
  SqlTokenizer tokenizer(sqlite3_sql(statement));
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (!token.MatchesAny({"FROM", "INTO", "UPDATE"})) continue;
    const SqlToken schema_name = tokenizer.ReadToken();
    if (!tokenizer.SkipToken(".")) return false;
    return schema_name.kind == SqlTokenKind::kString ||
           (schema_name.text.starts_with('"') &&
            tokenizer.ReadToken().text.find('_') != std::string_view::npos);
  }
  return false;
}

// `rowid_table_name` has the form "schema"."table_rowid".
std::string FormatRtreeParentDelete(std::string_view rowid_table_name) {
  SqlTokenizer tokenizer(rowid_table_name);
  const std::string schema_name = tokenizer.ReadToken().GetUnquotedText();
  tokenizer.SkipToken(".");
  const std::string name = tokenizer.ReadToken().GetUnquotedText();
  return FormatSql("DELETE FROM '%q'.'%q_parent' WHERE nodeno = ?1", schema_name.c_str(),
                   name.substr(0, name.rfind('_')).c_str());
}

bool HasNoRow(sqlite3_stmt* statement) { return sqlite3_data_count(statement) == 0; }

// Returns the most recently prepared one that satisfies `predicate`, or null.
sqlite3_stmt* FindBusyStatement(sqlite3* connection, bool (*predicate)(sqlite3_stmt*)) {
  for (sqlite3_stmt* statement = sqlite3_next_stmt(connection, nullptr); statement != nullptr;
       statement = sqlite3_next_stmt(connection, statement)) {
    // SQLite's schema queries have no text.
    if (sqlite3_stmt_busy(statement) != 0 && sqlite3_sql(statement) != nullptr &&
        predicate(statement)) {
      return statement;
    }
  }
  return nullptr;
}

}  // namespace

std::vector<sqlite3_stmt*> ListBusyStatements(sqlite3* connection) {
  std::vector<sqlite3_stmt*> statements;
  for (sqlite3_stmt* statement = sqlite3_next_stmt(connection, nullptr); statement != nullptr;
       statement = sqlite3_next_stmt(connection, statement)) {
    if (sqlite3_stmt_busy(statement) != 0) statements.push_back(statement);
  }
  return statements;
}

bool HasBusyStatement(sqlite3* connection, std::string_view keyword) {
  return std::ranges::any_of(ListBusyStatements(connection), [&](sqlite3_stmt* statement) {
    const char* sql = sqlite3_sql(statement);
    return sql != nullptr && TokenizeFirstStatement(sql).ReadToken().Matches(keyword);
  });
}

bool IsReadOnlyBlob(sqlite3_stmt* statement) {
  return sqlite3_sql(statement) == nullptr && sqlite3_column_count(statement) == 0 &&
         sqlite3_stmt_readonly(statement) != 0;
}

sqlite3_stmt* FindRunningStatement(sqlite3* connection) {
  return FindBusyStatement(connection, HasNoRow);
}

bool IsReadingRtreeStatistics(sqlite3* connection) {
  sqlite3_stmt* const statement = FindRunningStatement(connection);
  if (statement == nullptr) return false;
  const std::string_view sql = sqlite3_sql(statement);
  return sql.starts_with("SELECT stat FROM '") && sql.ends_with("_rowid'");
}

// A connect prepares the DELETE on _parent, and then the UPDATE of the auxiliary columns, which
// only it writes without a space before SET. The list starts with the most recent statement.
std::string_view FindUnpreparedRtree(sqlite3* connection) {
  const auto get_sql = [](sqlite3_stmt* statement) {
    const char* const sql = sqlite3_sql(statement);
    return std::string_view(sql == nullptr ? "" : sql);
  };
  constexpr std::string_view kNameEnd = R"(_rowid")";
  std::set<std::string_view> table_names;
  for (sqlite3_stmt* statement = sqlite3_next_stmt(connection, nullptr); statement != nullptr;
       statement = sqlite3_next_stmt(connection, statement)) {
    std::string_view sql = get_sql(statement);
    if (!ConsumePrefix(sql, "UPDATE ")) continue;
    const size_t offset = sql.find(R"(_rowid"SET a0=)");
    if (offset == std::string_view::npos) continue;
    const std::string_view name = sql.substr(0, offset + kNameEnd.size());
    if (table_names.insert(name).second &&
        get_sql(sqlite3_next_stmt(connection, statement)) != FormatRtreeParentDelete(name)) {
      return name;
    }
  }
  return {};
}

bool HasModuleStatement(sqlite3* connection) {
  for (sqlite3_stmt* statement = sqlite3_next_stmt(connection, nullptr); statement != nullptr;
       statement = sqlite3_next_stmt(connection, statement)) {
    const char* const sql = sqlite3_sql(statement);
    // The only statement of an FTS5 table can be its PRAGMA 'main'.data_version.
    if (sql != nullptr &&
        (std::string_view(sql).starts_with("PRAGMA '") || IsModuleStatement(statement))) {
      return true;
    }
  }
  return false;
}

sqlite3_stmt* FindStatementToPlan(sqlite3* connection) {
  sqlite3_stmt* statement = FindBusyStatement(connection, [](sqlite3_stmt* candidate) {
    return HasNoRow(candidate) && !IsModuleStatement(candidate);
  });
  if (statement != nullptr) return statement;
  // In newer releases of SQLite, a statement keeps its previous row while it computes the next.
  statement = FindBusyStatement(
      connection, [](sqlite3_stmt* candidate) { return !IsModuleStatement(candidate); });
  return statement != nullptr ? statement : FindRunningStatement(connection);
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
