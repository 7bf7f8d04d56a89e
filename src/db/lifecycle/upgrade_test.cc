#include "db/lifecycle/upgrade.h"

#include "db/engine/settings.h"
#include "db/lifecycle/deletion.h"
#include "db/lifecycle/fleet_feed.h"
#include "db/lifecycle/node_records.h"
#include "tests/support/engine_fixture.h"
#include "util/checksummed_payload.h"

namespace coldpage {
namespace {

class UpgradeTest : public EngineFixture {
 protected:
  // Replaces the new store of EngineFixture by one of format 3.
  UpgradeTest() {
    SetStoredFormat(3);
    DeleteObject(GetManifestKey(kTenant));
    tool_ = &StartProcess();
    EXPECT_OK(CreateDatabase(*tool_->engine, kTenant));
  }

  void PutObject(const std::string& key, std::string bytes) {
    EXPECT_OK(tool_->engine->GetScheduler().Execute(
        {.method = StoreMethod::kPut, .key = key, .body = Bytes(std::move(bytes))}, {}));
  }
  void DeleteObject(const std::string& key) {
    EXPECT_OK(
        tool_->engine->GetScheduler().Execute({.method = StoreMethod::kDelete, .key = key}, {}));
  }
  void SetStoredFormat(StoreFormat format) {
    std::string payload;
    AppendFixed(payload, format);
    PutObject("format", PrependChecksum(payload, 1));
  }
  StoreFormat ReadStoredFormat() {
    return GetValueOrThrow(ReadUpgradeStatus(*tool_->engine)).store_format;
  }
  uint32_t GetManifestVersion(const std::string& name = kTenant) {
    return GetManifestFormatVersion(
        store_.GetObject(GetManifestKey(name)).value_or(Bytes()).view());
  }

  void ExpectFencedAndReported(const std::string& name) {
    EXPECT_EQ(GetManifestVersion(name), 4);
    runtime_.SleepFor(2s);
    EXPECT_THAT(GetValueOrThrow(ReadFleetChanges(*StartProcess().engine, "")).changes,
                testing::Contains(testing::Field(&DatabaseChange::database_name, name)));
  }

