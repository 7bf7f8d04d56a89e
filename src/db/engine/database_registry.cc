#include "db/engine/database_registry.h"

#include <algorithm>

#include "format/keys.h"
#include "util/exceptions.h"

namespace coldpage {
namespace {

constexpr Duration kClosePollInterval = std::chrono::milliseconds(10);
constexpr size_t kIdleWorkConcurrency = 32;
// Eviction frees this fraction of the count limit, so that its scan is amortized over many opens.
constexpr size_t kEvictionBatchDivisor = 8;

}  // namespace

Result<std::shared_ptr<DatabaseHandle>> DatabaseRegistry::Open(const std::string& database_name) {
  RETURN_IF_ERROR(ValidateDatabaseName(database_name));
  MutexLock lock(mutex_);
  if (draining_names_.contains(database_name)) {
    return MakeError(StatusCode::kOverloaded, "database {:?} is being purged", database_name);
  }
  std::shared_ptr<DatabaseHandle>& entry = databases_[database_name];
  if (entry) return entry;
  entry = std::make_shared<DatabaseHandle>(engine_, database_name);
  std::shared_ptr<DatabaseHandle> database = entry;
  const bool should_evict =
      databases_.size() >
      std::max(engine_.options.limits.max_open_database_count, next_eviction_count_);
  lock.unlock();
  if (should_evict) Evict(TimePoint::min());
  return database;
}

std::shared_ptr<DatabaseHandle> DatabaseRegistry::Find(const std::string& database_name) const {
  const MutexLock lock(mutex_);
  const auto entry = databases_.find(database_name);
  return entry == databases_.end() ? nullptr : entry->second;
}

std::vector<std::shared_ptr<DatabaseHandle>> DatabaseRegistry::ListDatabases() const {
  const MutexLock lock(mutex_);
  std::vector<std::shared_ptr<DatabaseHandle>> databases;
  databases.reserve(databases_.size());
  for (const auto& entry : databases_) databases.push_back(entry.second);
  return databases;
}

size_t DatabaseRegistry::GetCount() const {
  const MutexLock lock(mutex_);
  return databases_.size();
}

void DatabaseRegistry::RunIdleWork(TimePoint idle_since, TimePoint nearly_evicted_since) {
  const auto is_eviction_due = [&](const DatabaseHandle& database) {
    return database.GetLastUseTime() <= nearly_evicted_since;
  };
  // Under load this work takes long, and a reference would prevent the eviction meanwhile.
  std::vector<std::string> names;
  for (const std::shared_ptr<DatabaseHandle>& database : ListDatabases()) {
    if (database->GetLastUseTime() <= idle_since &&
        database->TakeIdleWork(is_eviction_due(*database))) {
      names.push_back(database->GetName());
    }
  }
  std::ignore =
      RunInParallel(engine_.runtime, names.size(), kIdleWorkConcurrency, [&](size_t index) {
        const std::shared_ptr<DatabaseHandle> database = Find(names[index]);
        if (database && !engine_.shutdown.IsSet())
          database->RunIdleWork(is_eviction_due(*database));
        return Status();
      });
}

void DatabaseRegistry::ReleaseSnapshots(TimePoint idle_since) {
  for (const std::shared_ptr<DatabaseHandle>& database : ListDatabases()) {
    // Any reference beside the entry and the list is a connection or a task.
    if (database->GetLastUseTime() <= idle_since && database.use_count() <= 2) {
      database->ReleaseSnapshots();
    }
  }
}

void DatabaseRegistry::Evict(TimePoint idle_since) {
  struct Candidate {
    TimePoint last_use_time;
    uint64_t memory_bytes = 0;
    std::shared_ptr<DatabaseHandle> database;
  };
  // Measured and destroyed outside the lock, which every request needs.
  std::vector<Candidate> candidates;
  uint64_t total_bytes = 0;
  for (auto& database : ListDatabases()) {
    candidates.push_back({database->GetLastUseTime(), database->GetMemoryBytes(), database});
    total_bytes += candidates.back().memory_bytes;
  }
  std::stable_sort(candidates.begin(), candidates.end(), [](const auto& left, const auto& right) {
    return left.last_use_time < right.last_use_time;
  });
  const ProtocolLimits& limits = engine_.options.limits;
  const size_t batch_count = limits.max_open_database_count / kEvictionBatchDivisor;
  const MutexLock lock(mutex_);
  size_t target_count = limits.max_open_database_count;
  if (databases_.size() > target_count) target_count -= batch_count;
  for (const Candidate& candidate : candidates) {
    if (candidate.last_use_time > idle_since && databases_.size() <= target_count &&
        total_bytes <= limits.max_open_database_bytes) {
      break;
    }
    const auto entry = databases_.find(candidate.database->GetName());
    // The two references are the entry and the candidate. A new one needs the lock.
    if (const int waiting_count = candidate.database->GetWaitingRewriteCount();
        total_bytes > limits.max_open_database_bytes && waiting_count > 0 &&
        candidate.database.use_count() == 2 + waiting_count) {
      candidate.database->CancelWaitingRewrites();
    }
    if (entry == databases_.end() || entry->second != candidate.database ||
        candidate.database.use_count() > 2 || candidate.database->HasUnresolvedWrite()) {
      continue;
    }
    total_bytes -= candidate.memory_bytes;
    databases_.erase(entry);
  }
  next_eviction_count_ = databases_.size() + batch_count;
}

bool DatabaseRegistry::TryClose(const std::string& database_name) {
  std::shared_ptr<DatabaseHandle> database;  // Destroyed after the lock is released.
  const MutexLock lock(mutex_);
  const auto entry = databases_.find(database_name);
  if (entry == databases_.end()) return true;
  if (entry->second.use_count() > 1 || entry->second->HasUnresolvedWrite()) return false;
  database = std::move(entry->second);
  databases_.erase(entry);
  return true;
}

bool DatabaseRegistry::DrainAndClose(const std::string& database_name,
                                     const Task& close_connections, Duration timeout) {
  const TimePoint deadline = engine_.runtime.GetTime() + timeout;
  MutexLock lock(mutex_);
  const auto entry = draining_names_.insert(database_name);
  lock.unlock();
  bool is_closed = TryClose(database_name);
  while (!is_closed && engine_.runtime.GetTime() < deadline) {
    LogExceptions(close_connections);
    engine_.runtime.SleepFor(kClosePollInterval);
    is_closed = TryClose(database_name);
  }
  lock.lock();
  draining_names_.erase(entry);
  return is_closed;
}

}  // namespace coldpage
