#pragma once

#include "tests/simulator/schedule_config.h"

namespace coldpage::simulator {

// Writes the SQLite file that the schedules of `workload` import.
void WriteImportFile(WorkloadKind workload, const std::string& path);

// Runs the schedule of `seed`, and returns the hash of its events. A violation ends the program.
// `import_path` is the file of WriteImportFile.
uint64_t RunSchedule(uint64_t seed, WorkloadKind workload, bool is_tracing,
                     const std::string& import_path, Counters& counters);

}  // namespace coldpage::simulator
