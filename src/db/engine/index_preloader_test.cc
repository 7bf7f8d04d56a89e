#include "db/engine/index_preloader.h"

#include "snapshot/section_bundle.h"
#include "tests/support/engine_fixture.h"
#include "tests/support/test_files.h"
#include "util/checksum.h"
#include "util/rendezvous_hash.h"

namespace coldpage {
namespace {

class IndexPreloaderTest : private TemporaryDirectory, public EngineFixture {
 protected:
  void SetUp() override {
    ASSERT_OK(tool_->Increment(/*random_page_count=*/600));
    ASSERT_OK(CompactDatabase(*tool_->engine, kTenant));
  }
  void TearDown() override {
    for (TestProcess& process : processes_) StopNode(process);
  }

  // `directory_name` defaults to `node_id`.
  TestProcess& StartPreloadingNode(const std::string& node_id,
                                   const std::string& directory_name = "") {
    member_ids_->insert(node_id);
    options_.cache.disk_directory = GetPath(directory_name.empty() ? node_id : directory_name);
    TestProcess& node = StartProcess(LeaseOptions{
        .node_id = node_id,
        .url = fmt::format("node://{}", processes_.size()),
        .list_member_ids = [ids = member_ids_] { return std::vector(ids->begin(), ids->end()); }});
    options_.cache.disk_directory.clear();
    Purge(node);
    return node;
  }
  // The stopped engine still locks its directory, so the new one gets a copy.
  TestProcess& RestartNode(const std::string& node_id) {
    std::filesystem::copy(GetPath(node_id), GetPath("restarted"),
                          std::filesystem::copy_options::recursive);
    return StartPreloadingNode(node_id, "restarted");
  }
  static void StopNode(const TestProcess& node) { EXPECT_OK(node.engine->Shutdown()); }
  static void Purge(const TestProcess& node) {
    EXPECT_OK(node.engine->PurgeDeletedDatabases([](const std::string&) {}));
  }
  // A background task can still hold a database at the first attempt.
  void CloseDatabases(const TestProcess& node) {
    const TimePoint deadline = runtime_.GetTime() + 1min;
    while (node.engine->GetStats().open_database_count > 0) {
      ASSERT_LT(runtime_.GetTime(), deadline);
      runtime_.SleepFor(1s + 1ms);
      ASSERT_OK(node.engine->DropCaches(/*keeps_disk_cache=*/true));
    }
  }
  std::string GetFilePath() { return GetPath("file"); }
  std::string GetPreloadPath(const std::string& node_id) {
    return GetPath(
        fmt::format("{}/{:016x}.preload.coldpage-cache", node_id, ComputeChecksum(kTenant)));
  }

  static std::string GetForkName(size_t index) { return fmt::format("fork-{}", index); }
  void CreateForks(size_t fork_count) {
    for (size_t index = 0; index < fork_count; ++index) {
      ASSERT_OK(
          ForkDatabase(*tool_->engine, kTenant, GetForkName(index), {.stores_size_class = false}));
    }
    ASSERT_OK(tool_->engine->StoreFleetChanges());
  }

  PreloadStats WaitForPreload(const TestProcess& node) {
    runtime_.SleepFor(1min);
    const PreloadStats stats = node.engine->GetPreloader()->GetStats();
    EXPECT_TRUE(stats.is_complete);
    return stats;
  }
  // Returns whether the wake needed no hint and no segment from the store.
  static bool WakeWithoutMetadataRequest(const TestProcess& node, uint64_t expected_counter,
                                         const std::string& name = kTenant) {
    node.store->ResetCounters();
    const DatabaseVersion version = GetValueOrThrow(node.Open(name)->BeginRead({}));
    const bool is_preloaded = node.CountRequests(StoreMethod::kGet, GetDatabasePrefix(name)) ==
                              node.CountRequests(StoreMethod::kGet, GetManifestKey(name));
    EXPECT_VALUE(ReadCounter(*version.snapshot), expected_counter);
    return is_preloaded;
  }

