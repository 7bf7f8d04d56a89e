#include "prefetch/pages/leaf_range.h"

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

void AddPageSize(Prediction& prediction, PageNumber page_number, RangeSize& size) {
  Snapshot& snapshot = prediction.GetReader().GetSnapshot();
  if (prediction.GetPredictedPages().contains(page_number)) return;
  if (snapshot.IsPageRequested(page_number)) {
    size.is_assumed_absent = false;
    return;
  }
  ++size.page_count;
  size.byte_count += static_cast<double>(snapshot.GetView().EstimateStoredBytes({&page_number, 1}));
}

// The first page of an overflow chain stands for the others.
void AddLeafSize(Prediction& prediction, const LeafAddress& leaf, int max_column, RangeSize& size) {
  AddPageSize(prediction, leaf.leaf_page, size);
  if (max_column < 0 || prediction.GetBudget().IsExhausted()) return;
  for (const OverflowChain& chain :
       prediction.GetReader().GetJoinIndex().FindOverflowChains(leaf, std::nullopt)) {
    prediction.GetBudget().AddSteps(1 + chain.pages.size() / Prediction::kDecodedPagesPerStep);
    if (chain.first_column > max_column || chain.pages.empty()) continue;
    size.step_count += kStepsPerPage * static_cast<double>(chain.pages.size());
    RangeSize first_page{.is_assumed_absent = size.is_assumed_absent};
    AddPageSize(prediction, chain.pages.front(), first_page);
    size.is_assumed_absent = first_page.is_assumed_absent;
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

RangeSize EstimateRangeSize(Prediction& prediction, const LeafRange& range, int max_column) {
  const double leaf_count =
      std::clamp<double>(range.first->EstimateDistance(*range.last), 0,
                         prediction.GetReader().GetSnapshot().GetPageCount()) +
      1;
  const bool is_sampled = leaf_count > kSampleRunCount * kSampleRunLeafCount;
  // The distance is itself an estimate, so a short range can have more leaves than expected.
  const size_t run_leaf_count = kSampleRunLeafCount * (is_sampled ? 1 : 2 * kSampleRunCount);
  RangeSize size{.is_assumed_absent = is_sampled};
  double sampled_count = 0;
  for (size_t run = 0; run < (is_sampled ? kSampleRunCount : 1); ++run) {
    TreePath path = *range.first;
    path.SkipLeaves(
        static_cast<uint64_t>(leaf_count - std::min<double>(leaf_count, run_leaf_count)) * run /
        (kSampleRunCount - 1));
    for (size_t index = 0; index < run_leaf_count; ++index) {
      AddLeafSize(prediction, path.GetLeaf(), max_column, size);
      ++sampled_count;
      if (!AdvanceInRange(path, range)) break;
    }
  }
  const double scale = is_sampled ? leaf_count / sampled_count : 1;
  return {size.page_count * scale, size.byte_count * scale,
          size.step_count * scale +
              leaf_count * (kStepsPerPage + range.first->EstimateAdvanceStepCount()),
          size.is_assumed_absent && size.page_count > 0};
}

bool PredictLeafRange(Prediction& prediction, const ReachableRange& range) {
  const double max_page_count = static_cast<double>(prediction.GetNewPageCount()) +
                                range.size.page_count * kMaxSampleErrorFactor +
                                kMaxSampleErrorPageCount;
  const double max_step_count = static_cast<double>(prediction.GetBudget().GetStepCount()) +
                                range.size.step_count * kMaxSampleErrorFactor +
                                kMaxSampleErrorStepCount;
  TreePath path = *range.leaves.first;
  do {
    if (static_cast<double>(prediction.GetNewPageCount()) > max_page_count ||
        static_cast<double>(prediction.GetBudget().GetStepCount()) > max_step_count) {
      return false;
    }
    prediction.PredictPage(path.GetLeaf().root_page, path.GetLeaf().leaf_page,
                           range.size.is_assumed_absent);
    if (range.max_column >= 0)
      prediction.PredictOverflow(path.GetLeaf(), std::nullopt, range.max_column,
                                 range.size.is_assumed_absent);
  } while (AdvanceInRange(path, range.leaves));
  return true;
}

}  // namespace coldpage
