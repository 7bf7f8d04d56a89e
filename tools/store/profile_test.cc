#include "tools/store/profile.h"

#include <deque>
#include <nlohmann/json.hpp>

#include "tests/support/assertions.h"
#include "tools/store/bandwidth_sharing.h"

namespace coldpage::rig {
namespace {

using namespace std::chrono_literals;

Profile GetProfile(std::string_view name) {
  return GetValueOrThrow(ParseProfile({{"name", name}}));
}

std::vector<double> SampleSortedDelays(std::string_view profile_name) {
  const Profile profile = GetProfile(profile_name);
  std::vector<double> delays(100'000);
  for (double& delay : delays) delay = ToMilliseconds(SampleDelay(profile, "key", {}));
  std::ranges::sort(delays);
  return delays;
}

TEST(ProfileTest, ReferenceDelayIsUniform) {
  const std::vector<double> delays = SampleSortedDelays("reference");
  EXPECT_GE(delays.front(), 40);
  EXPECT_LE(delays.back(), 150);
  EXPECT_NEAR(delays[10'000], 51, 1.5);
  EXPECT_NEAR(delays[50'000], 95, 1.5);
  EXPECT_NEAR(delays[99'000], 148.9, 1);
}

TEST(ProfileTest, HeavyTailDelaysOnePercent) {
  const std::vector<double> delays = SampleSortedDelays("heavy-tail");
  EXPECT_LE(delays[98'700], 150);
  EXPECT_GT(delays[99'300], 150);
  EXPECT_NEAR(delays.back(), 980, 20);
}

TEST(ProfileTest, CorrelatedDelayDependsOnlyOnKeyAndSecond) {
  const Profile profile = GetProfile("correlated");
  const Duration delay = SampleDelay(profile, "key", WallTime(5001ms));
  EXPECT_EQ(SampleDelay(profile, "key", WallTime(5999ms)), delay);
  EXPECT_NE(SampleDelay(profile, "key", WallTime(6000ms)), delay);
  EXPECT_NE(SampleDelay(profile, "other", WallTime(5001ms)), delay);
}

TEST(ProfileTest, RefusesInvalidSettings) {
  for (const char* settings : {R"({"name": "fast"})", R"({"name": "instant", "unknown": 1})",
                               R"({"name": "reference", "min_delay_ms": 151})",
                               R"({"name": "reference", "shared_mb_per_s": -1})", "[]"}) {
    EXPECT_STATUS(ParseProfile(nlohmann::json::parse(settings)), kInvalidArgument) << settings;
  }
}

TEST(BandwidthTest, AppliesConnectionNodeAndSharedLimits) {
  const Profile profile;
  BandwidthAllocator allocator;
  std::deque<BandwidthAllocator::Transfer> transfers;
  const auto add_transfers = [&](const std::string& node, int count) {
    for (int index = 0; index < count; ++index) transfers.emplace_back(allocator, node);
  };
  add_transfers("busy", 1);
  EXPECT_EQ(transfers.front().GetRate(profile), 90);
  add_transfers("busy", 999);
  EXPECT_EQ(transfers.front().GetRate(profile), 1.25);
  // The transfers of a node at its limit do not slow down those of another node.
  add_transfers("light", 10);
  EXPECT_EQ(transfers.back().GetRate(profile), 90);

  for (int node = 0; node < 9; ++node) add_transfers(std::to_string(node), 10);
  EXPECT_EQ(transfers.back().GetRate(profile), 37.5);
  double total_rate = 0;
  for (const auto& transfer : transfers) total_rate += transfer.GetRate(profile);
  EXPECT_NEAR(total_rate, 5000, 0.01);
}

TEST(BandwidthTest, GatewaysConvergeToTheRatesOfOneRig) {
  const Profile profile;
  std::array<BandwidthAllocator, 2> allocators;
  std::deque<BandwidthAllocator::Transfer> transfers;
  for (int index = 0; index < 1000; ++index) transfers.emplace_back(allocators[0], "busy");
  for (int index = 0; index < 100; ++index) {
    transfers.emplace_back(allocators[1], std::to_string(index % 10));
  }
  GatewayTransferTable table;
  for (int index = 0; index < 20; ++index) {
    BandwidthAllocator& allocator = allocators[index % 2];
    allocator.SetRemoteTransferCount(table.ExchangeTransferCount(
        std::to_string(index % 2), allocator.GetWeightedTransferCount(profile), {}));
  }
  EXPECT_EQ(transfers.front().GetRate(profile), 1.25);
  EXPECT_NEAR(transfers.back().GetRate(profile), 37.5, 0.01);
  EXPECT_EQ(table.ExchangeTransferCount("0", 1, TimePoint() + 1s), 0);
}

TEST(ProfileTest, RealisticProfileDoublesWindowEachRoundTrip) {
  const Profile profile = *ParseProfile({{"name", "realistic"}});
  for (const auto& [byte_count, expected_ms] :
       {std::pair(0, 0), {7'000, 1}, {14'000, 2}, {28'000, 3}, {42'000, 4}, {210'000, 8}}) {
    EXPECT_NEAR(ToMilliseconds(ComputeSlowStartTime(profile, byte_count)), expected_ms, 0.001);
  }
  EXPECT_EQ(ComputeSlowStartTime(Profile(), 210'000), Duration::zero());
}

}  // namespace
}  // namespace coldpage::rig
