#include "tests/simulator/sql/node_server.h"

#include "cluster/failure_gossip.h"
#include "cluster/member_discovery.h"
#include "cluster/peer_protocol.h"
#include "server/hrana/hrana_endpoint.h"

namespace coldpage::simulator {
namespace {

constexpr Duration kMaintenanceInterval = 200ms;
constexpr Duration kProbeInterval = 1s;
constexpr Duration kRebalanceInterval = 100ms;
constexpr Duration kServerReceiveTimeout = 10s;

Member GetHostMember(size_t host_index) {
  return {GetHostNodeId(host_index), "http://" + GetHostAddress(host_index).ToString()};
}

// Returns limits so low that timeouts and refusals happen within a schedule.
QueryOptions DrawQueryOptions(Random& random, const ScheduleConfig& config) {
  QueryOptions options;
  options.admission.cpu_count = 1000;
  if (config.checks_recovery) return options;
  options.session.connection.writer_lock_timeout = random.DrawOneOf<Duration>({300ms, 5s, 5s});
  options.admission.max_tenant_request_count = random.DrawOneOf({3, 512, 512, 512});
  options.query_timeout = random.DrawOneOf<Duration>({500ms, 10min, 10min, 10min});
  options.transaction_idle_timeout = random.DrawOneOf<Duration>({500ms, 3s});
  return options;
}

// Computation takes no virtual time, so with these limits every read that overlaps another one can
// be offloaded.
PlacementOptions DrawPlacementOptions(Random& random, const ScheduleConfig& config) {
  if (config.checks_recovery) return {.min_misplaced_time = 24h};  // It counts the takeovers.
  return {.min_misplaced_time = random.DrawOneOf<Duration>({0s, 2s}),
          .min_residence_time = random.DrawOneOf<Duration>({0s, 2s}),
          .min_offloaded_read_cost = 0s,
          .max_read_queue_time = 0s};
}

// The parts of a Node between its HttpServer and its Engine. The members are fixed.
class NodeServer {
 public:
  NodeServer(SimulationState& world, Process& process, Membership& membership,
             OwnerLocator& locator, const QueryOptions& options)
      : world_(world),
        process_(process),
        membership_(membership),
        locator_(locator),
        runner_(engine_, membership.GetLocalMember().node_id, options, budget_, metrics_,
                quarantine_),
        stream_closer_(engine_, membership, transport_, locator, runner_.GetStreams(),
                       options.transaction_idle_timeout) {}

  void ServeUntilStopped(Network& network, uint16_t port) {
    network.Listen(port, process_, [this](int descriptor) {
      StartTask([this, descriptor] { ServeConnection(descriptor); });
    });
    StartPeriodicTask(kProbeInterval, [this] { discovery_.ProbeSuspectedMembers(); });
    StartPeriodicTask(kMaintenanceInterval, [this] { router_.UpdateIsolation(); });
    StartPeriodicTask(kProbeInterval, [this] {
      if (!is_serving_) return;
      ReleaseMisplacedDatabases(engine_, std::bind_front(&QueryRunner::IsDatabaseInUse, &runner_));
    });
    StartPeriodicTask(FailureGossip::kRoundInterval, [this] { gossip_.RunRound(); });
    StartPeriodicTask(kRebalanceInterval, [this] { Rebalance(); });
    while (!process_.IsStopping() || (request_count_ > 0 && !process_.IsCrashed())) {
      RunMaintenance();
    }
    network.ResetSockets(process_);
    while (task_count_ > 0) RunMaintenance();
  }

 private:
  void StartTask(Task task) {
    ++task_count_;
    process_.GetRuntime().Spawn([this, task = std::move(task)] {
      task();
      --task_count_;
    });
  }

  void StartPeriodicTask(Duration interval, Task task) {
    StartTask([this, interval, task = std::move(task)] {
      while (!process_.IsStopping()) {
        task();
        process_.GetRuntime().SleepFor(interval);
      }
    });
  }

  // While faults run, the node is at times overloaded or slow, and its peers have outdated loads.
  void Rebalance() {
    Random& random = world_.random;
    const bool changes_load = world_.has_faults && changes_load_;
    for (const Member& member : membership_.GetActiveMembers()) {
      if (changes_load && !membership_.FindLoad(member.node_id))
        membership_.SetLoad(member.node_id, {});
    }
    if (!changes_load || random.DrawChance(0.2)) {
      membership_.SetLoad(membership_.GetLocalMember().node_id,
                          changes_load
                              ? NodeLoad{.cpu_utilization = random.DrawOneOf({0.0, 0.6, 1.0}),
                                         .slow_duration = random.DrawOneOf<Duration>({0s, 0s, 2s})}
                              : NodeLoad());
    }
    rebalancer_.StartDueHandovers();
    rebalancer_.WaitForHandovers();
    const RebalancerStats stats = rebalancer_.GetStats();
    const auto count_events = [&](std::string_view name, uint64_t RebalancerStats::*count) {
      for (; counted_stats_.*count < stats.*count; ++(counted_stats_.*count))
        world_.recorder.CountEvent(name);
    };
    count_events("path: handover", &RebalancerStats::sent_count);
    count_events("path: abandoned handover", &RebalancerStats::abandoned_count);
    count_events("path: offloaded read", &RebalancerStats::offloaded_read_count);
  }

