#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "db/engine/engine.h"
#include "db/history/past_version_reader.h"
#include "util/cancellation.h"
#include "vfs/checks/schema_cache.h"
#include "vfs/connection_options.h"

namespace coldpage {

// The transactions of one connection on one database, without SQLite's locking protocol: which
// version each reads, its writer lock, and the pages to prefetch. Not thread-safe.
//
// Invariants:
//  1. A transaction reads one version, and writes only on top of that version.
//  2. Inside a request, each transaction reads the newest state that the request has seen. Outside
//     a request, each transaction validates its own version.
//  3. An unpublished state is read only inside a request, and EndRequest waits for its publication.
//     An open transaction does not wait if all pages that it has read are published.
//  4. A commit is saved only if every state that its request read before it is published.
//  5. The commits of a request that are saved are a prefix of those that SQLite saw succeed.
class TransactionManager {
 public:
  // Returns the running statement. It is used outside requests.
  using StatementFinder = std::function<std::optional<BoundStatement>()>;

  TransactionManager(Engine& engine, std::shared_ptr<Database> database, ConnectionOptions options,
                     StatementFinder find_statement);

  Database& GetDatabase() { return *database_; }
  Engine& GetEngine() { return engine_; }
  SchemaCache& GetSchemaCache() { return schema_cache_; }
  // Its commits are recorded there. BeginRequest and EndRequest replace it.
  WriterContext& GetWriterContext() { return writer_session_; }

  // Once `is_cancelled` returns true, a read stops waiting for the store. It applies until the
  // request ends.
  void SetCancellationCheck(CancellationCheck is_cancelled) {
    is_cancelled_ = std::move(is_cancelled);
  }
  // As that, for all transactions, and also for their manifest. It must outlive each read.
  void SetInterruptCheck(const CancellationCheck& is_interrupted) {
    is_interrupted_ = &is_interrupted;
  }

  // See Connection.
  Status BeginRequest(const RequestOptions& options);
  // Begins a read-only request on a version that ReadCurrentVersion returned earlier.
  void BeginRequestAt(DatabaseVersion version);
  // Hydration does not count a transaction that reads only the header or the schema.
  void SetReadsOnlySchema(bool reads_only_schema) { reads_only_schema_ = reads_only_schema; }
  void SetStatementIndex(size_t statement_index) { statement_index_ = statement_index; }
  void RefuseCommits(Status reason) { commit_refusal_ = std::move(reason); }
  void SetDefersNextCommit(bool is_deferred) { defers_next_commit_ = is_deferred; }
  Status WaitForDeferredCommits() { return ResolveDeferredCommits(/*blocks=*/true); }
  uint64_t GetUnsavedCommitCount() const { return deferred_commits_.size() + failed_commit_count_; }
  CommitOutcome TakeCommitOutcome() { return std::exchange(commit_outcome_, {}); }
  Status EndRequest();
  // Empty if the request continues a transaction that has already read.
  const std::optional<DatabaseVersion>& GetRequestVersion() const { return request_version_; }

  // Returns the version that a transaction would read if it began now.
  Result<DatabaseVersion> ReadCurrentVersion();
  Status BeginRead();
  // Waits up to `lock_timeout` for the writer lock, and reads the newest state.
  Status BeginWrite(Duration lock_timeout);
  // Returns kStaleSnapshot if a commit followed the version that the transaction reads.
  Status UpgradeToWrite(Duration lock_timeout);
  Duration GetUpgradeLockTimeout() const {
    return request_ ? request_->upgrade_lock_timeout : Duration();
  }
  // See WriteTransaction. Does nothing without the writer lock.
  Status ReserveDatabase() { return writer_ ? writer_->ReserveDatabase() : Status(); }
  // Releases the writer lock. After a success, the transaction reads the new version.
  Status Commit(PageChanges& changes);
  // Releases the writer lock, if it is held. The transaction can still read.
  void EndWrite();
  // For a forked child: a database that `parent` has read is not created again after a delete, and
  // a version selector that `parent` has resolved selects the same version.
  void InheritCreation(const TransactionManager& parent);
  void EndTransaction();

