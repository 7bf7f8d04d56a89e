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
};

// One row for each column of each key that has an action.
constexpr const char* kListKeyColumnsSql = R"(
  SELECT k.seq, lower(k."table"), lower(t.name),
    nullif(nullif(k.on_delete, 'NO ACTION'), 'RESTRICT') AS delete_action,
    nullif(nullif(k.on_update, 'NO ACTION'), 'RESTRICT') AS update_action, k."from",
    coalesce(k."to", (SELECT name FROM pragma_table_info(k."table", 'main') WHERE pk = k.seq + 1)),
    (SELECT coalesce(dflt_value, 'NULL') FROM pragma_table_xinfo(t.name, 'main')
     WHERE name = k."from")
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
    keys.back().columns.push_back(
        {GetColumnString(row, 5), GetColumnString(row, 6), GetColumnString(row, 7)});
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
void RecordAssignments(SqlTokenizer tokenizer, const std::string& trigger_name,
                       TableEffects& table) {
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
      table.accumulated_columns.try_emplace(name, trigger_name);
    }
  }
}

// `trigger_name` is empty unless `sql` is the body of a trigger.
void RecordWrites(std::string_view sql, const std::string& trigger_name, PushEffects& effects,
                  std::vector<TableEvent>& new_events) {
  const auto add_event = [&](const std::string& table_name, const char* event) -> TableEffects& {
    return AddTableEvent({table_name, event}, effects, new_events);
  };
  SqlTokenizer tokenizer(sql);
  std::string table_name;
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.Matches("INTO")) {
      table_name = ReadWrittenName(tokenizer);
      TableEffects& table = add_event(table_name, "insert");
      if (!trigger_name.empty()) table.inserting_trigger_name = trigger_name;
    } else if (token.Matches("DELETE") && tokenizer.SkipToken("FROM")) {
      add_event(ReadWrittenName(tokenizer), "delete");
    } else if (token.Matches("UPDATE") && !tokenizer.PeekToken().Matches("SET")) {
      if (tokenizer.SkipToken("OR")) tokenizer.ReadToken();
      table_name = ReadWrittenName(tokenizer);
    } else if (token.Matches("SET")) {
      TableEffects& table = add_event(table_name, "update");
      if (!trigger_name.empty()) RecordAssignments(tokenizer, trigger_name, table);
    }
  }
}

Result<std::multimap<TableEvent, StoredTrigger>> ListStoredTriggers(sqlite3* connection) {
  std::multimap<TableEvent, StoredTrigger> triggers;
  const auto add_trigger = [&](sqlite3_stmt* row) {
    const std::string sql = GetColumnString(row, 2);
    SqlTokenizer tokenizer(sql);
    SqlToken token = tokenizer.ReadToken();
    while (token && !token.MatchesAny({"INSERT", "UPDATE", "DELETE"}))
      token = tokenizer.ReadToken();
    TableEvent event(ConvertToLowerCase(GetColumnString(row, 1)), ConvertToLowerCase(token.text));
    while (token && !token.Matches("BEGIN")) token = tokenizer.ReadToken();
    triggers.emplace(std::move(event), StoredTrigger{GetColumnString(row, 0),
                                                     std::string(tokenizer.GetRemainingText())});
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
  std::multimap<TableEvent, TableEvent> child_events;
  for (const KeyWithAction& key : keys) {
    if (!key.delete_action.empty()) {
      child_events.insert(
          {{key.parent_table_name, "delete"},
           {key.child_table_name, key.delete_action == "CASCADE" ? "delete" : "update"}});
    }
    if (!key.update_action.empty()) {
      child_events.insert({{key.parent_table_name, "update"}, {key.child_table_name, "update"}});
    }
  }
  while (!events.empty()) {
    const TableEvent event = std::move(events.back());
    events.pop_back();
    TableEffects& table = effects.tables[event.first];
    while (const auto fired = triggers.extract(event)) {
      table.distinguishes_replacement |= event.second == "delete";
      RecordWrites(fired.mapped().body, fired.mapped().name, effects, events);
    }
    while (const auto child_event = child_events.extract(event)) {
      table.distinguishes_replacement |= event.second == "update";
      AddTableEvent(child_event.mapped(), effects, events);
    }
  }
  for (KeyWithAction& key : keys) {
    const auto parent = effects.tables.find(key.parent_table_name);
    if (parent == effects.tables.end()) continue;
    if ((!key.delete_action.empty() && parent->second.events.contains("delete")) ||
        (!key.update_action.empty() && parent->second.events.contains("update"))) {
      effects.keys.push_back(std::move(key));
    }
  }
  return effects;
}

}  // namespace coldpage
