#include "server/node.h"

#include "cluster/peer_protocol.h"
#include "cluster/store_identity.h"
#include "db/base/store_id.h"
#include "db/manifest/manifest_times.h"
#include "fetch/retry_policy.h"
#include "server/admin/fleet_feed_routes.h"
#include "server/admission/slot_releasing_runtime.h"
#include "server/monitoring/process_memory.h"
#include "server/monitoring/structured_log.h"
#include "util/log.h"
#include "util/process_limits.h"
#include "version/build_version.h"
#include "vfs/application/http_peer_client.h"

namespace coldpage {
namespace {

constexpr size_t kMaxTransferThreadCount = 3;
constexpr Duration kMaintenanceInterval = std::chrono::milliseconds(200);
constexpr Duration kProbeInterval = std::chrono::seconds(1);
constexpr Duration kPurgeInterval = std::chrono::seconds(2);
constexpr Duration kDrainPollInterval = std::chrono::milliseconds(10);
// A restarted node serves while it waits for its earlier incarnation's lease to expire.
constexpr Duration kLeaseAcquisitionTime = std::chrono::seconds(6);
constexpr Duration kMinPauseTime = std::chrono::seconds(2);
constexpr double kMemoryPressureFraction = 0.85;
constexpr double kEvictionTargetFraction = 0.8;  // The page cache gives up the excess above it.
// Freed memory stays resident in each arena, and no budget counts it. It is returned once the node
// uses half of its limit, and again after each further step.
constexpr double kFirstTrimFraction = 0.5;
constexpr double kTrimStepFraction = 0.125;
// Of the memory limit. A wake touches about 1 MiB of new memory.
constexpr uint64_t kHeapReserveDivisor = 128;
constexpr uint64_t kMaxHeapReserveBytes = 32 * kMiB;
constexpr Duration kMemoryCheckInterval = std::chrono::milliseconds(50);
constexpr double kTenantRequestFraction = 0.75;
// For commits and background work, once requests have taken every other thread that the system
// allows.
constexpr size_t kReservedThreadCount = 14;

QueryOptions AddTemporaryBudgets(QueryOptions options, const TemporaryBudgets& budgets) {
  options.session.connection.temporary_budgets = budgets;
  return options;
}

std::vector<std::string> ListPlacementNodeIds(const Membership& membership) {
  std::vector<std::string> member_ids;
  for (Member& member : membership.GetActiveMembers()) {
    if (membership.FindLoad(member.node_id).value_or(NodeLoad()).IsSlow()) continue;
    member_ids.push_back(std::move(member.node_id));
  }
  return member_ids;
}

void WaitUntil(TimePoint deadline, const std::function<bool()>& is_finished) {
  Runtime& runtime = GetSystemRuntime();
  while (!is_finished() && runtime.GetTime() < deadline) runtime.SleepFor(kDrainPollInterval);
}

// The steps that a running node repeats have short timeouts. At its start, they get as long as any
// other store request.
Status RetryStartStep(std::string_view description, const std::function<Status()>& run_step) {
  Runtime& runtime = GetSystemRuntime();
  const TimePoint deadline = runtime.GetTime() + FetchOptions().timeout;
  for (int failure_count = 1;; ++failure_count) {
    const Status status = run_step();
    if (!IsTransientError(status.code()) || runtime.GetTime() >= deadline) {
      return status.AddContext(description);
    }
    GetLogger().warn("cannot {} yet: {}", description, status.ToString());
    runtime.SleepFor(ComputeBackoff(failure_count, runtime.GenerateRandom()));
  }
}

}  // namespace

Status Node::BindServer(const NodeOptions& options, Resources& resources) {
  ASSIGN_OR_RETURN(Address address, ParseAddress(options.listen_address));
  TlsContext tls_context;
  if (!options.tls_certificate_file.empty()) {
    ASSIGN_OR_RETURN(tls_context,
                     CreateServerTlsContext(options.tls_certificate_file, options.tls_key_file));
  }
  ASSIGN_OR_RETURN(resources.client_tls_context, CreateClientTlsContext(options.tls_ca_file));
  ASSIGN_OR_RETURN(resources.server, HttpServer::Bind(address, tls_context, options.thread_count));
  if (!resources.server->IsLoopback() && options.credentials.admin_token.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--listen {} is not a loopback address, so COLDPAGE_TOKEN must be set",
                     options.listen_address);
  }
  if (!options.metrics_address.empty()) {
    auto metrics_server = MetricsServer::Bind(options.metrics_address);
    if (!metrics_server.ok()) return metrics_server.status().AddContext("--metrics-listen");
    resources.metrics_server = *std::move(metrics_server);
  }
  address.port = resources.server->GetPort();
  const std::string_view scheme = tls_context ? "https" : "http";
  resources.listen_url = fmt::format("{}://{}", scheme, address.ToString());

