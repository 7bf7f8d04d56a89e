#include "server/query/push_effects.h"

#include "execution/table_queries.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

struct StoredTrigger {
  std::string name;
  std::string table_name;
  std::string event;
  std::string body;
};

std::string ReadWrittenName(SqlTokenizer& tokenizer) {
  SqlToken name = tokenizer.ReadToken();
  if (tokenizer.SkipToken(".")) name = tokenizer.ReadToken();
  return ConvertToLowerCase(name.GetUnquotedText());
}

// `tokenizer` is behind the keyword SET.
void RecordAssignments(SqlTokenizer tokenizer, const std::string& trigger_name,
                       TableEffects& table) {
  std::string column_name;
  int depth = 0;
  while (const SqlToken token = tokenizer.ReadToken()) {
    depth += int{token.Matches("(")} - int{token.Matches(")")};
    if (token.Matches(";") || (depth == 0 && token.Matches("WHERE"))) return;
    if (depth == 0 && token.Matches(",")) column_name.clear();
    if (!token.IsName()) continue;
    const std::string name = ConvertToLowerCase(token.GetUnquotedText());
    if (column_name.empty()) {
      table.assigned_columns.insert(column_name = name);
    } else if (name == column_name) {
      table.accumulated_columns.try_emplace(name, trigger_name);
    }
  }
}

// `trigger_name` is empty unless `sql` is the body of a trigger.
void RecordWrites(std::string_view sql, const std::string& trigger_name, PushEffects& effects) {
  SqlTokenizer tokenizer(sql);
  TableEffects* table = nullptr;
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.Matches("INTO")) {
      table = &effects[ReadWrittenName(tokenizer)];
      table->events.insert("insert");
      if (!trigger_name.empty()) table->inserting_trigger_name = trigger_name;
    } else if (token.Matches("DELETE") && tokenizer.SkipToken("FROM")) {
      effects[ReadWrittenName(tokenizer)].events.insert("delete");
    } else if (token.Matches("UPDATE") && !tokenizer.PeekToken().Matches("SET")) {
      if (tokenizer.SkipToken("OR")) tokenizer.ReadToken();
      table = &effects[ReadWrittenName(tokenizer)];
    } else if (token.Matches("SET") && table != nullptr) {
      table->events.insert("update");
      if (!trigger_name.empty()) RecordAssignments(tokenizer, trigger_name, *table);
    }
  }
}

Result<std::vector<StoredTrigger>> ListStoredTriggers(sqlite3* connection) {
  std::vector<StoredTrigger> triggers;
  const auto add_trigger = [&](sqlite3_stmt* row) {
    StoredTrigger& trigger = triggers.emplace_back();
    trigger.name = GetColumnString(row, 0);
    trigger.table_name = ConvertToLowerCase(GetColumnString(row, 1));
    const std::string sql = GetColumnString(row, 2);
    SqlTokenizer tokenizer(sql);
    SqlToken token = tokenizer.ReadToken();
    while (token && !token.MatchesAny({"INSERT", "UPDATE", "DELETE"}))
      token = tokenizer.ReadToken();
    trigger.event = ConvertToLowerCase(token.text);
    while (token && !token.Matches("BEGIN")) token = tokenizer.ReadToken();
    trigger.body = tokenizer.GetRemainingText();
    return Status();
  };
  RETURN_IF_ERROR(VisitQueryRows(
      connection, "SELECT name, tbl_name, sql FROM main.sqlite_schema WHERE type = 'trigger'",
      add_trigger));
  return triggers;
}

}  // namespace

Result<PushEffects> AnalyzePushEffects(sqlite3* connection,
                                       std::span<const BoundStatement> changes) {
  PushEffects effects;
  for (const BoundStatement& change : changes) RecordWrites(change.sql, "", effects);
  ASSIGN_OR_RETURN(std::vector<StoredTrigger> triggers, ListStoredTriggers(connection));
  const auto record_if_fired = [&](const StoredTrigger& trigger) {
    const auto table = effects.find(trigger.table_name);
    if (table == effects.end() || !table->second.events.contains(trigger.event)) return false;
    RecordWrites(trigger.body, trigger.name, effects);
    return true;
  };
  while (std::erase_if(triggers, record_if_fired) != 0) continue;
  return effects;
}

}  // namespace coldpage
