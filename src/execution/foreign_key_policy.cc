#include "execution/foreign_key_policy.h"

#include "execution/change_counters.h"
#include "sql/analysis.h"
#include "sql/prepare.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

constexpr std::string_view kOrphanRemedy =
    "rebuild the table within one transaction that starts with PRAGMA foreign_keys=OFF, or delete "
    "its rows or drop its child tables first, or run that pragma on the same connection before the "
    "transaction";
constexpr std::string_view kDeferredViolationRemedy =
    "resolve them first, or run PRAGMA foreign_keys=OFF before the transaction";
constexpr std::string_view kDisabledActionsRemedy =
    "a Drizzle migration runs with foreign keys off, as in drizzle-kit, so no ON DELETE or ON "
    "UPDATE "
    "action applies; make the migration delete or update those rows itself";
constexpr std::string_view kCheckedChangeRemedy =
    "this token cannot leave such rows, even with PRAGMA foreign_keys=OFF; delete or update them "
    "in the same transaction";

// Returns whether `status` is OK.
bool RecordCheckResult(const Status& status, const StatementCallbacks& callbacks,
                       std::string_view remedy = kOrphanRemedy) {
  if (status.code() == StatusCode::kPreconditionFailed) {
    callbacks.record_violation(
        fmt::format("FOREIGN KEY constraint failed: {}; {}", status.message(), remedy));
  } else if (status.code() == StatusCode::kAlreadyExists) {
    callbacks.record_violation(status.message());
  } else if (!status.ok()) {
    callbacks.record_sqlite_error();
  }
  return status.ok();
}

// The schema's name is empty if the text has none.
QualifiedTableName ReadQualifiedTableName(SqlTokenizer& tokenizer) {
  std::string name = ConvertToLowerCase(tokenizer.ReadToken().GetUnquotedText());
  if (!tokenizer.SkipToken(".")) return {"", std::move(name)};
  return {std::move(name), ConvertToLowerCase(tokenizer.ReadToken().GetUnquotedText())};
}

struct TableRename {
  std::string old_name;
  std::string new_name;
};

std::optional<TableRename> ParseTableRename(SqlTokenizer tokenizer) {
  if (!tokenizer.SkipToken("ALTER") || !tokenizer.SkipToken("TABLE")) return std::nullopt;
  std::string old_name = ReadQualifiedTableName(tokenizer).table_name;
  if (!tokenizer.SkipToken("RENAME") || !tokenizer.SkipToken("TO")) return std::nullopt;
  return TableRename{std::move(old_name), ReadQualifiedTableName(tokenizer).table_name};
}

// Returns whether drizzle-kit's copy of `table` exists. Its push has no transaction, so this fails
// with kAlreadyExists if DROP TABLE would discard a write that followed the copy.
Result<bool> CheckDrizzleCopy(sqlite3* connection, const QualifiedTableName& table) {
  const QualifiedTableName copy = GetDrizzleCopyName(table);
  // Unlike HasTable, a query reads the current schema.
  ASSIGN_OR_RETURN(auto names, ListTableNames(connection, table.schema_name));
  for (std::string& name : names) name = ConvertToLowerCase(name);
  if (std::ranges::count(names, copy.table_name) == 0 ||
      std::ranges::count(names, table.table_name) == 0) {
    return false;
  }
  ASSIGN_OR_RETURN(const bool has_rows, HasRows(connection, table));
  ASSIGN_OR_RETURN(const bool copy_has_rows, HasRows(connection, copy));
  if (!has_rows && !copy_has_rows) return true;
  ASSIGN_OR_RETURN(const bool is_current,
                   IsCopyOfTable(connection, copy, table, /*needs_all_columns=*/false));
  if (is_current) return true;
  return MakeError(StatusCode::kAlreadyExists,
                   "table {0} has other rows than table {1}, so DROP TABLE {1} could discard "
                   "writes that followed the copy; drop table {0} and repeat the rebuild; if it "
                   "changes values, as a new column type can, send it in one transaction (with "
                   "drizzle-kit, use generate and migrate instead of push)",
                   copy.table_name, table.table_name);
}