  std::string url = options.advertised_url;
  if (url.empty() && resources.server->IsWildcard()) {
    std::array<char, HOST_NAME_MAX + 1> host_name{};
    gethostname(host_name.data(), HOST_NAME_MAX);
    url = fmt::format("{}://{}:{}", scheme, host_name.data(), address.port);
  }
  if (url.empty()) url = resources.listen_url;
  if (url.ends_with('/')) url.pop_back();
  RETURN_IF_ERROR(ParseNodeUrl(url));
  resources.membership =
      std::make_unique<Membership>(Member{options.node_id, url}, GetBuildVersion());
  return {};
}

Status Node::CreateEngine(const NodeOptions& options, Resources& resources) {
  EngineOptions engine_options = options.engine;
  engine_options.runtime = &GetSlotReleasingRuntime();
  ASSIGN_OR_RETURN(engine_options.store,
                   OpenObjectStore(options.store_url,
                                   {.user_agent = "coldpage/" + options.node_id,
                                    .idle_connection_count = options.store_connection_count,
                                    .transfer_thread_count = std::clamp<size_t>(
                                        options.thread_count - 1, 1, kMaxTransferThreadCount)}));
  engine_options.peer_client =
      CreateHttpPeerClient({options.credentials.admin_token, options.tls_ca_file});
  engine_options.build_version = GetBuildVersion();
  const Membership* membership = resources.membership.get();
  resources.locator = std::make_unique<OwnerLocator>(
      *resources.membership, options.credentials.admin_token, resources.client_tls_context);
  engine_options.lease = {
      .node_id = options.node_id,
      .url = membership->GetLocalMember().url,
      .is_placement_node = std::bind_front(&Membership::IsPlacedLocally, membership),
      .locate_owner = std::bind_front(&OwnerLocator::LocateOwner, resources.locator.get()),
      .list_member_ids = [membership] { return ListPlacementNodeIds(*membership); }};
  ASSIGN_OR_RETURN(resources.engine, Engine::Create(std::move(engine_options)));
  resources.membership->SetStoreFormat(resources.engine->GetWritableFormat());
  ASSIGN_OR_RETURN(resources.store_identity,
                   ReadStoreIdentity(resources.engine->GetScheduler(), options.store_url));
  FetchScheduler& scheduler = resources.engine->GetScheduler();
  ASSIGN_OR_RETURN(resources.recovery_time,
                   ReadRecoveryTime(scheduler, ReadClocks(scheduler).store_time));
  return {};
}

