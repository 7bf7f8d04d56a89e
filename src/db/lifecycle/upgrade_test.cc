#include "db/lifecycle/upgrade.h"

#include "tests/support/engine_fixture.h"
#include "util/checksummed_payload.h"

namespace coldpage {
namespace {

class UpgradeTest : public EngineFixture {
 protected:
  UpgradeTest() { SetStoredFormat(2); }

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
};

class ObsoletePeerClient final : public PeerClient {
 public:
  Status RequestRelease(const std::string& /*node_url*/, const std::string& /*database_name*/,
                        ReleaseCondition /*condition*/, Duration /*timeout*/) override {
    return {};
  }
  bool IsObsoleteNode(const std::string& node_url, Duration /*timeout*/) override {
    return node_url == "node://old" && is_running;
  }

  bool is_running = true;
};

TEST_F(UpgradeTest, NewStoreHasTheNewestFormat) {
  EXPECT_EQ(tool_->engine->GetWritableFormat(), 3);
}

TEST_F(UpgradeTest, UploadsOfTheFirstImportDoNotMakeAStoreOld) {
  DeleteObject("format");
  DeleteObject(GetManifestKey(kTenant));
  PutObject(GetObjectKey(kTenant, {}), "frames");
  EXPECT_EQ(StartNode("a").engine->GetWritableFormat(), 3);
}

TEST_F(UpgradeTest, StoreWithOnlyAnOldLeaseKeepsItsFormat) {
  DeleteObject("format");
  DeleteObject(GetManifestKey(kTenant));
  RenewOldLease();
  EXPECT_EQ(StartNode("a").engine->GetWritableFormat(), 2);
}

TEST_F(UpgradeTest, RunningProcessesChangeFormatOnlyAfterFinalization) {
  DeleteObject("format");
  TestProcess& node = StartNode("a");
  TestProcess& program = StartProcess();
  EXPECT_OK(program.Increment());
  EXPECT_OK(node.Increment());
  runtime_.SleepFor(6min);
  EXPECT_EQ(node.engine->GetWritableFormat(), 2);
  EXPECT_EQ(program.engine->GetWritableFormat(), 2);

  EXPECT_OK(FinalizeUpgrade(*StartProcess().engine));
  runtime_.SleepFor(6s);
  EXPECT_EQ(node.engine->GetWritableFormat(), 3);
  const size_t read_count = node.CountRequests(StoreMethod::kGet, "format");
  runtime_.SleepFor(6min);
  EXPECT_EQ(program.engine->GetWritableFormat(), 3);
  EXPECT_EQ(node.CountRequests(StoreMethod::kGet, "format"), read_count);
  EXPECT_OK(FinalizeUpgrade(*StartProcess().engine));
}

TEST_F(UpgradeTest, OnlyTheFirstWriteOfAProcessReadsTheFormat) {
  SetStoredFormat(3);
  TestProcess& process = StartProcess();
  EXPECT_VALUE(process.Read(), 0);
  EXPECT_EQ(process.CountRequests(StoreMethod::kGet, "format"), 0);
  EXPECT_OK(process.Increment());
  EXPECT_OK(process.Increment());
  EXPECT_EQ(process.CountRequests(StoreMethod::kGet, "format"), 1);
  EXPECT_EQ(process.engine->GetWritableFormat(), 3);
}

TEST_F(UpgradeTest, FinalizationIsRefusedUntilTheOldNodeStops) {
  RenewOldLease();
  const Future<Status> result = StartTask([&] { return FinalizeUpgrade(*tool_->engine); });
  while (!result.WaitUntil(runtime_.GetTime() + 1s)) RenewOldLease();
  EXPECT_STATUS(result.WaitForValue(), kBusy);
  EXPECT_THAT(result.WaitForValue().message(), testing::HasSubstr("old (0.1.0)"));
  EXPECT_EQ(ReadStoredFormat(), 2);

  EXPECT_OK(FinalizeUpgrade(*tool_->engine));
  EXPECT_EQ(ReadStoredFormat(), 3);
}

TEST_F(UpgradeTest, CommandDoesNotWriteBesideAnObsoleteNode) {
  const auto peer_client = std::make_shared<ObsoletePeerClient>();
  options_.peer_client = peer_client;
  RenewOldLease();
  TestProcess& command = StartProcess();
  EXPECT_VALUE(command.Read(), 0);
  EXPECT_THAT(command.Increment().status().message(), testing::HasSubstr("docs/upgrades.md"));
  EXPECT_STATUS(CreateDatabase(*command.engine, "signup"), kUnavailable);
  EXPECT_EQ(command.CountRequests(StoreMethod::kPut, "/manifest"), 0);

  peer_client->is_running = false;
  EXPECT_OK(command.Increment());
}

TEST_F(UpgradeTest, StoreOfALaterFormatIsNotWritten) {
  SetStoredFormat(4);
  EXPECT_STATUS(StartProcess().Increment(), kUnsupported);
  EXPECT_STATUS(FinalizeUpgrade(*tool_->engine), kUnsupported);
  EXPECT_EQ(ReadStoredFormat(), 4);
}

TEST_F(UpgradeTest, FinalizationReplacesADamagedObject) {
  PutObject("format", "damaged");
  EXPECT_EQ(StartNode("a").engine->GetWritableFormat(), 2);
  EXPECT_OK(FinalizeUpgrade(*tool_->engine));
  EXPECT_EQ(ReadStoredFormat(), 3);
}

TEST_F(UpgradeTest, DamagedObjectFailsADelete) {
  ASSERT_OK(CreateDatabase(*tool_->engine, "kept"));
  PutObject("format", "damaged");
  const TestProcess& node = StartNode("a");
  EXPECT_STATUS(DeleteDatabase(*node.engine, "kept"), kUnavailable);
  EXPECT_OK(InspectDatabase(*node.engine, "kept"));
}

TEST_F(UpgradeTest, OptionSetsTheFormatWithoutARequest) {
  options_.store_format = 3;
  const TestProcess& node = StartNode("a");
  EXPECT_EQ(node.engine->GetWritableFormat(), 3);
  EXPECT_EQ(node.CountRequests(StoreMethod::kGet, "format"), 0);
}

}  // namespace
}  // namespace coldpage
