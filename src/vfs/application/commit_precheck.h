#pragma once

#include "vfs/host_connection.h"
#include "vfs/transaction_manager.h"

namespace coldpage {

// Prevents or predicts the refusal of a commit, where the refusal itself would be too late:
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

  // Called when SQLite has taken the write lock.
  void BeginWrite();

  // Returns the error of a write block if CanDiscardCommitResult().
  Status CheckPageChange() const;
  // Returns the error of a write block, or kFenced if another writer has taken the database over
  // since `base_epoch`. Blocks for a manifest read.
  Status CheckCommit(uint64_t base_epoch);

 private:
  const HostConnection& host_;
  TransactionManager& session_;
  Status write_block_error_;
};

}  // namespace coldpage