Result<std::unique_ptr<Node>> Node::Start(NodeOptions options) {
  RETURN_IF_ERROR(CompleteNodeOptions(options));
  Resources resources;
  if (!options.audit_log_path.empty()) RETURN_IF_ERROR(SetAuditLogFile(options.audit_log_path));
  ASSIGN_OR_RETURN(resources.public_keys, PublicKeyStore::Open(options.public_keys));
  if (!options.tracing.endpoint_url.empty()) {
    ASSIGN_OR_RETURN(resources.span_exporter,
                     SpanExporter::Create(options.tracing, options.node_id));
  }
  RETURN_IF_ERROR(BindServer(options, resources));
  RETURN_IF_ERROR(CreateEngine(options, resources));
  std::unique_ptr<Node> node(new Node(std::move(options), std::move(resources)));
  Node* const self = node.get();
  RETURN_IF_ERROR(
      RetryStartStep("list the members", [self] { return self->discovery_.LoadMembers(); }));
  RETURN_IF_ERROR(RetryStartStep("erase the deleted databases",
                                 [self] { return self->PurgeDeletedDatabases(); }));
  if (const Status status = self->quarantine_.LoadRecords(); !status.ok()) {
    GetLogger().warn("cannot list the quarantined requests: {}", status.ToString());
  }
  self->discovery_.IdentifyMembers();
  if (self->IsNodeIdInUse()) {
    GetLogger().error(
        "another process runs with --node-id {}; this one serves once that has stopped",
        self->options_.node_id);
  } else {
    self->lease_deadline_ = self->start_time_ + kLeaseAcquisitionTime;
  }
  self->UpdateServingState();
  // Once the port is open, requests can take every thread that the system allows.
  self->StartPeriodicThreads();
  RETURN_IF_ERROR(self->StartServer());
  if (self->is_serving_) {
    self->needs_announcement_ = false;
    self->discovery_.AnnounceJoin();
  }
  self->runs_periodic_tasks_ = true;
  self->pooled_tasks_.emplace_back(kFeedRelayInterval, [self] {
    RelayFleetChanges(*self->engine_, *self->membership_, self->transport_);
  });
  self->pooled_tasks_.emplace_back(kFeedMaintenanceInterval, [self] {
    if (self->is_serving_) MaintainFleetFeed(*self->engine_, *self->membership_);
  });
  self->pooled_tasks_.emplace_back(HeapReserve::kInterval, [self] { self->AdjustHeapReserve(); });
  self->pooled_tasks_.emplace_back(JobScheduler::kPollInterval,
                                   [self] { self->job_scheduler_.StartDueJobs(); });
  return node;
}

void Node::StartPeriodicThreads() {
  const auto add_task = [this](Duration interval, Task task) {
    periodic_tasks_.emplace_back(interval, [this, task = std::move(task)] {
      if (runs_periodic_tasks_) task();
    });
  };
  add_task(MemberDiscovery::kRefreshInterval, [this] { RefreshMembers(); });
  add_task(kProbeInterval, [this] {
    discovery_.ProbeSuspectedMembers();
    discovery_.ProbeActiveMembers();
    discovery_.IdentifyMembers();
    if (!is_serving_) return;
    ReleaseMisplacedDatabases(*engine_, std::bind_front(&QueryRunner::IsDatabaseInUse, &runner_));
  });
  add_task(kMaintenanceInterval, [this] {
    AnnounceIfNeeded();
    router_.UpdateIsolation();
  });
  add_task(kMaintenanceInterval, [this] {
    if (PurgeIfDue()) runner_.GetUsageMeter().StoreDueCounts();
  });
  add_task(kMaintenanceInterval, [this] { RunMaintenance(); });
  static_assert(FailureGossip::kRoundInterval == LoadMeter::kSampleInterval &&
                LoadMeter::kReportInterval == HandoverPlanner::kPlanInterval);
  add_task(FailureGossip::kRoundInterval, [this] {
    gossip_.RunRound();
    SampleLoad();
  });
  add_task(kMemoryCheckInterval, [this] {
    memory_monitor_.CheckMemory();
    ReclaimMemory();
  });
}