// Searches the schemas in SQLite's order. Only the copy of the main schema can be outdated, so a
// table that is not found can only be there.
std::string FindSchemaOfTable(sqlite3* connection, const std::string& table_name) {
  if (HasTable(connection, {"temp", table_name})) return "temp";
  for (int index = 0; const char* schema_name = sqlite3_db_name(connection, index); ++index) {
    if (HasTable(connection, {schema_name, table_name})) return ConvertToLowerCase(schema_name);
  }
  return "main";
}

// The authorizer cannot tell this. It sees no table in a DROP TABLE IF EXISTS that is prepared
// before the connection knows of the table, and is prepared again by its first step.
std::optional<QualifiedTableName> FindDroppedTable(sqlite3* connection, SqlTokenizer tokenizer) {
  if (!tokenizer.SkipToken("DROP") || !tokenizer.SkipToken("TABLE")) return std::nullopt;
  if (tokenizer.SkipToken("IF")) tokenizer.SkipToken("EXISTS");
  QualifiedTableName table = ReadQualifiedTableName(tokenizer);
  if (table.schema_name.empty())
    table.schema_name = FindSchemaOfTable(connection, table.table_name);
  if (sqlite3_db_readonly(connection, table.schema_name.c_str()) == -1)
    return std::nullopt;  // No such schema.
  return table;
}

bool IsRowChange(const SqlToken& keyword) {
  return keyword.MatchesAny({"INSERT", "REPLACE", "UPDATE", "DELETE", "WITH"});
}

bool CanCreateOrphans(SqlTokenizer tokenizer) {
  if (tokenizer.SkipToken("DROP")) return tokenizer.SkipToken("TABLE");
  if (!tokenizer.SkipToken("ALTER")) return IsRowChange(tokenizer.ReadToken());
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.MatchesAny({"REFERENCES", "RENAME"})) return true;
  }
  return false;
}

// Returns whether `statement`, which has failed inside a transaction with the extended result code
// `constraint_code`, has kept its earlier changes by the resolution FAIL.
//
// SQLite does not report the resolution, but sqlite3_changes is zero after every other one. That
// count omits the changes of triggers, so then the instruction that can have halted must tell. If
// one with ABORT has the same code, SQLite has a statement journal and has undone the changes. It
// has none for errors that no such instruction raises, such as the type error of a STRICT table.
// A virtual table can fail with any code, but its write always gives a trigger that journal.
bool HasKeptChanges(sqlite3_stmt* statement, int constraint_code) {
  enum { kOpcode = 1, kResultCode = 2, kResolution = 3, kVirtualTableResolution = 6 };
  constexpr int kFailResolution = 3;  // OE_Fail.
  sqlite3* const connection = sqlite3_db_handle(statement);
  if (constraint_code == SQLITE_OK || sqlite3_get_autocommit(connection) != 0) return false;
  if (sqlite3_changes64(connection) != 0) return true;
  bool has_fail_resolution = false;
  const auto visit_instruction = [&](sqlite3_stmt* row) {
    const auto opcode = GetColumnString(row, kOpcode);
    has_fail_resolution |=
        opcode == "VUpdate" && sqlite3_column_int(row, kVirtualTableResolution) == kFailResolution;
    has_fail_resolution |= opcode.starts_with("Halt") &&
                           sqlite3_column_int(row, kResultCode) == constraint_code &&
                           sqlite3_column_int(row, kResolution) == kFailResolution;
    return Status();
  };
  const std::string sql = fmt::format("EXPLAIN {}", GetExplainableSql(statement));
  return VisitQueryRows(connection, sql, visit_instruction).ok() && has_fail_resolution;
}

}  // namespace

bool HasDeferredViolations(sqlite3* connection) {
  int has_violations = 0;
  int maximum = 0;
  sqlite3_db_status(connection, SQLITE_DBSTATUS_DEFERRED_FKS, &has_violations, &maximum, 0);
  return has_violations != 0;
}

