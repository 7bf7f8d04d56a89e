#include "server/wake_limiter.h"

#include <atomic>
#include <thread>

#include "tests/support/assertions.h"

namespace coldpage {
namespace {

TEST(WakeLimiterTest, RefusesPastItsQueueAndAdmitsTheQueuedWakes) {
  constexpr int kArrivalCount = 10;
  WakeLimiter limiter(GetSystemRuntime(), 1);
  FifoSemaphore::Permit permit = GetValueOrThrow(limiter.AcquirePermit());
  std::atomic<int> refused_count = 0;
  std::atomic<int> admitted_count = 0;
  std::vector<std::jthread> threads(kArrivalCount);
  for (std::jthread& thread : threads) {
    thread =
        std::jthread([&] { ++(limiter.AcquirePermit().ok() ? admitted_count : refused_count); });
  }
  while (refused_count < kArrivalCount - 3) std::this_thread::yield();
  EXPECT_EQ(admitted_count, 0);
  permit.reset();
  threads.clear();
  EXPECT_GE(admitted_count, 1);
  EXPECT_LE(admitted_count, 3);
}

}  // namespace
}  // namespace coldpage
