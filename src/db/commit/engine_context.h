#pragma once

#include <atomic>

#include "cache/preload_store.h"
#include "db/base/change_log.h"
#include "db/base/change_recorder.h"
#include "db/base/clock_calibrator.h"
#include "db/base/memory_pool.h"
#include "db/base/name_log.h"
#include "db/commit/log_memory.h"
#include "db/lease/node_lease.h"
#include "db/lease/store_probe.h"
#include "db/manifest/retention.h"
#include "snapshot/tiered_cache.h"
#include "util/fifo_semaphore.h"
#include "util/permit_queue.h"
#include "util/single_flight_task.h"

namespace coldpage {

struct EngineCounters {
  std::atomic<uint64_t> cold_load_count = 0;
  std::atomic<uint64_t> preloaded_wake_count = 0;
  std::atomic<uint64_t> stale_preload_count = 0;
  std::atomic<uint64_t> lease_read_count = 0;
  std::atomic<uint64_t> validated_read_count = 0;
  std::atomic<uint64_t> saved_commit_count = 0;
  std::atomic<uint64_t> refused_commit_count = 0;
  std::atomic<uint64_t> unknown_commit_count = 0;
  std::atomic<uint64_t> takeover_count = 0;
  std::atomic<uint64_t> flush_count = 0;
  std::atomic<uint64_t> compaction_count = 0;
  std::atomic<uint64_t> deleted_object_count = 0;
};

// The services that all databases of an engine share. It outlives them and their tasks.
struct EngineContext {
  static constexpr size_t kMaxConcurrentFlushCount = 32;
  static constexpr size_t kMaxConcurrentCompactionCount = 4;
  // Without a lease, each transaction reads the manifest, which a new feed record overlaps.
  static constexpr Duration kUnleasedOpenNameTimeout = std::chrono::seconds(20);

  EngineContext(EngineOptions engine_options, std::shared_ptr<TieredCache> shared_cache)
      : options(std::move(engine_options)), cache(std::move(shared_cache)) {
    cache->SetDiskWriteCondition([this] { return scheduler.AllowsOptionalWork(); });
    if (options.lease) {
      lease = std::make_unique<NodeLease>(options, scheduler, revoker, shutdown);
    }
  }

  bool IsNode() const { return options.lease && !options.lease->url.empty(); }
  bool IsExtension() const { return !IsNode() && !options.is_short_lived; }

  // Returns whether this process holds a lease and is responsible for the database.
  bool IsPlacementNode(const std::string& database_name) const {
    return options.lease &&
           (!options.lease->is_placement_node || options.lease->is_placement_node(database_name));
  }

  // Stores what this process has recorded in `fleet_state` and `change_log`. Blocks.
  Status StoreFleetChanges() {
    Status log_status;
    RETURN_IF_ERROR(RunInParallel(runtime, 2, 2, [&](size_t index) {
      if (index == 1) return fleet_state->StoreChanges();
      log_status = change_log.StoreChanges();
      return Status();
    }));
    return log_status;
  }

  LayoutOptions GetLayoutOptions() const {
    return {.allows_boot_parts = store_format.GetFeatures().has_boot_parts,
            .allows_term_sections = store_format.GetFeatures().has_term_sections,
            .min_saved_boot_bytes = options.pack_limits.min_saved_boot_bytes,
            .min_kept_part_bytes = options.pack_limits.min_kept_part_bytes,
            .max_kept_patch_bytes = GetMaxKeptPatchBytes(options.pack_limits)};
  }

  // See TermMemoryReserver.
  Result<TermBuildMemory> ReserveTermMemory(uint64_t byte_count) {
    ASSIGN_OR_RETURN(MemoryPool::Grant grant, term_memory.ReserveBytes(byte_count));
    if (grant.reservation) byte_count = grant.reservation.get_deleter().byte_count;
    return TermBuildMemory{byte_count, std::move(grant.reservation)};
  }

  // Returns the time of the StoreClock in the unit of the manifest.
  uint64_t GetUnixMilliseconds() const {
    return ToWholeMilliseconds(scheduler.GetClock().GetTime().time_since_epoch());
  }

  const EngineOptions options;
  Runtime& runtime = *options.runtime;
  FetchScheduler scheduler{runtime, options.store, options.fetch};
  const std::shared_ptr<TieredCache> cache;
  const std::shared_ptr<FleetState> fleet_state = FleetState::Create(scheduler);
  NameLog deletion_log{scheduler, "deletions", "pending-deletions/"};
  ChangeLog change_log{scheduler};
  std::shared_ptr<PreloadStore> preload_store;  // Null without index preload.
  TaskGroup tasks{runtime};
  // Shutdown waits for these, since destruction cancels their requests.
  TaskGroup marker_deletions{runtime};
  StopSignal shutdown{runtime};     // Ends periodic work and refuses new writers.
  StopSignal destruction{runtime};  // Also ends the resolution of manifest writes.
  StoreFormatTracker store_format{options, scheduler};
  ChangeRecorder change_recorder{
      scheduler, options.limits.feed_record_lifetime,
      options.lease ? options.limits.idle_timeout : kUnleasedOpenNameTimeout,
      [this] { return store_format.GetFeatures().has_change_feed; }};
  // The work of the feed's collectors that can outlast a reader's request.
  SingleFlightTask<Result<bool>> feed_reporting{runtime, tasks};
  SingleFlightTask<Result<bool>> feed_settlement{runtime, tasks};
  SingleFlightTask<Status> feed_deletion{runtime, tasks};
  SingleFlightTask<Status> feed_maintenance{runtime, tasks};
  LeaseRevoker revoker{scheduler, tasks, shutdown};
  StoreProbe probe{scheduler, store_format, revoker, tasks,
                   [this] { change_recorder.StoreIfDue(); }};
  ClockCalibrator clock_calibrator{scheduler};
  std::unique_ptr<NodeLease> lease;  // Null in an unleased process.
  FifoSemaphore flush_permits{runtime, kMaxConcurrentFlushCount};
  FifoSemaphore compaction_permits{runtime, kMaxConcurrentCompactionCount};
  PermitQueue waiting_flushes{flush_permits, tasks};
  PermitQueue waiting_compactions{compaction_permits, tasks};
  // Lock order: history memory, bulk or flush memory, a rewrite lock, a writer lock, commit memory.
  MemoryPool history_memory{runtime, options.history_memory_bytes};
  MemoryPool bulk_memory{runtime, options.bulk_memory_bytes};
  MemoryPool term_memory{runtime, options.bulk_memory_bytes};  // Its holders take no lock.
  MemoryPool flush_memory{runtime, options.commit_memory_bytes / 2};
  MemoryPool commit_memory{runtime, options.commit_memory_bytes};
  // For small commits that `log_memory` has no room for. They do not wait behind large ones.
  MemoryPool small_upload_memory{runtime, options.commit_memory_bytes / 2, 0};
  ResourceBudget log_memory = CreateLogMemoryBudget(options.limits.max_open_database_bytes);
  std::atomic<bool> is_draining = false;  // See StartDraining.
  std::atomic<bool> is_isolated = false;  // See SetIsolated.
  // Set on a node without a master key that started before the store had keys. It creates plain
  // databases until the rolling restart that introduces the key reaches it.
  std::atomic<bool> precedes_key_rings = false;
  EngineCounters counters;
};

}  // namespace coldpage