bool DiscardsDeferredViolations(sqlite3* connection, int action, const char* first,
                                const char* second) {
  return action == SQLITE_PRAGMA && second != nullptr &&
         sqlite3_stricmp(first, "defer_foreign_keys") == 0 && !ParsePragmaBoolean(second) &&
         HasDeferredViolations(connection);
}

void ForeignKeyPolicy::SetStreamSetting(sqlite3* connection, ForeignKeySetting setting) {
  using enum ForeignKeySetting;
  connection_ = connection;
  was_turned_off_ = false;
  ClearEndedTransaction();
  SetEnforcement(setting == kDefault ? is_on_by_default_ : setting != kOff);
}

ForeignKeySetting ForeignKeyPolicy::GetStreamSetting() const {
  if (connection_ == nullptr) return ForeignKeySetting::kDefault;
  return is_suspended_ || IsEnforced() ? ForeignKeySetting::kOn : ForeignKeySetting::kOff;
}

ForeignKeySetting ForeignKeyPolicy::GetBatonSetting() const {
  const ForeignKeySetting setting = GetStreamSetting();
  return setting == ForeignKeySetting::kOn && is_on_by_default_ ? ForeignKeySetting::kDefault
                                                                : setting;
}

void ForeignKeyPolicy::DisableActions() {
  are_actions_disabled_ = true;
  SetEnforcement(false);
}

bool ForeignKeyPolicy::IsEnforced() const {
  int is_enforced = 0;
  sqlite3_db_config(connection_, SQLITE_DBCONFIG_ENABLE_FKEY, -1, &is_enforced);
  return is_enforced != 0;
}

// After a change, SQLite prepares every statement again at its next step.
void ForeignKeyPolicy::SetEnforcement(bool is_enforced) {
  sqlite3_db_config(connection_, SQLITE_DBCONFIG_ENABLE_FKEY, is_enforced ? 1 : 0, nullptr);
}

void ForeignKeyPolicy::ClearEndedTransaction() {
  if (sqlite3_get_autocommit(connection_) == 0) return;
  if (std::exchange(is_suspended_, false)) SetEnforcement(true);
  orphan_checks_.clear();
  change_check_.reset();
  kept_rows_ = {};
  is_savepoint_transaction_ = false;
  may_have_new_orphans_ = false;
}

