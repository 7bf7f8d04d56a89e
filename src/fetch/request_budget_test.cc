#include <gmock/gmock.h>

#include <random>

#include "fetch/fetch_scheduler.h"
#include "tests/support/manual_runtime.h"
#include "tests/support/memory_store.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;

class RequestBudgetTest : public testing::Test {
 protected:
  struct Outcomes {
    size_t success_count = 0;
    size_t throttled_count = 0;
    size_t slow_count = 0;  // Results that took longer than one request.
  };
  struct Traffic {
    Priority priority = Priority::kInteractive;
    int requests_per_second = 100;  // A divisor of 1,000.
    StoreMethod method = StoreMethod::kGet;
    int copy_count = 1;
  };
  static constexpr Duration kLatency = 50ms;

  RequestBudgetTest() {
    store_->SetDelay(kLatency);
    store_->PutObject("key", "body");
  }

  void ThrottleRequests(std::function<bool(const StoreRequest&)> is_throttled) {
    store_->SetFaultHook([this, is_throttled](const StoreRequest& request) {
      if (!is_throttled(request)) return StoreFault();
      ++throttled_count_;
      return StoreFault::Fail(StatusCode::kThrottled);
    });
  }
  // The store accepts a burst of one second of requests.
  void LimitStoreRate(int requests_per_second) {
    ThrottleRequests([this, cost = Duration(1s) / requests_per_second,
                      refill_time = runtime_.GetTime()](const StoreRequest&) mutable {
      const TimePoint next_time = std::max(refill_time, runtime_.GetTime()) + cost;
      if (next_time > runtime_.GetTime() + 1s) return true;
      refill_time = next_time;
      return false;
    });
  }
  void SubmitRequest(const Traffic& traffic, const std::string& tenant) {
    scheduler_.Submit({.method = traffic.method, .key = "key"},
                      {.context = {traffic.priority},
                       .tenant = tenant,
                       .copy_count = traffic.copy_count,
                       .should_retry = traffic.priority != Priority::kControl},
                      [this, priority = traffic.priority,
                       start_time = runtime_.GetTime()](const Result<StoreResponse>& result) {
                        Outcomes& outcomes = outcomes_[priority];
                        outcomes.success_count += result.ok();
                        outcomes.throttled_count +=
                            result.status().code() == StatusCode::kThrottled;
                        outcomes.slow_count += runtime_.GetTime() - start_time > kLatency;
                      });
  }
  // Resets the counters, and then sends the requests of 50 tenants at even intervals.
  void SendTraffic(std::chrono::milliseconds duration, const std::vector<Traffic>& mix) {
    outcomes_.clear();
    throttled_count_ = 0;
    for (int time_ms = 0; time_ms < duration.count(); ++time_ms) {
      for (const Traffic& traffic : mix) {
        if (time_ms % (1000 / traffic.requests_per_second) != 0) continue;
        SubmitRequest(traffic, std::to_string(random_() % 50));
      }
      runtime_.SleepFor(1ms);
    }
  }
  LoadState GetLoadState() const { return scheduler_.GetLoadMonitor().GetState(); }

  ManualRuntime runtime_;
  std::mt19937 random_{1};
  size_t throttled_count_ = 0;
  std::map<Priority, Outcomes> outcomes_;
  const std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>(runtime_);
  FetchScheduler scheduler_{runtime_, store_};
};

TEST_F(RequestBudgetTest, RandomThrottlingDelaysNoRequest) {
  for (const unsigned percentage : {10, 30, 40}) {
    ThrottleRequests([=, this](const StoreRequest&) { return random_() % 100 < percentage; });
    for (int index = 0; index < 500; ++index) {
      SendTraffic(40ms, {{Priority::kInteractive, 1000}, {Priority::kBackground, 100}});
      ASSERT_EQ(GetLoadState(), LoadState::kIdle) << percentage;
      ASSERT_EQ(scheduler_.GetStats().queued_count, 0);
    }
  }
}

TEST_F(RequestBudgetTest, LimitOfAnOutageEndsUnderRandomThrottling) {
  ThrottleRequests([](const StoreRequest&) { return true; });
  SendTraffic(3s, {{}});
  ThrottleRequests([this](const StoreRequest&) { return random_() % 100 < 40; });
  SendTraffic(3s, {{}});
  EXPECT_EQ(GetLoadState(), LoadState::kIdle);
}

