#include "db/history/past_version_reader.h"
#include "snapshot/hydration_copy.h"
#include "tests/support/engine_fixture.h"

namespace coldpage {
namespace {

// More than an inline commit holds.
constexpr uint32_t kLargePageCount = 400;

class CleanupTest : public EngineFixture {
 protected:
  CleanupReport Collect(bool is_dry_run = false) {
    return GetValueOrThrow(CollectGarbage(*tool_->engine, kTenant, is_dry_run));
  }
  void RewriteAllPages(TestProcess& process) {
    ASSERT_OK(process.Increment(kLargePageCount));
    ASSERT_OK(CompactDatabase(*process.engine, kTenant));
  }
  void PassRetention() { runtime_.AdvanceWallTime(8 * 24h); }
  std::vector<std::string> ListObjects() {
    return store_.ListKeys(GetDatabasePrefix(kTenant) + "objects/");
  }
  void ExpectIntact() {
    EXPECT_THAT(GetValueOrThrow(VerifyDatabase(*tool_->engine, kTenant)).problems,
                testing::IsEmpty());
  }
  // A cleanup must write the manifest to seal this upload. Its marker is due.
  void AddAbandonedUpload() {
    ObjectName name;
    name.set_epoch(GetManifest().epoch() + 1);
    name.set_sequence(1000);
    store_.PutObject(GetObjectKey(kTenant, name), "");
    store_.PutObject("cleanup/000000000000001/" + kTenant, "");
  }
  void ExpectNoGarbage() {
    EXPECT_EQ(ListObjects().size(), GetManifest().content().objects_size());
    ExpectIntact();
  }
};

TEST_F(CleanupTest, ExpiredVersionsAreDeletedAndDryRunPredictsIt) {
  for (int index = 0; index < 3; ++index) RewriteAllPages(*tool_);
  EXPECT_EQ(Collect().deleted_object_count, 0);
  PassRetention();
  runtime_.SleepFor(1min);  // The writer's last records of the change feed are stored by then.
  const std::vector<std::string> keys = store_.ListKeys();
  const CleanupReport predicted = Collect(true);
  EXPECT_EQ(store_.ListKeys(), keys);
  EXPECT_EQ(predicted.expired_version_count, 3);
  EXPECT_EQ(Collect().deleted_bytes, predicted.deleted_bytes);
  ExpectNoGarbage();
  EXPECT_EQ(ReadCold(), 3);
}

TEST_F(CleanupTest, VersionOfIdleDatabaseExpiresWithoutAWrite) {
  const uint64_t labelled_version = GetValueOrThrow(tool_->Increment()).version;
  ASSERT_OK(CreateSnapshotLabel(*tool_->engine, kTenant, "kept"));
  const std::string selector = std::to_string(GetValueOrThrow(tool_->Increment()).version);
  ASSERT_OK(tool_->Increment());
  const auto database = GetValueOrThrow(tool_->engine->OpenHandle(kTenant));
  PastVersionReader connection;
  const uint64_t manifest_version = GetManifest().version();
  runtime_.AdvanceWallTime(7 * 24h - 1min);
  EXPECT_VALUE(StartProcess().ReadAt(selector), 2);
  EXPECT_OK(connection.ReadVersion(*database, selector, {}));

  runtime_.SleepFor(2min);
  EXPECT_STATUS(StartProcess().ReadAt(selector), kNotFound);
  EXPECT_STATUS(connection.ReadVersion(*database, selector, {}), kNotFound);
  EXPECT_STATUS(RestoreDatabase(*tool_->engine, kTenant, selector), kNotFound);
  EXPECT_VALUE(StartProcess().ReadAt(std::to_string(labelled_version)), 1);
  EXPECT_EQ(GetVersions().size(), 2);
  Collect();
  EXPECT_EQ(GetManifest().version(), manifest_version);

  // No manifest has recorded this window.
  TestProcess& earlier_process = StartProcess();
  ASSERT_OK(earlier_process.Read());
  options_.retention.restore_window = 30 * 24h;
  StartNode("node");
  runtime_.SleepFor(5s);
  EXPECT_VALUE(earlier_process.ReadAt(selector), 2);
}

TEST_F(CleanupTest, RunningNodeAdoptsALongerWindowBeforeItRefusesAVersion) {
  const std::string selector = std::to_string(GetValueOrThrow(tool_->Increment()).version);
  ASSERT_OK(tool_->Increment());
  PassRetention();
  TestProcess& node = StartNode("first");
  runtime_.SleepFor(10s);
  EXPECT_STATUS(node.ReadAt(selector), kNotFound);
  const auto read_count = node.CountRequests(StoreMethod::kGet, "format");
  EXPECT_STATUS(node.ReadAt(selector), kNotFound);
  EXPECT_EQ(node.CountRequests(StoreMethod::kGet, "format"), read_count);

  options_.retention.restore_window = 30 * 24h;
  StartNode("second");
  runtime_.SleepFor(6s);
  EXPECT_VALUE(node.ReadAt(selector), 1);
}

TEST_F(CleanupTest, FailingFormatReadDelaysHistoryReadByUnderOneSecond) {
  const std::string selector = std::to_string(GetValueOrThrow(tool_->Increment()).version);
  ASSERT_OK(tool_->Increment());
  PassRetention();
  TestProcess& node = StartNode("first");
  runtime_.SleepFor(10s);
  node.store->SetFaultHook([](const StoreRequest& request) {
    return request.key == "format" ? StoreFault::Fail() : StoreFault();
  });
  const TimePoint start_time = runtime_.GetTime();
  EXPECT_STATUS(node.ReadAt(selector), kNotFound);
  EXPECT_LT(runtime_.GetTime() - start_time, 1s);
}

TEST_F(CleanupTest, WindowOfTheCommandExpiresLoggedVersionsForEveryReader) {
  const std::string selector = std::to_string(GetValueOrThrow(tool_->Increment()).version);
  ASSERT_OK(tool_->Increment());
  runtime_.SleepFor(2min);
  options_.retention = {.restore_window = 1min,
                        .can_shorten_restore_window = true,
                        .applies_to_all_databases = false};
  Engine& command = *StartProcess().engine;
  EXPECT_EQ(GetValueOrThrow(CollectGarbage(command, kTenant, false)).expired_version_count, 2);
  EXPECT_STATUS(tool_->ReadAt(selector), kNotFound);
  const uint64_t manifest_version = GetManifest().version();
  ASSERT_OK(CollectGarbage(command, kTenant, false));
  EXPECT_EQ(GetManifest().version(), manifest_version);
}

TEST_F(CleanupTest, LateHintsDoNotOutlastTheirVersion) {
  const std::array hint_keys{GetBootHintKey(kTenant), GetHydrationCopyKey(kTenant)};
  RewriteAllPages(*tool_);
  const std::array old_hints{*store_.GetObject(hint_keys[0]), *store_.GetObject(hint_keys[1])};
  RewriteAllPages(*tool_);
  const Bytes current_copy = *store_.GetObject(hint_keys[1]);
  PassRetention();
  Collect();
  EXPECT_TRUE(store_.GetObject(hint_keys[0]));
  for (const size_t index : {0, 1}) {
    store_.PutObject(hint_keys[index], std::string(old_hints[index].view()));
  }
  PassRetention();
  Collect();
  EXPECT_FALSE(store_.GetObject(hint_keys[0]));
  EXPECT_EQ(store_.GetObject(hint_keys[1])->view(), current_copy.view());
}

TEST_F(CleanupTest, LaterCommitsKeepReplacedObjectsForAQuarterOfTheWindow) {
  RewriteAllPages(*tool_);
  const std::vector<std::string> old_keys = ListObjects();
  runtime_.AdvanceWallTime(2 * 24h);
  ASSERT_OK(tool_->Increment());
  ASSERT_OK(CompactDatabase(*tool_->engine, kTenant, /*erases_garbage=*/true));
  for (auto elapsed_time = 0h; elapsed_time < 7 * 24h * 5 / 4; elapsed_time += 5h) {
    runtime_.AdvanceWallTime(5h);
    ASSERT_OK(tool_->Increment());
    ASSERT_OK(CompactDatabase(*tool_->engine, kTenant));
  }
  Collect();
  for (const std::string& key : old_keys) EXPECT_FALSE(store_.GetObject(key)) << key;
  ExpectIntact();
}

TEST_F(CleanupTest, LongListingIsProcessedOnePageAtATime) {
  constexpr int kDeadObjectCount = 2500;
  for (int index = 0; index < 2; ++index) RewriteAllPages(*tool_);
  const std::vector<std::string> live_keys = ListObjects();
  ObjectName name;
  name.set_epoch(1);
  for (int sequence = 1; sequence <= kDeadObjectCount; ++sequence) {
    name.set_sequence(sequence);
    store_.PutObject(GetObjectKey(kTenant, name), "");
  }
  tool_->store->ResetCounters();
  EXPECT_EQ(Collect().deleted_object_count, kDeadObjectCount);
  const auto requests = tool_->store->GetRequestLog();
  const auto first_deletion =
      std::ranges::find(requests, StoreMethod::kDelete, &LoggedRequest::method);
  EXPECT_EQ(std::ranges::count(first_deletion, requests.end(), StoreMethod::kList,
                               &LoggedRequest::method),
            2);
  EXPECT_EQ(ListObjects(), live_keys);
  ExpectIntact();
}

TEST_F(CleanupTest, LabelOutlivesRetention) {
  ASSERT_OK(tool_->Increment(kLargePageCount));
  ASSERT_OK(CreateSnapshotLabel(*tool_->engine, kTenant, "first"));
  for (int index = 0; index < 2; ++index) RewriteAllPages(*tool_);
  PassRetention();
  EXPECT_GT(Collect().deleted_object_count, 0);
  EXPECT_VALUE(StartProcess().ReadAt("first"), 1);
  ASSERT_OK(DeleteSnapshotLabel(*tool_->engine, kTenant, "first"));
  Collect();
  ExpectNoGarbage();
}

TEST_F(CleanupTest, ReaderFinishesWithinTheGracePeriodAndExpiresAfterIt) {
  options_.retention.restore_window = 0s;
  tool_ = &StartProcess();
  RewriteAllPages(*tool_);
  // This version has no retained copy of its own.
  RewriteAllPages(*tool_);
  const auto snapshot = GetValueOrThrow(StartProcess().Open()->BeginRead({})).snapshot;
  RewriteAllPages(*tool_);
  RewriteAllPages(*tool_);
  EXPECT_EQ(GetManifest().grace_periods_size(), 1);
  runtime_.AdvanceWallTime(9min);
  Collect();
  EXPECT_OK(snapshot->ReadPage(10, {}));
  runtime_.AdvanceWallTime(7min);
  Collect();
  EXPECT_STATUS(snapshot->ReadPage(kLargePageCount, {}), kSnapshotExpired);
  ExpectNoGarbage();
}

TEST_F(CleanupTest, RewriteOfRestoredContentStartsItsOwnGracePeriod) {
  options_.retention.restore_window = 0s;
  tool_ = &StartProcess();
  RewriteAllPages(*tool_);
  ASSERT_OK(CreateSnapshotLabel(*tool_->engine, kTenant, "first"));
  RewriteAllPages(*tool_);
  PassRetention();
  ASSERT_OK(RestoreDatabase(*tool_->engine, kTenant, "first"));
  ASSERT_OK(DeleteSnapshotLabel(*tool_->engine, kTenant, "first"));
  const auto snapshot = GetValueOrThrow(StartProcess().Open()->BeginRead({})).snapshot;
  ASSERT_OK(tool_->Open()->FinishBackgroundWork());  // It would race with the next process.
  RewriteAllPages(StartProcess());
  Collect();
  EXPECT_OK(snapshot->ReadPage(kLargePageCount, {}));
}

TEST_F(CleanupTest, ReplacedWriterIsRefusedAfterEveryRetentionPeriod) {
  TestProcess& writer = StartProcess();
  ASSERT_OK(writer.Increment());
  const auto transaction = GetValueOrThrow(writer.BeginWrite());
  RewriteAllPages(*tool_);
  PassRetention();
  Collect();
  EXPECT_STATUS(CommitIncrement(*transaction), kFenced);
}

TEST_F(CleanupTest, UnpublishedUploadIsKeptOrItsCommitIsRefused) {
  for (const bool is_abandoned : {false, true}) {
    TestProcess& writer = StartProcess();
    ASSERT_OK(writer.Increment());
    writer.FailManifestWrites(StoreFault::HoldRequest(), 1000);
    const auto result = StartTask([&] { return writer.Increment(kLargePageCount); });
    runtime_.SleepFor(500ms);
    if (is_abandoned) runtime_.AdvanceWallTime(16min);
    EXPECT_EQ(Collect().deleted_object_count > 0, is_abandoned);
    writer.Reconnect();
    writer.store->ReleaseHeldRequests();
    EXPECT_EQ(result.WaitForValue().status().code(),
              is_abandoned ? StatusCode::kFenced : StatusCode::kOk);
    ASSERT_OK(writer.engine->Shutdown());
    ExpectIntact();
  }
  EXPECT_EQ(ReadCold(), 3);
}

TEST_F(CleanupTest, CommitsDoNotSealTheUploadsOfARunningCompaction) {
  TestProcess& writer = StartProcess();
  ASSERT_OK(writer.Increment(10));
  writer.store->SetFaultHook([](const StoreRequest& request) {
    return StoreFault{.reply_delay = request.key.find("/objects/") != std::string::npos ? 5s : 0s};
  });
  const auto compaction = StartTask([&] { return CompactDatabase(*writer.engine, kTenant); });
  runtime_.SleepFor(1s);
  ASSERT_OK(writer.Increment());
  ASSERT_FALSE(ListObjects().empty());
  EXPECT_EQ(Collect().deleted_object_count, 0);
  ASSERT_OK(compaction.WaitForValue());
  ExpectIntact();
  EXPECT_EQ(ReadCold(), 2);
}

TEST_F(CleanupTest, UploadsOfAnUnpublishedTakeoverAreCollected) {
  TestProcess& writer = StartProcess();
  writer.FailManifestWrites(StoreFault::Fail(StatusCode::kPermissionDenied));
  EXPECT_STATUS(writer.Increment(kLargePageCount), kPermissionDenied);
  ASSERT_FALSE(ListObjects().empty());
  PassRetention();
  Collect();
  ExpectNoGarbage();
}

TEST_F(CleanupTest, DamagedRetainedManifestKeepsEarlierObjects) {
  for (int index = 0; index < 2; ++index) RewriteAllPages(*tool_);
  store_.PutObject(GetObjectKey(kTenant, GetManifest().archive(1).object()), "damaged");
  runtime_.AdvanceWallTime(1h);
  EXPECT_OK(CollectGarbage(*tool_->engine, kTenant, false));
  EXPECT_EQ(tool_->CountRequests(StoreMethod::kDelete, "/objects/"), 0);
}

TEST_F(CleanupTest, ObjectsWithoutAManifestAreKept) {
  RewriteAllPages(*tool_);
  store_.DeleteObject(GetManifestKey(kTenant));
  PassRetention();
  EXPECT_STATUS(CollectGarbage(*StartProcess().engine, kTenant, false), kCorrupt);
  EXPECT_FALSE(ListObjects().empty());
}

TEST_F(CleanupTest, DeletedDatabaseKeepsOnlyItsTombstone) {
  RewriteAllPages(*tool_);
  store_.PutObject(GetSectionKey(kTenant, "section"), "bytes");
  ASSERT_OK(DeleteDatabase(*tool_->engine, kTenant));
  runtime_.AdvanceWallTime(options_.retention.restore_window + 1min);
  ASSERT_OK(CollectAllGarbage(*tool_->engine, {},
                              [](const auto&, const auto& report) { return report.status(); }));
  EXPECT_THAT(store_.ListKeys(GetDatabasePrefix(kTenant)),
              testing::ElementsAre(GetManifestKey(kTenant)));
}

TEST_F(CleanupTest, UnusedSectionIsDeletedAfterTheGracePeriod) {
  store_.PutObject(GetSectionKey(kTenant, "unused"), "bytes");
  EXPECT_EQ(Collect().deleted_object_count, 0);
  runtime_.AdvanceWallTime(11min);
  EXPECT_EQ(Collect().deleted_object_count, 1);
}

TEST_F(CleanupTest, NodesCollectIdleAndDeletedDatabasesThroughMarkers) {
  for (const std::string name : {"deleted", "untouched"}) {
    ASSERT_OK(CreateDatabase(*tool_->engine, name));
  }
  for (int index = 0; index < 3; ++index) RewriteAllPages(*tool_);
  ASSERT_OK(tool_->Increment(kLargePageCount, "deleted"));
  ASSERT_OK(DeleteDatabase(*tool_->engine, "deleted"));
  options_.retention.cleanup_interval = 5s;
  TestProcess& node = StartNode("a");
  for (int day = 0; day < 10; ++day) {
    runtime_.AdvanceWallTime(24h);
    runtime_.SleepFor(10s);
  }
  ExpectNoGarbage();
  EXPECT_EQ(store_.ListKeys(GetDatabasePrefix("deleted")).size(), 1);
  EXPECT_THAT(store_.ListKeys("cleanup/"), testing::IsEmpty());
  EXPECT_EQ(node.CountRequests(StoreMethod::kGet, "untouched"), 0);
}

TEST_F(CleanupTest, CompactionThatWasLeftToACrashedWriterIsRunLater) {
  options_.retention = {.restore_window = 0s, .reader_grace_period = 1min, .cleanup_interval = 5s};
  TestProcess& writer = StartProcess();
  RewriteAllPages(writer);
  ASSERT_OK(writer.Increment(kLargePageCount));
  // The writer is never idle while the markers of its rewrites are processed.
  StartNode("a");
  for (int index = 0; index < 200; ++index) {
    ASSERT_OK(writer.Increment());
    runtime_.SleepFor(1s);
  }
  writer.Disconnect();
  ASSERT_TRUE(IsIdleCompactionDue(GetManifest().content()));
  runtime_.SleepFor(10min);
  EXPECT_FALSE(IsIdleCompactionDue(GetManifest().content()));
  EXPECT_THAT(store_.ListKeys("cleanup/"), testing::IsEmpty());
  ExpectNoGarbage();
}

TEST_F(CleanupTest, RestartedPlacementNodeLeavesTheDatabaseToAnOwnerThatWrites) {
  options_.retention = {.restore_window = 0s, .reader_grace_period = 1min, .cleanup_interval = 1h};
  TestProcess& owner = StartNode("a");
  ASSERT_OK(owner.Increment());
  const uint64_t epoch = GetManifest().epoch();
  // A cleanup must write the manifest to seal this abandoned upload.
  ObjectName name;
  name.set_epoch(epoch + 1);
  name.set_sequence(1);
  store_.PutObject(GetObjectKey(kTenant, name), "");
  options_.retention.cleanup_interval = 5s;
  for (int index = 0; index < 40; ++index) {
    RewriteAllPages(owner);
    // By now a marker is due.
    if (index == 30) StartNode("b");
    runtime_.SleepFor(7s);
  }
  EXPECT_EQ(GetManifest().epoch(), epoch);
  owner.connections.clear();
  runtime_.SleepFor(options_.limits.idle_timeout + 5min);
  EXPECT_THAT(store_.ListKeys("cleanup/"), testing::IsEmpty());
}

TEST_F(CleanupTest, PausedCleanupLeavesTheDatabaseToItsNewOwner) {
  options_.retention = {.restore_window = 0s, .reader_grace_period = 1s, .cleanup_interval = 1h};
  TestProcess& owner = StartNode("a");
  options_.retention.cleanup_interval = 5s;
  const TestProcess& cleaner = StartNode("b");
  cleaner.FailManifestWrites(StoreFault::HoldRequest());
  AddAbandonedUpload();
  ASSERT_TRUE(cleaner.store->WaitForHeldRequests(1));
  ASSERT_OK(owner.Increment());
  const uint64_t version = GetManifest().version();
  cleaner.store->ReleaseHeldRequests();
  runtime_.SleepFor(1min);
  EXPECT_EQ(GetManifest().owner().node_id(), "a");
  EXPECT_EQ(GetManifest().version(), version);
}

TEST_F(CleanupTest, OverdueCleanupByAProgramLeavesTheDatabaseToANode) {
  options_.retention = {.restore_window = 0s, .reader_grace_period = 1s, .cleanup_interval = 1h};
  ASSERT_OK(StartNode("a").Increment());
  AddAbandonedUpload();
  options_.retention.cleanup_interval = 5s;
  ASSERT_OK(CreateDatabase(*StartProcess().engine, "other"));
  runtime_.SleepFor(1min);
  EXPECT_EQ(GetManifest().owner().node_id(), "a");
}

TEST_F(CleanupTest, CleanupByANodeFencesNoActiveUnleasedWriter) {
  options_.retention = {.restore_window = 0s, .reader_grace_period = 1s, .cleanup_interval = 1h};
  is_short_lived_ = false;
  TestProcess& writer = StartProcess();
  ASSERT_OK(writer.Increment());
  AddAbandonedUpload();
  options_.retention.cleanup_interval = 5s;
  StartNode("a");
  runtime_.SleepFor(30s);
  EXPECT_OK(writer.Increment());
  runtime_.SleepFor(2min);
  EXPECT_THAT(store_.ListKeys("cleanup/"), testing::IsEmpty());
}

TEST_F(CleanupTest, CleanupRevokesAFailedOwner) {
  options_.retention = {.restore_window = 0s, .reader_grace_period = 1s, .cleanup_interval = 5s};
  TestProcess& owner = StartNode("a");
  ASSERT_OK(owner.Increment());
  owner.Disconnect();
  AddAbandonedUpload();
  StartNode("b");
  runtime_.SleepFor(1min);
  EXPECT_THAT(store_.ListKeys("cleanup/"), testing::IsEmpty());
}

TEST_F(CleanupTest, CleanupAndAWaitingWriterShareOneTakeover) {
  options_.retention = {.restore_window = 0s, .reader_grace_period = 1s, .cleanup_interval = 1h};
  TestProcess& owner = StartNode("a");
  RewriteAllPages(owner);
  owner.Disconnect();
  const uint64_t epoch = GetManifest().epoch();
  options_.retention.cleanup_interval = 1min;
  TestProcess& successor = StartNode("b");
  while (successor.CountRequests(StoreMethod::kPut, "nodes/a") == 0) runtime_.SleepFor(100ms);
  ASSERT_OK(successor.Increment());
  EXPECT_EQ(GetManifest().epoch(), epoch + 1);
}

TEST_F(CleanupTest, NoKeyIsWrittenTwiceAcrossEvictions) {
  TestProcess& node = StartNode("a");
  for (int index = 0; index < 4; ++index) {
    ASSERT_OK(node.Increment(kLargePageCount));
    node.connections.clear();
    ASSERT_OK(node.engine->DropCaches(false));
  }
  EXPECT_EQ(GetManifest().epoch(), 2);
  EXPECT_EQ(ListObjects().size(), node.CountRequests(StoreMethod::kPut, "/objects/"));
  EXPECT_EQ(ReadCold(), 4);
}

// Lists two keys a page.
class SmallPageStore final : public ObjectStore {
 public:
  explicit SmallPageStore(ObjectStore& store) : store_(store) {}
  StoreRequestId Submit(StoreRequest request, StoreCallback callback) override {
    request.max_key_count = 2;
    return store_.Submit(std::move(request), std::move(callback));
  }
  void Cancel(StoreRequestId request_id) override { store_.Cancel(request_id); }

