#include "tests/simulator/sql/recovery_check.h"

#include "tests/simulator/sql/network.h"
#include "util/task_group.h"

namespace coldpage::simulator {
namespace {

// Longer than the timeout of a store request that an earlier fault has dropped.
constexpr Duration kSettleTime = 35s;
constexpr Duration kLongFaultDuration = 15s;
constexpr Duration kRequestInterval = 400ms;
constexpr int kRequestCount = 8;

enum class OwnerFault { kCrash, kShutdown, kPause, kPeerPartition, kStorePartition, kShortPause };

struct FaultCase {
  OwnerFault fault;
  std::string_view name;
  // Of a read and of a write, without the time of store requests.
  Duration max_read_time;
  Duration max_write_time;
  uint64_t takeover_count = 1;
};

constexpr FaultCase kFaultCases[] = {
    {OwnerFault::kCrash, "crash", 50ms, 600ms},
    {OwnerFault::kShutdown, "shutdown", 50ms, 600ms},
    {OwnerFault::kPause, "pause", 550ms, 1250ms},
    {OwnerFault::kPeerPartition, "peer partition", 550ms, 1250ms},
    {OwnerFault::kStorePartition, "store partition", 1000ms, 1500ms},
    // Long enough for suspicion, and too short for the probes that follow it.
    {OwnerFault::kShortPause, "short pause", 200ms, 200ms, 0},
};

class RecoveryCheck {
 public:
  RecoveryCheck(SimulationState& world, Cluster& cluster, SqlClient& client,
                RequestGenerator& generator)
      : environment_(world), cluster_(cluster), client_(client), generator_(generator) {}

  void Run() {
    environment_.runtime.SleepFor(kSettleTime);
    // These also give each host the samples that shorten its acknowledgement timeout.
    for (size_t count = environment_.random.DrawOneOf<size_t>({1, 60}); count > 0; --count) {
      RunRequest(count == 1 ? generator_.DrawInsert() : CreateReadStatement(), kSettleTime);
      environment_.runtime.SleepFor(kRequestInterval);
    }
    const Manifest manifest = GetManifest();
    for (size_t index = 0; index < cluster_.GetHostCount(); ++index) {
      if (GetHostNodeId(index) == manifest.owner().node_id())
        return RunFault(index, manifest.epoch());
    }
  }

 private:
  Manifest GetManifest() const {
    return environment_.checker.GetManifest(config_.database_names[0]);
  }

  void RunFault(size_t host_index, uint64_t initial_epoch) {
    const Duration request_time = 2 * config_.store_latency;
    // Without a third node, the slower rules apply.
    const Duration extra_time = cluster_.GetHostCount() == 2 ? 2500ms + 6 * request_time : 0s;
    environment_.recorder.LogEvent("isolated fault of host {}: {}", host_index, case_.name);
    environment_.recorder.CountEvent(fmt::format("recovery: {}", case_.name));
    environment_.has_isolated_fault = true;
    client_.ExcludeHost(host_index);
    ApplyFault(cluster_.GetHostProcess(host_index));
    TaskGroup requests(environment_.runtime);
    for (int count = 0; count < kRequestCount; ++count) {
      requests.Spawn(
          [&] { RunRequest(CreateReadStatement(), case_.max_read_time + 8 * request_time); });
      requests.Spawn([&] {
        RunRequest(generator_.DrawInsert(), case_.max_write_time + 12 * request_time + extra_time);
      });
      environment_.runtime.SleepFor(kRequestInterval);
    }
    requests.WaitForTasks();
    if (const uint64_t count = GetManifest().epoch() - initial_epoch;
        count != case_.takeover_count) {
      environment_.recorder.ReportViolation("recovery", "{} takeovers follow a {}", count,
                                            case_.name);
    }
  }

  void ApplyFault(Process& process) const {
    switch (case_.fault) {
      case OwnerFault::kCrash:
        process.Crash();
        return Network::GetInstance().ResetSockets(process);  // As the kernel does.
      case OwnerFault::kShutdown:
        return process.Stop();
      case OwnerFault::kPause:
        return process.GetRuntime().PauseFor(kLongFaultDuration);
      case OwnerFault::kPeerPartition:
        return process.StartPeerPartition(kLongFaultDuration);
      case OwnerFault::kStorePartition:
        return process.GetStore().SetPartition(
            {PartitionKind::kDropRequests, PartitionScope::kAllRequests,
             environment_.scheduler.GetTime() + kLongFaultDuration});
      case OwnerFault::kShortPause:
        return process.GetRuntime().PauseFor(150ms);
    }
  }

  // Repeats the statement until it succeeds.
  void RunRequest(const Statement& statement, Duration max_time) {
    const TimePoint start_time = environment_.runtime.GetTime();
    std::vector<ClientRequest> requests = CreateStream(statement);
    for (;;) {
      generator_.AssignTokens(requests);
      const ClientRequest& request = client_.RunStream(requests).back();
      if (const Duration time = environment_.runtime.GetTime() - start_time; time > max_time) {
        environment_.recorder.ReportViolation(
            "recovery", "request {} ends after {:.0f} ms of {:.0f} ({})", request.number,
            ToMilliseconds(time), ToMilliseconds(max_time), case_.name);
      }
      if ((request.error_code + request.entries[0].steps[0].reply.error_code).empty()) return;
      environment_.runtime.SleepFor(20ms);
    }
  }

  SimulationState& environment_;
  Cluster& cluster_;
  SqlClient& client_;
  RequestGenerator& generator_;
  const ScheduleConfig& config_ = environment_.config;
  const FaultCase& case_ = kFaultCases[environment_.random.DrawIndex(std::size(kFaultCases))];
};

}  // namespace

void CheckRecovery(SimulationState& world, Cluster& cluster, SqlClient& client,
                   RequestGenerator& generator) {
  RecoveryCheck(world, cluster, client, generator).Run();
}

}  // namespace coldpage::simulator
