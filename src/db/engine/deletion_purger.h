#pragma once

#include <map>

#include "db/engine/database_registry.h"

namespace coldpage {

// Erases the preload files and the entries of the memory and disk caches. Blocks.
void EraseCachedBytes(EngineContext& engine, const std::vector<std::string>& database_names);

// Ends the reads that outlive a closed database, whose replies would fill the caches again.
void CancelPageReads(EngineContext& engine, const std::string& database_name);

// Removes deleted databases from the memory and the disk cache of one process. Not thread-safe.
//
// The cache directory records how far the deletion log has been applied, so a restarted node
// continues from there. A node that has missed entries clears its caches.
class DeletionPurger {
 public:
  DeletionPurger(EngineContext& engine, DatabaseRegistry& registry)
      : engine_(engine), registry_(registry) {}

  // See Engine::PurgeDeletedDatabases.
  Result<std::vector<std::string>> PurgeDatabases(
      const std::function<void(const std::string&)>& close_connections);

 private:
  // A transaction or a fetch that is under way can fill the caches again. They are therefore erased
  // at once, and again one pass after the database was closed.
  struct PendingPurge {
    enum class State { kNew, kOpen, kClosed };

    uint64_t sequence = 0;  // The log is applied up to here without this purge.
    // A new database of the same name can stay open forever.
    TimePoint deadline;
    State state = State::kNew;
  };

  Status ReadDeletionLog();
  void AppendPendingNamesIfDue();
  void SchedulePurge(const std::string& database_name);
  // Returns the names of the erased databases.
  std::vector<std::string> AdvancePurges(
      const std::function<void(const std::string&)>& close_connections);
  std::string GetSequencePath(const char* file_name) const;
  void SaveSequence();

  static constexpr uint64_t kUnknownSequence = UINT64_MAX;

  EngineContext& engine_;
  DatabaseRegistry& registry_;
  NameList list_;
  TimePoint frequent_listing_end_time_ = TimePoint::min();
  TimePoint next_listing_time_ = TimePoint::min();
  uint64_t next_sequence_ = kUnknownSequence;
  uint64_t saved_sequence_ = kUnknownSequence;
  std::map<std::string, PendingPurge> pending_purges_;  // By database name.
};

}  // namespace coldpage
