#pragma once

#include <map>
#include <memory>

#include "prefetch/page_stream.h"
#include "prefetch/planner_connection.h"
#include "prefetch/tree_path.h"

namespace coldpage {

// Predicts pages from the misses that no plan explains: those of an unknown statement, an unknown
// virtual table, the backup API or a key from an application function.
class MissHistory {
 public:
  // Records a miss, and returns a stream if the misses so far look like a scan, or are so many in
  // one tree that fetching it whole is cheaper. `connection` is attached.
  std::shared_ptr<PageStream> RecordMiss(PlannerConnection& connection, PageNumber page_number,
                                         uint64_t tree_budget_bytes);

 private:
  PageNumber last_page_ = 0;
  PageNumber last_root_page_ = 0;  // Of the last miss on a leaf.
  double last_leaf_index_ = 0;
  std::map<PageNumber, int> miss_counts_;  // By root page.
};

}  // namespace coldpage
