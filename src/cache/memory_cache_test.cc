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

TEST(MemoryCacheAliasTest, AliasesShareOneEntry) {
  MemoryCache cache(1 << 20);
  const auto make_key = [](uint64_t position) { return CacheKey{.position = position}; };
  const auto find_value = [&](uint64_t position) {
    const auto value = cache.Find<int>(make_key(position));
    return value ? *value : 0;
  };
  cache.Insert(make_key(100), std::make_shared<const int>(1), 1000, RetentionClass::kData,
               std::array<uint64_t, 3>{1, 2, 3});
  EXPECT_EQ(cache.GetUsedBytes(), 1000 + kCacheEntryOverheadBytes + 3 * kCacheAliasOverheadBytes);
  cache.Insert(make_key(4), std::make_shared<const int>(2), 1000, RetentionClass::kData);
  cache.Insert(make_key(101), std::make_shared<const int>(3), 1000, RetentionClass::kData,
               std::array<uint64_t, 2>{3, 4});
  cache.Erase(make_key(2));
  EXPECT_EQ((std::array{find_value(1), find_value(2), find_value(3), find_value(4)}),
            (std::array{1, 0, 3, 3}));
  cache.EvictBytes(1);
  EXPECT_EQ((std::array{find_value(100), find_value(1), find_value(3)}), (std::array{0, 0, 3}));
  cache.Erase(make_key(101));
  EXPECT_EQ(find_value(3), 0);
  EXPECT_EQ(cache.GetUsedBytes(), 0);
}

}  // namespace
}  // namespace coldpage
