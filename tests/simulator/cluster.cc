#include "tests/simulator/cluster.h"

namespace coldpage::simulator {
namespace {

namespace fs = std::filesystem;

constexpr std::array<std::string_view, 3> kKindNames = {"node", "embedded lease", "unleased"};

}  // namespace

std::string GetHostNodeId(size_t host_index) { return fmt::format("host{}", host_index); }

// A node's URL ends with the index of its host.
class Cluster::SimulatedPeerClient final : public PeerClient {
 public:
  SimulatedPeerClient(Cluster& cluster, ProcessId sender) : cluster_(cluster), sender_(sender) {}

  Status RequestRelease(const std::string& node_url, const std::string& database_name,
                        ReleaseCondition condition, Duration timeout) override {
    return cluster_.RequestRelease(cluster_.processes_[sender_], node_url.back() - '0',
                                   database_name, condition, timeout);
  }

 private:
  Cluster& cluster_;
  const ProcessId sender_;
};

std::optional<size_t> Cluster::FindHost(ProcessId process) const {
  for (size_t index = 0; index < hosts_.size(); ++index) {
    if (hosts_[index].back()->GetId() == process) return index;
  }
  return std::nullopt;
}

void Cluster::StartAllHosts() {
  for (size_t index = 0; index < hosts_.size(); ++index) StartHostProcess(index);
}

Process& Cluster::StartHostProcess(size_t host_index) {
  const ScheduleConfig& config = environment_.config;
  const ProcessKind kind = config.process_kinds[host_index];
  EngineOptions options = DrawEngineOptions(environment_.random, config);
  if (kind != ProcessKind::kUnleased) options.lease = CreateLeaseOptions(host_index);
  if (config.has_disk_caches) options.cache.disk_directory = PrepareCacheDirectory(host_index);
  // The calibration of a wrong clock delays a write by a second.
  const ProcessClock clock =
      config.checks_recovery ? ProcessClock()
                             : DrawProcessClock(environment_.random, config.has_bounded_drift ||
                                                                         !environment_.has_faults);
  Process::Server server = create_server_ ? create_server_(host_index, options) : nullptr;
  Process& process = StartProcess(std::move(options), clock, std::move(server));
  environment_.recorder.LogEvent("p{} starts on host {}: {}, clock rate {}", process.GetId(),
                                 host_index, kKindNames[static_cast<size_t>(kind)], clock.rate);
  hosts_[host_index].push_back(&process);
  return process;
}

Process& Cluster::StartTool(EngineOptions options) { return StartProcess(std::move(options), {}); }

Process& Cluster::StartProcess(EngineOptions options, const ProcessClock& clock,
                               Process::Server server) {
  const ProcessId id = processes_.size();
  options.peer_client = std::make_shared<SimulatedPeerClient>(*this, id);
  Process& process =
      processes_.emplace_back(environment_, id, std::move(options), clock, std::move(server));
  process.GetStore().SetProcessFaultHook([this, &process] { inject_fault_(process); });
  return process;
}

LeaseOptions Cluster::CreateLeaseOptions(size_t host_index) const {
  const ScheduleConfig& config = environment_.config;
  LeaseOptions lease{.node_id = GetHostNodeId(host_index), .duration = config.lease_duration};
  if (config.has_previous_format) lease.declared_duration = config.lease_duration;
  if (config.process_kinds[host_index] == ProcessKind::kNode) {
    lease.url = std::to_string(host_index);
    // Every node preloads every database, so most files are stale.
    lease.list_member_ids = [node_id = lease.node_id] { return std::vector{node_id}; };
  }
  if (config.has_single_placement_node) {
    lease.is_placement_node = [host_index](const std::string& database_name) {
      return static_cast<size_t>(database_name[0] - 'a') == host_index;
    };
  }
  return lease;
}

std::string Cluster::PrepareCacheDirectory(size_t host_index) {
  if (!cache_root_) cache_root_.emplace();
  const fs::path directory = cache_root_->GetPath(std::to_string(processes_.size()));
  fs::create_directory(directory);
  const std::vector<Process*>& predecessors = hosts_[host_index];
  if (predecessors.empty()) return directory;
  Random& random = environment_.random;
  if (random.DrawChance(0.25)) {
    environment_.recorder.CountEvent("fault: empty disk cache");
    return directory;
  }
  environment_.recorder.CountEvent("fault: old disk cache");
  const Process& source = *predecessors[random.DrawIndex(predecessors.size())];
  const fs::path source_directory = source.GetOptions().cache.disk_directory;
  const std::set<fs::path> paths(fs::recursive_directory_iterator(source_directory), {});
  for (const fs::path& path : paths) {
    const fs::path copy_path = directory / path.lexically_relative(source_directory);
    if (fs::is_directory(path)) {
      fs::create_directory(copy_path);
      continue;
    }
    std::string bytes = ReadTestFile(path);
    if (!bytes.empty() && random.DrawChance(0.3)) {
      environment_.recorder.CountEvent("fault: damaged cache file");
      const size_t offset = random.DrawIndex(bytes.size());
      bytes[offset] ^= 1;
      if (random.DrawChance(0.5)) bytes.resize(offset);
    }
    WriteTestFile(copy_path, bytes);
  }
  return directory;
}

Status Cluster::RequestRelease(Process& sender, size_t host_index, const std::string& database_name,
                               ReleaseCondition condition, Duration timeout) {
  Runtime& runtime = sender.GetRuntime();
  const Future<Status> reply(runtime);
  const auto deliver_request = [this, host_index, database_name, condition, reply] {
    Process& receiver = GetHostProcess(host_index);
    if (!receiver.CanReachPeers()) return;
    receiver.StartOperation([this, &receiver, database_name, condition, reply] {
      Status status = receiver.GetEngine().ReleaseDatabase(database_name, condition);
      if (!receiver.CanReachPeers()) return;
      environment_.recorder.LogEvent("p{} releases {} on request: {}", receiver.GetId(),
                                     database_name, status.ToString());
      environment_.recorder.CountEvent("path: release request served");
      reply.SetValue(std::move(status));
    });
  };
  if (sender.CanReachPeers()) {
    const bool is_late = environment_.has_faults && environment_.random.DrawChance(0.1);
    if (is_late) environment_.recorder.CountEvent("fault: late release request");
    environment_.scheduler.StartTimer(
        environment_.random.DrawUniform(is_late ? environment_.config.max_fault_duration : 1ms),
        deliver_request);
  }
  if (reply.WaitUntil(runtime.GetTime() + timeout)) return reply.WaitForValue();
  return {StatusCode::kUnavailable, "timeout of a peer request"};
}

}  // namespace coldpage::simulator
