#include "vfs/host_connection.h"

namespace coldpage {

File* FindSchemaFile(sqlite3* connection, const char* schema_name) {
  sqlite3_file* handle = nullptr;
  sqlite3_file_control(connection, schema_name, SQLITE_FCNTL_FILE_POINTER, &handle);
  return GetFile(handle);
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

void HostConnection::ResetLockingMode() const {
  const int index = FindSchemaIndex();
  if (index <= 0) return;
  CallKeepingBusyCount(index, [&] {
    // This pragma takes effect when it is prepared, and does not read the database.
    char* sql =
        sqlite3_mprintf("PRAGMA \"%w\".locking_mode=NORMAL", sqlite3_db_name(GetHandle(), index));
    sqlite3_stmt* statement = nullptr;
    sqlite3_prepare_v2(GetHandle(), sql, -1, &statement, nullptr);
    sqlite3_finalize(statement);
    sqlite3_free(sql);
  });
}

Duration HostConnection::GetBusyTimeout() const {
  std::chrono::milliseconds timeout(0);
  CallKeepingBusyCount(FindSchemaIndex(), [&] {
    sqlite3_stmt* statement = nullptr;
    sqlite3_prepare_v2(GetHandle(), "PRAGMA busy_timeout", -1, &statement, nullptr);
    if (statement != nullptr && sqlite3_step(statement) == SQLITE_ROW) {
      timeout = std::chrono::milliseconds(sqlite3_column_int(statement, 0));
    }
    sqlite3_finalize(statement);
  });
  return timeout;
}

bool HostConnection::HasJournal() const {
  const int index = FindSchemaIndex();
  if (index <= 0) return true;
  sqlite3_file* journal = nullptr;
  sqlite3_file_control(GetHandle(), sqlite3_db_name(GetHandle(), index),
                       SQLITE_FCNTL_JOURNAL_POINTER, &journal);
  return journal != nullptr && journal->pMethods != nullptr;
}

bool HostConnection::HasOtherFile(const std::function<bool(File&)>& predicate) const {
  for (int index = 0; const char* name = sqlite3_db_name(GetHandle(), index); ++index) {
    File* file = FindSchemaFile(GetHandle(), name);
    if (file != nullptr && file != &file_ && predicate(*file)) return true;
  }
  return false;
}

}  // namespace coldpage
