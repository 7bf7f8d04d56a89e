#pragma once

#include "tests/simulator/cluster.h"

namespace coldpage::simulator {

// Starts random operations at random times, whether or not earlier ones have ended. Blocks for the
// configured duration.
void RunWorkload(SimulationState& world, Cluster& cluster);

}  // namespace coldpage::simulator
