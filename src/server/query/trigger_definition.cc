#include "server/query/trigger_definition.h"

#include <array>

#include "execution/table_queries.h"

namespace coldpage {
namespace {

std::string GetLowerCaseName(const SqlToken& token) {
  return ConvertToLowerCase(token.GetUnquotedText());
}

// Returns the part of `text` that `tokenizer` has read.
std::string_view GetTextBefore(std::string_view text, const SqlTokenizer& tokenizer) {
  return text.substr(0, text.size() - tokenizer.GetRemainingText().size());
}

// Returns whether an expression that has `token` can still be idempotent, as trim(title) is.
bool IsIdempotentToken(const SqlToken& token, const SqlToken& next) {
  if (token.MatchesAny({"NOT", "CASE"})) return false;
  if (token.IsName()) {
    return !next.Matches("(") ||
           token.MatchesAny({"LOWER", "UPPER", "TRIM", "LTRIM", "RTRIM", "MIN", "MAX", "ABS",
                             "ROUND", "COALESCE", "IFNULL"});
  }
  return token.text.find_first_of("+-*/%|&~<>=!") != 0;
}

// `tokenizer` is behind `token`. A date function without a time value reads the clock too.
bool IsClockToken(const SqlToken& token, SqlTokenizer tokenizer) {
  if (token.MatchesAny(
          {"CURRENT_DATE", "CURRENT_TIME", "CURRENT_TIMESTAMP", "'now'", "'subsec'"})) {
    return true;
  }
  if (!token.MatchesAny({"DATE", "TIME", "DATETIME", "JULIANDAY", "UNIXEPOCH", "STRFTIME"}) ||
      !tokenizer.SkipToken("(")) {
    return false;
  }
  if (token.Matches("STRFTIME")) tokenizer.ReadToken();
  return tokenizer.SkipToken(")");
}

bool IsRandomFunction(const SqlToken& token, const SqlToken& next) {
  return token.MatchesAny({"RANDOM", "RANDOMBLOB"}) && next.Matches("(");
}

// Returns whether the expression `sql` either keeps the value of `column_name`, or replaces it
// without reading it: coalesce(column, ...), or a CASE that has the column only as a whole branch.
bool KeepsOrReplacesColumn(std::string_view sql, const std::string& column_name) {
  SqlTokenizer tokenizer(sql);
  SqlToken previous = tokenizer.ReadToken();
  const bool is_case = previous.Matches("CASE");
  if (!is_case) {
    if (!previous.MatchesAny({"COALESCE", "IFNULL"}) || !tokenizer.SkipToken("(") ||
        GetLowerCaseName(tokenizer.ReadToken()) != column_name || !tokenizer.SkipToken(",")) {
      return false;
    }
  }
  for (int depth = 1; depth > 0 && tokenizer.PeekToken();) {
    const SqlToken token = tokenizer.ReadToken();
    depth += int{token.MatchesAny({"(", "CASE"})} - int{token.MatchesAny({")", "END"})};
    const bool is_branch = is_case && depth == 1 && previous.MatchesAny({"THEN", "ELSE"}) &&
                           tokenizer.PeekToken().MatchesAny({"WHEN", "ELSE", "END"});
    if (token.IsName() && GetLowerCaseName(token) == column_name && !is_branch) return false;
    previous = token;
  }
  return !tokenizer.PeekToken();
}

// Reads the expression that is assigned to `columns`. NEW and OLD are rows of `row_table_name`.
void ReadAssignedValue(SqlTokenizer& tokenizer, const std::set<std::string>& columns,
                       const std::string& row_table_name, WriteStatement& write) {
  bool reads_column = false;
  bool is_idempotent = true;
  bool has_subquery = false;
  bool has_ambiguous_column = false;  // It can belong to a table of a subquery.
  bool names_table = false;
  bool needs_trigger_context = false;
  std::string qualifier;
  int depth = 0;
  const std::string_view text = tokenizer.GetRemainingText();
  while (const SqlToken token = tokenizer.PeekToken()) {
    if (depth == 0 && token.MatchesAny({",", ";", "WHERE", "ON"})) break;
    tokenizer.ReadToken();
    depth += int{token.Matches("(")} - int{token.Matches(")")};
    is_idempotent &= IsIdempotentToken(token, tokenizer.PeekToken());
    write.assigns_random_value |= IsRandomFunction(token, tokenizer.PeekToken());
    has_subquery |= token.Matches("SELECT");
    needs_trigger_context |= token.MatchesAny({"FROM", "RAISE"});
    if (!token.IsName()) continue;
    const std::string name = GetLowerCaseName(token);
    if (tokenizer.SkipToken(".")) {
      qualifier = name;
      needs_trigger_context |= name != "new";
      continue;
    }
    const std::string table_name = std::exchange(qualifier, {});
    names_table |= name == write.table_name;
    if (!columns.contains(name)) continue;
    if (table_name == "new" || table_name == "old") {
      reads_column |= row_table_name == write.table_name;
    } else if (table_name == write.table_name ||
               (table_name.empty() && (depth == 0 || !has_subquery))) {
      reads_column = true;
    } else {
      has_ambiguous_column |= table_name != "excluded";
    }
  }
  const std::string_view expression = GetTextBefore(text, tokenizer);
  if (IsClockExpression(expression)) write.timestamp_columns.insert(columns.begin(), columns.end());
  is_idempotent |= columns.size() == 1 && !has_subquery && !write.assigns_random_value &&
                   KeepsOrReplacesColumn(expression, *columns.begin());
  if (is_idempotent || !(reads_column || (has_ambiguous_column && names_table))) return;
  const bool is_row_function = columns.size() == 1 && !has_subquery && !needs_trigger_context;
  for (const std::string& name : columns) {
    write.accumulated_columns[name] = is_row_function ? expression : "";
  }
}

// Returns the names that can be columns of `table_name`. Omits those from the first subquery on.
std::vector<std::string> ListColumnNames(std::string_view expression, std::string_view table_name) {
  std::vector<std::string> names;
  SqlTokenizer tokenizer(expression);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.Matches("SELECT")) break;
    if (!token.IsName() || token.IsLiteral() || tokenizer.PeekToken().Matches("(")) continue;
    if (!tokenizer.SkipToken(".")) {
      names.push_back(GetLowerCaseName(token));
    } else if (GetLowerCaseName(token) != table_name) {
      tokenizer.ReadToken();
    }
  }
  return names;
}