Node::Node(NodeOptions options, Resources resources)
    : options_(std::move(options)),
      listen_url_(std::move(resources.listen_url)),
      membership_(std::move(resources.membership)),
      own_urls_{listen_url_, membership_->GetLocalMember().url},
      locator_(std::move(resources.locator)),
      engine_(std::move(resources.engine)),
      store_identity_(resources.store_identity),
      authenticator_(options_.credentials, std::move(resources.public_keys),
                     resources.recovery_time),
      span_exporter_(std::move(resources.span_exporter)),
      memory_budget_(GetRequestMemoryBytes(options_)),
      request_budget_(options_.max_request_count, kTenantRequestFraction),
      writer_request_budget_(options_.max_request_count / 8 + 1, /*tenant_fraction=*/0),
      temporary_directory_(options_.query.session.connection.temporary_directory, memory_budget_,
                           options_.max_temporary_file_count),
      client_tls_context_(std::move(resources.client_tls_context)),
      transport_(options_.credentials.admin_token, client_tls_context_),
      discovery_(engine_->GetScheduler(), transport_, *membership_),
      quarantine_(engine_->GetScheduler(), transport_, *membership_),
      heap_reserve_(
          std::min(options_.memory_limit_bytes / kHeapReserveDivisor, kMaxHeapReserveBytes)),
      router_(*engine_, transport_, *membership_, *locator_, [this] { return is_serving_.load(); }),
      runner_(*engine_, options_.node_id,
              AddTemporaryBudgets(options_.query, temporary_directory_.GetBudgets()),
              memory_budget_, metrics_, quarantine_),
      hrana_endpoint_({*engine_, *membership_, router_, rebalancer_, heartbeats_, runner_,
                       stream_closer_, memory_budget_, metrics_, span_exporter_.get()}),
      admin_endpoint_(*engine_, *membership_, router_, heartbeats_, runner_.GetAdmission(),
                      temporary_directory_),
      job_worker_({*engine_, router_, heartbeats_, runner_.GetScopeContext(),
                   AddTemporaryBudgets(options_.query, temporary_directory_.GetBudgets()).session}),
      server_(std::move(resources.server)),
      metrics_server_(std::move(resources.metrics_server)) {
  transport_.SetStoreIdentity(store_identity_);
  transport_.EnableMultiplexing(server_->GetEventLoops());
  locator_->SetStoreIdentity(store_identity_);
}

Node::~Node() {
  metrics_server_.reset();
  memory_budget_.SetReclaimFunction(nullptr);
  server_->Stop();
  websockets_.Stop();
  pooled_tasks_.clear();
  periodic_tasks_.clear();
  rebalancer_.WaitForHandovers();
  transport_.CloseIdleConnections();
}

bool Node::IsNodeIdInUse() {
  if (GetLocalIncarnation(*engine_) != 0) return false;
  const std::string url = ReadNodeUrl(engine_->GetScheduler(), options_.node_id);
  return !url.empty() && url != membership_->GetLocalMember().url &&
         transport_.Send({options_.node_id, url}, MakeProbeRequest(kProbeTimeout)).uptime;
}

Status Node::StartServer() {
  RETURN_IF_ERROR(temporary_directory_.Prepare());
  UpdateTemporaryLimit();
  service_ = {
      .route_request = std::bind_front(&Node::RouteRequest, this),
      .record_error_response = std::bind_front(&Metrics::RecordErrorResponse, &metrics_),
      .handle_refused_body = std::bind_front(&StreamCloser::TryCloseRefusedStream, &stream_closer_),
      .handle_partial_body = std::bind_front(&StreamRenewer::RecordPartialBody, &stream_renewer_),
      .is_writer_request = IsWriterBaton,
      .check_revocation = std::bind_front(&Node::CheckRevocation, this),
      .check_reply_token = std::bind_front(&Node::CheckReplyToken, this),
      .count_detached_connections = [this] { return websockets_.GetConnectionCount(); },
      .memory_budget = &memory_budget_,
      .request_budget = &request_budget_,
      .writer_request_budget = &writer_request_budget_};
  memory_budget_.SetReclaimFunction(std::bind_front(&HttpServer::ReclaimMemory, server_.get()));
  if (metrics_server_) {  // It needs a thread, so it starts before any query.
    const Status status =
        metrics_server_->Start({.make_metrics_response = [this] { return MakeMetricsResponse(); },
                                .route_health_request = service_.route_request});
    RETURN_IF_ERROR(status.AddContext("--metrics-listen"));
  }
  RETURN_IF_ERROR(server_->StartThreads(service_, options_.http));
  // Any earlier, the reserve could leave no thread for the server.
  GetSystemRuntime().ReserveThreads(kReservedThreadCount);
  return server_->Listen();
}

