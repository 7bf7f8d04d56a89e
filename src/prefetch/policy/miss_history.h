#pragma once

#include <memory>
#include <set>

#include "prefetch/pages/leaf_locator.h"
#include "prefetch/pages/page_stream.h"
#include "prefetch/policy/fetch_policy.h"

namespace coldpage {

// What to fetch in addition to a missed page.
struct MissResponse {
  PageBatch batch;
  std::shared_ptr<PageStream> stream;  // For read-ahead, if the misses look like a scan.
  uint64_t window_bytes = 0;           // The first window of `stream`.
};

// Predicts pages from the misses that no plan explains: those of an unknown statement, an unknown
// virtual table, the backup API or a key from an application function.
//
// A statement is expected to miss about as often again as it has missed so far. It may spend the
// time of those rounds on the whole tree, on related trees and on the whole database. A tree that
// exceeds this budget is fetched in growing parts. One history serves one snapshot.
class MissHistory {
 public:
  // `connection` is attached. `has_plan` is whether the running statement was planned.
  MissResponse RecordMiss(PlannerConnection& connection, const CostModel& model,
                          PageNumber page_number, bool has_plan);

 private:
  // Updates the counters, and returns the benefit of avoiding the expected misses.
  FetchBenefit CountMiss(PageNumber page_number, bool expects_more_misses);
  // Returns a stream from `last_leaf_` on, if that is close to `previous_leaf` or to its part.
  std::shared_ptr<PageStream> DetectLeafScan(
      PlannerConnection& connection, const std::optional<LeafPosition>& previous_leaf) const;
  // Adds the pages that follow the last miss: in its tree if it is `leaf`, or else in the file.
  void AppendPart(PlannerConnection& connection, const std::optional<LeafPosition>& leaf,
                  uint64_t part_bytes, PageBatch& batch);

  LeafLocator locator_;
  int miss_count_ = 0;
  PageNumber last_page_ = 0;
  std::optional<LeafPosition> last_leaf_;
  int64_t last_part_leaf_count_ = 0;
  uint64_t total_part_bytes_ = 0;
  std::set<std::string> missed_names_;  // Of tables, indexes and virtual tables.
  std::vector<bool> is_requested_;      // By page number.
  int eviction_count_ = 0;              // Misses on pages that this history has requested.
};

}  // namespace coldpage
