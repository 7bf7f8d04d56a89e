#include "db/lifecycle/fleet_feed.h"

#include "db/commit/feed_collector.h"
#include "db/lifecycle/deletion.h"
#include "db/lifecycle/upgrade.h"
#include "tests/support/engine_fixture.h"

namespace coldpage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

bool IsFeedRecordWrite(const StoreRequest& request) {
  return request.method == StoreMethod::kPut && request.key.starts_with(kFeedRecordPrefix);
}

class FleetFeedTest : public EngineFixture {
 protected:
  FleetFeedTest() : reader_(StartProcess()) {
    runtime_.SleepFor(1min);
    EXPECT_THAT(ReadEntries(), ElementsAre("tenant create 1"));
  }

  // Returns "NAME KIND VERSION" for each entry after the previous call.
  std::vector<std::string> ReadEntries() {
    std::vector<std::string> entries;
    for (bool has_more = true; has_more;) {
      const FleetChanges page = GetValueOrThrow(ReadFleetChanges(*reader_.engine, cursor_));
      for (const DatabaseChange& change : page.changes) {
        entries.push_back(fmt::format("{} {} {}", change.database_name,
                                      GetChangeKindName(change.kind), change.version));
      }
      cursor_ = page.cursor;
      has_more = page.has_more;
    }
    return entries;
  }
  std::string DescribeState(std::string_view kind, const std::string& name = kTenant) {
    return fmt::format("{} {} {}", name, kind, GetManifest(name).state_version());
  }
  std::optional<std::set<std::string>> ListChangedNames(WallTime time) {
    return GetValueOrThrow(ListDatabasesChangedSince(*reader_.engine, time));
  }
  StatusCode GetReadCode(const std::string& cursor) {
    return ReadFleetChanges(*reader_.engine, cursor).status().code();
  }
  // Stores a record with the changes of `count` databases.
  void StoreChanges(const std::string& prefix, size_t count) {
    FeedRecord record;
    for (size_t index = 0; index < count; ++index) {
      record.changes.push_back({fmt::format("{}{}", prefix, index), 1, ChangeKind::kCommit,
                                ToWholeMilliseconds(runtime_.GetWallTime().time_since_epoch())});
    }
    ASSERT_OK(store_.ApplyRequest(
        MakeFeedRecordRequest({.writer_id = runtime_.GenerateRandom()}, record)));
  }
  // Only manifest requests and reads reach the store from now on.
  static void LoseRecords(const TestProcess& process, const StoreFault& manifest_fault = {}) {
    process.store->SetFaultHook([manifest_fault](const StoreRequest& request) {
      if (IsFeedRecordWrite(request)) return StoreFault::Fail();
      return IsManifestWrite(request) ? manifest_fault : StoreFault();
    });
  }
  // Stores the record of a writer whose deadline has just passed.
  void StoreCrashedRecord(std::vector<std::string> open_names, uint64_t age_milliseconds = 0) {
    const FeedRecord record{
        ToWholeMilliseconds(runtime_.GetWallTime().time_since_epoch()) - age_milliseconds,
        std::move(open_names)};
    ASSERT_OK(store_.ApplyRequest(MakeFeedRecordRequest(
        {.writer_id = runtime_.GenerateRandom(), .sequence = 1, .recovery_time = record.deadline},
        record)));
  }
  // Reads as the guide says, until an entry names `database_name`. Returns the elapsed time.
  Duration MeasureEntryDelay(const std::string& database_name) {
    const TimePoint start_time = runtime_.GetTime();
    while (runtime_.GetTime() < start_time + 2min) {
      const FleetChanges page = GetValueOrThrow(ReadFleetChanges(*reader_.engine, cursor_));
      cursor_ = page.cursor;
      if (std::ranges::count(page.changes, database_name, &DatabaseChange::database_name) > 0)
        break;
      if (!page.has_more) runtime_.SleepFor(1s);
    }
    return runtime_.GetTime() - start_time;
  }
  size_t CountRecords() { return store_.ListKeys(std::string(kFeedRecordPrefix)).size(); }

  TestProcess& reader_;
  std::string cursor_;
};

