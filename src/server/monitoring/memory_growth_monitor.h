#pragma once

#include "cluster/request_quarantine.h"
#include "util/on_demand_task.h"

namespace coldpage {

// A process cannot report that the kernel has killed it. So while one request takes this node near
// its memory limit, the monitor publishes a crash record for that request's database in advance,
// and it withdraws the record if the node survives. Growth of the resident memory is attributed to
// requests by the page faults of their threads, which includes what no budget counts.
// Not thread-safe.
class MemoryGrowthMonitor {
 public:
  MemoryGrowthMonitor(RequestQuarantine& quarantine, uint64_t memory_limit_bytes)
      : quarantine_(quarantine), memory_limit_bytes_(memory_limit_bytes) {}
  ~MemoryGrowthMonitor();

  // Call it periodically. Does not block.
  void CheckMemory();

 private:
  struct RequestGrowth {
    std::string database_name;
    uint64_t fault_count = 0;  // Of its thread, at the last sample.
    uint64_t byte_count = 0;
  };

  // Updates `requests_`. Fault counts are read only after a considerable change of
  // `resident_bytes`.
  void AttributeGrowth(uint64_t resident_bytes);
  // For both, an empty `database_name` leaves no record. The second blocks.
  void SetSuspectedDatabase(const std::string& database_name);
  void ReplaceRecord(const std::string& database_name);

  RequestQuarantine& quarantine_;
  const uint64_t memory_limit_bytes_;
  uint64_t sampled_resident_bytes_ = 0;
  uint64_t sampled_fault_count_ = 0;
  std::map<uint64_t, RequestGrowth> requests_;  // By ExecutionState::sequence_number.
  std::string suspected_database_name_;
  std::string record_;  // Belongs to `report_task_`.
  OnDemandTask report_task_;
};

}  // namespace coldpage
