#include "tests/simulator/schedule.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>

#include "tests/simulator/backups.h"
#include "tests/simulator/fault_injector.h"
#include "tests/simulator/final_checks.h"
#include "tests/simulator/sql/log_table.h"
#include "tests/simulator/sql/sql_schedule.h"
#include "tests/simulator/workload.h"
#include "util/log.h"

namespace coldpage::simulator {
namespace {

// Adds the engines' log messages to the trace. A mutex here would change a traced schedule.
class TraceSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit TraceSink(const Recorder& recorder) : recorder_(recorder) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    recorder_.LogEvent("  log: {}", message.payload);
    // No client sees the error of a background write that ValidateTransition refuses.
    const std::string_view text(message.payload.data(), message.payload.size());
    if (text.find("violates a rule") != std::string_view::npos) {
      recorder_.ReportViolation("manifest rules", "{}", text);
    }
  }
  void flush_() override {}

  const Recorder& recorder_;
};

void RunPageSchedule(SimulationState& world) {
  Cluster cluster(world);
  FaultInjector faults(world, cluster);
  Backups backups(world, cluster);
  world.runtime.Spawn([&] {
    faults.StartFaults();
    cluster.StartAllHosts();
    if (world.random.DrawChance(0.3)) backups.StartOperations();
    RunWorkload(world, cluster);
    faults.StopFaults();
    CheckProgress(world, cluster);
    StopProcesses(world, cluster);
    CheckStoredDatabases(world, cluster);
  });
  world.scheduler.RunEvents();
}

}  // namespace

void WriteImportFile(WorkloadKind workload, const std::string& path) {
  if (workload == WorkloadKind::kSql) return CreateLogFile(path);
  WriteTestFile(path, PageStates::CreateImportFile());
}

uint64_t RunSchedule(uint64_t seed, WorkloadKind workload, bool is_tracing,
                     const std::string& import_path, Counters& counters) {
  Recorder recorder(seed, is_tracing, counters);
  GetLogger().sinks() = {std::make_shared<TraceSink>(recorder)};
  GetLogger().set_level(is_tracing ? spdlog::level::debug : spdlog::level::err);
  SimulationState world(seed, workload, recorder, import_path);
  const ScheduleConfig& config = world.config;
  recorder.LogEvent("seed {}: lease {} ms, store latency {} ms, {} drift", seed,
                    ToMilliseconds(config.lease_duration), ToMilliseconds(config.store_latency),
                    config.has_bounded_drift ? "bounded" : "unbounded");
  if (!config.has_bounded_drift) recorder.CountEvent("fault: schedule with unbounded drift");
  if (config.reader_grace_period) {
    world.checker.SetReaderGracePeriod(*config.reader_grace_period - kMaxWallClockSkew);
  }
  if (workload == WorkloadKind::kSql) {
    RunSqlSchedule(world);
  } else {
    RunPageSchedule(world);
  }
  recorder.AddToHash(world.random.DrawBits());
  return recorder.GetHash();
}

}  // namespace coldpage::simulator
