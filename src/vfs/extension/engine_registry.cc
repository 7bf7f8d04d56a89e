#include "vfs/extension/engine_registry.h"

#include <openssl/ssl.h>

#include <cstdlib>
#include <filesystem>
#include <map>
#include <thread>

#include "db/commit/engine_context.h"
#include "util/file_descriptor.h"
#include "util/fork_safety.h"
#include "util/log.h"
#include "util/mutex.h"
#include "vfs/application/closing_work.h"
#include "vfs/application/http_peer_client.h"
#include "vfs/application/machine_lock.h"

namespace coldpage {
namespace {

constexpr int kMaxCacheDirectoryCount = 1024;
constexpr Duration kStoreOpenExitTimeout = std::chrono::seconds(1);

struct RegisteredEngine {
  StoreSettings settings;  // With every default filled in.
  std::shared_ptr<ObjectStore> store;
  std::unique_ptr<Engine> engine;  // Null until its creation has succeeded.
  bool is_shut_down = false;
  // A creation waits for the store, so it must not hold the registry's mutex.
  std::mutex creation_mutex;
};

// An immutable list of the engines of this process and its ancestors, newest first. A forked child
// can read it, unlike its parent's registry.
struct CreatedEngine {
  std::string key;
  StoreSettings settings;
  std::string absolute_cache_directory;
  const CreatedEngine* next = nullptr;
};

constinit std::atomic<const CreatedEngine*> newest_created_engine = nullptr;

struct Registry {
  Mutex mutex;
  std::map<std::string, RegisteredEngine> engines GUARDED_BY(mutex);
  std::atomic<int> opening_store_count = 0;
  std::atomic<std::thread::id> exiting_thread_id;
};

Registry& GetRegistry() { return GetProcessInstance<Registry>(); }

// OpenObjectStore uses OpenSSL before ShutDownEngines is registered.
void WaitForOpeningStores() {
  GetRegistry().exiting_thread_id = std::this_thread::get_id();
  const auto deadline = std::chrono::steady_clock::now() + kStoreOpenExitTimeout;
  while (GetRegistry().opening_store_count > 0 && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

void ShutDownEngines() {
  MarkStoresClosed();
  // The thread-local objects of the exiting thread are already destroyed.
  std::thread([] {
    const MutexLock lock(GetRegistry().mutex);
    for (auto& [url, registered] : GetRegistry().engines) {
      if (registered.engine && !std::exchange(registered.is_shut_down, true)) {
        RunClosingWork(*registered.engine, [&engine = *registered.engine] {
          if (const Status status = engine.Shutdown(); !status.ok()) {
            GetLogger().warn("shutdown: {}", status.ToString());
          }
        });
        registered.engine->GetScheduler().Shutdown();
      }
      if (registered.store) registered.store->CloseConnections();
    }
  }).join();
}

template <typename T>
T ApplyDefault(std::optional<T>& setting, T default_value) {
  if (!setting) setting = std::move(default_value);
  return *setting;
}

// Gives a forked child the settings that it omits. Returns whether an ancestor has its node id.
// `holds_lease` is not inherited: after a child's _exit, the next writer waits for its lease.
bool InheritSettings(const std::string& key, StoreSettings& settings) {
  bool is_node_id_used = false;
  for (const CreatedEngine* created = newest_created_engine; created != nullptr;
       created = created->next) {
    if (created->key != key) continue;
    const auto inherit_setting = [&](auto member) {
      if (!(settings.*member).has_value()) settings.*member = created->settings.*member;
    };
    inherit_setting(&StoreSettings::memory_cache_bytes);
    inherit_setting(&StoreSettings::disk_cache_directory);
    inherit_setting(&StoreSettings::disk_cache_bytes);
    inherit_setting(&StoreSettings::hydrates);
    inherit_setting(&StoreSettings::node_id);
    is_node_id_used |= settings.node_id == created->settings.node_id;
  }
  return is_node_id_used;
}

// An ancestor's relative `directory` keeps its meaning after a change of the working directory.
std::string ResolveCacheDirectory(const std::string& key, const std::string& directory) {
  for (const CreatedEngine* created = newest_created_engine; created != nullptr;
       created = created->next) {
    if (created->key == key && created->settings.disk_cache_directory == directory) {
      return created->absolute_cache_directory;
    }
  }
  if (directory.empty()) return {};
  std::error_code error;
  const std::filesystem::path path = std::filesystem::absolute(directory, error);
  return error ? directory : path.string();
}

Result<std::unique_ptr<Engine>> CreateEngine(const std::string& key,
                                             std::shared_ptr<ObjectStore> store,
                                             StoreSettings& settings,
                                             std::string& absolute_cache_directory) {
  const bool is_node_id_used = InheritSettings(key, settings);
  EngineOptions options{.store = std::move(store)};
  options.peer_client = CreateHttpPeerClient(GetPeerCredentialsFromEnvironment());
  CacheOptions& cache = options.cache;
  cache.memory_bytes = ApplyDefault(settings.memory_cache_bytes, cache.memory_bytes);
  absolute_cache_directory =
      ResolveCacheDirectory(key, ApplyDefault(settings.disk_cache_directory, cache.disk_directory));
  cache.disk_directory = absolute_cache_directory;
  cache.disk_bytes = ApplyDefault(settings.disk_cache_bytes, cache.disk_bytes);
  cache.hydrates = ApplyDefault(settings.hydrates, cache.hydrates);
  if (ApplyDefault(settings.holds_lease, false)) {
    const std::string random_id =
        fmt::format("{}{:016x}", kExtensionNodeIdPrefix, options.runtime->GenerateRandom());
    const std::string node_id = ApplyDefault(settings.node_id, random_id);
    options.lease = LeaseOptions{.node_id = is_node_id_used ? random_id : node_id};
    options.lease->begin_read_takeover = [prefix = options.store->GetEndpoint() + key +
                                                   "/"](const std::string& database_name) {
      return MachineLock::BeginReadTakeover(prefix + database_name);
    };
  }
  // The workers of a server have the same URI, and a cache directory serves one process.
  for (int index = 1;; ++index) {
    Result<std::unique_ptr<Engine>> engine = Engine::Create(options);
    if (engine.status().code() != StatusCode::kBusy || cache.disk_directory.empty() ||
        index == kMaxCacheDirectoryCount) {
      return engine;
    }
    cache.disk_directory = fmt::format("{}/process-{}", absolute_cache_directory, index);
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

Result<Engine*> GetOrCreateEngine(StoreSettings settings, bool checks_settings) {
  ASSIGN_OR_RETURN(settings.url, ResolveStoreUrl(settings.url));
  const std::string key = settings.url.substr(0, settings.url.find_last_not_of('/') + 1);
  EnableForkSafety();
  ReserveStandardDescriptors();
  Registry& registry = GetRegistry();
  MutexLock lock(registry.mutex);
  RegisteredEngine& registered = registry.engines[key];
  lock.unlock();
  const std::lock_guard creation_lock(registered.creation_mutex);
  if (registered.engine) {
    if (checks_settings) RETURN_IF_ERROR(CheckSettings(settings, registered.settings));
    return registered.engine.get();
  }
  ++registry.opening_store_count;
  const auto decrement_count = [](std::atomic<int>* count) { --*count; };
  std::unique_ptr<std::atomic<int>, decltype(decrement_count)> count_guard(
      &registry.opening_store_count);
  // Only the exiting thread cannot race with the remaining exit handlers.
  if (const std::thread::id exiting_thread_id = registry.exiting_thread_id;
      exiting_thread_id != std::thread::id() && exiting_thread_id != std::this_thread::get_id()) {
    return Status(StatusCode::kUnsupported,
                  "the process is exiting; open the store before main returns");
  }
  ASSIGN_OR_RETURN(const auto store, OpenObjectStore(settings.url, GetUnpooledStoreOptions()));
  // Handlers run in reverse order, so this one runs before the cleanup of the libraries that the
  // store has just initialized.
  std::atexit(ShutDownEngines);
  lock.lock();
  registered.store = store;
  lock.unlock();
  count_guard.reset();
  std::string absolute_cache_directory;
  ASSIGN_OR_RETURN(std::unique_ptr<Engine> engine,
                   CreateEngine(key, store, settings, absolute_cache_directory));
  std::atexit(ShutDownEngines);  // Likewise for those of the engine.
  lock.lock();
  newest_created_engine =
      new CreatedEngine{key, settings, absolute_cache_directory, newest_created_engine};
  registered.settings = std::move(settings);
  registered.store = engine->GetContext().options.store;  // Also closes the key store.
  registered.engine = std::move(engine);
  return registered.engine.get();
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
  return GetOrCreateEngine(std::move(settings), /*checks_settings=*/true);
}

Result<Engine*> GetConnectionEngine(StoreSettings settings) {
  return GetOrCreateEngine(std::move(settings), /*checks_settings=*/false);
}

void PrepareProcessExit() {
  // The flag has no effect if the host has initialized OpenSSL. The first open reports a failure.
  OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr);
  std::atexit(WaitForOpeningStores);
}

}  // namespace coldpage
