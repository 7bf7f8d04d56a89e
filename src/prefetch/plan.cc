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
           const PlanOptions& options)
    : programs_(std::move(programs)),
      state_(connection.GetSnapshot(), connection.GetHeader(), options),
      pass_{state_, connection, virtual_tables_} {}

PageBatch Plan::TakeBatch(std::string_view cause) {
  state_.budget.StartBatch();
  std::set<PageNumber> root_pages;
  PageBatch batch{.pages = state_.prediction.TakeNewPages(root_pages)};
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
  return program_index_ < programs_->size() && !state_.budget.IsFull() &&
         state_.budget.GetStepCount() <
             kMaxUnproductiveStepCount +
                 kMaxStepsPerPage * state_.prediction.GetAbsentPages().size();
}

bool Plan::RunInterval(size_t page_count) {
  state_.budget.StartBatch();
  const uint64_t step_count =
      std::clamp(state_.budget.GetStepCount(), kMinIntervalStepCount, kMaxIntervalStepCount);
  const uint64_t max_step_count = state_.budget.GetStepCount() + step_count;
  for (; program_index_ < programs_->size(); ++program_index_) {
    if (state_.budget.GetStepCount() >= max_step_count ||
        state_.prediction.GetNewPageCount() >= page_count)
      return false;
    if (!interpreter_) interpreter_.emplace((*programs_)[program_index_], pass_);
    if (!interpreter_->Run(max_step_count, page_count)) {
      PlanCosts costs(state_.prediction, state_.policy, interpreter_->DescribeRemainingWork());
      if (!costs.PredictCheaperRanges()) return false;
      has_whole_ranges_ = true;
    }
    interpreter_.reset();
  }
  return true;
}

PageBatch Plan::PredictBatch(size_t page_count, bool waits_for_page) {
  const uint64_t first_step = state_.budget.GetStepCount();
  // A page that is not predicted costs a round, so looking for the next one must not take longer
  // than that round and those of the earlier passes.
  const FetchPolicy& policy = state_.policy;
  const Duration max_time =
      policy.EstimateValue({.saved_round_count = policy.GetHistory().pass_count + 1.0});
  const auto should_continue = [&] {
    const uint64_t step_count = state_.budget.GetStepCount() - first_step;
    if (state_.prediction.GetNewPageCount() == 0 && waits_for_page) {
      return policy.EstimateStepTime(static_cast<double>(step_count + kMaxIntervalStepCount)) <
             max_time;
    }
    return state_.prediction.GetNewPageCount() < page_count && step_count < kMinBatchStepCount;
  };
  bool has_ended = RunInterval(page_count);
  while (CanContinue() && should_continue()) has_ended = RunInterval(page_count);
  PageBatch batch = TakeBatch(std::exchange(has_whole_ranges_, false) ? "all reachable leaves"
                              : has_ended                             ? "exact leaves"
                                                                      : "planned scan");
  batch.is_last = !CanContinue() || (batch.pages.empty() && waits_for_page);
  return batch;
}

PageBatch Plan::PredictSpeculation(const Speculation& speculation) {
  for (const ReachableRange& range : speculation.ranges) {
    PredictLeafRange(state_.prediction, range);
  }
  return TakeBatch(speculation.ranges.empty() ? "whole range for an unknown filter"
                                              : "whole range for unknown keys");
}

bool Plan::HasUnknownSeeks() {
  return std::ranges::any_of(state_.prediction.GetUnknownSeeks(),
                             [](const auto& entry) { return !entry.second.ranges.empty(); });
}

}  // namespace coldpage
