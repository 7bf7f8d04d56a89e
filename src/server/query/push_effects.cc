#include "server/query/push_effects.h"

#include "execution/table_queries.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// One row for each column of each key that has an ON DELETE action.
constexpr const char* kListKeyColumnsSql = R"(
  SELECT k.seq, lower(k."table"), lower(t.name), k.on_delete = 'CASCADE',
    k.on_update NOT IN ('NO ACTION', 'RESTRICT'), lower(k."from"),
    lower(coalesce(k."to",
                   (SELECT name FROM pragma_table_info(k."table", 'main') WHERE pk = k.seq + 1))),
    lower(t.name) IN (SELECT lower(tbl_name) FROM main.sqlite_schema WHERE type = 'trigger'),
    (SELECT count(*) FROM pragma_table_info(t.name, 'main'))
  FROM main.sqlite_schema AS t, pragma_foreign_key_list(t.name, 'main') AS k
  WHERE t.type = 'table' AND t.sql LIKE '%REFERENCES%'
    AND k.on_delete NOT IN ('NO ACTION', 'RESTRICT')
  ORDER BY t.name, k.id, k.seq)";

struct WriteStatement {
  std::string table_name;
  bool is_insert = false;
  bool is_delete = false;
  bool resolves_conflict = false;  // OR IGNORE, OR REPLACE or an upsert clause.
  std::set<std::string> assigned_columns;
  std::set<std::string> accumulated_columns;  // Computed from their own value, as in n = n + 1.
};

