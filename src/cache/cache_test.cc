#include <gtest/gtest.h>

#include "cache/disk_cache.h"
#include "cache/memory_cache.h"
#include "tests/support/assertions.h"
#include "tests/support/test_files.h"

namespace coldpage {
namespace {

constexpr uint64_t kCapacityBytes = kMiB;
constexpr uint64_t kValueBytes = 8 * kKiB;

CacheKey MakeKey(EntryKind kind, uint64_t index) {
  return {.database_id = 1, .kind = kind, .position = index};
}

Bytes MakeValue(uint64_t index) {
  return Bytes(std::string(kValueBytes, static_cast<char>(index)));
}

void InsertFrames(MemoryCache& cache, uint64_t first_index, uint64_t count,
                  RetentionClass retention) {
  for (uint64_t index = first_index; index < first_index + count; ++index) {
    cache.Insert(MakeKey(EntryKind::kFrame, index), std::make_shared<uint64_t>(index), kValueBytes,
                 retention);
  }
}

TEST(MemoryCacheTest, EvictsTheLeastRecentlyUsedEntry) {
  MemoryCache cache(kCapacityBytes);
  InsertFrames(cache, 0, 100, RetentionClass::kData);
  EXPECT_EQ(*cache.Find<uint64_t>(MakeKey(EntryKind::kFrame, 0)), 0);
  InsertFrames(cache, 100, 100, RetentionClass::kData);
  EXPECT_LE(cache.GetUsedBytes(), kCapacityBytes);
  EXPECT_TRUE(cache.Contains(MakeKey(EntryKind::kFrame, 0)));
  EXPECT_FALSE(cache.Contains(MakeKey(EntryKind::kFrame, 1)));
  cache.Clear();
  EXPECT_EQ(cache.GetUsedBytes(), 0);
}

TEST(MemoryCacheTest, ScanEvictsNoOtherClass) {
  MemoryCache cache(kCapacityBytes);
  InsertFrames(cache, 0, 40, RetentionClass::kData);
  InsertFrames(cache, 40, 30, RetentionClass::kMetadata);
  InsertFrames(cache, 70, 30, RetentionClass::kReadAhead);
  InsertFrames(cache, 100, 10'000, RetentionClass::kScanned);
  for (uint64_t index = 0; index < 100; ++index)
    EXPECT_TRUE(cache.Contains(MakeKey(EntryKind::kFrame, index))) << index;
}

TEST(MemoryCacheTest, DatabaseAboveItsShareReplacesItsOwnEntries) {
  MemoryCache cache(kCapacityBytes);
  InsertFrames(cache, 0, 80, RetentionClass::kData);
  const auto make_other_key = [](uint64_t index) {
    return CacheKey{.database_id = 2, .position = index};
  };
  for (uint64_t index = 0; index < 10'000; ++index) {
    cache.Insert(make_other_key(index), std::make_shared<uint64_t>(index), kValueBytes,
                 index % 2 == 0 ? RetentionClass::kData : RetentionClass::kReadAhead);
    EXPECT_NE(cache.Find<uint64_t>(make_other_key(0)), nullptr);
  }
  EXPECT_FALSE(cache.Contains(make_other_key(2)));
  for (uint64_t index = 0; index < 80; ++index)
    EXPECT_TRUE(cache.Contains(MakeKey(EntryKind::kFrame, index))) << index;
}

class DiskCacheTest : public testing::Test {
 protected:
  void SetUp() override { Reopen(); }

  void Reopen() {
    cache_.reset();
    cache_ = GetValueOrThrow(DiskCache::Open(GetSystemRuntime(), cache_path_, kCapacityBytes));
  }

  void InsertValues(EntryKind kind, uint64_t count) {
    for (uint64_t index = 0; index < count; ++index)
      cache_->Insert(MakeKey(kind, index), MakeValue(index));
    cache_->WaitForWrites();
  }

  // Returns how many of the first `count` values are present. Each must be intact.
  uint64_t CountValues(EntryKind kind, uint64_t count) {
    uint64_t present_count = 0;
    for (uint64_t index = 0; index < count; ++index) {
      const std::optional<Bytes> value = cache_->Find(MakeKey(kind, index));
      if (!value) continue;
      EXPECT_EQ(value->view(), MakeValue(index).view());
      ++present_count;
    }
    return present_count;
  }

  TemporaryDirectory directory_;
  std::string cache_path_ = directory_.GetPath("cache");
  std::unique_ptr<DiskCache> cache_;
};

TEST_F(DiskCacheTest, KeepsMetadataLongestAndAcrossRestarts) {
  InsertValues(EntryKind::kSection, 50);
  InsertValues(EntryKind::kFrame, 1000);
  uint64_t file_bytes = 0;
  for (const auto& file : std::filesystem::directory_iterator(cache_path_)) {
    file_bytes += file.file_size();
    EXPECT_EQ(file.status().permissions(),
              std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  }
  EXPECT_LE(file_bytes, kCapacityBytes);
  EXPECT_EQ(file_bytes, cache_->GetUsedBytes());
  EXPECT_TRUE(cache_->Contains(MakeKey(EntryKind::kFrame, 999)));
  EXPECT_FALSE(cache_->Contains(MakeKey(EntryKind::kFrame, 0)));
  Reopen();
  EXPECT_EQ(CountValues(EntryKind::kSection, 50), 50);
}

TEST_F(DiskCacheTest, EvictsOldestFramesToLimitItsIndex) {
  cache_->SetMaxIndexBytes(8 * kKiB);
  InsertValues(EntryKind::kSection, 10);
  InsertValues(EntryKind::kFrame, 100);
  EXPECT_LT(CountValues(EntryKind::kFrame, 100), 32);
  EXPECT_EQ(CountValues(EntryKind::kSection, 10), 10);
}

TEST_F(DiskCacheTest, DamagedAndTruncatedFilesGiveMisses) {
  InsertValues(EntryKind::kSection, 40);
  for (const auto& file : std::filesystem::directory_iterator(cache_path_)) {
    std::string content = ReadTestFile(file.path());
    content[100] ^= 1;
    WriteTestFile(file.path(), content.substr(0, content.size() - 1));
  }
  // Each of the 10 files loses its first and last value.
  EXPECT_EQ(CountValues(EntryKind::kSection, 40), 20);
  Reopen();
  EXPECT_EQ(CountValues(EntryKind::kSection, 40), 20);
}

TEST_F(DiskCacheTest, ErasesEveryCopyOfOneDatabase) {
  const CacheKey key{.database_id = 99, .kind = EntryKind::kBootHint};
  cache_->Insert(key, Bytes(std::string("replaced secret")));
  InsertValues(EntryKind::kSection, 40);
  cache_->Insert(key, Bytes(std::string("queued secret")));
  cache_->EraseDatabases({key.database_id});
  EXPECT_FALSE(cache_->Contains(key));
  Reopen();
  for (const auto& file : std::filesystem::directory_iterator(cache_path_)) {
    EXPECT_EQ(ReadTestFile(file.path()).find("secret"), std::string::npos);
  }
  EXPECT_FALSE(cache_->Contains(key));
  EXPECT_EQ(CountValues(EntryKind::kSection, 40), 40);
}

TEST_F(DiskCacheTest, RefusesASecondUserAndLeavesOtherFiles) {
  EXPECT_STATUS(DiskCache::Open(GetSystemRuntime(), cache_path_, kCapacityBytes), kBusy);
  WriteTestFile(cache_path_ + "/notes.txt", "text");
  InsertValues(EntryKind::kFrame, 10);
  Reopen();
  cache_->Clear();
  EXPECT_EQ(ReadTestFile(cache_path_ + "/notes.txt"), "text");
}

}  // namespace
}  // namespace coldpage
