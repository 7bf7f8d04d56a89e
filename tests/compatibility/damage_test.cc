// Damages each stored object and cache file in turn. The result is right or an error, and damage to
// a hint or a cache is not even an error.

#include "tests/compatibility/aged_database.h"

namespace coldpage {
namespace {

constexpr int kSmallOrderCount = 3000;
constexpr int kLargeOrderCount = 40'000;

// The description of each damage, and the bytes after it or nullopt for a removal.
using Damages = std::map<std::string, std::optional<std::string>>;

Damages ListDamages(std::string_view bytes, size_t flip_count) {
  const std::string original(bytes);
  const size_t half_size = bytes.size() / 2;
  Damages damages = {{"removed", std::nullopt},
                     {"empty", ""},
                     {"zeroed", std::string(bytes.size(), 0)},
                     {"first half", original.substr(0, half_size)},
                     {"halves swapped", original.substr(half_size) + original.substr(0, half_size)},
                     {"last byte missing", original.substr(0, bytes.size() - 1)},
                     {"repeated", original + original}};
  for (size_t index = 0; !bytes.empty() && index <= flip_count; ++index) {
    for (const size_t offset :
         {(bytes.size() - 1) * index / flip_count, 4 * index % bytes.size()}) {
      std::string flipped = original;
      flipped[offset] = static_cast<char>(flipped[offset] ^ (1 << index % 8));
      damages[fmt::format("bit flipped at offset {}", offset)] = flipped;
    }
  }
  return damages;
}

// Returns "manifest", "objects", "boot" or "sections" for the keys of a database.
std::string GetKeyKind(const std::string& key) {
  const size_t start = key.find('/') + 1;
  return key.substr(start, key.find('/', start) - start);
}

bool IsHintKey(const std::string& key) {
  return GetKeyKind(key) != "manifest" && GetKeyKind(key) != "objects";
}

template <typename T>
void ExpectValueOrDamageError(const Result<T>& result, const T& expected, bool may_fail) {
  if (result.ok()) {
    EXPECT_EQ(*result, expected);
    return;
  }
  EXPECT_TRUE(may_fail) << result.status().ToString();
  // A flipped format version reads as a newer format.
  EXPECT_THAT(result.status().code(), testing::AnyOf(StatusCode::kCorrupt, StatusCode::kUnsupported,
                                                     StatusCode::kNoSuchDatabase))
      << result.status().ToString();
}

class DamageTest : public AgedDatabaseTest {
 protected:
  // The other databases supply valid objects that belong elsewhere. The fork has the same object
  // identities as the original, and then diverges.
  void CreateDatabases(int order_count, uint64_t padding_bytes = 0) {
    CreateAgedDatabase(kName, order_count, padding_bytes);
    stale_objects_ = GetObjects(GetDatabasePrefix(kName));
    ASSERT_OK(ForkDatabase(*StartProcess(), kName, "fork"));
    AgeDatabase("fork");
    CreateAgedDatabase("other", order_count, padding_bytes);
    ASSERT_OK(RunRequest(*StartProcess(), kName, {"DELETE FROM orders WHERE id % 97 = 0"}));
    ASSERT_OK(CompactDatabase(*StartProcess(), kName));
    AgeDatabase(kName);

    expected_rows_ = GetValueOrThrow(RunJoin(*StartProcess()));
    expected_labelled_rows_ = GetValueOrThrow(RunJoin(*StartProcess(), kName, kLabel));
    expected_page_hash_ = GetValueOrThrow(HashPages(*StartProcess()));
    ASSERT_NE(expected_rows_, expected_labelled_rows_);
    intact_objects_ = GetObjects();
    ASSERT_OK(RunRequest(*StartProcess(), kName, {kSmallWriteSql}));
    expected_written_page_hash_ = GetValueOrThrow(HashPages(*StartProcess()));
    ReplaceAllObjects(intact_objects_);
  }

