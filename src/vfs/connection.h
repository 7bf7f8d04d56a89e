#pragma once

#include <memory>
#include <string>

#include "db/engine/engine.h"
#include "util/sqlite_api.h"
#include "vfs/connection_options.h"

namespace coldpage {

// A SQLite connection to one database through the Coldpage VFS, for callers that know their
// statements before they run them. Not thread-safe, but it can move between threads.
//
// Usage: BeginRequest; for each statement, SetCurrentStatement and ordinary sqlite3_* calls on
// GetHandle; EndRequest, all on one thread. A transaction can span requests.
class Connection {
 public:
  // Makes no store request.
  static Result<std::unique_ptr<Connection>> Open(Engine& engine, const std::string& database_name,
                                                  const ConnectionOptions& options = {});
  // Rolls back an open transaction.
  virtual ~Connection() = default;

  virtual sqlite3* GetHandle() = 0;
  virtual Database& GetDatabase() = 0;

  // Outside a transaction, selects the version that the request reads, with one manifest read at
  // most. If the database is cold, it also prefetches for all statements. Blocks.
  virtual Status BeginRequest(const RequestOptions& options) = 0;
  // Returns whether a create, import, fork, restore or change of the text encoding has followed the
  // first request. SQLite keeps the earlier encoding, and applies the page size to an empty
  // database.
  virtual bool IsDatabaseReplaced() const = 0;
  // Names the statement that runs next. With `takes_writer_lock`, a transaction that it starts
  // takes the writer lock first and reads the newest state, so it never fails as stale.
  virtual void SetCurrentStatement(size_t statement_index, bool takes_writer_lock) = 0;
  // Call it before a prepare. Loads the schema again if the last statement has moved to a version
  // with another one, as BEGIN IMMEDIATE can. Returns a SQLite result code.
  virtual int RefreshSchema() = 0;
  // Refuses writes in the VFS. PRAGMA optimize and the FTS function optimize() write, although
  // sqlite3_stmt_readonly is true for them.
  virtual void SetReadOnly(bool is_read_only) = 0;
  // Makes every later commit with changes of this request fail with `reason`.
  virtual void RefuseCommits(Status reason) = 0;
  // A deferred commit succeeds for SQLite and TakeCommitOutcome once it is queued, so that later
  // commits of the request share a manifest write. No result from then on may reach the client
  // before it is saved. If it fails, so do all later writes and EndRequest.
  virtual void SetDefersNextCommit(bool is_deferred) = 0;
  // Blocks until all deferred commits are saved, or returns the error of the first that is not.
  virtual Status WaitForDeferredCommits() = 0;
  // Counts the deferred commits of the current or last request that are queued, refused or of
  // unknown outcome. They are the last of its commits.
  virtual uint64_t GetUnsavedCommitCount() const = 0;
  // Blocks until everything that the request read or committed is published. After an error, no
  // result that follows the last saved commit may reach the client, and an open transaction is
  // rolled back.
  virtual Status EndRequest() = 0;

  // Returns and clears the cause of the last SQLITE_IOERR or SQLITE_BUSY that the VFS returned.
  virtual Status TakeVfsError() = 0;
  // Returns the first failure of the current or last transaction. SQLite ignores some failures, so
  // check it after every step: the statement has then failed, and an open transaction must be
  // rolled back.
  virtual Status GetTransactionError() const = 0;
  // Makes the page reads and the commit of the current transaction fail. It calls no SQLite
  // function. It does not apply to a transaction that has not read yet.
  virtual void FailTransaction(Status reason) = 0;
  // Clears the transaction error, unless SQLite still has that transaction's lock.
  virtual void ClearEndedTransactionError() = 0;
  // Returns the outcome of the commits since the last call. SQLite's result code does not tell it.
  virtual CommitOutcome TakeCommitOutcome() = 0;
  // The manifest version of the last transaction.
  virtual uint64_t GetVersion() const = 0;
  // Counts the commits with changes that this connection saved.
  virtual uint64_t GetSavedCommitCount() const = 0;
};

}  // namespace coldpage
