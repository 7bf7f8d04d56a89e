#pragma once

#include "prefetch/interpreter/planned_writes.h"
#include "prefetch/pages/prediction.h"
#include "prefetch/policy/fetch_policy.h"

namespace coldpage {

struct PlanOptions {
  bool uses_join_index = true;
  CostModel cost_model = CostModel();
  PassHistory history;
  // The batches then also have the pages that are resident or in flight, and no whole range.
  bool lists_all_reads = false;
};

// The state of one planning pass that its cursors share.
struct PlanState {
  PlanState(Snapshot& snapshot, const DatabaseHeader& header, const PlanOptions& options)
      : values(header.encoding),
        reader(snapshot, header, budget, options.uses_join_index),
        prediction(reader, options.lists_all_reads),
        policy(options.cost_model, options.lists_all_reads ? 0 : snapshot.GetMaxPrefetchBytes(),
               options.history) {}
  PlanState(const PlanState&) = delete;
  PlanState& operator=(const PlanState&) = delete;

  ValueContext values;
  StepBudget budget{values};
  PageReader reader;
  Prediction prediction;
  FetchPolicy policy;
  PlannedWrites writes{AllocationPredictor(prediction, policy)};
};

}  // namespace coldpage
