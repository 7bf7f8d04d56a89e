#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <numeric>
#include <random>
#include <set>
#include <thread>

#include "format/keys.h"
#include "snapshot/hydrated_blocks.h"
#include "snapshot/hydration_policy.h"
#include "snapshot/striped_read.h"
#include "snapshot/tiered_cache.h"
#include "tests/support/assertions.h"
#include "tests/support/packed_database.h"
#include "tests/support/test_files.h"
#include "util/cancellation.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr uint32_t kPageSize = 4096;

class SnapshotTest : public testing::Test {
 protected:
  void SetUp() override {
    const std::string path = directory_.GetPath("source.db");
    RunSqlOnFile(
        path,
        "CREATE TABLE items(body TEXT); WITH RECURSIVE numbers(value) AS (SELECT 1 UNION ALL "
        "SELECT value + 1 FROM numbers LIMIT 4000) INSERT INTO items SELECT hex(randomblob(400)) "
        "FROM numbers");
    file_ = ReadTestFile(path);
    database_.ImportFile(path);
  }

  // Starts a process with empty memory, runs round 1, and resets the store's counters before it.
  std::shared_ptr<Snapshot> Wake(const CacheOptions& cache_options = {},
                                 SnapshotLoaderOptions options = {}) {
    loader_ = SnapshotLoader::Create(
        database_.GetName(), database_.GetScheduler(),
        cache_ = GetValueOrThrow(TieredCache::Open(GetSystemRuntime(), cache_options)),
        std::move(options));
    return WakeAgain();
  }

  std::shared_ptr<Snapshot> WakeAgain() {
    store_.ResetCounters();
    loader_->StartColdLoad({}, {}, [](const std::optional<Content>&) {});
    return GetValueOrThrow(loader_->LoadSnapshot(database_.GetContent(), {}));
  }

  void ExpectPage(Snapshot& snapshot, PageNumber page_number) {
    EXPECT_EQ(GetValueOrThrow(snapshot.ReadPage(page_number, {})).view(),
              file_.substr((page_number - 1) * kPageSize, kPageSize));
  }

  // Returns a snapshot of a second database in the same caches.
  std::shared_ptr<Snapshot> LoadOtherSnapshot() {
    for (const ObjectRef& object : database_.GetContent().objects()) {
      const Bytes bytes =
          store_.GetObject(GetObjectKey(database_.GetName(), object.name())).value_or(Bytes());
      store_.PutObject(GetObjectKey("other", object.name()), std::string(bytes.view()));
    }
    return GetValueOrThrow(SnapshotLoader::Create("other", database_.GetScheduler(), cache_, {})
                               ->LoadSnapshot(database_.GetContent(), {}));
  }

  static FetchContext MakeScopedContext() {
    return {.priority = Priority::kLarge, .scope = std::make_shared<FetchScope>()};
  }

  static Future<Status> FetchAllPages(Snapshot& snapshot,
                                      const FetchContext& context = {Priority::kLarge}) {
    std::vector<PageNumber> pages(snapshot.GetPageCount());
    std::iota(pages.begin(), pages.end(), 1);
    return snapshot.FetchPages(pages, context);
  }

  std::string GetFrameKey(Snapshot& snapshot, PageNumber page_number) {
    const FrameLocation location =
        GetValueOrThrow(snapshot.GetView().FindFrame(page_number)).value_or(FrameLocation());
    for (const ObjectRef& object : snapshot.GetContent().objects()) {
      if (object.identity() == location.object_identity)
        return GetObjectKey(database_.GetName(), object.name());
    }
    return "";
  }

  TemporaryDirectory directory_;
  PackedDatabase database_;
  MemoryStore& store_ = database_.GetStore();
  std::string file_;
  std::shared_ptr<TieredCache> cache_;
  std::shared_ptr<SnapshotLoader> loader_;
};

TEST_F(SnapshotTest, BootHintMakesTheSchemaResidentWithOneRequest) {
  const auto snapshot = Wake();
  EXPECT_FALSE(snapshot->FindResidentPage(1).empty());
  EXPECT_TRUE(snapshot->FindResidentPage(100).empty());
  EXPECT_EQ(store_.GetCounters().request_count, 1);
}