Status Node::ReloadCertificates() {
  if (!options_.tls_ca_file.empty()) {
    RETURN_IF_ERROR(AddCertificateAuthorities(client_tls_context_, options_.tls_ca_file));
  }
  if (options_.tls_certificate_file.empty()) return {};
  ASSIGN_OR_RETURN(TlsContext context,
                   CreateServerTlsContext(options_.tls_certificate_file, options_.tls_key_file));
  server_->SetTlsContext(std::move(context));
  return {};
}

void Node::RefreshMembers() {
  // Just after an outage of the store, the first renewal would make all other leases look expired.
  const bool has_valid_lease = engine_->GetStats().has_valid_lease;
  const bool is_lease_stable = std::exchange(had_valid_lease_, has_valid_lease) && has_valid_lease;
  const Status status = discovery_.Refresh(is_lease_stable && discovery_.ShouldListMembers());
  if (!status.ok()) GetLogger().warn("the members were not refreshed: {}", status.ToString());
  // After an error, the next refusal causes another attempt.
  std::ignore = quarantine_.GetDatabaseQuarantine().ReloadAfterRefusal();
}

void Node::AnnounceIfNeeded() {
  if (is_serving_ && needs_announcement_.exchange(false)) discovery_.AnnounceJoin();
}

Status Node::PurgeDeletedDatabases() {
  ASSIGN_OR_RETURN(const std::vector<std::string> names,
                   engine_->PurgeDeletedDatabases(
                       std::bind_front(&SessionPool::CloseIdleSessions, &runner_.GetSessions())));
  for (const std::string& name : names) {
    runner_.GetReplies().RemoveReplies(name);
    websockets_.ReportPurge(name);
  }
  return {};
}

bool Node::PurgeIfDue() {
  const TimePoint now = GetSystemRuntime().GetTime();
  MutexLock lock(state_mutex_);
  if (now < next_purge_time_ && last_purge_time_ >= resume_time_) return false;
  lock.unlock();
  next_purge_time_ = now + kPurgeInterval;
  if (const Status status = PurgeDeletedDatabases(); !status.ok()) {
    GetLogger().warn("cannot purge deleted databases: {}", status.ToString());
    return true;
  }
  lock.lock();
  last_purge_time_ = now;
  lock.unlock();
  UpdateServingState();
  return true;
}

void Node::RunMaintenance() {
  UpdateServingState();
  UpdateTemporaryLimit();
  stream_renewer_.StartRenewals();
  runner_.GetStreamManager().CloseExpiredStreams();
  runner_.GetSessions().CloseExpiredSessions();
  runner_.GetReplies().RemoveExpiredReplies();
  const TimePoint now = GetSystemRuntime().GetTime();
  if (now < slice_start_time_ + LoadProfile::kSliceDuration) return;
  runner_.GetThrottle().RemoveIdleBuckets(/*idle_since=*/std::exchange(slice_start_time_, now));
  runner_.GetLoadProfile().AdvanceWindow(now);
}

