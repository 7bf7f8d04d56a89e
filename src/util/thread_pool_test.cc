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