  Damages ListObjectDamages(const std::string& key, size_t flip_count, size_t max_swap_count) {
    const std::string_view bytes = intact_objects_.at(key).view();
    Damages damages = ListDamages(bytes, flip_count);
    // Objects of similar size are the most likely to be accepted.
    std::multimap<int64_t, std::string> keys_by_size_difference;
    for (const auto& [other_key, other_bytes] : intact_objects_) {
      if (other_bytes.view() == bytes || GetKeyKind(other_key) != GetKeyKind(key)) continue;
      keys_by_size_difference.emplace(std::abs(std::ssize(other_bytes) - std::ssize(bytes)),
                                      other_key);
    }
    for (const auto& [difference, other_key] : keys_by_size_difference) {
      if (max_swap_count-- == 0) break;
      damages["swapped with " + other_key] = intact_objects_.at(other_key).view();
    }
    // A stale manifest is a valid version. Only a store that breaks its contract returns one.
    if (IsHintKey(key) && stale_objects_.contains(key)) {
      damages["stale"] = stale_objects_.at(key).view();
    }
    return damages;
  }

  void ApplyDamage(const std::string& key, const std::optional<std::string>& bytes) {
    ReplaceAllObjects(intact_objects_);
    bytes ? store_->PutObject(key, *bytes) : store_->DeleteObject(key);
  }

  // Returns whether every read succeeded.
  bool CheckReads(Engine& engine, bool may_fail) {
    const Result<std::string> rows = RunJoin(engine);
    const Result<std::string> labelled_rows = RunJoin(engine, kName, kLabel);
    const Result<uint64_t> page_hash = HashPages(engine);
    ExpectValueOrDamageError(rows, expected_rows_, may_fail);
    ExpectValueOrDamageError(labelled_rows, expected_labelled_rows_, may_fail);
    ExpectValueOrDamageError(page_hash, expected_page_hash_, may_fail);
    return rows.ok() && labelled_rows.ok() && page_hash.ok();
  }

  // Work on a damaged database must neither copy the damage nor delete anything, so that putting
  // the object back repairs the database.
  void CheckWritesThenRepair(const std::string& key) {
    const Status write_status = RunRequest(*StartProcess(), kName, {kSmallWriteSql}).status();
    const Status compaction_status = CompactDatabase(*StartProcess(), kName);
    runtime_.AdvanceWallTime(2 * RetentionOptions().reader_grace_period);
    const Status cleanup_status = CollectGarbage(*StartProcess(), kName, false).status();
    if (IsHintKey(key)) {
      EXPECT_OK(write_status);
      EXPECT_OK(compaction_status);
      EXPECT_OK(cleanup_status);
    } else {
      store_->PutObject(key, std::string(intact_objects_.at(key).view()));
    }
    const std::unique_ptr<Engine> engine = StartProcess();
    ExpectValueOrDamageError(HashPages(*engine),
                             write_status.ok() ? expected_written_page_hash_ : expected_page_hash_,
                             false);
    ExpectValueOrDamageError(RunJoin(*engine, kName, kLabel), expected_labelled_rows_, false);
  }

