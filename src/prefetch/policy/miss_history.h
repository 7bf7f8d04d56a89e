#pragma once

#include <array>
#include <memory>
#include <set>

#include "prefetch/pages/leaf_locator.h"
#include "prefetch/pages/page_stream.h"
#include "prefetch/policy/block_selector.h"
#include "prefetch/policy/fetch_policy.h"

namespace coldpage {

// What to fetch in addition to a missed page.
struct MissResponse {
  PageBatch batch;  // Whole trees.
  std::vector<ObjectRange> blocks;
  std::shared_ptr<PageStream> stream;  // For read-ahead, if the reads look like a scan.
  uint64_t window_bytes = 0;           // The first window of `stream`.
};

enum class MissKind {
  kDependent,    // A new planning pass has predicted the page.
  kUnpredicted,  // The statement's plan lacks the page.
  kUnplanned,    // The statement has no plan.
};

// Bounds the rounds of a request or transaction, whatever its SQL (journal/miss-bound.md).
//
// Each round that SQLite waits for earns the bytes that the cost model equates with one round, and
// they are fetched from around the missed page. So the misses end once they have cost as much as a
// download of what SQLite reads, and that download never costs more than the misses.
class MissHistory {
 public:
  // Call it for each page that SQLite reads, before RecordMiss.
  void RecordRead(PageNumber page_number) {
    recent_pages_[++read_count_ % recent_pages_.size()] = page_number;
  }
  // Call it before the reads of another snapshot, as after a commit. The misses keep counting.
  void ChangeSnapshot(const Content& content);
  // `connection` is attached.
  MissResponse RecordMiss(PlannerConnection& connection, const CostModel& model,
                          PageNumber page_number, MissKind kind);

 private:
  // Returns a stream from the missed page on, if SQLite has just read a page close to it.
  std::shared_ptr<PageStream> DetectScan(PlannerConnection& connection, PageNumber page_number,
                                         const std::optional<LeafPosition>& leaf) const;
  // Adds `tree` and its related trees to `batch` if the earned rounds are worth them. Returns
  // whether `tree` itself is among them.
  bool PredictWholeTrees(PlannerConnection& connection, const SchemaEntry& tree,
                         FetchPolicy& policy, PageBatch& batch);

  LeafLocator locator_;
  std::unique_ptr<BlockSelector> block_selector_;
  std::array<PageNumber, 16> recent_pages_{};
  size_t read_count_ = 0;
  int dependent_miss_count_ = 0;
  int miss_count_ = 0;
  int eviction_count_ = 0;  // Misses on blocks that this history has selected.
  bool has_missed_overflow_page_ = false;
  double earned_round_count_ = 0;
  double spent_round_count_ = 0;  // On blocks and on read-ahead.
  PageNumber last_root_page_ = 0;
  std::set<PageNumber> fetched_root_pages_;
};

}  // namespace coldpage