  const std::shared_ptr<std::set<std::string>> member_ids_ =
      std::make_shared<std::set<std::string>>();
};

TEST_F(IndexPreloaderTest, IdleDatabaseCostsTwoRequestsAndIsNeverPolled) {
  const TestProcess& node = StartPreloadingNode("a");
  EXPECT_EQ(WaitForPreload(node).progress.loaded_count, 1);
  runtime_.SleepFor(options_.limits.idle_timeout + 2min);
  EXPECT_EQ(node.CountRequests(StoreMethod::kGet, kTenant), 2);
  EXPECT_TRUE(WakeWithoutMetadataRequest(node, 1));
  runtime_.SleepFor(options_.limits.idle_timeout + 2min);
  EXPECT_EQ(node.CountRequests(StoreMethod::kGet, GetManifestKey(kTenant)), 1);
  EXPECT_EQ(node.CountRequests(StoreMethod::kPut, GetBootHintKey(kTenant)), 0);
}

TEST_F(IndexPreloaderTest, ReadsSectionsFromTheBundleUnlessItIsDamaged) {
  // The keys do not compress, so their sections are not embedded.
  RunSqlOnFile(GetFilePath(), R"(
    CREATE TABLE links(id INTEGER PRIMARY KEY, next_id REFERENCES links, other_id REFERENCES links);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 100000)
    INSERT INTO links SELECT n, n * n * n % 99991 + 1, n * n % 99989 + 1 FROM series)");
  ASSERT_OK(ImportDatabase(*tool_->engine, GetFilePath(), kTenant, {.should_overwrite = true}));
  const std::string bundle_key = GetSectionKey(kTenant, kBundleSectionName);
  const auto count_section_reads = [&](const std::string& node_id) {
    member_ids_->clear();
    const TestProcess& node = StartPreloadingNode(node_id);
    EXPECT_EQ(WaitForPreload(node).progress.loaded_count, 1);
    const size_t read_count = node.CountRequests(StoreMethod::kGet, GetSectionKey(kTenant, ""));
    StopNode(node);
    return read_count;
  };
  const size_t bundled_read_count = count_section_reads("a");
  const std::string bundle(store_.GetObject(bundle_key).value_or(Bytes()).view());
  for (const auto& [node_id, damaged_bundle] :
       {std::pair("b", bundle.substr(0, 1000)), std::pair("c", "x" + bundle)}) {
    store_.PutObject(bundle_key, damaged_bundle);
    EXPECT_GT(count_section_reads(node_id), bundled_read_count + 1);
    EXPECT_EQ(std::filesystem::file_size(GetPreloadPath(node_id)),
              std::filesystem::file_size(GetPreloadPath("a")));
  }
}

TEST_F(IndexPreloaderTest, LargeFleetPollsLessOftenAndStillFollowsChanges) {
  for (int index = 1; index < 200; ++index) member_ids_->insert(fmt::format("node-{}", index));
  options_.loads_fleet_state = true;
  const TestProcess& node = StartPreloadingNode("a");
  const uint64_t initial_loaded_count = WaitForPreload(node).progress.loaded_count;
  node.store->ResetCounters();
  runtime_.SleepFor(2min);
  EXPECT_NEAR(node.CountRequests(StoreMethod::kGet, "fleet/changed"), 3, 1);
  EXPECT_NEAR(node.CountRequests(StoreMethod::kGet, "preload/changes"), 15, 2);
  std::string name = "fork";
  const auto get_score = [&](const std::string& member_id) {
    return ComputePlacementScore(ComputeChecksum(member_id), ComputeChecksum(name));
  };
  while (std::ranges::max(*member_ids_, {}, get_score) != "a") {
    name = GetForkName(runtime_.GenerateRandom());
  }
  ASSERT_OK(ForkDatabase(*tool_->engine, kTenant, name, {}));
  ASSERT_OK(tool_->engine->StoreFleetChanges());
  StartPreloadingNode("node-1");  // Appends the pending change.
  EXPECT_GT(WaitForPreload(node).progress.loaded_count, initial_loaded_count);
}

TEST_F(IndexPreloaderTest, DisabledNodeFetchesNothingAndDeletesOldFiles) {
  const TestProcess& node = StartPreloadingNode("a");
  WaitForPreload(node);
  StopNode(node);
  options_.preloads_indexes = false;
  const TestProcess& restarted = RestartNode("a");
  runtime_.SleepFor(1min);
  EXPECT_EQ(restarted.CountRequests(StoreMethod::kGet, kTenant), 0);
  EXPECT_EQ(restarted.engine->GetCache().GetStats().disk_bytes, 0);
  EXPECT_FALSE(WakeWithoutMetadataRequest(restarted, 1));
}

TEST_F(IndexPreloaderTest, DisabledNodeValidatesOnlyChangedDatabases) {
  options_.preloads_indexes = false;
  TestProcess& node = StartPreloadingNode("a");
  runtime_.SleepFor(5s);
  ASSERT_OK(node.Increment());
  node.store->ResetCounters();
  CreateForks(3);
  runtime_.SleepFor(2min);
  EXPECT_VALUE(node.Read(), 2);
  EXPECT_EQ(node.CountRequests(StoreMethod::kGet, GetManifestKey(kTenant)), 0);
  EXPECT_NEAR(node.CountRequests(StoreMethod::kGet, "preload/changes"), 12, 2);

  tool_->engine->GetContext().change_log.RecordChange(kTenant);
  ASSERT_OK(tool_->engine->StoreFleetChanges());
  runtime_.SleepFor(13s);
  EXPECT_EQ(node.CountRequests(StoreMethod::kGet, GetManifestKey(kTenant)), 1);
}

TEST_F(IndexPreloaderTest, RepeatsAFailedOwnerValidationUntilItSucceeds) {
  options_.preloads_indexes = false;
  TestProcess& node = StartPreloadingNode("a");
  runtime_.SleepFor(5s);
  ASSERT_OK(node.Increment());
  node.store->SetFaultHook([](const StoreRequest& request) {
    return request.key == GetManifestKey(kTenant) ? StoreFault::Fail() : StoreFault();
  });
  tool_->engine->GetContext().change_log.RecordChange(kTenant);
  ASSERT_OK(tool_->engine->StoreFleetChanges());
  runtime_.SleepFor(3min);
  ManifestTracker& tracker = (*node.engine->OpenHandle(kTenant))->GetReader().GetTracker();
  const TimePoint recovery_time = runtime_.GetTime();
  node.store->SetFaultHook(nullptr);
  node.store->ResetCounters();
  runtime_.SleepFor(1min);
  EXPECT_GT(tracker.GetValidationTime(), recovery_time - 1min);
  EXPECT_EQ(node.CountRequests(StoreMethod::kGet, GetManifestKey(kTenant)), 1);
}

TEST_F(IndexPreloaderTest, RestartFetchesOnlyWhatChangedMeanwhile) {
  CreateForks(3);
  const TestProcess& node = StartPreloadingNode("a");
  WaitForPreload(node);
  StopNode(node);
  ASSERT_OK(tool_->Increment(700));
  ASSERT_OK(CompactDatabase(*tool_->engine, kTenant));
  const TestProcess& restarted = RestartNode("a");
  EXPECT_EQ(WaitForPreload(restarted).progress.loaded_count, 4);
  EXPECT_EQ(restarted.CountRequests(StoreMethod::kGet, "fork-"), 0);
  EXPECT_TRUE(WakeWithoutMetadataRequest(restarted, 2));
  EXPECT_TRUE(WakeWithoutMetadataRequest(restarted, 1, GetForkName(0)));
}

TEST_F(IndexPreloaderTest, FollowsCommitsOfProgramsAndOfTheNode) {
  TestProcess& node = StartPreloadingNode("a");
  uint64_t counter = 1;
  for (const uint32_t random_page_count : {0, 100, 3000, 2000}) {
    for (const bool is_program : {true, false}) {
      WaitForPreload(node);
      TestProcess& writer = is_program ? StartProcess() : node;
      ASSERT_OK(writer.Increment(random_page_count));
      writer.connections.clear();
      if (is_program) StopNode(writer);
      WaitForPreload(node);
      CloseDatabases(node);
      EXPECT_TRUE(WakeWithoutMetadataRequest(node, ++counter)) << counter;
      CloseDatabases(node);
    }
  }
}

TEST_F(IndexPreloaderTest, ReturningNodeLearnsWhatItsReplacementWrote) {
  CreateForks(8);
  *member_ids_ = {"a", "b"};
  const TestProcess& node = StartPreloadingNode("a");
  TestProcess& replacement = StartPreloadingNode("b");
  const uint64_t placed_count = WaitForPreload(node).progress.placed_count;
  ASSERT_GT(placed_count, 1);
  StopNode(node);
  member_ids_->erase("a");
  WaitForPreload(replacement);
  for (size_t index = 0; index < 8; ++index)
    ASSERT_OK(replacement.Increment(3000, GetForkName(index)));
  WaitForPreload(replacement);
  const TestProcess& restarted = RestartNode("a");
  WaitForPreload(restarted);
  uint64_t preloaded_count = WakeWithoutMetadataRequest(restarted, 1);
  for (size_t index = 0; index < 8; ++index) {
    preloaded_count += WakeWithoutMetadataRequest(restarted, 2, GetForkName(index));
  }
  EXPECT_EQ(preloaded_count, placed_count);
}

TEST_F(IndexPreloaderTest, TakeoverOverlapsTheFirstManifestRead) {
  const TestProcess& node = StartPreloadingNode("a");
  WaitForPreload(node);
  const TimePoint start_time = runtime_.GetTime();
  ASSERT_OK(node.Open()->BeginRead({}));
  runtime_.SleepFor(1ms);
  ASSERT_OK(node.Open()->BeginRead({}));
  EXPECT_EQ(runtime_.GetTime() - start_time, kStoreDelay + 1ms);
  runtime_.SleepFor(1s);
  EXPECT_EQ(node.CountRequests(StoreMethod::kPut, GetManifestKey(kTenant)), 1);
}

TEST_F(IndexPreloaderTest, TakeoverFromAStaleManifestLosesNoCommit) {
  TestProcess& node = StartPreloadingNode("a");
  WaitForPreload(node);
  ASSERT_OK(tool_->Increment());
  EXPECT_VALUE(node.Read(), 2);
  ASSERT_OK(node.Increment());
  EXPECT_EQ(ReadCold(), 3);
}

TEST_F(IndexPreloaderTest, StaleFileDoesNotAnswer) {
  const TestProcess& node = StartPreloadingNode("a");
  WaitForPreload(node);
  node.store->SetFaultHook([](const StoreRequest& request) {
    return request.key.starts_with("preload/") ? StoreFault::Fail() : StoreFault();
  });
  ASSERT_OK(tool_->Increment(700));
  ASSERT_OK(CompactDatabase(*tool_->engine, kTenant));
  EXPECT_FALSE(WakeWithoutMetadataRequest(node, 2));
  EXPECT_EQ(node.engine->GetStats().stale_preload_count, 1);
}

TEST_F(IndexPreloaderTest, FileThatIsNewerThanARestoredStoreDoesNotAnswer) {
  const std::string old_manifest(
      store_.GetObject(GetManifestKey(kTenant)).value_or(Bytes()).view());
  ASSERT_OK(tool_->Increment());
  TestProcess& node = StartPreloadingNode("a");
  WaitForPreload(node);
  store_.PutObject(GetManifestKey(kTenant), old_manifest);
  EXPECT_VALUE(node.Read(), 1);
  ASSERT_OK(node.Increment(5));
  EXPECT_EQ(ReadCold(), 2);
}

TEST_F(IndexPreloaderTest, DamagedFileIsReplaced) {
  const TestProcess& node = StartPreloadingNode("a");
  WaitForPreload(node);
  const std::string path = GetPreloadPath("a");
  const size_t manifest_size = store_.GetObject(GetManifestKey(kTenant)).value_or(Bytes()).size();
  // In the size of the index, the index, the manifest, and the first segment.
  for (const size_t distance_from_end : {size_t{1}, size_t{10}, manifest_size, SIZE_MAX}) {
    std::string bytes = ReadTestFile(path);
    bytes[bytes.size() - std::min(distance_from_end, bytes.size())] ^= 1;
    WriteTestFile(path, bytes);
    node.engine->GetCache().Clear();
    EXPECT_FALSE(WakeWithoutMetadataRequest(node, 1)) << distance_from_end;
    CloseDatabases(node);
    WaitForPreload(node);
    node.engine->GetCache().Clear();
    EXPECT_TRUE(WakeWithoutMetadataRequest(node, 1)) << distance_from_end;
    CloseDatabases(node);
  }
}

TEST_F(IndexPreloaderTest, DeleteDuringLoadLeavesNoFile) {
  const TestProcess& node = StartPreloadingNode("a");
  node.store->SetFaultHook([](const StoreRequest& request) {
    return ParseObjectKey(kTenant, request.key) ? StoreFault::HoldReply() : StoreFault();
  });
  ASSERT_TRUE(node.store->WaitForHeldRequests(1));
  ASSERT_OK(DeleteDatabase(*tool_->engine, kTenant));
  Purge(node);
  // The change log would also remove the file.
  node.store->SetFaultHook([](const StoreRequest& request) {
    return request.key.starts_with("preload/") ? StoreFault::Fail() : StoreFault();
  });
  node.store->ReleaseHeldRequests();
  runtime_.SleepFor(1min);
  EXPECT_EQ(node.engine->GetPreloader()->GetStats().disk_bytes, 0);
}

TEST_F(IndexPreloaderTest, WaitsWhileTheNodeIsBusy) {
  const TestProcess& node = StartPreloadingNode("a");
  for (int step = 0; step < 200; ++step) {
    node.engine->GetScheduler().GetLoadMonitor().ReportLoad(LoadState::kBusy);
    runtime_.SleepFor(50ms);
  }
  EXPECT_EQ(node.CountRequests(StoreMethod::kGet, kTenant), 0);
  EXPECT_EQ(WaitForPreload(node).progress.loaded_count, 1);
}

TEST_F(IndexPreloaderTest, RanksItsDatabasesWhileBusyButNotWhileSaturated) {
  constexpr size_t kForkCount = 300;
  CreateForks(kForkCount);
  const TestProcess& node = StartPreloadingNode("a");
  for (const auto& [state, expected_read_count] :
       {std::pair(LoadState::kSaturated, size_t{0}), {LoadState::kBusy, kForkCount + 1}}) {
    for (int step = 0; step < 200; ++step) {
      node.engine->GetScheduler().GetLoadMonitor().ReportLoad(state);
      runtime_.SleepFor(50ms);
    }
    EXPECT_EQ(node.CountRequests(StoreMethod::kGet, "/manifest"), expected_read_count);
    EXPECT_EQ(node.CountRequests(StoreMethod::kGet, "/objects/"), 0);
  }
}

TEST_F(IndexPreloaderTest, FinishesADatabaseWhoseEveryAttemptMeetsLoad) {
  const TestProcess& node = StartPreloadingNode("a");
  LoadMonitor& monitor = node.engine->GetScheduler().GetLoadMonitor();
  node.store->SetFaultHook([&](const StoreRequest& request) {
    if (ParseObjectKey(kTenant, request.key)) {
      runtime_.StartTimer(1ms, [&monitor] { monitor.ReportLoad(LoadState::kBusy); });
    }
    return StoreFault();
  });
  EXPECT_EQ(WaitForPreload(node).progress.loaded_count, 1);
  EXPECT_EQ(node.CountRequests(StoreMethod::kGet, "/objects/"), 3);
}

TEST_F(IndexPreloaderTest, SmallCacheKeepsTheMostRecentlyUsedDatabases) {
  constexpr size_t kForkCount = 300;
  CreateForks(kForkCount);
  options_.cache.disk_bytes = 512 * kKiB;
  const TestProcess& node = StartPreloadingNode("a");
  const PreloadStats stats = WaitForPreload(node);
  EXPECT_LE(stats.disk_bytes, 384 * kKiB);
  EXPECT_GE(stats.disk_bytes, 360 * kKiB);
  EXPECT_LE(node.CountRequests(StoreMethod::kGet, "/objects/"), stats.progress.loaded_count + 32);
  EXPECT_TRUE(WakeWithoutMetadataRequest(node, 1, GetForkName(kForkCount - 1)));
  EXPECT_FALSE(WakeWithoutMetadataRequest(node, 1, GetForkName(0)));
  EXPECT_LE(WaitForPreload(node).disk_bytes, 384 * kKiB);
  EXPECT_LE(node.engine->GetCache().GetStats().disk_bytes, 512 * kKiB);
  CloseDatabases(node);
  EXPECT_TRUE(WakeWithoutMetadataRequest(node, 1, GetForkName(0)));
}

TEST_F(IndexPreloaderTest, FleetListsNamesOnceAndFollowsMembership) {
  constexpr size_t kForkCount = 1100;
  CreateForks(kForkCount);
  *member_ids_ = {"a", "b", "c", "d", "e", "f"};
  std::vector<TestProcess*> nodes;
  for (const std::string& node_id : *member_ids_) nodes.push_back(&StartPreloadingNode(node_id));
  const auto count_loaded_databases = [&] {
    uint64_t loaded_count = 0;
    WaitForPreload(*nodes.front());
    for (const TestProcess* node : nodes)
      loaded_count += node->engine->GetPreloader()->GetStats().progress.loaded_count;
    return loaded_count;
  };
  EXPECT_EQ(count_loaded_databases(), kForkCount + 1);
  size_t shard_listing_count = 0;
  for (const TestProcess* node : nodes) {
    // A page with a key that belongs to no database is read again.
    std::set<std::string> prefixes;
    for (const LoggedRequest& logged : node->store->GetRequestLog()) {
      if (logged.method == StoreMethod::kList && logged.key.size() == 1)
        prefixes.insert(logged.key);
    }
    shard_listing_count += prefixes.size();
  }
  EXPECT_EQ(shard_listing_count, 16);

  for (const size_t node_count : {5, 1}) {
    nodes.front()->store->ResetCounters();
    for (; nodes.size() > node_count; nodes.pop_back()) {
      StopNode(*nodes.back());
      member_ids_->erase(std::prev(member_ids_->end()));
    }
    EXPECT_EQ(count_loaded_databases(), kForkCount + 1);
    EXPECT_EQ(nodes.front()->CountRequests(StoreMethod::kGet, "preload/names-") > 0,
              node_count == 1);
  }
}

TEST_F(IndexPreloaderTest, ShutdownWaitsForPeriodicChangeReport) {
  WaitForPreload(StartPreloadingNode("a"));
  tool_->store->SetFaultHook([](const StoreRequest& request) {
    return request.key == "preload/changes" ? StoreFault{.reply_delay = 500ms} : StoreFault();
  });
  tool_->store->ResetCounters();
  tool_->engine->GetContext().change_log.RecordChange(kTenant);
  const TimePoint deadline = runtime_.GetTime() + 1min;
  while (tool_->CountRequests(StoreMethod::kGet, "preload/changes") == 0) {
    ASSERT_LT(runtime_.GetTime(), deadline);
    runtime_.SleepFor(10ms);
  }
  ASSERT_OK(tool_->engine->Shutdown());
  EXPECT_EQ(tool_->CountRequests(StoreMethod::kPut, "preload/pending/"), 1);
}

TEST_F(IndexPreloaderTest, FindsMoreNewDatabasesThanTheChangeLogHolds) {
  const TestProcess& node = StartPreloadingNode("a");
  WaitForPreload(node);
  node.engine->GetPreloader()->StopPreload(Duration::max());
  CreateForks(NameList::kMaxNameCount + 1);
  node.engine->GetPreloader()->StartPreload();
  EXPECT_EQ(WaitForPreload(node).progress.loaded_count, NameList::kMaxNameCount + 2);
}

}  // namespace
}  // namespace coldpage
