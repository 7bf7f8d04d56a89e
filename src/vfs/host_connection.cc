#include "vfs/host_connection.h"

#include "util/host_statement.h"
#include "vfs/call_stack.h"
#include "vfs/database_file.h"
#include "vfs/running_statement.h"

namespace coldpage {
namespace {

// `opcode` selects the database file or its journal. Returns null unless that is open.
sqlite3_file* FindOpenFile(sqlite3* connection, const char* schema_name, int opcode) {
  sqlite3_file* handle = nullptr;
  sqlite3_file_control(connection, schema_name, opcode, &handle);
  return handle != nullptr && handle->pMethods != nullptr ? handle : nullptr;
}

}  // namespace

File* FindSchemaFile(sqlite3* connection, const char* schema_name) {
  return GetFile(FindOpenFile(connection, schema_name, SQLITE_FCNTL_FILE_POINTER));
}

int HostConnection::FindSchemaIndex() const {
  for (int index = 0; const char* name = sqlite3_db_name(GetHandle(), index); ++index) {
    if (FindSchemaFile(GetHandle(), name) == &file_) return index;
  }
  return -1;
}

void HostConnection::CallKeepingBusyCount(int schema_index, Task function) const {
  sqlite3_file_control(GetHandle(), sqlite3_db_name(GetHandle(), schema_index), kCallOpcode,
                       &function);
}

int HostConnection::HandleCall(void* argument) {
  (*static_cast<Task*>(argument))();
  return SQLITE_OK;
}

std::string HostConnection::FormatPragma(const char* text) const {
  return FormatSql("PRAGMA \"%w\".%s", sqlite3_db_name(GetHandle(), FindSchemaIndex()), text);
}

int HostConnection::SetPragma(const char* assignment) const {
  int result_code = SQLITE_OK;
  CallKeepingBusyCount(FindSchemaIndex(), [&] {
    sqlite3_stmt* statement = nullptr;
    result_code =
        sqlite3_prepare_v2(GetHandle(), FormatPragma(assignment).c_str(), -1, &statement, nullptr);
    sqlite3_finalize(statement);
  });
  return result_code;
}

// These pragmas compile their result into an instruction that precedes ResultRow. Unlike an
// execution, its EXPLAIN calls no trace callback and no progress handler.
std::string HostConnection::QueryPragma(const std::string& sql) const {
  constexpr int kOpcodeColumn = 1;
  constexpr int kP1Column = 2;
  constexpr int kP4Column = 5;
  std::string value;
  CallKeepingBusyCount(FindSchemaIndex(), [&] {
    sqlite3_stmt* statement = nullptr;
    sqlite3_prepare_v2(GetHandle(), ("EXPLAIN " + sql).c_str(), -1, &statement, nullptr);
    const StatementHandle handle(statement);
    // SQLite profiles no statement without text, such as one of a schema load.
    if (statement == nullptr ||
        (sqlite3_sql(statement) != nullptr && !SuppressesProfileCallback(statement))) {
      return;
    }
    const auto get_text = [statement](int column) -> std::string {
      const auto* text = sqlite3_column_text(statement, column);
      return text == nullptr ? "" : reinterpret_cast<const char*>(text);
    };
    for (std::string operand; value.empty() && StepHostStatement(statement) == SQLITE_ROW;) {
      if (get_text(kOpcodeColumn) == "ResultRow") value = operand;
      operand = get_text(get_text(kP4Column).empty() ? kP1Column : kP4Column);
    }
  });
  return value;
}

bool HostConnection::BypassesPragmaFilter() const {
  return IsAttached() && FindSchemaFile(GetHandle(), "main") == nullptr;
}

int HostConnection::ResetLockingMode() const {
  return FindSchemaIndex() <= 0 ? SQLITE_OK : SetPragma("locking_mode=NORMAL");
}

bool HostConnection::DisablePageCache() const {
  if (SetPragma("cache_size=-1") != SQLITE_OK) return false;
  // Any other value is the application's. An assignment would also undo its cache_spill=OFF.
  if (QueryPragma(FormatPragma("cache_spill")) == "1") SetPragma("cache_spill=-32768");
  return true;
}

bool HostConnection::IsLocalFile(const char* schema_name) const {
  const char* path = sqlite3_db_filename(GetHandle(), schema_name);
  return path != nullptr && *path != '\0' && FindSchemaFile(GetHandle(), schema_name) == nullptr;
}

bool HostConnection::HasLocalFile() const {
  for (int index = 0; const char* name = sqlite3_db_name(GetHandle(), index); ++index) {
    if (IsLocalFile(name)) return true;
  }
  return false;
}

Status HostConnection::ResetAllLockingModes() const {
  if (QueryPragma("PRAGMA locking_mode") != "exclusive") return {};
  if (!HasLocalFile() && !QueryPragma("PRAGMA locking_mode=NORMAL").empty()) return {};
  return {StatusCode::kUnsupported,
          "PRAGMA locking_mode=EXCLUSIVE would also apply to an attached Coldpage database; name "
          "the local one, as in PRAGMA main.locking_mode=EXCLUSIVE"};
}

bool HostConnection::CompleteRollback() const {
  std::vector<sqlite3_stmt*> statements = ListBusyStatements(GetHandle());
  const size_t blob_count = std::erase_if(statements, IsReadOnlyBlob);
  // Any other statement, such as ROLLBACK, ends the transaction when it ends.
  if (blob_count == 0 || statements.size() != 1 || sqlite3_stmt_readonly(statements[0]) != 0) {
    return false;
  }
  // Every statement then loads the schema first, with a query whose end unlocks the file.
  int is_schema_writable = 0;
  sqlite3_db_config(GetHandle(), SQLITE_DBCONFIG_WRITABLE_SCHEMA, -1, &is_schema_writable);
  SetPragma("writable_schema=RESET");
  // This change expires all statements, so that a cached pragma reaches the VFS again.
  sqlite3_db_config(GetHandle(), SQLITE_DBCONFIG_WRITABLE_SCHEMA, 1, nullptr);
  sqlite3_db_config(GetHandle(), SQLITE_DBCONFIG_WRITABLE_SCHEMA, is_schema_writable, nullptr);
  sqlite3_db_release_memory(GetHandle());
  return true;
}

void HostConnection::ExpireStatements() const {
  // The change of any flag has this effect.
  int is_enabled = 0;
  sqlite3_db_config(GetHandle(), SQLITE_DBCONFIG_TRIGGER_EQP, -1, &is_enabled);
  sqlite3_db_config(GetHandle(), SQLITE_DBCONFIG_TRIGGER_EQP, 1 - is_enabled, nullptr);
  sqlite3_db_config(GetHandle(), SQLITE_DBCONFIG_TRIGGER_EQP, is_enabled, nullptr);
}

bool HostConnection::HasLeakedReadTransaction() const {
  return sqlite3_get_autocommit(GetHandle()) != 0 && HasTransaction() && !HasWriteTransaction() &&
         !HasOtherWriteTransaction() && ListBusyStatements(GetHandle()).empty();
}

int HostConnection::VerifySchema() const {
  const int index = FindSchemaIndex();
  const std::string sql =
      FormatSql("SELECT 1 FROM \"%w\".sqlite_schema LIMIT 0", sqlite3_db_name(GetHandle(), index));
  int result_code = SQLITE_OK;
  CallKeepingBusyCount(index, [&] {
    result_code = sqlite3_exec(GetHandle(), sql.c_str(), nullptr, nullptr, nullptr);
  });
  if (result_code == SQLITE_OK || result_code == SQLITE_AUTH) return SQLITE_OK;
  return sqlite3_extended_errcode(GetHandle());
}

bool HostConnection::HasWriteTransaction() const {
  return sqlite3_txn_state(GetHandle(), sqlite3_db_name(GetHandle(), FindSchemaIndex())) ==
         SQLITE_TXN_WRITE;
}

bool HostConnection::HasTransaction() const {
  return sqlite3_txn_state(GetHandle(), sqlite3_db_name(GetHandle(), FindSchemaIndex())) !=
         SQLITE_TXN_NONE;
}

bool HostConnection::HasOtherWriteTransaction() const {
  const int own_index = FindSchemaIndex();
  for (int index = 0; const char* name = sqlite3_db_name(GetHandle(), index); ++index) {
    if (index != own_index && sqlite3_txn_state(GetHandle(), name) == SQLITE_TXN_WRITE) return true;
  }
  return false;
}

bool HostConnection::HasEarlierLocalWrite() const {
  for (int index = FindSchemaIndex() - 1; index >= 0; --index) {
    const char* name = sqlite3_db_name(GetHandle(), index);
    if (IsLocalFile(name) && sqlite3_txn_state(GetHandle(), name) == SQLITE_TXN_WRITE) return true;
  }
  return false;
}

int HostConnection::FlushLaterFiles() const {
  for (int index = FindSchemaIndex() + 1; const char* name = sqlite3_db_name(GetHandle(), index);
       ++index) {
    if (sqlite3_txn_state(GetHandle(), name) == SQLITE_TXN_WRITE &&
        FindOpenFile(GetHandle(), name, SQLITE_FCNTL_FILE_POINTER) != nullptr) {
      return sqlite3_db_cacheflush(GetHandle());
    }
  }
  return SQLITE_OK;
}

bool HostConnection::IsVacuumOutput() const {
  return IsAttached() && sqlite3_db_name(GetHandle(), FindSchemaIndex() + 1) == nullptr &&
         HasBusyStatement(GetHandle(), "VACUUM");
}

bool HostConnection::IsSerializing() const {
  // Statements are listed from the newest.
  sqlite3_stmt* statement = sqlite3_next_stmt(GetHandle(), nullptr);
  const char* sql = sqlite3_sql(statement);
  return sql != nullptr && sqlite3_stmt_busy(statement) != 0 && FormatPragma("page_count") == sql &&
         !IsCalledFromOtherObject(reinterpret_cast<const void*>(sqlite3_step));
}

bool HostConnection::IsLoadingSchema() const {
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(GetHandle(), "PRAGMA busy_timeout", -1, &statement, nullptr);
  const StatementHandle handle(statement);
  return statement != nullptr && sqlite3_sql(statement) == nullptr;  // It then keeps no text.
}

std::optional<int> HostConnection::GetAutoVacuumMode() const {
  const std::string text = QueryPragma(FormatPragma("auto_vacuum"));
  return text.empty() ? std::nullopt : std::optional(std::atoi(text.c_str()));
}

Duration HostConnection::GetBusyTimeout() const {
  const std::string text = QueryPragma("PRAGMA busy_timeout");
  return std::chrono::milliseconds(std::strtol(text.c_str(), nullptr, 10));
}

bool HostConnection::CallBusyHandler() const {
  return busy_handler_ != nullptr &&
         reinterpret_cast<int (*)(void*)>(busy_handler_[0])(busy_handler_[1]) != 0;
}

// Once the handler has returned zero, SQLite does not call it again in that statement.
void HostConnection::ExpireBusyTimeout(Duration busy_timeout) const {
  if (busy_handler_ == nullptr) return;
  const auto set_timeout = [this](int milliseconds) {
    CallKeepingBusyCount(FindSchemaIndex(),
                         [&] { sqlite3_busy_timeout(GetHandle(), milliseconds); });
  };
  set_timeout(1);
  while (CallBusyHandler()) {
  }
  set_timeout(static_cast<int>(ToMilliseconds(busy_timeout)));
}

bool HostConnection::HasJournal() const {
  const int index = FindSchemaIndex();
  if (index <= 0) return true;
  return FindOpenFile(GetHandle(), sqlite3_db_name(GetHandle(), index),
                      SQLITE_FCNTL_JOURNAL_POINTER) != nullptr;
}

bool HostConnection::HasOtherChangedFile() const {
  for (int index = 0; const char* name = sqlite3_db_name(GetHandle(), index); ++index) {
    const File* file = FindDatabaseFile(GetHandle(), name);
    if (file == nullptr || file == &file_) continue;
    sqlite3_int64 journal_size = 0;
    if (sqlite3_file* journal = FindOpenFile(GetHandle(), name, SQLITE_FCNTL_JOURNAL_POINTER)) {
      journal->pMethods->xFileSize(journal, &journal_size);
    }
    if (journal_size > 0) return true;
  }
  return false;
}

}  // namespace coldpage
