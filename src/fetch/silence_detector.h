#pragma once

#include "fetch/latency_model.h"
#include "store/object_store.h"

namespace coldpage {

// Tells a store that does not reply from one slow request. Not thread-safe.
class SilenceDetector {
 public:
  void RecordRequest(const StoreRequest& request, TimePoint now);
  void RecordReply() { unanswered_count_ = 0; }
  // See FetchScheduler.
  Duration GetSilenceDuration(const LatencyModel& latency_model, TimePoint now) const;

 private:
  uint64_t unanswered_count_ = 0;  // Requests that were sent since the last reply.
  TimePoint start_time_;
};

}  // namespace coldpage
