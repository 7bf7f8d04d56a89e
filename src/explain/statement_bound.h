#pragma once

#include "fetch/cost_model.h"

namespace coldpage {

// The time that a cold statement needs with SQLite's plan for it, if prefetch is exact.
struct StatementBound {
  Duration round_time{};     // Of both rounds.
  Duration transfer_time{};  // Of the stored bytes of its pages.
  Duration warm_time{};      // SQLite's own time, with every page in memory.

  Duration GetTotalTime() const { return round_time + transfer_time + warm_time; }
  // Returns the part that only another plan can shorten.
  Duration GetPlanTime() const { return transfer_time + warm_time; }
  // Returns whether that part is large enough to matter beside the two rounds.
  bool IsLimitedByPlan() const;
};

StatementBound ComputeStatementBound(const CostModel& model, uint64_t stored_bytes,
                                     Duration warm_time);

}  // namespace coldpage