TEST_F(SnapshotTest, MissingOrDamagedBootHintCostsOneRequestAndIsRepaired) {
  const std::string key = GetBootHintKey(database_.GetName());
  const std::string hint(store_.GetObject(key).value_or(Bytes()).view());
  std::string damaged_segment = hint;
  damaged_segment.back() ^= 1;
  for (const std::string& replacement :
       {std::string(), hint.substr(0, hint.size() / 2), damaged_segment}) {
    store_.PutObject(key, replacement);
    if (replacement.empty()) store_.DeleteObject(key);
    const auto snapshot = Wake();
    EXPECT_EQ(store_.GetCounters().request_count, 2);
    ExpectPage(*snapshot, 100);
    ASSERT_OK(loader_->StoreBootHint(*snapshot));
    Wake();
    EXPECT_EQ(store_.GetCounters().request_count, 1);
  }
}

TEST_F(SnapshotTest, ConcurrentMissesShareOneRequest) {
  const auto snapshot = Wake();
  store_.ResetCounters();
  const std::vector<PageNumber> pages = {100, 101, 102, 110};
  store_.SetFaultHook([](const StoreRequest&) { return StoreFault::HoldReply(); });
  const Future<Status> first = snapshot->FetchPages(pages, {});
  const Future<Status> second = snapshot->FetchPages(pages, {});
  EXPECT_TRUE(snapshot->IsPageRequested(110));
  ASSERT_TRUE(store_.WaitForHeldRequests(1));
  EXPECT_FALSE(second.IsReady());
  store_.ReleaseHeldRequests();
  for (const PageNumber page_number : pages) ExpectPage(*snapshot, page_number);
  EXPECT_OK(first.WaitForValue());
  EXPECT_OK(second.WaitForValue());
  EXPECT_EQ(store_.GetCounters().request_count, 1);
}

TEST_F(SnapshotTest, WideRoundSendsEstimatedRequestsAndFetchesOnlyDamagedFrameAgain) {
  const auto snapshot = Wake();
  std::vector<PageNumber> pages(snapshot->GetPageCount());
  std::iota(pages.rbegin(), pages.rend(), 1);
  const FetchSize size = snapshot->EstimateFetchSize(pages);
  store_.ResetCounters();
  store_.SetFaultHook([count = 0](const StoreRequest&) mutable {
    return count++ == 0 ? StoreFault::DamageBody(50) : StoreFault();
  });
  FetchAllPages(*snapshot);
  EXPECT_TRUE(ReadAllPages(snapshot).substr(kPageSize) == file_.substr(kPageSize));
  EXPECT_EQ(store_.GetCounters().request_count, size.request_count + 1);
}

TEST_F(SnapshotTest, ScanCachesAndDecodesFramesByExtent) {
  const auto snapshot = Wake({.hydrates = false});
  ASSERT_OK(FetchAllPages(*snapshot).WaitForValue());
  store_.ResetCounters();
  for (PageNumber page_number = 1; page_number <= snapshot->GetPageCount(); ++page_number) {
    ExpectPage(*snapshot, page_number);
  }
  EXPECT_EQ(store_.GetCounters().request_count, 0);
  std::set<std::shared_ptr<const void>> extents;
  size_t page_count = 0;
  for (PageNumber page_number = 1; page_number <= snapshot->GetPageCount(); ++page_number) {
    const auto location = GetValueOrThrow(snapshot->GetView().FindFrame(page_number));
    if (!location) continue;
    ++page_count;
    extents.insert(
        cache_->GetMemory().Find<void>({ComputeChecksum(database_.GetName()), EntryKind::kFrame,
                                        location->object_identity, location->offset}));
  }
  EXPECT_FALSE(extents.contains(nullptr));
  EXPECT_LT(extents.size(), page_count / 20);
}

TEST_F(SnapshotTest, RandomReadsOfExtentsSurviveEvictions) {
  const auto snapshot = Wake({.memory_bytes = 3 * kMiB, .hydrates = false});
  ASSERT_OK(FetchAllPages(*snapshot).WaitForValue());
  std::vector<std::jthread> readers;
  for (unsigned seed = 0; seed < 4; ++seed) {
    readers.emplace_back([&, seed] {
      std::minstd_rand random(seed + 1);
      PageNumber index = 0;
      for (int count = 0; count < 3000; ++count) {
        index = (random() % 8 == 0 ? random() : index + 1) % snapshot->GetPageCount();
        ExpectPage(*snapshot, index + 1);
        if (count % 500 == 0) cache_->GetMemory().EvictBytes(kMiB);
      }
    });
  }
}

