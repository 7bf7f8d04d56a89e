#include "tests/simulator/sql/sql_schedule.h"

#include "tests/simulator/client.h"
#include "tests/simulator/fault_injector.h"
#include "tests/simulator/final_checks.h"
#include "tests/simulator/sql/keyed_writer.h"
#include "tests/simulator/sql/log_table.h"
#include "tests/simulator/sql/node_server.h"
#include "tests/simulator/sql/recovery_check.h"
#include "tests/simulator/sql/request_generator.h"
#include "tests/simulator/sql/sql_client.h"
#include "tests/simulator/sql/stream_checker.h"

namespace coldpage::simulator {
namespace {

constexpr int kMaxStreamAttemptCount = 3;

class SqlSchedule {
 public:
  explicit SqlSchedule(SimulationState& world) : environment_(world) {
    ServeOnHosts(world, cluster_, network_);
    // The DatabaseModel sees one constant state, because the TableModel checks the commits.
    world.checker.SetStateReader([this](Snapshot& snapshot) -> Result<StateId> {
      ASSIGN_OR_RETURN(const std::vector<Row> rows, ReadLogRows(snapshot));
      table_.RecordPublication(rows);
      return kImportedState;
    });
  }

  void RunPhases() {
    ImportLogFile();
    faults_.StartFaults();
    cluster_.StartAllHosts();
    StartStreams();
    faults_.StopFaults();
    ReplaceFailedProcesses(environment_, cluster_);
    CheckWriteProgress();
    if (environment_.config.checks_recovery)
      CheckRecovery(environment_, cluster_, client_, generator_);
    StopProcesses(environment_, cluster_);
  }

  // Requires that no further commit can be saved.
  void CheckReplies() const {
    CheckStreams(client_.GetStreams(), table_.GetSavedRows(), environment_.recorder);
    keyed_writer_.CheckReplies(table_.GetSavedRows());
  }

 private:
  void ImportLogFile() {
    Process& tool = cluster_.StartTool({.is_short_lived = true});
    Client client(environment_, cluster_, tool, environment_.databases.front());
    COLDPAGE_CHECK(RunInProcess(environment_, tool, [&] { return client.ImportDatabase(); }).ok());
    tool.Stop();
  }

  void StartStreams() {
    const ScheduleConfig& config = environment_.config;
    const Duration mean_interval = config.workload_duration / config.operation_count;
    for (size_t started_count = 0; started_count < config.operation_count;) {
      // The streams of a burst read each other's queued commits.
      const size_t burst_count = random_.DrawInteger(1, 6);
      environment_.runtime.SleepFor(random_.DrawUniform(2 * burst_count * mean_interval));
      generator_.AdvanceKey();
      if (random_.DrawChance(0.2)) StartMaintenance();
      if (random_.DrawChance(0.3)) keyed_writer_.StartWrite();
      for (size_t count = 0; count < burst_count; ++count, ++started_count) {
        environment_.runtime.Spawn([this] { RunStreamWithRetries(); });
        environment_.runtime.SleepFor(random_.DrawUniform(config.store_latency));
      }
    }
    environment_.runtime.SleepFor(config.lease_duration);
  }

  void StartMaintenance() {
    Process& process = cluster_.GetHostProcess(random_.DrawIndex(cluster_.GetHostCount()));
    const Client::Operation operation =
        random_.DrawOneOf({&Client::CompactDatabase, &Client::CollectGarbage,
                           &Client::ReleaseDatabase, &Client::DropCaches, &Client::SuspectNode});
    process.StartOperation([this, &process, operation] {
      std::ignore = Client(environment_, cluster_, process, environment_.databases.front())
                        .RunOperation("maintenance", operation);
    });
  }

  void RunStreamWithRetries() {
    std::vector<ClientRequest> requests = generator_.DrawStream();
    for (int attempt_count = 0; attempt_count < kMaxStreamAttemptCount; ++attempt_count) {
      generator_.AssignTokens(requests);
      if (!HasRetryableCode(client_.RunStream(requests).back())) break;
      environment_.recorder.CountEvent("path: client retry");
      environment_.runtime.SleepFor(random_.DrawUniform(kRetryDelay));
    }
    // A stale read has a short window after an acknowledgement.
    if (random_.DrawChance(0.5)) client_.RunStream(CreateStream(CreateReadStatement()));
  }

  void CheckWriteProgress() {
    const TimePoint deadline = environment_.runtime.GetTime() + kProgressTimeout;
    std::vector<ClientRequest> requests = CreateStream(generator_.DrawInsert());
    for (;;) {
      generator_.AssignTokens(requests);
      const ClientRequest& request = client_.RunStream(requests).back();
      const std::string code = request.error_code + request.entries[0].steps[0].reply.error_code;
      if (code.empty()) return;
      if (environment_.runtime.GetTime() > deadline) {
        environment_.recorder.ReportViolation("progress", "request {} fails with {}",
                                              request.number, code);
      }
      environment_.runtime.SleepFor(kRetryDelay);
    }
  }

  SimulationState& environment_;
  Random& random_ = environment_.random;
  Network network_{environment_};
  Cluster cluster_{environment_};
  FaultInjector faults_{environment_, cluster_};
  TableModel table_{environment_.recorder};
  SqlClient client_{environment_, table_};
  RequestGenerator generator_{random_};
  KeyedWriter keyed_writer_{environment_, client_, generator_};
};

}  // namespace

void RunSqlSchedule(SimulationState& world) {
  SqlSchedule schedule(world);
  world.runtime.Spawn([&] { schedule.RunPhases(); });
  world.scheduler.RunEvents();
  schedule.CheckReplies();
}

}  // namespace coldpage::simulator
