#pragma once

#include "net/address.h"
#include "tests/simulator/cluster.h"
#include "tests/simulator/sql/network.h"

namespace coldpage::simulator {

Address GetHostAddress(size_t host_index);

// Makes each process that `cluster` starts on a host serve Hrana requests at the host's address.
void ServeOnHosts(SimulationState& world, Cluster& cluster, Network& network);

}  // namespace coldpage::simulator
