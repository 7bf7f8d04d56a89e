#include "fetch/run_queue_monitor.h"

#include <gtest/gtest.h>

#include <thread>

#include "fetch/fetch_scheduler.h"
#include "tests/support/assertions.h"
#include "tests/support/manual_runtime.h"
#include "tests/support/memory_store.h"
#include "util/thread_cpu_time.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;

// Returns the number of samples, one each `interval`, until a lack of CPU time shows, or 100.
int CountSamplesUntilStarved(const ThreadTimes& times, Duration interval) {
  RunQueueMonitor monitor;
  int count = 1;
  while (count < 100 && !monitor.RecordSample(times, TimePoint(count * interval))) ++count;
  return count;
}

TEST(RunQueueMonitorTest, DetectsOnlyRepeatedWaitsOfSeveralTimesTheRunTime) {
  EXPECT_EQ(CountSamplesUntilStarved({1ms, 12ms}, 5ms), 2);
  EXPECT_EQ(CountSamplesUntilStarved({1ms, 12ms}, 1s), 100);
  EXPECT_EQ(CountSamplesUntilStarved({10ms, 40ms}, 5ms), 100);
  EXPECT_EQ(CountSamplesUntilStarved({}, 5ms), 100);
}

TEST(RunQueueMonitorTest, ThreadTimesExcludeTheWorkBeforeAnOldSample) {
  const auto use_cpu = [] {
    for (const Duration start = ReadThreadCpuClock(); ReadThreadCpuClock() < start + 1ms;) {
    }
  };
  std::thread([&] {
    use_cpu();
    EXPECT_EQ(MeasureRecentThreadTimes().run_time, 0ms);
    use_cpu();
    std::this_thread::sleep_for(500ms);
    EXPECT_EQ(MeasureRecentThreadTimes().run_time, 0ms);
    // On a loaded machine, any one interval can be too long.
    Duration run_time{0};
    for (int attempt = 0; attempt < 100 && run_time == 0ms; ++attempt) {
      use_cpu();
      run_time = MeasureRecentThreadTimes().run_time;
    }
    EXPECT_GT(run_time, 0ms);
  }).join();
}

class StarvedSchedulerTest : public testing::Test {
 protected:
  // The scheduler observes latencies from 40 to 150 ms.
  StarvedSchedulerTest() {
    store_->PutObject("object", "x");
    for (int index = 0; index < 128; ++index) {
      store_->SetDelay(40ms + index * 41 % 111 * 1ms);
      EXPECT_OK(scheduler_.Execute({.key = "object"}, {}));
    }
  }
  void TearDown() override { runtime_.SleepFor(2s); }

  int ChooseFirstRoundCopyCount() const {
    return scheduler_.ChooseCopyCount({.request_count = 2, .is_last_round = false});
  }

  ThreadTimes thread_times_{1ms, 1ms};
  ManualRuntime runtime_;
  const std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>(runtime_);
  FetchScheduler scheduler_{
      runtime_, store_, {.measure_thread_times = [this] { return thread_times_; }}};
  LoadMonitor& monitor_ = scheduler_.GetLoadMonitor();
};

TEST_F(StarvedSchedulerTest, RunQueueTimeEndsTheDuplicatesOfASurgeForASecond) {
  monitor_.ReportSurge();
  EXPECT_GT(ChooseFirstRoundCopyCount(), 1);
  thread_times_ = {1ms, 30ms};
  EXPECT_EQ(ChooseFirstRoundCopyCount(), 1);
  EXPECT_EQ(monitor_.GetBottleneck(), Bottleneck::kCpu);
  thread_times_ = {1ms, 1ms};
  runtime_.SleepFor(1100ms);
  monitor_.ReportSurge();
  EXPECT_GT(ChooseFirstRoundCopyCount(), 1);
}

TEST_F(StarvedSchedulerTest, RunQueueTimeAloneIsNoLoad) {
  thread_times_ = {1ms, 30ms};
  EXPECT_EQ(ChooseFirstRoundCopyCount(), 3);
  EXPECT_TRUE(scheduler_.AllowsOptionalWork());
  monitor_.ReportSurge();
  scheduler_.ChooseCopyCount({.priority = Priority::kBackground});
  EXPECT_EQ(monitor_.GetBottleneck(), Bottleneck::kLink);
}

}  // namespace
}  // namespace coldpage
