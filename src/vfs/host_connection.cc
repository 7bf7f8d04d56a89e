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

void HostConnection::ResetLockingMode() const {
  const int index = FindSchemaIndex();
  if (index <= 0) return;
  // A prepare resets the retry count of the busy handler, and sqlite3_file_control restores it.
  const char* name = sqlite3_db_name(GetHandle(), index);
  sqlite3_file_control(GetHandle(), name, kLockingModeResetOpcode, const_cast<char*>(name));
}

int HostConnection::HandleLockingModeReset(const char* schema_name) const {
  // This pragma takes effect when it is prepared, and does not read the database.
  char* sql = sqlite3_mprintf("PRAGMA \"%w\".locking_mode=NORMAL", schema_name);
  sqlite3_stmt* statement = nullptr;
  const int result_code = sqlite3_prepare_v2(GetHandle(), sql, -1, &statement, nullptr);
  sqlite3_finalize(statement);
  sqlite3_free(sql);
  return result_code;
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