TEST_F(FleetFeedTest, EachKindOfChangeIsReportedOnceWithItsVersion) {
  Engine& engine = *tool_->engine;
  const auto expect_entry = [&](std::string_view kind, const std::string& name = kTenant) {
    runtime_.SleepFor(1500ms);
    EXPECT_THAT(ReadEntries(), ElementsAre(DescribeState(kind, name)));
  };
  ASSERT_OK(StartNode("a").Increment());
  expect_entry("commit");
  ASSERT_OK(tool_->Increment());
  expect_entry("commit");
  ASSERT_OK(ForkDatabase(engine, kTenant, "fork", {}));
  expect_entry("fork", "fork");
  ASSERT_OK(RestoreDatabase(engine, kTenant, "1"));
  expect_entry("restore");
  ASSERT_OK(DeleteDatabase(engine, kTenant, {}));
  expect_entry("delete");
  ASSERT_OK(UndeleteDatabase(engine, kTenant, {}));
  expect_entry("undelete");
  ASSERT_OK(CompactDatabase(engine, kTenant));
  ASSERT_OK(StartNode("b").Read());
  runtime_.SleepFor(30min);
  EXPECT_THAT(ReadEntries(), IsEmpty());
  EXPECT_EQ(CountRecords(), 0);
}

TEST_F(FleetFeedTest, CommitOfANodeWaitsForNoRecord) {
  TestProcess& node = StartNode("a");
  runtime_.SleepFor(5s);
  const auto measure_commit = [&] {
    const TimePoint start_time = runtime_.GetTime();
    EXPECT_OK(node.Increment());
    return runtime_.GetTime() - start_time;
  };
  EXPECT_LT(measure_commit(), 2 * kStoreDelay + 10ms);  // The manifest's read and write.
  for (const Duration idle_time : {1s, 30s, 45s, 600s}) {
    runtime_.SleepFor(idle_time);
    EXPECT_LT(measure_commit(), kStoreDelay + 10ms);
  }
  ASSERT_OK(CreateDatabase(*tool_->engine, "other"));
  ASSERT_OK(node.Read("other"));
  runtime_.SleepFor(150ms);
  const TimePoint start_time = runtime_.GetTime();
  ASSERT_OK(node.Increment(0, "other"));
  EXPECT_LT(runtime_.GetTime() - start_time, kStoreDelay + 10ms);
}

TEST_F(FleetFeedTest, WriteThatWakesWaitsForNoEarlierRecord) {
  ASSERT_OK(CreateDatabase(*tool_->engine, "other"));
  TestProcess& node = StartNode("a");
  runtime_.SleepFor(5s);
  ReadEntries();
  const Future<Status> read = StartTask([&] { return node.Read().status(); });
  runtime_.SleepFor(1ms);
  const TimePoint start_time = runtime_.GetTime();
  const Future<Status> wake =
      StartTask([&] { return node.Open("other")->BeginRead({.expects_commit = true}).status(); });
  runtime_.SleepFor(1ms);
  LoseRecords(node);  // Those in flight are still stored.
  ASSERT_OK(node.Increment(0, "other"));
  EXPECT_LT(runtime_.GetTime() - start_time, 2 * kStoreDelay + 10ms);
  ASSERT_OK(wake.WaitForValue());
  ASSERT_OK(read.WaitForValue());
  node.Disconnect();
  runtime_.SleepFor(1min);
  EXPECT_THAT(ReadEntries(), testing::Contains(DescribeState("unknown", "other")));
}

TEST_F(FleetFeedTest, CommitIsNotSentWithoutARecord) {
  TestProcess& writer = StartProcess();
  writer.store->SetFaultHook([](const StoreRequest& request) {
    return IsFeedRecordWrite(request) ? StoreFault::Fail(StatusCode::kPermissionDenied)
                                      : StoreFault();
  });
  EXPECT_EQ(writer.Increment().status().code(), StatusCode::kPermissionDenied);
  EXPECT_EQ(writer.CountRequests(StoreMethod::kPut, "/manifest"), 0);
}

TEST_F(FleetFeedTest, UnreportedCommitIsRecoveredWithinAMinute) {
  TestProcess& writer = StartProcess();
  ASSERT_OK(writer.Increment());
  runtime_.SleepFor(2s);
  ReadEntries();
  LoseRecords(writer);
  const WallTime start_time = runtime_.GetWallTime();
  ASSERT_OK(writer.Increment());
  EXPECT_EQ(ListChangedNames(start_time), std::set{kTenant});
  runtime_.SleepFor(45s);
  EXPECT_THAT(ReadEntries(), ElementsAre(DescribeState("unknown")));
  EXPECT_EQ(CountRecords(), 0);
  EXPECT_EQ(ListChangedNames(start_time), std::set{kTenant});
}

