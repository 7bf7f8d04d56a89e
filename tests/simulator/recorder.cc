#include "tests/simulator/recorder.h"

#include <cstdlib>

namespace coldpage::simulator {

void Recorder::CountEvent(std::string_view name, uint64_t count) {
  auto entry = counters_.find(name);
  if (entry == counters_.end()) entry = counters_.emplace(name, 0).first;
  entry->second += count;
}

void Recorder::PrintLine(std::string_view line) const {
  fmt::print("{:10.3f} ms  {}\n", ToMilliseconds(elapsed_time_), line);
  std::fflush(stdout);  // The schedule can end in an abort.
}

void Recorder::ExitWithViolation(std::string_view property, std::string_view message) const {
  fmt::print("seed {} violates {} at {:.3f} ms: {}\n", seed_, property,
             ToMilliseconds(elapsed_time_), message);
  std::fflush(stdout);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace coldpage::simulator
