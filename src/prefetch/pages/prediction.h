#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <set>

#include "prefetch/pages/tree_path.h"

namespace coldpage {

// The seeks into one tree whose keys become known after the same number of rounds.
struct UnknownSeeks {
  std::map<std::pair<PageNumber, PageNumber>, LeafRange> ranges;  // By first and last leaf.
  bool is_too_large = false;                                      // `ranges` is incomplete.
  int max_column = -1;  // The last column that is read from their rows.
};

struct PredictedPage {
  PageNumber root_page = 0;
  PageNumber page_number = 0;
  float probability = 1;  // Of the execution path that first read it.
};

// The result of one planning pass: the pages that SQLite will read, and the seeks whose pages could
// not be named.
class Prediction {
 public:
  using SeekGroup = std::pair<int, PageNumber>;  // Rounds until the keys are known, and the root.
  static constexpr size_t kDecodedPagesPerStep = 32;  // Of an overflow chain in the join index.

  // `reader` outlives the prediction. With `is_all_absent`, no page counts as requested.
  explicit Prediction(PageReader& reader, bool is_all_absent = false)
      : reader_(reader), budget_(reader.GetBudget()), is_all_absent_(is_all_absent) {}

  PageReader& GetReader() const { return reader_; }
  StepBudget& GetBudget() const { return budget_; }
  bool IsAllAbsent() const { return is_all_absent_; }

  // Sets the probability that SQLite performs the reads that follow.
  void SetReadProbability(double probability) {
    read_probability_ = static_cast<float>(probability);
  }
  // Leaves the seeks behind unknown filters to the next pass, in which the filters are known.
  void DeferUncertainReads() { defers_reads_ = true; }
  bool DefersReads() const { return defers_reads_; }
  bool IsReadDeferred() const { return defers_reads_ && read_probability_ < 1; }

  // Records that SQLite will read the page. With `is_assumed_absent`, it counts as not requested.
  void PredictPage(PageNumber root_page, PageNumber page_number, bool is_assumed_absent = false);
  // Records the overflow pages that a read of `column` follows, in one row or in all rows.
  // Returns the last column whose read follows no other pages.
  int PredictOverflow(const LeafAddress& leaf, std::optional<int64_t> rowid, int column,
                      bool is_assumed_absent = false);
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

 private:
  PageReader& reader_;
  StepBudget& budget_;
  const bool is_all_absent_;
  boost::unordered_flat_set<PageNumber> predicted_pages_;
  std::vector<PredictedPage> absent_pages_;
  size_t taken_page_count_ = 0;
  size_t first_batch_page_count_ = SIZE_MAX;  // Zero once that batch was taken.
  std::map<SeekGroup, UnknownSeeks> unknown_seeks_;
  size_t overflow_page_count_ = 0;
  float read_probability_ = 1;
  bool defers_reads_ = false;
};

}  // namespace coldpage
