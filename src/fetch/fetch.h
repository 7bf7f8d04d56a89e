#pragma once

#include <algorithm>

#include "fetch/bandwidth_model.h"
#include "fetch/retry_policy.h"

namespace coldpage {

// One copy of a request at the store.
struct Attempt {
  StoreRequestId store_request_id = 0;
  TimePoint start_time;
  std::optional<TimePoint> first_byte_time;
  std::optional<BandwidthModel::Transfer> transfer;
  uint64_t received_bytes = 0;   // Of an unfinished optional transfer.
  uint64_t extension_bytes = 0;  // Received when a background transfer last extended its timeouts.
  bool is_in_flight = true;      // False once it has ended or was cancelled.
};

// One request that was submitted to FetchDispatcher, whose mutex guards it.
struct Fetch {
  enum class State { kNew, kQueued, kActive, kBackoff, kFinished };
  static constexpr Duration kMaxTimeout = std::chrono::hours(24 * 365);

  bool IsWrite() const {
    return request.method != StoreMethod::kGet && request.method != StoreMethod::kList;
  }
  bool IsOptional() const { return options.context.priority == Priority::kOptional; }
  bool IsScanRead() const {
    const Priority priority = options.context.priority;
    return request.method == StoreMethod::kGet &&
           (priority == Priority::kLarge || priority == Priority::kSpeculative);
  }
  int CountAttemptsInFlight() const {
    return std::ranges::count(attempts, true, &Attempt::is_in_flight);
  }
  void StartTimeout(TimePoint now) {
    deadline = now + std::min(options.timeout, kMaxTimeout) + ComputeTimeoutExtension(byte_count);
  }

  StoreRequest request;
  FetchOptions options;
  StoreCallback callback;
  uint64_t byte_count = 0;  // The expected size of the transfer.
  uint64_t id = 0;
  size_t trace_event_index = 0;
  State state = State::kNew;
  uint64_t queue_tag = 0;

  std::vector<Attempt> attempts;
  int initial_copy_count = 0;  // The attempts that were sent together at first.
  bool has_first_byte = false;
  bool are_copies_drained = true;
  int failure_count = 0;
  int stall_count = 0;
  // Only one outage resets it. Otherwise prompt replies for other keys could starve a slow one.
  bool has_reset_stall_count = false;
  Status last_error;

  TimePoint deadline = kNoDeadline;
  TimePoint hedge_time = kNoDeadline;      // When a straggler gets another copy.
  TimePoint state_end_time = kNoDeadline;  // Of a backoff, or of attempts that stall.
  std::optional<TimerId> timer;
  uint64_t timer_generation = 0;
};

}  // namespace coldpage