// Returns whether the string `token` is part of a modifier such as '+30 days' or 'weekday 5'.
bool IsTimeOffset(const SqlToken& token) {
  constexpr std::array kUnits{" second", " minute", " hour", " day", " month", " year", "weekday"};
  const std::string text = GetLowerCaseName(token);
  return text.find_first_of("+-0123456789") == 0 ||
         (!text.starts_with("start of") && std::ranges::any_of(kUnits, [&](const char* unit) {
           return text.find(unit) != std::string::npos;
         }));
}

// `tokenizer` is behind the keyword SET.
void ReadAssignments(SqlTokenizer& tokenizer, const std::string& row_table_name,
                     WriteStatement& write) {
  std::vector<std::pair<std::set<std::string>, std::string_view>> assignments;
  do {
    std::set<std::string> columns;
    for (SqlToken token = tokenizer.ReadToken(); token && !token.Matches("=");
         token = tokenizer.ReadToken()) {
      if (!token.MatchesAny({"(", ",", ")"})) columns.insert(GetLowerCaseName(token));
    }
    write.assigned_columns.insert(columns.begin(), columns.end());
    const std::string_view text = tokenizer.GetRemainingText();
    ReadAssignedValue(tokenizer, columns, row_table_name, write);
    assignments.emplace_back(std::move(columns), GetTextBefore(text, tokenizer));
  } while (tokenizer.SkipToken(","));
  // A second run of `previous = name, name = ...` reads the new name.
  for (const auto& [columns, expression] : assignments) {
    const bool reads_other_assigned_column = std::ranges::any_of(
        ListColumnNames(expression, write.table_name), [&, &own = columns](const auto& name) {
          return write.assigned_columns.contains(name) && (own.size() > 1 || !own.contains(name));
        });
    if (!reads_other_assigned_column) continue;
    for (const std::string& name : columns) write.accumulated_columns[name] = "";
  }
}

