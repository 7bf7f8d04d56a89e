// What a FetchScheduler sends while the link is its bottleneck, compared with other bottlenecks.

#include <gtest/gtest.h>

#include "fetch/fetch_scheduler.h"
#include "tests/support/assertions.h"
#include "tests/support/manual_runtime.h"
#include "tests/support/memory_store.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;

class FullLinkTest : public testing::Test {
 protected:
  // The scheduler observes latencies from 40 to 150 ms.
  FullLinkTest() {
    store_->PutObject("object", std::string(kMiB, 'x'));
    for (int index = 0; index < 128; ++index) {
      store_->SetDelay(40ms + index * 41 % 111 * 1ms);
      EXPECT_OK(scheduler_.Execute({.key = "object", .range = ByteRange{0, 1}}, {}));
    }
    store_->SetDelay(100ms);
    store_->ResetCounters();
  }

  void SubmitRead(uint64_t byte_count, const FetchOptions& options) {
    scheduler_.Submit({.key = "object", .range = ByteRange{0, byte_count}}, options,
                      [](Result<StoreResponse> result) { EXPECT_OK(result); });
  }
  uint64_t CountRequests() const { return store_->GetCounters().request_count; }
  void TearDown() override { runtime_.SleepFor(10s); }

  ManualRuntime runtime_;
  const std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>(runtime_);
  FetchScheduler scheduler_{runtime_, store_};
  LoadMonitor& monitor_ = scheduler_.GetLoadMonitor();
};

TEST_F(FullLinkTest, HedgesLateLastRoundsAndFirstRoundsUnlessTheCpusAreBusyToo) {
  const RoundDescription first_round{
      .request_count = 4, .byte_count = 200 * kKiB, .is_last_round = false};
  RoundDescription last_round{.request_count = 6, .byte_count = 100 * kKiB, .elapsed_time = 50ms};
  monitor_.ReportSurge();
  EXPECT_GT(scheduler_.ChooseCopyCount(first_round), 1);
  EXPECT_EQ(scheduler_.ChooseCopyCount(last_round), 1);
  last_round.elapsed_time = 140ms;
  EXPECT_GT(scheduler_.ChooseCopyCount(last_round), 1);
  RoundDescription wide_round{.request_count = 20, .byte_count = 700 * kKiB, .elapsed_time = 140ms};
  EXPECT_GT(scheduler_.ChooseCopyCount(wide_round), 1);
  wide_round.elapsed_time = 70ms;
  EXPECT_EQ(scheduler_.ChooseCopyCount(wide_round), 1);
  monitor_.ReportLoad(LoadState::kSaturated, Bottleneck::kCpu);
  EXPECT_EQ(scheduler_.ChooseCopyCount(first_round), 1);
  EXPECT_EQ(scheduler_.ChooseCopyCount(last_round), 2);
  last_round.elapsed_time = 110ms;
  EXPECT_EQ(scheduler_.ChooseCopyCount(last_round), 1);
}

TEST_F(FullLinkTest, PrefersRequestsToGapsUnlessTheCpusAreBusyToo) {
  std::vector<ObjectRange> ranges;
  for (uint64_t index = 0; index < 20; ++index) ranges.push_back({1, {index * 32 * kKiB, kKiB}});
  monitor_.ReportSurge();
  EXPECT_EQ(scheduler_.MergeRanges(ranges, Priority::kInteractive).size(), 20);
  monitor_.ReportLoad(LoadState::kSaturated, Bottleneck::kCpu);
  EXPECT_EQ(scheduler_.MergeRanges(ranges, Priority::kInteractive).size(), 1);
}

TEST_F(FullLinkTest, OnlyLaterRoundsGetMoreThanThreeCopies) {
  RoundDescription round{.request_count = 9, .byte_count = 100 * kKiB, .is_last_round = false};
  round.elapsed_time = 110ms;
  EXPECT_EQ(scheduler_.ChooseCopyCount(round), 6);
  monitor_.ReportLoad(LoadState::kBusy);
  EXPECT_EQ(scheduler_.ChooseCopyCount(round), 3);
  monitor_.ReportSurge();
  EXPECT_EQ(scheduler_.ChooseCopyCount(round), 6);
  round.elapsed_time = 1ms;
  EXPECT_EQ(scheduler_.ChooseCopyCount(round), 3);
}

