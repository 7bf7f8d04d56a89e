#include "tests/support/engine_fixture.h"
#include "tests/support/test_files.h"

namespace coldpage {
namespace {

using ReadTest = EngineFixture;

TEST_F(ReadTest, ReadUnderLoadWritesNothingToDisk) {
  ASSERT_OK(tool_->Increment());
  ASSERT_OK(CompactDatabase(*tool_->engine, kTenant));
  const TemporaryDirectory directory;
  options_.cache.disk_directory = directory.GetPath();
  TestProcess& reader = StartProcess();
  for (const LoadState state : {LoadState::kBusy, LoadState::kIdle}) {
    ASSERT_OK(reader.engine->DropCaches(/*keeps_disk_cache=*/false));
    reader.engine->GetScheduler().GetLoadMonitor().ReportLoad(state);
    ASSERT_OK(reader.Read());
    runtime_.SleepFor(10s);
    EXPECT_EQ(reader.engine->GetCache().GetStats().disk_bytes > 0, state == LoadState::kIdle);
  }
}

TEST_F(ReadTest, ColdReadPrefetchesFromTheHintAndAnswersFromTheManifest) {
  ASSERT_OK(tool_->Increment());
  ASSERT_OK(CompactDatabase(*tool_->engine, kTenant));
  for (const bool is_hint_outdated : {false, true}) {
    if (is_hint_outdated) {
      ASSERT_OK(tool_->Increment());
    }
    TestProcess& reader = StartProcess();
    reader.store->SetFaultHook([](const StoreRequest& request) {
      return StoreFault{.reply_delay = request.key.ends_with("/manifest") ? 50ms : 0ms};
    });
    std::vector<std::shared_ptr<Snapshot>> prefetched;
    const DatabaseVersion version = GetValueOrThrow(reader.Open()->BeginRead(
        {.prefetch = [&](const auto& hint) { prefetched.push_back(hint); }}));
    EXPECT_EQ(reader.store->GetCounters().request_count, 2);
    ASSERT_EQ(prefetched.size(), is_hint_outdated ? 2 : 1);
    EXPECT_EQ(prefetched.front() != version.snapshot, is_hint_outdated);
    EXPECT_EQ(prefetched.back(), version.snapshot);
    EXPECT_VALUE(ReadCounter(*version.snapshot), is_hint_outdated ? 2 : 1);
  }
}

TEST_F(ReadTest, ColdReadPrefetchesOnceIfTheManifestArrivesFirst) {
  ASSERT_OK(CompactDatabase(*tool_->engine, kTenant));
  TestProcess& reader = StartProcess();
  reader.store->SetFaultHook([](const StoreRequest& request) {
    return StoreFault{.reply_delay = request.key.ends_with("/boot") ? 50ms : 0ms};
  });
  std::vector<std::shared_ptr<Snapshot>> prefetched;
  const DatabaseVersion version = GetValueOrThrow(reader.Open()->BeginRead(
      {.prefetch = [&](const auto& snapshot) { prefetched.push_back(snapshot); }}));
  EXPECT_EQ(prefetched, std::vector{version.snapshot});
}

TEST_F(ReadTest, DelayedReplyDoesNotLowerTheVersion) {
  TestProcess& reader = StartProcess();
  ASSERT_OK(reader.Read());
  ASSERT_OK(tool_->Increment());
  reader.store->SetFaultHook([](const StoreRequest&) { return StoreFault{.reply_delay = 900ms}; });
  const auto delayed = StartTask([&] { return reader.Read(); });
  runtime_.SleepFor(kStoreDelay);
  reader.Reconnect();
  ASSERT_OK(tool_->Increment());
  EXPECT_VALUE(reader.Read(), 2);
  EXPECT_VALUE(delayed.WaitForValue(), 2);
}

TEST_F(ReadTest, ConcurrentReadsShareOnlyLaterRequests) {
  TestProcess& reader = StartProcess();
  ASSERT_OK(reader.Read());
  ASSERT_OK(tool_->Increment());
  reader.store->ResetCounters();
  reader.store->SetFaultHook([](const StoreRequest&) { return StoreFault{.reply_delay = 500ms}; });
  const auto early = StartTask([&] {
    return RunInParallel(runtime_, 50, 50, [&](size_t) { return reader.Read().status(); });
  });
  runtime_.SleepFor(kStoreDelay);
  ASSERT_OK(tool_->Increment());
  EXPECT_VALUE(reader.Read(), 2);
  ASSERT_OK(early.WaitForValue());
  EXPECT_LE(reader.store->GetCounters().request_count, 10);
}

TEST_F(ReadTest, FailedValidationIsAnError) {
  TestProcess& reader = StartProcess();
  ASSERT_OK(reader.Read());
  reader.Disconnect();
  EXPECT_STATUS(reader.Read(), kUnavailable);
}

TEST_F(ReadTest, DamagedManifestIsFetchedAgain) {
  TestProcess& reader = StartProcess();
  reader.store->SetFaultHook([damage_count = 1](const StoreRequest& request) mutable {
    return request.key.ends_with("/manifest") && damage_count-- > 0 ? StoreFault::DamageBody(30)
                                                                    : StoreFault();
  });
  EXPECT_VALUE(reader.Read(), 0);
  store_.PutObject(GetManifestKey(kTenant), "damaged");
  EXPECT_STATUS(reader.Read(), kCorrupt);
}

TEST_F(ReadTest, MissingReferencedObjectIsCorrupt) {
  ASSERT_OK(tool_->Increment(1000));
  for (const auto& key : store_.ListKeys(GetDatabasePrefix(kTenant) + "objects/")) {
    store_.DeleteObject(key);
  }
  EXPECT_STATUS(StartProcess().Read(), kCorrupt);
}

TEST_F(ReadTest, IdleDatabaseIsEvictedAndCostsNoRequests) {
  options_.limits.idle_timeout = 10s;
  TestProcess& node = StartNode("a");
  ASSERT_OK(node.Increment());
  node.connections.clear();
  runtime_.SleepFor(8s);
  EXPECT_EQ(node.CountRequests(StoreMethod::kPut, "/boot"), 1);
  node.store->ResetCounters();
  runtime_.SleepFor(118 * 255ms);
  EXPECT_EQ(node.engine->GetStats().open_database_count, 0);
  // One record of the change feed closes the name.
  EXPECT_EQ(node.store->GetCounters().request_count, 119);
  EXPECT_EQ(node.CountRequests(StoreMethod::kPut, kFeedRecordPrefix), 1);
  node.store->ResetCounters();
  runtime_.SleepFor(118 * 255ms);
  // Only the lease polls remain, one every 255 ms.
  EXPECT_EQ(node.store->GetCounters().request_count, 118);
  EXPECT_EQ(node.CountRequests(StoreMethod::kGet, "nodes/a"), 118);

  // Ownership outlasts idleness.
  EXPECT_VALUE(node.Read(), 1);
  EXPECT_TRUE(node.Open()->CanReadUnderLease());
  EXPECT_EQ(node.CountRequests(StoreMethod::kPut, "/manifest"), 0);
}

TEST_F(ReadTest, IdleDatabaseLeavesItsSnapshotToTheCaches) {
  TestProcess& node = StartNode("a");
  for (const uint64_t counter : {1, 2}) {
    ASSERT_OK(node.Increment(100));
    node.connections.clear();
    runtime_.SleepFor(10s);
    const std::weak_ptr snapshot = GetValueOrThrow(node.Open()->BeginRead({})).snapshot;
    runtime_.SleepFor(40s);
    EXPECT_TRUE(snapshot.expired());
    EXPECT_EQ(node.engine->GetStats().open_database_count, 1);

    const bool is_evicted = counter == 2;
    if (is_evicted) node.engine->GetCache().Clear();
    node.store->ResetCounters();
    EXPECT_VALUE(node.Read(), counter);
    EXPECT_EQ(node.CountRequests(StoreMethod::kGet, GetDatabasePrefix(kTenant)) > 0, is_evicted);
  }
}

TEST_F(ReadTest, OpenDatabaseCountIsBounded) {
  options_.limits.max_open_database_count = 16;
  TestProcess& process = StartProcess();
  const std::shared_ptr<Database> referenced = process.Open();
  for (int index = 0; index < 200; ++index) process.Open(std::to_string(index));
  EXPECT_LE(process.engine->GetStats().open_database_count, 17);
  EXPECT_EQ(process.Open(), referenced);
}

TEST_F(ReadTest, UnresolvedWritePreventsEviction) {
  options_.limits.idle_timeout = 1s;
  TestProcess& node = StartNode("a");
  node.FailManifestWrites(StoreFault::Fail(), 1000);
  EXPECT_STATUS(node.Increment(), kCommitUnknown);
  node.connections.clear();
  runtime_.SleepFor(10s);
  EXPECT_EQ(node.engine->GetStats().open_database_count, 1);
  node.Reconnect();
  runtime_.SleepFor(10s);
  EXPECT_EQ(node.engine->GetStats().open_database_count, 0);
}

TEST_F(ReadTest, DropCachesMakesTheNextReadCold) {
  TestProcess& node = StartNode("a");
  ASSERT_OK(node.Increment(100));
  node.connections.clear();
  ASSERT_OK(node.engine->DropCaches(false));
  EXPECT_EQ(node.engine->GetStats().open_database_count, 0);
  EXPECT_EQ(GetManifest().content().log_size(), 0);
  EXPECT_VALUE(node.Read(), 1);
  EXPECT_EQ(node.engine->GetStats().cold_load_count, 2);
}

TEST_F(ReadTest, DropCachesEvictsADatabaseThatAScanReferences) {
  TestProcess& node = StartNode("a");
  ASSERT_OK(node.Increment(100));
  node.connections.clear();
  auto scanned_databases = node.engine->GetRegistry().ListDatabases();
  // This call finishes the background work, so the next one sends no store request.
  ASSERT_OK(node.engine->DropCaches(false));
  EXPECT_EQ(node.engine->GetStats().open_database_count, 1);
  runtime_.Spawn([this, databases = std::move(scanned_databases)]() mutable {
    runtime_.SleepFor(50ms);
    databases.clear();
  });
  ASSERT_OK(node.engine->DropCaches(false));
  EXPECT_EQ(node.engine->GetStats().open_database_count, 0);
}

}  // namespace
}  // namespace coldpage
