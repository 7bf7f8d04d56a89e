// The latency of wakes when several nodes share one request limit, on virtual time.

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "fetch/fetch_scheduler.h"
#include "tests/support/manual_runtime.h"
#include "tests/support/memory_store.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;

// Nodes on a store with latencies from 40 to 150 ms, which accepts a burst of one second of GETs.
class SimulatedFleet {
 public:
  SimulatedFleet(size_t node_count, uint64_t seed) : random_(seed) {
    store_->PutObject("key", "body");
    store_->SetDelayFunction([this](const StoreRequest&) { return 40ms + DrawDuration(110ms); });
    for (size_t index = 0; index < node_count; ++index) {
      FetchScheduler& node = nodes_.emplace_back(runtime_, store_);
      for (int count = 0; count < 64; ++count) SendRound(node, 1, {}, [] {});
      PollLease(node);
    }
    runtime_.SleepFor(10s);
  }
  ~SimulatedFleet() {
    is_stopped_ = true;
    for (FetchScheduler& node : nodes_) node.Shutdown();
  }

  void LimitStoreRate(int requests_per_second) {
    store_->SetFaultHook([this, cost = Duration(1s) / requests_per_second,
                          refill_time = runtime_.GetTime()](const StoreRequest&) mutable {
      const TimePoint next_time = std::max(refill_time, runtime_.GetTime()) + cost;
      if (next_time > runtime_.GetTime() + 1s) return StoreFault::Fail(StatusCode::kThrottled);
      refill_time = next_time;
      return StoreFault();
    });
  }

  // Each node starts 16 jobs within 2 s.
  void StartPreload() {
    for (FetchScheduler& node : nodes_) {
      runtime_.StartTimer(DrawDuration(2s), [this, &node] {
        for (int count = 0; count < 16; ++count) RunPreloadJobs(node);
      });
    }
  }

  // Returns the sorted latencies of `wake_count` wakes that arrive at random within `duration`.
  std::vector<Duration> RunWakes(size_t wake_count, Duration duration, bool is_surge) {
    std::vector<Duration> latencies;
    for (size_t index = 0; index < wake_count; ++index) {
      runtime_.StartTimer(DrawDuration(duration), [=, this, &latencies] {
        FetchScheduler& node = nodes_[index % nodes_.size()];
        if (is_surge) node.GetLoadMonitor().ReportSurge();
        // One wake in 30 is a wide join.
        StartWake(node, std::to_string(index), index % 30 == 7 ? 100 : 1 + random_() % 5,
                  [this, &latencies, start_time = runtime_.GetTime()] {
                    latencies.push_back(runtime_.GetTime() - start_time);
                  });
      });
    }
    while (latencies.size() < wake_count) runtime_.SleepFor(100ms);
    std::ranges::sort(latencies);
    return latencies;
  }

  size_t GetPreloadRequestCount() const { return preload_request_count_; }

 private:
  static constexpr size_t kPreloadRoundRequestCount = 4;

  Duration DrawDuration(Duration limit) { return Duration(random_() % limit.count()); }

  void SendRound(FetchScheduler& node, size_t request_count, const FetchOptions& options,
                 const Task& on_end) {
    const auto remaining_count = std::make_shared<size_t>(request_count);
    for (size_t index = 0; index < request_count; ++index) {
      node.Submit({.key = "key"}, options, [=, this](const Result<StoreResponse>& result) {
        if (is_stopped_) return;
        EXPECT_TRUE(result.ok() || options.context.priority != Priority::kInteractive);
        if (--*remaining_count == 0) on_end();
      });
    }
  }

  void PollLease(FetchScheduler& node) {
    SendRound(node, 1, {.context = {Priority::kControl}, .should_retry = false},
              [this, &node] { runtime_.StartTimer(120ms, [this, &node] { PollLease(node); }); });
  }

  void RunPreloadJobs(FetchScheduler& node) {
    SendRound(node, 1, {.context = {Priority::kDeferrable}}, [this, &node] {
      SendRound(node, kPreloadRoundRequestCount, {.context = {Priority::kDeferrable}},
                [this, &node] {
                  preload_request_count_ += 1 + kPreloadRoundRequestCount;
                  RunPreloadJobs(node);
                });
    });
  }

  // Round 2 reads `range_count` ranges, with gaps of up to 512 KiB.
  void StartWake(FetchScheduler& node, const std::string& tenant, size_t range_count,
                 const Task& on_end) {
    const TimePoint start_time = runtime_.GetTime();
    FetchOptions options{.context = {.trace = std::make_shared<QueryTrace>(start_time)},
                         .tenant = tenant};
    options.copy_count = node.ChooseCopyCount(
        {.request_count = 4, .byte_count = 200 * kKiB, .is_last_round = false});
    SendRound(node, 4, options, [=, this, &node]() mutable {
      std::vector<ObjectRange> ranges;
      for (uint64_t offset = 0; ranges.size() < range_count; offset += random_() % (512 * kKiB)) {
        ranges.push_back({1, {offset, 8 * kKiB}});
      }
      const FetchSize size = GetFetchSize(node.MergeRanges(ranges, Priority::kInteractive));
      options.copy_count = node.ChooseCopyCount({.request_count = size.request_count,
                                                 .byte_count = size.byte_count,
                                                 .elapsed_time = runtime_.GetTime() - start_time});
      SendRound(node, size.request_count, options, on_end);
    });
  }

  ManualRuntime runtime_;
  std::mt19937_64 random_;
  const std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>(runtime_);
  std::deque<FetchScheduler> nodes_;
  size_t preload_request_count_ = 0;
  bool is_stopped_ = false;
};

// The duplicates of round 1 empty the store's bucket. The remaining requests need about 1.3 s.
TEST(SharedRequestLimitTest, HerdEndsWhenTheStoreHasAcceptedItsRequests) {
  constexpr int kHerdCount = 20;
  Duration total_time{0};
  for (uint64_t seed = 0; seed < kHerdCount; ++seed) {
    SimulatedFleet fleet(4, seed);
    fleet.LimitStoreRate(200);
    total_time += fleet.RunWakes(30, 20ms, /*is_surge=*/true).back();
  }
  EXPECT_LT(ToMilliseconds(total_time / kHerdCount), 1500);
}

// 12 of 200 nodes have their share of 5,500 GETs a second and of 4,500 wakes a minute.
TEST(SharedRequestLimitTest, PreloadOfANewFleetDelaysUnderOnePercentOfWakes) {
  constexpr int kRunCount = 8;
  constexpr int kWakeCount = 400;
  size_t slow_count = 0;
  size_t preload_request_count = 0;
  for (uint64_t seed = 0; seed < kRunCount; ++seed) {
    SimulatedFleet fleet(12, seed);
    fleet.LimitStoreRate(330);
    fleet.StartPreload();
    slow_count += std::ranges::count_if(fleet.RunWakes(kWakeCount, 90s, /*is_surge=*/false),
                                        [](Duration latency) { return latency > 300ms; });
    preload_request_count += fleet.GetPreloadRequestCount();
  }
  EXPECT_LT(slow_count, kRunCount * kWakeCount / 100);
  EXPECT_GT(preload_request_count, kRunCount * 90 * 110);
}

}  // namespace
}  // namespace coldpage
