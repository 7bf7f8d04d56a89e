#pragma once

#include "db/cleanup_markers.h"
#include "db/deletion_purger.h"
#include "db/index_preloader.h"

namespace coldpage {

// The only implementation of Engine. It runs the periodic tasks of a process.
class EngineImplementation final : public Engine {
 public:
  EngineImplementation(EngineOptions options, std::shared_ptr<SharedCache> cache)
      : context_(std::move(options), std::move(cache)) {}
  ~EngineImplementation() override;

  Status Start();
  EngineContext& GetContext() { return context_; }
  DatabaseRegistry& GetRegistry() { return registry_; }
  Result<std::shared_ptr<DatabaseHandle>> OpenHandle(const std::string& database_name) {
    return registry_.Open(database_name);
  }

  Result<std::shared_ptr<Database>> OpenDatabase(const std::string& database_name) override;
  Status ReleaseDatabase(const std::string& database_name, ReleaseCondition condition) override;
  bool IsCutOffFromStore() const override { return context_.lease && context_.lease->IsCutOff(); }
  Status DropCaches(bool keeps_disk_cache) override;
  Result<std::vector<std::string>> PurgeDeletedDatabases(
      const std::function<void(const std::string&)>& close_connections) override {
    return purger_.PurgeDatabases(close_connections);
  }
  void RunDueCleanups(bool is_background) override;
  Status Shutdown() override;

  StoreFormat GetWritableFormat() const override {
    return context_.store_format.GetWritableFormat();
  }
  Runtime& GetRuntime() override { return context_.runtime; }
  FetchScheduler& GetScheduler() override { return context_.scheduler; }
  SharedCache& GetCache() override { return *context_.cache; }
  FleetState& GetFleetState() override { return *context_.fleet_state; }
  Status StoreFleetChanges() override { return context_.StoreFleetChanges(); }
  IndexPreloader* GetPreloader() override { return preloader_.get(); }
  EngineStats GetStats() const override;

 private:
  // Runs `task` every `interval` until shutdown.
  void StartPeriodicTask(std::string_view name, Duration interval, std::function<Status()> task);
  void OpenPreloadStore();
  void StartNodeTasks(const LeaseOptions& lease);
  void ReleaseOnRequest(const std::string& database_name);
  // Returns whether this node runs the due cleanup of the database.
  bool IsCleanupNode(const std::string& database_name);
  Status CleanMarkedDatabases(const MarkerSelection& selection);
  // Calls `visit` for every open database, and returns the first error.
  Status VisitDatabases(const std::function<Status(DatabaseHandle&)>& visit);

  EngineContext context_;
  DatabaseRegistry registry_{context_};
  DeletionPurger purger_{context_, registry_};
  std::unique_ptr<IndexPreloader> preloader_;
  FifoSemaphore idle_work_lock_{context_.runtime, 1};
  TimePoint next_change_store_time_ = TimePoint::min();  // Guarded by `idle_work_lock_`.
  FifoSemaphore cleanup_lock_{context_.runtime, 1};
  TimePoint next_cleanup_time_ = TimePoint::min();  // Guarded by `cleanup_lock_`.
  std::atomic<bool> has_shutdown_started_ = false;
  Future<Status> shutdown_result_{context_.runtime};
};

inline EngineContext& GetEngineContext(Engine& engine) {
  return static_cast<EngineImplementation&>(engine).GetContext();
}

}  // namespace coldpage