std::string GetLowerCaseName(const SqlToken& token) {
  return ConvertToLowerCase(token.GetUnquotedText());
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

// Reads the expression that is assigned to `columns`. NEW and OLD are rows of `row_table_name`.
void ReadAssignedValue(SqlTokenizer& tokenizer, const std::set<std::string>& columns,
                       const std::string& row_table_name, WriteStatement& write) {
  bool reads_column = false;
  bool is_idempotent = true;
  bool has_subquery = false;
  bool has_ambiguous_column = false;  // It can belong to a table of a subquery.
  bool names_table = false;
  std::string qualifier;
  int depth = 0;
  while (const SqlToken token = tokenizer.PeekToken()) {
    if (depth == 0 && token.MatchesAny({",", ";", "WHERE", "ON"})) break;
    tokenizer.ReadToken();
    depth += int{token.Matches("(")} - int{token.Matches(")")};
    is_idempotent &= IsIdempotentToken(token, tokenizer.PeekToken());
    has_subquery |= token.Matches("SELECT");
    if (!token.IsName()) continue;
    const std::string name = GetLowerCaseName(token);
    if (tokenizer.SkipToken(".")) {
      qualifier = name;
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
  if (!is_idempotent && (reads_column || (has_ambiguous_column && names_table))) {
    write.accumulated_columns.insert(columns.begin(), columns.end());
  }
}

// `tokenizer` is behind the keyword SET.
void ReadAssignments(SqlTokenizer& tokenizer, const std::string& row_table_name,
                     WriteStatement& write) {
  do {
    std::set<std::string> columns;
    for (SqlToken token = tokenizer.ReadToken(); token && !token.Matches("=");
         token = tokenizer.ReadToken()) {
      if (!token.MatchesAny({"(", ",", ")"})) columns.insert(GetLowerCaseName(token));
    }
    write.assigned_columns.insert(columns.begin(), columns.end());
    ReadAssignedValue(tokenizer, columns, row_table_name, write);
  } while (tokenizer.SkipToken(","));
}

// Reads up to the next semicolon, and leaves that unread.
WriteStatement ReadWriteStatement(SqlTokenizer& tokenizer, const std::string& row_table_name) {
  WriteStatement write;
  while (tokenizer.PeekToken() && !tokenizer.PeekToken().Matches(";")) {
    const SqlToken token = tokenizer.ReadToken();
    if (token.Matches("SET")) {
      ReadAssignments(tokenizer, row_table_name, write);
    } else if (!write.table_name.empty()) {
      write.resolves_conflict |= token.Matches("ON") && tokenizer.SkipToken("CONFLICT");
    } else if (token.MatchesAny({"IGNORE", "REPLACE"})) {
      write.resolves_conflict = true;
    } else if (token.Matches("INTO")) {
      write.is_insert = true;
      write.table_name = ReadWrittenName(tokenizer);
    } else if (token.Matches("DELETE") && tokenizer.SkipToken("FROM")) {
      write.is_delete = true;
      write.table_name = ReadWrittenName(tokenizer);
    } else if (token.Matches("UPDATE")) {
      if (tokenizer.SkipToken("OR")) tokenizer.ReadToken();
      write.table_name = ReadWrittenName(tokenizer);
    }
  }
  return write;
}

constexpr const char* kListTriggersSql =
    "SELECT name, lower(tbl_name), sql FROM main.sqlite_schema WHERE type = 'trigger'";

// `tokenizer` is at the start of CREATE TRIGGER. Returns its keyword INSERT, UPDATE or DELETE.
SqlToken ReadTriggerEvent(SqlTokenizer& tokenizer) {
  SqlToken token = tokenizer.ReadToken();
  while (token && !token.MatchesAny({"INSERT", "UPDATE", "DELETE"})) token = tokenizer.ReadToken();
  return token;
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

// Pairs the table of each trigger with each table from which its body deletes.
using DeletePropagations = std::vector<std::pair<std::string, std::string>>;

Result<DeletePropagations> ListTriggerDeletes(sqlite3* connection) {
  DeletePropagations propagations;
  RETURN_IF_ERROR(VisitQueryRows(connection, kListTriggersSql, [&](sqlite3_stmt* row) {
    const std::string sql = GetColumnString(row, 2);
    SqlTokenizer tokenizer(sql);
    SkipTriggerHeader(tokenizer);
    do {
      const WriteStatement write = ReadWriteStatement(tokenizer, "");
      if (write.is_delete) propagations.emplace_back(GetColumnString(row, 1), write.table_name);
    } while (tokenizer.ReadToken());
    return Status();
  }));
  return propagations;
}

// Returns the value of TriggerConflict::column_name, or nullopt without a conflict.
std::optional<std::string> FindConflictingColumn(const WriteStatement& write,
                                                 const PushedWrites& pushed) {
  const bool inserts_too = write.is_insert && pushed.inserted_tables.contains(write.table_name);
  if (inserts_too && !write.resolves_conflict) return "";
  for (const std::string& name : write.accumulated_columns) {
    // The client sends the update of an upsert as an insert.
    if (inserts_too || pushed.updated_columns.contains({write.table_name, name})) return name;
  }
  return std::nullopt;
}

}  // namespace

std::string ReadWrittenName(SqlTokenizer& tokenizer) {
  SqlToken name = tokenizer.ReadToken();
  if (tokenizer.SkipToken(".")) name = tokenizer.ReadToken();
  return GetLowerCaseName(name);
}

PushedWrites ListPushedWrites(std::span<const BoundStatement> changes) {
  PushedWrites pushed;
  std::set<std::string_view> visited_sql;
  for (const BoundStatement& change : changes) {
    if (!visited_sql.insert(change.sql).second) continue;
    SqlTokenizer tokenizer(change.sql);
    if (tokenizer.PeekToken().MatchesAny({"CREATE", "ALTER", "DROP"})) continue;
    const WriteStatement write = ReadWriteStatement(tokenizer, "");
    if (write.is_insert) {
      pushed.inserted_tables.insert(write.table_name);
    } else if (write.is_delete) {
      pushed.deleted_tables.insert(write.table_name);
    } else {
      for (const std::string& name : write.assigned_columns) {
        pushed.updated_columns.emplace(write.table_name, name);
      }
    }
  }
  return pushed;
}

Result<std::vector<TriggerConflict>> ListTriggerConflicts(sqlite3* connection,
                                                          const PushedWrites& pushed) {
  std::vector<TriggerConflict> conflicts;
  const auto add_conflicts = [&](sqlite3_stmt* row) {
    const std::string table_name = GetColumnString(row, 1);
    const std::string sql = GetColumnString(row, 2);
    SqlTokenizer tokenizer(sql);
    const bool is_insert_trigger = ReadTriggerEvent(tokenizer).Matches("INSERT");
    SkipTriggerHeader(tokenizer);
    while (const SqlToken first = tokenizer.PeekToken()) {
      // The NEW row of an insert has no write of this UPDATE, whose pushed row fires no insert.
      const bool has_fixed_row = is_insert_trigger && first.Matches("UPDATE");
      const WriteStatement write = ReadWriteStatement(tokenizer, has_fixed_row ? "" : table_name);
      const SqlToken semicolon = tokenizer.ReadToken();
      if (auto column_name = FindConflictingColumn(write, pushed); column_name && semicolon) {
        conflicts.push_back({GetColumnString(row, 0),
                             std::string(first.text.data(), semicolon.text.data()),
                             write.table_name, std::move(*column_name)});
      }
    }
    return Status();
  };
  RETURN_IF_ERROR(VisitQueryRows(connection, kListTriggersSql, add_conflicts));
  return conflicts;
}

Result<std::vector<KeyWithAction>> ListKeysWithActions(sqlite3* connection,
                                                       const PushedWrites& pushed) {
  std::vector<KeyWithAction> keys;
  if (pushed.deleted_tables.empty()) return keys;
  RETURN_IF_ERROR(VisitQueryRows(connection, kListKeyColumnsSql, [&](sqlite3_stmt* row) {
    if (keys.empty() || sqlite3_column_int(row, 0) == 0) {
      keys.push_back({GetColumnString(row, 1), GetColumnString(row, 2),
                      sqlite3_column_int(row, 3) != 0, sqlite3_column_int(row, 4) != 0,
                      sqlite3_column_int(row, 7) != 0,
                      static_cast<size_t>(sqlite3_column_int(row, 8))});
    }
    keys.back().child_columns.push_back(GetColumnString(row, 5));
    keys.back().parent_columns.push_back(GetColumnString(row, 6));
    return Status();
  }));
  if (keys.empty()) return keys;
  ASSIGN_OR_RETURN(DeletePropagations propagations, ListTriggerDeletes(connection));
  for (const KeyWithAction& key : keys) {
    if (key.deletes_child) propagations.emplace_back(key.parent_table_name, key.child_table_name);
  }
  std::set<std::string> deleted_tables = pushed.deleted_tables;
  for (size_t table_count = 0; table_count != deleted_tables.size();) {
    table_count = deleted_tables.size();
    for (const auto& [source_table, target_table] : propagations) {
      if (deleted_tables.contains(source_table)) deleted_tables.insert(target_table);
    }
  }
  std::erase_if(keys, [&](const KeyWithAction& key) {
    return !deleted_tables.contains(key.parent_table_name);
  });
  return keys;
}

Result<std::map<std::string, size_t>> ListTablesWithDeleteTriggers(sqlite3* connection) {
  constexpr const char* kSql = R"(
    SELECT lower(t.tbl_name), t.sql,
      (SELECT 1 + count(*) FROM pragma_index_list(t.tbl_name, 'main')
       WHERE "unique" AND origin <> 'pk')
    FROM main.sqlite_schema AS t WHERE t.type = 'trigger')";
  std::map<std::string, size_t> unique_key_counts;
  RETURN_IF_ERROR(VisitQueryRows(connection, kSql, [&](sqlite3_stmt* row) {
    const std::string sql = GetColumnString(row, 1);
    SqlTokenizer tokenizer(sql);
    if (ReadTriggerEvent(tokenizer).Matches("DELETE")) {
      unique_key_counts[GetColumnString(row, 0)] = sqlite3_column_int(row, 2);
    }
    return Status();
  }));
  return unique_key_counts;
}

Result<std::vector<std::string>> ListPrimaryKeyColumns(sqlite3* connection,
                                                       const std::string& table_name) {
  return QueryFirstColumn(
      connection,
      FormatSql("SELECT lower(name) FROM pragma_table_info(%Q, 'main') WHERE pk ORDER BY pk",
                table_name.c_str()));
}

}  // namespace coldpage
