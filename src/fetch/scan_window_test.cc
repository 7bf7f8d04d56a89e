// A scan through one FetchScheduler, beside the small reads of another one on the same link.

#include "fetch/scan_window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "fetch/fetch_scheduler.h"
#include "tests/support/assertions.h"
#include "tests/support/manual_runtime.h"
#include "tests/support/memory_store.h"
#include "tests/support/shared_bandwidth_store.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;

class ScanWindowTest : public testing::TestWithParam<Priority> {
 protected:
  static constexpr uint64_t kScanBytes = 600 * kMiB;

  // Returns the scan's bytes a second.
  double RunScan(double link_bytes_per_second, double connection_bytes_per_second = 90e6) {
    store_->SetBandwidth({connection_bytes_per_second, link_bytes_per_second});
    const TimePoint start_time = runtime_.GetTime();
    size_t pending_count = kScanBytes / kMiB;
    TimePoint end_time;
    for (size_t index = 0; index < kScanBytes / kMiB; ++index) {
      scan_scheduler_.Submit({.range = ByteRange{0, kMiB}}, {.context = {GetParam()}},
                             [&](const Result<StoreResponse>& result) {
                               EXPECT_OK(result);
                               --pending_count;
                               end_time = runtime_.GetTime();
                             });
    }
    while (pending_count > 0) {
      const TimePoint read_time = runtime_.GetTime();
      EXPECT_OK(wake_scheduler_.Execute({.range = ByteRange{0, 200 * kKiB}}, {}));
      read_times_.push_back(runtime_.GetTime() - read_time);
      has_dropped_optional_work_ |= !scan_scheduler_.AllowsOptionalWork();
    }
    return kScanBytes / ToSeconds(end_time - start_time);
  }

  ManualRuntime runtime_;
  const std::shared_ptr<SharedBandwidthStore> store_ =
      std::make_shared<SharedBandwidthStore>(runtime_, StoreBandwidth());
  FetchScheduler scan_scheduler_{runtime_, store_};
  FetchScheduler wake_scheduler_{runtime_, store_};
  std::vector<Duration> read_times_;
  bool has_dropped_optional_work_ = false;
};

TEST_P(ScanWindowTest, FillsASlowLinkWithoutDelayingOtherReads) {
  // The first round of the scan's wake shows the rate of an unshared connection.
  ASSERT_OK(scan_scheduler_.Execute({.range = ByteRange{0, 200 * kKiB}}, {}));
  EXPECT_GT(RunScan(100e6), 85e6);
  // The first byte takes up to 150 ms.
  EXPECT_LT(std::ranges::max(read_times_), 200ms);
  EXPECT_TRUE(has_dropped_optional_work_);
}

TEST_P(ScanWindowTest, GrowsToTheClassLimitOnAFastLink) {
  EXPECT_GT(RunScan(1250e6), 750e6);
  EXPECT_FALSE(has_dropped_optional_work_);
}

TEST_P(ScanWindowTest, RecoversWhenTheLinkBecomesFast) {
  RunScan(30e6);
  runtime_.SleepFor(2s);
  EXPECT_GT(RunScan(1250e6), 500e6);
}

TEST_P(ScanWindowTest, OpensForSlowConnectionsOnAFastLink) {
  EXPECT_GT(RunScan(1250e6, /*connection_bytes_per_second=*/5e6), 60e6);
}

TEST_P(ScanWindowTest, DoesNotDelaySmallObjectsBehindALargeOne) {
  const auto submit_read = [&](uint64_t expected_bytes) {
    scan_scheduler_.Submit({.key = "object"},
                           {.context = {GetParam()}, .expected_bytes = expected_bytes},
                           [](const Result<StoreResponse>&) {});
  };
  submit_read(48 * kMiB);
  submit_read(0);
  EXPECT_EQ(scan_scheduler_.GetStats().in_flight_count, 2);
  submit_read(kMiB);
  EXPECT_EQ(scan_scheduler_.GetStats().in_flight_count, 2);
}

TEST_P(ScanWindowTest, StartsWiderOnlyOnARecentlyFastLink) {
  const auto count_first_requests = [&] {
    for (int index = 0; index < 48; ++index) {
      scan_scheduler_.Submit({.range = ByteRange{0, kMiB}}, {.context = {GetParam()}},
                             [](const Result<StoreResponse>& result) { EXPECT_OK(result); });
    }
    return scan_scheduler_.GetStats().in_flight_count;
  };
  store_->SetBandwidth({90e6, 1250e6});
  EXPECT_EQ(count_first_requests(), 32);
  runtime_.SleepFor(1s);
  EXPECT_EQ(count_first_requests(), 48);
  runtime_.SleepFor(5s);
  EXPECT_EQ(count_first_requests(), 32);
  runtime_.SleepFor(1s);
  store_->SetBandwidth({90e6, 10e6});
  ASSERT_OK(scan_scheduler_.Execute({.range = ByteRange{0, kMiB}}, {}));
  EXPECT_LE(count_first_requests(), 32);
  runtime_.SleepFor(20s);
}

TEST_P(ScanWindowTest, DoesNotLimitUploads) {
  const auto store = std::make_shared<MemoryStore>(runtime_);
  store->SetDelay(100ms);
  ASSERT_TRUE(store->GetTraits().is_remote);
  FetchScheduler scheduler(runtime_, store);
  const Bytes body(std::string(kMiB, 'x'));
  for (int index = 0; index < 100; ++index) {
    scheduler.Submit({.method = StoreMethod::kPut, .key = "object", .body = body},
                     {.context = {GetParam()}}, [](const Result<StoreResponse>&) {});
  }
  EXPECT_EQ(scheduler.GetStats().in_flight_count, 100);
}

TEST(ScanWindowLoadTest, ReportsAFullLinkOnlyAtALowRate) {
  ScanWindow window;
  window.SetLimit(8 * kMiB);
  EXPECT_FALSE(window.RecordTransfer(kMiB, /*slowdown=*/2, 150ms));
  EXPECT_TRUE(window.RecordTransfer(kMiB, /*slowdown=*/10, 150ms));
  EXPECT_FALSE(window.RecordTransfer(kMiB, /*slowdown=*/10, 5ms));
}

INSTANTIATE_TEST_SUITE_P(Priorities, ScanWindowTest,
                         testing::Values(Priority::kLarge, Priority::kSpeculative));

}  // namespace
}  // namespace coldpage
