#pragma once

// Backups to a second bucket, which the hosts run beside the workload and its faults.
//
// Rules:
//  1. A copy whose objects a run has checked never lacks one, whatever DELETE is still in flight.
//  2. An unforced run keeps a commit that the source has lost, until the source deletes its
//     database.
//  3. A copy that the source descends from is never refused as rolled back, nor as unproven while
//     the source retains all versions.

#include "tests/simulator/cluster.h"

namespace coldpage::simulator {

class Backups {
 public:
  Backups(SimulationState& world, Cluster& cluster) : environment_(world), cluster_(cluster) {}

  // Starts operations in the background while the schedule has faults.
  void StartOperations();

 private:
  class DestinationConnection;

  struct Copy {
    Manifest manifest;
    // Counts the writes that gave the destination a state which the source does not descend from.
    uint64_t divergence_count = 0;
    bool has_lost_commit = false;
    bool is_diverged = false;
  };

  void RunBackup(Process& process, const std::string& name);
  // As a purge in the destination does.
  void PurgeCopy(Process& process, const std::string& name);
  // Gives the copy one more commit than the source has, which equals a rollback of the source.
  void AddLostCommit(const std::string& name);
  void StoreDivergedCopy(Manifest manifest, const Manifest& base);
  Result<StoreResponse> ApplyRequest(const StoreRequest& request, bool is_forced);
  void CheckManifestWrite(Copy& copy, Manifest next, bool is_forced) const;
  void CheckObjects(const Manifest& manifest);

  SimulationState& environment_;
  Cluster& cluster_;
  Random& random_ = environment_.random;
  MemoryStore bucket_{environment_.runtime};
  std::map<std::string, Copy> copies_;
};

}  // namespace coldpage::simulator
