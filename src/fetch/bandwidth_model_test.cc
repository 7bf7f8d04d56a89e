#include "fetch/bandwidth_model.h"

#include <gtest/gtest.h>

#include "fetch/fetch_scheduler.h"
#include "tests/support/manual_runtime.h"
#include "tests/support/shared_bandwidth_store.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;

class BandwidthModelTest : public testing::Test {
 protected:
  // Returns the number of requests that succeeded.
  size_t RunRounds(size_t round_count, size_t request_count, Priority priority = Priority::kLarge) {
    size_t success_count = 0;
    for (size_t round = 0; round < round_count; ++round) {
      size_t pending_count = request_count;
      for (size_t index = 0; index < request_count; ++index) {
        scheduler_.Submit({.range = ByteRange{0, kMiB}}, {.context = {priority}},
                          [&](const Result<StoreResponse>& result) {
                            --pending_count;
                            success_count += result.ok();
                          });
      }
      while (pending_count > 0) runtime_.SleepFor(1ms);
    }
    return success_count;
  }
  CostInputs GetInputs() const { return scheduler_.GetCostModel().GetInputs(); }
  LoadState GetLoadState() const { return scheduler_.GetLoadMonitor().GetState(); }

  ManualRuntime runtime_;
  const std::shared_ptr<SharedBandwidthStore> store_ =
      std::make_shared<SharedBandwidthStore>(runtime_, StoreBandwidth());
  FetchScheduler scheduler_{runtime_, store_};
};

TEST_F(BandwidthModelTest, LearnsSlowConnectionsWithoutReportingLoad) {
  store_->SetBandwidth({.connection_bytes_per_second = 25e6});
  EXPECT_EQ(RunRounds(30, 1, Priority::kOptional), 30);
  EXPECT_NEAR(GetInputs().connection_bytes_per_second, 25e6, 3e6);
}

TEST_F(BandwidthModelTest, LearnsFastConnections) {
  store_->SetBandwidth({.connection_bytes_per_second = 210e6});
  RunRounds(30, 1);
  EXPECT_NEAR(GetInputs().connection_bytes_per_second, 210e6, 20e6);
}

TEST_F(BandwidthModelTest, LearnsNodeBandwidthFromWideRoundsWithoutReportingLoad) {
  for (const double bytes_per_second : {300e6, 500e6}) {
    store_->SetBandwidth({.shared_bytes_per_second = bytes_per_second});
    EXPECT_EQ(RunRounds(2, 200, Priority::kOptional), 400);
    EXPECT_NEAR(GetInputs().node_bytes_per_second, bytes_per_second, bytes_per_second / 5);
  }
}

TEST_F(BandwidthModelTest, SendsOptionalRequestsUpToTheBandwidthDelayProduct) {
  for (const double bytes_per_second : {300e6, 150e6}) {
    store_->SetBandwidth({.shared_bytes_per_second = bytes_per_second});
    RunRounds(4, 200);
    runtime_.SleepFor(2s);
    const double expected_count = bytes_per_second * 0.15 / kMiB;
    runtime_.StartTimer(1ms, [&] {
      EXPECT_NEAR(scheduler_.GetStats().in_flight_count, expected_count, expected_count / 4);
    });
    EXPECT_EQ(RunRounds(1, 200, Priority::kOptional), 200);
  }
}

TEST_F(BandwidthModelTest, LearnsSlowLinkFromCancelledOptionalTransfers) {
  store_->SetBandwidth({.shared_bytes_per_second = 150e6});
  for (int round = 0; round < 20; ++round) {
    RunRounds(1, 100, Priority::kOptional);
    runtime_.SleepFor(1s);
  }
  EXPECT_EQ(RunRounds(1, 100, Priority::kOptional), 100);
}

TEST_F(BandwidthModelTest, CancelsWideOptionalRoundOnCongestedLink) {
  store_->SetBandwidth({.shared_bytes_per_second = 200e6});
  RunRounds(4, 200);
  runtime_.SleepFor(2s);
  store_->SetBandwidth({.shared_bytes_per_second = 50e6});
  const double start_bytes = store_->GetSentBytes();
  RunRounds(1, 100, Priority::kOptional);
  EXPECT_LT(store_->GetSentBytes() - start_bytes, 10e6);
}

