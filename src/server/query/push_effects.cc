#include "server/query/push_effects.h"

#include "execution/table_queries.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// A table's name, and one of TableEffects::events.
using TableEvent = std::pair<std::string, std::string>;

struct StoredTrigger {
  std::string name;
  std::string body;
  bool is_before = false;
};

// One row for each column of each key that has an action.
constexpr const char* kListKeyColumnsSql = R"(
  SELECT k.seq, lower(k."table"), lower(t.name),
    nullif(nullif(k.on_delete, 'NO ACTION'), 'RESTRICT') AS delete_action,
    nullif(nullif(k.on_update, 'NO ACTION'), 'RESTRICT') AS update_action, lower(k."from"),
    lower(coalesce(k."to",
                   (SELECT name FROM pragma_table_info(k."table", 'main') WHERE pk = k.seq + 1)))
  FROM main.sqlite_schema AS t, pragma_foreign_key_list(t.name, 'main') AS k
  WHERE t.type = 'table' AND t.sql LIKE '%REFERENCES%'
    AND coalesce(delete_action, update_action) IS NOT NULL
  ORDER BY t.name, k.id, k.seq)";

Result<std::vector<KeyWithAction>> ListKeysWithActions(sqlite3* connection) {
  std::vector<KeyWithAction> keys;
  RETURN_IF_ERROR(VisitQueryRows(connection, kListKeyColumnsSql, [&](sqlite3_stmt* row) {
    if (keys.empty() || sqlite3_column_int(row, 0) == 0) {
      keys.push_back({GetColumnString(row, 1), GetColumnString(row, 2), GetColumnString(row, 3),
                      GetColumnString(row, 4)});
    }
    keys.back().child_columns.push_back(GetColumnString(row, 5));
    keys.back().parent_columns.push_back(GetColumnString(row, 6));
    return Status();
  }));
  return keys;
}

// Appends the event to `new_events`, unless `effects` has it.
TableEffects& AddTableEvent(const TableEvent& event, PushEffects& effects,
                            std::vector<TableEvent>& new_events) {
  TableEffects& table = effects.tables[event.first];
  if (table.events.insert(event.second).second) new_events.push_back(event);
  return table;
}

std::string ReadWrittenName(SqlTokenizer& tokenizer) {
  SqlToken name = tokenizer.ReadToken();
  if (tokenizer.SkipToken(".")) name = tokenizer.ReadToken();
  return ConvertToLowerCase(name.GetUnquotedText());
}

// `tokenizer` is behind the keyword SET.
void RecordAssignments(SqlTokenizer tokenizer, TableEffects& table) {
  std::string column_name;
  int depth = 0;
  while (const SqlToken token = tokenizer.ReadToken()) {
    depth += int{token.Matches("(")} - int{token.Matches(")")};
    if (token.MatchesAny({";", "SET"}) || (depth == 0 && token.Matches("WHERE"))) return;
    if (depth == 0 && token.Matches(",")) column_name.clear();
    if (!token.IsName()) continue;
    const std::string name = ConvertToLowerCase(token.GetUnquotedText());
    if (column_name.empty()) {
      table.assigned_columns.insert(column_name = name);
    } else if (name == column_name) {
      table.accumulated_columns.insert(name);
    }
  }
}

bool IsVolatileToken(const SqlToken& token) {
  return token.MatchesAny({"RANDOM", "RANDOMBLOB", "CURRENT_TIME", "CURRENT_DATE",
                           "CURRENT_TIMESTAMP", "TIME", "DATE", "DATETIME", "JULIANDAY", "STRFTIME",
                           "UNIXEPOCH"});
}

