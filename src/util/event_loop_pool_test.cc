#include "util/event_loop_pool.h"

#include <gtest/gtest.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <atomic>
#include <latch>
#include <thread>

#include "util/future.h"

namespace coldpage {
namespace {

// Its timers run only in RunTimer and StopPool, so a loop has no watchdog.
class RuntimeWithoutWatchdog final : public Runtime {
 public:
  TimePoint GetTime() override { return system_.GetTime(); }
  WallTime GetWallTime() override { return system_.GetWallTime(); }
  uint64_t GenerateRandom() override { return system_.GenerateRandom(); }
  std::unique_ptr<Condition> CreateCondition() override { return system_.CreateCondition(); }
  void Spawn(Task task) override { system_.Spawn(std::move(task)); }
  TimerId StartTimer(Duration, Task task) override {
    const MutexLock lock(mutex_);
    timer_task_ = std::move(task);
    return 0;
  }
  bool CancelTimer(TimerId) override { return false; }

  void RunTimer() {
    MutexLock lock(mutex_);
    const Task task = std::exchange(timer_task_, nullptr);
    lock.unlock();
    if (task) task();
  }

  void StopPool(EventLoopPool& pool) {
    std::atomic<bool> has_stopped = false;
    const std::jthread timer_thread([&] {
      while (!has_stopped) {
        RunTimer();
        std::this_thread::yield();
      }
    });
    pool.Stop();
    has_stopped = true;
  }

 private:
  Runtime& system_ = GetSystemRuntime();
  Mutex mutex_;
  Task timer_task_ GUARDED_BY(mutex_);
};

TEST(EventLoopPoolTest, ShortTasksRunInOrderOnOneThread) {
  RuntimeWithoutWatchdog runtime;
  EventLoopPool pool(1, runtime);
  constexpr size_t kTaskCount = 1000;
  std::vector<std::thread::id> thread_ids;
  std::latch finished(kTaskCount);
  ASSERT_TRUE(pool.Start().ok());
  for (size_t index = 0; index < kTaskCount; ++index) {
    pool.PostTask([&, index] {
      EXPECT_EQ(thread_ids.size(), index);
      thread_ids.push_back(std::this_thread::get_id());
      finished.count_down();
    });
  }
  finished.wait();
  runtime.StopPool(pool);
  EXPECT_EQ(std::ranges::count(thread_ids, thread_ids.front()), kTaskCount);
}

TEST(EventLoopPoolTest, WaitOnConditionHandsOffTheLoop) {
  RuntimeWithoutWatchdog runtime;
  EventLoopPool pool(1, runtime);
  constexpr int kTaskCount = 50;
  const Future<bool> last_task_result(GetSystemRuntime());
  std::latch finished(kTaskCount);
  for (int index = 0; index < kTaskCount; ++index) {
    pool.PostTask([&] {
      EXPECT_TRUE(last_task_result.WaitForValue());
      finished.count_down();
    });
  }
  pool.PostTask([&] { last_task_result.SetValue(true); });
  ASSERT_TRUE(pool.Start().ok());
  finished.wait();
  runtime.StopPool(pool);
}

TEST(EventLoopPoolTest, WatchdogHandsOffTheLoopsOfBlockedTasks) {
  for (const size_t loop_count : {1, 3}) {
    EventLoopPool pool(loop_count);
    constexpr int kTaskCount = 6;
    std::latch started(kTaskCount);
    std::vector<FileDescriptor> descriptors;
    ASSERT_TRUE(pool.Start().ok());
    for (int index = 0; index < kTaskCount; ++index) {
      const int descriptor = descriptors.emplace_back(eventfd(1, EFD_CLOEXEC)).get();
      ASSERT_TRUE(pool.WatchDescriptor(descriptor, EPOLLIN, [&] { started.arrive_and_wait(); }));
    }
    started.wait();
    pool.Stop();
  }
}

TEST(EventLoopPoolTest, OneOverdueTaskStartsTheWholeBacklog) {
  RuntimeWithoutWatchdog runtime;
  EventLoopPool pool(1, runtime);
  constexpr int kBlockedTaskCount = 8;
  const Future<bool> has_started(GetSystemRuntime());
  std::atomic<int> started_count = 0;
  std::latch released(1);
  for (int index = 0; index < kBlockedTaskCount; ++index) {
    pool.PostTask([&] {
      if (++started_count == 1) has_started.SetValue(true);
      released.wait();
    });
  }
  const Future<bool> has_last_task_run(GetSystemRuntime());
  pool.PostTask([&] { has_last_task_run.SetValue(true); });
  ASSERT_TRUE(pool.Start().ok());
  has_started.WaitForValue();
  runtime.RunTimer();
  runtime.RunTimer();
  EXPECT_TRUE(has_last_task_run.WaitUntil(runtime.GetTime() + std::chrono::seconds(10)));
  released.count_down();
  runtime.StopPool(pool);
}

TEST(EventLoopPoolTest, WatchEndsAtItsDeadlineAndRunsOnce) {
  EventLoopPool pool(2);
  const FileDescriptor descriptor(eventfd(0, EFD_CLOEXEC));
  const TimePoint deadline = GetSystemRuntime().GetTime() + std::chrono::milliseconds(10);
  std::atomic<int> call_count = 0;
  const Future<TimePoint> call_time(GetSystemRuntime());
  ASSERT_TRUE(pool.Start().ok());
  const auto record_call = [&] {
    ++call_count;
    call_time.SetValue(GetSystemRuntime().GetTime());
  };
  ASSERT_TRUE(pool.WatchDescriptor(descriptor.get(), EPOLLIN, [] { FAIL() << "it is replaced"; }));
  ASSERT_TRUE(pool.WatchDescriptor(descriptor.get(), EPOLLIN, record_call, deadline));
  EXPECT_GE(call_time.WaitForValue(), deadline);

  eventfd_write(descriptor.get(), 1);
  std::latch has_event(1);
  ASSERT_TRUE(pool.WatchDescriptor(descriptor.get(), EPOLLIN, [&] { has_event.count_down(); }));
  has_event.wait();
  pool.Stop();
  EXPECT_EQ(call_count, 1);
}

TEST(EventLoopPoolTest, EndlessTaskChainDoesNotStarveEvents) {
  RuntimeWithoutWatchdog runtime;
  EventLoopPool pool(1, runtime);
  const Task post_again = [&] { pool.PostTask(post_again); };
  pool.PostTask(post_again);
  const FileDescriptor descriptor(eventfd(1, EFD_CLOEXEC));
  std::latch has_event(1);
  ASSERT_TRUE(pool.WatchDescriptor(descriptor.get(), EPOLLIN, [&] { has_event.count_down(); }));
  ASSERT_TRUE(pool.Start().ok());
  has_event.wait();
  runtime.StopPool(pool);
}

}  // namespace
}  // namespace coldpage
