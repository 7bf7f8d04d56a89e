#pragma once

#include "server/monitoring/load_profile.h"

namespace coldpage {

struct PipelineRequest;

// Records one attempt of a request in the LoadProfile, divided among its statements. Use it only on
// the thread that runs the request. No function throws, since a commit can precede each.
class RequestMeter {
 public:
  RequestMeter(LoadProfile& profile, const PipelineRequest& query);

  // The first statement also gets the costs that precede it, such as those of a wake.
  void BeginStatement(size_t statement_index);
  // Makes a long request visible before it ends.
  void RecordProgress(TimePoint now);
  void FinishRequest();

 private:
  void RecordSample(TimePoint now, RequestSample sample);

  LoadProfile& profile_;
  const PipelineRequest& query_;
  std::optional<size_t> statement_index_;
  TimePoint statement_start_time_;
  // At the last sample.
  TimePoint sample_time_;
  Duration cpu_time_;
  uint64_t store_bytes_ = 0;
};

}  // namespace coldpage
