#pragma once

#include "fetch/fair_queue.h"
#include "fetch/fetch_scheduler.h"
#include "fetch/scan_window.h"

namespace coldpage {

inline constexpr size_t kPriorityCount = static_cast<size_t>(Priority::kOptional) + 1;

// The queue and the in-flight limits of one priority. Classes share no limit, so a lower class
// never takes a slot that a higher one needs. Not thread-safe.
struct PriorityClass {
  // Returns kOverloaded if the queue cannot take another request of `tenant`.
  Status CheckQueueLimits(const std::string& tenant, uint64_t upload_bytes) const;
  // Returns whether another request can start. The last one to start may exceed the byte limit.
  bool HasFreeSlot(const TrafficBudget& budget) const;

  Priority priority = Priority::kControl;
  FairQueue queue;
  uint64_t queued_upload_bytes = 0;
  size_t active_count = 0;     // Requests with an attempt in flight.
  uint64_t active_bytes = 0;   // Their expected sizes.
  size_t in_flight_count = 0;  // Attempts, hedged copies included.
  ScanWindow scan_window;      // Of the active requests for which Fetch::IsScanRead is true.
};

}  // namespace coldpage
