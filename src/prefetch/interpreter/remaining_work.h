#pragma once

// A running program has two plans for its remaining pages: to name them exactly, which takes CPU
// time, or to fetch every page that it can still reach, which takes transfer time.

#include <deque>

#include "prefetch/interpreter/interpreter_frame.h"
#include "prefetch/policy/plan_costs.h"

namespace coldpage {

// `frames` is the call stack of an interpreter that has run `program` for `elapsed_step_count`.
// `unfilled_limit` is null, or a LIMIT that is assumed to end no loop.
RemainingWork EstimateRemainingWork(const Program& program, std::deque<InterpreterFrame>& frames,
                                    PlanState& state, uint64_t elapsed_step_count,
                                    const Instruction* unfilled_limit);

}  // namespace coldpage
