#include "execution/kept_rows.h"

#include "execution/orphan_check.h"
#include "sql/analysis.h"
#include "sql/statement_target.h"

namespace coldpage {
namespace {

Status MakeKeptRowsError(const QualifiedTableName& parent, std::string_view table_name,
                         std::string_view conflict, std::string_view remedy) {
  return MakeError(
      StatusCode::kAlreadyExists,
      "unlike in SQLite, DROP TABLE {0} runs no ON DELETE action and keeps the rows of "
      "table {1}, {2}; to run the actions, add DELETE FROM {0} before DROP TABLE; to "
      "keep the rows, {3}",
      parent.table_name, table_name, conflict, remedy);
}

Status MakeMissingPragmaError(const QualifiedTableName& parent, std::string_view table_name) {
  return MakeKeptRowsError(
      parent, table_name, "but the SQL has not turned foreign keys off",
      "add PRAGMA foreign_keys=OFF before DROP TABLE, in the same transaction or script");
}

Status MakeCopyError(const QualifiedTableName& parent, std::string_view table_name,
                     std::string_view copy_name) {
  return MakeKeptRowsError(
      parent, table_name, fmt::format("so restoring its copy {} would duplicate them", copy_name),
      "remove that restoration, and drop the copy or add a column to it before DROP TABLE");
}

// Returns the schema of `table`, and "temp" if that is open.
std::set<std::string> ListSourceSchemas(sqlite3* connection, const QualifiedTableName& table) {
  if (sqlite3_db_readonly(connection, "temp") == -1) return {table.schema_name};
  return {table.schema_name, "temp"};
}

// Returns the values of the pragma's column 1, in lower case.
Result<std::set<std::string>> QueryTablePragma(sqlite3* connection, std::string_view pragma_name,
                                               const QualifiedTableName& table) {
  std::set<std::string> values;
  const std::string sql = fmt::format("PRAGMA {}.{}({})", QuoteIdentifier(table.schema_name),
                                      pragma_name, QuoteIdentifier(table.table_name));
  RETURN_IF_ERROR(VisitQueryRows(connection, sql, [&](sqlite3_stmt* row) {
    values.insert(ConvertToLowerCase(GetColumnString(row, 1)));
    return Status();
  }));
  return values;
}

Result<std::set<std::string>> ListSourceViews(sqlite3* connection,
                                              const QualifiedTableName& parent) {
  std::set<std::string> names;
  for (const std::string& schema_name : ListSourceSchemas(connection, parent)) {
    ASSIGN_OR_RETURN(
        const auto view_names,
        QueryFirstColumn(connection,
                         fmt::format("SELECT name FROM {}.sqlite_schema WHERE type = 'view'",
                                     QuoteIdentifier(schema_name))));
    for (const std::string& name : view_names) names.insert(ConvertToLowerCase(name));
  }
  return names;
}

// Refuses an insert `sql` that names one of `copy_names`, or a view, which can read any copy.
Status CheckNamesNoCopy(sqlite3* connection, const QualifiedTableName& parent,
                        std::string_view table_name, const std::set<std::string>& copy_names,
                        std::string_view sql) {
  ASSIGN_OR_RETURN(const auto view_names, ListSourceViews(connection, parent));
  SqlTokenizer tokenizer(sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (!token.IsName()) continue;
    const std::string source_name = ConvertToLowerCase(token.GetUnquotedText());
    if (copy_names.contains(source_name) || view_names.contains(source_name)) {
      return MakeCopyError(parent, table_name, source_name);
    }
  }
  return {};
}

}  // namespace

Status KeptRows::AddTables(sqlite3* connection, const QualifiedTableName& parent,
                           bool was_turned_off) {
  ASSIGN_OR_RETURN(const auto names, ListCascadeTargets(connection, parent));
  for (const std::string& name : names) {
    Table& table = tables_[name];
    table.parent = parent;
    table.was_turned_off = was_turned_off;
    table.was_emptied = table.was_searched_at_insert = false;
  }
  return was_turned_off && !names.empty() ? RecordCopies(connection, parent, names) : Status();
}

Status KeptRows::RecordCopies(sqlite3* connection, const QualifiedTableName& parent,
                              const std::set<std::string>& table_names) {
  std::vector<std::pair<QualifiedTableName, std::set<std::string>>> columns_by_candidate;
  for (const std::string& schema_name : ListSourceSchemas(connection, parent)) {
    ASSIGN_OR_RETURN(const auto names, ListTableNames(connection, schema_name));
    for (const std::string& name : names) {
      const QualifiedTableName candidate{schema_name, ConvertToLowerCase(name)};
      // In SQLite, those tables would not have preserved the rows either.
      if (candidate.table_name == parent.table_name || tables_.contains(candidate.table_name)) {
        continue;
      }
      if (candidate.table_name == GetDrizzleCopyName(parent).table_name) continue;
      ASSIGN_OR_RETURN(auto columns, QueryTablePragma(connection, "table_info", candidate));
      columns_by_candidate.emplace_back(candidate, std::move(columns));
    }
  }
  for (const std::string& name : table_names) {
    const QualifiedTableName table{parent.schema_name, name};
    ASSIGN_OR_RETURN(const auto columns, QueryTablePragma(connection, "table_info", table));
    for (const auto& [candidate, candidate_columns] : columns_by_candidate) {
      if (!std::ranges::includes(candidate_columns, columns)) continue;
      ASSIGN_OR_RETURN(const bool has_rows, HasRows(connection, table));
      if (!has_rows) break;
      ASSIGN_OR_RETURN(const bool is_copy,
                       IsCopyOfTable(connection, candidate, table, /*needs_all_columns=*/true));
      if (!is_copy) continue;
      tables_[name].copy_names.insert(candidate.table_name);
      ASSIGN_OR_RETURN(const auto all_columns, QueryTablePragma(connection, "table_xinfo", table));
      ASSIGN_OR_RETURN(const auto keys,
                       QueryTablePragma(connection, "foreign_key_list", candidate));
      if (keys.empty() && std::ranges::includes(all_columns, candidate_columns)) {
        tables_[name].backup_names.insert(candidate.table_name);
      }
    }
  }
  return {};
}

std::set<std::string> KeptRows::SelectExistingCopies(sqlite3* connection,
                                                     const QualifiedTableName& parent,
                                                     std::set<std::string> names) const {
  std::erase_if(names, [&](const std::string& name) {
    if (name == parent.table_name || tables_.contains(name)) return true;
    return !HasTable(connection, {parent.schema_name, name}) &&
           !HasTable(connection, {"temp", name});
  });
  return names;
}

void KeptRows::RecordRename(const std::string& old_name, const std::string& new_name) {
  if (const auto entry = tables_.find(old_name); entry != tables_.end()) {
    tables_[new_name] = entry->second;
  }
  for (auto& [name, table] : tables_) {
    if (table.copy_names.contains(old_name)) table.copy_names.insert(new_name);
    if (table.backup_names.contains(old_name)) table.backup_names.insert(new_name);
  }
}

void KeptRows::RecordRollback() {
  for (auto& [name, table] : tables_) table.was_emptied = table.was_searched_at_insert = false;
}

Status KeptRows::CheckInsert(sqlite3* connection, const std::set<std::string>& target_names,
                             const std::set<std::string>& trigger_target_names,
                             std::string_view sql) {
  for (auto& [name, table] : tables_) {
    if (!target_names.contains(name) || table.was_emptied) continue;
    ASSIGN_OR_RETURN(const bool has_rows, HasRows(connection, {table.parent.schema_name, name}));
    table.was_emptied = !has_rows;
    if (!has_rows) continue;
    if (!table.was_turned_off) return MakeMissingPragmaError(table.parent, name);
    if (!table.was_searched_at_insert) {
      const bool had_backup = !table.backup_names.empty();
      RETURN_IF_ERROR(RecordCopies(connection, table.parent, {name}));
      // A later table can preserve the rows across DROP TABLE only by way of an earlier backup.
      if (!had_backup) table.backup_names.clear();
    }
    const auto copy_names = SelectExistingCopies(connection, table.parent, table.copy_names);
    if (!copy_names.empty()) {
      if (trigger_target_names.contains(name)) {
        return MakeCopyError(table.parent, name, *copy_names.begin());
      }
      RETURN_IF_ERROR(CheckNamesNoCopy(connection, table.parent, name, copy_names, sql));
    }
    table.was_searched_at_insert = true;
  }
  return {};
}

Status KeptRows::CheckHasNoCopy() const {
  for (const auto& [name, table] : tables_) {
    if (table.copy_names.empty()) continue;
    return MakeKeptRowsError(
        table.parent, name,
        fmt::format("so restoring its copy {} would duplicate them", *table.copy_names.begin()),
        fmt::format("remove that restoration, drop table {}, and send the rebuild in one "
                    "transaction with PRAGMA foreign_keys=OFF (with drizzle-kit, use generate and "
                    "migrate instead of push)",
                    GetDrizzleCopyName(table.parent).table_name));
  }
  return {};
}

Status KeptRows::CheckCommit(sqlite3* connection, std::string_view remaining_sql) {
  if (tables_.empty()) return {};
  for (const auto& [name, table] : tables_) {
    const auto backup_names = SelectExistingCopies(connection, table.parent, table.backup_names);
    if (table.was_emptied || (table.was_turned_off && backup_names.empty())) continue;
    ASSIGN_OR_RETURN(const bool has_rows, HasRows(connection, {table.parent.schema_name, name}));
    if (!has_rows) continue;
    return table.was_turned_off ? MakeCopyError(table.parent, name, *backup_names.begin())
                                : MakeMissingPragmaError(table.parent, name);
  }
  while (HasStatement(remaining_sql)) {
    const std::string_view sql = ConsumeStatement(remaining_sql).text;
    const SqlTokenizer tokenizer(sql);
    if (tokenizer.PeekToken().MatchesAny({"DELETE", "UPDATE"})) continue;
    RETURN_IF_ERROR(CheckInsert(connection, {ReadRowChangeTarget(tokenizer).name},
                                /*trigger_target_names=*/{}, sql));
  }
  return {};
}

}  // namespace coldpage
