#include "server/query/push_effects.h"

#include "execution/table_queries.h"

namespace coldpage {
namespace {

// One row for each column of each key that has an action.
constexpr const char* kListKeyColumnsSql = R"(
  SELECT k.seq, lower(k."table"), lower(t.name), k.on_delete = 'CASCADE',
    k.on_update NOT IN ('NO ACTION', 'RESTRICT'), lower(k."from"), lower(p.name),
    (SELECT count(*) FROM pragma_table_info(t.name, 'main')), k.on_delete LIKE 'SET%', p.pk
  FROM main.sqlite_schema AS t, pragma_foreign_key_list(t.name, 'main') AS k,
    pragma_table_xinfo(k."table", 'main') AS p
  WHERE t.type = 'table' AND (t.sql LIKE '%REFERENCES%CASCADE%' OR t.sql LIKE '%REFERENCES%SET%')
    AND (k.on_delete NOT IN ('NO ACTION', 'RESTRICT') OR k.on_update NOT IN ('NO ACTION', 'RESTRICT'))
    AND coalesce(p.name = k."to" COLLATE NOCASE, p.pk = k.seq + 1)
  ORDER BY t.name, k.id, k.seq)";

struct DeclaredForeignKey {
  KeyWithAction key;
  bool updates_child_on_delete = false;
  bool references_primary_key = true;
};

Result<std::vector<DeclaredForeignKey>> ListDeclaredForeignKeys(sqlite3* connection) {
  std::vector<DeclaredForeignKey> keys;
  RETURN_IF_ERROR(VisitQueryRows(connection, kListKeyColumnsSql, [&](sqlite3_stmt* row) {
    if (keys.empty() || sqlite3_column_int(row, 0) == 0) {
      keys.push_back({{.parent_table_name = GetColumnString(row, 1),
                       .child_table_name = GetColumnString(row, 2),
                       .deletes_child = sqlite3_column_int(row, 3) != 0,
                       .has_update_action = sqlite3_column_int(row, 4) != 0,
                       .child_table_column_count = static_cast<size_t>(sqlite3_column_int(row, 7))},
                      sqlite3_column_int(row, 8) != 0});
    }
    keys.back().key.child_columns.push_back(GetColumnString(row, 5));
    keys.back().key.parent_columns.push_back(GetColumnString(row, 6));
    keys.back().references_primary_key &= sqlite3_column_int(row, 9) != 0;
    return Status();
  }));
  return keys;
}

void AddAssignments(const WriteStatement& write, PushedWrites& writes) {
  writes.updated_columns[write.table_name].insert(write.assigned_columns.begin(),
                                                  write.assigned_columns.end());
}

// Omits the assignments of an upsert.
void AddWrite(const WriteStatement& write, PushedWrites& writes) {
  if (write.kind == PushedChange::Kind::kInsert) writes.inserted_tables.insert(write.table_name);
  if (write.kind == PushedChange::Kind::kDelete) writes.deleted_tables.insert(write.table_name);
  if (write.kind == PushedChange::Kind::kUpdate) AddAssignments(write, writes);
}

bool UpdatesColumn(const PushedWrites& writes, const std::string& table_name,
                   const std::string& column_name) {
  const auto columns = writes.updated_columns.find(table_name);
  return columns != writes.updated_columns.end() && columns->second.contains(column_name);
}

// An insert can be an upsert.
bool CanUpdateTable(const PushedWrites& writes, const std::string& table_name) {
  return writes.inserted_tables.contains(table_name) || writes.updated_columns.contains(table_name);
}

bool CanFireTrigger(const PushedWrites& writes, const TriggerDefinition& trigger) {
  if (trigger.event == PushedChange::Kind::kUpdate)
    return CanUpdateTable(writes, trigger.table_name);
  const bool is_insert = trigger.event == PushedChange::Kind::kInsert;
  return (is_insert ? writes.inserted_tables : writes.deleted_tables).contains(trigger.table_name);
}

bool CanDeleteChild(const DeclaredForeignKey& declared, const PushedWrites& writes) {
  return declared.key.deletes_child &&
         writes.deleted_tables.contains(declared.key.parent_table_name);
}

bool CanUpdateChild(const DeclaredForeignKey& declared, const PushedWrites& writes) {
  const std::string& table_name = declared.key.parent_table_name;
  if (declared.updates_child_on_delete && writes.deleted_tables.contains(table_name)) return true;
  if (!declared.key.has_update_action) return false;
  // An upsert keeps the primary key. Any other column can be generated, and needs no assignment.
  if (!declared.references_primary_key) return CanUpdateTable(writes, table_name);
  return std::ranges::any_of(declared.key.parent_columns, [&](const std::string& name) {
    return UpdatesColumn(writes, table_name, name);
  });
}

// Adds the writes of the triggers and actions that `writes` can run directly.
void AddIndirectWrites(std::span<const TriggerDefinition> triggers,
                       std::span<const DeclaredForeignKey> keys, PushedWrites& writes) {
  for (const TriggerDefinition& trigger : triggers) {
    if (!CanFireTrigger(writes, trigger)) continue;
    for (const WriteStatement& write : trigger.writes) {
      AddWrite(write, writes);
      if (!write.assigned_columns.empty()) AddAssignments(write, writes);
      if (write.replaces_row) writes.deleted_tables.insert(write.table_name);
    }
  }
  for (const DeclaredForeignKey& declared : keys) {
    const KeyWithAction& key = declared.key;
    if (CanDeleteChild(declared, writes)) writes.deleted_tables.insert(key.child_table_name);
    if (CanUpdateChild(declared, writes)) {
      writes.updated_columns[key.child_table_name].insert(key.child_columns.begin(),
                                                          key.child_columns.end());
    }
  }
}

Result<std::vector<std::string>> ListInsertedColumns(sqlite3* connection,
                                                     const WriteStatement& insert) {
  if (!insert.inserted_columns.empty()) return insert.inserted_columns;
  return QueryFirstColumn(
      connection, FormatSql("SELECT lower(name) FROM pragma_table_info(%Q, 'main') ORDER BY cid",
                            insert.table_name.c_str()));
}

// Returns whether `insert` has no further effect if its row has been inserted already.
Result<bool> IsInsertIdempotent(sqlite3* connection, const WriteStatement& insert) {
  const bool overwrites_row = insert.replaces_row || !insert.assigned_columns.empty();
  if (!insert.resolves_conflict || (insert.accumulates_value && overwrites_row)) return false;
  ASSIGN_OR_RETURN(const auto columns, ListInsertedColumns(connection, insert));
  const auto has_fixed_value = [&](const UniqueKeyColumn& column) {
    const size_t index = std::ranges::find(columns, column.name) - columns.begin();
    return column.name.empty() ||
           (index < columns.size() && !insert.varying_value_indexes.contains(index));
  };
  // Each REPLACE would give the row another automatic id. An empty name counts as fixed.
  ASSIGN_OR_RETURN(const std::string rowid_column, FindRowidColumn(connection, insert.table_name));
  if (insert.replaces_row && !has_fixed_value({rowid_column})) return false;
  ASSIGN_OR_RETURN(const auto keys, ListUniqueKeys(connection, insert.table_name));
  return std::ranges::any_of(
      keys, [&](const UniqueKey& key) { return std::ranges::all_of(key, has_fixed_value); });
}

bool HasChildColumn(const std::set<std::string>& columns, const KeyWithAction& key) {
  return std::ranges::find_first_of(columns, key.child_columns) != columns.end();
}

// `trigger` is one that the push can fire.
void DescribeOtherTrigger(const TriggerDefinition& trigger, KeyWithAction& key) {
  const bool has_same_cause =
      trigger.table_name == key.parent_table_name && trigger.event != PushedChange::Kind::kInsert;
  if (has_same_cause ? !trigger.runs_after_change : trigger.table_name == key.child_table_name)
    return;
  for (const WriteStatement& write : trigger.writes) {
    key.has_observing_trigger |= trigger.read_tables.contains(key.child_table_name);
    key.has_competing_trigger |=
        has_same_cause && write.table_name == key.child_table_name &&
        (write.kind == PushedChange::Kind::kDelete || HasChildColumn(write.assigned_columns, key));
  }
}

// Sets the fields of `key` that describe triggers.
Status DescribeKeyTriggers(sqlite3* connection, std::span<const TriggerDefinition> triggers,
                           const PushedWrites& writes, KeyWithAction& key) {
  const std::set<std::string> columns(key.child_columns.begin(), key.child_columns.end());
  for (const TriggerDefinition& trigger : triggers) {
    if (CanFireTrigger(writes, trigger)) DescribeOtherTrigger(trigger, key);
    if (trigger.table_name != key.child_table_name) continue;
    key.child_has_triggers = true;
    if (!trigger.writes.empty() && HasChildColumn(trigger.read_columns, key)) {
      key.reading_triggers.push_back(trigger);
    }
    if (!trigger.MatchesEvent(PushedChange::Kind::kUpdate, columns)) continue;
    for (const WriteStatement& write : trigger.writes) {
      key.fires_update_trigger = true;
      key.is_trigger_idempotent &= write.accumulated_columns.empty();
      if (write.kind != PushedChange::Kind::kInsert) continue;
      ASSIGN_OR_RETURN(const bool is_idempotent, IsInsertIdempotent(connection, write));
      key.is_trigger_idempotent &= is_idempotent;
    }
  }
  return {};
}

Result<bool> WritesOwnRow(sqlite3* connection, const WriteStatement& write) {
  if (write.own_row_column.empty()) return false;
  ASSIGN_OR_RETURN(const auto primary_key, ListPrimaryKeyColumns(connection, write.table_name));
  return write.own_row_column == "rowid" || primary_key == std::vector{write.own_row_column};
}

}  // namespace

