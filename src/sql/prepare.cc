// The rewrite is the one that SQLite applies to its parse tree if it has the syntax:
//
//   DELETE FROM t WHERE a < 5 ORDER BY b LIMIT 1
//   DELETE FROM t WHERE rowid IN (SELECT rowid FROM t WHERE a < 5 ORDER BY b LIMIT 1)

#include "sql/prepare.h"

#include <fmt/format.h>

#include <array>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "sql/analysis.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// The rewrite holds several copies of the text, which no memory limit covers.
constexpr size_t kMaxRewrittenSqlBytes = 1 << 20;
constexpr int kMaxUnknownFunctionCount = 16;  // For each statement.

PrepareResult PrepareUnchanged(sqlite3* connection, std::string_view& sql) {
  sqlite3_stmt* statement = nullptr;
  const char* tail = nullptr;
  // Given a length without the terminator, SQLite would copy the rest of a script each time.
  const int result_code = sqlite3_prepare_v2(connection, sql.data(), -1, &statement, &tail);
  if (result_code == SQLITE_OK) sql.remove_prefix(tail - sql.data());
  return {result_code, StatementHandle(statement)};
}

// The parts of an UPDATE or DELETE. Each clause includes its keyword, and is empty if absent.
struct WriteClauses {
  std::string_view prefix;  // Before the keyword UPDATE or DELETE.
  std::string_view head;    // Up to and including the table and its alias.
  std::string_view indexed_by, set, from, where, returning, order_by, limit;
  std::string schema_name;
  std::string table_name;
  std::string alias;
};

// Returns the next token that is outside parentheses.
SqlToken ReadOuterToken(SqlTokenizer& tokenizer) {
  SqlToken token = tokenizer.ReadToken();
  for (size_t depth = 0; token && (depth > 0 || token.Matches("("));
       token = tokenizer.ReadToken()) {
    if (token.Matches("(")) ++depth;
    if (token.Matches(")")) --depth;
  }
  return token;
}

bool ParseWriteTarget(SqlTokenizer& tokenizer, WriteClauses& clauses) {
  const std::string_view sql = tokenizer.GetRemainingText();
  SqlToken token = ReadOuterToken(tokenizer);
  if (token.MatchesAny({"EXPLAIN", "WITH"})) {
    while (token && !token.MatchesAny({"UPDATE", "DELETE", "INTO", "CREATE"}))
      token = ReadOuterToken(tokenizer);
  }
  if (token.Matches("UPDATE")) {
    if (tokenizer.SkipToken("OR")) tokenizer.ReadToken();
  } else if (!token.Matches("DELETE") || !tokenizer.SkipToken("FROM")) {
    return false;
  }
  clauses.prefix = {sql.begin(), token.text.begin()};
  clauses.table_name = tokenizer.ReadToken().GetUnquotedText();
  if (tokenizer.SkipToken(".")) {
    clauses.schema_name =
        std::exchange(clauses.table_name, tokenizer.ReadToken().GetUnquotedText());
  }
  clauses.alias =
      tokenizer.SkipToken("AS") ? tokenizer.ReadToken().GetUnquotedText() : clauses.table_name;
  return true;
}

bool HasIllegalToken(std::string_view sql) {
  SqlTokenizer tokenizer(sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.kind == SqlTokenKind::kIllegal) return true;
  }
  return false;
}

// Returns nullopt unless `sql` is an UPDATE or DELETE with a LIMIT clause.
std::optional<WriteClauses> ParseLimitedWrite(std::string_view sql) {
  WriteClauses clauses;
  SqlTokenizer tokenizer(sql);
  if (!ParseWriteTarget(tokenizer, clauses)) return std::nullopt;
  clauses.head = {sql.begin(), tokenizer.GetRemainingText().begin()};
  if (tokenizer.SkipToken("NOT") || (tokenizer.SkipToken("INDEXED") && tokenizer.SkipToken("BY"))) {
    tokenizer.ReadToken();
  }
  clauses.indexed_by = {clauses.head.end(), tokenizer.GetRemainingText().begin()};
  if (tokenizer.PeekToken().Matches("(")) return std::nullopt;

  const std::array<std::pair<std::string_view, std::string_view*>, 6> keywords = {
      {{"SET", &clauses.set},
       {"FROM", &clauses.from},
       {"WHERE", &clauses.where},
       {"RETURNING", &clauses.returning},
       {"ORDER", &clauses.order_by},
       {"LIMIT", &clauses.limit}}};
  const auto* current = keywords.end();
  SqlToken previous;
  while (const SqlToken token = ReadOuterToken(tokenizer)) {
    const auto* keyword = std::ranges::find_if(
        keywords, [&](const auto& entry) { return token.Matches(entry.first); });
    // The operator IS DISTINCT FROM starts no clause.
    if (keyword != keywords.end() && !previous.Matches("DISTINCT")) {
      if (current != keywords.end()) {
        if (keyword <= current) return std::nullopt;
        *current->second = {current->second->begin(), token.text.begin()};
      }
      current = keyword;
      *current->second = {token.text.begin(), sql.end()};
    }
    // These syntax errors would be valid in the subquery.
    if (current == keywords.end() ||
        token.MatchesAny({")", "GROUP", "HAVING", "UNION", "INTERSECT", "EXCEPT"})) {
      return std::nullopt;
    }
    previous = token;
  }
  return clauses.limit.empty() ? std::nullopt : std::optional(clauses);
}

