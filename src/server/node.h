#pragma once

#include "cluster/failure_gossip.h"
#include "cluster/member_discovery.h"
#include "server/admin/activity_endpoint.h"
#include "server/admin/admin_endpoint.h"
#include "server/admin/metrics_server.h"
#include "server/changes/history_endpoint.h"
#include "server/hrana/hrana_endpoint.h"
#include "server/http/http_server.h"
#include "server/jobs/job_scheduler.h"
#include "server/monitoring/crash_reporter.h"
#include "server/monitoring/heap_reserve.h"
#include "server/monitoring/memory_growth_monitor.h"
#include "server/node_options.h"
#include "server/streams/stream_renewer.h"
#include "util/periodic_task.h"
#include "util/pooled_periodic_task.h"

namespace coldpage {

// One query node: its engine, its view of the cluster and its HTTP API.
class Node {
 public:
  // Returns when the node serves, and every reachable member knows it.
  static Result<std::unique_ptr<Node>> Start(NodeOptions options);
  ~Node();

  const std::string& GetListenUrl() const { return listen_url_; }
  // Empty without NodeOptions::metrics_address.
  std::string GetMetricsUrl() const { return metrics_server_ ? metrics_server_->GetUrl() : ""; }
  Engine& GetEngine() const { return *engine_; }

  // Reads the certificate, its key and further authorities. After an error, the previous ones stay.
  Status ReloadCertificates();
  // Leaves the cluster without failing a request. Blocks. Call it at most once.
  Status Shutdown();

 private:
  // The parts that a node needs before its constructor can run.
  struct Resources {
    std::unique_ptr<HttpServer> server;
    std::string listen_url;
    std::unique_ptr<MetricsServer> metrics_server;
    TlsContext client_tls_context;
    std::unique_ptr<Membership> membership;
    std::unique_ptr<OwnerLocator> locator;
    std::unique_ptr<Engine> engine;
    uint64_t store_identity = 0;
    uint64_t recovery_time = 0;
    std::unique_ptr<PublicKeyStore> public_keys;
    std::unique_ptr<SpanExporter> span_exporter;
  };

  static Status BindServer(const NodeOptions& options, Resources& resources);
  static Status CreateEngine(const NodeOptions& options, Resources& resources);
  Node(NodeOptions options, Resources resources);
  void StartPeriodicThreads();
  Status StartServer();
  // Returns whether a process at another URL holds this node's lease, and replies. Blocks.
  bool IsNodeIdInUse();

  // Defined in node_routes.cc.
  HttpRouteOrResponse RouteRequest(HttpExchange& exchange);
  // With `may_refresh_keys`, a token of an unknown key gets a route that first waits for new keys.
  HttpRouteOrResponse RouteByToken(HttpExchange& exchange, bool may_refresh_keys);
  HttpResponse RunAfterKeyRefresh(HttpExchange& exchange);
  std::optional<HttpResponse> ApplyOriginPolicy(HttpExchange& exchange);
  std::optional<HttpResponse> HandleTokenlessRequest(HttpExchange& exchange);
  // Refuses a peer's request that is meant for another node, or for a node of another store.
  std::optional<HttpResponse> RefuseMisdirectedRequest(const HttpHead& head);
  HttpRouteOrResponse RouteDatabaseRequest(HttpExchange& exchange, Access access, Duration delay);
  // These implement the functions of HttpService.
  Status CheckRevocation(const HttpHead& head);
  Status CheckReplyToken(const HttpHead& head);
  // Calls HandleAdminRequest, and logs a request that changes or exports something.
  HttpResponse RunAdminAction(const Access& access, HttpExchange& exchange);
  HttpResponse HandleAdminRequest(HttpExchange& exchange);
  Status HandlePeerRequest(HttpExchange& exchange);
  // `target` is <node id>/<database name>.
  Status ErasePurgedDatabase(std::string_view target);
  Status DropCaches(const HttpExchange& exchange);
  HttpResponse MakeMetricsResponse();

  void RefreshMembers();
  void AnnounceIfNeeded();
  Status PurgeDeletedDatabases();
  // Returns whether a pass was due.
  bool PurgeIfDue();
  void RunMaintenance();
  void ReclaimMemory();
  void AdjustHeapReserve();
  void UpdateServingState();
  void UpdateTemporaryLimit();
  void SampleLoad();
  // See Rebalancer::NodeState.
  bool IsDatabaseHeld(const std::string& database_name);

