#pragma once

#include "tests/simulator/process.h"
#include "tests/support/test_files.h"

namespace coldpage::simulator {

std::string GetHostNodeId(size_t host_index);

// The processes of a schedule, and the network between them. A host runs one kind of program, and
// keeps its node id across restarts.
class Cluster {
 public:
  // Can change the options with which the host's process starts.
  using ServerFactory = std::function<Process::Server(size_t host_index, EngineOptions& options)>;

  explicit Cluster(SimulationState& world)
      : environment_(world), hosts_(world.config.process_kinds.size()) {}

  size_t GetHostCount() const { return hosts_.size(); }
  // Returns the process that was started last on the host.
  Process& GetHostProcess(size_t host_index) { return *hosts_[host_index].back(); }
  std::optional<size_t> FindHost(ProcessId process) const;
  std::deque<Process>& GetProcesses() { return processes_; }

  void StartAllHosts();
  // Leaves the host's previous process as it is.
  Process& StartHostProcess(size_t host_index);
  // Starts a process with correct clocks on no host.
  Process& StartTool(EngineOptions options);
  void SetProcessFaultHook(std::function<void(Process&)> hook) { inject_fault_ = std::move(hook); }
  void SetServerFactory(ServerFactory factory) { create_server_ = std::move(factory); }

 private:
  class SimulatedPeerClient;

  Process& StartProcess(EngineOptions options, const ProcessClock& clock,
                        Process::Server server = nullptr);
  LeaseOptions CreateLeaseOptions(size_t host_index) const;
  // Returns a new directory that is empty, or has the files of any earlier process of the host.
  std::string PrepareCacheDirectory(size_t host_index);
  Status RequestRelease(Process& sender, size_t host_index, const std::string& database_name,
                        ReleaseCondition condition, Duration timeout);

  SimulationState& environment_;
  std::function<void(Process&)> inject_fault_;
  ServerFactory create_server_;
  std::optional<TemporaryDirectory> cache_root_;
  std::deque<Process> processes_;             // By ProcessId.
  std::vector<std::vector<Process*>> hosts_;  // Oldest first.
};

}  // namespace coldpage::simulator