void ForeignKeyPolicy::RunStatement(sqlite3_stmt* statement, const StatementActions& actions,
                                    std::string_view& remaining_sql,
                                    const StatementCallbacks& callbacks) {
  if (connection_ == nullptr) {
    SetStreamSetting(sqlite3_db_handle(statement), ForeignKeySetting::kDefault);
  }
  ClearEndedTransaction();  // The connection can roll back between statements.
  const bool is_autocommit = sqlite3_get_autocommit(connection_) != 0;
  const SqlTokenizer tokenizer = TokenizeFirstStatement(sqlite3_sql(statement));
  const SqlToken keyword = tokenizer.PeekToken();
  is_savepoint_transaction_ |= is_autocommit && keyword.Matches("SAVEPOINT");
  was_turned_off_ |= actions.foreign_keys_value == false;

  if (IsRowChange(keyword) &&
      !RecordCheckResult(
          kept_rows_.CheckInsert(connection_, actions.insert_target_names,
                                 actions.trigger_insert_target_names, sqlite3_sql(statement)),
          callbacks)) {
    return;
  }
  if ((are_actions_disabled_ || !orphan_checks_.empty()) && !IsEnforced() &&
      CanCreateOrphans(tokenizer)) {
    if (!RecordCheckResult(PrepareUnenforcedChange(), callbacks, "delete those rows first")) return;
  } else if (actions.foreign_keys_value.has_value() && !is_autocommit) {
    const Status status = ApplyPragmaInTransaction(*actions.foreign_keys_value);
    if (!RecordCheckResult(status, callbacks, kDeferredViolationRemedy)) return;
  } else if (keyword.MatchesAny({"COMMIT", "END"})) {
    if (!CheckCommit(callbacks, remaining_sql)) return;
  } else if (IsRowChange(keyword)) {
    if (!RecordCheckResult(PrepareRowChange(), callbacks)) return;
  }

  const auto dropped_table = FindDroppedTable(connection_, tokenizer);
  // D1 runs a migration in a transaction too, and ignores its pragma there.
  if (dropped_table && is_transaction_implicit_ && !IsEnforced() &&
      !RecordCheckResult(kept_rows_.AddTables(connection_, *dropped_table, /*was_turned_off=*/true),
                         callbacks)) {
    return;
  }
  if (ChecksUnenforcedChanges() && IsRowChange(keyword) && sqlite3_stmt_readonly(statement) == 0) {
    RunCheckedChange(statement, callbacks);
  } else if (dropped_table && is_autocommit) {
    RunDropInAutocommit(statement, *dropped_table, remaining_sql, callbacks);
  } else if (dropped_table) {
    RunDropInTransaction(statement, *dropped_table, was_turned_off_, callbacks);
  } else if (keyword.Matches("RELEASE") && is_savepoint_transaction_) {
    RunRelease(statement, remaining_sql, callbacks);
  } else if (callbacks.step_statement(statement)) {
    if (keyword.Matches("ROLLBACK")) kept_rows_.RecordRollback();
    if (keyword.Matches("ROLLBACK") && !orphan_checks_.empty()) {
      ClearEndedTransaction();
      std::erase_if(orphan_checks_, [](const auto& entry) { return entry.second.IsRolledBack(); });
      may_have_new_orphans_ = !orphan_checks_.empty();
      if (orphan_checks_.empty()) kept_rows_ = {};
    } else if (const auto rename = ParseTableRename(tokenizer)) {
      for (auto& [schema_name, check] : orphan_checks_) {
        check.RecordRename(rename->old_name, rename->new_name);
      }
      kept_rows_.RecordRename(rename->old_name, rename->new_name);
    }
  }
  ClearEndedTransaction();
}

void ForeignKeyPolicy::EndScript() {
  was_turned_off_ = was_turned_off_ && sqlite3_get_autocommit(connection_) == 0;
}

Status ForeignKeyPolicy::ApplyPragmaInTransaction(bool value) {
  if (are_actions_disabled_) return {};
  if (!is_transaction_implicit_ && GetStreamSetting() == ForeignKeySetting::kOff) return {};
  // Without enforcement, SQLite would not update its count of these violations.
  if (!value && HasDeferredViolations(connection_)) {
    return {StatusCode::kPreconditionFailed,
            "foreign keys cannot be turned off while the transaction has deferred violations"};
  }
  is_suspended_ = !value && !is_transaction_implicit_;
  SetEnforcement(value);
  return {};
}

Status ForeignKeyPolicy::VerifyNoNewOrphans() {
  if (!may_have_new_orphans_) return {};
  for (const auto& [schema_name, check] : orphan_checks_) {
    RETURN_IF_ERROR(check.VerifyNoNewOrphans());
  }
  may_have_new_orphans_ = false;
  return {};
}

Status ForeignKeyPolicy::VerifyCommit(std::string_view remaining_sql) {
  RETURN_IF_ERROR(VerifyNoNewOrphans());
  if (change_check_) RETURN_IF_ERROR(change_check_->VerifyNoNewOrphans());
  return kept_rows_.CheckCommit(connection_, remaining_sql);
}

bool ForeignKeyPolicy::CheckCommit(const StatementCallbacks& callbacks,
                                   std::string_view remaining_sql) {
  const std::string_view remedy = are_actions_disabled_ ? kDisabledActionsRemedy : kOrphanRemedy;
  return RecordCheckResult(VerifyCommit(remaining_sql), callbacks,
                           change_check_ ? kCheckedChangeRemedy : remedy);
}

