#pragma once

// The checks that follow the last fault. Each function blocks.

#include "tests/simulator/cluster.h"

namespace coldpage::simulator {

// Checks that two hosts in turn can commit to each database, with the processes that survived.
void CheckProgress(World& world, Cluster& cluster);

// Ends every process, by a crash or a shutdown.
void StopProcesses(World& world, Cluster& cluster);

// Reads each database with empty caches. Some schedules also verify every retained version, and
// check that cleanup without retention leaves no unreferenced object.
void CheckStoredDatabases(World& world, Cluster& cluster);

}  // namespace coldpage::simulator
