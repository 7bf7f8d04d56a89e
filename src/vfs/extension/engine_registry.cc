#include "vfs/extension/engine_registry.h"

#include <cstdlib>
#include <map>
#include <thread>

#include "util/file_descriptor.h"
#include "util/fork_safety.h"
#include "util/log.h"
#include "util/mutex.h"
#include "vfs/closing_work.h"
#include "vfs/http_peer_client.h"

namespace coldpage {
namespace {

constexpr int kMaxCacheDirectoryCount = 1024;

struct RegisteredEngine {
  StoreSettings settings;  // With every default filled in.
  std::shared_ptr<ObjectStore> store;
  std::unique_ptr<Engine> engine;
};

struct Registry {
  Mutex mutex;
  std::map<std::string, RegisteredEngine> engines GUARDED_BY(mutex);
};

Registry& GetRegistry() { return GetProcessInstance<Registry>(); }

void ShutDownEngines() {
  MarkStoresClosed();
  // The thread-local objects of the exiting thread are already destroyed.
  std::thread([] {
    const MutexLock lock(GetRegistry().mutex);
    for (const auto& [url, registered] : GetRegistry().engines) {
      RunClosingWork(*registered.engine, [&engine = *registered.engine] {
        if (const Status status = engine.Shutdown(); !status.ok()) {
          GetLogger().warn("shutdown: {}", status.ToString());
        }
      });
      registered.engine->GetScheduler().Shutdown();
      registered.store->CloseConnections();
    }
  }).join();
}

template <typename T>
T ApplyDefault(std::optional<T>& setting, T default_value) {
  if (!setting) setting = std::move(default_value);
  return *setting;
}

Result<std::unique_ptr<Engine>> CreateEngine(std::shared_ptr<ObjectStore> store,
                                             StoreSettings& settings) {
  EngineOptions options{.store = std::move(store)};
  options.peer_client = CreateHttpPeerClient(GetPeerCredentialsFromEnvironment());
  CacheOptions& cache = options.cache;
  cache.memory_bytes = ApplyDefault(settings.memory_cache_bytes, cache.memory_bytes);
  cache.disk_directory = ApplyDefault(settings.disk_cache_directory, cache.disk_directory);
  cache.disk_bytes = ApplyDefault(settings.disk_cache_bytes, cache.disk_bytes);
  cache.hydrates = ApplyDefault(settings.hydrates, cache.hydrates);
  if (ApplyDefault(settings.holds_lease, false)) {
    const std::string random_id =
        fmt::format("embedded-{:016x}", options.runtime->GenerateRandom());
    options.lease = LeaseOptions{.node_id = ApplyDefault(settings.node_id, random_id)};
  }
  // The workers of a server have the same URI, and a cache directory serves one process.
  for (int index = 1;; ++index) {
    Result<std::unique_ptr<Engine>> engine = Engine::Create(options);
    if (engine.status().code() != StatusCode::kBusy || cache.disk_directory.empty() ||
        index == kMaxCacheDirectoryCount) {
      return engine;
    }
    cache.disk_directory = fmt::format("{}/process-{}", *settings.disk_cache_directory, index);
  }
}

template <typename T>
Status CheckSetting(std::string_view name, const std::optional<T>& requested,
                    const std::optional<T>& current) {
  if (!requested || requested == current) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "URI parameter {} differs from the first open of this store in this process",
                   name);
}

Status CheckSettings(const StoreSettings& requested, const StoreSettings& current) {
  RETURN_IF_ERROR(
      CheckSetting("memory_cache_size", requested.memory_cache_bytes, current.memory_cache_bytes));
  RETURN_IF_ERROR(
      CheckSetting("cache_dir", requested.disk_cache_directory, current.disk_cache_directory));
  RETURN_IF_ERROR(CheckSetting("hydration", requested.hydrates, current.hydrates));
  RETURN_IF_ERROR(CheckSetting("cache_size", requested.disk_cache_bytes, current.disk_cache_bytes));
  RETURN_IF_ERROR(CheckSetting("lease", requested.holds_lease, current.holds_lease));
  return CheckSetting("node_id", requested.node_id, current.node_id);
}

}  // namespace

std::string GetStoreLocation(const Engine& engine) {
  Registry& registry = GetRegistry();
  const MutexLock lock(registry.mutex);
  const auto& [url, registered] = *std::ranges::find(
      registry.engines, &engine, [](const auto& entry) { return entry.second.engine.get(); });
  return registered.store->GetEndpoint() + url;
}

Result<Engine*> GetProcessEngine(StoreSettings settings) {
  ASSIGN_OR_RETURN(settings.url, ResolveStoreUrl(settings.url));
  const std::string key = settings.url.substr(0, settings.url.find_last_not_of('/') + 1);
  EnableForkSafety();
  ReserveStandardDescriptors();
  Registry& registry = GetRegistry();
  const MutexLock lock(registry.mutex);
  if (const auto found = registry.engines.find(key); found != registry.engines.end()) {
    RETURN_IF_ERROR(CheckSettings(settings, found->second.settings));
    return found->second.engine.get();
  }
  ASSIGN_OR_RETURN(const auto store, OpenObjectStore(settings.url, GetUnpooledStoreOptions()));
  ASSIGN_OR_RETURN(std::unique_ptr<Engine> engine, CreateEngine(store, settings));
  // Handlers run in reverse order, so this one runs before the cleanup of the libraries that the
  // store has just initialized.
  std::atexit(ShutDownEngines);
  registry.engines[key] = {std::move(settings), store, std::move(engine)};
  return registry.engines[key].engine.get();
}

}  // namespace coldpage