bool WaitUntil(const std::function<bool()>& is_true) {
  Runtime& runtime = GetSystemRuntime();
  const TimePoint deadline = runtime.GetTime() + std::chrono::seconds(30);
  while (!is_true() && runtime.GetTime() < deadline) runtime.SleepFor(std::chrono::milliseconds(1));
  return is_true();
}

TEST_F(SnapshotTest, WorkersDecodeScatteredHydratedPages) {
  if (GetSystemRuntime().GetIdleCpuCount() == 0) GTEST_SKIP() << "a worker needs a second CPU";
  const auto snapshot = Wake();
  snapshot->StartHydration(false);
  const uint64_t frame_bytes = GetObjectFrameBytes(snapshot->GetContent().objects(0));
  ASSERT_TRUE(WaitUntil([&] { return cache_->GetStats().hydrated_bytes == frame_bytes; }));
  store_.ResetCounters();
  const uint64_t start_bytes = cache_->GetStats().memory_bytes;
  std::vector<PageNumber> page_numbers;
  for (PageNumber number = 20; number < 780; number += 12) page_numbers.push_back(number);
  snapshot->DecodePages(page_numbers);
  EXPECT_TRUE(WaitUntil([&] {
    return cache_->GetStats().memory_bytes > start_bytes + 2 * page_numbers.size() * kPageSize;
  }));
  for (const PageNumber page_number : page_numbers) ExpectPage(*snapshot, page_number);
  EXPECT_GT(snapshot->GetScatteredDecodeCount(), 0U);
  EXPECT_EQ(store_.GetCounters().request_count, 0);
}

TEST_F(SnapshotTest, WorkersDecodeHydratedFramesAheadOfAScanUpToADamagedOne) {
  if (GetSystemRuntime().GetIdleCpuCount() == 0) GTEST_SKIP() << "a worker needs a second CPU";
  const auto snapshot = Wake();
  const FrameLocation damaged =
      GetValueOrThrow(snapshot->GetView().FindFrame(400)).value_or(FrameLocation());
  const std::string key = GetFrameKey(*snapshot, 400);
  std::string object(store_.GetObject(key).value_or(Bytes()).view());
  object[damaged.offset + 50] ^= 1;
  store_.PutObject(key, object);
  snapshot->StartHydration(false);
  const uint64_t frame_bytes = GetObjectFrameBytes(snapshot->GetContent().objects(0));
  ASSERT_TRUE(WaitUntil([&] { return cache_->GetStats().hydrated_bytes == frame_bytes; }));
  object[damaged.offset + 50] ^= 1;
  store_.PutObject(key, object);
  store_.ResetCounters();

  const uint64_t start_bytes = cache_->GetStats().memory_bytes;
  for (PageNumber page_number = 3; page_number < 103; ++page_number) {
    ExpectPage(*snapshot, page_number);
  }
  EXPECT_TRUE(WaitUntil(
      [&] { return cache_->GetStats().memory_bytes > start_bytes + uint64_t{200} * kPageSize; }));
  EXPECT_EQ(store_.GetCounters().request_count, 0);
  for (PageNumber page_number = 103; page_number <= snapshot->GetPageCount(); ++page_number) {
    ExpectPage(*snapshot, page_number);
  }
  EXPECT_GT(store_.GetCounters().request_count, 0);
}

// The frames of one database take more than half of it.
constexpr uint64_t kSmallCacheBytes = 3 * kMiB;

TEST_F(SnapshotTest, WideRoundWaitsForMemoryAndEvictsNoUnreadFrame) {
  const auto snapshot = Wake({.memory_bytes = kSmallCacheBytes});
  const auto other_snapshot = LoadOtherSnapshot();
  const FetchContext context = MakeScopedContext();
  const FetchContext other_context = MakeScopedContext();
  ASSERT_OK(FetchAllPages(*snapshot, context).WaitForValue());
  const uint64_t frame_count = cache_->GetStats().miss_count;
  store_.ResetCounters();
  FetchAllPages(*other_snapshot, other_context);
  EXPECT_EQ(store_.GetCounters().request_count, 0);
  for (PageNumber page_number = 2; page_number <= snapshot->GetPageCount(); ++page_number) {
    ASSERT_FALSE(snapshot->FindResidentPage(page_number).empty());
  }
  for (PageNumber page_number = 2; page_number <= snapshot->GetPageCount(); ++page_number) {
    ASSERT_OK(other_snapshot->ReadPage(page_number, other_context).status());
  }
  EXPECT_EQ(cache_->GetStats().miss_count, 2 * frame_count);
}

