#include "server/query/deferred_key_actions.h"

#include "execution/table_queries.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

constexpr int kMaxActionDepth = 1000;  // SQLite's own limit.

bool HasUnresolvedKeys(sqlite3* connection) {
  int has_violations = 0;
  int maximum = 0;
  sqlite3_db_status(connection, SQLITE_DBSTATUS_DEFERRED_FKS, &has_violations, &maximum, 0);
  return has_violations != 0;
}

// Formats each column of `key` with the fields {child}, {parent}, {default} and {index}.
std::string JoinKeyColumns(const KeyWithAction& key, std::string_view pattern,
                           std::string_view separator = ", ") {
  std::string sql;
  for (size_t index = 0; index < key.columns.size(); ++index) {
    const KeyWithAction::Column& column = key.columns[index];
    if (index != 0) sql += separator;
    sql += fmt::format(fmt::runtime(pattern), fmt::arg("child", QuoteIdentifier(column.child_name)),
                       fmt::arg("parent", QuoteIdentifier(column.parent_name)),
                       fmt::arg("default", column.default_sql), fmt::arg("index", index));
  }
  return sql;
}

// The table `log_name` has the last removal of each parent key.
std::string MakeKeyTriggerSql(const KeyWithAction& key, const std::string& log_name,
                              bool is_delete) {
  // A conflict clause of the firing statement would override that of a REPLACE.
  return fmt::format(
      "CREATE TEMP TRIGGER {0}_{1:d} AFTER {2} ON main.{3} BEGIN INSERT INTO {0} VALUES ({1:d}, "
      "{4}) ON CONFLICT DO UPDATE SET is_delete = {1:d}, {5}; END",
      log_name, is_delete, is_delete ? "DELETE" : "UPDATE OF " + JoinKeyColumns(key, "{parent}"),
      QuoteIdentifier(key.parent_table_name),
      JoinKeyColumns(key, is_delete ? "old.{parent}, NULL" : "old.{parent}, new.{parent}"),
      JoinKeyColumns(key, "new_{index} = excluded.new_{index}"));
}

std::string MakeKeyActionSql(const KeyWithAction& key, const std::string& log_name,
                             bool is_delete) {
  const std::string& action = is_delete ? key.delete_action : key.update_action;
  const std::string child = "main." + QuoteIdentifier(key.child_table_name) + " AS c";
  std::string assignments = JoinKeyColumns(key, "{child} = NULL");
  if (action == "SET DEFAULT") assignments = JoinKeyColumns(key, "{child} = ({default})");
  if (action == "CASCADE") {
    assignments = fmt::format("({}) = (SELECT {} FROM temp.{} AS k WHERE {})",
                              JoinKeyColumns(key, "{child}"), JoinKeyColumns(key, "k.new_{index}"),
                              log_name, JoinKeyColumns(key, "c.{child} = k.old_{index}", " AND "));
  }
  // SQLite compares a child's value with the affinity and collation of its parent's column.
  return fmt::format(
      "{} WHERE ({}) IN (SELECT {} FROM temp.{} WHERE is_delete = {:d}) AND NOT EXISTS (SELECT 1 "
      "FROM main.{} AS p WHERE {})",
      is_delete && action == "CASCADE" ? "DELETE FROM " + child
                                       : fmt::format("UPDATE {} SET {}", child, assignments),
      JoinKeyColumns(key, "c.{child}"), JoinKeyColumns(key, "old_{index}"), log_name, is_delete,
      QuoteIdentifier(key.parent_table_name),
      JoinKeyColumns(key, "p.{parent} = +c.{child}", " AND "));
}

}  // namespace

Status DeferredKeyActions::WatchParentKeys(sqlite3* connection,
                                           std::span<const KeyWithAction> keys) {
  for (const KeyWithAction& key : keys) {
    if (!HasTable(connection, {"main", key.parent_table_name})) continue;
    const std::string log_name = fmt::format("coldpage_keys_{}", actions_.size());
    RETURN_IF_ERROR(QueryFirstColumn(
        connection, fmt::format("CREATE TEMP TABLE {}(is_delete, {}, PRIMARY KEY({}))", log_name,
                                JoinKeyColumns(key, "old_{index}, new_{index}"),
                                JoinKeyColumns(key, "old_{index}"))));
    for (const bool is_delete : {true, false}) {
      RETURN_IF_ERROR(QueryFirstColumn(connection, MakeKeyTriggerSql(key, log_name, is_delete)));
      if ((is_delete ? key.delete_action : key.update_action).empty()) continue;
      actions_.push_back(
          {fmt::format("SELECT 1 FROM temp.{} WHERE is_delete = {:d} LIMIT 1", log_name, is_delete),
           MakeKeyActionSql(key, log_name, is_delete)});
    }
  }
  return {};
}

Status DeferredKeyActions::RunActions(sqlite3* connection) const {
  bool has_changes = true;
  for (int depth = 0; has_changes && depth < kMaxActionDepth; ++depth) {
    has_changes = false;
    for (const Action& action : actions_) {
      if (!HasUnresolvedKeys(connection)) return {};
      ASSIGN_OR_RETURN(const auto removals, QueryFirstColumn(connection, action.condition_sql));
      if (removals.empty()) continue;
      RETURN_IF_ERROR(QueryFirstColumn(connection, action.sql));
      has_changes |= sqlite3_changes(connection) != 0;
    }
  }
  return {};
}

}  // namespace coldpage
