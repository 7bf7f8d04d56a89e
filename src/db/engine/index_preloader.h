#pragma once

// Keeps the planning metadata of a node's idle databases on its disk. See docs/guides/preload.md.
//
// Invariants:
//  1. A preloaded manifest never answers a read. Segments and sections are found by checksum.
//  2. An idle database causes requests only when its file is missing or is known to be stale.
//  3. A file is not written from a manifest that was read before its database was purged.

#include "db/engine/database_directory.h"
#include "db/engine/database_registry.h"
#include "db/engine/owner_validator.h"
#include "db/engine/preload_table.h"

namespace coldpage {

struct PreloadStats {
  bool is_stopped = false;
  bool is_complete = false;  // No work remained after the last pass.
  PreloadProgress progress;
  uint64_t disk_bytes = 0;
};

// Thread-safe.
class IndexPreloader {
 public:
  // Requires `engine.preload_store`.
  IndexPreloader(EngineContext& engine, DatabaseRegistry& registry,
                 OwnerValidator& owner_validator);

  // Starts a task that applies changes, and runs jobs until none remains or the load forbids them.
  // Call it periodically, from one task. It uses a thread only if the process can spare one.
  void StartPassesIfDue();
  // Deletes all files, and runs no pass for `duration`. Blocks.
  void StopPreload(Duration duration);
  // Ends a stop. `is_complete` stays false until all changes before this call are loaded.
  void StartPreload();

  PreloadStats GetStats() const;

 private:
  void RunPasses();
  // Returns whether another pass should follow at once.
  Result<bool> RunPass();
  bool CanRunJobs(PreloadJob::Kind kind) const;
  Status ApplyChanges(bool appends_pending_changes);
  Status ScanDirectoryIfDue();
  // Marks open databases stale if their manifest has changed, and returns those that are in use.
  DatabaseIdSet CheckOpenDatabases();
  // Returns whether the jobs made progress, and none has to be repeated.
  bool RunJobs(std::vector<PreloadJob> jobs);
  Result<ManifestPointer> ReadCurrentManifest(const std::string& database_name);
  Status RunJob(PreloadJob& job, std::atomic<uint64_t>& reserved_bytes);

  // The position in the change log and the names of stale files survive a restart.
  std::string GetStatePath() const;
  void LoadState();
  void SaveState();

  EngineContext& engine_;
  DatabaseRegistry& registry_;
  OwnerValidator& owner_validator_;
  PreloadStore& store_;
  std::atomic<TimePoint> stop_end_time_ = TimePoint::min();
  std::atomic<TimePoint> next_pass_time_ = TimePoint::min();  // kNoDeadline while passes run.
  std::atomic<uint64_t> start_count_ = 1;

  FifoSemaphore pass_lock_{engine_.runtime, 1};  // Guards the members up to `mutex_`.
  PreloadTable table_;
  NameList changes_;
  std::optional<uint64_t> next_sequence_;  // Nullopt before LoadState.
  std::optional<uint64_t> saved_sequence_;
  std::optional<DirectoryScan> scan_;
  TimePoint next_scan_time_ = TimePoint::min();
  TimePoint next_change_poll_time_ = TimePoint::min();
  std::map<std::string, std::string> open_database_etags_;
  std::set<std::string> used_section_names_;
  uint64_t used_section_checksum_ = 0;
  TimePoint next_section_refresh_time_ = TimePoint::min();
  uint64_t applied_start_count_ = 0;
  std::tuple<uint64_t, uint64_t, uint64_t, DatabaseIdSet> plan_inputs_;

  mutable Mutex mutex_;
  PreloadProgress progress_ GUARDED_BY(mutex_);
  uint64_t completed_start_count_ GUARDED_BY(mutex_) = 0;  // Zero while work remains.
};

}  // namespace coldpage
