#pragma once

#include <functional>
#include <memory>
#include <string>

#include "db/base/commit_state.h"
#include "snapshot/snapshot_loader.h"
#include "sqlite_file/page_changes.h"

namespace coldpage {

class Manifest;
struct TrackedRequest;

// The state that a transaction reads.
struct DatabaseVersion {
  std::shared_ptr<Snapshot> snapshot;
  uint64_t version = 0;  // The newest published version that the snapshot includes.
  // Equal for two DatabaseVersions of a database only if all their pages are equal. A flush,
  // compaction or takeover does not change it.
  uint64_t state_id = 0;
  // Changes when all pages are replaced: by a creation, import, fork or restore.
  uint64_t lineage_id = 0;
  // Tokens that were issued by then are invalid. In Unix milliseconds, or zero.
  uint64_t token_revocation_time = 0;
  WallTime time;  // Of the last change of the pages that `version` includes.
};

struct ReadOptions {
  FetchContext context;
  // Called only if the database is cold.
  std::function<ColdStartHint()> get_cold_start_hint;
  // Called on the caller's thread, while the manifest request is in flight, with the last known
  // version. It may prefetch and block. It must not answer from that snapshot. For a cold database,
  // it is then called with the current version, unless it already was.
  std::function<void(const std::shared_ptr<Snapshot>&)> prefetch;
  // Whether the caller's first statements each wait for a manifest read of their own. In the first
  // second of a wake, those reads are then hedged like any other round.
  bool hedges_manifest_reads = false;
  // Whether the caller is about to commit. That commit then carries the takeover.
  bool expects_commit = false;
  // BeginWrite only: called like `prefetch` before the writer lock is taken, if other writers are
  // active and the pages may not be resident. It should return once the pages of the transaction
  // are resident.
  std::function<void(const std::shared_ptr<Snapshot>&)> load_pages;
  // BeginWrite only: this client request has already called BeginRead, so the manifest is not read
  // again.
  bool is_already_validated = false;
  // BeginWrite only: the caller can run its request again on another node. If the database is being
  // released, the result is kFenced once that has ended.
  bool is_restartable = false;
};

using ManifestEdit = std::function<void(Manifest&)>;

// A connection, whose transaction can span several requests. It must outlive its transactions.
struct WriterContext {
  TrackedRequest* request = nullptr;  // Optional. The request whose record its commits carry.
  CommitState* commits = nullptr;     // Optional, unless there is a `request`.
  // Optional, and can be empty. Each commit applies a copy of it to the manifest that saves it.
  const ManifestEdit* edit_manifest = nullptr;
  Duration max_lock_timeout = Duration::max();  // Lowers each timeout for the writer lock.
};

class WriteTransaction;

// A commit that is queued for a manifest write. It requires one call of WaitUntilSaved or Abandon,
// while its CommitState exists. Not thread-safe.
class PendingCommit {
 public:
  struct SavedVersion {
    uint64_t number = 0;
    WallTime time;
  };

  virtual ~PendingCommit() = default;

  // Returns whether the outcome is set, so that WaitUntilSaved does not block.
  virtual bool IsResolved() const = 0;
  // Returns whether the commit of `later`, which began after this one was queued, can be saved only
  // if this one is.
  virtual bool IsPrerequisiteOf(const WriteTransaction& later) const = 0;
  // Blocks until the commit timeout at most, which started with QueueCommit. kCommitUnknown means
  // unknown. Every other error means that the commit never appears.
  virtual Result<SavedVersion> WaitUntilSaved() = 0;
  // Ends the commit with `cause`, the error of one of its prerequisites.
  virtual void Abandon(const Status& cause) = 0;
};

struct QueuedCommit {
  DatabaseVersion version;  // Its number and time are those of the base.
  std::unique_ptr<PendingCommit> pending;
};

// Holds the writer lock of a database until Commit or destruction. Not thread-safe.
class WriteTransaction {
 public:
  virtual ~WriteTransaction() = default;

