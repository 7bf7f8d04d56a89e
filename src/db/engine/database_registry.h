#pragma once

// The open databases of an engine.
//
// Invariants:
//  1. A name has at most one handle, so all local writes of a database share one queue.
//  2. A handle is evicted only if nothing references it and it has no unresolved write.

#include <set>
#include <unordered_map>

#include "db/commit/database_handle.h"

namespace coldpage {

// Thread-safe.
class DatabaseRegistry {
 public:
  explicit DatabaseRegistry(EngineContext& engine) : engine_(engine) {}

  Result<std::shared_ptr<DatabaseHandle>> Open(const std::string& database_name);
  // Returns null if the database is not open.
  std::shared_ptr<DatabaseHandle> Find(const std::string& database_name) const;
  std::vector<std::shared_ptr<DatabaseHandle>> ListDatabases() const;
  size_t GetCount() const;

  // Runs the idle work of the databases that were last used by `idle_since`. Those last used by
  // `nearly_evicted_since` also do the work that they deferred. Blocks.
  void RunIdleWork(TimePoint idle_since, TimePoint nearly_evicted_since);
  // Releases the snapshots of the unreferenced databases that are unused since `idle_since`.
  void ReleaseSnapshots(TimePoint idle_since);
  // Evicts the databases that were last used by `idle_since`, and then the least recently used
  // ones until the count and memory limits hold. Only the memory limit cancels waiting rewrites.
  void Evict(TimePoint idle_since);
  // Evicts the database unless it is in use. Returns whether it is now closed.
  bool TryClose(const std::string& database_name);
  // Repeats `close_connections` and TryClose for at most `timeout`. Meanwhile Open returns
  // kOverloaded for the database, so that new requests do not keep it in use. Blocks.
  bool DrainAndClose(const std::string& database_name, const Task& close_connections,
                     Duration timeout);

 private:
  EngineContext& engine_;
  mutable Mutex mutex_;
  std::unordered_map<std::string, std::shared_ptr<DatabaseHandle>> databases_ GUARDED_BY(mutex_);
  std::multiset<std::string> draining_names_ GUARDED_BY(mutex_);
  size_t next_eviction_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace coldpage
