#pragma once

#include "tests/simulator/cluster.h"

namespace coldpage::simulator {

// The faults of whole processes. No function blocks.
class FaultInjector {
 public:
  FaultInjector(SimulationState& world, Cluster& cluster);

  // Enables the faults of the store and scheduler, and schedules those of processes.
  void StartFaults();
  // Ends partitions. Pauses and delayed requests end by themselves.
  void StopFaults();

 private:
  void InjectFault(Process& process);
  // Returns the name of the fault.
  std::string_view ApplyFault(Process& process, size_t host_index, Duration duration);
  void SlowDownStore();
  // Gives every process the same partition from the store.
  void StartStoreOutage();
  void ScheduleRestart(size_t host_index, Duration delay);
  void DamageHint(bool is_copy);

  SimulationState& environment_;
  Cluster& cluster_;
};

}  // namespace coldpage::simulator