// Returns `sql` with the number that SQLite gives it after each `?`, so that it can be repeated.
std::string NumberParameters(std::string_view sql) {
  std::string numbered;
  std::set<std::string_view> names;
  uint64_t max_number = 0;
  SqlTokenizer tokenizer(sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.kind != SqlTokenKind::kParameter) continue;
    if (token.text == "?") {
      numbered.append(sql.begin(), token.text.end()).append(std::to_string(++max_number));
      sql = tokenizer.GetRemainingText();
    } else if (token.text[0] == '?') {
      max_number = std::max(max_number, ParseUnsigned(token.text.substr(1)).value_or(0));
    } else if (names.insert(token.text).second) {
      ++max_number;
    }
  }
  return numbered.append(sql);
}

// Returns the quoted and qualified columns that identify a row, or none for a view. `statement`
// selects all columns of the table.
std::vector<std::string> ListKeyColumns(sqlite3* connection, const WriteClauses& clauses,
                                        sqlite3_stmt* statement) {
  std::vector<std::string> rowid_names = {"_rowid_", "rowid", "oid"};
  std::vector<std::string> key_names;
  int is_not_null = 0;
  const auto is_primary_key = [&](const char* name) {
    int is_primary = 0;
    sqlite3_table_column_metadata(connection, clauses.schema_name.c_str(),
                                  clauses.table_name.c_str(), name, nullptr, nullptr, &is_not_null,
                                  &is_primary, nullptr);
    return is_primary != 0;
  };
  bool has_nullable_key = false;
  for (int column = 0; column < sqlite3_column_count(statement); ++column) {
    const char* name = sqlite3_column_origin_name(statement, column);
    if (name == nullptr) return {};
    std::erase(rowid_names, ConvertToLowerCase(name));
    if (!is_primary_key(name)) continue;
    key_names.emplace_back(name);
    has_nullable_key |= is_not_null == 0;
  }
  if (!rowid_names.empty() && is_primary_key(rowid_names[0].c_str())) {
    key_names = {rowid_names[0]};
  } else if (has_nullable_key) {
    return {};
  }
  for (std::string& name : key_names)
    name = QuoteIdentifier(clauses.alias) + '.' + QuoteIdentifier(name);
  return key_names;
}

// SQLite numbers named parameters in the order of their first occurrence, and RETURNING moves
// behind LIMIT. The definition of an unused window keeps its parameters at their original position.
std::string DeclareParameters(std::string_view returning) {
  std::vector<std::string_view> parameters;
  SqlTokenizer tokenizer(returning);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.kind == SqlTokenKind::kParameter) parameters.push_back(token.text);
  }
  if (parameters.empty()) return {};
  return fmt::format("WINDOW parameters AS (PARTITION BY {})", fmt::join(parameters, ", "));
}

std::string FormatTableName(const WriteClauses& clauses) {
  const std::string name = QuoteIdentifier(clauses.table_name);
  return clauses.schema_name.empty() ? name : QuoteIdentifier(clauses.schema_name) + '.' + name;
}

// Returns the join of `target` with the FROM list `tables`. Joins associate to the left, so without
// parentheses USING, NATURAL and RIGHT JOIN would apply to `target`. SQLite discards an alias
// inside the parentheses of a single table, unless that table comes first.
std::string FormatJoin(std::string_view target, std::string_view tables) {
  SqlTokenizer tokenizer(tables);
  while (const SqlToken token = ReadOuterToken(tokenizer)) {
    if (token.MatchesAny({",", "JOIN"})) return fmt::format("{}, ({})", target, tables);
  }
  for (tokenizer = SqlTokenizer(tables); tokenizer.SkipToken("(");) {
  }
  while (const SqlToken token = ReadOuterToken(tokenizer)) {
    if (token.MatchesAny({",", "JOIN"})) return fmt::format("{}, {}", target, tables);
  }
  return fmt::format("{}, {}", tables, target);
}

