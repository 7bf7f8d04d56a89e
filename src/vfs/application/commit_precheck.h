#pragma once

#include "vfs/host_connection.h"
#include "vfs/transaction_manager.h"

namespace coldpage {

// Refuses a write, or prevents the failure of its commit, where that failure would be too late:
//  - In autocommit mode, a statement returns the rows of RETURNING before it commits, and some
//    drivers ignore the result of sqlite3_reset.
//  - SQLite commits the files of a transaction one after another.
//
// One for each file. Not thread-safe.
class CommitPrecheck {
 public:
  CommitPrecheck(const HostConnection& host, TransactionManager& session)
      : host_(host), session_(session) {}

  // Returns whether the application can get a result before the commit of autocommit mode.
  bool CanDiscardCommitResult() const;
  // A node takes a database from an unleased writer at once. Can block for a listing of the leases.
  bool NeedsReservation() const;
  // See WriteTransaction. An error releases the session's writer lock.
  Status ReserveDatabase();

  // Called before SQLite takes the write lock. Returns an error if the commit is expected to run in
  // sqlite3_reset, sqlite3_finalize or sqlite3_blob_close, for a caller that can ignore its result.
  Status CheckWrite() const;
  // Called when SQLite has taken the write lock.
  void BeginWrite();
  // Called for each commit with changes.
  void RecordCommit();

  // Returns the error of a write block if CanDiscardCommitResult().
  Status CheckPageChange() const;
  // Returns an error if SQLite would commit a local file before this changed database.
  Status CheckCommitOrder() const;
  // Returns an error if the connection has an R-tree that discards its writes. It searches the
  // statements only if the schema has an R-tree: that of `changes`, or of the version for null.
  Status CheckRtreesArePrepared(PageSource* changes) const;

 private:
  const HostConnection& host_;
  TransactionManager& session_;
  Status write_block_error_;
  bool has_committed_in_reset_ = false;  // Or in sqlite3_finalize.
};

}  // namespace coldpage
