#pragma once

#include "tests/simulator/world.h"

namespace coldpage::simulator {

// Sends random Hrana streams to nodes under faults, and checks the replies against the saved rows.
void RunSqlSchedule(World& world);

}  // namespace coldpage::simulator
