#include "prefetch/leaf_range.h"

#include <algorithm>
#include <cmath>

namespace coldpage {
namespace {

// Each run of the sample can decode one interior page.
constexpr size_t kSampleRunCount = 8;
constexpr size_t kSampleRunLeafCount = 8;
constexpr double kMaxSampleErrorFactor = 2;
constexpr double kMaxSampleErrorPageCount = 1024;
constexpr double kMaxSampleErrorStepCount = 100'000;
constexpr double kStepsPerPage = 8;
constexpr double kContiguousRequestBytes = kMiB;

void AddPageSize(PageView& view, PageNumber page_number, RangeSize& size) {
  Snapshot& snapshot = view.GetSnapshot();
  if (view.GetPredictedPages().contains(page_number) || snapshot.IsPageRequested(page_number))
    return;
  ++size.page_count;
  size.byte_count += static_cast<double>(snapshot.GetView().EstimateStoredBytes({&page_number, 1}));
}

// The first page of an overflow chain stands for the others.
void AddLeafSize(PageView& view, const LeafAddress& leaf, int max_column, RangeSize& size) {
  AddPageSize(view, leaf.leaf_page, size);
  if (max_column < 0 || view.IsExhausted()) return;
  for (const OverflowChain& chain : view.GetJoinIndex().FindOverflowChains(leaf, std::nullopt)) {
    view.AddSteps(1 + chain.pages.size() / PageView::kDecodedPagesPerStep);
    if (chain.first_column > max_column || chain.pages.empty()) continue;
    size.step_count += kStepsPerPage * static_cast<double>(chain.pages.size());
    RangeSize first_page;
    AddPageSize(view, chain.pages.front(), first_page);
    size.page_count += first_page.page_count * static_cast<double>(chain.pages.size());
    size.byte_count += first_page.byte_count * static_cast<double>(chain.pages.size());
  }
}

bool AdvanceInRange(TreePath& path, const LeafRange& range) {
  return path.GetLeaf().leaf_page != range.last->GetLeaf().leaf_page && path.Advance(false);
}

}  // namespace

FetchSize RangeSize::GetFetchSize() const {
  return {static_cast<size_t>(std::ceil(byte_count / kContiguousRequestBytes)),
          static_cast<uint64_t>(byte_count)};
}

LeafRange GetWholeTreeRange(PageView& view, PageNumber root_page) {
  const auto first = std::make_shared<TreePath>(view, root_page);
  const auto last = std::make_shared<TreePath>(view, root_page);
  first->DescendToEnd(false);
  last->DescendToEnd(true);
  return {first, last};
}

RangeSize EstimateRangeSize(PageView& view, const LeafRange& range, int max_column) {
  const double leaf_count = std::clamp<double>(range.first->EstimateDistance(*range.last), 0,
                                               view.GetSnapshot().GetPageCount()) +
                            1;
  const bool is_sampled = leaf_count > kSampleRunCount * kSampleRunLeafCount;
  // The distance is itself an estimate, so a short range can have more leaves than expected.
  const size_t run_leaf_count = kSampleRunLeafCount * (is_sampled ? 1 : 2 * kSampleRunCount);
  RangeSize size;
  double sampled_count = 0;
  for (size_t run = 0; run < (is_sampled ? kSampleRunCount : 1); ++run) {
    TreePath path = *range.first;
    path.SkipLeaves(
        static_cast<uint64_t>(leaf_count - std::min<double>(leaf_count, run_leaf_count)) * run /
        (kSampleRunCount - 1));
    for (size_t index = 0; index < run_leaf_count; ++index) {
      AddLeafSize(view, path.GetLeaf(), max_column, size);
      ++sampled_count;
      if (!AdvanceInRange(path, range)) break;
    }
  }
  const double scale = is_sampled ? leaf_count / sampled_count : 1;
  return {size.page_count * scale, size.byte_count * scale,
          size.step_count * scale +
              leaf_count * (kStepsPerPage + range.first->EstimateAdvanceStepCount())};
}

bool PredictLeafRange(PageView& view, const LeafRange& range, int max_column,
                      const RangeSize& estimated_size) {
  const double max_page_count = static_cast<double>(view.GetNewPageCount()) +
                                estimated_size.page_count * kMaxSampleErrorFactor +
                                kMaxSampleErrorPageCount;
  const double max_step_count = static_cast<double>(view.GetStepCount()) +
                                estimated_size.step_count * kMaxSampleErrorFactor +
                                kMaxSampleErrorStepCount;
  TreePath path = *range.first;
  do {
    if (static_cast<double>(view.GetNewPageCount()) > max_page_count ||
        static_cast<double>(view.GetStepCount()) > max_step_count) {
      return false;
    }
    view.PredictPage(path.GetLeaf().root_page, path.GetLeaf().leaf_page);
    if (max_column >= 0) view.PredictOverflow(path.GetLeaf(), std::nullopt, max_column);
  } while (AdvanceInRange(path, range));
  return true;
}

}  // namespace coldpage
