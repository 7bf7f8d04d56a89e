// What hydration fetches, keeps and leaves behind, on virtual time.

#include "snapshot/hydration_copy.h"
#include "tests/support/engine_fixture.h"
#include "tests/support/test_files.h"

namespace coldpage {
namespace {

class HydrationTest : public EngineFixture {
 protected:
  static constexpr uint32_t kPageCount = 8192;
  static constexpr uint64_t kDatabaseBytes = uint64_t{kPageCount} * kTestPageSize;

  HydrationTest() { FillDatabase(kTenant); }

  void FillDatabase(const std::string& name, uint32_t page_count = kPageCount) {
    EXPECT_OK(tool_->Increment(page_count, name));
    EXPECT_OK(CompactDatabase(*tool_->engine, name));
  }

  static std::shared_ptr<Snapshot> Wake(const TestProcess& process,
                                        const std::string& name = kTenant) {
    auto snapshot = GetValueOrThrow(process.Open(name)->BeginRead({})).snapshot;
    process.store->ResetCounters();
    return snapshot;
  }

  // Reads and checks 64 scattered pages, each in a transaction of its own.
  int64_t CountReadRounds(Snapshot& snapshot, bool hydrates = false) {
    MemoryPageChanges expected = MakeCounterChanges(snapshot, 1, kPageCount);
    const TimePoint start_time = runtime_.GetTime();
    for (PageNumber index = 0; index < 64; ++index) {
      const PageNumber page_number = 100 + index * 37 % 64 * (kPageCount / 64);
      EXPECT_EQ(GetValueOrThrow(snapshot.ReadPage(page_number, {})).view(),
                expected.pages[page_number].view());
      if (hydrates) snapshot.StartHydration(true);
    }
    return (runtime_.GetTime() - start_time) / kStoreDelay;
  }

