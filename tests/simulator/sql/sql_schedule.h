#pragma once

#include "tests/simulator/simulation_state.h"

namespace coldpage::simulator {

// Sends random Hrana streams to nodes under faults, and checks the replies against the saved rows.
void RunSqlSchedule(SimulationState& world);

}  // namespace coldpage::simulator
