#include "execution/kept_rows.h"

#include "execution/orphan_check.h"
#include "sql/analysis.h"
#include "sql/statement_target.h"

namespace coldpage {
namespace {

Status MakeKeptRowsError(const QualifiedTableName& parent, std::string_view table_name,
                         std::string_view conflict) {
  return MakeError(StatusCode::kAlreadyExists,
                   "unlike in SQLite, DROP TABLE {} runs no ON DELETE action and keeps the rows of "
                   "table {}, so {}",
                   parent.table_name, table_name, conflict);
}

}  // namespace

Status KeptRows::AddTables(sqlite3* connection, const QualifiedTableName& parent,
                           bool was_turned_off) {
  ASSIGN_OR_RETURN(const auto names, ListCascadeTargets(connection, parent));
  for (const std::string& name : names) tables_[name] = {parent, was_turned_off};
  return {};
}

void KeptRows::RecordRename(const std::string& old_name, const std::string& new_name) {
  if (const auto entry = tables_.find(old_name); entry != tables_.end()) {
    tables_[new_name] = entry->second;
  }
}

void KeptRows::RecordRollback() {
  for (auto& [name, table] : tables_) table.allows_inserts = false;
}

Status KeptRows::CheckInsert(sqlite3* connection, const std::set<std::string>& target_names) {
  for (auto& [name, table] : tables_) {
    if (table.allows_inserts || !target_names.contains(name)) continue;
    RETURN_IF_ERROR(CheckHasNoCopy(connection, name));
    ASSIGN_OR_RETURN(const bool has_rows, HasRows(connection, {table.parent.schema_name, name}));
    if (has_rows && !table.was_turned_off) {
      return MakeKeptRowsError(table.parent, name,
                               "the same transaction or script cannot insert into it");
    }
    table.allows_inserts = true;
  }
  return {};
}

Status KeptRows::CheckHasNoCopy(sqlite3* connection, const std::string& table_name) const {
  const QualifiedTableName& parent = tables_.at(table_name).parent;
  const QualifiedTableName table{parent.schema_name, table_name};
  ASSIGN_OR_RETURN(const bool has_rows, HasRows(connection, table));
  if (!has_rows) return {};
  for (const std::string& schema_name : std::set<std::string>{table.schema_name, "temp"}) {
    if (sqlite3_db_readonly(connection, schema_name.c_str()) == -1) continue;  // It is not open.
    ASSIGN_OR_RETURN(const auto names, ListTableNames(connection, schema_name));
    for (const std::string& name : names) {
      const QualifiedTableName other{schema_name, ConvertToLowerCase(name)};
      // In SQLite, those tables would not have preserved the rows either.
      if (other.table_name == parent.table_name || tables_.contains(other.table_name)) continue;
      ASSIGN_OR_RETURN(const bool is_copy,
                       IsCopyOfTable(connection, other, table, /*needs_all_columns=*/true));
      if (!is_copy) continue;
      return MakeKeptRowsError(parent, table_name,
                               fmt::format("restoring its copy {} would duplicate them", name));
    }
  }
  return {};
}

Status KeptRows::CheckCommit(sqlite3* connection, std::string_view remaining_sql) {
  if (tables_.empty()) return {};
  std::set<std::string> target_names;
  while (HasStatement(remaining_sql)) {
    const SqlTokenizer tokenizer(ConsumeStatement(remaining_sql).text);
    if (!tokenizer.PeekToken().MatchesAny({"DELETE", "UPDATE"})) {
      target_names.insert(ReadRowChangeTarget(tokenizer).name);
    }
  }
  RETURN_IF_ERROR(CheckInsert(connection, target_names));
  for (const auto& [name, table] : tables_) {
    if (table.allows_inserts || table.was_turned_off) continue;
    RETURN_IF_ERROR(CheckHasNoCopy(connection, name));
  }
  return {};
}

}  // namespace coldpage