  // Writes a lease as builds of store formats 1 and 2 do.
  void RenewOldLease() {
    std::string payload(1, 1);
    AppendFixed(payload, runtime_.GenerateRandom());
    AppendFixed<uint64_t>(payload, 7);
    AppendFixed<int64_t>(payload, Duration(3500ms).count());
    AppendFixed<uint8_t>(payload, 0);
    AppendLengthPrefixed(payload, "old");
    AppendLengthPrefixed(payload, "node://old");
    PutObject("nodes/old", PrependChecksum(payload, 0));
  }
  Status RunBesideOldNode(const std::function<Status()>& operation) {
    RenewOldLease();
    const Future<Status> result = StartTask(operation);
    while (!result.WaitUntil(runtime_.GetTime() + 1s)) RenewOldLease();
    return result.WaitForValue();
  }
};

TEST_F(UpgradeTest, NewStoreHasTheNewestFormat) {
  DeleteObject("format");
  DeleteObject(GetManifestKey(kTenant));
  ASSERT_OK(CreateDatabase(*StartProcess().engine, kTenant));
  EXPECT_EQ(ReadStoredFormat(), 4);
  EXPECT_EQ(GetManifestVersion(), 4);
}

TEST_F(UpgradeTest, UploadsOfTheFirstImportDoNotMakeAStoreOld) {
  DeleteObject("format");
  DeleteObject(GetManifestKey(kTenant));
  PutObject(GetObjectKey(kTenant, {}), "frames");
  EXPECT_EQ(StartNode("a").engine->GetWritableFormat(), 4);
}

TEST_F(UpgradeTest, StoreWithOnlyAnOldLeaseIsNotFinalized) {
  DeleteObject("format");
  DeleteObject(GetManifestKey(kTenant));
  RenewOldLease();
  EXPECT_EQ(StartNode("a").engine->GetWritableFormat(), 3);
  EXPECT_EQ(ReadStoredFormat(), 3);
}

TEST_F(UpgradeTest, Format3HasSettingsAndReversibleDeletesInManifestsThatItsReleasesRead) {
  Engine& engine = *StartNode("a").engine;
  ASSERT_OK(ChangeSettings(engine, kTenant, {.max_bytes = kGiB}));
  ASSERT_OK(DeleteDatabase(engine, kTenant));
  EXPECT_EQ(GetManifestVersion(), 3);
  ASSERT_OK(UndeleteDatabase(engine, kTenant));
  EXPECT_EQ(GetManifest().settings().max_bytes(), kGiB);
  EXPECT_EQ(GetManifestVersion(), 3);
  EXPECT_EQ(ReadStoredFormat(), 3);
}

TEST_F(UpgradeTest, RunningProcessesChangeFormatOnlyAfterFinalization) {
  TestProcess& node = StartNode("a");
  TestProcess& program = StartProcess();
  EXPECT_OK(program.Increment());
  EXPECT_OK(node.Increment());
  runtime_.SleepFor(6min);
  EXPECT_EQ(node.engine->GetWritableFormat(), 3);
  EXPECT_EQ(program.engine->GetWritableFormat(), 3);

  EXPECT_OK(FinalizeUpgrade(*StartProcess().engine));
  EXPECT_EQ(node.engine->GetWritableFormat(), 4);
  const size_t read_count = node.CountRequests(StoreMethod::kGet, "format");
  runtime_.SleepFor(6min);
  EXPECT_EQ(program.engine->GetWritableFormat(), 4);
  EXPECT_EQ(node.CountRequests(StoreMethod::kGet, "format"), read_count);
}

TEST_F(UpgradeTest, WriterWithAnOutdatedFormatKeepsTheManifestVersion) {
  ASSERT_OK(FinalizeUpgrade(*StartProcess().engine));
  ASSERT_EQ(tool_->engine->GetWritableFormat(), 3);
  ASSERT_OK(tool_->Increment());
  EXPECT_EQ(GetManifestVersion(), 4);
  ASSERT_OK(RestoreDatabase(*tool_->engine, kTenant, std::to_string(GetVersions()[0].version)));
  ASSERT_OK(DeleteDatabase(*tool_->engine, kTenant));
  ASSERT_OK(UndeleteDatabase(*tool_->engine, kTenant));
  ASSERT_OK(PurgeDatabase(*tool_->engine, kTenant, true));
  ASSERT_OK(CreateDatabase(*tool_->engine, kTenant));
  EXPECT_EQ(GetManifestVersion(), 4);
}

TEST_F(UpgradeTest, CreationWithAnOutdatedFormatIsFencedAndReported) {
  ASSERT_OK(FinalizeUpgrade(*StartProcess().engine));
  ASSERT_EQ(tool_->engine->GetWritableFormat(), 3);
  ASSERT_OK(CreateDatabase(*tool_->engine, "later"));
  EXPECT_EQ(GetManifest("later").version(), 1);  // Its first write has the fence.
  ExpectFencedAndReported("later");
}

TEST_F(UpgradeTest, CreationInFlightDuringFinalizationIsFencedAndReported) {
  tool_->store->SetFaultHook([](const StoreRequest& request) {
    return IsManifestWrite(request) ? StoreFault::HoldRequest() : StoreFault();
  });
  const Future<Status> creation =
      StartTask([this] { return CreateDatabase(*tool_->engine, "later"); });
  ASSERT_TRUE(tool_->store->WaitForHeldRequests(1));
  ASSERT_OK(FinalizeUpgrade(*StartProcess().engine));
  ASSERT_FALSE(store_.GetObject(GetManifestKey("later")).has_value());
  tool_->store->SetFaultHook(nullptr);
  tool_->store->ReleaseHeldRequests();
  ASSERT_OK(creation.WaitForValue());
  ExpectFencedAndReported("later");
  EXPECT_OK(DeleteDatabase(*tool_->engine, "later"));
}

TEST_F(UpgradeTest, FinalizationContinuesAfterAFailureOfEachRequest) {
  for (int failure_index = 0;; ++failure_index) {
    SCOPED_TRACE(failure_index);
    for (const char* name : {"live", "deleted"}) DeleteObject(GetManifestKey(name));
    SetStoredFormat(3);
    TestProcess& writer = StartProcess();
    for (const char* name : {"live", "deleted"}) {
      ASSERT_OK(CreateDatabase(*writer.engine, name));
      ASSERT_OK(writer.Increment(0, name));
    }
    ASSERT_OK(DeleteDatabase(*writer.engine, "deleted"));
    ASSERT_EQ(GetManifestVersion("deleted"), 3);

    // The process loses the store from that request on, as if it were killed.
    TestProcess& interrupted = StartProcess();
    int request_count = 0;
    interrupted.store->SetFaultHook([&](const StoreRequest&) {
      return request_count++ < failure_index ? StoreFault()
                                             : StoreFault::Fail(StatusCode::kPermissionDenied);
    });
    const Status status = FinalizeUpgrade(*interrupted.engine);
    interrupted.Reconnect();
    Engine& engine = *StartProcess().engine;
    if (!status.ok()) {
      EXPECT_TRUE(ReadStoredFormat() == 3 || GetValueOrThrow(IsFinalizationUnfinished(engine)));
      ASSERT_OK(FinalizeUpgrade(engine));
    }
    EXPECT_VALUE(IsFinalizationUnfinished(engine), false);
    EXPECT_EQ(GetManifestVersion("live"), 4);
    EXPECT_EQ(GetManifestVersion("deleted"), 4);
    ASSERT_OK(UndeleteDatabase(engine, "deleted"));
    EXPECT_EQ(ReadCold("live"), 1);
    EXPECT_EQ(ReadCold("deleted"), 1);
    if (status.ok()) break;
  }
}

TEST_F(UpgradeTest, RepeatedFinalizationWritesNoManifest) {
  ASSERT_OK(FinalizeUpgrade(*tool_->engine));
  const TestProcess& command = StartProcess();
  ASSERT_OK(FinalizeUpgrade(*command.engine));
  EXPECT_EQ(command.CountRequests(StoreMethod::kPut, "/manifest"), 0);
}

TEST_F(UpgradeTest, FinalizationFencesEachNameOfABusyNodeAndFailsNoWrite) {
  TestProcess& node = StartNode("a");
  const Future<Status> result = StartTask([&] { return FinalizeUpgrade(*tool_->engine); });
  uint64_t commit_count = 0;
  while (!result.WaitUntil(runtime_.GetTime() + 200ms)) {
    ASSERT_OK(node.Increment());
    ASSERT_OK(CreateDatabase(*node.engine, fmt::format("signup{}", commit_count++)));
  }
  EXPECT_OK(result.WaitForValue());
  EXPECT_EQ(ReadCold(), commit_count);
  EXPECT_EQ(GetManifestVersion(), 4);
  for (uint64_t index = 0; index < commit_count; ++index) {
    EXPECT_EQ(GetManifestVersion(fmt::format("signup{}", index)), 4) << index;
  }
}

TEST_F(UpgradeTest, FinalizationFailsNoOpenTransaction) {
  for (const bool is_node : {true, false}) {
    SCOPED_TRACE(is_node);
    DeleteObject(GetManifestKey(kTenant));
    SetStoredFormat(3);
    TestProcess& writer = is_node ? StartNode("a") : StartProcess();
    ASSERT_OK(CreateDatabase(*writer.engine, kTenant));
    ASSERT_OK(writer.Increment());
    const auto transaction = GetValueOrThrow(writer.BeginWrite());
    ASSERT_EQ(GetManifestVersion(), 3);
    ASSERT_OK(FinalizeUpgrade(*StartProcess().engine));
    EXPECT_EQ(GetManifestVersion(), 4);
    EXPECT_OK(CommitIncrement(*transaction));
    EXPECT_EQ(GetManifestVersion(), 4);
    EXPECT_EQ(ReadCold(), 2);
  }
}

TEST_F(UpgradeTest, OnlyTheFirstWriteOfAProcessReadsTheFormat) {
  TestProcess& process = StartProcess();
  EXPECT_VALUE(process.Read(), 0);
  EXPECT_EQ(process.CountRequests(StoreMethod::kGet, "format"), 0);
  EXPECT_OK(process.Increment());
  EXPECT_OK(process.Increment());
  EXPECT_EQ(process.CountRequests(StoreMethod::kGet, "format"), 1);
  EXPECT_EQ(process.CountRequests(StoreMethod::kList, "nodes/"), 0);
}

TEST_F(UpgradeTest, FinalizationIsRefusedUntilTheOldNodeStops) {
  const Status status = RunBesideOldNode([&] { return FinalizeUpgrade(*tool_->engine); });
  EXPECT_STATUS(status, kBusy);
  EXPECT_THAT(status.message(), testing::HasSubstr("old (0.1.0)"));
  EXPECT_EQ(ReadStoredFormat(), 3);
  EXPECT_EQ(GetManifestVersion(), 3);

  // It may only be paused, for any time.
  for (const Duration pause_time : {0h, 48h}) {
    runtime_.SleepFor(pause_time);
    EXPECT_THAT(FinalizeUpgrade(*tool_->engine).message(), testing::HasSubstr("nodes retire"));
  }
  ASSERT_OK(RetireNode(*tool_->engine, "old"));
  EXPECT_OK(FinalizeUpgrade(*tool_->engine));
  EXPECT_EQ(ReadStoredFormat(), 4);
}

TEST_F(UpgradeTest, FirstWriterRaisesFormat2OnceTheOldNodeHasStopped) {
  SetStoredFormat(2);
  TestProcess& command = StartProcess();
  EXPECT_VALUE(command.Read(), 0);
  const Status status = RunBesideOldNode([&] { return command.Increment().status(); });
  EXPECT_STATUS(status, kUnavailable);
  EXPECT_THAT(status.message(), testing::HasSubstr("old (0.1.0). Stop them"));
  EXPECT_EQ(command.CountRequests(StoreMethod::kPut, "/manifest"), 0);
  EXPECT_EQ(ReadStoredFormat(), 2);

  EXPECT_OK(command.Increment());
  EXPECT_EQ(ReadStoredFormat(), 3);
}

TEST_F(UpgradeTest, NodeStartsBesideAnOldNodeOnlyIfTheManifestsFenceIt) {
  const auto start_node = [&] {
    EngineOptions options = options_;
    options.store = store_.CreateClient(runtime_);
    options.lease = LeaseOptions{.node_id = "a", .url = "node://a"};
    ASSIGN_OR_RETURN(const auto engine, Engine::Create(std::move(options)));
    return engine->Shutdown();
  };
  EXPECT_STATUS(RunBesideOldNode(start_node), kUnavailable);
  ASSERT_OK(RetireNode(*tool_->engine, "old"));
  ASSERT_OK(FinalizeUpgrade(*tool_->engine));
  EXPECT_OK(RunBesideOldNode(start_node));
}

TEST_F(UpgradeTest, StoreOfALaterFormatIsNotWritten) {
  SetStoredFormat(5);
  EXPECT_STATUS(StartProcess().Increment(), kUnsupported);
  EXPECT_STATUS(FinalizeUpgrade(*tool_->engine), kUnsupported);
  EXPECT_EQ(ReadStoredFormat(), 5);
}

TEST_F(UpgradeTest, FinalizationReplacesADamagedObject) {
  PutObject("format", "damaged");
  EXPECT_EQ(StartNode("a").engine->GetWritableFormat(), 3);
  EXPECT_OK(FinalizeUpgrade(*tool_->engine));
  EXPECT_EQ(ReadStoredFormat(), 4);
}

TEST_F(UpgradeTest, DeleteIsReversibleDespiteADamagedObject) {
  PutObject("format", "damaged");
  const TestProcess& node = StartNode("a");
  ASSERT_OK(DeleteDatabase(*node.engine, kTenant));
  EXPECT_OK(UndeleteDatabase(*node.engine, kTenant));
}

TEST_F(UpgradeTest, OptionSetsTheFormatWithoutARequest) {
  options_.store_format = 4;
  const TestProcess& node = StartNode("a");
  EXPECT_EQ(node.engine->GetWritableFormat(), 4);
  EXPECT_EQ(node.CountRequests(StoreMethod::kGet, "format"), 0);
}

}  // namespace
}  // namespace coldpage
