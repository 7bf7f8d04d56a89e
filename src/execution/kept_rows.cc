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

Status MakeCopyError(const QualifiedTableName& parent, std::string_view table_name,
                     std::string_view copy_name) {
  return MakeKeptRowsError(parent, table_name,
                           fmt::format("restoring its copy {} would duplicate them", copy_name));
}

// Returns the schema of `table`, and "temp" if that is open.
std::set<std::string> ListSourceSchemas(sqlite3* connection, const QualifiedTableName& table) {
  if (sqlite3_db_readonly(connection, "temp") == -1) return {table.schema_name};
  return {table.schema_name, "temp"};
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
  for (auto& [name, table] : tables_) table.source_names.reset();
}

Status KeptRows::CheckInsert(sqlite3* connection, const std::set<std::string>& target_names,
                             const std::set<std::string>& trigger_target_names,
                             std::string_view sql) {
  for (auto& [name, table] : tables_) {
    if (!target_names.contains(name) || (table.source_names && table.source_names->empty())) {
      continue;
    }
    ASSIGN_OR_RETURN(const bool has_rows, HasRows(connection, {table.parent.schema_name, name}));
    if (!has_rows) {
      table.source_names.emplace();
      continue;
    }
    if (!table.was_turned_off) {
      RETURN_IF_ERROR(CheckHasNoCopy(connection, name));
      return MakeKeptRowsError(table.parent, name,
                               "the same transaction or script cannot insert into it");
    }
    if (!table.source_names) {
      ASSIGN_OR_RETURN(table.source_names, ListCopiesAndViews(connection, name));
    }
    if (trigger_target_names.contains(name) && !table.source_names->empty()) {
      return MakeKeptRowsError(table.parent, name,
                               "no trigger can insert into it while another table is its copy");
    }
    SqlTokenizer tokenizer(sql);
    while (const SqlToken token = tokenizer.ReadToken()) {
      if (!token.IsName()) continue;
      const std::string source_name = ConvertToLowerCase(token.GetUnquotedText());
      if (table.source_names->contains(source_name)) {
        return MakeCopyError(table.parent, name, source_name);
      }
    }
  }
  return {};
}

Result<std::set<std::string>> KeptRows::ListCopies(sqlite3* connection,
                                                   const std::string& table_name) const {
  const QualifiedTableName& parent = tables_.at(table_name).parent;
  const QualifiedTableName table{parent.schema_name, table_name};
  std::set<std::string> copy_names;
  ASSIGN_OR_RETURN(const bool has_rows, HasRows(connection, table));
  if (!has_rows) return copy_names;
  for (const std::string& schema_name : ListSourceSchemas(connection, table)) {
    ASSIGN_OR_RETURN(const auto names, ListTableNames(connection, schema_name));
    for (const std::string& name : names) {
      const QualifiedTableName other{schema_name, ConvertToLowerCase(name)};
      // In SQLite, those tables would not have preserved the rows either.
      if (other.table_name == parent.table_name || tables_.contains(other.table_name)) continue;
      ASSIGN_OR_RETURN(const bool is_copy,
                       IsCopyOfTable(connection, other, table, /*needs_all_columns=*/true));
      if (is_copy) copy_names.insert(other.table_name);
    }
  }
  return copy_names;
}

Result<std::set<std::string>> KeptRows::ListCopiesAndViews(sqlite3* connection,
                                                           const std::string& table_name) const {
  ASSIGN_OR_RETURN(auto names, ListCopies(connection, table_name));
  if (names.empty()) return names;
  for (const std::string& schema : ListSourceSchemas(connection, tables_.at(table_name).parent)) {
    ASSIGN_OR_RETURN(
        const auto view_names,
        QueryFirstColumn(connection,
                         fmt::format("SELECT name FROM {}.sqlite_schema WHERE type = 'view'",
                                     QuoteIdentifier(schema))));
    for (const std::string& name : view_names) names.insert(ConvertToLowerCase(name));
  }
  return names;
}

Status KeptRows::CheckHasNoCopy(sqlite3* connection, const std::string& table_name) const {
  ASSIGN_OR_RETURN(const auto names, ListCopies(connection, table_name));
  if (names.empty()) return {};
  return MakeCopyError(tables_.at(table_name).parent, table_name, *names.begin());
}

Status KeptRows::CheckCommit(sqlite3* connection, std::string_view remaining_sql) {
  if (tables_.empty()) return {};
  while (HasStatement(remaining_sql)) {
    const std::string_view sql = ConsumeStatement(remaining_sql).text;
    const SqlTokenizer tokenizer(sql);
    if (tokenizer.PeekToken().MatchesAny({"DELETE", "UPDATE"})) continue;
    RETURN_IF_ERROR(CheckInsert(connection, {ReadRowChangeTarget(tokenizer).name},
                                /*trigger_target_names=*/{}, sql));
  }
  for (const auto& [name, table] : tables_) {
    if (table.source_names || table.was_turned_off) continue;
    RETURN_IF_ERROR(CheckHasNoCopy(connection, name));
  }
  return {};
}

}  // namespace coldpage
