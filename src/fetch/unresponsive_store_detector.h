#pragma once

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
  TimePoint end_time_;  // Of the last silence.
  bool has_delayed_sample_ = false;
  LatencyModel latency_model_;
};

}  // namespace coldpage
