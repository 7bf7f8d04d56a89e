#include "prefetch/policy/speculation.h"

#include <algorithm>
#include <cmath>

#include "prefetch/policy/plan_costs.h"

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

std::vector<RoundCandidate> ListRoundCandidates(Prediction& prediction) {
  std::map<int, RoundCandidate> candidates_by_round;
  for (const auto& [group, seeks] : prediction.GetUnknownSeeks()) {
    const auto add_range = [&, round = group.first,
                            max_column = seeks.max_column](const LeafRange& leaves) {
      const RangeKey key{leaves.first->GetLeaf().leaf_page, leaves.last->GetLeaf().leaf_page,
                         max_column};
      candidates_by_round[round].ranges[key] = {leaves, max_column};
    };
    if (seeks.is_too_large) {
      add_range(GetWholeTreeRange(prediction.GetReader(), group.second));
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

Speculation ChooseSpeculation(Prediction& prediction, FetchPolicy& policy) {
  const CostModel& model = policy.GetCostModel();
  const double round_length = ToSeconds(model.EstimateRoundTime(kDependentRoundRequestCount)) /
                              ToSeconds(model.EstimateRoundTime());
  // A dependent round lies past the target of two rounds, where a delay counts double. Under load,
  // more bytes would take other queries past that target.
  const double round_weight = 1 + model.GetInputs().spare_fraction;
  Speculation speculation;
  std::set<RangeKey> chosen_keys;
  for (RoundCandidate& candidate : ListRoundCandidates(prediction)) {
    // A recursion can end at any level, and is expected to last as long again as it has.
    const double saved_round_count = std::clamp<double>(
        policy.GetHistory().pass_count, std::sqrt(candidate.round_count), candidate.round_count);
    std::erase_if(candidate.ranges,
                  [&](const auto& entry) { return chosen_keys.contains(entry.first); });
    FetchCandidate fetch{
        .benefit = {.saved_round_count = saved_round_count * round_length * round_weight}};
    // Sizing stops at the first range that makes the candidate too expensive.
    const bool is_worthwhile = std::ranges::all_of(candidate.ranges, [&](auto& entry) {
      ReachableRange& range = entry.second;
      range.size = EstimateRangeSize(prediction, range.leaves, range.max_column);
      fetch.load += FetchLoad::CreateSpeculative(range.size);
      return policy.HasNetBenefit(fetch);
    });
    if (!is_worthwhile || !policy.TrySelect(fetch)) {
      speculation.further_round_count += candidate.round_count;
      continue;
    }
    speculation.size += fetch.load.fetch;
    for (const auto& [key, range] : candidate.ranges) {
      chosen_keys.insert(key);
      speculation.ranges.push_back(range);
    }
  }
  return speculation;
}

}  // namespace coldpage
