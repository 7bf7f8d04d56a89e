#include "explain/statement_bound.h"

namespace coldpage {

bool StatementBound::IsLimitedByPlan() const {
  // An indexed query adds about 1% to its rounds. At 5%, it reads thousands of pages.
  constexpr double kMinPlanShareOfRounds = 0.05;
  return GetPlanTime() >= kMinPlanShareOfRounds * round_time;
}

StatementBound ComputeStatementBound(const CostModel& model, uint64_t stored_bytes,
                                     Duration warm_time) {
  // The statement's own transfers lower the spare bandwidth, which must not raise its bound.
  CostInputs inputs = model.GetInputs();
  inputs.spare_fraction = 1;
  const CostModel idle_model(inputs);
  return {.round_time = 2 * idle_model.EstimateRoundTime(),
          .transfer_time = idle_model.EstimateTransferTime(stored_bytes),
          .warm_time = warm_time};
}

}  // namespace coldpage
