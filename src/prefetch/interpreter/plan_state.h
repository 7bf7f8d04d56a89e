#pragma once

#include "prefetch/interpreter/planned_writes.h"
#include "prefetch/pages/prediction.h"
#include "prefetch/policy/fetch_policy.h"

namespace coldpage {

struct PlanOptions {
  bool uses_join_index = true;
  CostModel cost_model = CostModel();
  PassHistory history;
};

// The state of one planning pass that its cursors share.
struct PlanState {
  PlanState(Snapshot& snapshot, const DatabaseHeader& header, const PlanOptions& options)
      : values(header.encoding),
        reader(snapshot, header, budget, options.uses_join_index),
        policy(options.cost_model, snapshot.GetMaxPrefetchBytes(), options.history) {}
  PlanState(const PlanState&) = delete;
  PlanState& operator=(const PlanState&) = delete;

  ValueContext values;
  StepBudget budget{values};
  PageReader reader;
  Prediction prediction{reader};
  FetchPolicy policy;
  PlannedWrites writes{AllocationPredictor(prediction, policy)};
};

}  // namespace coldpage
