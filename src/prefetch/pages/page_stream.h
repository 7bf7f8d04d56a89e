#pragma once

#include <string>
#include <vector>

#include "btree/page_source.h"

namespace coldpage {

struct PageBatch {
  std::vector<PageNumber> pages;  // Not yet requested, in the order that SQLite reads them.
  std::string reason;
  bool is_last = false;
};

// Predicts the pages of a scan, a part at a time.
class PageStream {
 public:
  virtual ~PageStream() = default;
  // Does a bounded amount of work, so the batch can be smaller than `page_count`, or empty.
  virtual PageBatch PredictBatch(size_t page_count) = 0;
};

}  // namespace coldpage
