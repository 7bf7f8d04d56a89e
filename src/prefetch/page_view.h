#pragma once

#include <map>
#include <set>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "btree/database_header.h"
#include "btree/page.h"
#include "fetch/cost_model.h"
#include "prefetch/memory_charge.h"
#include "prefetch/register.h"
#include "snapshot/snapshot.h"

namespace coldpage {

class TreePath;

// The leaves that a seek can reach, from `first` to `last`.
struct LeafRange {
  std::shared_ptr<const TreePath> first;
  std::shared_ptr<const TreePath> last;
};

// The seeks into one tree whose keys become known after the same number of rounds.
struct UnknownSeeks {
  std::map<std::pair<PageNumber, PageNumber>, LeafRange> ranges;  // By first and last leaf.
  bool is_too_large = false;                                      // `ranges` is incomplete.
  int max_column = -1;  // The last column that is read from their rows.
};

struct PageViewOptions {
  bool uses_join_index = true;
  uint64_t dense_tree_budget_bytes = 0;  // For a tree in which a long statement seeks at random.

  double assumed_selectivity = 1;  // The share of rows that is taken to pass an unknown filter.
  size_t max_lookahead_extent_count = 0;  // See PageView::ExtendLookahead.
  uint64_t max_search_bytes = 0;          // Uncompressed. See Cursor::PredictRestOfScan.
  CostModel cost_model = CostModel();
};

// What one planning pass can read without I/O, and the pages that it predicts. Never blocks.
class PageView {
 public:
  using SeekGroup = std::pair<int, PageNumber>;  // Rounds until the keys are known, and the root.

  PageView(Snapshot& snapshot, const DatabaseHeader& header, const PageViewOptions& options);

  Snapshot& GetSnapshot() const { return snapshot_; }
  const DatabaseHeader& GetHeader() const { return header_; }
  const CostModel& GetCostModel() const { return options_.cost_model; }
  const PageViewOptions& GetOptions() const { return options_; }
  ValueContext& GetValues() { return values_; }
  JoinIndexReader& GetJoinIndex() { return *join_index_; }
  // A full view is dropped, and the next miss starts another.
  bool IsFull() {
    is_full_ = is_full_ || IsExhausted() ||
               memory_bytes_ + values_.GetMemoryBytes() >= kMaxMemoryBytes ||
               !value_charge_.TryRaiseTo(values_.GetMemoryBytes());
    return is_full_;
  }
  // One instruction, or one walk of a malformed tree, can take any number of steps. Such loops end
  // early once the view is exhausted, which it then stays.
  bool IsExhausted() const { return GetStepCount() >= max_step_count_; }

  // Returns null if the page is absent or malformed. The page lives as long as this view.
  const BtreePage* FindPage(PageNumber page_number);
  // Returns the whole payload of a cell if it is small and its overflow pages are resident, or else
  // an empty range. It lives as long as this view.
  std::string_view FindPayload(const Cell& cell);
  LeafSummary* FindLeafSummary(const LeafAddress& leaf);
  // Returns the number of interior levels that are known.
  int GetTreeHeight(PageNumber root_page);
  // Adds a level to the tree and returns true if `leaf` turns out to be a resident interior page.
  bool DiscoverTreeLevel(const LeafAddress& leaf);
  // Returns whether the tree's leaves arrive with the boot segment.
  bool IsTreeEmbedded(PageNumber root_page);

  // Records that SQLite will read the page.
  void PredictPage(PageNumber root_page, PageNumber page_number);
  // Records the overflow pages that a read of `column` follows, in one row or in all rows.
  void PredictOverflow(const LeafAddress& leaf, std::optional<int64_t> rowid, int column);
  // Records the overflow pages of a resident cell. Absent ones are taken to be consecutive.
  void PredictCellOverflow(PageNumber root_page, const Cell& cell);
  // Records the pages that allocating or freeing a page near `page_number` reads.
  void PredictAllocation(PageNumber root_page, PageNumber page_number);

  // Called for each row past the estimated end of a LIMIT. Returns false once such rows have
  // predicted pages in too many extents of stored objects, or have taken too many steps.
  bool ExtendLookahead();

  // Returns whether the summaries of an index may be searched for one more rowid.
  bool StartRowidSearch(PageNumber root_page);

  // Counts a leaf that was predicted for the first time by a seek.
  void CountSoughtLeaf(PageNumber root_page) { ++sought_leaf_counts_[root_page]; }
  std::map<PageNumber, size_t>& GetSoughtLeafCounts() { return sought_leaf_counts_; }

  const std::unordered_set<PageNumber>& GetPredictedPages() const { return predicted_pages_; }
  size_t GetNewPageCount() const { return new_pages_.size(); }
  // Returns the pages that were predicted since the last call and are not requested, in the order
  // of their first read, and adds their trees to `root_pages`.
  std::vector<PageNumber> TakeNewPages(std::set<PageNumber>& root_pages);
  std::map<SeekGroup, UnknownSeeks>& GetUnknownSeeks() { return unknown_seeks_; }

  // The rows that the planned statements wrote, by root page and rowid.
  std::map<std::pair<PageNumber, int64_t>, Key>& GetWrittenRows() { return written_rows_; }
  // Charges work that takes about as long as `step_count` instructions.
  void AddSteps(size_t step_count) { step_count_ += step_count; }
  uint64_t GetStepCount() const {
    return step_count_ + values_.GetProcessedBytes() / kBytesPerStep;
  }

 private:
  static constexpr size_t kMaxMemoryBytes = 32 * kMiB;
  static constexpr uint64_t kMaxStepsPerBatch = 5'000'000;  // About 0.15 s.
  static constexpr uint64_t kBytesPerStep = 64;

  struct ResidentPage {
    Bytes image;
    std::optional<BtreePage> page;
  };

  struct Lookahead {
    std::set<std::pair<uint64_t, uint64_t>> extents;  // By object identity and extent index.
    size_t page_count = 0;  // The pages of `new_pages_` that `extents` covers.
    size_t max_extent_count = 0;
    uint64_t max_step_count = 0;
  };

  Snapshot& snapshot_;
  DatabaseHeader header_;
  PageViewOptions options_;
  ValueContext values_;
  std::unique_ptr<JoinIndexReader> join_index_;
  std::unordered_map<PageNumber, ResidentPage> pages_;
  std::unordered_map<PageNumber, LeafSummary*> summaries_;
  std::unordered_map<PageNumber, std::string> payloads_;  // By first overflow page.
  std::unordered_map<PageNumber, int> tree_heights_;
  std::unordered_map<PageNumber, bool> embedded_trees_;
  std::unordered_set<PageNumber> predicted_pages_;
  std::vector<PageNumber> new_pages_;
  std::set<PageNumber> new_root_pages_;
  std::map<PageNumber, size_t> sought_leaf_counts_;
  std::map<SeekGroup, UnknownSeeks> unknown_seeks_;
  std::map<std::pair<PageNumber, int64_t>, Key> written_rows_;
  std::optional<Lookahead> lookahead_;
  size_t rowid_search_count_ = 0;
  size_t memory_bytes_ = 0;
  uint64_t step_count_ = 0;
  uint64_t max_step_count_ = kMaxStepsPerBatch;
  MemoryCharge value_charge_;  // The pages belong to the shared cache.
  bool is_full_ = false;
};

}  // namespace coldpage
