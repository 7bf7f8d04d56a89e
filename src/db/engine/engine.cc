#include "db/engine/engine.h"

#include "db/base/key_store.h"
#include "db/commit/cleanup_markers.h"
#include "db/commit/feed_collector.h"
#include "db/commit/release_requests.h"
#include "db/commit/routing_state.h"
#include "db/lifecycle/cleanup.h"
#include "db/lifecycle/deletion.h"
#include "format/keys.h"
#include "util/absolute_path.h"
#include "util/log.h"
#include "util/process_limits.h"

namespace coldpage {
namespace {

constexpr Duration kIdleCheckInterval = std::chrono::seconds(1);
constexpr Duration kFeedRecordInterval = std::chrono::seconds(1);
// As many as a node keeps open by default.
constexpr size_t kPooledConnectionCount = 256;
// The other descriptors belong to the extension's host.
constexpr uint64_t kDescriptorsPerPooledConnection = 8;
constexpr Duration kOwnerValidationInterval = std::chrono::seconds(2);
constexpr Duration kFleetStateInterval = std::chrono::seconds(2);
// A change costs every node a listing, so a large fleet waits several intervals between refreshes.
constexpr size_t kMembersPerFleetStateInterval = 10;
constexpr size_t kMaxFleetStateIntervalCount = 20;
// Each stored change makes a node update a file, and a program can flush several times a second.
constexpr Duration kProgramChangeInterval = std::chrono::seconds(10);
// Dropped caches stay cold for this long.
constexpr Duration kDroppedPreloadDuration = std::chrono::minutes(10);
constexpr Duration kDropEvictionTimeout = std::chrono::milliseconds(200);
constexpr Duration kDropEvictionInterval = std::chrono::milliseconds(10);
constexpr Duration kRetryCheckInterval = std::chrono::milliseconds(50);
// Longer than the interval between a node's calls of RecordIdleWriter.
constexpr Duration kIdleWriterRecordLifetime = std::chrono::milliseconds(300);
constexpr Duration kBranchKeyRewrapInterval = std::chrono::minutes(1);
constexpr size_t kShutdownConcurrency = 32;
// Of the databases that a program does not own, it waits for the cleanup of at most this many.
constexpr size_t kMaxOtherCleanupCount = 16;

Status ValidateOptions(const EngineOptions& options) {
  if (!options.store) return {StatusCode::kInvalidArgument, "EngineOptions::store is not set"};
  const RetentionOptions& retention = options.retention;
  if (retention.restore_window < Duration::zero() ||
      retention.reader_grace_period < Duration::zero() ||
      retention.cleanup_interval <= Duration::zero()) {
    return {StatusCode::kInvalidArgument,
            "retention periods must not be negative, and the cleanup interval must be positive"};
  }
  if (!options.lease) return {};
  const LeaseOptions& lease = *options.lease;
  if (!ValidateDatabaseName(lease.node_id).ok()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "node id {:?} does not match [A-Za-z0-9][A-Za-z0-9._-]{{0,127}}",
                     lease.node_id);
  }
  if (lease.revocation_delay <= Duration::zero() || lease.revocation_delay > kMaxRevocationDelay ||
      lease.duration < lease.revocation_delay || lease.duration > kMaxLeaseDuration) {
    return MakeError(StatusCode::kInvalidArgument,
                     "revocation_delay of {} ms must be positive and at most {} ms, and duration "
                     "of {} ms between that and {} ms",
                     ToMilliseconds(lease.revocation_delay), ToMilliseconds(kMaxRevocationDelay),
                     ToMilliseconds(lease.duration), ToMilliseconds(kMaxLeaseDuration));
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<Engine>> Engine::Create(EngineOptions options) {
  RETURN_IF_ERROR(ValidateOptions(options));
  if (!options.keys) {
    ASSIGN_OR_RETURN(options.keys,
                     KeyStore::Open(*options.runtime, options.store, options.key_environment));
  }
  if (options.keys) {
    options.store = options.keys->GetDecryptedStore();
    options.cache.key_rings = options.keys->GetRingCache();
  }
  options.cache.disk_directory = MakeAbsolutePath(options.cache.disk_directory);
  ASSIGN_OR_RETURN(auto cache, TieredCache::Open(*options.runtime, options.cache));
  std::unique_ptr<Engine> engine(new Engine(std::move(options), std::move(cache)));
  RETURN_IF_ERROR(engine->Start());
  return engine;
}

Engine::~Engine() {
  if (const Status status = Shutdown(); !status.ok()) {
    GetLogger().warn("shutdown was incomplete: {}", status.ToString());
  }
  context_.destruction.Set();
  context_.scheduler.Shutdown();
  context_.tasks.WaitForTasks();
  context_.marker_deletions.WaitForTasks();
}

void Engine::OpenPreloadStore() {
  const EngineOptions& options = context_.options;
  if (options.cache.disk_directory.empty() || !options.lease || !options.lease->list_member_ids)
    return;
  auto store =
      std::make_shared<PreloadStore>(options.cache.disk_directory, options.cache.key_rings);
  // Files of an earlier run would outlive the deletion of their databases.
  if (!options.preloads_indexes) return store->Clear();
  context_.cache->ReserveDiskBytes(store->GetUsedBytes());
  context_.preload_store = std::move(store);
  preloader_ = std::make_unique<IndexPreloader>(context_, registry_, owner_validator_);
}

bool Engine::RecordFirstStatement(std::string_view sql_text, uint64_t database_bytes) {
  const std::optional<FirstStatements::Preparation> preparation =
      first_statements_.RecordStatement(sql_text, database_bytes, context_.runtime.GetTime());
  if (!preparation) return false;
  if (preparation->opens_connections) {
    context_.scheduler.OpenConnections(std::min<uint64_t>(
        kPooledConnectionCount, GetDescriptorLimit() / kDescriptorsPerPooledConnection));
  }
  if (preparation->refreshes_fleet_state && !has_shutdown_started_) {
    context_.tasks.Spawn([this] {
      const Status status = context_.fleet_state->Refresh();
      if (!status.ok()) GetLogger().info("cannot load fleet state: {}", status.ToString());
    });
  }
  return true;
}

Status Engine::Start() {
  OpenPreloadStore();
  if (context_.lease) context_.probe.Start();
  if (context_.options.loads_fleet_state) {
    const Status status = context_.fleet_state->Refresh();
    if (!status.ok()) GetLogger().warn("cannot load fleet state: {}", status.ToString());
    StartPeriodicTask(
        "fleet state", kFleetStateInterval, [this, interval_count = size_t{0}]() mutable -> Status {
          RETURN_IF_ERROR(context_.StoreFleetChanges());
          const auto& lease = context_.options.lease;
          const size_t member_count =
              lease && lease->list_member_ids ? lease->list_member_ids().size() : 0;
          if (++interval_count <
              std::min(member_count / kMembersPerFleetStateInterval, kMaxFleetStateIntervalCount)) {
            return {};
          }
          interval_count = 0;
          return context_.fleet_state->Refresh();
        });
  }
  if (context_.options.lease) {
    RETURN_IF_ERROR(context_.probe.WaitForResult());
    if (context_.IsNode() && !context_.options.keys) {
      // After an error, each creation checks the store.
      const Result<bool> has_key_rings = HasKeyRings(context_.scheduler);
      context_.precedes_key_rings = has_key_rings.ok() && !*has_key_rings;
    }
    if (context_.IsNode() && context_.options.keys) {
      // Also at the shutdown, since this process can have the last copy of a trimmed version's key.
      context_.tasks.Spawn([this, rewrap_keys = context_.options.keys->MakeRewrapTask()] {
        for (bool is_running = true; is_running;) {
          is_running = context_.shutdown.SleepFor(kBranchKeyRewrapInterval);
          if (const Status status = CatchExceptions(rewrap_keys); !status.ok()) {
            GetLogger().warn("cannot rewrap the branch keys: {}", status.ToString());
          }
        }
      });
    }
    // Spares the first write this wait. After a failure, that write calibrates.
    const auto calibrate_clock = [this] {
      std::ignore = CatchExceptions([&] { return context_.clock_calibrator.CalibrateIfNeeded(); });
    };
    // The extension's open starts a takeover. All calibrations end at the same change of the
    // store's time, so a takeover that waited for one would fence another process's first commit.
    context_.IsExtension() ? calibrate_clock() : context_.tasks.Spawn(calibrate_clock);
    RETURN_IF_ERROR(context_.lease->Start(context_.tasks, [this](const std::string& name) {
      context_.tasks.Spawn([this, name] { ReleaseOnRequest(name); });
    }));
    if (GetWritableFormat() < kNewestStoreFormat) {
      StartPeriodicTask("store format", kStoreFormatPollInterval,
                        [this] { return context_.store_format.RefreshFormat(); });
    }
    if (context_.options.lease->list_member_ids) {
      StartPeriodicTask("owner validation", kOwnerValidationInterval, [this] {
        owner_validator_.ReadChangesIfOverdue();
        return Status();
      });
    }
  }
  if (!context_.IsNode() && !context_.options.cache.disk_directory.empty()) {
    const auto purge_cache = [this] {
      return PurgeDeletedDatabases([](const std::string&) {}).status();
    };
    const uint64_t retry_count = context_.scheduler.GetStats().retry_count;
    const Future<bool> completion(context_.runtime);
    context_.tasks.Spawn([this, purge_cache, completion] {
      if (const Status status = CatchExceptions(purge_cache); !status.ok()) {
        GetLogger().warn("cannot erase deleted databases from the disk cache: {}",
                         status.ToString());
      }
      completion.SetValue(true);
      StartPeriodicTask("cache purge", context_.options.retention.cleanup_interval, purge_cache);
    });
    // The process may exit soon. No read depends on the purge, so its retries are not awaited.
    while (!completion.WaitUntil(context_.runtime.GetTime() + kRetryCheckInterval) &&
           context_.scheduler.GetStats().retry_count == retry_count) {
    }
  }
  StartPeriodicTask("cleanup", context_.options.retention.cleanup_interval, [this] {
    if (context_.IsNode())
      return CleanMarkedDatabases(
          {[this](const std::string& name, Duration) { return IsCleanupNode(name); }});
    if (context_.counters.takeover_count > 0) {
      RETURN_IF_ERROR(context_.store_format.RefreshRestoreWindow());
    }
    RunDueCleanups(/*is_background=*/true);
    return context_.store_format.RefreshFormat();
  });
  // No other work may delay a record, and Shutdown can compact for minutes before the last one.
  context_.tasks.Spawn([this] {
    while (context_.destruction.SleepFor(kFeedRecordInterval)) {
      LogExceptions([this] { context_.change_recorder.StoreIfDue(); });
    }
  });
  const ProtocolLimits& limits = context_.options.limits;
  StartPeriodicTask("idle work", kIdleCheckInterval, [this, &limits] {
    if (preloader_) preloader_->StartPassesIfDue();
    if (context_.options.expects_later_commit) {
      for (const auto& database : registry_.ListDatabases()) {
        if (const auto queue = database->GetOwnership().GetQueue()) {
          queue->RenewReadTakeoverDelayIfDue();
        }
      }
    }
    if (const auto lock = idle_work_lock_.Acquire(Duration::zero())) {
      const TimePoint now = context_.runtime.GetTime();
      registry_.RunIdleWork(now - limits.boot_hint_delay, now - limits.idle_timeout * 4 / 5);
      registry_.ReleaseSnapshots(now - limits.idle_timeout / 30);
      registry_.Evict(now - limits.idle_timeout);
      if (now >= next_change_store_time_) {
        next_change_store_time_ = now + kProgramChangeInterval;
        return context_.change_log.StoreChanges();
      }
    }
    return Status();
  });
  return {};
}

void Engine::ReleaseOnRequest(const std::string& database_name) {
  const Status status = database_name.starts_with(kPreemptionPrefix)
                            ? PreemptAndRelease(*this, database_name.substr(1))
                            : ReleaseDatabase(database_name, ReleaseCondition::kAlways);
  if (!status.ok()) GetLogger().warn("requested release failed: {}", status.ToString());
}

bool Engine::IsCleanupNode(const std::string& database_name) {
  if (context_.IsPlacementNode(database_name)) return true;
  const std::shared_ptr<DatabaseHandle> database = registry_.Find(database_name);
  const ManifestPointer latest =
      database ? database->GetReader().GetTracker().GetLatest() : nullptr;
  return latest && database->GetOwnership().IsOwner(latest->manifest);
}

Status Engine::CleanMarkedDatabases(const MarkerSelection& selection) {
  return ProcessCleanupMarkers(
      context_, selection, [this](const std::string& name) -> Result<std::optional<uint64_t>> {
        ASSIGN_OR_RETURN(const auto database, OpenHandle(name));
        const Result<CleanupResult> result =
            CleanDatabase(*database, /*is_dry_run=*/false, LiveOwnerAction::kRequestIfClosed);
        if (result.status().code() == StatusCode::kNoSuchDatabase) return std::nullopt;
        RETURN_IF_ERROR(result);
        return result->next_due_time;
      });
}

void Engine::RunDueCleanups(bool is_background) {
  // A process that has only read may lack the permission to write.
  if (context_.IsNode() || context_.counters.takeover_count == 0) return;
  const FifoSemaphore::Permit lock = cleanup_lock_.Acquire(Duration::zero());
  if (!lock || (!is_background && context_.runtime.GetTime() < next_cleanup_time_)) return;
  const Duration interval = context_.options.retention.cleanup_interval;
  next_cleanup_time_ = context_.runtime.GetTime() + interval;
  size_t other_count = 0;
  const auto is_selected = [&](const std::string& name, Duration overdue_time) {
    const std::shared_ptr<DatabaseHandle> database = registry_.Find(name);
    if (database && !is_background && database->GetOwnership().HasWriteTransaction()) {
      return false;
    }
    if (database && database->GetMaintenance().GetOwnedQueue()) return true;
    if (!context_.options.retention.applies_to_all_databases) return false;
    // A node, or an owner that still runs, is never this late.
    return overdue_time > 2 * interval && (is_background || ++other_count <= kMaxOtherCleanupCount);
  };
  std::ignore = RunInParallel(context_.runtime, 2, 2, [&](size_t index) {
    const Status status = index == 0 ? CleanMarkedDatabases({.is_selected = is_selected,
                                                             .uses_short_timeout = !is_background})
                                     : MaintainNeglectedFeed(context_);
    if (!status.ok()) GetLogger().info("cannot list the due cleanups: {}", status.ToString());
    return Status();
  });
}

void Engine::StartPeriodicTask(std::string_view name, Duration interval,
                               std::function<Status()> task) {
  context_.tasks.Spawn([this, name, interval, task = std::move(task)] {
    while (context_.shutdown.SleepFor(interval)) {
      const Status status = CatchExceptions(task);
      if (!status.ok() && !context_.shutdown.IsSet()) {
        GetLogger().warn("periodic task \"{}\" failed: {}", name, status.ToString());
      }
    }
  });
}

Result<std::shared_ptr<Database>> Engine::OpenDatabase(const std::string& database_name) {
  ASSIGN_OR_RETURN(auto database, OpenHandle(database_name));
  return database;
}

Status Engine::ReleaseDatabase(const std::string& database_name, ReleaseCondition condition) {
  if (condition == ReleaseCondition::kIfClosed && registry_.Find(database_name)) return {};
  ASSIGN_OR_RETURN(const auto database, OpenHandle(database_name));
  database->RecordUse();
  if (condition == ReleaseCondition::kForReader &&
      GetRuntime().GetTime() < database->GetIdleWriterTime() + kIdleWriterRecordLifetime) {
    return MakeError(StatusCode::kBusy, "database {:?} has an idle write transaction",
                     database_name);
  }
  return database->GetOwnership().Release(
      /*is_requested=*/condition != ReleaseCondition::kIfClosed,
      /*has_waiting_writer=*/condition == ReleaseCondition::kAlways);
}

Status Engine::VisitDatabases(const std::function<Status(DatabaseHandle&)>& visit) {
  const std::vector<std::shared_ptr<DatabaseHandle>> databases = registry_.ListDatabases();
  std::vector<Status> statuses(databases.size());
  std::ignore =
      RunInParallel(context_.runtime, databases.size(), kShutdownConcurrency, [&](size_t index) {
        statuses[index] = visit(*databases[index]);
        return Status();
      });
  for (const Status& status : statuses) RETURN_IF_ERROR(status);
  return {};
}

Status Engine::DropCaches(bool keeps_disk_cache) {
  const FifoSemaphore::Permit lock = idle_work_lock_.Acquire(Duration::max());
  RETURN_IF_ERROR(VisitDatabases([](DatabaseHandle& database) {
    database.WaitForBackgroundTasks();
    return database.FinishBackgroundWork();
  }));
  registry_.RunIdleWork(kNoDeadline, kNoDeadline);
  RETURN_IF_ERROR(VisitDatabases([](DatabaseHandle& database) {
    database.WaitForBackgroundTasks();
    return Status();
  }));
  const TimePoint eviction_time = context_.runtime.GetTime();
  registry_.Evict(kNoDeadline);
  // A periodic scan of the registry briefly references idle databases too.
  while (registry_.GetCount() > 0 &&
         context_.runtime.GetTime() < eviction_time + kDropEvictionTimeout) {
    context_.runtime.SleepFor(kDropEvictionInterval);
    registry_.Evict(eviction_time);
  }
  if (keeps_disk_cache) {
    context_.cache->ClearMemory();
  } else {
    if (preloader_) preloader_->StopPreload(kDroppedPreloadDuration);
    context_.cache->Clear();
  }
  return {};
}

Status Engine::Shutdown() {
  if (has_shutdown_started_.exchange(true)) return shutdown_result_.WaitForValue();
  RunDueCleanups(/*is_background=*/false);
  if (context_.lease) context_.lease->StopLeaseReads();
  context_.shutdown.Set();
  // A node hands over at once: the next owner finds the same flushes due. An unleased process may
  // be the only writer that the database ever has.
  Status status = VisitDatabases([&](DatabaseHandle& database) {
    Status work_status = context_.lease ? database.DrainQueue() : database.FinishBackgroundWork();
    // After a failure, the purge's cleanup marker erases them.
    if (context_.options.is_short_lived) std::ignore = EraseUploadsIfPurged(database);
    return work_status;
  });
  if (context_.lease) {
    if (Status lease_status = context_.lease->EndOwnLease(); status.ok()) {
      status = std::move(lease_status);
    }
  }
  std::ignore = RunInParallel(context_.runtime, 2, 2, [this](size_t index) {
    const Status log_status =
        index == 0 ? context_.change_recorder.Close() : context_.change_log.StoreChanges();
    if (!log_status.ok()) {
      GetLogger().info("{}: {}",
                       index == 0 ? "the change feed will be late"
                                  : "nodes will not preload the changed databases",
                       log_status.ToString());
    }
    return Status();
  });
  context_.marker_deletions.WaitForTasks();
  shutdown_result_.SetValue(status);
  return status;
}

EngineStats Engine::GetStats() const {
  const EngineCounters& counters = context_.counters;
  return {.open_database_count = registry_.GetCount(),
          .cold_load_count = counters.cold_load_count,
          .preloaded_wake_count = counters.preloaded_wake_count,
          .stale_preload_count = counters.stale_preload_count,
          .lease_read_count = counters.lease_read_count,
          .validated_read_count = counters.validated_read_count,
          .saved_commit_count = counters.saved_commit_count,
          .refused_commit_count = counters.refused_commit_count,
          .unknown_commit_count = counters.unknown_commit_count,
          .takeover_count = counters.takeover_count,
          .lost_lease_count = context_.lease ? context_.lease->GetLossCount() : 0,
          .flush_count = counters.flush_count,
          .compaction_count = counters.compaction_count,
          .deleted_object_count = counters.deleted_object_count,
          .has_valid_lease = context_.lease && context_.lease->IsHeld()};
}

}  // namespace coldpage
