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

TEST(MemoryCacheEvictionTest, EvictBytesKeepsNewestAndPinnedEntries) {
  constexpr uint64_t kEntryBytes = 1000 + kCacheEntryOverheadBytes;
  MemoryCache cache(1 << 20);
  for (uint64_t database_id = 0; database_id < 4; ++database_id) {
    cache.Insert({database_id}, std::make_shared<const int>(1), 1000,
                 database_id == 0 ? RetentionClass::kPinned : RetentionClass::kData);
  }
  cache.EvictBytes(kEntryBytes + 1);
  EXPECT_EQ(cache.GetUsedBytes(), 2 * kEntryBytes);
  EXPECT_TRUE(cache.Contains({3}));
  cache.EvictBytes(UINT64_MAX);
  EXPECT_EQ(cache.GetUsedBytes(), kEntryBytes);
  EXPECT_TRUE(cache.Contains({0}));
}

}  // namespace
}  // namespace coldpage