TEST_F(SnapshotTest, WideRoundKeepsItsDecodedFramesUntilTheyAreReadOrItsScopeEnds) {
  if (GetSystemRuntime().GetIdleCpuCount() == 0) GTEST_SKIP() << "a worker needs a second CPU";
  constexpr uint64_t kCacheBytes = 48 * kMiB;
  const auto snapshot = Wake({.memory_bytes = kCacheBytes, .hydrates = false});
  // A full cache has a decode window of a fifth of the database.
  for (uint64_t position = 0; position < kCacheBytes / kMiB * 32; ++position) {
    cache_->GetMemory().Insert({.position = position}, nullptr, 32 * kKiB, RetentionClass::kData);
  }
  const ReservationQueue& decode_memory = cache_->GetDecodeMemory();
  const uint64_t capacity_bytes = decode_memory.GetAvailableBytes(false);
  const auto get_reserved_bytes = [&] {
    return capacity_bytes - decode_memory.GetAvailableBytes(false);
  };
  const FetchContext context = MakeScopedContext();
  ASSERT_OK(FetchAllPages(*snapshot, context).WaitForValue());
  ExpectPage(*snapshot, 3);
  ASSERT_TRUE(WaitUntil([&] { return get_reserved_bytes() > file_.size() * 2 / 3; }));

  for (PageNumber number = 1; number < snapshot->GetPageCount() / 2; ++number) {
    ExpectPage(*snapshot, number);
  }
  EXPECT_LT(get_reserved_bytes(), file_.size() * 2 / 3);
  EXPECT_GT(get_reserved_bytes(), 0U);
  context.scope->End(false);
  EXPECT_EQ(get_reserved_bytes(), 0U);
  store_.ResetCounters();
  ExpectPage(*snapshot, snapshot->GetPageCount() - 1);
  EXPECT_EQ(store_.GetCounters().request_count, 0);
}

TEST_F(SnapshotTest, UnreadFramesOfAnIdleScopeYieldToAWaitingRound) {
  const auto snapshot = Wake({.memory_bytes = kSmallCacheBytes});
  const auto other_snapshot = LoadOtherSnapshot();
  const FetchContext idle_context = MakeScopedContext();
  const FetchContext context = MakeScopedContext();
  ASSERT_OK(FetchAllPages(*other_snapshot, idle_context).WaitForValue());
  FetchAllPages(*snapshot, context);
  EXPECT_OK(snapshot->ReadPage(100, context).status());
}

TEST_F(SnapshotTest, WaitingRoundDelaysNoLookupAndIsNeverSentAfterItsScopeEnds) {
  const auto snapshot = Wake({.memory_bytes = kSmallCacheBytes});
  const auto other_snapshot = LoadOtherSnapshot();
  const FetchContext other_context = MakeScopedContext();
  const FetchContext context = MakeScopedContext();
  ASSERT_OK(FetchAllPages(*other_snapshot, other_context).WaitForValue());
  store_.ResetCounters();
  FetchAllPages(*snapshot, context);
  EXPECT_OK(
      snapshot->ReadPage(100, MakeScopedContext().Derive(Priority::kInteractive, "")).status());
  const uint64_t lookup_request_count = store_.GetCounters().request_count;
  const CancellationCheck is_cancelled = [] { return true; };
  const CancellationScope cancellation_scope(&is_cancelled);
  EXPECT_EQ(snapshot->ReadPage(200, context).status().code(), StatusCode::kCancelled);
  context.scope->End(/*is_cancelled=*/true);
  other_context.scope->End(/*is_cancelled=*/false);
  EXPECT_FALSE(snapshot->IsPageRequested(200));
  EXPECT_EQ(store_.GetCounters().request_count, lookup_request_count);
}

TEST_F(SnapshotTest, SharedFetchIsCancelledWithItsLastScope) {
  const auto snapshot = Wake();
  const FetchContext first_context = MakeScopedContext();
  const FetchContext second_context = MakeScopedContext();
  store_.SetFaultHook([](const StoreRequest&) { return StoreFault::HoldReply(); });
  FetchAllPages(*snapshot, first_context);
  const Future<Status> round = FetchAllPages(*snapshot, second_context);
  first_context.scope->End(/*is_cancelled=*/true);
  EXPECT_TRUE(snapshot->IsPageRequested(100));
  second_context.scope->End(/*is_cancelled=*/true);
  EXPECT_EQ(round.WaitForValue().code(), StatusCode::kCancelled);
  EXPECT_EQ(database_.GetScheduler().GetStats().in_flight_count, 0);
}

