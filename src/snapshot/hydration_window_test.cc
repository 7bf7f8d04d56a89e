#include "snapshot/hydration_window.h"

#include <gmock/gmock.h>

#include <random>

#include "tests/support/manual_runtime.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;

class HydrationWindowTest : public testing::Test {
 protected:
  void RecordTransfers(int transfer_count, double bytes_per_second) {
    for (int index = 0; index < transfer_count; ++index) {
      window_.RecordTransfer(kMiB, Duration(std::llround(kMiB / bytes_per_second * 1e9)));
    }
  }

  ManualRuntime runtime_;
  HydrationWindow window_{runtime_};
};

TEST_F(HydrationWindowTest, GrantsTheLowestRankFirstAndAnOversizedRequestAlone) {
  std::vector<uint64_t> granted_ranks;
  const uint64_t byte_count = 2 * HydrationWindow::kMaxLimitBytes;
  ASSERT_TRUE(window_.AcquireBytes(byte_count, 9, nullptr));
  for (const uint64_t rank : {3, 1, 2}) {
    EXPECT_FALSE(
        window_.AcquireBytes(byte_count, rank, [&, rank] { granted_ranks.push_back(rank); }));
  }
  EXPECT_EQ(window_.GetQueueSpace(0) - window_.GetQueueSpace(2), 2 * byte_count);
  for (size_t release_count = 1; release_count <= 3; ++release_count) {
    window_.ReleaseBytes(byte_count);
    runtime_.SleepFor(1ms);
    EXPECT_EQ(granted_ranks.size(), release_count);
  }
  EXPECT_THAT(granted_ranks, testing::ElementsAre(1, 2, 3));
}

TEST_F(HydrationWindowTest, SlowTransfersLowerTheLimitAndTimelyOnesRaiseIt) {
  RecordTransfers(20, 90e6);
  RecordTransfers(70, 20e6);
  EXPECT_EQ(window_.GetLimitBytes(), HydrationWindow::kMinLimitBytes);
  EXPECT_FALSE(window_.AdmitsWake(2 * kMiB));
  RecordTransfers(100, 90e6);
  EXPECT_TRUE(window_.AdmitsWake(2 * kMiB));
  EXPECT_FALSE(window_.AdmitsWake(10 * kMiB));
}

TEST_F(HydrationWindowTest, OneReportOfLoadCountsOnceAndIdleTimeUndoesIt) {
  for (int index = 0; index < 20; ++index) window_.RecordCancellation();
  EXPECT_NEAR(window_.GetLimitBytes(), 16 * kMiB, kKiB);
  EXPECT_FALSE(window_.AdmitsWake(300 * kMiB));
  runtime_.SleepFor(11s);
  EXPECT_TRUE(window_.AdmitsWake(300 * kMiB));
  runtime_.SleepFor(24h);
  EXPECT_EQ(window_.GetLimitBytes(), HydrationWindow::kMaxLimitBytes);
}

TEST_F(HydrationWindowTest, SlowOrUnevenConnectionsAreNoCongestion) {
  std::mt19937_64 generator(1);
  for (const double median_bytes_per_second : {20e6, 200e6, 60e6, 5e6}) {
    std::lognormal_distribution<double> rates(std::log(median_bytes_per_second), 0.25);
    for (int index = 0; index < 3000; ++index) RecordTransfers(1, rates(generator));
    EXPECT_TRUE(window_.AdmitsWake(300 * kMiB)) << median_bytes_per_second;
  }
}

}  // namespace
}  // namespace coldpage
