#pragma once

#include "db/commit/cleanup_markers.h"
#include "db/engine/deletion_purger.h"
#include "db/engine/index_preloader.h"
#include "fleet/first_statements.h"

namespace coldpage {

// One process's access to one store: its scheduler, caches, lease, open databases and background
// work. Thread-safe. Databases and snapshots must not outlive it.
class Engine {
 public:
  // With `options.lease`, probes the store and blocks until the lease is held, unless an earlier
  // incarnation has to be revoked first: then reads work at once, and writes wait for the lease.
  static Result<std::unique_ptr<Engine>> Create(EngineOptions options);
  // Calls Shutdown.
  ~Engine();

  // Makes no request: a missing database is reported by BeginRead. Idle databases that have no
  // other reference are evicted.
  Result<std::shared_ptr<Database>> OpenDatabase(const std::string& database_name);
  // Stops lease reads of the database, finishes its queued commits, and writes `owner = none`.
  Status ReleaseDatabase(const std::string& database_name, ReleaseCondition condition);
  // Returns whether lease reads have stopped and the store sends no replies. A slow reply, or a
  // slow store, does not cause that.
  bool IsStoreUnreachable() const { return context_.lease && context_.lease->IsStoreUnreachable(); }
  // Evicts databases until the limits on open databases hold. A periodic task does too, but only
  // after the idle work, which a saturated process delays.
  void EvictExcessDatabases() { registry_.Evict(TimePoint::min()); }
  // Finishes due background work, then evicts every unreferenced database and clears the caches.
  // With `keeps_disk_cache`, only memory is cleared. Otherwise index preload stops for a while.
  Status DropCaches(bool keeps_disk_cache);
  // Removes the databases that any process has deleted from memory and from the disk cache.
  // `close_connections` should close the idle connections of the named database. Call it
  // periodically, from one thread at a time. Each call sends one store request. Returns the names
  // of the databases whose cached data it has erased.
  Result<std::vector<std::string>> PurgeDeletedDatabases(
      const std::function<void(const std::string&)>& close_connections) {
    return purger_.PurgeDatabases(close_connections);
  }
  // Makes a process that has written and is not a node run the due cleanups, since the store may
  // have no node. A periodic task and Shutdown call it. Unless `is_background`, it does a bounded
  // amount of work at most once in each cleanup interval, and skips databases that have a write
  // transaction, which can be the caller's own.
  void RunDueCleanups(bool is_background);
  // Finishes queued commits. A node revokes its lease, and an unleased process runs due flushes.
  // Afterwards validated reads still work, and writes are refused with kOverloaded.
  Status Shutdown();

  // Returns the format that this process may write. It never decreases, and is the store's before
  // the first lease or manifest is written. Takes no lock and makes no request.
  StoreFormat GetWritableFormat() const { return context_.store_format.GetWritableFormat(); }
  StoreFeatures GetStoreFeatures() const { return context_.store_format.GetFeatures(); }

  Runtime& GetRuntime() { return context_.runtime; }
  FetchScheduler& GetScheduler() { return context_.scheduler; }
  TieredCache& GetCache() { return *context_.cache; }
  FleetState& GetFleetState() { return *context_.fleet_state; }
  const FirstStatements& GetFirstStatements() const { return first_statements_; }
  // See FirstStatements::RecordStatement. Prepares the next wakes in the background.
  // Returns false if it has skipped the statement.
  bool RecordFirstStatement(std::string_view sql_text, uint64_t database_bytes);
  // Stores the size classes and the names of the databases that this process has changed. Blocks.
  Status StoreFleetChanges() { return context_.StoreFleetChanges(); }
  IndexPreloader* GetPreloader() { return preloader_.get(); }  // Null without index preload.
  EngineStats GetStats() const;

  // For the operations that are built on the protocol.
  EngineContext& GetContext() { return context_; }
  DatabaseRegistry& GetRegistry() { return registry_; }
  Result<std::shared_ptr<DatabaseHandle>> OpenHandle(const std::string& database_name) {
    return registry_.Open(database_name);
  }

 private:
  Engine(EngineOptions options, std::shared_ptr<TieredCache> cache)
      : context_(std::move(options), std::move(cache)) {}
  Status Start();
  // Runs `task` every `interval` until shutdown.
  void StartPeriodicTask(std::string_view name, Duration interval, std::function<Status()> task);
  void OpenPreloadStore();
  void ReleaseOnRequest(const std::string& database_name);
  // Returns whether this node runs the due cleanup of the database.
  bool IsCleanupNode(const std::string& database_name);
  Status CleanMarkedDatabases(const MarkerSelection& selection);
  // Calls `visit` for every open database, and returns the first error.
  Status VisitDatabases(const std::function<Status(DatabaseHandle&)>& visit);

  EngineContext context_;
  DatabaseRegistry registry_{context_};
  DeletionPurger purger_{context_, registry_};
  OwnerValidator owner_validator_{context_, registry_};
  std::unique_ptr<IndexPreloader> preloader_;
  FirstStatements first_statements_;
  FifoSemaphore idle_work_lock_{context_.runtime, 1};
  TimePoint next_change_store_time_ = TimePoint::min();  // Guarded by `idle_work_lock_`.
  FifoSemaphore cleanup_lock_{context_.runtime, 1};
  TimePoint next_cleanup_time_ = TimePoint::min();  // Guarded by `cleanup_lock_`.
  std::atomic<bool> has_shutdown_started_ = false;
  Future<Status> shutdown_result_{context_.runtime};
};

}  // namespace coldpage
