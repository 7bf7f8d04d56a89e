#pragma once

#include "tests/simulator/cluster.h"
#include "tests/simulator/sql/request_generator.h"
#include "tests/simulator/sql/sql_client.h"

namespace coldpage::simulator {

// Lets the cluster settle, and then applies one fault to the database's owner while other hosts get
// reads and writes. Bounds the time of each, and the number of takeovers. Blocks.
void CheckRecovery(SimulationState& world, Cluster& cluster, SqlClient& client,
                   RequestGenerator& generator);

}  // namespace coldpage::simulator