TEST_F(SnapshotTest, WideRoundEndsAfterItsDatabaseIsClosed) {
  const Future<Status> round = FetchAllPages(*Wake());
  loader_.reset();
  cache_.reset();
  EXPECT_OK(round.WaitForValue());
}

TEST_F(SnapshotTest, ReadsEveryPageThroughACacheSmallerThanAFrame) {
  EXPECT_EQ(ReadAllPages(Wake({.memory_bytes = kKiB})).substr(kPageSize), file_.substr(kPageSize));
}

TEST_F(SnapshotTest, DecodedFramesDoNotEvictStoredOnes) {
  // Hexadecimal text compresses to about half, so only the stored frames fit.
  const auto snapshot = Wake({.memory_bytes = file_.size() * 3 / 4});
  ReadAllPages(snapshot);
  store_.ResetCounters();
  for (PageNumber page_number = 2; page_number <= snapshot->GetPageCount(); ++page_number)
    ExpectPage(*snapshot, page_number);
  EXPECT_EQ(store_.GetCounters().request_count, 0);
}

TEST_F(SnapshotTest, DamagedReplyIsFetchedAgainAndDamagedObjectIsAnError) {
  const auto snapshot = Wake();
  store_.SetFaultHook([count = 0](const StoreRequest&) mutable {
    return count++ == 0 ? StoreFault::DamageBody(50) : StoreFault();
  });
  ExpectPage(*snapshot, 100);
  store_.SetFaultHook([](const StoreRequest&) { return StoreFault::DamageBody(50); });
  EXPECT_STATUS(snapshot->ReadPage(300, {}), kCorrupt);
  store_.SetFaultHook(nullptr);
  store_.PutObject(GetFrameKey(*snapshot, 500), "truncated");
  EXPECT_STATUS(snapshot->ReadPage(500, {}), kCorrupt);
}

TEST_F(SnapshotTest, MissingObjectIsExpiredOnlyIfNoLongerReferenced) {
  bool is_referenced = true;
  const auto snapshot =
      Wake({}, {.is_object_referenced = [&](const ObjectName&) { return is_referenced; }});
  store_.DeleteObject(GetFrameKey(*snapshot, 100));
  EXPECT_STATUS(snapshot->ReadPage(100, {}), kCorrupt);
  is_referenced = false;
  EXPECT_STATUS(snapshot->ReadPage(100, {}), kSnapshotExpired);
}

TEST_F(SnapshotTest, LearnedFramesArriveInRoundOneAndAreStoredOnlyWhenChanged) {
  for (const uint64_t expected_put_count : {1, 0}) {
    const auto snapshot = Wake();
    ExpectPage(*snapshot, 100);
    ExpectPage(*snapshot, 700);
    EXPECT_EQ(store_.GetCounters().get_count, expected_put_count == 1 ? 3 : 1);
    ASSERT_OK(loader_->StoreBootHint(*snapshot));
    EXPECT_EQ(store_.GetCounters().put_count, expected_put_count);
  }
}

TEST_F(SnapshotTest, DoesNotLearnALargePartOfTheDatabase) {
  const auto snapshot = Wake();
  for (PageNumber page_number = 2; page_number < snapshot->GetPageCount() / 4; ++page_number)
    ExpectPage(*snapshot, page_number);
  ASSERT_OK(loader_->StoreBootHint(*snapshot));
  EXPECT_EQ(store_.GetCounters().put_count, 0);
}

TEST_F(SnapshotTest, ReaderDoesNotReplaceTheHintOfANewerVersion) {
  const auto old_snapshot = Wake();
  ExpectPage(*old_snapshot, 100);
  database_.Rewrite(RewriteKind::kCompaction);
  const std::string key = GetBootHintKey(database_.GetName());
  const Bytes newer_hint = store_.GetObject(key).value_or(Bytes());
  ASSERT_OK(loader_->StoreBootHint(*old_snapshot));
  EXPECT_EQ(store_.GetObject(key).value_or(Bytes()).view(), newer_hint.view());
}

TEST_F(SnapshotTest, FrameIsFetchedIfItsCachedBlockIsTruncated) {
  const auto snapshot = Wake({.disk_directory = directory_.GetPath("cache")});
  const FrameLocation location =
      GetValueOrThrow(snapshot->GetView().FindFrame(100)).value_or(FrameLocation());
  for (uint64_t index = 0; index * kHydrationBlockBytes < location.offset + location.length;
       ++index) {
    const CacheKey key{ComputeChecksum(database_.GetName()), EntryKind::kObjectBlock,
                       location.object_identity, index};
    cache_->WriteOnDisk({{key, Bytes(std::string("x"))}});
    ASSERT_TRUE(cache_->ContainsOnDisk(key));
  }
  ExpectPage(*snapshot, 100);
}