  bool AllowsWrites() const;
  bool HoldsWriterLock() const { return writer_ != nullptr; }
  // `flag` then follows HoldsWriterLock, for other threads. It must outlive the session.
  void SetWriterLockFlag(std::atomic<bool>* flag) { writer_lock_flag_ = flag; }
  // These require a transaction. The version has no snapshot if the database is yet to be created.
  const DatabaseVersion& GetVersion() const { return *version_; }
  uint32_t GetPageSize() const { return page_size_; }
  uint64_t GetFileSize() const { return file_size_; }
  // Copies a range inside GetFileSize(). Prefetches and blocks if a page is not resident.
  Status Read(uint64_t offset, std::span<char> output);
  // Returns a thread-safe equivalent of Read that does not prefetch.
  std::function<Status(uint64_t, std::span<char>)> CreateConcurrentReader() const;

  // A commit gets its number and time when it is saved, so this waits for each one that the session
  // has read. After an error, EndRequest fails.
  void WaitForVersionNumber();
  uint64_t GetVersionNumber() const { return version_number_; }
  WallTime GetVersionTime() const { return version_time_; }
  uint64_t GetSavedCommitCount() const { return saved_commit_count_; }

 private:
  ReadOptions MakeReadOptions();
  Status CheckToken(const DatabaseVersion& version) const;
  void SetVersion(DatabaseVersion version);
  void ReportLockWait(bool is_waiting) const;
  Status CreateMissingDatabase(Duration lock_timeout);
  Status CheckCommitIsAllowed();
  Result<DatabaseVersion> PublishChanges(PageChanges& changes);
  // Returns the error of the request's first deferred commit that was not saved. Unless `blocks`,
  // it stops at the first unresolved one.
  Status ResolveDeferredCommits(bool blocks);
  // Returns an error unless the base of `writer` includes all deferred commits.
  Status CheckDeferredCommits(const WriteTransaction& writer);
  void RetireWriter();
  void ConfirmBases();
  Status WaitForBase(WriteTransaction& writer);
  void RaiseVersionNumber(uint64_t number, WallTime time);
  void SetWriter(std::unique_ptr<WriteTransaction> writer);
  Result<Bytes> ReadObservedPage(PageNumber page_number);
  Result<Bytes> ReadPage(PageNumber page_number);
  std::span<const BoundStatement> GetRemainingStatements();
  void ResetPrefetcher();
  void HydrateAtTransactionEnd(const std::optional<DatabaseVersion>& version) const;

  Engine& engine_;
  const std::shared_ptr<Database> database_;
  const ConnectionOptions options_;
  const StatementFinder find_statement_;
  const std::unique_ptr<Prefetcher> prefetcher_;
  bool is_prefetcher_used_ = false;
  bool has_woken_database_ = false;  // With the section bundle, until a statement is recorded.
  bool reads_only_schema_ = false;
  bool may_create_database_;
  WriterContext writer_session_;
  SchemaCache schema_cache_;
  FetchContext context_{.scope = std::make_shared<FetchScope>()};
  CancellationCheck is_cancelled_;
  const CancellationCheck* is_interrupted_ = nullptr;

  std::optional<RequestOptions> request_;
  RunningRequest running_request_;  // From the first commit until the request ends.
  size_t statement_index_ = 0;
  std::optional<BoundStatement> running_statement_;
  std::optional<DatabaseVersion> request_version_;
  PastVersionReader past_version_;

  std::optional<DatabaseVersion> version_;
  uint32_t page_size_ = 0;
  uint64_t file_size_ = 0;
  std::unique_ptr<WriteTransaction> writer_;  // Only SetWriter assigns it.
  std::atomic<bool>* writer_lock_flag_ = nullptr;
  bool is_base_confirmed_ = true;
  // The pages that the request has read from an unconfirmed base, up to a limit.
  std::vector<PageNumber> unconfirmed_pages_;
  // Ended write transactions whose bases were read, and may not be published yet.
  std::vector<std::unique_ptr<WriteTransaction>> unconfirmed_writers_;
  bool defers_next_commit_ = false;
  std::deque<std::unique_ptr<PendingCommit>> deferred_commits_;  // All are in one commit queue.
  uint64_t failed_commit_count_ = 0;  // Deferred commits of the request, refused or unknown.
  Status confirmation_status_;        // The result of EndRequest.
  Status commit_refusal_;
  CommitOutcome commit_outcome_ = CommitOutcome::kNotSaved;

  uint64_t version_number_ = 0;
  WallTime version_time_;
  uint64_t saved_commit_count_ = 0;
};

}  // namespace coldpage
