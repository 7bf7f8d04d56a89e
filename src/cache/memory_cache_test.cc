#include "cache/memory_cache.h"

#include <gtest/gtest.h>

#include "tests/support/failing_allocator.h"

namespace coldpage {
namespace {

TEST(MemoryCacheAllocationTest, FailedInsertLeavesNoEntry) {
  const auto value = std::make_shared<const int>(1);
  for (int failure_count = 0;; ++failure_count) {
    MemoryCache cache(1 << 20);
    allocation_countdown = failure_count + 1;
    try {
      cache.Insert({}, value, sizeof(int), RetentionClass::kDecoded);
    } catch (const std::bad_alloc&) {
      ASSERT_EQ(cache.GetUsedBytes(), 0) << failure_count;
      ASSERT_FALSE(cache.Contains({})) << failure_count;
      cache.EraseDatabase(0);
      continue;
    }
    allocation_countdown = 0;
    EXPECT_GT(failure_count, 2);
    break;
  }
}

}  // namespace
}  // namespace coldpage
