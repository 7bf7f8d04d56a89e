#include "prefetch/speculation.h"

#include <algorithm>
#include <cmath>

#include "prefetch/plan_costs.h"

namespace coldpage {
namespace {

// The round that speculation replaces ends with the slowest request for a screen of scattered rows.
constexpr size_t kDependentRoundRequestCount = 32;

using RangeKey = std::tuple<PageNumber, PageNumber, int>;  // First leaf, last leaf and last column.

// Seeks whose keys become known in the same round cost one more round together, so a round is saved
// by fetching everything that they can reach.
struct RoundCandidate {
  std::map<RangeKey, ReachableRange> ranges;
  int round_count = 1;  // A recursive query needs the same ranges in several rounds.
};

std::vector<RoundCandidate> ListRoundCandidates(PageView& view) {
  std::map<int, RoundCandidate> candidates_by_round;
  for (const auto& [group, seeks] : view.GetUnknownSeeks()) {
    const auto add_range = [&, round = group.first,
                            max_column = seeks.max_column](const LeafRange& leaves) {
      const RangeKey key{leaves.first->GetLeaf().leaf_page, leaves.last->GetLeaf().leaf_page,
                         max_column};
      candidates_by_round[round].ranges[key] = {leaves, max_column};
    };
    if (seeks.is_too_large) {
      add_range(GetWholeTreeRange(view, group.second));
      continue;
    }
    for (const auto& [pages, leaves] : seeks.ranges) add_range(leaves);
  }
  std::vector<RoundCandidate> candidates;
  for (auto& [round, candidate] : candidates_by_round) {
    const auto has_same_key = [](const auto& left, const auto& right) {
      return left.first == right.first;
    };
    if (!candidates.empty() &&
        std::ranges::equal(candidates.back().ranges, candidate.ranges, has_same_key)) {
      ++candidates.back().round_count;
    } else {
      candidates.push_back(std::move(candidate));
    }
  }
  return candidates;
}

}  // namespace

Speculation ChooseSpeculation(PageView& view, uint64_t prepaid_bytes) {
  const CostModel& model = view.GetCostModel();
  Speculation speculation;
  std::set<RangeKey> chosen_keys;
  for (RoundCandidate& candidate : ListRoundCandidates(view)) {
    // A recursion can end at any level, and is expected to last as long again as it has.
    const double saved_round_count = std::clamp<double>(
        view.GetOptions().pass_count, std::sqrt(candidate.round_count), candidate.round_count);
    std::erase_if(candidate.ranges,
                  [&](const auto& entry) { return chosen_keys.contains(entry.first); });
    FetchSize size;
    double step_count = 0;
    const bool is_cheaper = std::ranges::all_of(candidate.ranges, [&](auto& entry) {
      ReachableRange& range = entry.second;
      range.size = EstimateRangeSize(view, range.leaves, range.max_column);
      size += range.size.GetFetchSize();
      step_count += range.size.step_count;
      const uint64_t total_bytes = speculation.size.byte_count + size.byte_count;
      const Duration max_cost =
          std::chrono::duration_cast<Duration>(
              model.EstimateRoundTime(kDependentRoundRequestCount) * saved_round_count) -
          EstimateStepCost(model, step_count);
      if (total_bytes <= prepaid_bytes) return max_cost > Duration::zero();
      return total_bytes <= view.GetMaxRoundBytes() &&
             model.EstimateSpeculationCost(size) <= max_cost;
    });
    if (!is_cheaper) {
      speculation.further_round_count += candidate.round_count;
      continue;
    }
    speculation.size += size;
    for (const auto& [key, range] : candidate.ranges) {
      chosen_keys.insert(key);
      speculation.ranges.push_back(range);
    }
  }
  return speculation;
}

}  // namespace coldpage