PushedWrites ListPushedWrites(std::span<const BoundStatement> changes) {
  PushedWrites pushed;
  std::set<std::string_view> visited_sql;
  for (const BoundStatement& change : changes) {
    if (!visited_sql.insert(change.sql).second) continue;
    if (SqlTokenizer(change.sql).PeekToken().MatchesAny({"CREATE", "ALTER", "DROP"})) continue;
    AddWrite(ParseWriteStatement(change.sql), pushed);
  }
  return pushed;
}

Result<std::vector<TriggerConflict>> ListTriggerConflicts(
    sqlite3* connection, std::span<const TriggerDefinition> triggers, const PushedWrites& pushed) {
  std::vector<TriggerConflict> conflicts;
  for (const TriggerDefinition& trigger : triggers) {
    for (const WriteStatement& write : trigger.writes) {
      TriggerConflict conflict{&trigger, &write};
      const bool inserts_too = write.kind == PushedChange::Kind::kInsert &&
                               pushed.inserted_tables.contains(write.table_name);
      if (inserts_too) {
        ASSIGN_OR_RETURN(const bool is_idempotent, IsInsertIdempotent(connection, write));
        if (!is_idempotent) {
          conflict.has_pushed_cause = CanFireTrigger(pushed, trigger);
          conflicts.push_back(std::move(conflict));
          continue;
        }
      }
      for (const auto& [name, expression] : write.accumulated_columns) {
        // The client sends the update of an upsert as an insert.
        if (inserts_too || UpdatesColumn(pushed, write.table_name, name)) {
          conflict.column_names.push_back(name);
        }
      }
      if (conflict.column_names.empty()) continue;
      ASSIGN_OR_RETURN(conflict.writes_own_row, WritesOwnRow(connection, write));
      conflicts.push_back(std::move(conflict));
    }
  }
  return conflicts;
}

