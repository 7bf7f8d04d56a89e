#pragma once

#include "fetch/fetch_scheduler.h"
#include "fetch/latency_model.h"

namespace coldpage {

// Returns whether the request may succeed if it is sent again.
inline bool IsTransientError(StatusCode code) {
  return code == StatusCode::kUnavailable || code == StatusCode::kThrottled;
}

// Returns the jittered pause after the `failure_count`th transient error of a request.
Duration ComputeBackoff(int failure_count, uint64_t random_value);
// The same for a throttled read that a query waits for. A wide round ends with its unluckiest
// request, so the pause is at most a fraction of `elapsed_time`, the time since the first attempt.
Duration ComputeThrottledQueryBackoff(int failure_count, Duration elapsed_time,
                                      uint64_t random_value);

// Returns the time after which an attempt that transfers `byte_count` bytes is taken to be stalled.
// It doubles with each stall, so that a slow store or link eventually succeeds.
Duration ComputeStallTimeout(const LatencyModel& latency_model, StoreMethod method,
                             Priority priority, uint64_t byte_count, int stall_count);

// Returns whether no stall timeout is as short as `latency`.
bool IsPromptReply(Duration latency);

// Returns the time that a transfer of `byte_count` bytes adds to FetchOptions::timeout.
Duration ComputeTimeoutExtension(uint64_t byte_count);

}  // namespace coldpage
