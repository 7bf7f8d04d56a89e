#include "tests/simulator/sql/node_server.h"

#include "cluster/member_discovery.h"
#include "cluster/peer_protocol.h"
#include "server/hrana/hrana_endpoint.h"

namespace coldpage::simulator {
namespace {

constexpr Duration kMaintenanceInterval = 200ms;
constexpr Duration kProbeInterval = 1s;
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

// The parts of a Node between its HttpServer and its Engine. The members are fixed.
class NodeServer {
 public:
  NodeServer(Process& process, Membership& membership, OwnerLocator& locator,
             const QueryOptions& options)
      : process_(process),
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

  void RunMaintenance() {
    is_serving_ = engine_.GetStats().has_valid_lease && !process_.IsStopping();
    membership_.SetSuspected(membership_.GetLocalMember().node_id, !is_serving_);
    runner_.CloseExpiredStreams();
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
    if (exchange.GetPath() == kIndirectProbePath) {
      return {.status_code =
                  locator_.ProbeForPeer(engine_, exchange.GetHead().FindField(kNodeIdField))};
    }
    return router_.MakeProbeResponse();
  }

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
  RequestQuarantine quarantine_{engine_.GetScheduler(), transport_, membership_};
  Router router_{engine_, transport_, membership_, locator_, [this] { return is_serving_; }};
  HeartbeatSender heartbeats_{[this] { return router_.IsStalled(); }};
  QueryRunner runner_;
  StreamCloser stream_closer_;
  HranaEndpoint endpoint_{
      {engine_, membership_, router_, heartbeats_, runner_, stream_closer_, budget_, metrics_}};
};

}  // namespace

Address GetHostAddress(size_t host_index) {
  return {"127.0.0.1", static_cast<uint16_t>(8000 + host_index)};
}

void ServeOnHosts(World& world, Cluster& cluster, Network& network) {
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
      NodeServer(process, *membership, *locator, DrawQueryOptions(world.random, world.config))
          .ServeUntilStopped(network, GetHostAddress(host_index).port);
    };
  });
}

}  // namespace coldpage::simulator
