#pragma once

#include <atomic>

#include "net/http_client_message.h"
#include "util/mutex.h"
#include "util/periodic_task.h"

namespace coldpage {

class OtlpAttribute;
class OtlpSpanList;

// Replaces the bytes of `text` that are not ASCII unless it is UTF-8, which collectors require.
void SetTextAttribute(OtlpAttribute& attribute, std::string_view key, std::string text);

struct TracingOptions {
  std::string endpoint_url;       // Empty for no traces.
  std::string headers;            // As in OTEL_EXPORTER_OTLP_HEADERS.
  uint32_t max_trace_rate = 100;  // Per second, for the requests without a valid traceparent.
};

// Sends spans to a collector by OTLP over HTTP, from its own thread. It drops the spans that exceed
// its queue, and those of a request that fails. Thread-safe.
class SpanExporter {
 public:
  static Result<std::unique_ptr<SpanExporter>> Create(const TracingOptions& options,
                                                      const std::string& node_id);
  // Sends the queued spans, for at most about a second.
  ~SpanExporter();

  // Returns whether TracingOptions::max_trace_rate allows a new trace, which then counts.
  bool TryStartTrace(TimePoint now);
  // Does not block.
  void EnqueueSpans(const OtlpSpanList& spans);
  uint64_t GetExportedCount() const { return exported_count_; }
  uint64_t GetDroppedCount() const { return dropped_count_; }

 private:
  SpanExporter(HttpClientRequest request, std::string node_id, uint32_t max_trace_rate);
  void ExportQueuedSpans();
  // Returns the body of the collector's successful reply.
  Result<Bytes> SendSpans(std::string span_list) const;

  const HttpClientRequest request_;  // Without a body.
  const std::string node_id_;
  const uint32_t max_trace_rate_;
  std::atomic<TimePoint> next_trace_time_ = TimePoint::min();
  std::atomic<uint64_t> exported_count_ = 0;
  std::atomic<uint64_t> dropped_count_ = 0;
  std::atomic<TimePoint> stop_deadline_ = kNoDeadline;
  TimePoint next_warning_time_ = TimePoint::min();  // Only ExportQueuedSpans uses it.
  Mutex mutex_;
  std::string queue_ GUARDED_BY(mutex_);  // A serialized OtlpSpanList.
  size_t queued_count_ GUARDED_BY(mutex_) = 0;
  std::optional<PeriodicTask> export_task_;
};

}  // namespace coldpage
