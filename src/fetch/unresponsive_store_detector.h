#pragma once

#include <array>

#include "fetch/latency_model.h"
#include "store/object_store.h"

namespace coldpage {

// Tells a store that does not reply from one slow request. Not thread-safe.
class UnresponsiveStoreDetector {
 public:
  void RecordRequest(const StoreRequest& request, TimePoint now);
  void RecordReply(TimePoint now);
  // Follows RecordReply. The requests that one silence delayed give one sample, so that an outage
  // does not delay the detection of the next.
  void RecordLatency(TimePoint send_time, TimePoint now);
  // See FetchScheduler.
  Duration GetUnresponsiveDuration(TimePoint now) const;

 private:
  uint64_t unanswered_count_ = 0;  // Requests that were sent since the last reply.
  TimePoint start_time_;
  TimePoint burst_time_;  // When that count reached kMinUnansweredBurstCount.
  TimePoint end_time_;    // Of the last silence.
  bool has_delayed_sample_ = false;
  LatencyModel latency_model_;
  // An idle node needs minutes to replace the model's samples after the store has been slow.
  std::array<Duration, 32> recent_latencies_{};
  uint64_t sample_count_ = 0;
};

}  // namespace coldpage