Result<std::vector<KeyWithAction>> ListKeysWithActions(sqlite3* connection,
                                                       std::span<const TriggerDefinition> triggers,
                                                       const PushedWrites& pushed) {
  ASSIGN_OR_RETURN(const auto declared_keys, ListDeclaredForeignKeys(connection));
  PushedWrites writes = pushed;
  for (PushedWrites previous; previous != writes;) {
    previous = writes;
    AddIndirectWrites(triggers, declared_keys, writes);
  }
  std::vector<KeyWithAction> keys;
  for (const DeclaredForeignKey& declared : declared_keys) {
    if (CanDeleteChild(declared, writes)) keys.push_back(declared.key);
    if (CanUpdateChild(declared, writes)) keys.emplace_back(declared.key).deletes_child = false;
  }
  for (KeyWithAction& key : keys) {
    RETURN_IF_ERROR(DescribeKeyTriggers(connection, triggers, writes, key));
  }
  return keys;
}

Result<std::vector<std::string>> ListPrimaryKeyColumns(sqlite3* connection,
                                                       const std::string& table_name) {
  return QueryFirstColumn(
      connection,
      FormatSql("SELECT lower(name) FROM pragma_table_info(%Q, 'main') WHERE pk ORDER BY pk",
                table_name.c_str()));
}

