#include "fetch/cost_model.h"

#include <gtest/gtest.h>

#include "util/bytes.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;

TEST(CostModelTest, RoundEndsWithSlowestRequestAndFastestCopy) {
  const CostModel unhedged({.copy_count = 1});
  EXPECT_EQ(unhedged.EstimateFetchTime({}), 0ms);
  EXPECT_EQ(unhedged.EstimateRoundTime(1), unhedged.GetInputs().median_latency);
  EXPECT_GT(unhedged.EstimateRoundTime(50), unhedged.GetInputs().high_latency);
  EXPECT_LT(CostModel({.copy_count = 3}).EstimateRoundTime(), unhedged.EstimateRoundTime());
}

TEST(CostModelTest, FetchIsLimitedByConnectionOrNodeOrHandshakes) {
  CostInputs inputs{
      .copy_count = 1, .connection_bytes_per_second = 1e7, .node_bytes_per_second = 1e8};
  EXPECT_EQ(CostModel(inputs).EstimateFetchTime({1, 10'000'000}), 20ms + 100ms + 1s);
  EXPECT_EQ(CostModel(inputs).EstimateFetchTime({100, 100'000'000}), 20ms + 1s + 100ms);
  inputs.ready_connection_count = 60;
  inputs.connection_setup_time = 2ms;
  EXPECT_EQ(CostModel(inputs).EstimateFetchTime({100, 100'000'000}), 1120ms + 80ms);
}

TEST(CostModelTest, SumKeepsItsLargestRequest) {
  FetchSize sum{1, kMiB};
  sum += {10, 100 * kKiB, 50 * kKiB};
  EXPECT_EQ(sum.GetMaxRequestBytes(), kMiB);
}

TEST(CostModelTest, SpeculationShrinksUnderLoad) {
  const CostModel idle;
  const CostModel loaded({.spare_fraction = 1.0 / 32});
  const FetchSize tree{4, 4 * kMiB};
  EXPECT_LT(idle.EstimateSpeculationCost(tree), idle.EstimateRoundTime());
  EXPECT_GT(loaded.EstimateSpeculationCost(tree), loaded.EstimateRoundTime());
  EXPECT_GT(idle.GetSpeculationBudget(100ms), 16 * kMiB);
  EXPECT_LT(loaded.GetSpeculationBudget(100ms), 512 * kKiB);
  EXPECT_EQ(idle.GetSpeculationBudget(-1ms), 0);
}

TEST(CostModelTest, ExtremeSizesDoNotOverflow) {
  const Duration cost = CostModel().EstimateSpeculationCost({SIZE_MAX, UINT64_MAX});
  EXPECT_GT(cost, 1h);
  EXPECT_LT(cost, Duration::max() / 10'000);
}

}  // namespace
}  // namespace coldpage