// Makes the writes of this process beyond `max_bytes` of a file fail.
class ScopedFileSizeLimit {
 public:
  explicit ScopedFileSizeLimit(rlim_t max_bytes) {
    EXPECT_EQ(getrlimit(RLIMIT_FSIZE, &previous_), 0);
    const rlimit limit{std::min(max_bytes, previous_.rlim_cur), previous_.rlim_max};
    EXPECT_NE(std::signal(SIGXFSZ, SIG_IGN), SIG_ERR);
    EXPECT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
  }
  ScopedFileSizeLimit(const ScopedFileSizeLimit&) = delete;
  ScopedFileSizeLimit& operator=(const ScopedFileSizeLimit&) = delete;
  ~ScopedFileSizeLimit() { EXPECT_EQ(setrlimit(RLIMIT_FSIZE, &previous_), 0); }

 private:
  rlimit previous_{};
};

TEST_F(SnapshotTest, BlocksAreFetchedOnceAndServeEveryPage) {
  std::vector<ObjectRange> blocks;
  for (const ObjectRef& object : database_.GetContent().objects()) {
    const uint64_t end_offset = GetObjectFrameBytes(object);
    for (uint64_t offset = 0; offset < end_offset; offset += kHydrationBlockBytes) {
      blocks.push_back(
          {object.identity(), {offset, std::min(kHydrationBlockBytes, end_offset - offset)}});
    }
  }
  const std::string full_directory = directory_.GetPath("full");
  for (const std::string& disk_directory :
       {std::string(), directory_.GetPath("cache"), full_directory}) {
    const auto snapshot = Wake({.disk_directory = disk_directory, .hydrates = false});
    const ScopedFileSizeLimit limit(disk_directory == full_directory ? 0 : RLIM_INFINITY);
    const FetchContext context = MakeScopedContext();
    store_.ResetCounters();
    snapshot->FetchBlocks(blocks, context);
    snapshot->FetchBlocks(blocks, context);
    EXPECT_TRUE(snapshot->IsPageRequested(100));
    for (PageNumber page_number = 1; page_number <= snapshot->GetPageCount(); ++page_number) {
      EXPECT_EQ(GetValueOrThrow(snapshot->ReadPage(page_number, context)).view(),
                file_.substr((page_number - 1) * kPageSize, kPageSize));
    }
    snapshot->FetchBlocks(blocks, context);
    EXPECT_EQ(store_.GetCounters().request_count, 1);
  }
}

TEST_F(SnapshotTest, DiskCacheSuppliesContentBeforeAnyReply) {
  ExpectPage(*Wake({.disk_directory = directory_.GetPath("cache")}), 100);
  cache_->ClearMemory();
  store_.SetFaultHook([](const StoreRequest&) { return StoreFault::HoldReply(); });
  std::optional<Content> cached_content;
  loader_->StartColdLoad(
      {}, {}, [&](std::optional<Content> content) { cached_content = std::move(content); });
  ASSERT_TRUE(cached_content.has_value());
  ExpectPage(*GetValueOrThrow(loader_->LoadSnapshot(cached_content.value_or(Content()), {})), 100);
  ASSERT_TRUE(store_.WaitForHeldRequests(1));
  store_.ReleaseHeldRequests();
}

TEST_F(SnapshotTest, StripedReadReturnsTheWholeObjectForAnySizeEstimate) {
  store_.PutObject("object", file_);
  for (const uint64_t expected_bytes : {uint64_t{0}, 2 * kMiB, uint64_t{file_.size()}, 20 * kMiB}) {
    store_.ResetCounters();
    const Future<Result<Bytes>> reply(GetSystemRuntime());
    StartStripedRead(database_.GetScheduler(), {.key = "object", .expected_bytes = expected_bytes},
                     {}, [reply](Result<Bytes> bytes) { reply.SetValue(std::move(bytes)); });
    EXPECT_TRUE(GetValueOrThrow(reply.WaitForValue()).view() == file_);
    EXPECT_EQ(store_.GetCounters().request_count, GetStripeCount(expected_bytes));
  }
}

}  // namespace
}  // namespace coldpage