  void RunMaintenance() {
    is_serving_ = engine_.GetStats().has_valid_lease && !process_.IsStopping();
    membership_.SetSuspected(membership_.GetLocalMember().node_id, !is_serving_);
    runner_.GetStreamManager().CloseExpiredStreams();
    runner_.GetSessions().CloseExpiredSessions();
    process_.GetRuntime().SleepFor(kMaintenanceInterval);
  }

  void ServeConnection(int descriptor) {
    HttpConnection connection(std::make_unique<Socket>(descriptor));
    connection.GetSocket().SetReceiveTimeout(kServerReceiveTimeout);
    for (bool is_open = true; is_open && connection.WaitForMessage().ok();) {
      const Result<const HttpHead*> head = connection.ReadRequestHead();
      if (!head.ok()) return;
      HttpExchange exchange(connection, **head);
      ++request_count_;
      const HttpResponse response = HandleRequest(exchange);
      const bool is_keep_alive = connection.IsBodyRead();
      is_open = connection.WriteResponse(response, is_keep_alive).ok() && is_keep_alive;
      --request_count_;
    }
  }

  HttpResponse HandleRequest(HttpExchange& exchange) {
    if (exchange.GetPath().starts_with("/db/")) {
      return endpoint_.HandleRequest(exchange, {.is_admin = true});
    }
    if (exchange.GetPath().starts_with(kCloseStreamPathPrefix)) {
      return stream_closer_.HandleRequest(exchange.GetPath());
    }
    if (exchange.GetPath().starts_with(kHandoverPathPrefix)) {
      return rebalancer_.HandleRequest(exchange.GetPath(), exchange.GetHead());
    }
    if (exchange.GetPath() == kSilentNodesPath && exchange.BufferBody(budget_, "(cluster)").ok()) {
      gossip_.HandleReport(exchange.GetBody());
    }
    if (exchange.GetPath() == kIndirectProbePath) {
      return {.status_code =
                  locator_.ProbeForPeer(engine_, exchange.GetHead().FindField(kNodeIdField))};
    }
    return router_.MakeProbeResponse(exchange.GetHead());
  }

  SimulationState& world_;
  Process& process_;
  Engine& engine_ = process_.GetEngine();
  Membership& membership_;
  OwnerLocator& locator_;
  bool is_serving_ = true;
  size_t task_count_ = 0;
  size_t request_count_ = 0;
  Metrics metrics_;
  MemoryBudget budget_{kGiB};
  PeerTransport transport_{"", nullptr};
  MemberDiscovery discovery_{engine_.GetScheduler(), transport_, membership_};
  FailureGossip gossip_{engine_, transport_, membership_, locator_};
  RequestQuarantine quarantine_{engine_.GetScheduler(), transport_, membership_};
  Router router_{engine_, transport_, membership_, locator_, [this] { return is_serving_; }};
  HeartbeatSender heartbeats_{[this] { return router_.IsStalled(); }};
  QueryRunner runner_;
  StreamCloser stream_closer_;
  const bool changes_load_ = !world_.config.checks_recovery && world_.random.DrawChance(0.5);
  RebalancerStats counted_stats_;
  Rebalancer rebalancer_{engine_,
                         transport_,
                         membership_,
                         {.is_serving = [this] { return is_serving_; },
                          .is_database_held = std::bind_front(&StreamRegistry::HasNonPortableStream,
                                                              &runner_.GetStreams())},
                         DrawPlacementOptions(world_.random, world_.config)};
  HranaEndpoint endpoint_{{engine_, membership_, router_, rebalancer_, heartbeats_, runner_,
                           stream_closer_, budget_, metrics_}};
};

}  // namespace

Address GetHostAddress(size_t host_index) {
  return {"127.0.0.1", static_cast<uint16_t>(8000 + host_index)};
}

void ServeOnHosts(SimulationState& world, Cluster& cluster, Network& network) {
  cluster.SetServerFactory([&](size_t host_index, EngineOptions& options) -> Process::Server {
    const auto membership = std::make_shared<Membership>(GetHostMember(host_index));
    for (size_t index = 0; index < cluster.GetHostCount(); ++index) {
      membership->AddMember(GetHostMember(index));
      membership->SetBuild(GetHostNodeId(index), membership->GetLocalBuild());
    }
    options.lease->is_placement_node = std::bind_front(&Membership::IsPlacedLocally, membership);
    const auto locator = std::make_shared<OwnerLocator>(*membership, "", nullptr, world.runtime);
    options.lease->url = membership->GetLocalMember().url;
    options.lease->locate_owner = std::bind_front(&OwnerLocator::LocateOwner, locator);
    return [&, membership, locator, host_index](Process& process) {
      NodeServer(world, process, *membership, *locator,
                 DrawQueryOptions(world.random, world.config))
          .ServeUntilStopped(network, GetHostAddress(host_index).port);
    };
  });
}

}  // namespace coldpage::simulator
