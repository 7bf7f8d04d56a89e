#include "util/thread_pool.h"

#include <atomic>

#include "tests/support/assertions.h"
#include "util/future.h"

namespace coldpage {
namespace {

struct LimitedThreadPool {
  std::atomic<bool> allows_threads = true;
  ThreadPool pool{GetSystemRuntime(), [this](Task task) {
                    return allows_threads && StartDetachedThread(std::move(task));
                  }};
};

Future<bool> SpawnSignal(ThreadPool& pool) {
  Future<bool> has_run(GetSystemRuntime());
  pool.Spawn([has_run] { has_run.SetValue(true); });
  return has_run;
}

TEST(ThreadPoolTest, TaskWaitsUntilTheSystemAllowsAThread) {
  static auto* const limited = new LimitedThreadPool{false};
  const Future<bool> has_run = SpawnSignal(limited->pool);
  EXPECT_FALSE(limited->pool.TrySpawn([] {}));
  EXPECT_FALSE(has_run.IsReady());
  limited->allows_threads = true;
  EXPECT_TRUE(has_run.WaitForValue());
}

TEST(ThreadPoolTest, OnlySpawnUsesReservedThreads) {
  static auto* const limited = new LimitedThreadPool;
  limited->pool.ReserveThreads(1);
  limited->allows_threads = false;
  const Future<bool> is_released(GetSystemRuntime());
  int blocked_count = 0;
  while (limited->pool.TrySpawn([is_released] { is_released.WaitForValue(); })) ++blocked_count;
  EXPECT_EQ(blocked_count, 1);
  limited->pool.Spawn([] { throw std::runtime_error("the thread survives this"); });
  EXPECT_TRUE(SpawnSignal(limited->pool).WaitForValue());
  is_released.SetValue(true);
}

TEST(ThreadPoolTest, SurplusThreadsEndWhileShortTasksContinue) {
  static std::atomic<int> thread_count = 0;
  const auto start_thread = [](Task task) {
    ++thread_count;
    return StartDetachedThread([task = std::move(task)] {
      task();
      --thread_count;
    });
  };
  static auto* const pool =
      new ThreadPool(GetSystemRuntime(), start_thread, std::chrono::milliseconds(200));
  const Future<bool> is_released(GetSystemRuntime());
  for (int index = 0; index < 40; ++index)
    pool->Spawn([is_released] { is_released.WaitForValue(); });
  EXPECT_GE(thread_count, 40);
  is_released.SetValue(true);
  const TimePoint deadline = GetSystemRuntime().GetTime() + std::chrono::seconds(30);
  while (thread_count > 10 && GetSystemRuntime().GetTime() < deadline) {
    ASSERT_TRUE(SpawnSignal(*pool).WaitForValue());
    GetSystemRuntime().SleepFor(std::chrono::milliseconds(1));
  }
  EXPECT_LE(thread_count, 10);
}

TEST(ThreadPoolTest, FailedAllocationOfThreadIsRetried) {
  static auto* const pool =
      new ThreadPool(GetSystemRuntime(), [should_throw = true](Task task) mutable {
        if (std::exchange(should_throw, false)) throw std::bad_alloc();
        return StartDetachedThread(std::move(task));
      });
  EXPECT_TRUE(SpawnSignal(*pool).WaitForValue());
}

TEST(RuntimeTest, TrySpawnReturnsFalseAfterFailedAllocation) {
  struct UncopyableTask {
    UncopyableTask() = default;
    UncopyableTask(const UncopyableTask& /*other*/) { throw std::bad_alloc(); }
    void operator()() const {}
  };
  EXPECT_FALSE(GetSystemRuntime().TrySpawn(UncopyableTask()));
}

TEST(RunInParallelTest, ReturnsAnExceptionAsAnError) {
  EXPECT_STATUS(
      RunInParallel(GetSystemRuntime(), 8, 4, [](size_t) -> Status { throw std::bad_alloc(); }),
      kInternal);
}

}  // namespace
}  // namespace coldpage
