#pragma once

#include "tests/simulator/schedule_config.h"
#include "tests/simulator/store_checker.h"

namespace coldpage::simulator {

// What all simulated processes of a schedule share.
struct SimulationState {
  SimulationState(uint64_t seed, WorkloadKind workload, Recorder& schedule_recorder,
                  std::string import_file_path)
      : recorder(schedule_recorder),
        random(seed),
        import_path(std::move(import_file_path)),
        config(DrawScheduleConfig(random, workload)) {}

  Recorder& recorder;
  Random random;
  const std::string import_path;  // The file of WriteImportFile.
  const ScheduleConfig config;
  Scheduler scheduler{random, recorder};
  ProcessRuntime runtime{scheduler, random};  // Of the store and the test driver: never paused.
  MemoryStore bucket{runtime};
  PageStates states{recorder};
  std::deque<DatabaseModel> databases = CreateModels();
  StoreChecker checker{bucket, states, databases, recorder};
  bool has_faults = false;          // Whether new faults are injected.
  bool has_isolated_fault = false;  // Whether partitions apply without `has_faults`.
  // Until then, each direction of every request takes longer, also beside other faults.
  Duration slow_store_end_time{0};
  Duration slow_store_delay{0};
  Duration last_write_time{0};  // No write that has been sent applies later.

 private:
  std::deque<DatabaseModel> CreateModels() {
    std::deque<DatabaseModel> models;
    for (const std::string& name : config.database_names) models.emplace_back(name, recorder);
    return models;
  }
};

}  // namespace coldpage::simulator