TEST_F(RequestBudgetTest, RetriesDoNotMultiplyRequestsInAnOutage) {
  ThrottleRequests([](const StoreRequest&) { return true; });
  SendTraffic(1s, {{}});
  SendTraffic(10s, {{}});
  EXPECT_LT(throttled_count_, 150);
  EXPECT_EQ(GetLoadState(), LoadState::kThrottled);
  EXPECT_EQ(scheduler_.ChooseCopyCount({}), 1);

  store_->SetFaultHook(nullptr);
  SendTraffic(1600ms, {{}});
  EXPECT_EQ(scheduler_.GetStats().queued_count, 0);
  SendTraffic(1s, {{}});
  EXPECT_EQ(GetLoadState(), LoadState::kIdle);
  SendTraffic(1s, {{Priority::kInteractive, 1000}});
  EXPECT_EQ(outcomes_[Priority::kInteractive].slow_count, 0);
}

TEST_F(RequestBudgetTest, OverloadUsesTheStoreLimitAndLeavesRoomForControlRequests) {
  LimitStoreRate(100);
  const std::vector<Traffic> mix = {{.requests_per_second = 200, .copy_count = 2},
                                    {Priority::kControl, 10},
                                    {Priority::kBackground, 50}};
  SendTraffic(5s, mix);
  SendTraffic(20s, mix);
  const size_t background_count = outcomes_[Priority::kBackground].success_count;
  EXPECT_GT(outcomes_[Priority::kInteractive].success_count + background_count, 1600);
  EXPECT_LT(background_count, 2000 / 6);
  EXPECT_EQ(outcomes_[Priority::kControl].slow_count, 0);
  EXPECT_LT(outcomes_[Priority::kControl].throttled_count, 40);
  EXPECT_LT(throttled_count_, 500);
}

TEST_F(RequestBudgetTest, OverloadStarvesNoPriorityThatARequestCanWaitFor) {
  LimitStoreRate(100);
  const std::vector<Traffic> mix = {{Priority::kInteractive, 200},
                                    {Priority::kLarge, 50},
                                    {Priority::kSpeculative, 50},
                                    {Priority::kBackground, 50}};
  SendTraffic(5s, mix);
  SendTraffic(20s, mix);
  EXPECT_GT(outcomes_[Priority::kInteractive].success_count, 900);
  for (const Traffic& traffic : mix) EXPECT_GT(outcomes_[traffic.priority].success_count, 200);
}

TEST_F(RequestBudgetTest, DeferrableRequestsStayBelowTheStoreLimit) {
  LimitStoreRate(100);
  const std::vector<Traffic> mix = {{Priority::kInteractive, 20}, {Priority::kDeferrable, 200}};
  SendTraffic(10s, mix);
  SendTraffic(60s, mix);
  EXPECT_LT(outcomes_[Priority::kInteractive].slow_count, 24);
  EXPECT_GT(outcomes_[Priority::kDeferrable].success_count, 2400);
}

TEST_F(RequestBudgetTest, PreloadThatStartsOnAnExhaustedLimitStaysSlowAndLimitsNoQuery) {
  SendTraffic(1s, {{Priority::kInteractive, 20}});
  ThrottleRequests([](const StoreRequest&) { return true; });  // Other nodes have started first.
  SendTraffic(200ms, {{Priority::kDeferrable, 1000}});
  LimitStoreRate(100);
  SendTraffic(60s, {{Priority::kInteractive, 50}, {Priority::kDeferrable, 200}});
  EXPECT_EQ(throttled_count_, 0);
  EXPECT_EQ(outcomes_[Priority::kInteractive].slow_count, 0);
  EXPECT_GT(outcomes_[Priority::kDeferrable].success_count, 200);
}

TEST_F(RequestBudgetTest, PreloadReturnsToItsRateAfterAnOutage) {
  const std::vector<Traffic> mix = {{Priority::kDeferrable, 50}};
  SendTraffic(1s, mix);
  ThrottleRequests([](const StoreRequest&) { return true; });
  SendTraffic(5s, mix);
  store_->SetFaultHook(nullptr);
  SendTraffic(10s, mix);
  SendTraffic(2s, mix);
  EXPECT_EQ(outcomes_[Priority::kDeferrable].slow_count, 0);
}