void Node::ReclaimMemory() {
  const auto exceeds_fraction = [this](double fraction) {
    resident_bytes_ = ReadAnonymousResidentBytes();
    return resident_bytes_ > fraction * options_.memory_limit_bytes;
  };
  const auto trim_and_check_pressure = [&] {
    ReleaseFreeMemory();
    const bool has_pressure = exceeds_fraction(kMemoryPressureFraction);
    next_trim_fraction_ = std::clamp(
        static_cast<double>(resident_bytes_) / options_.memory_limit_bytes + kTrimStepFraction,
        kFirstTrimFraction, kMemoryPressureFraction);
    return has_pressure;
  };
  bool has_pressure = exceeds_fraction(next_trim_fraction_) && trim_and_check_pressure();
  if (has_pressure) {
    runner_.GetSessions().CloseAllSessions();
    engine_->EvictExcessDatabases();
    has_pressure = trim_and_check_pressure();
  }
  if (has_pressure) {
    engine_->GetCache().GetMemory().EvictBytes(
        resident_bytes_ -
        static_cast<uint64_t>(kEvictionTargetFraction * options_.memory_limit_bytes));
  }
  runner_.SetMemoryPressure(has_pressure);
}

void Node::AdjustHeapReserve() {
  heap_reserve_.AdjustFreePages(
      /*may_add_pages=*/engine_->GetScheduler().GetLoadMonitor().GetState() == LoadState::kIdle &&
      resident_bytes_ < kFirstTrimFraction * options_.memory_limit_bytes);
}

void Node::UpdateTemporaryLimit() {
  const uint64_t max_bytes = options_.engine.cache.disk_bytes;
  temporary_directory_.UpdateLimit(max_bytes -
                                   std::min(max_bytes, engine_->GetCache().GetStats().disk_bytes));
}

void Node::SampleLoad() {
  const double idle_fraction = static_cast<double>(AdmissionController::GetIdleCpuCount()) /
                               static_cast<double>(options_.thread_count);
  if (!load_meter_.AddSample({.time = GetSystemRuntime().GetTime(),
                              .process_cpu_time = GetProcessCpuTime(),
                              .busy_cpu_fraction = runner_.GetAdmissionStats().request_count == 0
                                                       ? 0
                                                       : 1 - idle_fraction})) {
    return;
  }
  runner_.GetAdmission().SetWakeSlowdown(load_meter_.UpdateStealSlowdown(ReadCpuTicks()));
  const NodeLoad load = load_meter_.FinishInterval(membership_->GetPeerObservations());
  if (load.IsSlow() && !membership_->GetLocalLoad().IsSlow()) {
    GetLogger().warn(
        "pauses or the network delay this node by {:.0f} ms, so its databases move to other nodes "
        "for at least {:.0f} s",
        ToMilliseconds(load.delay), ToSeconds(load.slow_duration));
  }
  membership_->SetLoad(options_.node_id, load);
  rebalancer_.StartDueHandovers();
}

bool Node::IsDatabaseHeld(const std::string& database_name) {
  // A takeover can start the compaction that has crashed other nodes.
  return admin_request_count_ != 0 || runner_.GetStreams().HasNonPortableStream(database_name) ||
         !quarantine_.GetDatabaseQuarantine().CheckDatabase(database_name).ok();
}

void Node::UpdateServingState() {
  const bool can_own_databases =
      engine_->GetStats().has_valid_lease || GetSystemRuntime().GetTime() < lease_deadline_;
  membership_->SetStoreFormat(engine_->GetWritableFormat());
  const MutexLock lock(state_mutex_);
  // After a pause the lease can have been revoked and acquired again between two calls.
  const TimePoint now = GetSystemRuntime().GetTime();
  if (std::exchange(state_update_time_, now) < now - kMinPauseTime) resume_time_ = now;
  if (!std::exchange(could_own_databases_, can_own_databases) && can_own_databases) {
    resume_time_ = now;
  }
  is_serving_ = can_own_databases && !is_draining_ && last_purge_time_ >= resume_time_;
  if (!is_serving_) needs_announcement_ = true;
  if (membership_->SetSuspected(options_.node_id, !is_serving_) && !is_draining_) {
    GetLogger().warn(is_serving_ ? "the node serves again"
                                 : "the lease has expired, or the node was paused");
  }
}

