#pragma once

#include <pthread.h>

#include "server/monitoring/load_profile.h"

namespace coldpage {

struct PipelineRequest;

// Records one attempt of a request in the LoadProfile, divided among its statements. Only
// RecordBlockedProgress may be called on another thread than that of the request. No function
// throws, since a commit can precede each.
class RequestMeter {
 public:
  RequestMeter(LoadProfile& profile, const PipelineRequest& query);

  // The first statement also gets the costs that precede it, such as those of a wake.
  void BeginStatement(size_t statement_index);
  // Makes a long request visible before it ends.
  void RecordProgress(TimePoint now);
  // Does the same while `request_thread` calls no function, as inside one slow SQL function.
  void RecordBlockedProgress(TimePoint now, pthread_t request_thread);
  void FinishRequest();

 private:
  // `thread_cpu_time` is the CPU time of the request's thread.
  void RecordSample(TimePoint now, Duration thread_cpu_time, RequestSample sample) REQUIRES(mutex_);

  LoadProfile& profile_;
  const PipelineRequest& query_;
  Mutex mutex_;
  std::optional<size_t> statement_index_ GUARDED_BY(mutex_);
  TimePoint statement_start_time_ GUARDED_BY(mutex_);
  // At the last sample.
  TimePoint sample_time_ GUARDED_BY(mutex_);
  Duration cpu_time_ GUARDED_BY(mutex_);
  uint64_t store_bytes_ GUARDED_BY(mutex_) = 0;
};

}  // namespace coldpage
