#pragma once

#include <deque>
#include <optional>

#include "fleet/fleet_state.h"
#include "util/mutex.h"

namespace coldpage {

// The statements with which a process has recently woken large databases. The extension sees no SQL
// until round 1 has ended, so it predicts that round from these (journal/extension-cold-path.md).
// Thread-safe.
class FirstStatements {
 public:
  // What the process should now do for its next wakes.
  struct Preparation {
    bool refreshes_fleet_state = false;
    bool opens_connections = false;
  };

  // Call it with each statement of a wake, until it returns a value. It skips those without a
  // table.
  std::optional<Preparation> RecordStatement(std::string_view sql_text, uint64_t database_bytes,
                                             TimePoint now);

  // Returns the sections that the recorded statements use with any values, while they cost less
  // than the round that they can save, and need no new connection. It is empty if the section
  // bundle can have them.
  std::vector<SectionEstimate> PredictSections(const FleetState& fleet_state,
                                               const std::string& database_name,
                                               const CostModel& model) const;

 private:
  mutable Mutex mutex_;
  std::deque<std::string> sql_texts_ GUARDED_BY(mutex_);  // The most recent one is first.
  TimePoint last_wake_time_ GUARDED_BY(mutex_) = TimePoint::min();
  TimePoint next_refresh_time_ GUARDED_BY(mutex_) = TimePoint::min();
};

}  // namespace coldpage