// Returns k if `tokenizer` is at WHERE k = new.k, and any further conditions only restrict that.
std::string ReadOwnRowColumn(SqlTokenizer tokenizer) {
  if (!tokenizer.SkipToken("WHERE")) return {};
  std::string name = ReadWrittenName(tokenizer);
  if (!tokenizer.SkipToken("=") || !tokenizer.ReadToken().MatchesAny({"NEW", "OLD"}) ||
      !tokenizer.SkipToken(".") || GetLowerCaseName(tokenizer.ReadToken()) != name ||
      !tokenizer.PeekToken().MatchesAny({"AND", ";"})) {
    return {};
  }
  int depth = 0;
  for (SqlToken token = tokenizer.ReadToken(); token && !token.Matches(";");
       token = tokenizer.ReadToken()) {
    depth += int{token.Matches("(")} - int{token.Matches(")")};
    if (depth == 0 && token.Matches("OR")) return {};
  }
  return name;
}

bool SelectsByRowValue(SqlTokenizer tokenizer) {
  return tokenizer.SkipToken("WHERE") && tokenizer.ReadToken().IsName() &&
         tokenizer.SkipToken("=") && tokenizer.ReadToken().MatchesAny({"NEW", "OLD"}) &&
         tokenizer.SkipToken(".") && tokenizer.ReadToken().IsName() && tokenizer.SkipToken(";");
}

// Returns whether `table_name` occurs before the first WHERE or upsert clause of a SELECT.
bool SelectsFromTable(SqlTokenizer tokenizer, const std::string& table_name) {
  int depth = 0;
  while (const SqlToken token = tokenizer.ReadToken()) {
    depth += int{token.Matches("(")} - int{token.Matches(")")};
    if (depth == 0 && token.MatchesAny({";", "WHERE", "CONFLICT"})) break;
    if (token.MatchesAny({"FROM", "JOIN"}) && ReadWrittenName(tokenizer) == table_name) return true;
  }
  return false;
}

// Reads the expressions of one row of VALUES, or of a SELECT that can read the written table.
void ReadInsertedRow(SqlTokenizer& tokenizer, bool selects_from_table, WriteStatement& write) {
  size_t index = 0;
  do {
    bool reads_table = selects_from_table;
    bool is_idempotent = true;
    bool is_varying = tokenizer.PeekToken().Matches("NULL");
    int depth = 0;
    const std::string_view text = tokenizer.GetRemainingText();
    while (const SqlToken token = tokenizer.PeekToken()) {
      if (depth == 0 && token.MatchesAny({",", ")", ";", "FROM", "WHERE"})) break;
      tokenizer.ReadToken();
      depth += int{token.Matches("(")} - int{token.Matches(")")};
      is_idempotent &= IsIdempotentToken(token, tokenizer.PeekToken());
      is_varying |=
          IsClockToken(token, tokenizer) || IsRandomFunction(token, tokenizer.PeekToken());
      reads_table |=
          token.MatchesAny({"FROM", "JOIN"}) && ReadWrittenName(tokenizer) == write.table_name;
    }
    const bool accumulates = reads_table && !is_idempotent;
    write.accumulates_value |= accumulates;
    if (is_varying || accumulates) write.varying_value_indexes.insert(index);
    if (IsClockExpression(GetTextBefore(text, tokenizer)))
      write.timestamp_value_indexes.insert(index);
    ++index;
  } while (tokenizer.SkipToken(","));
}

// `tokenizer` is behind the table's name.
void ReadInsertedValues(SqlTokenizer tokenizer, WriteStatement& write) {
  if (tokenizer.SkipToken("AS")) tokenizer.ReadToken();
  if (tokenizer.SkipToken("(")) {
    do {
      write.inserted_columns.push_back(GetLowerCaseName(tokenizer.ReadToken()));
    } while (tokenizer.SkipToken(","));
    tokenizer.SkipToken(")");
  }
  if (tokenizer.SkipToken("SELECT")) {
    ReadInsertedRow(tokenizer, SelectsFromTable(tokenizer, write.table_name), write);
  } else if (tokenizer.SkipToken("VALUES")) {
    while (tokenizer.SkipToken("(")) {
      ReadInsertedRow(tokenizer, /*selects_from_table=*/false, write);
      if (!tokenizer.SkipToken(")") || !tokenizer.SkipToken(",")) break;
    }
  }
}

