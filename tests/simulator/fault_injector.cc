#include "tests/simulator/fault_injector.h"

#include "format/keys.h"
#include "snapshot/hydration_copy.h"

namespace coldpage::simulator {
namespace {

PartitionKind DrawPartitionKind(Random& random) {
  using enum PartitionKind;
  return random.DrawOneOf(
      {kResetConnections, kThrottleRequests, kDropRequests, kDropReplies, kDelayRequests});
}

}  // namespace

FaultInjector::FaultInjector(SimulationState& world, Cluster& cluster)
    : environment_(world), cluster_(cluster) {
  cluster.SetProcessFaultHook([this](Process& process) { InjectFault(process); });
}

void FaultInjector::StartFaults() {
  const ScheduleConfig& config = environment_.config;
  environment_.has_faults = true;
  environment_.scheduler.SetFaults(config.scheduling_faults);
  const auto schedule = [&](Task task) {
    environment_.scheduler.StartTimer(environment_.random.DrawUniform(config.workload_duration),
                                      std::move(task));
  };
  if (environment_.random.DrawChance(0.2)) schedule([this] { SlowDownStore(); });
  if (environment_.random.DrawChance(0.2)) schedule([this] { StartStoreOutage(); });
  for (size_t count = 0; count < config.process_fault_count; ++count) {
    schedule([this] {
      // The faults of an owner test the most.
      Random& random = environment_.random;
      InjectFault(random.DrawChance(0.6)
                      ? cluster_.GetProcesses()[environment_.databases.front().GetLastWriter()]
                      : cluster_.GetHostProcess(random.DrawIndex(cluster_.GetHostCount())));
    });
    if (!config.has_damage) continue;
    for (const bool is_copy : {false, true}) schedule([this, is_copy] { DamageHint(is_copy); });
  }
}

void FaultInjector::StopFaults() {
  environment_.recorder.LogEvent("faults stop");
  environment_.has_faults = false;
  environment_.slow_store_end_time = {};
  environment_.scheduler.SetFaults({});
}

void FaultInjector::InjectFault(Process& process) {
  const std::optional<size_t> host_index = cluster_.FindHost(process.GetId());
  if (!environment_.has_faults || !host_index || process.IsStopping()) return;
  const Duration duration = environment_.random.DrawUniform(environment_.config.max_fault_duration);
  const std::string_view name = ApplyFault(process, *host_index, duration);
  environment_.recorder.CountEvent(name);
  environment_.recorder.LogEvent("p{} {}, {:.3f} ms", process.GetId(), name,
                                 ToMilliseconds(duration));
}

std::string_view FaultInjector::ApplyFault(Process& process, size_t host_index, Duration duration) {
  Random& random = environment_.random;
  const auto start_store_partition = [&](PartitionScope scope = PartitionScope::kAllRequests) {
    process.GetStore().SetPartition(
        {DrawPartitionKind(random), scope, environment_.scheduler.GetTime() + duration});
  };
  switch (random.DrawIndex(environment_.config.has_bounded_drift ? 12 : 15)) {
    case 0:
    case 1:
      process.Crash();
      ScheduleRestart(host_index, duration / 4);
      return "fault: crash";
    case 2:
      process.Stop();
      ScheduleRestart(host_index, duration / 4);
      return "fault: shutdown";
    case 3:
      process.GetRuntime().PauseFor(duration);
      return "fault: process pause";
    case 4:
      start_store_partition();
      return "fault: store partition";
    case 5:
      process.StartPeerPartition(duration);
      return "fault: peer partition";
    case 6:
      // A supervisor restarts the node elsewhere, and the old process still serves its clients.
      start_store_partition();
      process.StartPeerPartition(duration);
      cluster_.StartHostProcess(host_index);
      environment_.scheduler.StartTimer(2 * duration, [&process] { process.Crash(); });
      return "fault: second process with one node id";
    case 7:
      start_store_partition(PartitionScope::kLeaseRequests);
      return "fault: lease requests fail";
    case 8:
    case 9:
      start_store_partition(PartitionScope::kManifestWrites);
      return "fault: manifest writes fail";
    case 10:
    case 11:
      start_store_partition();
      process.StartPeerPartition(duration);
      return "fault: store and peer partition";
    default:
      process.GetRuntime().StepWallClock(random.DrawOneOf<Duration>({-48h, -60s, -10s, 10s, 192h}));
      return "fault: wall clock step";
  }
}

void FaultInjector::SlowDownStore() {
  if (!environment_.has_faults) return;
  Random& random = environment_.random;
  // A lease's revocation delay rises after about 2 s.
  environment_.slow_store_end_time = environment_.scheduler.GetTime() + 2s + random.DrawUniform(8s);
  environment_.slow_store_delay = random.DrawOneOf<Duration>({300ms, 500ms, 1s});
  environment_.recorder.CountEvent("fault: slow store");
  environment_.recorder.LogEvent("slow store");
}

void FaultInjector::StartStoreOutage() {
  if (!environment_.has_faults) return;
  Random& random = environment_.random;
  const Duration duration = random.DrawUniform(environment_.config.max_fault_duration);
  const StorePartition partition{
      DrawPartitionKind(random),
      random.DrawChance(0.8) ? PartitionScope::kAllRequests : PartitionScope::kLeaseRequests,
      environment_.scheduler.GetTime() + duration};
  for (Process& process : cluster_.GetProcesses()) process.GetStore().SetPartition(partition);
  environment_.recorder.CountEvent("fault: store outage");
  environment_.recorder.LogEvent("store outage, {:.3f} ms", ToMilliseconds(duration));
}

void FaultInjector::ScheduleRestart(size_t host_index, Duration delay) {
  environment_.scheduler.StartTimer(delay, [this, host_index] {
    if (environment_.has_faults) cluster_.StartHostProcess(host_index);
  });
}

void FaultInjector::DamageHint(bool is_copy) {
  const auto get_key = is_copy ? GetHydrationCopyKey : GetBootHintKey;
  const std::vector<std::string>& names = environment_.config.database_names;
  const std::optional<Bytes> hint = environment_.bucket.GetObject(get_key(names.back()));
  if (!hint || hint->empty() || !environment_.has_faults) return;
  if (!environment_.bucket.GetObject(GetManifestKey(names.front()))) return;
  // With two databases, the first can also receive the intact hint of the second.
  std::string bytes(hint->view());
  if (environment_.random.DrawChance(0.7)) bytes[environment_.random.DrawIndex(bytes.size())] ^= 1;
  environment_.bucket.PutObject(get_key(names.front()), std::move(bytes));
  if (is_copy && environment_.random.DrawChance(0.3))
    environment_.bucket.DeleteObject(get_key(names.front()));
  environment_.recorder.CountEvent(is_copy ? "fault: damaged, swapped or missing hydration copy"
                                           : "fault: damaged or swapped boot hint");
}

}  // namespace coldpage::simulator