Result<std::set<std::string>> ListTimestampColumns(sqlite3* connection,
                                                   std::span<const TriggerDefinition> triggers,
                                                   const std::string& table_name) {
  std::set<std::string> names;
  bool has_insert = false;
  for (const TriggerDefinition& trigger : triggers) {
    for (const WriteStatement& write : trigger.writes) {
      if (write.table_name != table_name) continue;
      names.insert(write.timestamp_columns.begin(), write.timestamp_columns.end());
      has_insert |= write.kind == PushedChange::Kind::kInsert;
      if (write.timestamp_value_indexes.empty()) continue;
      ASSIGN_OR_RETURN(const auto columns, ListInsertedColumns(connection, write));
      for (const size_t index : write.timestamp_value_indexes) {
        if (index < columns.size()) names.insert(columns[index]);
      }
    }
  }
  if (!has_insert) return names;
  const std::string sql = FormatSql(
      "SELECT lower(name), dflt_value FROM pragma_table_info(%Q, 'main') WHERE dflt_value NOTNULL",
      table_name.c_str());
  RETURN_IF_ERROR(VisitQueryRows(connection, sql, [&](sqlite3_stmt* row) {
    if (IsClockExpression(GetColumnString(row, 1))) names.insert(GetColumnString(row, 0));
    return Status();
  }));
  return names;
}

Result<std::string> FindRowidColumn(sqlite3* connection, const std::string& table_name) {
  const std::string sql = FormatSql(
      "SELECT lower(name) FROM pragma_table_info(%Q, 'main') WHERE pk AND NOT EXISTS "
      "(SELECT 1 FROM pragma_index_list(%Q, 'main') WHERE origin = 'pk')",
      table_name.c_str(), table_name.c_str());
  ASSIGN_OR_RETURN(const auto names, QueryFirstColumn(connection, sql));
  return names.empty() ? "" : names.front();
}

Result<std::vector<UniqueKey>> ListUniqueKeys(sqlite3* connection, const std::string& table_name) {
  std::vector<UniqueKey> keys;
  ASSIGN_OR_RETURN(std::string rowid_column, FindRowidColumn(connection, table_name));
  if (!rowid_column.empty()) keys.push_back({{std::move(rowid_column), "BINARY"}});
  const std::string sql = FormatSql(
      R"(SELECT c.seqno, (SELECT lower(name) FROM pragma_table_info(%Q, 'main') WHERE name = c.name),
           c.coll
         FROM pragma_index_list(%Q, 'main') AS i, pragma_index_xinfo(i.name, 'main') AS c
         WHERE i."unique" AND c.key ORDER BY i.seq, c.seqno)",
      table_name.c_str(), table_name.c_str());
  RETURN_IF_ERROR(VisitQueryRows(connection, sql, [&](sqlite3_stmt* row) {
    if (keys.empty() || sqlite3_column_int(row, 0) == 0) keys.emplace_back();
    keys.back().push_back({GetColumnString(row, 1), GetColumnString(row, 2)});
    return Status();
  }));
  return keys;
}

}  // namespace coldpage
