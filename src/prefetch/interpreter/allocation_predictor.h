#pragma once

#include "prefetch/policy/fetch_policy.h"

namespace coldpage {

// Predicts the pages outside a B-tree that its writes read: freelist trunks, pointer map pages, and
// the pages that auto-vacuum moves at the commit. See journal/write-prediction.md.
class AllocationPredictor {
 public:
  AllocationPredictor(Prediction& prediction, FetchPolicy& policy)
      : prediction_(prediction), policy_(policy) {}

  // Each takes the pages that one write of the tree `root_page` is expected to allocate or to free.
  void PredictAllocation(PageNumber root_page, double page_count);
  void PredictDeallocation(PageNumber root_page, double page_count);

 private:
  void PredictPointerMap(PageNumber root_page);

  Prediction& prediction_;
  FetchPolicy& policy_;
  double allocated_page_count_ = 0;
  double freed_page_count_ = 0;
  uint32_t moved_page_count_ = 0;
  bool has_predicted_pointer_map_ = false;
};

}  // namespace coldpage