Status Node::Shutdown() {
  const TimePoint start_time = GetSystemRuntime().GetTime();
  {
    const MutexLock lock(state_mutex_);
    is_draining_ = true;
  }
  StartDraining(*engine_);
  std::vector<RunningRequest> delayed_releases = runner_.GetStreamManager().DelayReleases();
  UpdateServingState();
  server_->DisableKeepAlive();
  discovery_.AnnounceLeave();
  // A request adds its stream before it ends, and starts before it takes its stream.
  WaitUntil(start_time + std::max(options_.drain_time, options_.drain_timeout), [&] {
    runner_.GetStreamManager().SetReroutesWaiters(!membership_->GetActiveMembers().empty());
    delayed_releases = runner_.GetStreamManager().DelayReleases();
    if (GetSystemRuntime().GetTime() < start_time + options_.drain_time) return false;
    const auto has_requests = [this] { return runner_.GetAdmissionStats().request_count != 0; };
    return !has_requests() && runner_.GetStreams().GetStreamCount() == 0 && !has_requests();
  });
  const TimePoint query_deadline = start_time + options_.drain_timeout;
  if (GetSystemRuntime().GetTime() >= query_deadline) runner_.StopQueriesBefore(query_deadline);
  delayed_releases.clear();
  runner_.GetStreams().CloseAllStreams();
  const auto store_usage = [this] {
    if (const Status status = runner_.GetUsageMeter().StoreCounts(); !status.ok()) {
      GetLogger().error("cannot store the usage: {}", status.ToString());
    }
  };
  // A node with no peer runs queries itself, so it needs its lease until the port has closed.
  const bool has_peers = !membership_->GetActiveMembers().empty();
  if (has_peers) admin_endpoint_.StopUsingLease();
  // An operation that has started on this node needs its lease.
  WaitUntil(start_time + options_.drain_time + options_.drain_timeout,
            [this] { return admin_request_count_ == 0; });
  store_usage();  // A report does not ask a node whose lease has ended.
  Status status = has_peers ? engine_->Shutdown() : Status();

  // A load balancer ends the connections of a node whose port has closed. It has opened no
  // connection since the drain time ended.
  const TimePoint deadline = GetSystemRuntime().GetTime() + options_.drain_timeout;
  const ConnectionId last_connection_id = server_->GetLastConnectionId();
  websockets_.StartDraining();  // Any earlier, a client could reconnect to this node.
  WaitUntil(deadline, [&] {
    if (server_->HasRequests(last_connection_id) || websockets_.GetConnectionCount() != 0) {
      return false;
    }
    // The end of this process would close such a transaction, which can continue through a peer.
    if (hrana_endpoint_.HasForwardedNativeBatonSince(GetSystemRuntime().GetTime() -
                                                     options_.query.transaction_idle_timeout)) {
      return false;
    }
    // The client of a transaction that has moved to the successor continues it through this port.
    // Each of its requests uses a new connection, and sets the reply time before it ends.
    if (runner_.GetMovedStreams().GetReroutedReplyTime() && server_->HasRequests()) return false;
    const std::optional<TimePoint> reply_time = runner_.GetMovedStreams().GetReroutedReplyTime();
    return !reply_time || GetSystemRuntime().GetTime() >= *reply_time + options_.drain_time;
  });
  server_->StopAccepting();
  // The requests that have arrived meanwhile get their own timeout.
  WaitUntil(GetSystemRuntime().GetTime() + options_.drain_timeout,
            [this] { return !server_->HasRequests(); });
  runner_.StopQueriesBefore(kNoDeadline);  // Otherwise they would report Stop as a disconnect.
  server_->Stop();
  websockets_.Stop();
  runner_.GetStreams().CloseAllStreams();
  store_usage();
  return has_peers ? status : engine_->Shutdown();
}

}  // namespace coldpage