 private:
  ObjectStore& store_;
};

TEST_F(CleanupTest, SmallListingPagesGiveTheSameResult) {
  for (int index = 0; index < 3; ++index) RewriteAllPages(*tool_);
  PassRetention();
  const uint64_t expected_bytes = Collect(true).deleted_bytes;
  options_.store = std::make_shared<SmallPageStore>(store_);
  const auto engine = GetValueOrThrow(Engine::Create(options_));
  EXPECT_EQ(GetValueOrThrow(CollectGarbage(*engine, kTenant, false)).deleted_bytes, expected_bytes);
  ExpectNoGarbage();
}

TEST_F(CleanupTest, CollectingAllGarbageKeepsFewDatabasesOpenForEachJob) {
  for (int index = 0; index < 39; ++index) {
    ASSERT_OK(CreateDatabase(*tool_->engine, fmt::format("database-{}", index)));
  }
  options_.store = std::make_shared<SmallPageStore>(store_);
  const auto engine = GetValueOrThrow(Engine::Create(options_));
  int visit_count = 0;
  ASSERT_OK(CollectAllGarbage(*engine, {.job_count = 1}, [&](const auto&, const auto& report) {
    ++visit_count;
    EXPECT_LE(engine->GetStats().open_database_count, 32);
    return report.status();
  }));
  EXPECT_EQ(visit_count, 40);
}

TEST_F(CleanupTest, MarkerIsRoundedByAtMostTheGracePeriod) {
  options_.retention = {.restore_window = 0s, .reader_grace_period = 5s, .cleanup_interval = 24h};
  RewriteAllPages(StartProcess());
  options_.retention.cleanup_interval = 2s;
  StartNode("a");
  runtime_.SleepFor(30s);
  ExpectNoGarbage();
}

}  // namespace
}  // namespace coldpage
