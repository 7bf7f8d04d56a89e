#pragma once

// Sizes and lists key ranges of a B-tree from its interior pages.

#include "prefetch/tree_path.h"

namespace coldpage {

// The pages of a range that are neither requested nor predicted.
struct RangeSize {
  double page_count = 0;
  double byte_count = 0;  // Stored bytes.
  double step_count = 0;  // Of PredictLeafRange, which also visits the resident pages.

  FetchSize GetFetchSize() const;
};

LeafRange GetWholeTreeRange(PageView& view, PageNumber root_page);

// In both functions the pages of `range` include the overflow pages of the columns up to
// `max_column`, which is -1 for none.

// Extrapolates from a sample of the leaves, so its time does not depend on the size of `range`.
RangeSize EstimateRangeSize(PageView& view, const LeafRange& range, int max_column);

// Predicts the pages of `range`. Stops and returns false if they or its steps far exceed
// `estimated_size`, as they do if its sample missed a few very long values.
bool PredictLeafRange(PageView& view, const LeafRange& range, int max_column,
                      const RangeSize& estimated_size);

}  // namespace coldpage
