// Databases whose boot segment has parts: what a cold process requests, and what it reads if the
// hints are missing, stale or damaged.

#include "db/lifecycle/deletion.h"
#include "snapshot/boot_part_hints.h"
#include "snapshot/cached_snapshot.h"
#include "snapshot/copied_blocks.h"
#include "snapshot/section_bundle.h"
#include "tests/support/engine_fixture.h"
#include "tests/support/test_files.h"
#include "util/checksummed_payload.h"

namespace coldpage {
namespace {

constexpr int kTableCount = 40;

class BootPartsTest : public EngineFixture {
 protected:
  BootPartsTest() { ImportTables(kTableCount); }

  // The keys do not compress, so each table has a join index section of several kilobytes.
  void ImportTables(int table_count, std::string sql = "") {
    for (int index = 0; index < table_count; ++index) {
      sql += fmt::format(
          "CREATE TABLE t{0}(id INTEGER PRIMARY KEY, code UNIQUE, body);"
          "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 900) "
          "INSERT INTO t{0} SELECT n, (n * {1} % 2147483647) * (n * 40503 % 65521) + n, "
          "zeroblob(200) FROM series;",
          index, 2654435761 + 7919 * (index + table_count));
    }
    sql += "CREATE VIRTUAL TABLE words USING fts5(body)";
    const std::string path = directory_.GetPath(fmt::format("file-{}", ++import_count_));
    RunSqlOnFile(path, sql);
    file_ = ReadTestFile(path);
    EXPECT_OK(ImportDatabase(*tool_->engine, path, kTenant, {.should_overwrite = true}));
  }

  static std::shared_ptr<Snapshot> BeginRead(const TestProcess& process, ColdStartHint hint = {},
                                             const std::string& name = kTenant) {
    return GetValueOrThrow(
               process.Open(name)->BeginRead({.get_cold_start_hint = [&] { return hint; }}))
        .snapshot;
  }

  // Reads page by page in a new process, as SQLite does for a statement without a plan. Page 1 has
  // the header fields that an import sets.
  void ExpectFileContent(const ColdStartHint& hint = {}, const std::string& name = kTenant) {
    const auto snapshot = BeginRead(StartProcess(), hint, name);
    const size_t page_size = snapshot->GetPageSize();
    ASSERT_EQ(snapshot->GetPageCount() * page_size, file_.size());
    for (PageNumber page_number = snapshot->GetPageCount(); page_number > 1; --page_number) {
      ASSERT_EQ(GetValueOrThrow(snapshot->ReadPage(page_number, {})).view(),
                std::string_view(file_).substr((page_number - 1) * page_size, page_size))
          << "page_number=" << page_number;
    }
  }

  static TableBucketSet GetBuckets(const std::string& table_name) {
    return TableBucketSet().set(GetTableBucket(ComputeNameId(table_name)));
  }
  static std::string GetPartName(const std::string& table_name) {
    return GetBootPartName(kFewBootPartCount,
                           GetTableBucket(ComputeNameId(table_name)) % kFewBootPartCount);
  }
  static ColdStartHint MakeHint(const std::string& table_name) {
    return {.sections = {{GetPartName(table_name), 16 * kKiB}},
            .boot_part_count = kFewBootPartCount};
  }

  // Returns the rounds that a new process needs for the manifest and the part of one table.
  int64_t CountRoundsUntilPartArrives(const ColdStartHint& hint, const std::string& table_name,
                                      const std::string& name = kTenant) {
    const TestProcess& process = StartProcess();
    const TimePoint start_time = runtime_.GetTime();
    EXPECT_OK(BeginRead(process, hint, name)->LoadTableParts(GetBuckets(table_name), {}));
    return (runtime_.GetTime() - start_time) / kStoreDelay;
  }

