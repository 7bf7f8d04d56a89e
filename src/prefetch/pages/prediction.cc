#include "prefetch/pages/prediction.h"

#include <algorithm>
#include <climits>

#include "btree/pointer_map.h"
#include "btree/sqlite_coding.h"

namespace coldpage {
namespace {

constexpr uint32_t kMaxGuessedOverflowPageCount = 4096;

}  // namespace

void Prediction::PredictPage(PageNumber root_page, PageNumber page_number, bool is_assumed_absent) {
  if (page_number == 0 || page_number > reader_.GetSnapshot().GetPageCount()) return;
  if (!predicted_pages_.insert(page_number).second) return;
  budget_.AddSteps(4);
  budget_.AddPageEntry(0);
  if (!is_assumed_absent && !is_all_absent_ && reader_.GetSnapshot().IsPageRequested(page_number))
    return;
  absent_pages_.push_back({root_page, page_number, read_probability_});
}

int Prediction::PredictOverflow(const LeafAddress& leaf, std::optional<int64_t> rowid, int column,
                                bool is_assumed_absent) {
  budget_.AddSteps(2);
  int covered_column = INT_MAX;
  if (budget_.IsExhausted() || !reader_.GetJoinIndex().MayHaveOverflowChains(leaf))
    return covered_column;
  for (const OverflowChain& chain : reader_.GetJoinIndex().FindOverflowChains(leaf, rowid)) {
    if (column < chain.first_column) {
      budget_.AddSteps(chain.pages.size() / kDecodedPagesPerStep);
      covered_column = std::min(covered_column, chain.first_column - 1);
      continue;
    }
    budget_.AddSteps(chain.pages.size());
    for (const PageNumber page_number : chain.pages)
      PredictPage(leaf.root_page, page_number, is_assumed_absent);
    overflow_page_count_ += chain.pages.size();
    if (!reader_.GetHeader().is_auto_vacuum || column == chain.first_column) continue;
    // To skip or to free an overflow page, SQLite asks the pointer map whether the next page of the
    // file continues the chain.
    for (const PageNumber page_number : chain.pages)
      PredictPointerMapEntry(leaf.root_page, page_number + 1);
  }
  return covered_column;
}

void Prediction::PredictCellOverflow(PageNumber root_page, const Cell& cell) {
  PageNumber page_number = cell.first_overflow_page;
  const uint32_t page_count = std::min(cell.overflow_page_count, kMaxGuessedOverflowPageCount);
  for (uint32_t index = 0; index < page_count && !budget_.IsExhausted(); ++index) {
    if (page_number == 0 || page_number > reader_.GetSnapshot().GetPageCount()) return;
    budget_.AddSteps(1);
    PredictPage(root_page, page_number);
    const Bytes page = index + 1 < page_count ? reader_.LoadImage(page_number) : Bytes();
    page_number = page.empty() ? page_number + 1 : LoadBigEndian32(page.data());
  }
}

void Prediction::PredictPointerMapEntry(PageNumber root_page, PageNumber page_number) {
  PredictPage(root_page, FindPointerMapPage(reader_.GetHeader(), page_number));
}

std::vector<PageNumber> Prediction::TakeNewPages(std::set<PageNumber>& root_pages) {
  std::vector<PageNumber> pages;
  const size_t max_count = std::exchange(first_batch_page_count_, 0);
  const size_t end =
      max_count == 0 ? absent_pages_.size() : std::min(max_count, absent_pages_.size());
  for (; taken_page_count_ < end; ++taken_page_count_) {
    pages.push_back(absent_pages_[taken_page_count_].page_number);
    root_pages.insert(absent_pages_[taken_page_count_].root_page);
  }
  return pages;
}

}  // namespace coldpage
