#include "prefetch/policy/fetch_policy.h"

#include <algorithm>
#include <cmath>

namespace coldpage {
namespace {

constexpr Duration kNominalStepTime = std::chrono::nanoseconds(35);
// A predicted page is copied, cached and decompressed, and a gap is not.
constexpr double kNanosecondsPerDecodedByte = 2;
// Nested loops can extrapolate to any number. This keeps the results in range.
constexpr double kMaxEstimatedStepCount = 1e11;
constexpr double kMinCacheShare = 1.0 / 8;  // Of one round, on a node that serves many at once.

}  // namespace

double EstimateUnfilledProbability(double required_row_count, double row_count) {
  return std::sqrt(std::min(required_row_count / row_count, 1.0));
}

Duration GetNominalStepTime(double step_count) {
  return kNominalStepTime * std::llround(std::min(step_count, kMaxEstimatedStepCount));
}

FetchLoad& FetchLoad::operator+=(const FetchLoad& other) {
  fetch += other.fetch;
  step_count += other.step_count;
  decoded_bytes += other.decoded_bytes;
  return *this;
}

FetchLoad FetchLoad::ScaleBy(double factor) const {
  return {{static_cast<size_t>(std::ceil(static_cast<double>(fetch.request_count) * factor)),
           static_cast<uint64_t>(static_cast<double>(fetch.byte_count) * factor)},
          step_count * factor,
          decoded_bytes * factor};
}

FetchPolicy::FetchPolicy(const CostModel& model, uint64_t max_prefetch_bytes,
                         const PassHistory& history)
    : model_(model),
      history_(history),
      round_time_(model.EstimateRoundTime()),
      budget_bytes_(
          static_cast<uint64_t>(static_cast<double>(max_prefetch_bytes) *
                                std::max(model.GetInputs().spare_fraction, kMinCacheShare))) {}

Duration FetchPolicy::EstimateStepTime(double step_count) const {
  return model_.EstimateCpuTime(GetNominalStepTime(step_count));
}

Duration FetchPolicy::EstimateCost(const FetchLoad& load) const {
  return model_.EstimateSpeculationCost(load.fetch) + EstimateStepCost(load.step_count) +
         model_.EstimateCpuTime(
             Duration(std::llround(load.decoded_bytes * kNanosecondsPerDecodedByte)));
}

Duration FetchPolicy::EstimateValue(const FetchBenefit& benefit) const {
  return std::chrono::duration_cast<Duration>(round_time_ * benefit.probability *
                                              benefit.saved_round_count) +
         benefit.saved_cost;
}

bool FetchPolicy::HasNetBenefit(const FetchCandidate& candidate) const {
  return budget_bytes_ > 0 && candidate.load.fetch.byte_count <= budget_bytes_ - selected_bytes_ &&
         EstimateCost(candidate.load) <= EstimateValue(candidate.benefit);
}

bool FetchPolicy::TrySelect(const FetchCandidate& candidate) {
  if (!HasNetBenefit(candidate)) return false;
  selected_bytes_ += candidate.load.fetch.byte_count;
  COLDPAGE_CHECK(selected_bytes_ <= budget_bytes_);
  return true;
}

uint64_t FetchPolicy::GetMaxBytes(const FetchBenefit& benefit) const {
  return std::min(model_.GetSpeculationBudget(EstimateValue(benefit)),
                  budget_bytes_ - selected_bytes_);
}

}  // namespace coldpage
