#pragma once

// Sizes and lists key ranges of a B-tree from its interior pages.

#include "prefetch/pages/prediction.h"

namespace coldpage {

// The pages of a range that are neither requested nor predicted.
struct RangeSize {
  double page_count = 0;
  double byte_count = 0;  // Stored bytes.
  double step_count = 0;  // Of PredictLeafRange, which also visits the resident pages.
  // The range is long, and no page of its sample is requested. PredictLeafRange then assumes that
  // for all pages: testing one takes longer than listing it, and FetchPages tests it anyway.
  bool is_assumed_absent = false;

  FetchSize GetFetchSize() const;
};

struct ReachableRange {
  LeafRange leaves;
  int max_column = -1;  // The last column that is read from its rows.
  // The share of it that a scan is expected to read. Zero if seeks read it.
  double scanned_share = 0;
  RangeSize size;

  PageNumber GetRootPage() const { return leaves.first->GetLeaf().root_page; }
};

// Returns the size of `range` with the overflow pages of the columns up to `max_column`, which is
// -1 for none. Extrapolates from a sample of the leaves, so its time does not depend on that size.
RangeSize EstimateRangeSize(Prediction& prediction, const LeafRange& range, int max_column);

// Predicts the pages of `range`. Stops and returns false if they or the steps far exceed
// `range.size`, as they do if its sample missed a few very long values.
bool PredictLeafRange(Prediction& prediction, const ReachableRange& range);

}  // namespace coldpage
