#pragma once

#include <functional>

#include "util/runtime.h"
#include "vfs/file.h"

namespace coldpage {

// The SQLite connection that a database file belongs to, as seen from inside a VFS call.
//
// A pragma without a schema name changes every attached database, but passes only through the main
// database's PragmaFilter. This class finds and undoes its effects on an attached database.
class HostConnection {
 public:
  // The file must pass this opcode to HandleCall.
  static constexpr int kCallOpcode = 0x636f6c64;

  explicit HostConnection(const File& file) : file_(file) {}

  // Handles SQLITE_FCNTL_PDB. With a shared cache, `*location` changes between calls.
  void SetLocation(sqlite3** location) { location_ = location; }
  // Null while the file is being opened.
  sqlite3* GetHandle() const { return location_ == nullptr ? nullptr : *location_; }

  // Makes sure that SQLite unlocks the file when its transaction ends.
  void ResetLockingMode() const;
  // Zero if the connection has no busy handler, or its own.
  Duration GetBusyTimeout() const;
  static int HandleCall(void* argument);
  // Returns whether the write transaction has a rollback journal. Valid after its first change.
  bool HasJournal() const;
  // Returns whether `predicate` holds for another of the connection's files in a Coldpage VFS.
  bool HasOtherFile(const std::function<bool(File&)>& predicate) const;

 private:
  // Calls `function` inside sqlite3_file_control, which restores the retry count of the busy
  // handler. A prepare resets that count, and so would make a busy timeout endless.
  void CallKeepingBusyCount(int schema_index, Task function) const;
  // Returns the index for sqlite3_db_name, or -1 while the file is being attached.
  int FindSchemaIndex() const;

  const File& file_;
  sqlite3** location_ = nullptr;
};

// Returns the file of `schema_name`, or null if it is not in a Coldpage VFS.
File* FindSchemaFile(sqlite3* connection, const char* schema_name);

}  // namespace coldpage