TEST_F(FleetFeedTest, ReaderThatIsRefusedAManifestDelaysAndDropsNoEntry) {
  TestProcess& refused_reader = StartProcess();
  refused_reader.store->SetFaultHook([](const StoreRequest& request) {
    return request.key.ends_with("/manifest") ? StoreFault::Fail(StatusCode::kPermissionDenied)
                                              : StoreFault();
  });
  FeedRecord record{.deadline = ToWholeMilliseconds(runtime_.GetWallTime().time_since_epoch())};
  record.open_names.push_back(kTenant);
  ASSERT_OK(store_.ApplyRequest(
      MakeFeedRecordRequest({.writer_id = 1, .recovery_time = record.deadline}, record)));
  runtime_.SleepFor(1s);
  EXPECT_FALSE(GetValueOrThrow(ReadFleetChanges(*refused_reader.engine, cursor_)).has_more);
  EXPECT_THAT(ReadEntries(), ElementsAre(DescribeState("unknown")));
}

TEST_F(FleetFeedTest, WriteThatArrivesAfterTheRecoveryIsRefusedOrReported) {
  TestProcess& writer = StartProcess();
  ASSERT_OK(writer.Increment());
  LoseRecords(writer, StoreFault::HoldRequest());
  const auto commit = StartTask([&] { return writer.Increment(); });
  runtime_.SleepFor(1h);
  ReadEntries();
  EXPECT_EQ(CountRecords(), 0);
  LoseRecords(writer);
  writer.store->ReleaseHeldRequests();
  runtime_.SleepFor(1min);
  EXPECT_EQ(ReadCold(), 1);
  writer.Reconnect();
  runtime_.SleepFor(20s);
  EXPECT_EQ(ReadCold(), 2);
  EXPECT_THAT(ReadEntries(), testing::Contains(DescribeState("commit")));
}

