#pragma once

#include "btree/page_source.h"

namespace coldpage {

class PageView;

// Predicts the pages outside a B-tree that its writes read: freelist trunks, pointer map pages, and
// the pages that auto-vacuum moves at the commit. See journal/write-prediction.md.
class AllocationPredictor {
 public:
  explicit AllocationPredictor(PageView& view) : view_(view) {}

  // Each takes the pages that one write of the tree `root_page` is expected to allocate or to free.
  void PredictAllocation(PageNumber root_page, double page_count);
  void PredictDeallocation(PageNumber root_page, double page_count);

 private:
  void PredictPointerMap(PageNumber root_page);

  PageView& view_;
  double allocated_page_count_ = 0;
  double freed_page_count_ = 0;
  uint32_t moved_page_count_ = 0;
  bool has_predicted_pointer_map_ = false;
};

}  // namespace coldpage
