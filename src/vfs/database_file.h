#pragma once

#include <optional>

#include "vfs/checks/cache_invalidator.h"
#include "vfs/checks/pragma_filter.h"
#include "vfs/exclusive_mode_guard.h"
#include "vfs/files/write_buffer.h"
#include "vfs/host_connection.h"
#include "vfs/index_guard.h"
#include "vfs/transaction_manager.h"

namespace coldpage {

// A Coldpage database as a SQLite file. Not thread-safe.
//
//   SQLite's call          Effect
//   lock SHARED            Selects the version.
//   lock RESERVED          Takes the writer lock, or fails as busy or stale.
//   write, truncate        Change the write buffer only.
//   COMMIT_PHASETWO        Publishes the write buffer. It is the one call that a rollback omits.
//   unlock                 Discards the write buffer, and releases the writer lock.
//
// A commit that fails in phase two returns SQLITE_IOERR or SQLITE_FULL. After any other code SQLite
// would keep the refused pages in its cache, and merge them into its next commit.
//
// SQLite ignores some failed reads, and can roll back without telling the running statement. So the
// first failure also fails every later read, write lock and commit until the file is unlocked.
class DatabaseFile : public File {
 public:
  DatabaseFile(Engine& engine, std::shared_ptr<Database> database,
               const ConnectionOptions& options);

  int Read(uint64_t offset, std::span<char> output) override;
  int Write(uint64_t offset, std::string_view bytes) override;
  int Truncate(uint64_t size) override;
  uint64_t GetSize() override;
  int Lock(int level) override;
  int Unlock(int level) override;
  int Control(int opcode, void* argument) override;

  // See Connection.
  void FailTransaction(Status&& reason) override;
  const Status& GetTransactionError() const { return transaction_error_; }
  void ClearEndedTransactionError();
  // Makes the next transaction reload the schema, and so connect each virtual table again.
  void InvalidateVirtualTables() {
    has_invalidated_virtual_tables_ = true;
    invalidator_.InvalidateAll();
  }

  // The journal must not outlive this file.
  std::unique_ptr<File> CreateJournal();

  TransactionManager& GetSession() { return session_; }
  IndexGuard& GetIndexGuard() { return index_guard_; }
  const std::shared_ptr<TemporarySpace>& GetTemporarySpace() const { return temporary_space_; }
  // Whether the next transaction that a statement starts takes the writer lock before it reads.
  void SetTakesWriterLock(bool takes_writer_lock) { takes_writer_lock_ = takes_writer_lock; }
  // Refuses writes, also those that a read-only statement makes internally.
  void SetReadOnly(bool is_read_only) { is_read_only_ = is_read_only; }
  // As TransactionManager::EndRequest. After an error, SQLite's caches are invalidated.
  Status EndRequest();
  // Returns an upper bound of the growth of SQLite's page cache since ResetTransferredBytes.
  uint64_t GetTransferredBytes() const { return transferred_bytes_; }
  void ResetTransferredBytes() { transferred_bytes_ = 0; }

 protected:
  const HostConnection& GetHost() const { return host_; }
  CacheInvalidator& GetInvalidator() { return invalidator_; }
  bool HasInvalidatedVirtualTables() const { return has_invalidated_virtual_tables_; }
  bool IsAttached() const { return host_.IsAttached(); }
  int GetLockLevel() const { return lock_level_; }
  bool IsLocked() const { return lock_level_ != SQLITE_LOCK_NONE; }
  // Takes over the SQLite connection of `previous`, which must not be locked.
  void AdoptConnection(const DatabaseFile& previous);
  // Handles SQLITE_FCNTL_SYNC, the last call after which SQLite can roll back all of its files.
  // Does nothing in a rollback, and leaves a commit that keeps the change counter to phase two.
  int CommitInPhaseOne();
  int ReadRange(uint64_t offset, std::span<char> output);

  // Called before each write of the journal, which precedes the change of a page.
  virtual Status CheckPageChange() const { return {}; }

  // Returns false if the transaction can have read a commit that is not yet saved.
  virtual bool HasPublishedBase() const { return false; }

  // As in TransactionManager.
  virtual Status BeginWrite(Duration lock_timeout) { return session_.BeginWrite(lock_timeout); }
  virtual Status UpgradeToWrite() {
    return session_.UpgradeToWrite(session_.GetUpgradeLockTimeout());
  }
  virtual Status SaveChanges(PageChanges& changes) { return session_.Commit(changes); }

 private:
  bool AllowsWrites() const { return !is_read_only_ && session_.AllowsWrites(); }
  Status RaiseLock(int level);
  // Returns whether SQLite is beginning a write transaction with the page count of an empty file.
  bool HasOutdatedPageCount() const;
  // Returns nullopt unless the transaction takes the writer lock before it reads.
  std::optional<Duration> ChooseWriterLockTimeout() const;
  Status BeginTransaction();
  Status EnsureWriterLock();
  int RestartTransaction();
  int ReportTransactionError() const;
  // Returns an error code if the transaction can neither read nor change another page.
  int CheckTransaction();
  bool EmulatesFirstPage() const;
  int PrepareWriteBuffer(uint32_t write_length);
  // Returns the size in the header that a commit has written. Such a header has a new change
  // counter, and a rollback restores the old one.
  std::optional<uint64_t> FindCommittedSize();
  // Returns whether a replaced transaction gets SQLITE_BUSY, which keeps it open.
  bool KeepsReplacedTransaction() const;
  int CommitInPhaseTwo();
  // Returns whether the write buffer was saved. After an error, it is never published again.
  bool CommitOnce();
  // Sets `keeps_schema` if SQLite's schema is valid even after an error.
  Status PublishWriteBuffer(bool& keeps_schema);
  // Called when the connection has read or written a state that will never be published.
  void DiscardCachedState(bool keeps_schema = false);
  std::optional<BoundStatement> FindBoundStatement() const;

  const Duration writer_lock_timeout_;
  const std::shared_ptr<TemporarySpace> temporary_space_;
  HostConnection host_;
  TransactionManager session_;
  CacheInvalidator invalidator_;
  IndexGuard index_guard_;
  PragmaFilter pragma_filter_;
  ExclusiveModeGuard exclusive_mode_guard_;
  std::optional<WriteBuffer> write_buffer_;
  Status transaction_error_;
  Status commit_error_;           // Of `write_buffer_`.
  Duration last_lock_timeout_{};  // The wait that the current call of Lock was allowed.
  int lock_level_ = SQLITE_LOCK_NONE;
  bool expects_cache_check_ = false;    // True between lock SHARED and the first read.
  bool has_seen_pages_ = false;         // Whether SQLite's last page count is certainly above zero.
  bool may_assume_empty_file_ = false;  // The transaction has pages, and began without that.
  bool is_commit_saved_ = false;        // Until the next call of Unlock or of phase two.
  bool is_read_only_ = false;
  bool takes_writer_lock_ = false;
  bool has_invalidated_virtual_tables_ = false;
  int busy_count_ = 0;    // Consecutive attempts to write that failed as busy or stale.
  std::string busy_sql_;  // The statement that made the first of them.
  uint64_t transferred_bytes_ = 0;
};

// Returns the file of `schema_name`, or null if that is not a Coldpage database.
DatabaseFile* FindDatabaseFile(sqlite3* connection, const char* schema_name);

// The error of a transaction that SQLite commits to several files.
Status MakeMultipleFileError();

}  // namespace coldpage
