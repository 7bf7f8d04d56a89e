#pragma once

// A running program has two plans for its remaining pages: to name them exactly, which takes CPU
// time, or to fetch every page that it can still reach, which takes transfer time.

#include <deque>

#include "prefetch/interpreter_frame.h"
#include "prefetch/leaf_range.h"

namespace coldpage {

struct ReachableRange {
  LeafRange leaves;
  int max_column = -1;  // The last column that is read from its rows.
  // The share of it that a scan is expected to read. Zero if seeks read it.
  double scanned_share = 0;
  RangeSize size;

  PageNumber GetRootPage() const { return leaves.first->GetLeaf().root_page; }
};

struct RemainingWork {
  std::vector<ReachableRange> ranges;
  bool is_complete = true;  // False if a virtual table can read pages outside `ranges`.
  double step_count = 0;    // Extrapolated from the progress of the running loops.
};

// `frames` is the call stack of an interpreter that has run `program` for `elapsed_step_count`.
// `unfilled_limit` is null, or a LIMIT that is assumed to end no loop.
RemainingWork EstimateRemainingWork(const Program& program, std::deque<InterpreterFrame>& frames,
                                    PageView& view, uint64_t elapsed_step_count,
                                    const Instruction* unfilled_limit);

}  // namespace coldpage
