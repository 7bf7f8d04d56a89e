#pragma once

#include <functional>
#include <optional>

#include "util/runtime.h"
#include "vfs/files/file.h"

namespace coldpage {

// The SQLite connection that a database file belongs to, as seen from inside a VFS call.
//
// A pragma without a schema name changes every attached database, but passes only through the main
// database's PragmaFilter. This class finds and undoes its effects on an attached database.
class HostConnection {
 public:
  // The file must pass this opcode to HandleCall.
  static constexpr int kCallOpcode = 0x636f6c64;

  // The smallest cache that survives a schema reload is 1 KiB, which holds one smaller page.
  static constexpr uint32_t kMinUncachedPageSize = 1024;

  explicit HostConnection(const File& file) : file_(file) {}

  // Handles SQLITE_FCNTL_PDB. With a shared cache, `*location` changes between calls.
  void SetLocation(sqlite3** location) { location_ = location; }
  sqlite3** GetLocation() const { return location_; }
  // Handles SQLITE_FCNTL_BUSYHANDLER, whose argument is a function followed by its argument.
  void SetBusyHandler(void** busy_handler) { busy_handler_ = busy_handler; }
  void** GetBusyHandler() const { return busy_handler_; }
  // Null while the file is being opened.
  sqlite3* GetHandle() const { return location_ == nullptr ? nullptr : *location_; }

  bool IsAttached() const { return FindSchemaIndex() > 0; }
  // Returns whether the file is attached to a main database that is not in a Coldpage VFS.
  bool BypassesPragmaFilter() const;
  // Makes sure that SQLite unlocks the file when its transaction ends. Returns a result code,
  // which is SQLITE_ERROR while SQLite loads a schema.
  int ResetLockingMode() const;
  // Makes SQLite discard each page of at least kMinUncachedPageSize when it releases the page. It
  // keeps up to 32 MiB of changed pages, because a spill takes the exclusive lock before the
  // commit. Returns whether it succeeded. It fails while SQLite loads a schema, and can itself load
  // one.
  bool DisablePageCache() const;
  // Undoes exclusive locking mode while SQLite loads a schema, when a pragma cannot name one.
  // Fails if that would also end the exclusive mode of a local file.
  Status ResetAllLockingModes() const;
  // Called during a rollback. If a failed statement causes it while a virtual table has a blob
  // open, SQLite keeps the read transaction. Returns true in that case, and makes the next
  // statement in autocommit mode end it before it reads a table.
  bool CompleteRollback() const;
  // Makes SQLite compile each statement again. An active one fails when it opens a table.
  void ExpireStatements() const;
  // Returns whether a read transaction has outlived all statements in autocommit mode.
  bool HasLeakedReadTransaction() const;
  // Runs a query, so that SQLite reloads this file's schema if it is outdated. That also ends a
  // leaked read transaction. Returns a result code. Does nothing if the authorizer denies it.
  int VerifySchema() const;
  bool HasTransaction() const;
  bool HasWriteTransaction() const;
  bool HasOtherWriteTransaction() const;
  // Returns whether SQLite commits a local database before this one.
  bool HasEarlierLocalWrite() const;
  // Makes the files that SQLite commits after this one write their changed pages now, so that a
  // full disk fails the whole transaction. Returns a result code.
  int FlushLaterFiles() const;
  // Returns whether the file is the output of a running VACUUM INTO.
  bool IsVacuumOutput() const;
  // Returns whether the running statement can be the one in sqlite3_serialize.
  bool IsSerializing() const;
  bool IsLoadingSchema() const;
  // Returns the value of PRAGMA auto_vacuum, unless the schema load that it can need fails.
  std::optional<int> GetAutoVacuumMode() const;
  // Zero if the connection has no busy handler, or its own.
  Duration GetBusyTimeout() const;
  // Returns whether the connection has a busy handler that requests a retry.
  bool CallBusyHandler() const;
  // Makes the running statement's next SQLITE_BUSY final. `busy_timeout` is GetBusyTimeout(), which
  // must not be zero.
  void ExpireBusyTimeout(Duration busy_timeout) const;
  static int HandleCall(void* argument);
  // Returns whether the write transaction has a rollback journal. Valid after its first change.
  bool HasJournal() const;
  // Returns whether the transaction has changed another Coldpage database.
  bool HasOtherChangedFile() const;

 private:
  // Calls `function` inside sqlite3_file_control, which restores the retry count of the busy
  // handler. A prepare resets that count, and so would make a busy timeout endless.
  void CallKeepingBusyCount(int schema_index, Task function) const;
  // Returns "PRAGMA <this file's schema>.`text`".
  std::string FormatPragma(const char* text) const;
  // Prepares `assignment` for this file's schema, and returns the result code. It needs no step.
  int SetPragma(const char* assignment) const;
  // Returns the value of the pragma `sql`, and calls no callback that may run SQL. Returns an empty
  // string after an error, and if the main database's VFS has its own clock.
  std::string QueryPragma(const std::string& sql) const;
  bool IsLocalFile(const char* schema_name) const;
  bool HasLocalFile() const;
  // Returns the index for sqlite3_db_name, or -1 while the file is being attached.
  int FindSchemaIndex() const;

  const File& file_;
  sqlite3** location_ = nullptr;
  void** busy_handler_ = nullptr;
};

// Returns the file of `schema_name`, or null if it is not in a Coldpage VFS.
File* FindSchemaFile(sqlite3* connection, const char* schema_name);

}  // namespace coldpage