// Reads up to the next semicolon, and leaves that unread.
WriteStatement ReadWriteStatement(SqlTokenizer& tokenizer, const std::string& row_table_name) {
  WriteStatement write;
  const char* const start = tokenizer.PeekToken().text.data();
  while (tokenizer.PeekToken() && !tokenizer.PeekToken().Matches(";")) {
    const SqlToken token = tokenizer.ReadToken();
    if (token.Matches("SET")) {
      ReadAssignments(tokenizer, row_table_name, write);
      if (write.kind == PushedChange::Kind::kUpdate && !row_table_name.empty() &&
          write.table_name == row_table_name) {
        write.own_row_column = ReadOwnRowColumn(tokenizer);
      }
    } else if (!write.table_name.empty()) {
      write.resolves_conflict |= token.Matches("ON") && tokenizer.SkipToken("CONFLICT");
    } else if (token.MatchesAny({"IGNORE", "REPLACE"})) {
      write.resolves_conflict = true;
      write.replaces_row = token.Matches("REPLACE");
    } else if (token.Matches("INTO")) {
      write.kind = PushedChange::Kind::kInsert;
      write.table_name = ReadWrittenName(tokenizer);
      if (!write.table_name.empty()) ReadInsertedValues(tokenizer, write);
    } else if (token.Matches("DELETE") && tokenizer.SkipToken("FROM")) {
      write.kind = PushedChange::Kind::kDelete;
      write.table_name = ReadWrittenName(tokenizer);
      write.deletes_by_row_value = SelectsByRowValue(tokenizer);
    } else if (token.Matches("UPDATE")) {
      if (tokenizer.SkipToken("OR")) tokenizer.ReadToken();
      write.table_name = ReadWrittenName(tokenizer);
    }
  }
  if (const SqlToken semicolon = tokenizer.PeekToken())
    write.sql.assign(start, semicolon.text.data());
  return write;
}

// `tokenizer` is at the start of CREATE TRIGGER. Reads up to the name of the trigger's table.
void ReadTriggerEvent(SqlTokenizer& tokenizer, TriggerDefinition& trigger) {
  SqlToken token = tokenizer.ReadToken();
  while (token && !token.MatchesAny({"INSERT", "UPDATE", "DELETE"})) {
    trigger.runs_after_change = token.Matches("AFTER");
    token = tokenizer.ReadToken();
  }
  if (token.Matches("UPDATE")) trigger.event = PushedChange::Kind::kUpdate;
  if (token.Matches("DELETE")) trigger.event = PushedChange::Kind::kDelete;
  if (!tokenizer.SkipToken("OF")) return;
  do {
    trigger.event_columns.insert(GetLowerCaseName(tokenizer.ReadToken()));
  } while (tokenizer.SkipToken(","));
}

// Reads up to the first statement of a trigger's body.
void SkipTriggerHeader(SqlTokenizer& tokenizer) {
  // BEGIN can also be the name of a column.
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.Matches("BEGIN") &&
        tokenizer.PeekToken().MatchesAny(
            {"INSERT", "REPLACE", "UPDATE", "DELETE", "SELECT", "WITH", "VALUES"})) {
      return;
    }
  }
}

void CollectReadNames(SqlTokenizer tokenizer, TriggerDefinition& trigger) {
  while (const SqlToken token = tokenizer.ReadToken()) {
    const std::string name = GetLowerCaseName(token);
    if ((name == "old" || name == "new") && tokenizer.SkipToken(".")) {
      trigger.read_columns.insert(GetLowerCaseName(tokenizer.ReadToken()));
    } else if (token.Matches("DELETE")) {
      tokenizer.SkipToken("FROM");
    } else if (token.MatchesAny({"FROM", "JOIN", ","})) {
      SqlTokenizer lookahead = tokenizer;
      trigger.read_tables.insert(ReadWrittenName(lookahead));
    }
  }
}