  static void SetHydrationFault(const TestProcess& process, const StoreFault& fault) {
    process.store->SetFaultHook([fault](const StoreRequest& request) {
      return request.range && request.range->length >= 64 * kKiB ? fault : StoreFault();
    });
  }
};

TEST_F(HydrationTest, LaterReadsNeedNoRequest) {
  const TestProcess& process = StartProcess();
  const auto snapshot = Wake(process);
  snapshot->StartHydration(false);
  runtime_.SleepFor(2 * kStoreDelay);
  EXPECT_EQ(CountReadRounds(*snapshot, true), 0);
  EXPECT_LE(process.store->GetCounters().get_count, 3);
  EXPECT_LT(process.store->GetCounters().get_bytes, kDatabaseBytes * 1.05);
}

TEST_F(HydrationTest, OptionTurnsItOff) {
  options_.cache.hydrates = false;
  EXPECT_EQ(CountReadRounds(*Wake(StartProcess()), true), 64);
}

TEST_F(HydrationTest, ReadTakesWhicheverReplyArrivesFirst) {
  for (const Duration hydration_delay : {0s, 10s}) {
    const TestProcess& process = StartProcess();
    const auto snapshot = Wake(process);
    SetHydrationFault(process, {.reply_delay = hydration_delay});
    snapshot->StartHydration(false);
    runtime_.SleepFor(kStoreDelay / 2);
    const TimePoint start_time = runtime_.GetTime();
    EXPECT_OK(snapshot->ReadPage(100, {}));
    EXPECT_EQ(runtime_.GetTime() - start_time, std::min(hydration_delay + 50ms, kStoreDelay));
  }
}

TEST_F(HydrationTest, LoadCancelsItAndALaterMissResumesIt) {
  const TestProcess& process = StartProcess();
  const auto snapshot = Wake(process);
  snapshot->StartHydration(true);
  process.engine->GetScheduler().GetLoadMonitor().ReportLoad(LoadState::kBusy);
  runtime_.SleepFor(60s);
  EXPECT_EQ(process.engine->GetCache().GetStats().hydrated_bytes, 0);
  EXPECT_EQ(CountReadRounds(*snapshot, true), 2);
}

TEST_F(HydrationTest, CancellationPausesTheNextWakeAfterTheLoadHasEnded) {
  ASSERT_OK(ForkDatabase(*tool_->engine, kTenant, "second"));
  const TestProcess& process = StartProcess();
  Wake(process)->StartHydration(true);
  process.engine->GetScheduler().GetLoadMonitor().ReportLoad(LoadState::kBusy);
  runtime_.SleepFor(4s);
  ASSERT_TRUE(process.engine->GetScheduler().AllowsOptionalWork());
  Wake(process, "second")->StartHydration(true);
  EXPECT_EQ(process.store->GetCounters().get_count, 0);

  ASSERT_OK(ForkDatabase(*tool_->engine, kTenant, "third"));
  process.engine->GetCache().Clear();
  Wake(process, "third")->StartHydration(true);
  EXPECT_GT(process.store->GetCounters().get_count, 0);
}

TEST_F(HydrationTest, CompletedHydrationEndsThePause) {
  ASSERT_OK(ForkDatabase(*tool_->engine, kTenant, "second"));
  const TestProcess& process = StartProcess();
  const auto snapshot = Wake(process);
  snapshot->StartHydration(true);
  process.engine->GetScheduler().GetLoadMonitor().ReportLoad(LoadState::kBusy);
  runtime_.SleepFor(2s);
  ASSERT_EQ(CountReadRounds(*snapshot, true), 2);
  Wake(process, "second")->StartHydration(true);
  EXPECT_GT(process.store->GetCounters().get_count, 0);
}

TEST_F(HydrationTest, ExpensiveDatabaseIsHydratedAsItsMissesPayForIt) {
  // A round is worth about a fifteenth of the database.
  options_.fetch.fixed_cost_inputs = {.connection_bytes_per_second = 2e6,
                                      .node_bytes_per_second = 2.5e6};
  const TestProcess& process = StartProcess();
  const auto snapshot = Wake(process);
  snapshot->StartHydration(true);
  runtime_.SleepFor(2 * kStoreDelay);
  EXPECT_EQ(process.store->GetCounters().get_bytes, 0);
  EXPECT_LT(CountReadRounds(*snapshot, true), 16);
  EXPECT_LT(process.store->GetCounters().get_bytes, kDatabaseBytes * 1.1);
}

TEST_F(HydrationTest, WakeCompletesAnIncompressibleFileOfUnderTenRounds) {
  options_.fetch.fixed_cost_inputs = {.connection_bytes_per_second = 4e6,
                                      .node_bytes_per_second = 5e6};
  const auto snapshot = Wake(StartProcess());
  snapshot->StartHydration(true);
  runtime_.SleepFor(20 * kStoreDelay);
  EXPECT_EQ(CountReadRounds(*snapshot), 0);
}

TEST_F(HydrationTest, WakeFetchesOneRoundOfALargerFileIfThatIsOverATenthOfItsObjects) {
  {
    const auto transaction = GetValueOrThrow(tool_->BeginWrite());
    MemoryPageChanges changes = MakeCounterChanges(*transaction->GetBase().snapshot, 2);
    while (changes.page_count < 2 * kPageCount) {
      changes.pages[++changes.page_count] = Bytes(std::string(kTestPageSize, 'x'));
    }
    ASSERT_OK(transaction->Commit(changes));
  }
  ASSERT_OK(CompactDatabase(*tool_->engine, kTenant));
  options_.fetch.fixed_cost_inputs = {.connection_bytes_per_second = 4e6,
                                      .node_bytes_per_second = 5e6};
  const TestProcess& process = StartProcess();
  const auto snapshot = Wake(process);
  snapshot->StartHydration(true);
  runtime_.SleepFor(2 * kStoreDelay);
  EXPECT_GT(process.store->GetCounters().get_bytes, kDatabaseBytes / 20);
  EXPECT_LT(process.store->GetCounters().get_bytes, kDatabaseBytes / 5);
}

TEST_F(HydrationTest, HighLatencyPricesARoundAfterTheStoreHasBecomeSlower) {
  options_.fetch.fixed_cost_inputs = {.low_latency = 0ms,
                                      .median_latency = 1ms,
                                      .high_latency = kStoreDelay,
                                      .node_bytes_per_second = 20e6};
  const auto snapshot = Wake(StartProcess());
  snapshot->StartHydration(true);
  runtime_.SleepFor(100 * kStoreDelay);
  EXPECT_EQ(CountReadRounds(*snapshot), 0);
}

TEST_F(HydrationTest, OtherDatabasesDoNotEvictUnusedBlocks) {
  options_.cache.memory_bytes = kDatabaseBytes * 9 / 4;
  const TestProcess& process = StartProcess();
  std::vector<std::shared_ptr<Snapshot>> others;
  for (const char* name : {"second", "third", "fourth"}) {
    ASSERT_OK(CreateDatabase(*tool_->engine, name));
    FillDatabase(name);
    others.push_back(Wake(process, name));
  }
  const auto snapshot = Wake(process);
  snapshot->StartHydration(false);
  for (const auto& other : others) {
    other->StartHydration(false);
    const auto page_numbers = MakeCounterChanges(*other, 1, kPageCount).ListChangedPages();
    other->FetchPages(page_numbers, {});
  }
  runtime_.SleepFor(5 * kStoreDelay);
  EXPECT_EQ(CountReadRounds(*snapshot), 0);
  EXPECT_LE(process.engine->GetCache().GetStats().memory_bytes, options_.cache.memory_bytes);
}

TEST_F(HydrationTest, BlocksOfIdleDatabasesAreEvictedFirst) {
  options_.cache.memory_bytes = kDatabaseBytes * 7 / 2;
  const TestProcess& process = StartProcess();
  const auto snapshot = Wake(process);
  for (const char* name : {"second", "third", "fourth", "fifth"}) {
    snapshot->StartHydration(true);
    runtime_.SleepFor(1s);
    ASSERT_OK(ForkDatabase(*tool_->engine, kTenant, name));
    Wake(process, name)->StartHydration(true);
    runtime_.SleepFor(1s);
  }
  EXPECT_GT(process.engine->GetCache().GetStats().hydrated_bytes, options_.cache.memory_bytes);
  EXPECT_EQ(CountReadRounds(*snapshot), 0);
}

TEST_F(HydrationTest, PartlyHydratedDatabaseIsEvictedBeforeAnActiveWholeDatabase) {
  constexpr uint32_t kSmallPageCount = kPageCount / 4;
  options_.cache.memory_bytes = kDatabaseBytes * 7 / 5;  // Two thirds are below kDatabaseBytes.
  ASSERT_OK(CreateDatabase(*tool_->engine, "small"));
  FillDatabase("small", kSmallPageCount);
  const TestProcess& process = StartProcess();
  const auto large_snapshot = Wake(process);
  const auto small_snapshot = Wake(process, "small");
  for (const auto& snapshot : {large_snapshot, small_snapshot, small_snapshot, large_snapshot}) {
    snapshot->StartHydration(true);
    runtime_.SleepFor(1s);
  }
  for (const char* name : {"second", "third"}) {
    ASSERT_OK(ForkDatabase(*tool_->engine, "small", name));
    const auto snapshot = Wake(process, name);
    snapshot->StartHydration(true);
    runtime_.SleepFor(1s);
  }
  EXPECT_GT(process.engine->GetCache().GetStats().hydrated_bytes, options_.cache.memory_bytes);
  process.store->ResetCounters();
  for (PageNumber page_number = 100; page_number < kSmallPageCount; page_number += 100) {
    ASSERT_OK(small_snapshot->ReadPage(page_number, {}));
  }
  EXPECT_EQ(process.store->GetCounters().get_count, 0);
}

TEST_F(HydrationTest, BacksOffIfTheCachesKeepEvictingTheDatabase) {
  const TestProcess& process = StartProcess();
  const auto snapshot = Wake(process);
  for (PageNumber index = 0; index < 60; ++index) {
    process.engine->GetCache().Clear();
    ASSERT_OK(snapshot->ReadPage(100 + 100 * index, {}));
    snapshot->StartHydration(true);
    runtime_.SleepFor(1s);
  }
  EXPECT_NEAR(process.store->GetCounters().get_bytes, 4 * kDatabaseBytes, kDatabaseBytes * 0.5);
}

TEST_F(HydrationTest, DamagedReplyCostsOnlyTime) {
  const TestProcess& process = StartProcess();
  const auto snapshot = Wake(process);
  const FrameLocation location =
      GetValueOrThrow(snapshot->GetView().FindFrame(100)).value_or(FrameLocation());
  SetHydrationFault(process, StoreFault::DamageBody(location.offset + 20));
  snapshot->StartHydration(false);
  runtime_.SleepFor(2 * kStoreDelay);
  EXPECT_THAT(CountReadRounds(*snapshot), testing::AnyOf(1, 2));
}

TEST_F(HydrationTest, ActiveDatabaseLargerThanMemoryGoesToDiskUntilItIsDeleted) {
  const TemporaryDirectory directory;
  options_.cache.memory_bytes = kDatabaseBytes / 2;
  options_.cache.disk_directory = directory.GetPath("cache");
  const TestProcess& process = StartProcess();
  const auto purge = [&] { return process.engine->PurgeDeletedDatabases([](const auto&) {}); };
  ASSERT_OK(purge());
  auto snapshot = Wake(process);
  for (int index = 0; index < 30; ++index) {
    snapshot->StartHydration(true);
    runtime_.SleepFor(400ms);
  }
  process.engine->GetCache().ClearMemory();
  EXPECT_EQ(CountReadRounds(*snapshot), 0);
  EXPECT_LT(process.store->GetCounters().get_bytes, kDatabaseBytes * 1.05);

  const std::string page(GetValueOrThrow(snapshot->ReadPage(5000, {})).view());
  const auto is_page_on_disk = [&] {
    return std::ranges::any_of(std::filesystem::directory_iterator(options_.cache.disk_directory),
                               [&](const auto& entry) {
                                 return entry.is_regular_file() &&
                                        ReadTestFile(entry.path()).find(page) != std::string::npos;
                               });
  };
  EXPECT_TRUE(is_page_on_disk());
  snapshot.reset();
  ASSERT_OK(DeleteDatabase(*tool_->engine, kTenant));
  ASSERT_OK(purge());
  ASSERT_OK(purge());
  EXPECT_FALSE(is_page_on_disk());
  EXPECT_EQ(process.engine->GetCache().GetStats().memory_bytes, 0);
}

TEST_F(HydrationTest, ReadFramesGoToDiskAtOnceAndOtherBlocksAfterALaterTransaction) {
  const TemporaryDirectory directory;
  options_.cache.disk_directory = directory.GetPath("cache");
  const TestProcess& process = StartProcess();
  const auto snapshot = Wake(process);
  snapshot->StartHydration(true);
  runtime_.SleepFor(2 * kStoreDelay);
  EXPECT_EQ(CountReadRounds(*snapshot, true), 0);
  runtime_.SleepFor(2s);
  EXPECT_GT(process.engine->GetCache().GetStats().disk_bytes, 64 * kTestPageSize);
  EXPECT_LT(process.engine->GetCache().GetStats().disk_bytes, kDatabaseBytes / 2);
  snapshot->StartHydration(true);
  runtime_.SleepFor(10s);
  process.engine->GetCache().ClearMemory();
  EXPECT_GT(process.engine->GetCache().GetStats().disk_bytes, kDatabaseBytes * 0.9);
  EXPECT_EQ(CountReadRounds(*snapshot), 0);
}

TEST_F(HydrationTest, FramesReadDuringAWakeSurviveEvictionFromMemory) {
  const TemporaryDirectory directory;
  options_.cache.disk_directory = directory.GetPath("cache");
  const TestProcess& process = StartProcess();
  const auto snapshot = Wake(process);
  snapshot->StartHydration(false);
  runtime_.SleepFor(2 * kStoreDelay);
  EXPECT_EQ(CountReadRounds(*snapshot), 0);
  process.engine->GetCache().ClearMemory();
  EXPECT_EQ(CountReadRounds(*snapshot), 0);
}

class HydrationCopyTest : public HydrationTest {
 protected:
  static std::shared_ptr<Snapshot> WakeWithCopy(const TestProcess& process,
                                                const std::string& name = kTenant) {
    const ReadOptions options{
        .get_cold_start_hint = [] { return ColdStartHint{.copy_stripe_count = 4}; }};
    return GetValueOrThrow(process.Open(name)->BeginRead(options)).snapshot;
  }

