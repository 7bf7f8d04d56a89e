#pragma once

// A process that creates a lost database again finds no owner to request a release from. So every
// node follows the change log, and validates the manifest of each named database that it owns. See
// journal/bugs/restarted-manifest.md.

#include "db/engine/database_registry.h"

namespace coldpage {

// Thread-safe. Every function blocks.
class OwnerValidator {
 public:
  OwnerValidator(EngineContext& engine, DatabaseRegistry& registry)
      : engine_(engine), registry_(registry) {}

  // Refreshes `changes` from the change log, and starts the validations.
  Status ReadChanges(NameList& changes);
  // Repeats the failed validations, and reads the change log unless ReadChanges has recently
  // succeeded, as it does for a running preload. Call it periodically, from one task. Requires
  // `list_member_ids`.
  void ReadChangesIfOverdue();

 private:
  EngineContext& engine_;
  DatabaseRegistry& registry_;
  std::atomic<TimePoint> read_deadline_ = TimePoint::min();
  NameList changes_;                             // Only for ReadChangesIfOverdue.
  FifoSemaphore read_lock_{engine_.runtime, 1};  // Guards `next_sequence_`.
  uint64_t next_sequence_ = UINT64_MAX;
};

}  // namespace coldpage