  const TemporaryDirectory directory_;
  int import_count_ = 0;
  std::string file_;
};

TEST_F(BootPartsTest, PredictedPartArrivesInRound1WithAFractionOfTheBytes) {
  const TestProcess& process = StartProcess();
  const auto snapshot = BeginRead(process, MakeHint("t7"));
  ASSERT_OK(snapshot->LoadTableParts(GetBuckets("t7"), {}));
  EXPECT_EQ(process.CountRequests(StoreMethod::kGet, "/objects/"), 0);
  uint64_t part_bytes = 0;
  for (const SectionInfo& part : ListBootParts(snapshot->GetView())) part_bytes += part.size;
  EXPECT_LT(process.store->GetCounters().get_bytes, part_bytes / 5);
  EXPECT_EQ(CountRoundsUntilPartArrives(MakeHint("t7"), "t7"), 1);
}

TEST_F(BootPartsTest, UnpredictedPartTakesOneMoreRound) {
  ASSERT_NE(GetPartName("t7"), GetPartName("t8"));
  EXPECT_EQ(CountRoundsUntilPartArrives(MakeHint("t7"), "t8"), 2);
  ExpectFileContent(MakeHint("t7"));
}

TEST_F(BootPartsTest, BundleHasAllParts) {
  EXPECT_EQ(CountRoundsUntilPartArrives({.reads_section_bundle = true}, "t8"), 1);
  store_.PutObject(GetSectionKey(kTenant, kBundleSectionName), "damaged");
  EXPECT_EQ(CountRoundsUntilPartArrives({.reads_section_bundle = true}, "t8"), 2);
  ExpectFileContent({.reads_section_bundle = true});
}

TEST_F(BootPartsTest, PredictedPartComesFromTheBundleIfItsOwnKeyIsSlower) {
  ColdStartHint hint = MakeHint("t7");
  hint.copy_stripe_count = 1;
  const TestProcess& process = StartProcess();
  process.store->SetDelayFunction([](const StoreRequest& request) {
    return request.key.ends_with(GetPartName("t7")) ? 5 * kStoreDelay : kStoreDelay;
  });
  const TimePoint start_time = runtime_.GetTime();
  const auto snapshot = BeginRead(process, hint);
  ASSERT_OK(snapshot->LoadTableParts(GetBuckets("t7"), {}));
  EXPECT_EQ((runtime_.GetTime() - start_time) / kStoreDelay, 1);
  runtime_.SleepFor(5 * kStoreDelay);  // The reply from the part's key finds no request to finish.
  ASSERT_OK(snapshot->LoadBootParts({}));
  EXPECT_EQ(process.CountRequests(StoreMethod::kGet, "/objects/"), 0);

  store_.PutObject(GetSectionKey(kTenant, kBundleSectionName), "damaged");
  EXPECT_EQ(CountRoundsUntilPartArrives(hint, "t7"), 1);
}

TEST_F(BootPartsTest, PageOfAPredictedPartDoesNotWaitForTheBundle) {
  const auto reference = BeginRead(StartProcess(), MakeHint("t7"));
  runtime_.SleepFor(kStoreDelay);
  const auto list_located_pages = [&] {
    std::set<PageNumber> page_numbers;
    for (PageNumber page_number = 1; page_number <= reference->GetPageCount(); ++page_number) {
      if (reference->GetView().FindFrame(page_number).ok()) page_numbers.insert(page_number);
    }
    return page_numbers;
  };
  const std::set<PageNumber> core_pages = list_located_pages();
  ASSERT_OK(reference->LoadTableParts(GetBuckets("t7"), {}));
  std::set<PageNumber> part_pages = list_located_pages();
  std::erase_if(part_pages, [&](PageNumber number) { return core_pages.contains(number); });
  ASSERT_FALSE(part_pages.empty());

  ColdStartHint hint = MakeHint("t7");
  hint.copy_stripe_count = 1;
  const TestProcess& process = StartProcess();
  process.store->SetDelayFunction([](const StoreRequest& request) {
    if (request.key.ends_with(kBundleSectionName)) return 9 * kStoreDelay;
    return request.key.ends_with(GetPartName("t7")) ? 2 * kStoreDelay : kStoreDelay;
  });
  const TimePoint start_time = runtime_.GetTime();
  ASSERT_OK(BeginRead(process, hint)->ReadPage(*part_pages.begin(), {}));
  EXPECT_LE((runtime_.GetTime() - start_time) / kStoreDelay, 3);
  EXPECT_GT(process.CountRequests(StoreMethod::kGet, std::string(kBundleSectionName)), 0);
  runtime_.SleepFor(9 * kStoreDelay);
}

TEST_F(BootPartsTest, BundleForLaterStatementsHasNoDuplicates) {
  options_.fetch.max_copy_count = kMaxCopyCount;
  ColdStartHint hint = MakeHint("t7");
  hint.copy_stripe_count = 1;
  const TestProcess& process = StartProcess();
  BeginRead(process, hint);
  runtime_.SleepFor(2 * kStoreDelay);
  EXPECT_GT(process.CountRequests(StoreMethod::kGet, GetPartName("t7")), 1);
  EXPECT_EQ(process.CountRequests(StoreMethod::kGet, std::string(kBundleSectionName)), 1);
}

TEST_F(BootPartsTest, PartThatHasArrivedIsInstalledAndNotRequestedAgain) {
  const TestProcess& process = StartProcess();
  process.store->SetDelayFunction([](const StoreRequest& request) {
    return request.key.find("/sections/") != std::string::npos ? 2 * kStoreDelay : kStoreDelay;
  });
  ColdStartHint hint{.boot_part_count = kFewBootPartCount};
  for (size_t index = 0; index < kFewBootPartCount; ++index) {
    hint.sections.push_back({GetBootPartName(kFewBootPartCount, index), 16 * kKiB});
  }
  const auto snapshot = BeginRead(process, hint);
  runtime_.SleepFor(3 * kStoreDelay);
  const BootParts& parts = *snapshot->GetView().GetBootParts();
  ASSERT_TRUE(parts.ListMissingParts().any());
  process.store->ResetCounters();
  const std::shared_ptr<const DatabaseAccess> access(
      snapshot, &dynamic_cast<CachedSnapshot&>(*snapshot).GetAccess());
  std::make_shared<BootPartStore>(access, std::make_shared<SectionStore>(access))
      ->PrefetchParts(snapshot->GetView(), {});
  EXPECT_TRUE(parts.ListMissingParts().none());
  runtime_.SleepFor(2 * kStoreDelay);
  EXPECT_EQ(process.store->GetCounters().get_count, 0);
}

TEST_F(BootPartsTest, LookupFindsAPartThatIsInstalledAfterAnEarlierLookupOfItsPage) {
  const auto snapshot = BeginRead(StartProcess(), MakeHint("t7"));
  const ContentView& view = snapshot->GetView();
  const auto count_unlocated_pages = [&] {
    size_t count = 0;
    for (PageNumber page_number = 1; page_number <= snapshot->GetPageCount(); ++page_number) {
      count += IsMissingPartError(view.FindFrame(page_number).status());
    }
    return count;
  };
  ASSERT_OK(snapshot->LoadTableParts(GetBuckets("t7"), {}));
  EXPECT_GT(count_unlocated_pages(), 0);
  ASSERT_OK(snapshot->LoadBootParts({}));
  EXPECT_EQ(count_unlocated_pages(), 0);
  const size_t page_size = snapshot->GetPageSize();
  for (PageNumber page_number = 2; page_number <= snapshot->GetPageCount(); ++page_number) {
    ASSERT_EQ(GetValueOrThrow(snapshot->ReadPage(page_number, {})).view(),
              std::string_view(file_).substr((page_number - 1) * page_size, page_size));
  }
}

TEST_F(BootPartsTest, HydrationBesideAPartialCopyStartsWhenThePartsArrive) {
  ImportTables(kTableCount,
               "CREATE TABLE large AS WITH RECURSIVE series(n) AS "
               "(SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 10000) "
               "SELECT randomblob(4000) FROM series;");
  const Content content = GetManifest().content();
  ASSERT_TRUE(IsCopyPartial(content));
  ColdStartHint hint = MakeHint("t7");
  hint.copy_stripe_count = CountCopyStripes(content);
  const TestProcess& process = StartProcess();
  process.store->SetDelayFunction([](const StoreRequest& request) {
    return request.key.ends_with("/frames") ? kStoreDelay + 30ms : kStoreDelay;
  });
  BeginRead(process, hint)->StartHydration(false);  // The bundle was requested after the manifest.
  EXPECT_EQ(process.CountRequests(StoreMethod::kGet, "/objects/"), 0);
  runtime_.SleepFor(10ms);
  EXPECT_GT(process.CountRequests(StoreMethod::kGet, "/objects/"), 0);
  runtime_.SleepFor(2 * kStoreDelay);
  const auto byte_count = static_cast<double>(GetObjectBytes(content));
  EXPECT_NEAR(process.store->GetCounters().get_bytes, byte_count, 0.05 * byte_count);
}

TEST_F(BootPartsTest, StaleDamagedOrMissingHintTakesOneMoreRound) {
  const std::string key = GetSectionKey(kTenant, GetPartName("t7"));
  const std::string stale_part(store_.GetObject(key).value_or(Bytes()).view());
  ImportTables(kTableCount + 1);
  std::string damaged_part(store_.GetObject(key).value_or(Bytes()).view());
  ASSERT_FALSE(damaged_part.empty());
  ASSERT_NE(damaged_part, stale_part);
  damaged_part[damaged_part.size() / 2] ^= 1;
  for (const std::string& part : {stale_part, damaged_part, std::string()}) {
    part.empty() ? store_.DeleteObject(key) : store_.PutObject(key, part);
    EXPECT_EQ(CountRoundsUntilPartArrives(MakeHint("t7"), "t7"), 2);
    ExpectFileContent(MakeHint("t7"));
  }
}

TEST_F(BootPartsTest, UnreadablePartIsAnErrorAndNoHole) {
  const TestProcess& process = StartProcess();
  const auto snapshot = BeginRead(process);
  process.store->SetFaultHook([](const StoreRequest&) { return StoreFault::DamageBody(100); });
  EXPECT_EQ(snapshot->ReadPage(snapshot->GetPageCount(), {}).status().code(), StatusCode::kCorrupt);
  process.store->SetFaultHook(nullptr);
  EXPECT_EQ(GetValueOrThrow(snapshot->ReadPage(snapshot->GetPageCount(), {})).view(),
            std::string_view(file_).substr(file_.size() - snapshot->GetPageSize()));
}

TEST_F(BootPartsTest, ForkHasTheHintsOfItsParts) {
  ASSERT_OK(ForkDatabase(*StartProcess().engine, kTenant, "fork"));
  ASSERT_OK(DeleteDatabase(*tool_->engine, kTenant));
  EXPECT_EQ(CountRoundsUntilPartArrives(MakeHint("t7"), "t7", "fork"), 1);
  ExpectFileContent({}, "fork");
}

TEST_F(BootPartsTest, CleanupDeletesOnlyTheHintsOfPartsThatNoLongerExist) {
  const auto collect_garbage = [&] {
    runtime_.SleepFor(2 * options_.retention.reader_grace_period);
    ASSERT_OK(CollectGarbage(*StartProcess().engine, kTenant, false).status());
  };
  ASSERT_OK(CompactDatabase(*StartProcess().engine, kTenant));
  collect_garbage();
  EXPECT_EQ(CountRoundsUntilPartArrives(MakeHint("t7"), "t7"), 1);
  ExpectFileContent();

  ImportTables(1);
  collect_garbage();
  EXPECT_THAT(store_.ListKeys(GetSectionKey(kTenant, "boot.")), testing::IsEmpty());
  ExpectFileContent(MakeHint("t7"));
}

TEST_F(BootPartsTest, SizeClassReadsNoPart) {
  const TestProcess& process = StartProcess();
  EXPECT_EQ(GetSizeClass(*BeginRead(process, MakeHint("t7"))).boot_part_count, kFewBootPartCount);
  EXPECT_EQ(process.CountRequests(StoreMethod::kGet, "/objects/"), 0);
}

TEST_F(BootPartsTest, OnlyTheFirstUnpredictedPartTakesARound) {
  const auto snapshot = BeginRead(StartProcess(), MakeHint("t7"));
  ASSERT_OK(snapshot->LoadTableParts(GetBuckets("t8"), {}));
  const TimePoint start_time = runtime_.GetTime();
  for (int index = 0; index < kTableCount; ++index) {
    ASSERT_OK(snapshot->LoadTableParts(GetBuckets(fmt::format("t{}", index)), {}));
  }
  EXPECT_LT(runtime_.GetTime() - start_time, kStoreDelay);
}

TEST_F(BootPartsTest, StaleBundleAndHintTakeOneMoreRound) {
  store_.PutObject(GetSectionKey(kTenant, kBundleSectionName), "damaged");
  store_.DeleteObject(GetSectionKey(kTenant, GetPartName("t7")));
  EXPECT_EQ(CountRoundsUntilPartArrives({.reads_section_bundle = true}, "t7"), 2);
}

TEST_F(BootPartsTest, BootHintOnDiskRequestsThePredictedHintsOnlyIfAPartIsMissing) {
  options_.cache.disk_directory = directory_.GetPath("cache");
  const auto count_hint_requests = [&](const std::string& table_name) {
    const TestProcess& process = StartProcess();
    EXPECT_OK(BeginRead(process, MakeHint(table_name))->LoadTableParts(GetBuckets(table_name), {}));
    const size_t request_count = process.CountRequests(StoreMethod::kGet, "/sections/");
    EXPECT_OK(process.engine->Shutdown());
    processes_.pop_back();
    return request_count;
  };
  EXPECT_EQ(count_hint_requests("t7"), 1);
  EXPECT_EQ(count_hint_requests("t7"), 0);
  EXPECT_EQ(count_hint_requests("t8"), 1);
}

TEST_F(BootPartsTest, RestoreReplacesTheHintsOfParts) {
  const std::string version = std::to_string(GetVersions().back().version);
  const std::string old_file = file_;
  ImportTables(kTableCount + 1);
  ASSERT_OK(RestoreDatabase(*StartProcess().engine, kTenant, version).status());
  file_ = old_file;
  EXPECT_EQ(CountRoundsUntilPartArrives(MakeHint("t7"), "t7"), 1);
  EXPECT_EQ(CountRoundsUntilPartArrives({.reads_section_bundle = true}, "t7"), 1);
  ExpectFileContent(MakeHint("t7"));
}

TEST_F(BootPartsTest, UndeleteRestoresTheHintsOfParts) {
  // The next compaction then changes no part.
  ASSERT_OK(CompactDatabase(*tool_->engine, kTenant));
  ASSERT_OK(DeleteDatabase(*tool_->engine, kTenant));
  for (const std::string& key : store_.ListKeys(GetSectionKey(kTenant, "boot."))) {
    store_.DeleteObject(key);
  }
  ASSERT_OK(UndeleteDatabase(*StartProcess().engine, kTenant, {}).status());
  EXPECT_EQ(CountRoundsUntilPartArrives(MakeHint("t7"), "t7"), 1);
}

TEST_F(BootPartsTest, LargeCommitReadsNoPart) {
  TestProcess& process = StartProcess();
  const auto transaction = GetValueOrThrow(process.BeginWrite());
  MemoryPageChanges changes = MakeCounterChanges(*transaction->GetBase().snapshot, 1);
  changes.page_size = transaction->GetBase().snapshot->GetPageSize();
  changes.pages.clear();
  std::mt19937_64 generator(1);
  for (PageNumber page_number = 1000; page_number < 1200; ++page_number) {
    std::string page(changes.page_size, 0);
    std::ranges::generate(page, [&] { return static_cast<char>(generator()); });
    file_.replace((page_number - 1) * page.size(), page.size(), page);
    changes.pages[page_number] = Bytes(std::move(page));
  }
  const size_t read_count = process.CountRequests(StoreMethod::kGet, "/objects/");
  const DatabaseVersion version = GetValueOrThrow(transaction->Commit(changes));
  EXPECT_TRUE(version.snapshot->GetContent().log().rbegin()->has_segment());
  EXPECT_EQ(process.CountRequests(StoreMethod::kGet, "/objects/"), read_count);
  ExpectFileContent();
}

TEST_F(BootPartsTest, FlushReadsOnlyThePartsOfItsPages) {
  options_.pack_limits.flush_log_bytes = kKiB;
  options_.cache.hydrates = false;
  const auto append_page = [&](TestProcess& process, uint32_t changed_page) {
    const auto transaction = GetValueOrThrow(process.BeginWrite());
    const Snapshot& base = *transaction->GetBase().snapshot;
    std::string page(base.GetPageSize(), 0);
    std::ranges::generate(page, [&] { return static_cast<char>(runtime_.GenerateRandom()); });
    const std::string old_file = file_;
    file_.resize(std::max(file_.size(), changed_page * page.size()));
    file_.replace((changed_page - 1) * page.size(), page.size(), page);
    auto changes = MemoryPageChanges::CompareFiles(old_file, file_, page.size());
    ASSERT_OK(transaction->Commit(changes));
  };
  TestProcess& process = StartProcess();
  const auto snapshot = BeginRead(process, MakeHint("t0"));
  ASSERT_OK(snapshot->LoadTableParts(GetBuckets("t0"), {}));
  append_page(process, 2);  // The root page of t0.
  runtime_.SleepFor(3s);
  append_page(process, snapshot->GetPageCount() + 1);
  runtime_.SleepFor(3s);
  EXPECT_EQ(process.engine->GetStats().flush_count, 2);
  EXPECT_EQ(process.CountRequests(StoreMethod::kGet, "/objects/"), 0);
  append_page(process, 1000);
  runtime_.SleepFor(3s);
  EXPECT_EQ(process.engine->GetStats().flush_count, 3);
  ExpectFileContent();
}

TEST_F(BootPartsTest, ForkOfPartsNeverGetsAManifestOfFormat3) {
  const Bytes newest_format = store_.GetObject("format").value_or(Bytes());
  std::string payload;
  AppendFixed(payload, kOldestWritableStoreFormat);
  store_.PutObject("format", PrependChecksum(payload, 1));
  const TestProcess& process = StartProcess();
  EXPECT_STATUS(ForkDatabase(*process.engine, kTenant, "fork"), kInvalidArgument);
  store_.PutObject("format", std::string(newest_format.view()));
  ASSERT_OK(ForkDatabase(*process.engine, kTenant, "fork"));
  EXPECT_EQ(
      GetManifestFormatVersion(store_.GetObject(GetManifestKey("fork")).value_or(Bytes()).view()),
      4);
}

TEST_F(BootPartsTest, StoreOfFormat3GetsNoParts) {
  options_.store_format = kOldestWritableStoreFormat;
  for (const std::string& key : store_.ListKeys()) store_.DeleteObject(key);
  tool_ = &StartProcess();
  ImportTables(kTableCount);
  ASSERT_OK(CompactDatabase(*tool_->engine, kTenant));
  EXPECT_EQ(BeginRead(StartProcess())->GetView().GetBootParts(), nullptr);
  ExpectFileContent(MakeHint("t7"));
}

}  // namespace
}  // namespace coldpage
