#include "tests/simulator/workload.h"

#include "tests/simulator/client.h"

namespace coldpage::simulator {
namespace {

constexpr int kMaxCreationAttemptCount = 10;

struct OperationType {
  std::string_view name;
  Client::Operation operation;
  size_t weight;
};

constexpr OperationType kCommit = {"commit", &Client::CommitChanges, 30};
constexpr OperationType kCreate = {"create", &Client::CreateDatabase, 1};
constexpr OperationType kImport = {"import", &Client::ImportDatabase, 2};
constexpr OperationType kFork = {"fork", &Client::ForkDatabase, 5};
constexpr OperationType kOptionalTypes[] = {
    kCreate,
    kImport,
    kFork,
    {"read", &Client::ReadCurrentVersion, 30},
    {"read past version", &Client::ReadPastVersion, 4},
    {"select by time", &Client::SelectByTime, 6},
    {"read in write transaction", &Client::ReadInWriteTransaction, 10},
    {"upgrade and commit", &Client::UpgradeAndCommit, 10},
    {"delete", &Client::DeleteDatabase, 2},
    {"undelete", &Client::UndeleteDatabase, 4},
    {"purge", &Client::PurgeDatabase, 1},
    {"restore", &Client::RestoreVersion, 4},
    {"create label", &Client::CreateLabel, 3},
    {"delete label", &Client::DeleteLabel, 2},
    {"compact", &Client::CompactDatabase, 3},
    {"gc", &Client::CollectGarbage, 12},
    {"release", &Client::ReleaseDatabase, 3},
    {"read change feed", &Client::ReadChangeFeed, 15},
    {"drop caches", &Client::DropCaches, 4},
    {"suspect node", &Client::SuspectNode, 4},
};

class Workload {
 public:
  Workload(SimulationState& world, Cluster& cluster) : environment_(world), cluster_(cluster) {
    for (const OperationType& type : kOptionalTypes) {
      const bool is_possible = type.name != kFork.name || world.databases.size() > 1;
      if (is_possible && random_.DrawChance(0.6)) types_.insert(types_.end(), type.weight, &type);
    }
  }

  void Run() {
    const ScheduleConfig& config = environment_.config;
    const Duration mean_interval = config.workload_duration / config.operation_count;
    // Without this, many operations of a short schedule would find no database.
    if (random_.DrawChance(0.7)) WaitForCreation(environment_.databases.front());
    for (size_t started_count = 0; started_count < config.operation_count;) {
      DatabaseModel& model =
          random_.DrawChance(0.7) ? environment_.databases.front() : environment_.databases.back();
      Process& process = DrawProcess(model);
      // Concurrent operations of one process make group commits.
      const size_t burst_count = random_.DrawChance(0.25) ? random_.DrawInteger(2, 5) : 1;
      for (size_t count = 0; count < burst_count; ++count) {
        StartOperation(random_.DrawChance(0.8) ? process : DrawProcess(model), model);
        environment_.runtime.SleepFor(random_.DrawUniform(config.store_latency));
      }
      started_count += burst_count;
      environment_.runtime.SleepFor(random_.DrawUniform(2 * burst_count * mean_interval));
    }
  }

 private:
  void WaitForCreation(DatabaseModel& model) {
    for (int attempt_count = 0; attempt_count < kMaxCreationAttemptCount && !IsLive(model);
         ++attempt_count) {
      StartOperation(DrawProcess(model), model);
      environment_.runtime.SleepFor(4 * environment_.config.store_latency);
    }
  }

  bool IsLive(const DatabaseModel& model) const {
    return environment_.checker.GetManifest(model.GetName()).state() == Manifest::LIVE;
  }

  Process& DrawProcess(const DatabaseModel& model) {
    std::deque<Process>& processes = cluster_.GetProcesses();
    Process& last_writer = processes[model.GetLastWriter()];
    if (last_writer.IsRunning() && random_.DrawChance(writer_affinity_)) return last_writer;
    Process& process = processes[random_.DrawIndex(processes.size())];
    if (process.IsRunning()) return process;
    return cluster_.GetHostProcess(random_.DrawIndex(cluster_.GetHostCount()));
  }

  const OperationType& DrawType(const DatabaseModel& model) {
    if (IsLive(model) || random_.DrawChance(0.3)) return *types_[random_.DrawIndex(types_.size())];
    if (&model != &environment_.databases.front() && random_.DrawChance(0.5)) return kFork;
    return random_.DrawChance(0.7) ? kCreate : kImport;
  }

  void StartOperation(Process& process, DatabaseModel& model) {
    process.StartOperation([client = Client(environment_, cluster_, process, model),
                            &type = DrawType(model)]() mutable {
      if (client.RunOperation(type.name, type.operation).code() == StatusCode::kCommitUnknown) {
        std::ignore = client.RunOperation("read after unknown", &Client::ReadAfterIdleTime);
      }
    });
  }

  SimulationState& environment_;
  Cluster& cluster_;
  Random& random_ = environment_.random;
  const double writer_affinity_ = random_.DrawOneOf({0.0, 0.5, 0.8});
  // Each type occurs as often as its weight says.
  std::vector<const OperationType*> types_{kCommit.weight, &kCommit};
};

}  // namespace

void RunWorkload(SimulationState& world, Cluster& cluster) { Workload(world, cluster).Run(); }

}  // namespace coldpage::simulator