  const NodeOptions options_;
  const std::string listen_url_;
  const TimePoint start_time_ = GetSystemRuntime().GetTime();
  TimePoint lease_deadline_;  // Until then, the node serves without a lease. Only Start sets it.
  const std::unique_ptr<Membership> membership_;
  const std::vector<std::string> own_urls_;
  const std::unique_ptr<OwnerLocator> locator_;
  const std::unique_ptr<Engine> engine_;
  const uint64_t store_identity_;
  Authenticator authenticator_;
  Metrics metrics_;
  const std::unique_ptr<SpanExporter> span_exporter_;  // Can be null.
  MemoryBudget memory_budget_;
  ResourceBudget request_budget_;
  ResourceBudget writer_request_budget_;
  NodeTemporaryDirectory temporary_directory_;
  const TlsContext client_tls_context_;
  PeerTransport transport_;
  MemberDiscovery discovery_;
  FailureGossip gossip_{*engine_, transport_, *membership_, *locator_};
  RequestQuarantine quarantine_;
  CrashReporter crash_reporter_{quarantine_};
  MemoryGrowthMonitor memory_monitor_{quarantine_, options_.memory_limit_bytes};
  HeapReserve heap_reserve_;
  Router router_;
  HeartbeatSender heartbeats_{[this] { return router_.IsStalled(); }};
  QueryRunner runner_;
  StreamCloser stream_closer_{
      *engine_,  *membership_,         transport_,
      *locator_, runner_.GetStreams(), options_.query.transaction_idle_timeout};
  StreamRenewer stream_renewer_{*membership_, transport_, runner_.GetStreams()};
  Rebalancer rebalancer_{*engine_,
                         transport_,
                         *membership_,
                         {.is_serving = [this] { return is_serving_.load(); },
                          .is_database_held = std::bind_front(&Node::IsDatabaseHeld, this)},
                         {.cpu_count = options_.thread_count}};
  HranaEndpoint hrana_endpoint_;
  HistoryEndpoint history_endpoint_{runner_.GetScopeContext(), options_.max_request_count,
                                    *membership_, transport_, heartbeats_};
  AdminEndpoint admin_endpoint_;
  ActivityEndpoint activity_endpoint_{*engine_, *membership_, transport_, runner_};
  JobWorker job_worker_;

  Mutex state_mutex_;
  bool is_draining_ GUARDED_BY(state_mutex_) = false;
  TimePoint state_update_time_ GUARDED_BY(state_mutex_) = kNoDeadline;
  bool could_own_databases_ GUARDED_BY(state_mutex_) = true;
  // A node can miss a purge while it is paused or has no lease, so it then waits for a later pass.
  TimePoint resume_time_ GUARDED_BY(state_mutex_) = start_time_;
  TimePoint last_purge_time_ GUARDED_BY(state_mutex_) = start_time_;
  std::atomic<bool> needs_announcement_ = false;  // Other nodes may have removed this one.
  // False while the node drains or has lost its lease. Other nodes then take its databases.
  std::atomic<bool> is_serving_ = true;
  std::atomic<bool> has_reported_other_store_ = false;
  std::atomic<size_t> admin_request_count_ = 0;  // Of those that are running in `admin_endpoint_`.
  std::atomic<uint64_t> resident_bytes_ = 0;
  TimePoint next_purge_time_;                    // Only PurgeIfDue uses it.
  TimePoint slice_start_time_ = start_time_;     // Only RunMaintenance uses it.
  double next_trim_fraction_ = 0;                // Of the memory limit. Only ReclaimMemory uses it.
  LoadMeter load_meter_{options_.thread_count};  // Only SampleLoad uses it.
  bool had_valid_lease_ = true;                  // At the last call of RefreshMembers.

  // These call into everything above, so they are destroyed first.
  HttpService service_;
  const std::unique_ptr<HttpServer> server_;
  WebSocketServer websockets_{service_, server_->GetEventLoops(), options_.websockets};
  std::unique_ptr<MetricsServer> metrics_server_;  // Can be null.
  JobScheduler job_scheduler_{*engine_, *membership_, job_worker_,
                              [this] { return is_serving_.load(); }};
  std::atomic<bool> runs_periodic_tasks_ = false;  // Their threads start before the server does.
  std::list<PeriodicTask> periodic_tasks_;
  std::list<PooledPeriodicTask> pooled_tasks_;
};

}  // namespace coldpage