// Returns the FROM and WHERE clauses of a query of the rows that match `condition`.
std::string FormatSource(const WriteClauses& clauses, std::string_view condition) {
  std::string source = fmt::format("{} AS {} {}", FormatTableName(clauses),
                                   QuoteIdentifier(clauses.alias), clauses.indexed_by);
  if (!clauses.from.empty()) {
    source = FormatJoin(source, clauses.from.substr(std::string_view("FROM").size()));
  }
  return fmt::format("FROM {} WHERE {}", source, condition);
}

std::string FormatLimitedWrite(const WriteClauses& clauses, const std::string& key) {
  const std::string_view condition =
      clauses.where.empty() ? "1" : clauses.where.substr(std::string_view("WHERE").size());
  const bool is_join = !clauses.from.empty();
  return fmt::format("{} {} {} WHERE {} ({}) IN (SELECT {} {} {} {} {} {}) {}", clauses.head,
                     clauses.set, clauses.from, is_join ? fmt::format("({}) AND", condition) : "",
                     key, key, FormatSource(clauses, condition), is_join ? "GROUP BY " + key : "",
                     DeclareParameters(clauses.returning), clauses.order_by, clauses.limit,
                     clauses.returning);
}

// Returns the expressions of SET and ORDER BY as a list, in which each can have ASC or DESC.
std::string FormatExpressionList(const WriteClauses& clauses) {
  std::string values = "1";
  SqlTokenizer tokenizer(clauses.set);
  while (SqlToken token = ReadOuterToken(tokenizer)) {
    if (!token.MatchesAny({"=", "=="})) continue;
    std::string_view value = tokenizer.GetRemainingText();
    while (token && !token.Matches(",")) token = ReadOuterToken(tokenizer);
    if (token) value = {value.begin(), token.text.begin()};
    values += fmt::format(", ({0}) IS ({0})", value);  // It can be a row value.
  }
  tokenizer = SqlTokenizer(clauses.order_by);
  if (tokenizer.SkipToken("ORDER") && tokenizer.SkipToken("BY")) values += ',';
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.Matches("NULLS") && (tokenizer.SkipToken("FIRST") || tokenizer.SkipToken("LAST")))
      continue;
    values.append(" ").append(token.text);
  }
  return values;
}

// Returns nullopt if the table has no key, or a join has an aggregate or window function.
std::optional<PrepareResult> PrepareLimitedWrite(sqlite3* connection, WriteClauses clauses) {
  const std::string query = "SELECT * FROM " + FormatTableName(clauses);
  std::string_view query_sql = query;
  PrepareResult result = PrepareUnchanged(connection, query_sql);
  const StatementHandle columns = std::move(result.statement);
  if (!columns) return result;
  // The subquery names the schema, because a common table expression can hide the table.
  const char* schema_name = sqlite3_column_database_name(columns.get(), 0);
  if (schema_name == nullptr) return std::nullopt;
  clauses.schema_name = schema_name;
  const std::string key =
      fmt::to_string(fmt::join(ListKeyColumns(connection, clauses, columns.get()), ", "));
  if (key.empty()) return std::nullopt;
  if (!clauses.from.empty()) {
    // SQLite computes those functions before it applies the limit, and the rewrite would not.
    // HAVING needs an aggregate, and a window's definition allows no window function. As a result
    // column, an expression has its ASC or DESC as an alias.
    const std::string list = FormatExpressionList(clauses);
    for (const std::string& columns : {list, fmt::format("rank() OVER (ORDER BY {})", list)}) {
      const std::string probe = fmt::format("{} SELECT {} {} HAVING 0", clauses.prefix, columns,
                                            FormatSource(clauses, "1"));
      std::string_view probe_sql = probe;
      result = PrepareUnchanged(connection, probe_sql);
      const std::string_view message = sqlite3_errmsg(connection);
      if (result.statement || message.starts_with("misuse of window")) return std::nullopt;
      if (message != "HAVING clause on a non-aggregate query") return result;
    }
  }
  const std::string rewritten = FormatLimitedWrite(clauses, key);
  std::string_view rewritten_sql = rewritten;
  result = PrepareUnchanged(connection, rewritten_sql);
  result.is_rewritten = true;
  return result;
}