  int64_t CountRoundsAfterRoundOne(const std::string& name = kTenant) {
    const auto snapshot = WakeWithCopy(StartProcess(), name);
    runtime_.SleepFor(kStoreDelay / 10);
    snapshot->StartHydration(false);
    return CountReadRounds(*snapshot);
  }

  const std::string copy_key_ = GetHydrationCopyKey(kTenant);
};

TEST_F(HydrationCopyTest, ServesADatabaseAndItsForkAfterCommits) {
  ASSERT_OK(tool_->Increment());
  ASSERT_OK(ForkDatabase(*tool_->engine, kTenant, "fork", {}));
  EXPECT_EQ(CountRoundsAfterRoundOne(), 0);
  EXPECT_EQ(CountRoundsAfterRoundOne("fork"), 0);
}

TEST_F(HydrationCopyTest, UnusableCopyCostsOneRoundUntilANodeRepairsIt) {
  const std::string copy(store_.GetObject(copy_key_).value_or(Bytes()).view());
  const uint64_t identity = GetManifest().content().objects(0).identity();
  const std::string other_bytes(kDatabaseBytes, 'x');
  for (const std::string& replacement :
       {std::string(), copy.substr(0, 5), copy.substr(0, 2 * kMiB), "x" + copy,
        EncodeHydrationCopy(1, {{identity + 1, 0, other_bytes}})}) {
    store_.PutObject(copy_key_, replacement);
    if (replacement.empty()) store_.DeleteObject(copy_key_);
    EXPECT_EQ(CountRoundsAfterRoundOne(), 1);
    const TestProcess& node = StartNode("node");
    WakeWithCopy(node);
    runtime_.SleepFor(options_.limits.idle_timeout + 10s);
    EXPECT_EQ(CountRoundsAfterRoundOne(), 0);
    ASSERT_OK(node.engine->Shutdown());
  }
}

TEST_F(HydrationCopyTest, NodeReplacesItOnceAfterItsFlushesAndNeverWithout) {
  TestProcess& node = StartNode("node");
  for (const size_t expected_put_count : {0, 1}) {
    WakeWithCopy(node);
    for (size_t index = 0; index < 10 * expected_put_count; ++index) ASSERT_OK(node.Increment(90));
    runtime_.SleepFor(options_.limits.idle_timeout + 20s);
    EXPECT_EQ(node.CountRequests(StoreMethod::kPut, copy_key_), expected_put_count);
  }
  const auto snapshot = WakeWithCopy(StartProcess());
  runtime_.SleepFor(kStoreDelay / 10);
  EXPECT_FALSE(snapshot->FindResidentPage(50).empty());
}

TEST_F(HydrationCopyTest, CleanupKeepsItUntilTheDatabaseIsDeleted) {
  runtime_.SleepFor(2 * options_.retention.reader_grace_period);
  ASSERT_OK(CollectGarbage(*tool_->engine, kTenant, false));
  EXPECT_EQ(CountRoundsAfterRoundOne(), 0);
  ASSERT_OK(DeleteDatabase(*tool_->engine, kTenant));
  runtime_.SleepFor(2 * options_.retention.reader_grace_period);
  ASSERT_OK(CollectGarbage(*tool_->engine, kTenant, false));
  EXPECT_FALSE(store_.GetObject(copy_key_));
}

TEST_F(HydrationCopyTest, RepairAfterADeleteLeavesNoCopy) {
  store_.DeleteObject(copy_key_);
  WakeWithCopy(StartNode("node"));
  ASSERT_OK(DeleteDatabase(*tool_->engine, kTenant));
  runtime_.SleepFor(options_.limits.idle_timeout + 10s);
  EXPECT_FALSE(store_.GetObject(copy_key_));
}

}  // namespace
}  // namespace coldpage
