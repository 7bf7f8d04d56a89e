#include "util/idle_pool.h"

#include <gtest/gtest.h>

#include <random>

namespace coldpage {
namespace {

constexpr uint64_t kFullCost = 10;
constexpr uint64_t kShrunkCost = 2;
constexpr uint64_t kMaxTotalCost = 200;
constexpr uint64_t kMaxUnshrunkCost = 50;

struct PooledObject {
  int shrink_count = 0;
};

void AddObject(IdlePool<PooledObject>& pool, const std::string& key) {
  pool.Add(key, std::make_unique<PooledObject>(), kFullCost);
  pool.ShrinkOldest(kMaxTotalCost, kMaxUnshrunkCost, [](PooledObject& object) {
    EXPECT_EQ(++object.shrink_count, 1);
    return kShrunkCost;
  });
  pool.Trim(kMaxTotalCost, std::chrono::hours(1));
}

TEST(IdlePoolTest, ShrinksNothingWithinItsLimit) {
  IdlePool<PooledObject> pool;
  for (uint64_t index = 0; index < kMaxTotalCost / kFullCost; ++index) AddObject(pool, "key");
  while (const auto object = pool.Take("key")) EXPECT_EQ(object->shrink_count, 0);
}

TEST(IdlePoolTest, ShrinksOldObjectsBeforeItDestroysAny) {
  std::mt19937 generator(1);
  IdlePool<PooledObject> pool;
  for (int step = 0; step < 5000; ++step) {
    const std::string key = std::to_string(generator() % 100);
    pool.Take(key);
    if (generator() % 4 != 0) AddObject(pool, key);
  }
  constexpr size_t kUnshrunkCount = kMaxUnshrunkCost / kFullCost;
  constexpr size_t kCapacity = kUnshrunkCount + (kMaxTotalCost - kMaxUnshrunkCost) / kShrunkCost;
  for (size_t index = 0; index < 2 * kCapacity; ++index) AddObject(pool, "last");
  EXPECT_EQ(pool.GetSize(), kCapacity);
  for (size_t index = 0; index < kCapacity; ++index) {
    EXPECT_EQ(pool.Take("last")->shrink_count, index < kUnshrunkCount ? 0 : 1);
  }
}

}  // namespace
}  // namespace coldpage
