#include "cluster/database_traffic.h"

#include <utility>

namespace coldpage {

Status DatabaseTraffic::Registration::BeginQuery(const std::string& database_name) {
  MutexLock lock(traffic_.mutex_);
  Entry& entry = traffic_.entries_[database_name];
  ++entry.query_count;
  if (query_.ownership_use == OwnershipUse::kNewStream && entry.pause_end_time) {
    const uint64_t move_count = entry.move_count;
    traffic_.pause_ended_->WaitUntil(lock, *entry.pause_end_time,
                                     [&] { return !entry.pause_end_time; });
    if (entry.move_count != move_count) {
      --entry.query_count;
      return {StatusCode::kFenced, "the database was handed to another node"};
    }
  }
  entry_ = &entry;
  entry.has_new_query = true;
  entry.owner_query_count += query_.ownership_use != OwnershipUse::kNone;
  if (query_.read_hash) {
    expected_cost_ = traffic_.read_costs_[*query_.read_hash % kReadCostCount];
    ++entry.backlog.read_count;
    entry.backlog.total_cost += expected_cost_;
  }
  return {};
}

DatabaseTraffic::Registration::~Registration() {
  if (entry_ == nullptr) return;
  const MutexLock lock(traffic_.mutex_);
  --entry_->query_count;
  entry_->owner_query_count -= query_.ownership_use != OwnershipUse::kNone;
  entry_->has_new_query = true;
  entry_->cpu_time += cpu_time_.value_or(Duration());
  if (!query_.read_hash) return;
  --entry_->backlog.read_count;
  entry_->backlog.total_cost -= expected_cost_;
  if (cpu_time_) traffic_.read_costs_[*query_.read_hash % kReadCostCount] = *cpu_time_;
}

bool DatabaseTraffic::IsReadBacklogged(const PlacementOptions& options,
                                       const std::string& database_name, uint64_t read_hash) const {
  const MutexLock lock(mutex_);
  const auto entry = entries_.find(database_name);
  return entry != entries_.end() &&
         ShouldOffloadRead(options, read_costs_[read_hash % kReadCostCount], entry->second.backlog);
}

std::map<std::string, Duration> DatabaseTraffic::TakeCpuTimes() {
  std::map<std::string, Duration> cpu_times;
  const MutexLock lock(mutex_);
  for (auto& [name, entry] : entries_) {
    if (std::exchange(entry.has_new_query, false)) {
      cpu_times.emplace(name, std::exchange(entry.cpu_time, {}));
    }
  }
  std::erase_if(entries_, [](const auto& entry) {
    return entry.second.query_count == 0 && !entry.second.pause_end_time;
  });
  return cpu_times;
}

void DatabaseTraffic::PauseDatabase(const std::string& database_name, TimePoint end_time) {
  const MutexLock lock(mutex_);
  entries_[database_name].pause_end_time = end_time;
}

void DatabaseTraffic::ResumeDatabase(const std::string& database_name, bool has_moved) {
  const MutexLock lock(mutex_);
  const auto entry = entries_.find(database_name);
  if (entry == entries_.end()) return;
  entry->second.pause_end_time.reset();
  entry->second.move_count += has_moved;
  pause_ended_->NotifyAll();
}

bool DatabaseTraffic::IsDrained(const std::string& database_name,
                                const std::function<bool()>& has_streams) const {
  const MutexLock lock(mutex_);
  const auto entry = entries_.find(database_name);
  return (entry == entries_.end() || entry->second.owner_query_count == 0) && !has_streams();
}

}  // namespace coldpage
