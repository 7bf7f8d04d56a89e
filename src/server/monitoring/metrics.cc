#include "server/monitoring/metrics.h"

#include <prometheus/text_serializer.h>

#include "db/engine/index_preloader.h"
#include "server/api/api_error.h"
#include "version/build_version.h"

namespace coldpage {
namespace {

using Buckets = prometheus::Histogram::BucketBoundaries;

// A name that ends in _total is a counter, and any other is a gauge.
struct Sample {
  std::string_view name;
  std::string_view help;
  uint64_t value = 0;
};

prometheus::MetricFamily MakeFamily(const Sample& sample) {
  prometheus::ClientMetric metric;
  metric.counter.value = metric.gauge.value = static_cast<double>(sample.value);
  const bool is_counter = sample.name.ends_with("_total");
  return {.name = fmt::format("coldpage_{}", sample.name),
          .help = std::string(sample.help),
          .type = is_counter ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge,
          .metric = {metric}};
}

std::vector<Sample> CollectSamples(Engine& engine, const NodeGauges& node) {
  const EngineStats stats = engine.GetStats();
  const FetchStats fetch = engine.GetScheduler().GetStats();
  const CacheStats cache = engine.GetCache().GetStats();
  const IndexPreloader* preloader = engine.GetPreloader();
  const PreloadStats preload = preloader != nullptr ? preloader->GetStats() : PreloadStats();
  return {
      {"store_format", "The store format that the node writes", engine.GetWritableFormat()},
      {"members", "Nodes that placement uses", node.member_count},
      {"suspected_members", "Nodes that placement skips", node.suspected_member_count},
      {"reported_suspicions_total", "Suspicions that followed another member's report",
       node.reported_suspicion_count},
      {"cpu_utilization_percent", "The CPU utilization that the node reports to its peers",
       static_cast<uint64_t>(node.load.cpu_utilization * 100)},
      {"delay_milliseconds", "What pauses of the process or its network add to a request",
       static_cast<uint64_t>(ToMilliseconds(node.load.delay))},
      {"is_slow", "1 while placement skips the node for that delay", node.load.IsSlow()},
      {"sent_handovers_total", "Active databases handed to other nodes",
       node.rebalancer.sent_count},
      {"received_handovers_total", "Active databases received from other nodes",
       node.rebalancer.received_count},
      {"abandoned_handovers_total", "Handovers that were refused or timed out",
       node.rebalancer.abandoned_count},
      {"offloaded_reads_total", "Expensive reads that other nodes ran for this one",
       node.rebalancer.offloaded_read_count},
      {"accepted_wakes_total",
       "Wakes that this node ran because their placement node declined them",
       node.rebalancer.accepted_wake_count},
      {"http_connections", "Open client and peer connections", node.connection_count},
      {"http_workers", "Threads that serve connections", node.http_worker_count},
      {"running_requests", "Admitted requests", node.running_request_count},
      {"waiting_requests", "Admitted requests that wait for a CPU", node.waiting_request_count},
      {"load_state", "0: idle, 1: busy, 2: saturated, 3: throttled",
       static_cast<uint64_t>(engine.GetScheduler().GetLoadMonitor().GetState())},
      {"open_streams", "Streams that wait for their next request", node.open_stream_count},
      {"idle_sessions", "Pooled SQLite connections", node.idle_session_count},
      {"resident_bytes", "Anonymous resident memory", node.resident_bytes},
      {"request_memory_bytes", "Memory of requests and streams", node.request_memory_bytes},
      {"temporary_file_bytes", "Temporary files on disk", node.temporary_file_bytes},
      {"exported_spans_total", "Spans that the collector accepted", node.exported_span_count},
      {"dropped_spans_total", "Spans lost to a full queue or a failed export, or rejected",
       node.dropped_span_count},
      {"has_valid_lease", "1 while the node's lease is valid", stats.has_valid_lease},
      {"lost_leases_total", "Revocations of this node's lease", stats.lost_lease_count},
      {"open_databases", "Databases in memory", stats.open_database_count},
      {"cold_loads_total", "Wakes of a database", stats.cold_load_count},
      {"preloaded_wakes_total", "Wakes that used a preload file", stats.preloaded_wake_count},
      {"stale_preloads_total", "Of those, wakes whose file was outdated",
       stats.stale_preload_count},
      {"preload_placed_databases", "Known databases of this node", preload.progress.placed_count},
      {"preload_loaded_databases", "Of those, preloaded ones", preload.progress.loaded_count},
      {"preload_pending_databases", "Databases left to preload", preload.progress.pending_count},
      {"preload_disk_bytes", "Size of the preload files", preload.disk_bytes},
      {"lease_reads_total", "Reads with no manifest request", stats.lease_read_count},
      {"validated_reads_total", "Reads with a manifest request", stats.validated_read_count},
      {"saved_commits_total", "Saved commits", stats.saved_commit_count},
      {"refused_commits_total", "Refused commits", stats.refused_commit_count},
      {"unknown_commits_total", "Commits with an unknown outcome", stats.unknown_commit_count},
      {"takeovers_total", "Databases taken over", stats.takeover_count},
      {"flushes_total", "Flushes of a manifest's log", stats.flush_count},
      {"compactions_total", "Compactions", stats.compaction_count},
      {"deleted_objects_total", "Objects that cleanup deleted", stats.deleted_object_count},
      {"store_requests_total", "Requests sent to the store", fetch.request_count},
      {"store_puts_total", "PUT requests sent to the store", fetch.put_count},
      {"store_hedged_requests_total", "Duplicate requests", fetch.hedged_request_count},
      {"store_retries_total", "Repeated requests", fetch.retry_count},
      {"store_refusals_total", "Requests refused by the queue limits", fetch.refusal_count},
      {"store_received_bytes_total", "Bytes received from the store", fetch.received_bytes},
      {"store_sent_bytes_total", "Bytes sent to the store", fetch.sent_bytes},
      {"store_queued_requests", "Requests that wait to be sent", fetch.queued_count},
      {"store_in_flight_requests", "Requests that wait for a reply", fetch.in_flight_count},
      {"cache_memory_bytes", "Size of the memory cache", cache.memory_bytes},
      {"cache_disk_bytes", "Size of the disk cache", cache.disk_bytes},
      {"cache_memory_hits_total", "Memory cache hits", cache.memory_hit_count},
      {"hydrated_bytes_total", "Bytes that hydration has fetched", cache.hydrated_bytes},
      {"cache_disk_hits_total", "Disk cache hits", cache.disk_hit_count},
      {"cache_misses_total", "Cache misses", cache.miss_count},
  };
}

}  // namespace

Metrics::Metrics()
    : statement_errors_(prometheus::BuildCounter()
                            .Name("coldpage_statement_errors_total")
                            .Help("Failed statements, by error code")
                            .Register(registry_)),
      error_responses_(prometheus::BuildCounter()
                           .Name("coldpage_http_errors_total")
                           .Help("Error responses to clients, by HTTP status")
                           .Register(registry_)),
      request_errors_(prometheus::BuildCounter()
                          .Name("coldpage_request_errors_total")
                          .Help("Error responses to clients, by error code")
                          .Register(registry_)),
      rounds_(prometheus::BuildHistogram()
                  .Name("coldpage_query_rounds")
                  .Help("Dependent store rounds of the queries that used the store")
                  .Register(registry_)
                  .Add({}, Buckets{1, 2, 3, 4, 6, 10, 20, 100})) {
  auto& durations = prometheus::BuildHistogram()
                        .Name("coldpage_query_duration_seconds")
                        .Help("Duration of Hrana requests")
                        .Register(registry_);
  const Buckets buckets{0.0001, 0.0003, 0.001, 0.003, 0.01, 0.03, 0.1, 0.15, 0.2,
                        0.25,   0.3,    0.45,  0.6,   1,    3,    10,  60};
  for (const char* path : {"warm", "store", "forwarded"}) {
    durations_.push_back(&durations.Add({{"path", path}}, buckets));
  }
}

void Metrics::RecordQuery(QueryPath path, Duration duration, int round_count) {
  durations_[static_cast<size_t>(path)]->Observe(std::chrono::duration<double>(duration).count());
  if (round_count != 0) rounds_.Observe(round_count);
}

void Metrics::RecordStatementError(std::string_view code) {
  statement_errors_.Add({{"code", std::string(code)}}).Increment();
}

void Metrics::RecordErrorResponse(const HttpResponse& response) {
  error_responses_.Add({{"status", std::to_string(response.status_code)}}).Increment();
  request_errors_.Add({{"code", std::string(FindErrorCode(response))}}).Increment();
}

std::string Metrics::Serialize(Engine& engine, const NodeGauges& gauges) const {
  std::vector<prometheus::MetricFamily> families = registry_.Collect();
  for (const Sample& sample : CollectSamples(engine, gauges))
    families.push_back(MakeFamily(sample));
  families.push_back(MakeFamily({"build_info", "The node's build, in labels", 1}));
  families.back().metric.front().label = {{"max_format", std::to_string(kNewestStoreFormat)},
                                          {"version", GetBuildVersion()}};
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace coldpage