TEST_F(FullLinkTest, FirstRoundsOfSlowQueriesGetMoreThanThreeCopiesOnlyWithoutLoad) {
  const RoundDescription narrow_round{.request_count = 3, .is_last_round = false};
  const RoundDescription wide_round{
      .request_count = 26, .byte_count = 2 * kMiB, .is_last_round = false};
  const RoundDescription long_round{
      .request_count = 3, .is_last_round = false, .has_long_statement = true};
  EXPECT_EQ(scheduler_.ChooseCopyCount(narrow_round), 3);
  EXPECT_EQ(scheduler_.ChooseCopyCount({.request_count = 26}), 3);
  EXPECT_EQ(scheduler_.ChooseCopyCount(wide_round), 6);
  EXPECT_EQ(scheduler_.ChooseCopyCount(long_round), 6);
  monitor_.ReportSurge();
  EXPECT_EQ(scheduler_.ChooseCopyCount(wide_round), 3);
  EXPECT_EQ(scheduler_.ChooseCopyCount(long_round), 3);
}

TEST_F(FullLinkTest, SavesRequestsForAMinuteAfterSeveralThrottledReads) {
  store_->SetFaultHook(
      [](const StoreRequest&) { return StoreFault::Fail(StatusCode::kThrottled); });
  const auto throttle_read = [&] {
    EXPECT_FALSE(scheduler_.Execute({.key = "object"}, {.should_retry = false}).ok());
  };
  const auto choose_copy_count_in_surge = [&] {
    monitor_.ReportSurge();
    return scheduler_.ChooseCopyCount({.request_count = 4, .is_last_round = false});
  };
  throttle_read();
  EXPECT_EQ(choose_copy_count_in_surge(), 3);
  throttle_read();
  throttle_read();
  runtime_.SleepFor(50s);
  EXPECT_EQ(choose_copy_count_in_surge(), 1);
  runtime_.SleepFor(11s);
  EXPECT_EQ(choose_copy_count_in_surge(), 3);
}

TEST_F(FullLinkTest, HedgesAStragglerUpToTheCopyCountOfTheBudget) {
  store_->SetDelay(700ms);
  SubmitRead(kKiB, {.copy_count = 3});
  runtime_.SleepFor(1s);
  EXPECT_EQ(CountRequests(), 3);
  monitor_.ReportSurge();
  SubmitRead(kKiB, {.copy_count = 3});
  runtime_.SleepFor(1s);
  EXPECT_EQ(CountRequests(), 3 + 6);
}

TEST_F(FullLinkTest, ScansWaitForTheFirstTwoRoundsOfASurge) {
  monitor_.ReportSurge();
  runtime_.SleepFor(100ms);
  monitor_.ReportSurge();
  SubmitRead(kMiB, {.context = {Priority::kLarge}});
  SubmitRead(kMiB, {.context = {Priority::kSpeculative}});
  SubmitRead(kKiB, {});
  runtime_.SleepFor(170ms);
  EXPECT_EQ(CountRequests(), 1);
  runtime_.SleepFor(30ms);
  EXPECT_EQ(CountRequests(), 3);
  monitor_.ReportSurge();
  SubmitRead(kMiB, {.context = {Priority::kLarge}});
  EXPECT_EQ(CountRequests(), 4);
}

TEST_F(FullLinkTest, AvoidsHandshakesOnlyDuringTheFirstTwoRoundsOfASurge) {
  std::vector<bool> saturation_flags;
  store_->SetFaultHook([&](const StoreRequest& request) {
    saturation_flags.push_back(request.is_saturated);
    return StoreFault();
  });
  const auto read_byte = [&] {
    SubmitRead(1, {});
    runtime_.SleepFor(400ms);
  };
  monitor_.ReportSurge();
  read_byte();
  read_byte();
  monitor_.ReportLoad(LoadState::kSaturated, Bottleneck::kCpu);
  read_byte();
  EXPECT_EQ(saturation_flags, (std::vector{true, false, true}));
}

TEST_F(FullLinkTest, LimitsTheBytesOfLargeFetchesButNotTheirRequests) {
  monitor_.ReportLoad(LoadState::kSaturated, Bottleneck::kLink);
  for (int index = 0; index < 300; ++index) SubmitRead(1, {.context = {Priority::kLarge}});
  EXPECT_EQ(CountRequests(), 300);
  for (int index = 0; index < 30; ++index) SubmitRead(kMiB, {.context = {Priority::kLarge}});
  EXPECT_EQ(CountRequests(), 300 + 8);
}

}  // namespace
}  // namespace coldpage