TEST_F(BandwidthModelTest, CongestedScanDoesNotHideTheNextCongestion) {
  RunRounds(2, 200, Priority::kOptional);
  store_->SetBandwidth({.shared_bytes_per_second = 100e6});
  RunRounds(1, 600);
  runtime_.SleepFor(2s);
  EXPECT_GT(GetInputs().node_bytes_per_second, 400e6);
  EXPECT_LT(RunRounds(1, 40, Priority::kOptional), 40);
}

TEST_F(BandwidthModelTest, YieldsToSustainedSlowdownAndRecovers) {
  RunRounds(30, 1);
  store_->SetBandwidth({.shared_bytes_per_second = 15e6});
  RunRounds(2, 1);
  EXPECT_EQ(GetLoadState(), LoadState::kSaturated);
  store_->SetBandwidth({});
  RunRounds(20, 1);
  EXPECT_EQ(GetLoadState(), LoadState::kIdle);
}

TEST_F(BandwidthModelTest, AcceptsPermanentlySlowLink) {
  RunRounds(30, 1);
  store_->SetBandwidth({.connection_bytes_per_second = 10e6});
  RunRounds(100, 1);
  EXPECT_EQ(GetLoadState(), LoadState::kIdle);
}

TEST_F(BandwidthModelTest, IgnoresTransfersThatOneStallDelays) {
  RunRounds(30, 1);
  runtime_.StartTimer(80ms, [&] { store_->SetBandwidth({.shared_bytes_per_second = 0}); });
  runtime_.StartTimer(120ms, [&] { store_->SetBandwidth({}); });
  RunRounds(1, 32);
  EXPECT_EQ(GetLoadState(), LoadState::kIdle);
}

TEST_F(BandwidthModelTest, LateEndShowsLoadOnlyWithoutProgressReports) {
  for (const bool reports_progress : {false, true}) {
    BandwidthModel model;
    const TimePoint start_time = runtime_.GetTime();
    const BandwidthModel::Transfer transfer = model.StartTransfer(start_time);
    EXPECT_EQ(model.EndTransfer(transfer, kMiB, reports_progress, start_time + 200ms),
              reports_progress ? LoadState::kIdle : LoadState::kSaturated);
  }
}

TEST_F(BandwidthModelTest, OnlyTheSecondStallOfATransferShowsLoad) {
  BandwidthModel model;
  const TimePoint start_time = runtime_.GetTime();
  BandwidthModel::Transfer transfer = model.StartTransfer(start_time);
  EXPECT_EQ(model.RecordProgress(transfer, 256 * kKiB, start_time + 3ms), LoadState::kIdle);
  EXPECT_EQ(model.RecordProgress(transfer, 512 * kKiB, start_time + 60ms), LoadState::kIdle);
  EXPECT_EQ(model.RecordProgress(transfer, 768 * kKiB, start_time + 63ms), LoadState::kIdle);
  EXPECT_EQ(model.RecordProgress(transfer, kMiB, start_time + 120ms), LoadState::kSaturated);
}

TEST_F(BandwidthModelTest, GraduallyGrowingDelayIsNotAStall) {
  BandwidthModel model;
  const TimePoint start_time = runtime_.GetTime();
  BandwidthModel::Transfer transfer = model.StartTransfer(start_time);
  EXPECT_EQ(model.RecordProgress(transfer, 32 * kKiB, start_time + 12ms), LoadState::kIdle);
  EXPECT_EQ(model.RecordProgress(transfer, 64 * kKiB, start_time + 24ms), LoadState::kSaturated);
}

TEST_F(BandwidthModelTest, CancelsSlowOptionalTransfersBeforeTheyEnd) {
  RunRounds(30, 1);
  store_->SetBandwidth({.shared_bytes_per_second = 5e6});
  const TimePoint start_time = runtime_.GetTime();
  EXPECT_EQ(RunRounds(1, 8, Priority::kOptional), 0);
  EXPECT_LT(runtime_.GetTime() - start_time, 150ms);
}

}  // namespace
}  // namespace coldpage
