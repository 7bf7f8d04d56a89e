#include "db/base/memory_pool.h"

#include "tests/support/assertions.h"
#include "tests/support/manual_runtime.h"
#include "util/bytes.h"

namespace coldpage {
namespace {

TEST(MemoryPoolTest, LargeOperationUsesFewerTasks) {
  ManualRuntime runtime;
  EXPECT_EQ(MemoryPool(runtime, 0).Reserve(kGiB, 12)->concurrency, 12);
  EXPECT_EQ(MemoryPool(runtime, 256 * kMiB).Reserve(8 * kMiB, 12)->concurrency, 12);
  EXPECT_EQ(MemoryPool(runtime, 256 * kMiB).Reserve(kGiB, 12)->concurrency, 4);
  EXPECT_EQ(MemoryPool(runtime, 32 * kMiB).Reserve(kGiB, 12)->concurrency, 1);
}

TEST(MemoryPoolTest, OnlyAnOperationThatDoesNotFitWaits) {
  ManualRuntime runtime;
  MemoryPool pool(runtime, 256 * kMiB);
  MemoryPool::Grant first = GetValueOrThrow(pool.Reserve(kGiB, 12));
  runtime.StartTimer(std::chrono::seconds(1), [&] { first.reservation.reset(); });
  EXPECT_NE(pool.Reserve(8 * kMiB, 12)->reservation, nullptr);
  EXPECT_NE(first.reservation, nullptr);
  EXPECT_NE(pool.ReserveWithLowPriority(kGiB, 12)->reservation, nullptr);
  EXPECT_EQ(first.reservation, nullptr);
}

}  // namespace
}  // namespace coldpage
