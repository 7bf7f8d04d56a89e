#pragma once

#include <string>
#include <vector>

#include "fetch/cost_model.h"
#include "store/object_store.h"
#include "util/mutex.h"

namespace coldpage {

struct FetchEvent {
  int round = 0;  // One more than the highest round that had ended when this event started.
  StoreMethod method = StoreMethod::kGet;
  std::string key;
  std::optional<ByteRange> range;
  std::string reason;
  int request_count = 0;  // Hedged copies and retries included.
  uint64_t byte_count = 0;
  TimePoint start_time;
  TimePoint end_time;  // kNoDeadline while the request is in flight.
};

struct TraceTotals {
  int round_count = 0;
  uint64_t request_count = 0;
  uint64_t byte_count = 0;
};

// The store requests made for one client request. FetchScheduler records them. Thread-safe.
class QueryTrace {
 public:
  explicit QueryTrace(TimePoint start_time) : start_time_(start_time) {}

  // Assigns `event.round` and returns the index for FinishEvent.
  size_t StartEvent(FetchEvent event);
  void FinishEvent(size_t event_index, TimePoint end_time, int request_count, uint64_t byte_count);

  TimePoint GetStartTime() const { return start_time_; }
  bool IsEmpty() const;
  // Returns the bytes of the bounded ranges that are in flight.
  uint64_t GetPendingBytes() const;
  // Returns the requests that have ended or are in flight, without their duplicates.
  FetchSize GetFetchedSize() const;
  // Returns those of them that read a bounded range.
  FetchSize GetPlannedSize() const;
  std::vector<FetchEvent> GetEvents() const;
  TraceTotals GetTotals() const;

 private:
  const TimePoint start_time_;
  mutable Mutex mutex_;
  std::vector<FetchEvent> events_ GUARDED_BY(mutex_);
  uint64_t pending_bytes_ GUARDED_BY(mutex_) = 0;
  FetchSize planned_size_ GUARDED_BY(mutex_);
  uint64_t finished_bytes_ GUARDED_BY(mutex_) = 0;
  int finished_round_ GUARDED_BY(mutex_) = 0;
};

}  // namespace coldpage
