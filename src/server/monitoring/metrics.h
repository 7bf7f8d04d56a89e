#pragma once

#include <prometheus/counter.h>
#include <prometheus/family.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include "cluster/rebalancer.h"
#include "db/engine/engine.h"

namespace coldpage {

// How a node answered a query.
enum class QueryPath { kWarm, kStore, kForwarded };

// Values that are sampled when the metrics are read.
struct NodeGauges {
  size_t member_count = 0;
  size_t suspected_member_count = 0;
  uint64_t reported_suspicion_count = 0;
  size_t connection_count = 0;
  size_t http_worker_count = 0;
  size_t running_request_count = 0;
  size_t waiting_request_count = 0;
  size_t open_stream_count = 0;
  size_t idle_session_count = 0;
  uint64_t resident_bytes = 0;
  uint64_t request_memory_bytes = 0;
  uint64_t temporary_file_bytes = 0;
  uint64_t exported_span_count = 0;
  uint64_t dropped_span_count = 0;
  NodeLoad load;
  RebalancerStats rebalancer;
};

// Thread-safe.
class Metrics {
 public:
  Metrics();

  void RecordQuery(QueryPath path, Duration duration, int round_count);

  void RecordStatementError(std::string_view code);
  void RecordErrorResponse(const HttpResponse& response);

  // Returns the Prometheus text format.
  std::string Serialize(Engine& engine, const NodeGauges& gauges) const;

 private:
  prometheus::Registry registry_;
  prometheus::Family<prometheus::Counter>& statement_errors_;
  prometheus::Family<prometheus::Counter>& error_responses_;
  prometheus::Family<prometheus::Counter>& request_errors_;
  prometheus::Histogram& rounds_;
  std::vector<prometheus::Histogram*> durations_;  // By QueryPath.
};

}  // namespace coldpage