// Returns the name of the function that the last prepare lacked, or nullopt after any other error.
// `scalar_names` are earlier results, which become aggregates if the statement uses them as such.
std::optional<std::string> DefinePlaceholderFunction(sqlite3* connection,
                                                     const std::set<std::string>& scalar_names) {
  constexpr int kFlags = SQLITE_UTF8 | SQLITE_DETERMINISTIC | SQLITE_INNOCUOUS;
  const auto ignore_arguments = [](sqlite3_context*, int, sqlite3_value**) {};
  const auto return_null = [](sqlite3_context*) {};
  // SQLite has the second wording for functions in the definition of a table or an index.
  if (auto name = FindErrorSubject(connection, {"no such function: ", "unknown function: "})) {
    sqlite3_create_function(connection, name->c_str(), -1, kFlags, nullptr, ignore_arguments,
                            nullptr, nullptr);
    return name;
  }
  auto name = FindErrorSubject(connection, {"FILTER may not be used with non-aggregate "});
  if (const std::string_view message = sqlite3_errmsg(connection);
      message.ends_with("() may not be used as a window function")) {
    name = ConvertToLowerCase(message.substr(0, message.rfind('(')));
  }
  // The name of a built-in function must keep its definition for later statements.
  if (!name || !scalar_names.contains(*name)) return std::nullopt;
  sqlite3_create_window_function(connection, name->c_str(), -1, kFlags, nullptr, ignore_arguments,
                                 return_null, return_null, ignore_arguments, nullptr);
  return name;
}

}  // namespace

PrepareResult PrepareFirstStatement(sqlite3* connection, std::string_view& sql) {
  PrepareResult result = PrepareUnchanged(connection, sql);
  // Some hosts of the extension omit the column metadata routines.
  if (result.result_code != SQLITE_ERROR || sqlite3_api->column_origin_name == nullptr ||
      !std::string_view(sqlite3_errmsg(connection)).ends_with("syntax error")) {
    return result;
  }
  std::string_view remaining_sql = sql;
  const std::string_view text = ConsumeStatement(remaining_sql).text;
  // An unterminated quote would extend into the text that the rewrite puts after it.
  if (text.size() > kMaxRewrittenSqlBytes || HasIllegalToken(text)) return result;
  const std::string numbered_text = NumberParameters(text);
  const std::optional<WriteClauses> clauses = ParseLimitedWrite(numbered_text);
  if (!clauses) return result;
  std::optional<PrepareResult> rewritten = PrepareLimitedWrite(connection, *clauses);
  if (!rewritten) return PrepareUnchanged(connection, sql);  // Restores the error message.
  if (rewritten->result_code == SQLITE_OK) sql = remaining_sql;
  return *std::move(rewritten);
}

std::string_view GetExplainableSql(sqlite3_stmt* statement) {
  SqlTokenizer tokenizer = TokenizeFirstStatement(sqlite3_sql(statement));
  if (tokenizer.SkipToken("EXPLAIN") && tokenizer.SkipToken("QUERY")) tokenizer.SkipToken("PLAN");
  return tokenizer.GetRemainingText();
}

std::string_view FindLibsqlSyntaxHint(std::string_view sql, std::string_view error_message) {
  std::string_view remaining_sql = sql;
  const auto clauses = ParseLimitedWrite(ConsumeStatement(remaining_sql).text);
  if (clauses && !clauses->from.empty() && error_message.ends_with("syntax error")) {
    return "; an UPDATE with FROM and LIMIT cannot change a view, and must compute an aggregate or "
           "window function in a subquery of FROM";
  }
  SqlTokenizer tokenizer = TokenizeFirstStatement(sql);
  if (!tokenizer.SkipToken("ALTER") || !tokenizer.SkipToken("TABLE")) return {};
  tokenizer.ReadToken();
  if (tokenizer.SkipToken(".")) tokenizer.ReadToken();
  if (!tokenizer.SkipToken("ALTER")) return {};
  tokenizer.SkipToken("COLUMN");
  tokenizer.ReadToken();
  if (!tokenizer.SkipToken("TO")) return {};
  return "; only libSQL has ALTER COLUMN ... TO, so rebuild the table instead. With drizzle-kit, "
         "use the dialect \"sqlite\" instead of \"turso\", and generate and migrate instead of "
         "push";
}

StatementHandle PrepareWithPlaceholderFunctions(sqlite3* connection, const std::string& sql,
                                                std::set<std::string>* function_names) {
  std::set<std::string> defined_names;
  for (int function_count = 0;; ++function_count) {
    std::string_view remaining_sql = sql;
    PrepareResult result = PrepareFirstStatement(connection, remaining_sql);
    if (result.result_code == SQLITE_OK) return std::move(result.statement);
    if (function_count == kMaxUnknownFunctionCount) return nullptr;
    const std::optional<std::string> name = DefinePlaceholderFunction(connection, defined_names);
    if (!name) return nullptr;
    defined_names.insert(*name);
    if (function_names != nullptr) function_names->insert(*name);
  }
}

std::optional<std::string> FindErrorSubject(sqlite3* connection,
                                            std::initializer_list<std::string_view> prefixes) {
  std::string_view message = sqlite3_errmsg(connection);
  if (message.ends_with("()")) message.remove_suffix(2);
  for (const std::string_view prefix : prefixes) {
    const size_t start = message.find(prefix);
    if (start != std::string_view::npos)
      return ConvertToLowerCase(message.substr(start + prefix.size()));
  }
  return std::nullopt;
}

}  // namespace coldpage
