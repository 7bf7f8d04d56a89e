#pragma once

#include "vfs/host_connection.h"
#include "vfs/session.h"

namespace coldpage {

// Prevents or predicts the refusal of a commit, where the refusal itself would be too late:
//  - In autocommit mode, a statement returns the rows of RETURNING before it commits, and some
//    drivers ignore the result of sqlite3_reset.
//  - SQLite commits the files of a transaction one after another.
//
// One for each file. Not thread-safe.
class CommitPrecheck {
 public:
  CommitPrecheck(const HostConnection& host, Session& session) : host_(host), session_(session) {}

  // Called when the session has taken the writer lock. Reserves the database if the application can
  // get a result before the commit. An error releases that lock.
  Status PreventTakeover();
  // Called when SQLite has taken the write lock.
  void BeginWrite();

  // Returns the error of a write block if the application would get a result before the commit of
  // autocommit mode.
  Status CheckPageChange() const;
  // Returns the error of a write block, or kFenced if another writer has taken the database over
  // since `base_epoch`. Otherwise reserves it. Blocks for a manifest read.
  Status CheckCommit(uint64_t base_epoch);

 private:
  bool CanDiscardCommitResult() const;

  const HostConnection& host_;
  Session& session_;
  Status write_block_error_;
};

}  // namespace coldpage
