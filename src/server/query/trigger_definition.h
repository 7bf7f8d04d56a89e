#pragma once

// A lexical analysis of statements that write, and of the triggers that consist of them. All names
// of tables and columns are in lower case.

#include <map>
#include <set>
#include <vector>

#include "server/query/pushed_change.h"
#include "sql/tokenizer.h"

namespace coldpage {

struct WriteStatement {
  std::string sql;  // Without its semicolon.
  std::string table_name;
  PushedChange::Kind kind = PushedChange::Kind::kUpdate;
  bool resolves_conflict = false;  // OR IGNORE, OR REPLACE, an upsert clause or an earlier DELETE.
  bool replaces_row = false;
  std::set<std::string> assigned_columns;
  // Computed from their own value, as in n = n + 1. Each has its expression if that reads only NEW
  // and unqualified columns, and otherwise an empty text.
  std::map<std::string, std::string> accumulated_columns;
  std::set<std::string> timestamp_columns;  // Assigned ones for which IsClockExpression holds.
  bool assigns_random_value = false;
  // For an UPDATE of its trigger's own table, the column k of the condition WHERE k = new.k.
  std::string own_row_column;
  bool deletes_by_row_value = false;  // Its whole condition is WHERE a = old.b, or new.b.

  std::vector<std::string> inserted_columns;  // Empty without a column list.
  // The indexes of the inserted values that can differ, or are NULL, when the statement runs again.
  std::set<size_t> varying_value_indexes;
  std::set<size_t> timestamp_value_indexes;  // Of those for which IsClockExpression holds.
  bool accumulates_value = false;  // One of them is computed from the rows of `table_name`.
};

struct TriggerDefinition {
  // Returns whether such a change of one of its table's rows fires it, unless its WHEN is false.
  bool MatchesEvent(PushedChange::Kind kind, const std::set<std::string>& assigned_columns) const;
  // The same for a change of an existing row, whose insert is an upsert.
  bool MatchesChange(const PushedChange& change) const;

  std::string name;
  std::string table_name;
  PushedChange::Kind event = PushedChange::Kind::kInsert;
  bool runs_after_change = false;       // And so after the foreign key actions of that change.
  std::set<std::string> event_columns;  // Those of UPDATE OF.
  std::set<std::string> read_columns;   // Those of OLD and NEW.
  std::set<std::string> read_tables;    // Those of its queries. It can have other names too.
  std::vector<WriteStatement> writes;
};

// Returns whether `sql` is the current time in some format, such as unixepoch() * 1000.
bool IsClockExpression(std::string_view sql);
// Reads the name of a table, and omits that of its schema.
std::string ReadWrittenName(SqlTokenizer& tokenizer);
WriteStatement ParseWriteStatement(std::string_view sql);
// Returns the triggers of the main schema. kIoError means that `connection` holds SQLite's error.
Result<std::vector<TriggerDefinition>> ListTriggers(sqlite3* connection);

}  // namespace coldpage
