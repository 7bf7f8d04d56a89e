// The request depth of rewrites, and their isolation from commits. Time is virtual, and only store
// requests take any, so a duration divided by kStoreDelay is a number of sequential requests.

#include "db/commit/database_handle.h"
#include "db/engine/exclusive_write.h"
#include "db/lifecycle/deletion.h"
#include "pack/rewrite_policy.h"
#include "tests/support/engine_fixture.h"
#include "tests/support/test_files.h"

namespace coldpage {
namespace {

struct RewriteScenario {
  std::string name;
  std::string create_sql;
  std::string change_sql;
};

std::string MakeSeriesSql(int row_count) {
  return fmt::format("WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s LIMIT {}) ",
                     row_count);
}

std::vector<RewriteScenario> ListRewriteScenarios() {
  const std::string table_sql =
      "CREATE TABLE item(id INTEGER PRIMARY KEY, body, parent REFERENCES item)";
  const std::string alter_sql = "ALTER TABLE item ADD COLUMN sibling REFERENCES item";
  const auto make_insert_sql = [](int row_count, int body_bytes) {
    return fmt::format("; {} INSERT INTO item SELECT i, randomblob({}), 1 + i / 2 FROM s;",
                       MakeSeriesSql(row_count), body_bytes);
  };
  std::string virtual_tables_sql;
  for (int index = 0; index < 150; ++index) {
    virtual_tables_sql += fmt::format(
        "CREATE VIRTUAL TABLE box{0} USING rtree(id, low, high); {1}"
        "INSERT INTO box{0} SELECT random(), -abs(random()), abs(random()) FROM s;",
        index, MakeSeriesSql(100));
  }
  return {
      {"ShortChains", table_sql + make_insert_sql(400, 12'000), alter_sql},
      {"LongChains", table_sql + make_insert_sql(6, 800'000), alter_sql},
      {"ChainsFromFreelist",
       table_sql + make_insert_sql(400, 12'000) +
           "DELETE FROM item WHERE id % 2; DELETE FROM item" + make_insert_sql(6, 800'000),
       alter_sql},
      {"WithoutRowid", table_sql + " WITHOUT ROWID" + make_insert_sql(200, 20'000), alter_sql},
      {"ChangedLeaves", table_sql + make_insert_sql(500, 8'700),
       "DELETE FROM item WHERE id % 7 = 0"},
      {"VirtualTables", virtual_tables_sql, "INSERT INTO box0 VALUES (2, 3, 4)"},
  };
}

class RewriteDepthTest : public EngineFixture,
                         public testing::WithParamInterface<std::tuple<RewriteScenario, uint64_t>> {
};

TEST_P(RewriteDepthTest, ColdCompactionBatchesItsReads) {
  const auto& [scenario, cache_bytes] = GetParam();
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath("input.db");
  RunSqlOnFile(path, "BEGIN;" + scenario.create_sql + "COMMIT");
  ASSERT_OK(ImportDatabase(*tool_->engine, path, "imported"));
  const std::string old_file = ReadTestFile(path);
  RunSqlOnFile(path, "PRAGMA secure_delete = OFF;" + scenario.change_sql);
  MemoryPageChanges changes = MemoryPageChanges::CompareFiles(old_file, ReadTestFile(path), 4096);
  options_.pack_limits.flush_log_bytes = options_.pack_limits.max_inline_commit_bytes = kMiB;
  ASSERT_OK(GetValueOrThrow(StartProcess().BeginWrite("imported"))->Commit(changes));

  options_.cache.memory_bytes = cache_bytes;
  const TestProcess& process = StartProcess();
  const TimePoint start_time = runtime_.GetTime();
  ASSERT_OK(CompactDatabase(*process.engine, "imported"));
  const int64_t round_count = (runtime_.GetTime() - start_time) / kStoreDelay;
  EXPECT_LE(round_count, 33);
  const DatabaseVersion version = GetValueOrThrow(tool_->Open("imported")->BeginRead({}));
  EXPECT_TRUE(ReadAllPages(version.snapshot) == ReadTestFile(path));
}

INSTANTIATE_TEST_SUITE_P(Scenarios, RewriteDepthTest,
                         testing::Combine(testing::ValuesIn(ListRewriteScenarios()),
                                          testing::Values(64 * kKiB, 256 * kMiB)),
                         [](const auto& test) {
                           return fmt::format("{}WithCacheOf{}KiB", std::get<0>(test.param).name,
                                              std::get<1>(test.param) / kKiB);
                         });

class RewriteIsolationTest : public EngineFixture {
 protected:
  RewriteIsolationTest() {
    options_.pack_limits = {
        .flush_log_bytes = 4 * kKiB, .max_log_bytes = 32 * kKiB, .compaction_overlay_bytes = 16};
    options_.bulk_memory_bytes = options_.commit_memory_bytes = 4 * kMiB;
    node_ = &StartNode("node");
  }

  EngineContext& GetContext() const {
    return GetValueOrThrow(node_->engine->OpenHandle(kTenant))->GetEngine();
  }

  // Returns the most sequential requests that one of the commits waited for.
  int64_t RunCommits(int commit_count, uint32_t random_page_count) {
    Duration max_duration{0};
    for (int index = 0; index < commit_count; ++index) {
      const TimePoint start_time = runtime_.GetTime();
      GetValueOrThrow(node_->Increment(random_page_count));
      max_duration = std::max(max_duration, runtime_.GetTime() - start_time);
    }
    return max_duration / kStoreDelay;
  }

  void HoldUploadsOfOtherTenants() const {
    node_->store->SetFaultHook([](const StoreRequest& request) {
      const bool is_held = request.method == StoreMethod::kPut &&
                           request.key.find("held/objects/") != std::string::npos;
      return is_held ? StoreFault::HoldRequest() : StoreFault();
    });
  }

  TestProcess* node_ = nullptr;
};

TEST_F(RewriteIsolationTest, CommitsAndFlushesContinueWhileOtherTenantsHoldEveryCompactionPermit) {
  RunCommits(20, 2);
  HoldUploadsOfOtherTenants();
  for (size_t index = 0; index < EngineContext::kMaxConcurrentCompactionCount; ++index) {
    const std::string name = fmt::format("{}-held", index);
    ASSERT_OK(CreateDatabase(*node_->engine, name));
    ASSERT_OK(node_->Increment(16, name));
  }
  runtime_.SleepFor(3s);
  ASSERT_TRUE(GetContext().compaction_permits.IsExhausted());
  const uint64_t boot_checksum = GetManifest().content().boot().checksum();
  EXPECT_EQ(RunCommits(100, 2), 1);
  EXPECT_EQ(GetManifest().content().boot().checksum(), boot_checksum);

  node_->Reconnect();
  node_->store->ReleaseHeldRequests();
  runtime_.SleepFor(5s);
  EXPECT_NE(GetManifest().content().boot().checksum(), boot_checksum);
  EXPECT_EQ(ReadCold(), 120);
}

TEST_F(RewriteIsolationTest, FullLogNeedsNoPermitOrMemoryOfBackgroundWork) {
  EngineContext& context = GetContext();
  std::vector<FifoSemaphore::Permit> permits;
  for (FifoSemaphore* semaphore : {&context.flush_permits, &context.compaction_permits}) {
    while (!semaphore->IsExhausted()) permits.push_back(semaphore->Acquire(0s));
  }
  const MemoryPool::Grant bulk_grant = GetValueOrThrow(context.bulk_memory.ReserveBytes(kGiB));
  const MemoryPool::Grant flush_grant = GetValueOrThrow(context.flush_memory.ReserveBytes(kGiB));
  EXPECT_LE(RunCommits(100, 2), 6);
  // A commit above 16 MiB makes a compaction due, for which later commits do not wait.
  RunCommits(1, 17 * kMiB / kTestPageSize);
  const uint64_t boot_checksum = GetManifest().content().boot().checksum();
  EXPECT_LE(RunCommits(100, 2), 6);
  EXPECT_EQ(GetManifest().content().boot().checksum(), boot_checksum);
  EXPECT_EQ(ReadCold(), 201);
}

TEST_F(RewriteIsolationTest, OnlyTheMemoryLimitEvictsADatabaseWhoseFlushWaits) {
  options_.pack_limits = {};
  for (const bool exceeds_limit : {false, true}) {
    SCOPED_TRACE(exceeds_limit);
    options_.limits.max_open_database_bytes = exceeds_limit ? 1 : kGiB;
    options_.limits.idle_timeout = 5s;
    options_.limits.boot_hint_delay = 1h;  // An idle compaction would replace the flush.
    const std::string name = exceeds_limit ? "evicted" : "kept";
    node_ = &StartNode(name);
    Engine& engine = *node_->engine;
    ASSERT_OK(CreateDatabase(engine, name));
    ASSERT_OK(node_->Increment(0, name));
    ASSERT_OK(CompactDatabase(engine, name));
    FifoSemaphore& semaphore = engine.GetContext().flush_permits;
    std::vector<FifoSemaphore::Permit> permits;
    while (!semaphore.IsExhausted()) permits.push_back(semaphore.Acquire(0s));
    ASSERT_OK(node_->Increment(40 * kKiB / kTestPageSize, name));
    node_->connections.clear();
    runtime_.SleepFor(10s);
    EXPECT_EQ(engine.GetStats().open_database_count, exceeds_limit ? 0 : 1);
    permits.clear();
    runtime_.SleepFor(3s);
    EXPECT_EQ(engine.GetStats().flush_count, exceeds_limit ? 0 : 1);
    ASSERT_OK(node_->Increment(0, name));
    runtime_.SleepFor(3s);
    EXPECT_EQ(engine.GetStats().flush_count, 1);
    EXPECT_EQ(ReadCold(name), 3);
  }
}

TEST_F(RewriteIsolationTest, ReleaseOfADatabaseReturnsItsLogMemory) {
  RunCommits(1, 0);
  ASSERT_GT(GetContext().log_memory.GetUsage(), 0);
  ASSERT_OK(node_->engine->ReleaseDatabase(kTenant, ReleaseCondition::kAlways));
  EXPECT_EQ(GetContext().log_memory.GetUsage(), 0);
}

TEST_F(RewriteIsolationTest, CompactionAfterVeryLargeCommitStaysDueAcrossFlushes) {
  options_.pack_limits = {};
  node_ = &StartNode("default-limits");
  RunCommits(1, 0);
  ASSERT_OK(CompactDatabase(*node_->engine, kTenant));
  MemoryPool::Grant grant = GetValueOrThrow(GetContext().bulk_memory.ReserveBytes(kGiB));
  MemoryPageChanges changes =
      MemoryPageChanges::CompareFiles("", std::string(17 * kMiB, '0'), kTestPageSize);
  ASSERT_OK(GetValueOrThrow(node_->BeginWrite())->Commit(changes));
  RunCommits(20, 4);
  ASSERT_EQ(GetDueRewrite(GetManifest().content(), {}), RewriteKind::kNone);
  grant.reservation.reset();
  RunCommits(20, 0);
  EXPECT_EQ(node_->engine->GetStats().compaction_count, 2);
}

TEST_F(RewriteIsolationTest, HeldFlushLeavesMemoryForLargeCommits) {
  constexpr uint32_t kPageCount = 2 * kMiB / kTestPageSize;
  ASSERT_OK(CreateDatabase(*node_->engine, "held"));
  ASSERT_OK(node_->Increment(0, "held"));
  ASSERT_OK(CompactDatabase(*node_->engine, "held"));
  HoldUploadsOfOtherTenants();
  // These pages compress well enough for an inline commit.
  MemoryPageChanges changes =
      MemoryPageChanges::CompareFiles("", std::string(3 * kMiB / 2, 'x'), kTestPageSize);
  ASSERT_OK(GetValueOrThrow(node_->BeginWrite("held"))->Commit(changes));
  ASSERT_TRUE(node_->store->WaitForHeldRequests(1));
  EXPECT_LE(RunCommits(1, kPageCount), 6);
}

// A node's compaction whose upload is held while commits fill the log several times.
class ConcurrentFlushTest : public RewriteIsolationTest {
 protected:
  static constexpr uint64_t kCommitCount = 100;

  ConcurrentFlushTest() {
    options_.pack_limits.compaction_overlay_bytes = kMiB;
    options_.retention.reader_grace_period = 2s;
    EXPECT_OK(node_->engine->Shutdown());
    node_ = &StartNode("compacting");
    RunCommits(1, kMiB / kTestPageSize);
    EXPECT_OK(CompactDatabase(*node_->engine, kTenant));
    RunCommits(1, 512 * kKiB / kTestPageSize);
    runtime_.SleepFor(3s);
    old_boot_ = GetManifest().content().boot();
    node_->store->SetFaultHook([](const StoreRequest& request) {
      const bool is_held =
          request.key.find("/objects/") != std::string::npos && request.body.size() > 256 * kKiB;
      return is_held ? StoreFault::HoldRequest() : StoreFault();
    });
    compaction_ = StartTask([this] { return CompactDatabase(*node_->engine, kTenant); });
    EXPECT_TRUE(node_->store->WaitForHeldRequests(1));
    const uint64_t flush_count = node_->engine->GetStats().flush_count;
    EXPECT_LE(RunCommits(kCommitCount, 2), 2);  // One can follow the manifest write of a flush.
    EXPECT_GE(node_->engine->GetStats().flush_count, flush_count + 5);
    EXPECT_TRUE(HasOldBootSegment());
  }

  bool HasOldBootSegment() { return IsSameSegment(GetManifest().content().boot(), old_boot_); }

  Status FinishCompaction() {
    node_->Reconnect();
    node_->store->ReleaseHeldRequests();
    return compaction_.WaitForValue();
  }

  // Checks each version after a cleanup.
  void ExpectHistoryUpTo(uint64_t last_counter) {
    runtime_.SleepFor(10s);
    ASSERT_OK(CollectGarbage(*tool_->engine, kTenant, false));
    EXPECT_THAT(GetValueOrThrow(VerifyDatabase(*tool_->engine, kTenant)).problems,
                testing::IsEmpty());
    const TestProcess& reader = StartProcess();
    uint64_t counter = 0;
    for (const VersionInfo& info : GetVersions()) {
      EXPECT_VALUE(reader.ReadAt(std::to_string(info.version)), counter++);
    }
    EXPECT_EQ(counter, last_counter + 1);
  }

  SegmentRef old_boot_;
  Future<Status> compaction_{runtime_};
};

TEST_F(ConcurrentFlushTest, CompactionKeepsTheFlushedCommitsAndTheirHistory) {
  ASSERT_OK(FinishCompaction());
  EXPECT_FALSE(HasOldBootSegment());
  EXPECT_LT(GetObjectBytes(GetManifest().content()), 1200 * kKiB);
  ExpectHistoryUpTo(kCommitCount + 2);
}

TEST_F(ConcurrentFlushTest, ForkAndLabelKeepTheirVersionAfterTheCompaction) {
  ASSERT_OK(ForkDatabase(*tool_->engine, kTenant, "fork"));
  ASSERT_OK(CreateSnapshotLabel(*node_->engine, kTenant, "flushed"));
  RunCommits(20, 2);
  ASSERT_OK(FinishCompaction());
  EXPECT_FALSE(HasOldBootSegment());
  ExpectHistoryUpTo(kCommitCount + 22);
  EXPECT_EQ(ReadCold("fork"), kCommitCount + 2);
  EXPECT_VALUE(StartProcess().ReadAt("flushed"), kCommitCount + 2);
}

TEST_F(ConcurrentFlushTest, TakeoverDiscardsTheCompactionButNoCommit) {
  ASSERT_OK(StartProcess().Increment(2));
  RunCommits(20, 2);
  EXPECT_TRUE(HasOldBootSegment());
  std::ignore = FinishCompaction();  // The command can repeat it in the new epoch.
  ExpectHistoryUpTo(kCommitCount + 23);
}

TEST_F(ConcurrentFlushTest, VeryLargeCommitDuringTheCompactionCausesAnother) {
  const uint64_t compaction_count = node_->engine->GetStats().compaction_count;
  node_->Reconnect();
  MemoryPageChanges changes =
      MemoryPageChanges::CompareFiles("", std::string(17 * kMiB, '0'), kTestPageSize);
  ASSERT_OK(GetValueOrThrow(node_->BeginWrite())->Commit(changes));
  RunCommits(20, 2);
  ASSERT_OK(FinishCompaction());
  runtime_.SleepFor(10s);
  EXPECT_EQ(node_->engine->GetStats().compaction_count, compaction_count + 2);
  EXPECT_EQ(ReadCold(), 20);
}

class FlushCostTest : public EngineFixture {
 protected:
  FlushCostTest() {
    options_.retention = {
        .restore_window = 16min, .reader_grace_period = 2s, .cleanup_interval = 2s};
    options_.limits.idle_timeout = 10s;
  }

  // Makes a flush due, and waits for it and for the eviction of the database.
  void ReplacePages(TestProcess& node, size_t first_page_index) {
    const std::string old_file =
        ReadAllPages(GetValueOrThrow(node.Open(kTenant)->BeginRead({})).snapshot);
    std::string new_file = old_file;
    std::generate_n(new_file.begin() + first_page_index * kTestPageSize,
                    3 * options_.pack_limits.flush_log_bytes + kTestPageSize,
                    [this] { return static_cast<char>(runtime_.GenerateRandom()); });
    MemoryPageChanges changes = MemoryPageChanges::CompareFiles(old_file, new_file, kTestPageSize);
    ASSERT_OK(GetValueOrThrow(node.BeginWrite())->Commit(changes));
    node.connections.clear();
    runtime_.SleepFor(20s);
  }
};

TEST_F(FlushCostTest, SparseWriterFlushesAThirdAsOften) {
  TestProcess& node = StartNode("node");
  ASSERT_OK(node.Increment(4 * kMiB / kTestPageSize));
  for (const auto& [interval, expected_flush_count] : {std::pair(100ms, 3), {5000ms, 1}}) {
    ASSERT_OK(CompactDatabase(*node.engine, kTenant));
    const uint64_t initial_count = node.engine->GetStats().flush_count;
    for (int index = 0; index < 50; ++index) {
      ASSERT_OK(node.Increment(2 * kKiB / kTestPageSize));
      runtime_.SleepFor(interval);
    }
    EXPECT_EQ(node.engine->GetStats().flush_count - initial_count, expected_flush_count);
  }
}

TEST_F(FlushCostTest, FormerOwnerSkipsTheCompactionOfADeletedVersion) {
  options_.limits.idle_timeout = options_.limits.boot_hint_delay = 1h;
  ASSERT_OK(tool_->Increment(2 * kMiB / kTestPageSize));
  ASSERT_OK(CompactDatabase(*tool_->engine, kTenant));
  TestProcess& node = StartNode("node");
  ASSERT_OK(node.Increment(260 * kKiB / kTestPageSize));
  for (int index = 0; index < 100 && !IsIdleCompactionDue(GetManifest().content()); ++index) {
    runtime_.SleepFor(kStoreDelay);
  }
  ASSERT_TRUE(IsIdleCompactionDue(GetManifest().content()));
  node.Disconnect();
  ASSERT_OK(PurgeDatabase(*tool_->engine, kTenant, /*is_forced=*/true));
  node.Reconnect();
  const auto database = GetValueOrThrow(node.engine->OpenHandle(kTenant));
  database->ReleaseSnapshots();
  node.engine->GetContext().cache->Clear();
  EXPECT_OK(database->FinishBackgroundWork());
}

TEST_F(FlushCostTest, IdleWriterUploadsNothingAfterATakeover) {
  options_.limits.boot_hint_delay = 1min;
  options_.limits.idle_timeout = 15min;
  options_.retention = {};
  is_short_lived_ = false;
  ASSERT_OK(tool_->Increment(2 * kMiB / kTestPageSize));
  ASSERT_OK(CompactDatabase(*tool_->engine, kTenant));
  TestProcess& writer = StartProcess();
  ASSERT_OK(writer.Increment(260 * kKiB / kTestPageSize));
  runtime_.SleepFor(10s);
  ASSERT_TRUE(IsIdleCompactionDue(GetManifest().content()));
  ASSERT_OK(writer.Increment());
  ASSERT_OK(CompactDatabase(*tool_->engine, kTenant, /*erases_garbage=*/true));
  const auto put_count = writer.CountRequests(StoreMethod::kPut, GetDatabasePrefix(kTenant));
  runtime_.SleepFor(20min);
  EXPECT_EQ(writer.CountRequests(StoreMethod::kPut, GetDatabasePrefix(kTenant)), put_count);
}

TEST_F(FlushCostTest, FlushesWithoutGarbageShareOneCleanupAtTheirExpiry) {
  TestProcess& node = StartNode("node");
  ASSERT_OK(node.Increment(4 * kMiB / kTestPageSize));
  ASSERT_OK(CompactDatabase(*node.engine, kTenant));
  runtime_.SleepFor(20min);
  // The flushes start with a new eighth of the restore window.
  runtime_.SleepFor(2min + 1s - runtime_.GetWallTime().time_since_epoch() % 2min);
  ASSERT_TRUE(GetManifest().archive().empty());
  const auto count_cleanups = [&] {
    return node.CountRequests(StoreMethod::kList, GetDatabasePrefix(kTenant));
  };
  const size_t initial_cleanup_count = count_cleanups();
  const size_t initial_marker_count = node.CountRequests(StoreMethod::kPut, "cleanup/");
  for (size_t index = 1; index <= 4; ++index)
    ReplacePages(node, index * 512 * kKiB / kTestPageSize);
  ASSERT_EQ(node.engine->GetStats().flush_count, 4);
  EXPECT_EQ(node.CountRequests(StoreMethod::kPut, "cleanup/"), initial_marker_count + 1);
  EXPECT_EQ(count_cleanups(), initial_cleanup_count);
  runtime_.SleepFor(20min);
  EXPECT_TRUE(GetManifest().archive().empty());
}

}  // namespace
}  // namespace coldpage
