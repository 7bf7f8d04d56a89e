#include "execution/kept_rows.h"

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

void KeptRows::AddTables(const QualifiedTableName& parent,
                         const std::set<std::string>& written_names) {
  for (const std::string& name : written_names) {
    if (name != parent.table_name && !name.starts_with("sqlite_")) tables_[name] = {parent};
  }
}

void KeptRows::RecordRename(const std::string& old_name, const std::string& new_name) {
  if (const auto entry = tables_.find(old_name); entry != tables_.end()) {
    tables_[new_name] = entry->second;
  }
}

void KeptRows::RecordRollback() {
  for (auto& [name, table] : tables_) table.was_empty = false;
}

Status KeptRows::CheckWrite(sqlite3* connection, const std::set<std::string>& written_names) {
  for (auto& [name, table] : tables_) {
    if (table.was_empty || !written_names.contains(name)) continue;
    ASSIGN_OR_RETURN(const bool has_rows, HasRows(connection, {table.parent.schema_name, name}));
    if (has_rows) {
      return MakeKeptRowsError(table.parent, name,
                               "the same transaction or script cannot insert or update its rows");
    }
    table.was_empty = true;
  }
  return {};
}

Result<std::string> KeptRows::FindCopy(sqlite3* connection, const std::string& table_name) const {
  const QualifiedTableName& parent = tables_.at(table_name).parent;
  const QualifiedTableName table{parent.schema_name, table_name};
  for (const std::string& schema_name : std::set<std::string>{table.schema_name, "temp"}) {
    if (sqlite3_db_readonly(connection, schema_name.c_str()) == -1) continue;  // It is not open.
    ASSIGN_OR_RETURN(const auto names, ListTableNames(connection, schema_name));
    for (const std::string& name : names) {
      const QualifiedTableName other{schema_name, ConvertToLowerCase(name)};
      // In SQLite, those tables would not have preserved the rows either.
      if (other.table_name == parent.table_name || tables_.contains(other.table_name)) continue;
      ASSIGN_OR_RETURN(const bool is_copy,
                       IsCopyOfTable(connection, other, table, /*needs_all_columns=*/true));
      if (is_copy) return name;
    }
  }
  return std::string();
}

Status KeptRows::CheckCommit(sqlite3* connection, std::string_view remaining_sql) {
  if (tables_.empty()) return {};
  std::set<std::string> written_names;
  while (HasStatement(remaining_sql)) {
    const SqlTokenizer tokenizer(ConsumeStatement(remaining_sql).text);
    if (!tokenizer.PeekToken().Matches("DELETE")) {
      written_names.insert(ReadRowChangeTarget(tokenizer).name);
    }
  }
  RETURN_IF_ERROR(CheckWrite(connection, written_names));
  for (const auto& [name, table] : tables_) {
    ASSIGN_OR_RETURN(const bool has_rows, HasRows(connection, {table.parent.schema_name, name}));
    if (table.was_empty || !has_rows) continue;
    ASSIGN_OR_RETURN(const std::string copy_name, FindCopy(connection, name));
    if (copy_name.empty()) continue;
    return MakeKeptRowsError(table.parent, name,
                             fmt::format("restoring its copy {} would duplicate them", copy_name));
  }
  return {};
}

}  // namespace coldpage
