#pragma once

#include "server/monitoring/span_exporter.h"
#include "server/monitoring/trace_context.h"
#include "server/query/pipeline_request.h"

namespace coldpage {

// The span of one Hrana request on this node. Not thread-safe.
class RequestSpan {
 public:
  // With a null `exporter`, the span only passes the request's traceparent on.
  RequestSpan(SpanExporter* exporter, const HttpHead& head, bool is_forwarded);

  // For a copy of the request that goes to a peer.
  void AddTraceParentField(HttpFields& fields) const;
  // Exports the span, with a child for each fetch round. They hold no value, token or error
  // message. Does not throw, since the query can have committed.
  void FinishSpan(const PipelineRequest& query, const HttpResponse& response) const;

 private:
  void ExportSpans(const PipelineRequest& query, const HttpResponse& response) const;

  SpanExporter* const exporter_;
  const HttpHead& head_;
  std::optional<TraceContext> context_;  // Set if the request is sampled.
  uint64_t parent_span_id_ = 0;
};

}  // namespace coldpage