  // The newest state. Under group commit it includes commits that are not yet published.
  virtual const DatabaseVersion& GetBase() const = 0;
  // Blocks until the base is published and known to have been current after this transaction
  // began. Nothing read from the base may reach a client before this or Commit succeeds, unless
  // ArePagesPublished is true for its pages. May be called after ReleaseLock.
  virtual Status WaitUntilBaseIsPublished() = 0;
  // Returns true only if `pages` and page 1 of the base are those of the newest published version,
  // except for the counters in the header. Requires the writer lock. Does not block.
  virtual bool ArePagesPublished(std::span<const PageNumber> pages) const = 0;
  // Returns whether a success of Commit proves that the base of `earlier`, a transaction of the
  // same database that ended before this one began, is published.
  virtual bool DependsOnBaseOf(const WriteTransaction& earlier) const = 0;
  // For an unleased process. Writes a manifest that delays takeovers until the transaction ends, or
  // for 1.5 s. Returns kFenced if one has preceded it.
  virtual Status ReserveDatabase() = 0;
  // Ends the transaction without changes, and lets the next writer start.
  virtual void ReleaseLock() = 0;
  // Queues `changes` and releases the writer lock. After an error, the commit never appears.
  // `context` is that of the committing request, which need not have begun the transaction.
  virtual Result<QueuedCommit> QueueCommit(PageChanges& changes, const FetchContext& context) = 0;
  // Returns whether the commit can appear although a function of it has thrown an exception.
  virtual bool MayHaveQueuedCommit() const = 0;
  // Calls QueueCommit and PendingCommit::WaitUntilSaved.
  virtual Result<DatabaseVersion> Commit(PageChanges& changes) = 0;
};

// Delays a release of ownership until it is destroyed. It must not outlive its Database.
using RunningRequest = std::shared_ptr<void>;

// One database as this process sees it. Thread-safe. Every function can block.
class Database {
 public:
  virtual ~Database() = default;

  virtual const std::string& GetName() const = 0;

  // Returns a published version that includes every commit acknowledged before this call: by a
  // lease read if possible, or else by a validated read.
  virtual Result<DatabaseVersion> BeginRead(const ReadOptions& options) = 0;
  // Returns whether BeginRead would now make no request. Does not block.
  virtual bool CanReadUnderLease() const = 0;
  // Returns the epoch of the newest manifest that this process has seen. Does not block.
  virtual uint64_t GetKnownEpoch() const = 0;
  // Returns a retained version. `selector` is a label, a version number or an RFC 3339 time.
  virtual Result<DatabaseVersion> BeginReadAt(const std::string& selector,
                                              const FetchContext& context) = 0;

  // Waits for the calibration that a commit would need, and then reads the manifest again. Call it
  // before taking a lock that other writers wait for.
  virtual Status CalibrateClock() = 0;
  // Waits up to `lock_timeout` for the writer lock (else kBusy), and prepares a takeover if this
  // process is not the owner. `options` applies if the manifest has to be read.
  virtual Result<std::unique_ptr<WriteTransaction>> BeginWrite(const ReadOptions& options,
                                                               WriterContext& session,
                                                               Duration lock_timeout) = 0;
  // As BeginWrite, for a transaction that already reads `current`. Returns kStaleSnapshot if a
  // commit followed `current`.
  virtual Result<std::unique_ptr<WriteTransaction>> UpgradeToWrite(const DatabaseVersion& current,
                                                                   const FetchContext& context,
                                                                   WriterContext& session,
                                                                   Duration lock_timeout) = 0;
  // For a request that commits, and so cannot continue on another node. Call it under the writer
  // lock. A release waits for such requests until a timeout.
  virtual RunningRequest RegisterRunningRequest() = 0;

  // Blocks until a due flush or compaction is published. A process that may exit without
  // Engine::Shutdown calls it when it closes the database.
  virtual Status FinishBackgroundWork() = 0;
};

}  // namespace coldpage
