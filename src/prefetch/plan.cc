#include "prefetch/plan.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace coldpage {
namespace {

// Comparing costs takes up to a tenth of the first interval. The intervals double, so that a long
// plan has few batches, whose ranges merge well, up to a small fraction of a round.
constexpr uint64_t kMinIntervalStepCount = 60'000;
constexpr uint64_t kMaxIntervalStepCount = 8 * kMinIntervalStepCount;
// Beyond this many steps a plan must keep naming pages, whose number the read-ahead window bounds.
// That ends its use of the CPU soon after the statement's timeout.
constexpr uint64_t kMaxUnproductiveStepCount = 15'000'000;
constexpr uint64_t kMaxStepsPerPage = 200;
constexpr size_t kMaxNamedTreeCount = 8;

}  // namespace

Plan::Plan(PlannerConnection& connection, std::shared_ptr<std::vector<Program>> programs,
           const PageViewOptions& options)
    : programs_(std::move(programs)),
      view_(connection.GetSnapshot(), connection.GetHeader(), options),
      pass_{view_, connection, virtual_tables_} {}

PageBatch Plan::TakeBatch(std::string_view cause) {
  std::set<PageNumber> root_pages;
  PageBatch batch{.pages = view_.TakeNewPages(root_pages)};
  std::vector<std::string_view> names;
  for (const PageNumber root_page : root_pages) {
    if (names.size() == kMaxNamedTreeCount) {
      names.emplace_back("...");
      break;
    }
    const SchemaEntry* entry = pass_.connection.FindSchemaEntry(root_page);
    names.push_back(entry != nullptr ? std::string_view(entry->name) : "sqlite_schema");
  }
  batch.reason = fmt::format("{}{}{}", fmt::join(names, ", "), names.empty() ? "" : ": ", cause);
  return batch;
}

bool Plan::CanContinue() {
  return program_index_ < programs_->size() && !view_.IsFull() &&
         view_.GetStepCount() <
             kMaxUnproductiveStepCount + kMaxStepsPerPage * view_.GetAbsentPages().size();
}

bool Plan::RunInterval(size_t page_count) {
  const uint64_t step_count =
      std::clamp(view_.GetStepCount(), kMinIntervalStepCount, kMaxIntervalStepCount);
  const uint64_t max_step_count = view_.GetStepCount() + step_count;
  for (; program_index_ < programs_->size(); ++program_index_) {
    if (view_.GetStepCount() >= max_step_count || view_.GetNewPageCount() >= page_count)
      return false;
    if (!interpreter_) interpreter_.emplace((*programs_)[program_index_], pass_);
    if (!interpreter_->Run(max_step_count, page_count)) {
      if (!interpreter_->EstimateCosts().PredictCheaperRanges()) return false;
      has_whole_ranges_ = true;
    }
    interpreter_.reset();
  }
  return true;
}

PageBatch Plan::PredictInterval(size_t page_count) {
  const bool has_ended = RunInterval(page_count);
  PageBatch batch = TakeBatch(std::exchange(has_whole_ranges_, false) ? "all reachable leaves"
                              : has_ended                             ? "exact leaves"
                                                                      : "planned scan");
  batch.is_last = !CanContinue();
  return batch;
}

PageBatch Plan::PredictBatch(size_t page_count) {
  const CostModel& model = view_.GetCostModel();
  const uint64_t first_step = view_.GetStepCount();
  PageBatch batch = PredictInterval(page_count);
  // A page that is not predicted costs a round, so looking for the next one must not take longer
  // than that round and those of the earlier passes.
  while (!batch.is_last && batch.pages.empty() &&
         model.EstimateCpuTime(GetNominalStepTime(
             static_cast<double>(view_.GetStepCount() - first_step + kMaxIntervalStepCount))) <
             model.EstimateRoundTime() * (view_.GetOptions().pass_count + 1)) {
    batch = PredictInterval(page_count);
  }
  batch.is_last = batch.is_last || batch.pages.empty();
  return batch;
}

PageBatch Plan::PredictSpeculation(const Speculation& speculation) {
  for (const ReachableRange& range : speculation.ranges) {
    PredictLeafRange(view_, range.leaves, range.max_column, range.size);
  }
  return TakeBatch(speculation.ranges.empty() ? "whole range for an unknown filter"
                                              : "whole range for unknown keys");
}

bool Plan::HasUnknownSeeks() {
  return std::ranges::any_of(view_.GetUnknownSeeks(),
                             [](const auto& entry) { return !entry.second.ranges.empty(); });
}

}  // namespace coldpage