TEST_F(RequestBudgetTest, RandomThrottlingDoesNotStopPreload) {
  ThrottleRequests([this](const StoreRequest&) { return random_() % 100 < 10; });
  const std::vector<Traffic> mix = {{Priority::kControl, 10}, {Priority::kDeferrable, 4}};
  SendTraffic(10s, mix);
  SendTraffic(60s, mix);
  EXPECT_GT(outcomes_[Priority::kDeferrable].success_count, 150);
}

TEST_F(RequestBudgetTest, ThrottlingStoreGetsFewerRequestsWithLargerGaps) {
  std::vector<ObjectRange> ranges;
  for (uint64_t index = 0; index < 40; ++index) ranges.push_back({1, {index * 400 * kKiB, kKiB}});
  EXPECT_EQ(scheduler_.MergeRanges(ranges, Priority::kInteractive).size(), 40);
  LimitStoreRate(100);
  SendTraffic(2s, {{Priority::kDeferrable, 200}});
  EXPECT_LE(scheduler_.MergeRanges(ranges, Priority::kInteractive).size(), 20);
  store_->SetFaultHook(nullptr);
  runtime_.SleepFor(3min);
  EXPECT_EQ(scheduler_.MergeRanges(ranges, Priority::kInteractive).size(), 40);
}

TEST_F(RequestBudgetTest, ThrottledReadOfAQueryIsRetriedSoonAfterABurstAndRarelyLater) {
  const TimePoint end_time = runtime_.GetTime() + 1s;
  ThrottleRequests([&](const StoreRequest&) { return runtime_.GetTime() < end_time; });
  EXPECT_TRUE(scheduler_.Execute({.key = "key"}, {}).ok());
  EXPECT_LE(runtime_.GetTime(), end_time + 125ms + 2 * kLatency);
  ThrottleRequests([](const StoreRequest&) { return true; });
  throttled_count_ = 0;
  EXPECT_FALSE(scheduler_.Execute({.key = "key"}, {}).ok());
  EXPECT_LT(throttled_count_, 60);
}

TEST_F(RequestBudgetTest, OneThrottledReplyDoesNotSlowOptionalWork) {
  ThrottleRequests([this](const StoreRequest&) { return throttled_count_ == 0; });
  SendTraffic(2s, {{Priority::kOptional, 200}});
  EXPECT_EQ(outcomes_[Priority::kOptional].slow_count, 1);
}

TEST_F(RequestBudgetTest, ThrottledWritesDoNotLimitReads) {
  ThrottleRequests([](const StoreRequest& request) { return request.method == StoreMethod::kPut; });
  const std::vector<Traffic> mix = {{}, {Priority::kLarge, 200, StoreMethod::kPut}};
  SendTraffic(1s, mix);
  SendTraffic(5s, mix);
  EXPECT_LT(throttled_count_, 75);
  EXPECT_EQ(outcomes_[Priority::kInteractive].slow_count, 0);
  EXPECT_EQ(GetLoadState(), LoadState::kIdle);
}

TEST_F(RequestBudgetTest, RetriesToOneThrottledPartitionDoNotLimitOthers) {
  ThrottleRequests([](const StoreRequest& request) { return request.key == "hot"; });
  for (int index = 0; index < 100; ++index) {
    scheduler_.Submit({.key = "hot"}, {.tenant = "hot-" + std::to_string(index)},
                      [](const Result<StoreResponse>&) {});
    SendTraffic(100ms, {{.requests_per_second = 50}});
    ASSERT_EQ(GetLoadState(), LoadState::kIdle) << index;
  }
}

TEST_F(RequestBudgetTest, OneThrottledTenantDoesNotLimitOthers) {
  ThrottleRequests([](const StoreRequest& request) { return request.key == "hot"; });
  for (int index = 0; index < 200; ++index) {
    scheduler_.Submit({.key = "hot"}, {.tenant = "hot"}, [](const Result<StoreResponse>&) {});
  }
  SendTraffic(5s, {{}});
  EXPECT_EQ(outcomes_[Priority::kInteractive].slow_count, 0);
  EXPECT_EQ(GetLoadState(), LoadState::kIdle);
}

}  // namespace
}  // namespace coldpage