// The statement and both searches for orphans must be in one transaction.
void ForeignKeyPolicy::RunCheckedChange(sqlite3_stmt* statement,
                                        const StatementCallbacks& callbacks) {
  const bool is_autocommit = sqlite3_get_autocommit(connection_) != 0;
  std::string_view transaction_sql = "BEGIN; COMMIT";
  if (is_autocommit && !RunFirstStatement(transaction_sql, callbacks)) return;
  if (!change_check_) {
    OrphanCheck check(connection_, "main");
    if (RecordCheckResult(check.AddAllParents(), callbacks, "delete those rows first")) {
      change_check_.emplace(std::move(check));
    }
  }
  const bool has_succeeded = change_check_ && callbacks.step_statement(statement);
  if (!is_autocommit) return;
  ChangeCounts counts = GetChangeCounts(connection_);
  const bool needs_commit =
      has_succeeded || HasKeptChanges(statement, callbacks.get_constraint_code());
  if (needs_commit && CheckCommit(callbacks)) RunFirstStatement(transaction_sql, callbacks);
  if (sqlite3_get_autocommit(connection_) == 0) {
    sqlite3_exec(connection_, "ROLLBACK", nullptr, nullptr, nullptr);
    counts.change_count = 0;
  }
  // A full-text table flushes in the COMMIT, and its statements overwrite the counters.
  counts.total_change_count = sqlite3_total_changes64(connection_);
  SetChangeCounts(connection_, counts);
}

Status ForeignKeyPolicy::PrepareUnenforcedChange() {
  may_have_new_orphans_ = true;
  if (!are_actions_disabled_) return {};
  return orphan_checks_.try_emplace("main", connection_, "main").first->second.AddAllParents();
}

// SQLite keeps one count of violations for all keys, and has not counted the orphans of rule 2. A
// statement that resolves one of them can therefore cancel a violation of any other key.
Status ForeignKeyPolicy::PrepareRowChange() {
  const auto has_all_parents = [](const auto& entry) { return entry.second.HasAllParents(); };
  if (std::ranges::all_of(orphan_checks_, has_all_parents) || !IsEnforced()) return {};
  Status status = VerifyNoNewOrphans();
  if (status.code() != StatusCode::kPreconditionFailed) return status;
  for (auto& [schema_name, check] : orphan_checks_) RETURN_IF_ERROR(check.AddAllParents());
  return {};
}

// Only the commit hook tells whether a RELEASE commits. Its refusal rolls the transaction back.
void ForeignKeyPolicy::RunRelease(sqlite3_stmt* statement, std::string_view remaining_sql,
                                  const StatementCallbacks& callbacks) {
  const Status status = VerifyCommit(remaining_sql);
  if (status.ok() || status.code() == StatusCode::kIoError) {
    if (RecordCheckResult(status, callbacks)) callbacks.step_statement(statement);
    return;
  }
  bool is_commit_refused = false;
  const auto refuse_commit = [](void* is_refused) {
    *static_cast<bool*>(is_refused) = true;
    return 1;
  };
  sqlite3_commit_hook(connection_, refuse_commit, &is_commit_refused);
  callbacks.step_statement(statement);
  sqlite3_commit_hook(connection_, nullptr, nullptr);
  if (is_commit_refused) {
    RecordCheckResult(status.AddContext("the transaction was rolled back"), callbacks);
  }
}