TEST_F(FleetFeedTest, CreationThatArrivesAfterTheRecoveryIsReported) {
  TestProcess& writer = StartProcess();
  writer.FailManifestWrites(StoreFault::HoldRequest(), 100'000);
  const auto creation = StartTask([&] { return CreateDatabase(*writer.engine, "late"); });
  runtime_.SleepFor(5s);
  LoseRecords(writer, StoreFault::HoldRequest());
  for (int minute = 0; minute < 3; ++minute) {
    runtime_.SleepFor(1min);
    EXPECT_THAT(ReadEntries(), IsEmpty());
  }
  LoseRecords(writer);
  writer.store->ReleaseHeldRequests();
  runtime_.SleepFor(25s);
  EXPECT_THAT(ReadEntries(), ElementsAre("late unknown 1"));
}

TEST_F(FleetFeedTest, RelayStoresTheChangesOfAnotherProcess) {
  TestProcess& node = StartNode("a");
  TestProcess& relay = StartNode("b");
  ChangeRecorder& recorder = node.engine->GetContext().change_recorder;
  for (const bool is_reachable : {true, false}) {
    const auto send = [&](const std::string& bytes) {
      if (!is_reachable) return Status(StatusCode::kUnavailable, "timeout");
      return relay.engine->GetContext().change_recorder.StoreRelayedChanges(bytes, 2s);
    };
    recorder.RelayChanges(send);
    ASSERT_OK(node.Increment());
    node.store->ResetCounters();
    recorder.RelayChanges(send);
    runtime_.SleepFor(200ms);
    EXPECT_EQ(node.CountRequests(StoreMethod::kPut, kFeedRecordPrefix), is_reachable ? 0 : 1);
    EXPECT_THAT(ReadEntries(), ElementsAre(DescribeState("commit")));
  }
}

TEST_F(FleetFeedTest, ConcurrentReadersGetTheSameEntriesInPages) {
  constexpr size_t kChangeCount = 3000;
  const WallTime start_time = runtime_.GetWallTime();
  std::vector<Future<std::vector<DatabaseChange>>> results;
  results.reserve(3);
  for (int index = 0; index < 3; ++index) {
    results.push_back(StartTask([&, engine = StartProcess().engine.get(), start = cursor_] {
      std::vector<DatabaseChange> changes;
      for (std::string cursor = start; changes.size() < 3 * kChangeCount;) {
        const FleetChanges page = GetValueOrThrow(ReadFleetChanges(*engine, cursor));
        EXPECT_LE(page.changes.size(), FeedHead::kSegmentEntryCount);
        changes.insert(changes.end(), page.changes.begin(), page.changes.end());
        cursor = page.cursor;
      }
      return changes;
    }));
  }
  for (const char* prefix : {"a", "b", "c"}) {
    StoreChanges(prefix, kChangeCount);
    runtime_.SleepFor(730ms);
  }
  for (const auto& result : results) EXPECT_EQ(result.WaitForValue(), results[0].WaitForValue());
  EXPECT_EQ(ReadEntries().size(), 3 * kChangeCount);
  EXPECT_EQ(ListChangedNames(start_time)->size(), 3 * kChangeCount);
}

TEST_F(FleetFeedTest, DeferrableCollectionStaysBelowTheRequestLimitOfTheStore) {
  constexpr size_t kRecordCount = 600;
  for (size_t index = 0; index < kRecordCount; ++index) StoreChanges(fmt::format("{}-", index), 1);
  size_t throttled_count = 0;
  tool_->store->SetDelay(100ms);
  // The store accepts 100 GETs a second, and a burst of as many.
  tool_->store->SetFaultHook(
      [&, refill_time = runtime_.GetTime()](const StoreRequest& request) mutable {
        if (request.method != StoreMethod::kGet) return StoreFault();
        const TimePoint next_time = std::max(refill_time, runtime_.GetTime()) + 10ms;
        if (next_time > runtime_.GetTime() + 1s) {
          ++throttled_count;
          return StoreFault::Fail(StatusCode::kThrottled);
        }
        refill_time = next_time;
        return StoreFault();
      });
  EXPECT_OK(MaintainChangeFeed(tool_->engine->GetContext(), /*is_deferrable=*/true));
  tool_->store->SetFaultHook(nullptr);
  EXPECT_LT(throttled_count, 32);
  EXPECT_EQ(CountRecords(), 0);
  EXPECT_EQ(ReadEntries().size(), kRecordCount);
}

TEST_F(FleetFeedTest, DeferrableCollectionSendsFewRequestsWhileTheCpusAreFull) {
  constexpr size_t kRecordCount = 200;
  for (size_t index = 0; index < kRecordCount; ++index) StoreChanges(fmt::format("{}-", index), 1);
  LoadMonitor& load_monitor = tool_->engine->GetScheduler().GetLoadMonitor();
  std::vector<TimePoint> deletion_times;
  tool_->store->SetDelay(100ms);
  tool_->store->SetFaultHook([&](const StoreRequest& request) {
    load_monitor.ReportLoad(LoadState::kSaturated, Bottleneck::kCpu);
    if (request.method == StoreMethod::kDelete) deletion_times.push_back(runtime_.GetTime());
    return StoreFault();
  });
  EXPECT_OK(MaintainChangeFeed(tool_->engine->GetContext(), /*is_deferrable=*/true));
  tool_->store->SetFaultHook(nullptr);
  ASSERT_GE(deletion_times.size(), kRecordCount);
  EXPECT_LT(deletion_times.size() / ToSeconds(deletion_times.back() - deletion_times.front()), 100);
  EXPECT_EQ(ReadEntries().size(), kRecordCount);
}

TEST_F(FleetFeedTest, SlowCollectionRecoversNoRecordThatWasCurrentWhenListed) {
  ASSERT_OK(StartNode("a").Increment());
  for (size_t index = 0; index < 1600; ++index) StoreChanges(fmt::format("{}-", index), 1);
  tool_->store->SetDelay(700ms);
  tool_->store->ResetCounters();
  EXPECT_OK(MaintainChangeFeed(tool_->engine->GetContext(), /*is_deferrable=*/true));
  EXPECT_EQ(std::ranges::count(tool_->store->GetRequestLog(), GetManifestKey(kTenant),
                               &LoggedRequest::key),
            0);
}

TEST_F(FleetFeedTest, ShutdownEndsADeferrableCollectionWithoutLosingChanges) {
  StoreChanges("database", 3);
  ASSERT_OK(tool_->engine->Shutdown());
  EXPECT_EQ(MaintainChangeFeed(tool_->engine->GetContext(), /*is_deferrable=*/true).code(),
            StatusCode::kCancelled);
  EXPECT_EQ(ReadEntries().size(), 3);
}

TEST_F(FleetFeedTest, OldEntriesAreDeletedAndTheirCursorsExpire) {
  const std::string old_cursor = cursor_;
  const WallTime old_time = runtime_.GetWallTime();
  StoreChanges("old", 3 * FeedHead::kSegmentEntryCount);
  ReadEntries();
  StoreChanges("last", 1);
  ReadEntries();
  Engine& engine = *tool_->engine;
  ASSERT_OK(MaintainChangeFeed(engine.GetContext()));
  EXPECT_EQ(store_.ListKeys(std::string(kFeedSegmentPrefix)).size(), 3);
  runtime_.AdvanceWallTime(7 * 24h + 1min);
  const WallTime new_time = runtime_.GetWallTime() - 1s;
  StoreChanges("new", 2 * FeedHead::kSegmentEntryCount);
  ASSERT_OK(MaintainChangeFeed(engine.GetContext()));
  StoreChanges("newest", 1);
  ASSERT_OK(MaintainChangeFeed(engine.GetContext()));
  EXPECT_EQ(store_.ListKeys(std::string(kFeedSegmentPrefix)).size(), 2);
  const Status status = ReadFleetChanges(engine, old_cursor).status();
  EXPECT_EQ(status.code(), StatusCode::kCursorExpired);
  EXPECT_THAT(status.message(), testing::HasSubstr("cursor=now"));
  EXPECT_EQ(ReadEntries().size(), 2 * FeedHead::kSegmentEntryCount + 1);
  EXPECT_EQ(ListChangedNames(old_time), std::nullopt);
  EXPECT_EQ(ListChangedNames(new_time)->size(), 2 * FeedHead::kSegmentEntryCount + 1);
}

TEST_F(FleetFeedTest, EntriesStayForTheRestoreWindowOfTheStore) {
  const std::string old_cursor = cursor_;
  options_.retention.restore_window = 30 * 24h;
  ASSERT_OK(StartNode("a").Increment());
  StoreChanges("old", 2 * FeedHead::kSegmentEntryCount);
  ReadEntries();
  StoreChanges("last", 1);
  ReadEntries();
  runtime_.AdvanceWallTime(8 * 24h);
  ASSERT_OK(MaintainChangeFeed(tool_->engine->GetContext()));
  EXPECT_EQ(GetReadCode(old_cursor), StatusCode::kOk);
}

TEST_F(FleetFeedTest, LostEntriesAreNoSilentGap) {
  const std::string head_key(kFeedHeadKey);
  const std::string old_head(store_.GetObject(head_key)->view());
  StoreChanges("lost", 1);
  ReadEntries();
  store_.PutObject(head_key, old_head);
  EXPECT_EQ(GetReadCode(cursor_), StatusCode::kCursorExpired);
  StoreChanges("other", 2);
  EXPECT_EQ(GetReadCode(cursor_), StatusCode::kCursorExpired);

  for (const bool damages_head : {false, true}) {
    runtime_.SleepFor(1min);
    cursor_ = kLatestFeedCursor;
    EXPECT_THAT(ReadEntries(), IsEmpty());
    const WallTime time = runtime_.GetWallTime();
    EXPECT_NE(ListChangedNames(time), std::nullopt);
    StoreChanges("damaged", 1);
    store_.PutObject(damages_head ? head_key : store_.ListKeys("changes/pending/").at(0), "damage");
    EXPECT_EQ(ListChangedNames(time), std::nullopt);
    EXPECT_EQ(GetReadCode(cursor_), StatusCode::kCursorExpired);
    EXPECT_EQ(ListChangedNames(time), std::nullopt);
  }
  EXPECT_EQ(GetReadCode("12"), StatusCode::kInvalidArgument);
}

TEST_F(FleetFeedTest, CursorAtTheEndOfASegmentExpiresAfterARollback) {
  const auto fill_segment = [&](const std::string& prefix) {
    StoreChanges(prefix, FeedHead::kSegmentEntryCount + 10);
    ASSERT_OK(ReadFleetChanges(*reader_.engine, kLatestFeedCursor));
    StoreChanges("last", 1);
    ASSERT_OK(ReadFleetChanges(*reader_.engine, kLatestFeedCursor));
  };
  const std::string head_key(kFeedHeadKey);
  const Bytes head = GetValueOrThrow(store_.ApplyRequest({.key = head_key})).body;
  fill_segment("lost");
  const std::string cursor = GetValueOrThrow(ReadFleetChanges(*reader_.engine, "")).cursor;
  EXPECT_EQ(GetReadCode(cursor), StatusCode::kOk);
  ASSERT_OK(store_.ApplyRequest({.method = StoreMethod::kPut, .key = head_key, .body = head}));
  fill_segment("new");
  EXPECT_EQ(GetReadCode(cursor), StatusCode::kCursorExpired);
}

TEST_F(FleetFeedTest, MissingHeadCoversNoEarlierTime) {
  const WallTime time = runtime_.GetWallTime();
  StoreChanges("lost", 1);
  ReadEntries();
  store_.DeleteObject(std::string(kFeedHeadKey));
  EXPECT_EQ(ListChangedNames(time), std::nullopt);
  EXPECT_EQ(GetReadCode(cursor_), StatusCode::kCursorExpired);
  EXPECT_EQ(ListChangedNames(time), std::nullopt);
}

TEST_F(FleetFeedTest, ReaderOfAnUnusedStoreExcludesEarlierReleases) {
  for (const std::string& key : store_.ListKeys()) store_.DeleteObject(key);
  ASSERT_OK(ReadFleetChanges(*StartProcess().engine, ""));
  EXPECT_TRUE(store_.GetObject("format"));
}

TEST_F(FleetFeedTest, RecoveryOfManyNamesDelaysNoOtherEntry) {
  FeedRecord record{.deadline = ToWholeMilliseconds(runtime_.GetWallTime().time_since_epoch())};
  for (int index = 0; index < 20'000; ++index) record.open_names.push_back(std::to_string(index));
  record.open_names.push_back(kTenant);  // It is recovered last.
  ASSERT_OK(store_.ApplyRequest(
      MakeFeedRecordRequest({.writer_id = 1, .recovery_time = record.deadline}, record)));
  StoreChanges("other", 1);
  const TimePoint start_time = runtime_.GetTime();
  const FleetChanges page = GetValueOrThrow(ReadFleetChanges(*reader_.engine, cursor_));
  EXPECT_LT(runtime_.GetTime() - start_time, 3s);
  EXPECT_EQ(page.changes.size(), 1);
  EXPECT_TRUE(page.has_more);
  EXPECT_THAT(ReadEntries(), ElementsAre("other0 commit 1", DescribeState("unknown")));
}

TEST_F(FleetFeedTest, NamesOfALostZoneAreReportedBeforeTheirBarriers) {
  constexpr size_t kWriterCount = 60;
  constexpr size_t kNameCount = 1200;
  std::vector<std::vector<std::string>> names(kWriterCount);
  for (size_t index = 0; index < kNameCount; ++index) {
    const std::string& name =
        names[index % kWriterCount].emplace_back(fmt::format("d{:04}", index));
    ASSERT_OK(CreateDatabase(*tool_->engine, name));
  }
  runtime_.SleepFor(2s);
  ReadEntries();
  for (size_t index = 0; index < kWriterCount; ++index) StoreCrashedRecord(names[index], index);
  reader_.store->SetFaultHook([](const StoreRequest& request) {
    return IsManifestWrite(request) ? StoreFault::HoldRequest() : StoreFault();
  });
  EXPECT_LT(MeasureEntryDelay(fmt::format("d{:04}", kNameCount - 1)), 3s);
  reader_.store->SetFaultHook(nullptr);
  reader_.store->ReleaseHeldRequests();
  EXPECT_THAT(ReadEntries(), IsEmpty());
  EXPECT_EQ(reader_.CountRequests(StoreMethod::kPut, "/manifest"), kNameCount);
}

TEST_F(FleetFeedTest, WriteBetweenTheReportAndTheBarrierIsReported) {
  TestProcess& writer = StartProcess();
  ASSERT_OK(writer.Increment());
  LoseRecords(writer, StoreFault::HoldRequest());
  const auto commit = StartTask([&] { return writer.Increment(); });
  runtime_.SleepFor(45s);
  reader_.store->SetFaultHook([](const StoreRequest& request) {
    return IsManifestWrite(request) ? StoreFault::HoldRequest() : StoreFault();
  });
  EXPECT_LT(MeasureEntryDelay(kTenant), 3s);
  writer.store->ReleaseHeldRequests();
  runtime_.SleepFor(1s);
  ASSERT_EQ(ReadCold(), 2);
  reader_.store->SetFaultHook(nullptr);
  reader_.store->ReleaseHeldRequests();
  EXPECT_THAT(ReadEntries(), ElementsAre(DescribeState("unknown")));
}

TEST_F(FleetFeedTest, UnresponsivePrefixOfARecoveredNameDelaysNoOtherEntry) {
  ASSERT_OK(CreateDatabase(*tool_->engine, "slow"));
  runtime_.SleepFor(2s);
  ReadEntries();
  reader_.store->SetFaultHook([](const StoreRequest& request) {
    return request.key == GetManifestKey("slow") ? StoreFault::HoldRequest() : StoreFault();
  });
  for (int round_index = 0; round_index < 10; ++round_index) {
    StoreCrashedRecord({"slow", kTenant});
    EXPECT_LT(MeasureEntryDelay(kTenant), 5s);
    StoreChanges("other", 1);
    EXPECT_LT(MeasureEntryDelay("other0"), 2500ms);
  }
  reader_.store->SetFaultHook(nullptr);
  EXPECT_LT(MeasureEntryDelay("slow"), 40s);
}

TEST_F(FleetFeedTest, PollsOfAbsentNamesDelayNoRecovery) {
  std::vector<std::string> names(20'000);
  for (size_t index = 0; index < names.size(); ++index) names[index] = std::to_string(index);
  StoreCrashedRecord(names);
  ReadEntries();
  runtime_.SleepFor(21s);
  StoreCrashedRecord({kTenant});
  EXPECT_LT(MeasureEntryDelay(kTenant), 2500ms);
}

TEST_F(FleetFeedTest, LargeRecoveryRunsInOneProcessUntilItsClaimExpires) {
  std::vector<std::string> names(2000);
  for (size_t index = 0; index < names.size(); ++index) names[index] = std::to_string(index);
  names.push_back(kTenant);
  StoreCrashedRecord(names);
  TestProcess& paused_reader = StartProcess();
  paused_reader.store->SetFaultHook([](const StoreRequest& request) {
    return request.key.ends_with("/manifest") ? StoreFault::HoldRequest() : StoreFault();
  });
  EXPECT_TRUE(GetValueOrThrow(ReadFleetChanges(*paused_reader.engine, cursor_)).has_more);
  paused_reader.Disconnect();
  reader_.store->ResetCounters();
  const auto page = GetValueOrThrow(ReadFleetChanges(*reader_.engine, cursor_));
  EXPECT_THAT(page.changes, IsEmpty());
  EXPECT_TRUE(page.has_more);
  EXPECT_EQ(reader_.CountRequests(StoreMethod::kGet, "/manifest"), 0);
  EXPECT_LT(MeasureEntryDelay(kTenant), 10s);
}

TEST_F(FleetFeedTest, QueriedAbsentNamesAreClosedWithinASecond) {
  TestProcess& node = StartNode("a");
  ASSERT_OK(node.Increment());
  EXPECT_EQ(node.Read("read").status().code(), StatusCode::kNoSuchDatabase);
  EXPECT_EQ(node.Increment(0, "written").status().code(), StatusCode::kNoSuchDatabase);
  runtime_.SleepFor(1500ms);
  EXPECT_EQ(ListChangedNames(runtime_.GetWallTime()), std::set{kTenant});
  node.store->ResetCounters();
  EXPECT_EQ(node.Read("read").status().code(), StatusCode::kNoSuchDatabase);
  runtime_.SleepFor(2s);
  EXPECT_EQ(node.CountRequests(StoreMethod::kPut, kFeedRecordPrefix), 0);
}

TEST_F(FleetFeedTest, SlowDeletionsDelayNoReader) {
  for (int index = 0; index < 200; ++index) StoreChanges(fmt::format("{}-", index), 1);
  reader_.store->SetFaultHook([](const StoreRequest& request) {
    return request.method == StoreMethod::kDelete ? StoreFault::HoldRequest() : StoreFault();
  });
  EXPECT_LT(MeasureEntryDelay("199-0"), 2s);
  reader_.store->SetFaultHook(nullptr);
  reader_.store->ReleaseHeldRequests();
  runtime_.SleepFor(10s);
  EXPECT_EQ(CountRecords(), 0);
}

TEST_F(FleetFeedTest, ThrottledReaderReturnsTheHeadOfAnotherCollector) {
  StoreChanges("other", 1);
  reader_.store->SetFaultHook([](const StoreRequest& request) {
    return request.method == StoreMethod::kPut && request.key == kFeedHeadKey
               ? StoreFault::Fail(StatusCode::kThrottled)
               : StoreFault();
  });
  const auto delay = StartTask([&] { return MeasureEntryDelay("other0"); });
  runtime_.SleepFor(500ms);
  ASSERT_OK(ReadFleetChanges(*tool_->engine, ""));
  EXPECT_LT(delay.WaitForValue(), 2s);
  StoreChanges("uncollected", 1);
  EXPECT_EQ(GetReadCode(cursor_), StatusCode::kThrottled);
}

TEST_F(FleetFeedTest, CollectorContinuesAfterSlowWritesOfTheHead) {
  reader_.store->SetDelay(2500ms);
  StoreChanges("other", 1);
  EXPECT_THAT(ReadEntries(), ElementsAre("other0 commit 1"));
  runtime_.SleepFor(10s);
  EXPECT_EQ(CountRecords(), 0);
}

TEST_F(FleetFeedTest, StoppedFeedIsRefusedUntilTheNextFinalization) {
  const WallTime time = runtime_.GetWallTime();
  ASSERT_OK(StopChangeFeed(reader_.engine->GetScheduler()));
  EXPECT_EQ(GetReadCode(cursor_), StatusCode::kUnsupported);
  EXPECT_EQ(ListChangedNames(runtime_.GetWallTime()), std::nullopt);
  ASSERT_OK(FinalizeUpgrade(*tool_->engine));
  EXPECT_EQ(GetReadCode(cursor_), StatusCode::kCursorExpired);
  EXPECT_EQ(ListChangedNames(time), std::nullopt);
  EXPECT_EQ(ListChangedNames(runtime_.GetWallTime()), std::set<std::string>());
}

TEST_F(FleetFeedTest, ProgramsCollectTheRecordsOfAStoreWithoutNodesOrReaders) {
  for (int index = 0; index < 200; ++index) StoreChanges(fmt::format("p{}-", index), 1);
  runtime_.SleepFor(2min);
  TestProcess& writer = StartProcess();
  ASSERT_OK(writer.Increment());
  ASSERT_OK(writer.engine->Shutdown());
  EXPECT_LE(CountRecords(), 3);
  EXPECT_EQ(ReadEntries().size(), 201);
}

TEST_F(FleetFeedTest, OneOfManyConcurrentProgramsCollectsTheOverdueRecords) {
  constexpr size_t kRecordCount = 200;
  for (int round_index = 0; round_index < 2; ++round_index) {
    for (size_t index = 0; index < kRecordCount; ++index) StoreChanges(std::to_string(index), 1);
    runtime_.SleepFor(65s);
    std::vector<TestProcess*> programs;
    std::vector<Future<Status>> results;
    for (int index = 0; index < 8; ++index) {
      Engine* const engine = programs.emplace_back(&StartProcess())->engine.get();
      results.push_back(StartTask([this, engine, index]() -> Status {
        RETURN_IF_ERROR(engine->GetContext().probe.WaitForResult());
        runtime_.SleepFor(index / 2 * kStoreDelay);
        return MaintainNeglectedFeed(engine->GetContext());
      }));
    }
    size_t read_count = 0;
    for (size_t index = 0; index < programs.size(); ++index) {
      EXPECT_OK(results[index].WaitForValue());
      read_count += programs[index]->CountRequests(StoreMethod::kGet, kFeedRecordPrefix);
    }
    EXPECT_EQ(read_count, kRecordCount);
    EXPECT_EQ(CountRecords(), 0);
    EXPECT_EQ(ReadEntries().size(), kRecordCount);
  }
}

TEST_F(FleetFeedTest, ClaimOfAFailedCollectionExpiresAndDelaysNoReader) {
  const auto store_overdue_records = [this] {
    for (int index = 0; index < 200; ++index) StoreChanges(std::to_string(index), 1);
    runtime_.SleepFor(65s);
  };
  TestProcess& failing_program = StartProcess();
  ASSERT_OK(failing_program.engine->GetContext().probe.WaitForResult());
  failing_program.store->SetFaultHook([](const StoreRequest& request) {
    return request.key == kFeedHeadKey ? StoreFault::Fail(StatusCode::kPermissionDenied)
                                       : StoreFault();
  });
  store_overdue_records();
  EXPECT_FALSE(MaintainNeglectedFeed(failing_program.engine->GetContext()).ok());
  EXPECT_EQ(ReadEntries().size(), 200);

  store_overdue_records();
  EXPECT_FALSE(MaintainNeglectedFeed(failing_program.engine->GetContext()).ok());
  EXPECT_OK(MaintainNeglectedFeed(tool_->engine->GetContext()));
  EXPECT_EQ(CountRecords(), 200);
  runtime_.SleepFor(61s);
  EXPECT_OK(MaintainNeglectedFeed(tool_->engine->GetContext()));
  EXPECT_EQ(CountRecords(), 0);
}

}  // namespace
}  // namespace coldpage
