#include "server/query/deferred_key_actions.h"

#include "execution/table_queries.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

constexpr int kMaxActionDepth = 1000;  // SQLite's own limit.

// One row for each column of each key that has an action.
constexpr const char* kListKeyColumnsSql = R"(
  SELECT k.seq, lower(k."table"), lower(t.name), k.on_delete, k.on_update, k."from",
    coalesce(k."to", (SELECT name FROM pragma_table_info(k."table", 'main') WHERE pk = k.seq + 1)),
    coalesce((SELECT dflt_value FROM pragma_table_info(t.name, 'main') WHERE name = k."from"), 'NULL')
  FROM main.sqlite_schema AS t, pragma_foreign_key_list(t.name, 'main') AS k
  WHERE t.type = 'table' AND t.sql LIKE '%REFERENCES%'
    AND (k.on_delete NOT IN ('NO ACTION', 'RESTRICT') OR k.on_update NOT IN ('NO ACTION', 'RESTRICT'))
  ORDER BY t.name, k.id, k.seq)";

bool HasUnresolvedKeys(sqlite3* connection) {
  int has_violations = 0;
  int maximum = 0;
  sqlite3_db_status(connection, SQLITE_DBSTATUS_DEFERRED_FKS, &has_violations, &maximum, 0);
  return has_violations != 0;
}

}  // namespace

struct DeferredKeyActions::ForeignKey {
  struct Column {
    std::string child_name;  // Both names are quoted.
    std::string parent_name;
    std::string default_sql;
  };

  // Formats each column with the fields {child}, {parent}, {default} and {index}.
  std::string JoinColumns(std::string_view pattern, std::string_view separator = ", ") const {
    std::string sql;
    for (size_t index = 0; index < columns.size(); ++index) {
      if (index != 0) sql += separator;
      sql += fmt::format(fmt::runtime(pattern), fmt::arg("child", columns[index].child_name),
                         fmt::arg("parent", columns[index].parent_name),
                         fmt::arg("default", columns[index].default_sql), fmt::arg("index", index));
    }
    return sql;
  }

  std::string parent_table_name;
  std::string child_table_name;
  std::string delete_action;
  std::string update_action;
  std::vector<Column> columns;
};

Result<std::multimap<std::string, DeferredKeyActions::ForeignKey>>
DeferredKeyActions::ListKeysWithActions(sqlite3* connection) {
  std::multimap<std::string, ForeignKey> keys;  // By the parent's name.
  auto key = keys.end();
  RETURN_IF_ERROR(VisitQueryRows(connection, kListKeyColumnsSql, [&](sqlite3_stmt* row) {
    if (sqlite3_column_int(row, 0) == 0) {
      key = keys.emplace(GetColumnString(row, 1),
                         ForeignKey{GetColumnString(row, 1), GetColumnString(row, 2),
                                    GetColumnString(row, 3), GetColumnString(row, 4)});
    }
    key->second.columns.push_back({QuoteIdentifier(GetColumnString(row, 5)),
                                   QuoteIdentifier(GetColumnString(row, 6)),
                                   GetColumnString(row, 7)});
    return Status();
  }));
  return keys;
}

Status DeferredKeyActions::WatchParentKeys(sqlite3* connection, const PushEffects& effects) {
  std::vector<std::string> table_names;
  for (const auto& [name, table] : effects) {
    if (table.events.contains("update") || table.events.contains("delete")) {
      table_names.push_back(name);
    }
  }
  if (table_names.empty()) return {};
  ASSIGN_OR_RETURN(auto keys, ListKeysWithActions(connection));
  while (!table_names.empty()) {
    const std::string name = std::move(table_names.back());
    table_names.pop_back();
    if (!HasTable(connection, {"main", name})) continue;
    while (const auto node = keys.extract(name)) {
      RETURN_IF_ERROR(WatchParentKey(connection, node.mapped(), /*is_delete=*/true));
      RETURN_IF_ERROR(WatchParentKey(connection, node.mapped(), /*is_delete=*/false));
      table_names.push_back(node.mapped().child_table_name);
    }
  }
  return {};
}

Status DeferredKeyActions::WatchParentKey(sqlite3* connection, const ForeignKey& key,
                                          bool is_delete) {
  const std::string& action = is_delete ? key.delete_action : key.update_action;
  if (action == "NO ACTION" || action == "RESTRICT") return {};
  const std::string keys_name = fmt::format("coldpage_keys_{}", action_statements_.size());
  const std::string parent = "main." + QuoteIdentifier(key.parent_table_name);
  const std::string child = "main." + QuoteIdentifier(key.child_table_name) + " AS c";
  RETURN_IF_ERROR(QueryFirstColumn(
      connection,
      fmt::format("CREATE TEMP TABLE {}({}, PRIMARY KEY({}))", keys_name,
                  key.JoinColumns("old_{index}, new_{index}"), key.JoinColumns("old_{index}"))));
  // A conflict clause of the firing statement would replace that of a REPLACE.
  RETURN_IF_ERROR(QueryFirstColumn(
      connection,
      fmt::format("CREATE TEMP TRIGGER {0}_trigger AFTER {1} ON {2} BEGIN INSERT INTO {0} VALUES "
                  "({3}) ON CONFLICT DO UPDATE SET {4}; END",
                  keys_name, is_delete ? "DELETE" : "UPDATE OF " + key.JoinColumns("{parent}"),
                  parent,
                  key.JoinColumns(is_delete ? "old.{parent}, NULL" : "old.{parent}, new.{parent}"),
                  key.JoinColumns("new_{index} = excluded.new_{index}"))));

  std::string assignments = key.JoinColumns("{child} = NULL");
  if (action == "SET DEFAULT") assignments = key.JoinColumns("{child} = ({default})");
  if (action == "CASCADE") {
    assignments = fmt::format("({}) = (SELECT {} FROM temp.{} AS k WHERE {})",
                              key.JoinColumns("{child}"), key.JoinColumns("k.new_{index}"),
                              keys_name, key.JoinColumns("c.{child} = k.old_{index}", " AND "));
  }
  // SQLite compares a child's value with the affinity and collation of its parent's column.
  action_statements_.push_back(fmt::format(
      "{} WHERE ({}) IN (SELECT {} FROM temp.{}) AND NOT EXISTS (SELECT 1 FROM {} AS p WHERE {})",
      is_delete && action == "CASCADE" ? "DELETE FROM " + child
                                       : fmt::format("UPDATE {} SET {}", child, assignments),
      key.JoinColumns("c.{child}"), key.JoinColumns("old_{index}"), keys_name, parent,
      key.JoinColumns("p.{parent} = +c.{child}", " AND ")));
  return {};
}

Status DeferredKeyActions::RunActions(sqlite3* connection) const {
  bool has_changes = true;
  for (int depth = 0; has_changes && depth < kMaxActionDepth; ++depth) {
    has_changes = false;
    for (const std::string& sql : action_statements_) {
      if (!HasUnresolvedKeys(connection)) return {};
      RETURN_IF_ERROR(QueryFirstColumn(connection, sql));
      has_changes |= sqlite3_changes(connection) != 0;
    }
  }
  return {};
}

}  // namespace coldpage
