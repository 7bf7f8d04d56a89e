#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <set>
#include <unordered_map>
#include <vector>

#include "btree/database_header.h"
#include "btree/page.h"
#include "fetch/cost_model.h"
#include "prefetch/memory_charge.h"
#include "prefetch/planned_writes.h"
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
  CostModel cost_model = CostModel();
  int pass_count = 0;            // The earlier passes over the same statements.
  int failed_pass_count = 0;     // Those of them that no dependent round explains.
  bool may_defer_reads = false;  // See PageView::DeferUncertainReads.
};

struct ResidentPage {
  Bytes image;
  std::optional<BtreePage> page;
};

struct PredictedPage {
  PageNumber root_page = 0;
  PageNumber page_number = 0;
  float probability = 1;  // Of the execution path that first read it.
};

// What one planning pass can read without I/O, and the pages that it predicts. Never blocks.
class PageView {
 public:
  using SeekGroup = std::pair<int, PageNumber>;  // Rounds until the keys are known, and the root.
  static constexpr size_t kDecodedPagesPerStep = 32;  // Of an overflow chain in the join index.

  PageView(Snapshot& snapshot, const DatabaseHeader& header, const PageViewOptions& options);

  Snapshot& GetSnapshot() const { return snapshot_; }
  const DatabaseHeader& GetHeader() const { return header_; }
  const PageViewOptions& GetOptions() const { return options_; }
  const CostModel& GetCostModel() const { return options_.cost_model; }
  // Returns the most stored bytes that a round may request at once.
  uint64_t GetMaxRoundBytes() const;
  ValueContext& GetValues() { return values_; }
  JoinIndexReader& GetJoinIndex() { return *join_index_; }
  // A full view is dropped, and the next miss starts another.
  bool IsFull() {
    const size_t owned_bytes = values_.GetMemoryBytes() + join_index_bytes_;
    is_full_ = is_full_ || IsExhausted() || memory_bytes_ + owned_bytes >= kMaxMemoryBytes ||
               !value_charge_.TryRaiseTo(owned_bytes);
    return is_full_;
  }
  // One instruction, or one walk of a malformed tree, can take any number of steps. Such loops end
  // early once the view is exhausted, which it then stays.
  bool IsExhausted() const { return GetStepCount() >= max_step_count_; }

  // Returns the steps that reading a resident page is charged, with its decompression.
  size_t GetPageLoadStepCount() const;
  // Returns null if the page is absent or malformed. The page lives as long as this view.
  const BtreePage* FindPage(PageNumber page_number);
  // As FindPage, but once an eighth of the view's memory is used, the page lives only in `buffer`.
  const BtreePage* FindLeaf(PageNumber page_number, ResidentPage& buffer);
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

  // Sets the probability that SQLite performs the reads that follow.
  void SetReadProbability(double probability) {
    read_probability_ = static_cast<float>(probability);
  }
  // Leaves the seeks behind unknown filters to the next pass, in which the filters are known.
  void DeferUncertainReads() { defers_reads_ = true; }
  bool DefersReads() const { return defers_reads_; }
  bool IsReadDeferred() const { return defers_reads_ && read_probability_ < 1; }

  // Records that SQLite will read the page.
  void PredictPage(PageNumber root_page, PageNumber page_number);
  // Records the overflow pages that a read of `column` follows, in one row or in all rows.
  // Returns the last column whose read follows no other pages.
  int PredictOverflow(const LeafAddress& leaf, std::optional<int64_t> rowid, int column);
  // Records the overflow pages of a resident cell. Absent ones are taken to be consecutive.
  void PredictCellOverflow(PageNumber root_page, const Cell& cell);
  // Records the page that has the pointer map entry of `page_number`, if there is one.
  void PredictPointerMapEntry(PageNumber root_page, PageNumber page_number);
  // Returns the pages that all calls of PredictOverflow recorded, with repetitions.
  size_t GetOverflowPageCount() const { return overflow_page_count_; }

  const boost::unordered_flat_set<PageNumber>& GetPredictedPages() const {
    return predicted_pages_;
  }
  // Returns all predicted pages that were not requested before, in the order of their first read.
  std::span<const PredictedPage> GetAbsentPages() const { return absent_pages_; }
  size_t GetNewPageCount() const { return absent_pages_.size() - taken_page_count_; }
  // Keeps further pages out of the first result of TakeNewPages. They are speculative, and would
  // enlarge the requests that SQLite is certain to wait for.
  void EndFirstBatch() {
    first_batch_page_count_ = std::min(first_batch_page_count_, absent_pages_.size());
  }
  // Returns the pages that were predicted since the last call and are not requested, in the order
  // of their first read, and adds their trees to `root_pages`.
  std::vector<PageNumber> TakeNewPages(std::set<PageNumber>& root_pages);
  std::map<SeekGroup, UnknownSeeks>& GetUnknownSeeks() { return unknown_seeks_; }

  PlannedWrites& GetWrites() { return writes_; }
  // Charges work that takes about as long as `step_count` instructions.
  void AddSteps(size_t step_count) { step_count_ += step_count; }
  // Charges a query of a virtual table. Its steps say nothing about the rest of the program, so
  // only GetTotalStepCount includes them.
  void AddQuerySteps(size_t step_count) { query_step_count_ += step_count; }
  uint64_t GetTotalStepCount() const { return GetStepCount() + query_step_count_; }
  uint64_t GetStepCount() const {
    return step_count_ + values_.GetProcessedBytes() / kBytesPerStep;
  }

 private:
  static constexpr size_t kMaxMemoryBytes = 32 * kMiB;
  static constexpr uint64_t kMaxStepsPerBatch = 5'000'000;  // About 0.15 s.
  static constexpr uint64_t kBytesPerStep = 64;

  Bytes LoadImage(PageNumber page_number);
  ResidentPage LoadPage(PageNumber page_number);

  Snapshot& snapshot_;
  DatabaseHeader header_;
  PageViewOptions options_;
  ValueContext values_;
  std::unique_ptr<JoinIndexReader> join_index_;
  boost::unordered_flat_map<PageNumber, std::unique_ptr<ResidentPage>> pages_;  // Null if absent.
  boost::unordered_flat_map<PageNumber, LeafSummary*> summaries_;
  std::unordered_map<PageNumber, std::string> payloads_;  // By first overflow page.
  boost::unordered_flat_map<PageNumber, int> tree_heights_;
  boost::unordered_flat_map<PageNumber, bool> embedded_trees_;
  boost::unordered_flat_set<PageNumber> predicted_pages_;
  std::vector<PredictedPage> absent_pages_;
  size_t taken_page_count_ = 0;
  size_t first_batch_page_count_ = SIZE_MAX;  // Zero once that batch was taken.
  std::map<SeekGroup, UnknownSeeks> unknown_seeks_;
  PlannedWrites writes_{AllocationPredictor(*this)};
  size_t overflow_page_count_ = 0;
  size_t memory_bytes_ = 0;
  size_t join_index_bytes_ = 0;
  uint64_t step_count_ = 0;
  uint64_t query_step_count_ = 0;
  uint64_t max_step_count_ = kMaxStepsPerBatch;
  MemoryCharge value_charge_;  // The pages belong to the shared cache.
  float read_probability_ = 1;
  bool defers_reads_ = false;
  bool is_full_ = false;
};

}  // namespace coldpage
