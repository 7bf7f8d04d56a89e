#include "prefetch/policy/fetch_policy.h"

#include <gtest/gtest.h>

namespace coldpage {
namespace {

const FetchLoad kRangeLoad{.fetch = {4, 4 * kMiB}};

TEST(FetchPolicyTest, ComparesCostWithProbableRounds) {
  const FetchPolicy policy{CostModel()};
  EXPECT_TRUE(policy.HasNetBenefit({kRangeLoad, {.probability = 1}}));
  EXPECT_FALSE(policy.HasNetBenefit({kRangeLoad, {.probability = 0.01}}));
  EXPECT_TRUE(policy.HasNetBenefit({kRangeLoad, {.probability = 0.01, .saved_round_count = 100}}));
}

TEST(FetchPolicyTest, RefusesAResidentRangeThatTakesLongerToListThanARound) {
  const FetchPolicy policy{CostModel()};
  EXPECT_TRUE(policy.HasNetBenefit({.load = {.step_count = 1e5}}));
  EXPECT_FALSE(policy.HasNetBenefit({.load = {.step_count = 1e7}}));
}

TEST(FetchPolicyTest, CandidatesShareOneBudget) {
  FetchPolicy policy(CostModel(), 10 * kMiB);
  EXPECT_TRUE(policy.TrySelect({kRangeLoad}));
  EXPECT_TRUE(policy.TrySelect({kRangeLoad}));
  EXPECT_FALSE(policy.TrySelect({kRangeLoad}));
  EXPECT_EQ(policy.GetMaxBytes({}), 2 * kMiB);
}

}  // namespace
}  // namespace coldpage
