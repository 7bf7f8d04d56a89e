#include "server/monitoring/memory_growth_monitor.h"

#include <algorithm>

#include "server/monitoring/process_memory.h"
#include "util/log.h"

namespace coldpage {
namespace {

// Fractions of the memory limit.
constexpr double kSampledChangeFraction = 1.0 / 64;
constexpr double kSuspiciousResidentFraction = 0.75;
// This exceeds a database's share of the request memory.
constexpr double kSuspiciousGrowthFraction = 0.3;

}  // namespace

MemoryGrowthMonitor::~MemoryGrowthMonitor() {
  report_task_.WaitForTask();
  LogExceptions([this] { ReplaceRecord(""); });
}

void MemoryGrowthMonitor::CheckMemory() {
  const uint64_t resident_bytes = ReadAnonymousResidentBytes();
  AttributeGrowth(resident_bytes);
  if (resident_bytes < kSuspiciousResidentFraction * memory_limit_bytes_)
    return SetSuspectedDatabase("");
  std::map<std::string, uint64_t> database_bytes = {
      {"", static_cast<uint64_t>(kSuspiciousGrowthFraction * memory_limit_bytes_)}};
  for (const auto& [sequence_number, request] : requests_) {
    database_bytes[request.database_name] += request.byte_count;
  }
  SetSuspectedDatabase(std::ranges::max_element(database_bytes, {}, [](const auto& entry) {
                         return entry.second;
                       })->first);
}

void MemoryGrowthMonitor::AttributeGrowth(uint64_t resident_bytes) {
  const auto change_bytes = static_cast<int64_t>(resident_bytes - sampled_resident_bytes_);
  const bool is_sampled = std::abs(change_bytes) > kSampledChangeFraction * memory_limit_bytes_;
  if (!is_sampled && requests_.empty()) return;
  const uint64_t earlier_fault_count = sampled_fault_count_;
  if (is_sampled) {
    sampled_resident_bytes_ = resident_bytes;
    sampled_fault_count_ = ReadProcessFaultCount();
  }
  const double process_fault_count =
      std::max<uint64_t>(sampled_fault_count_ - earlier_fault_count, 1);
  std::map<uint64_t, RequestGrowth> earlier_requests = std::exchange(requests_, {});
  for (RequestQuarantine::ExecutionState& execution : quarantine_.ListExecutions()) {
    const auto insertion = requests_.insert(earlier_requests.extract(execution.sequence_number));
    if (!is_sampled) continue;
    const uint64_t fault_count = ReadThreadFaultCount(execution.thread_id);
    if (!insertion.inserted) {
      requests_[execution.sequence_number] = {std::move(execution.database_name), fault_count};
      continue;
    }
    RequestGrowth& request = insertion.position->second;
    const uint64_t own_fault_count =
        fault_count - std::min(fault_count, std::exchange(request.fault_count, fault_count));
    // Any request can have freed the memory, so a decrease counts for each.
    const double share =
        change_bytes < 0 ? 1 : std::min(own_fault_count / process_fault_count, 1.0);
    request.byte_count =
        static_cast<uint64_t>(std::max(request.byte_count + share * change_bytes, 0.0));
  }
}

void MemoryGrowthMonitor::SetSuspectedDatabase(const std::string& database_name) {
  if (database_name == suspected_database_name_) return;
  if (report_task_.TryStartTask([this, database_name] { ReplaceRecord(database_name); })) {
    suspected_database_name_ = database_name;
  }
}

void MemoryGrowthMonitor::ReplaceRecord(const std::string& database_name) {
  DatabaseQuarantine& databases = quarantine_.GetDatabaseQuarantine();
  if (!record_.empty()) databases.WithdrawRecord(std::exchange(record_, {}));
  if (database_name.empty()) return;
  GetLogger().warn("running requests of database {} have taken the node near its memory limit",
                   database_name);
  record_ = DatabaseQuarantine::FormatRecord(database_name, GetSystemRuntime().GenerateRandom());
  databases.PublishRecord(record_);
}

}  // namespace coldpage