  StoredObjects intact_objects_;
  StoredObjects stale_objects_;
  std::string expected_rows_;
  std::string expected_labelled_rows_;
  uint64_t expected_page_hash_ = 0;
  uint64_t expected_written_page_hash_ = 0;
};

TEST_F(DamageTest, EachObjectOfSmallDatabase) {
  CreateDatabases(kSmallOrderCount);
  int failed_read_count = 0;
  for (const std::string& key : store_->ListKeys(GetDatabasePrefix(kName))) {
    for (const auto& [description, bytes] : ListObjectDamages(key, 4, 3)) {
      SCOPED_TRACE(fmt::format("{}: {}", key, description));
      ApplyDamage(key, bytes);
      if (!CheckReads(*StartProcess(), !IsHintKey(key))) {
        ++failed_read_count;
        const Result<VerifyReport> report = VerifyDatabase(*StartProcess(), kName);
        EXPECT_TRUE(!report.ok() || !report->problems.empty());
      }
      CheckWritesThenRepair(key);
      ASSERT_FALSE(HasFailure());
    }
  }
  EXPECT_GT(failed_read_count, 30);
}

TEST_F(DamageTest, EachHintOfLargeDatabase) {
  CreateDatabases(kLargeOrderCount, 16 * kMiB);
  ASSERT_THAT(store_->ListKeys(GetSectionKey(kName, "")), testing::Not(testing::IsEmpty()));
  std::vector<std::string> keys = store_->ListKeys(GetDatabasePrefix(kName));
  std::ranges::copy(store_->ListKeys("fleet/"), std::back_inserter(keys));
  for (const std::string& key : keys) {
    if (!IsHintKey(key)) continue;
    for (const auto& [description, bytes] : ListObjectDamages(key, 2, 2)) {
      SCOPED_TRACE(fmt::format("{}: {}", key, description));
      ApplyDamage(key, bytes);
      const std::unique_ptr<Engine> engine = StartProcess({.loads_fleet_state = true});
      ExpectValueOrDamageError(RunJoin(*engine), expected_rows_, false);
      // A compaction reads the old sections.
      if (description == "stale" || description == "first half") CheckWritesThenRepair(key);
      ASSERT_FALSE(HasFailure());
    }
  }
}

TEST_F(DamageTest, EachCacheFile) {
  CreateDatabases(kSmallOrderCount);
  const EngineOptions options{.cache = {.disk_directory = directory_.GetPath("cache")}};
  const auto fill_cache = [&] {
    std::filesystem::remove_all(options.cache.disk_directory);
    std::unique_ptr<Engine> engine = StartProcess(options);
    CheckReads(*engine, false);
    runtime_.SleepFor(std::chrono::seconds(1));
    EXPECT_OK(engine->DropCaches(true));
    return engine;
  };
  fill_cache();
  const std::vector<std::filesystem::path> paths(
      std::filesystem::directory_iterator(options.cache.disk_directory), {});
  ASSERT_GE(paths.size(), 2);
  for (const std::filesystem::path& path : paths) {
    fill_cache();
    Damages damages = ListDamages(ReadTestFile(path), 8);
    for (const auto& other_path : paths) damages[other_path] = ReadTestFile(other_path);
    for (const auto& [description, bytes] : damages) {
      SCOPED_TRACE(fmt::format("{}: {}", path.string(), description));
      for (const bool is_restarted : {false, true}) {
        std::unique_ptr<Engine> engine = fill_cache();
        if (is_restarted) engine.reset();
        bytes ? WriteTestFile(path, *bytes) : void(std::filesystem::remove(path));
        if (is_restarted) engine = StartProcess(options);
        CheckReads(*engine, false);
      }
      ASSERT_FALSE(HasFailure());
    }
  }
}

TEST_F(DamageTest, CacheOfOlderVersionOrOfAnotherStore) {
  const EngineOptions options{.cache = {.disk_directory = directory_.GetPath("cache")}};
  const auto compare_with_empty_cache = [&] {
    const std::unique_ptr<Engine> engine = StartProcess(options);
    EXPECT_EQ(GetValueOrThrow(RunJoin(*engine)), GetValueOrThrow(RunJoin(*StartProcess())));
    EXPECT_EQ(GetValueOrThrow(HashPages(*engine)), GetValueOrThrow(HashPages(*StartProcess())));
    runtime_.SleepFor(std::chrono::seconds(1));
  };
  for (int store_index = 0; store_index < 2; ++store_index) {
    ReplaceAllObjects({});
    std::filesystem::remove(directory_.GetPath("tenant.db"));
    CreateAgedDatabase(kName, kSmallOrderCount);
    compare_with_empty_cache();
    AgeDatabase(kName);
    compare_with_empty_cache();
    ASSERT_OK(RestoreDatabase(*StartProcess(), kName, kLabel));
    compare_with_empty_cache();
  }
}

TEST_F(DamageTest, RunningProcessDoesNotGoBackToStaleManifest) {
  CreateDatabases(kSmallOrderCount);
  const std::unique_ptr<Engine> engine = StartProcess();
  CheckReads(*engine, false);
  const std::string key = GetManifestKey(kName);
  ApplyDamage(key, std::string(stale_objects_.at(key).view()));
  const Result<std::string> rows = RunJoin(*engine);
  if (rows.ok()) {
    EXPECT_EQ(*rows, expected_rows_);
  }
}

}  // namespace
}  // namespace coldpage
