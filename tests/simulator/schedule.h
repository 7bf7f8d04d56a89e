#pragma once

#include "tests/simulator/recorder.h"

namespace coldpage::simulator {

// Runs the schedule of `seed`, and returns the hash of its events. A violation ends the program.
// `import_path` is a file with the bytes of PageStates::CreateImportFile.
uint64_t RunSchedule(uint64_t seed, bool is_tracing, const std::string& import_path,
                     Counters& counters);

}  // namespace coldpage::simulator