TriggerDefinition ParseTrigger(std::string name, std::string table_name, std::string_view sql) {
  TriggerDefinition trigger{std::move(name), std::move(table_name)};
  SqlTokenizer tokenizer(sql);
  ReadTriggerEvent(tokenizer, trigger);
  CollectReadNames(tokenizer, trigger);
  SkipTriggerHeader(tokenizer);
  while (const SqlToken first = tokenizer.PeekToken()) {
    // The NEW row of an insert has no write of this UPDATE, whose pushed row fires no insert.
    const bool has_fixed_row =
        trigger.event == PushedChange::Kind::kInsert && first.Matches("UPDATE");
    WriteStatement write = ReadWriteStatement(tokenizer, has_fixed_row ? "" : trigger.table_name);
    // After the DELETE of its row, an insert with a fixed key is a REPLACE.
    if (write.kind == PushedChange::Kind::kInsert && !write.resolves_conflict &&
        std::ranges::any_of(trigger.writes, [&](const WriteStatement& earlier) {
          return earlier.deletes_by_row_value && earlier.table_name == write.table_name;
        })) {
      write.resolves_conflict = write.replaces_row = true;
    }
    if (tokenizer.ReadToken() && !write.table_name.empty()) {
      trigger.writes.push_back(std::move(write));
    }
  }
  return trigger;
}

}  // namespace

bool TriggerDefinition::MatchesEvent(PushedChange::Kind kind,
                                     const std::set<std::string>& assigned_columns) const {
  return kind == event &&
         (event_columns.empty() ||
          std::ranges::find_first_of(event_columns, assigned_columns) != event_columns.end());
}

bool TriggerDefinition::MatchesChange(const PushedChange& change) const {
  std::set<std::string> assigned_columns;
  for (const auto& [column_name, value] : change.values) assigned_columns.insert(column_name);
  const bool is_delete = change.kind == PushedChange::Kind::kDelete;
  return change.table_name == table_name &&
         MatchesEvent(is_delete ? change.kind : PushedChange::Kind::kUpdate, assigned_columns);
}

bool IsClockExpression(std::string_view sql) {
  bool reads_clock = false;
  SqlTokenizer tokenizer(sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    const SqlToken next = tokenizer.PeekToken();
    if (IsClockToken(token, tokenizer)) {
      reads_clock = true;
    } else if (token.Matches("AS")) {
      tokenizer.ReadToken();
    } else if (token.text.starts_with("'")) {
      // A modifier makes a deadline.
      if (IsTimeOffset(token)) return false;
    } else if (token.MatchesAny({"+", "-"})) {
      // So does an offset, except the Julian day of the Unix epoch.
      if (!next.text.starts_with("2440587")) return false;
    } else if (token.IsName() && (!next.Matches("(") || IsRandomFunction(token, next))) {
      return false;
    }
  }
  return reads_clock;
}

std::string ReadWrittenName(SqlTokenizer& tokenizer) {
  SqlToken name = tokenizer.ReadToken();
  if (tokenizer.SkipToken(".")) name = tokenizer.ReadToken();
  return GetLowerCaseName(name);
}

WriteStatement ParseWriteStatement(std::string_view sql) {
  SqlTokenizer tokenizer(sql);
  return ReadWriteStatement(tokenizer, "");
}

Result<std::vector<TriggerDefinition>> ListTriggers(sqlite3* connection) {
  constexpr const char* kSql =
      "SELECT name, lower(tbl_name), sql FROM main.sqlite_schema WHERE type = 'trigger'";
  std::vector<TriggerDefinition> triggers;
  RETURN_IF_ERROR(VisitQueryRows(connection, kSql, [&](sqlite3_stmt* row) {
    triggers.push_back(
        ParseTrigger(GetColumnString(row, 0), GetColumnString(row, 1), GetColumnString(row, 2)));
    return Status();
  }));
  return triggers;
}

}  // namespace coldpage
