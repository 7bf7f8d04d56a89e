#pragma once

#include <deque>

#include "server/usage/usage_object.h"
#include "util/fifo_semaphore.h"

namespace coldpage {

// Accumulates the row counts of this node, and stores them as usage objects. Thread-safe.
//
// An object is replaced by its new totals, and conditionally, so a write that is repeated or that
// applies late changes no count.
class UsageMeter {
 public:
  static constexpr Duration kStoreDelay = std::chrono::minutes(1);
  static constexpr size_t kMaxRecordCount = 16'384;  // Of one object: databases times hours.
  static constexpr size_t kMaxUnstoredObjectCount = 4;

  UsageMeter(FetchScheduler& scheduler, std::string node_id)
      : scheduler_(scheduler), node_id_(std::move(node_id)) {}

  // Does not block.
  void RecordRows(const std::string& database_name, const RowCounts& counts);
  // Returns once the store has all earlier counts of `database_name`, or of all databases if it is
  // empty. Sends no request if it already has them.
  Status StoreCounts(const std::string& database_name = {});
  // Stores the counts if one has waited for kStoreDelay, and expires objects. Call it periodically.
  void StoreDueCounts();

 private:
  struct Segment {
    std::chrono::sys_days day;
    HourlyUsage usage;
    size_t record_count = 0;
    uint64_t update_count = 0;
    // For each database with unstored counts, `update_count` after its last update.
    std::unordered_map<std::string, uint64_t> unstored_updates;
    // `write_lock_` guards these two, and `mutex_` the others.
    std::string key;
    std::string etag;
  };

  Status WriteObject(Segment& segment, const Bytes& body);

  FetchScheduler& scheduler_;
  const std::string node_id_;
  FifoSemaphore write_lock_{scheduler_.GetRuntime(), 1};
  Mutex mutex_;
  // Only the last one receives counts.
  std::deque<std::shared_ptr<Segment>> segments_ GUARDED_BY(mutex_);
  TimePoint store_time_ GUARDED_BY(mutex_) = kNoDeadline;
  bool is_expiry_due_ GUARDED_BY(mutex_) = false;  // Set for each new object.
};

}  // namespace coldpage