bool ForeignKeyPolicy::RunDropInTransaction(sqlite3_stmt* statement,
                                            const QualifiedTableName& table, bool was_turned_off,
                                            const StatementCallbacks& callbacks) {
  if (GetStreamSetting() != ForeignKeySetting::kOn) return callbacks.step_statement(statement);
  const auto search_result = FindChildTable(connection_, table);
  if (!RecordCheckResult(search_result.status(), callbacks)) return false;
  const std::optional<ChildTable>& child = *search_result;
  if (!child) return callbacks.step_statement(statement);
  // Only an enforced DROP TABLE updates SQLite's count of these violations.
  if (HasDeferredViolations(connection_)) {
    if (!child->has_delete_action) return callbacks.step_statement(statement);
    const Status refusal = MakeError(StatusCode::kPreconditionFailed,
                                     "table {} has child rows in table {}, and cannot be dropped "
                                     "while the transaction has deferred violations",
                                     table.table_name, child->name);
    return RecordCheckResult(refusal, callbacks, kDeferredViolationRemedy);
  }
  OrphanCheck& check =
      orphan_checks_.try_emplace(table.schema_name, connection_, table.schema_name).first->second;
  if (!RecordCheckResult(check.AddParent(table.table_name), callbacks)) return false;
  may_have_new_orphans_ = true;
  SetEnforcement(false);
  const bool is_dropped = callbacks.step_statement(statement);
  SetEnforcement(!is_suspended_);
  if (!is_dropped || !child->has_delete_action) return is_dropped;
  return RecordCheckResult(kept_rows_.AddTables(connection_, table, was_turned_off), callbacks);
}

// The search for child rows, the statement and the check must see the same version.
void ForeignKeyPolicy::RunDropInAutocommit(sqlite3_stmt* statement, const QualifiedTableName& table,
                                           std::string_view& remaining_sql,
                                           const StatementCallbacks& callbacks) {
  std::string_view transaction_sql = "BEGIN; COMMIT";
  if (!RunFirstStatement(transaction_sql, callbacks)) return;
  const Result<bool> has_copy =
      HasStatement(remaining_sql) ? Result<bool>(false) : CheckDrizzleCopy(connection_, table);
  // drizzle-kit has turned foreign keys off on another stream.
  bool has_succeeded =
      RecordCheckResult(has_copy.status(), callbacks) &&
      RunDropInTransaction(statement, table, was_turned_off_ || *has_copy, callbacks) &&
      (was_turned_off_ || RecordCheckResult(kept_rows_.CheckHasNoCopy(), callbacks));
  if (has_succeeded && may_have_new_orphans_) {
    const auto rename = ParseTableRename(TokenizeFirstStatement(remaining_sql));
    if (rename && rename->new_name == table.table_name) {
      has_succeeded = RunFirstStatement(remaining_sql, callbacks);
      kept_rows_.RecordRename(rename->old_name, rename->new_name);
    } else if (*has_copy) {
      has_succeeded = MoveReferencesToCopy(table, callbacks);
    }
  }
  if (has_succeeded && CheckCommit(callbacks, remaining_sql))
    RunFirstStatement(transaction_sql, callbacks);
  if (sqlite3_get_autocommit(connection_) == 0) {
    sqlite3_exec(connection_, "ROLLBACK", nullptr, nullptr, nullptr);
  }
}

bool ForeignKeyPolicy::MoveReferencesToCopy(const QualifiedTableName& dropped_table,
                                            const StatementCallbacks& callbacks) {
  const auto& [schema_name, table_name] = dropped_table;
  const std::string copy_name = GetDrizzleCopyName(dropped_table).table_name;
  const Status status = VerifyNoNewOrphans();
  if (status.code() != StatusCode::kPreconditionFailed) return RecordCheckResult(status, callbacks);
  // The references follow the second rename.
  const std::string sql = fmt::format(
      "ALTER TABLE {0}.{1} RENAME TO {2}; ALTER TABLE {0}.{2} RENAME TO {1}",
      QuoteIdentifier(schema_name), QuoteIdentifier(copy_name), QuoteIdentifier(table_name));
  std::string_view remaining_sql = sql;
  return RunFirstStatement(remaining_sql, callbacks) && CheckCommit(callbacks) &&
         RunFirstStatement(remaining_sql, callbacks);
}

bool ForeignKeyPolicy::RunFirstStatement(std::string_view& sql,
                                         const StatementCallbacks& callbacks) {
  const PrepareResult result = PrepareFirstStatement(connection_, sql);
  if (result.result_code == SQLITE_OK) return callbacks.step_statement(result.statement.get());
  callbacks.record_sqlite_error();
  return false;
}

}  // namespace coldpage