// `trigger_name` is empty unless `sql` is the body of a trigger.
void RecordWrites(std::string_view sql, const std::string& trigger_name, PushEffects& effects,
                  std::vector<TableEvent>& new_events) {
  const auto add_event = [&](const std::string& table_name, const char* event) -> TableEffects& {
    TableEffects& table = AddTableEvent({table_name, event}, effects, new_events);
    if (trigger_name.empty()) return table;
    table.indirect_events.insert(event);
    table.trigger_name = trigger_name;
    return table;
  };
  SqlTokenizer tokenizer(sql);
  std::string table_name;
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.Matches("INTO")) {
      table_name = ReadWrittenName(tokenizer);
      add_event(table_name, "insert");
    } else if (token.Matches("DELETE") && tokenizer.SkipToken("FROM")) {
      add_event(ReadWrittenName(tokenizer), "delete");
    } else if (token.Matches("UPDATE") && !tokenizer.PeekToken().Matches("SET")) {
      if (tokenizer.SkipToken("OR")) tokenizer.ReadToken();
      table_name = ReadWrittenName(tokenizer);
    } else if (token.Matches("SET")) {
      TableEffects& table = add_event(table_name, "update");
      if (!trigger_name.empty()) RecordAssignments(tokenizer, table);
    } else if (!trigger_name.empty() && !table_name.empty() && IsVolatileToken(token)) {
      effects.tables[table_name].gets_volatile_values = true;
    }
  }
}

Result<std::multimap<TableEvent, StoredTrigger>> ListStoredTriggers(sqlite3* connection) {
  std::multimap<TableEvent, StoredTrigger> triggers;
  const auto add_trigger = [&](sqlite3_stmt* row) {
    const std::string sql = GetColumnString(row, 2);
    SqlTokenizer tokenizer(sql);
    SqlToken token = tokenizer.ReadToken();
    bool is_before = true;  // The default.
    while (token && !token.MatchesAny({"INSERT", "UPDATE", "DELETE"})) {
      is_before = !token.Matches("AFTER");
      token = tokenizer.ReadToken();
    }
    TableEvent event(ConvertToLowerCase(GetColumnString(row, 1)), ConvertToLowerCase(token.text));
    while (token && !token.Matches("BEGIN")) token = tokenizer.ReadToken();
    triggers.emplace(std::move(event),
                     StoredTrigger{GetColumnString(row, 0),
                                   std::string(tokenizer.GetRemainingText()), is_before});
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
  std::vector<TableEvent> events;
  for (const BoundStatement& change : changes) RecordWrites(change.sql, "", effects, events);
  ASSIGN_OR_RETURN(auto triggers, ListStoredTriggers(connection));
  ASSIGN_OR_RETURN(std::vector<KeyWithAction> keys, ListKeysWithActions(connection));
  std::multimap<TableEvent, const KeyWithAction*> actions;
  for (const KeyWithAction& key : keys) {
    if (!key.delete_action.empty()) actions.insert({{key.parent_table_name, "delete"}, &key});
    if (!key.update_action.empty()) actions.insert({{key.parent_table_name, "update"}, &key});
  }
  std::set<std::string> parent_table_names;
  while (!events.empty()) {
    const TableEvent event = std::move(events.back());
    events.pop_back();
    TableEffects& table = effects.tables[event.first];
    while (const auto fired = triggers.extract(event)) {
      table.trigger_events.insert(event.second);
      table.has_before_trigger |= fired.mapped().is_before;
      RecordWrites(fired.mapped().body, fired.mapped().name, effects, events);
    }
    while (const auto action = actions.extract(event)) {
      const KeyWithAction& key = *action.mapped();
      const bool is_delete = event.second == "delete";
      const bool deletes_child = is_delete && key.delete_action == "CASCADE";
      const TableEvent child_event(key.child_table_name, deletes_child ? "delete" : "update");
      TableEffects& child = AddTableEvent(child_event, effects, events);
      child.indirect_events.insert(child_event.second);
      if (!deletes_child) {
        child.assigned_columns.insert(key.child_columns.begin(), key.child_columns.end());
      }
      table.has_update_action |= !is_delete;
      if (is_delete) effects.keys.push_back(key);
      parent_table_names.insert(event.first);
    }
  }
  std::erase_if(effects.tables, [&](const auto& entry) {
    return entry.second.indirect_events.empty() && entry.second.trigger_events.empty() &&
           !parent_table_names.contains(entry.first);
  });
  return effects;
}

}  // namespace coldpage
