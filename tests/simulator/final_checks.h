#pragma once

// The checks that follow the last fault. Each function blocks.

#include "tests/simulator/cluster.h"

namespace coldpage::simulator {

// Covers the longest pause, the timeouts of lost requests, and then the revocation of a lease.
inline constexpr Duration kProgressTimeout = 90s;
inline constexpr Duration kRetryDelay = 250ms;

// Runs `task` as an operation of `process` once its engine has started, and returns its result.
Status RunInProcess(SimulationState& world, Process& process, const std::function<Status()>& task);
// Returns once no process of the past faults is left, and each host has one with a correct clock.
void ReplaceFailedProcesses(SimulationState& world, Cluster& cluster);

// Checks that two hosts in turn can commit to each database, with the processes that survived.
void CheckProgress(SimulationState& world, Cluster& cluster);

// Ends every process, by a crash or a shutdown.
void StopProcesses(SimulationState& world, Cluster& cluster);

// Reads each database with empty caches. Some schedules also verify every retained version, and
// check that cleanup without retention leaves no unreferenced object.
void CheckStoredDatabases(SimulationState& world, Cluster& cluster);

}  // namespace coldpage::simulator
