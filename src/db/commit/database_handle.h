#pragma once

// One open database: joins its reader, ownership and maintenance, and decides when background work
// starts. Every background task holds a reference, which prevents eviction.

#include "db/commit/maintenance.h"

namespace coldpage {

// Returns a version without its snapshot.
DatabaseVersion DescribePastVersion(const Manifest& manifest, const RetainedVersion& retained);

class DatabaseHandle final : public Database, public std::enable_shared_from_this<DatabaseHandle> {
 public:
  DatabaseHandle(EngineContext& engine, std::string database_name);
  ~DatabaseHandle() override { engine_.change_recorder.CloseDatabase(name_); }

  const std::string& GetName() const override { return name_; }
  Result<DatabaseVersion> BeginRead(const ReadOptions& options) override;
  uint64_t GetKnownEpoch() const override;
  bool CanReadUnderLease() const override { return reader_->ReadUnderLease().has_value(); }
  Result<DatabaseVersion> BeginReadAt(const std::string& selector,
                                      const FetchContext& context) override;
  Status CalibrateClock() override { return ownership_.CalibrateClock(); }
  Result<std::unique_ptr<WriteTransaction>> BeginWrite(const ReadOptions& options,
                                                       WriterContext& session,
                                                       Duration lock_timeout) override;
  Result<std::unique_ptr<WriteTransaction>> UpgradeToWrite(const DatabaseVersion& current,
                                                           const FetchContext& context,
                                                           WriterContext& session,
                                                           Duration lock_timeout) override;
  RunningRequest RegisterRunningRequest() override { return ownership_.RegisterRunningRequest(); }
  Status FinishBackgroundWork() override;

  EngineContext& GetEngine() const { return engine_; }
  VersionReader& GetReader() const { return *reader_; }
  Ownership& GetOwnership() { return ownership_; }
  Maintenance& GetMaintenance() { return maintenance_; }

  // See ChangeRecorder::OpenDatabase. Takes no lock if it was called recently.
  void OpenForChanges(RecordStart start = RecordStart::kNext);
  // Called after each saved commit and takeover.
  void RecordWrite();
  void RecordUse() { last_use_time_ = engine_.runtime.GetTime(); }
  TimePoint GetLastUseTime() const { return last_use_time_; }
  // Called periodically while a waiting writer would end the database's idle write transaction.
  void RecordIdleWriter() { idle_writer_time_ = engine_.runtime.GetTime(); }
  TimePoint GetIdleWriterTime() const { return idle_writer_time_; }
  // Returns whether RunIdleWork has work: after a wake or a write, or if that work was deferred.
  bool TakeIdleWork(bool is_eviction_due) {
    return has_idle_work_.exchange(false) || (is_eviction_due && has_deferred_work_);
  }
  // Only the next wake reads the hints, so after the first time they are stored only if
  // `is_eviction_due`. Flushes and compactions store them too. The hydration copy is large, so it
  // is always deferred.
  void RunIdleWork(bool is_eviction_due);
  // Releases the database in the background if it is idle, and placed on another node.
  void StartReleaseIfDue(const std::function<bool(const std::string&)>& is_in_use);
  // The two steps of a handover. The first returns the released epoch. The second fails unless the
  // newest manifest is that release, or this node has taken over since. Both block.
  Result<uint64_t> ReleaseForSuccessor();
  Status TakeOverReleased(uint64_t released_epoch);
  // Reads the manifest in the background if this process is its owner, which otherwise never does.
  void StartOwnerValidation();
  // Starts it again if its read has failed. Call it periodically.
  void RepeatFailedOwnerValidation() {
    if (has_failed_owner_validation_->exchange(false)) StartOwnerValidation();
  }
  // Runs `task` in the background, and keeps this handle open until it ends.
  void SpawnTask(Task task);
  // Also waits for the rewrites that have no permit yet.
  void WaitForBackgroundTasks();
  // A rewrite that waits for its permit has no task, but references this handle.
  int GetWaitingRewriteCount() const { return waiting_rewrite_count_; }
  // The next write finds them due again.
  void CancelWaitingRewrites();
  // Publishes the queued changes, and blocks until they are resolved.
  Status DrainQueue();
  bool HasUnresolvedWrite() const;
  uint64_t GetMemoryBytes() const;
  // Keeps only the manifest and the ownership. The next use loads the snapshot again.
  void ReleaseSnapshots();

 private:
  Result<DatabaseVersion> ReadCurrentVersion(const ReadOptions& options, bool starts_takeover);
  // `expected_state_id` is that of a transaction that already reads.
  Result<std::unique_ptr<WriteTransaction>> StartTransaction(
      std::optional<uint64_t> expected_state_id, const ReadOptions& options, WriterContext& session,
      Duration lock_timeout);
  // Fences `session` if it has written, and `epoch` is not the epoch that it wrote in.
  void StartTakeoverIfDue();
  void StartPreloadedTakeover(const ManifestPointer& preloaded);
  Status FinishTakeover(const ManifestPointer& saved);
  Status TakeOver(const AccessRequest& request);
  void StartRewriteIfDue(bool is_idle);
  // A null `permit` cancels the rewrite.
  void StartRewrite(RewriteKind kind, bool is_idle, FifoSemaphore::Permit permit);

  EngineContext& engine_;
  const std::string name_;
  const std::shared_ptr<VersionReader> reader_;
  Ownership ownership_;
  Maintenance maintenance_;
  const std::shared_ptr<TaskGroup> tasks_;
  std::atomic<TimePoint> last_use_time_;
  std::atomic<bool> has_been_read_ = false;
  std::atomic<bool> was_absent_ = false;  // At the last read of the manifest for a transaction.
  // Shared with a store callback, which must not become the last owner of this handle.
  const std::shared_ptr<std::atomic<bool>> has_failed_owner_validation_ =
      std::make_shared<std::atomic<bool>>(false);
  std::atomic<bool> has_idle_work_ = false;
  std::atomic<int> waiting_rewrite_count_ = 0;
  std::atomic<TimePoint> last_write_time_ = TimePoint::min();
  std::atomic<TimePoint> idle_writer_time_ = TimePoint::min();
  std::atomic<TimePoint> next_open_time_ = TimePoint::min();
  std::atomic<TimePoint> hint_time_ = TimePoint::min();
  std::atomic<bool> has_stored_hints_ = false;
  std::atomic<bool> has_deferred_work_ = false;
  // kNoDeadline while a background takeover runs.
  std::atomic<TimePoint> next_takeover_time_ = TimePoint::min();
};

}  // namespace coldpage
