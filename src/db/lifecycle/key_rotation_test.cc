#include "db/lifecycle/key_rotation.h"

#include "db/commit/upload_batch.h"
#include "keys/block_codec.h"
#include "tests/support/engine_fixture.h"
#include "tests/support/store_requests.h"

namespace coldpage {
namespace {

constexpr uint32_t kRotatedPageCount = 400;  // Too large for the manifest's log.

// The fixture's database is plain, and each further process has a master key.
class KeyRotationTest : public EngineFixture {
 protected:
  KeyRotationTest() {
    options_.key_environment = MakeEnvironment({{"COLDPAGE_MASTER_KEY", std::string(64, '1')}});
  }

  std::set<std::optional<KeyId>> ListUsedKeyIds(const std::string& name) {
    std::set<std::optional<KeyId>> key_ids;
    for (const std::string& key : store_.ListKeys(GetDatabasePrefix(name))) {
      key_ids.insert(ParseKeyId(store_.GetObject(key)->view()));
    }
    return key_ids;
  }

  static void FailFirstUpload(TestProcess& process, const StoreFault& fault) {
    process.store->SetFaultHook([fault, is_first = true](const StoreRequest& request) mutable {
      const bool is_upload = request.body.size() > 100 * kKiB;
      return is_upload && std::exchange(is_first, false) ? fault : StoreFault();
    });
  }
};

TEST_F(KeyRotationTest, EncryptionAtAnyMomentOfAnUploadLosesNoCommit) {
  TestProcess& node = StartNode("node");
  TestProcess& rotator = StartProcess();
  for (int trial = 0; trial < 12; ++trial) {
    const std::string name = fmt::format("plain{}", trial);
    ASSERT_OK(CreateDatabase(*tool_->engine, name));
    ASSERT_OK(node.Increment(kRotatedPageCount, name));
    ASSERT_EQ(ListUsedKeyIds(name), std::set<std::optional<KeyId>>{std::nullopt});
    // Some uploads arrive after the rotation's listing.
    node.store->SetDelayFunction([trial](const StoreRequest& request) {
      const bool is_upload = request.body.size() > 100 * kKiB;
      return is_upload ? kStoreDelay + trial * 300ms : Duration(kStoreDelay);
    });
    const auto rotation = StartTask([&] { return RotateDatabaseKey(*rotator.engine, name); });
    uint64_t commit_count = 1;
    for (; !rotation.IsReady(); ++commit_count) ASSERT_OK(node.Increment(kRotatedPageCount, name));
    ASSERT_OK(rotation.WaitForValue());
    runtime_.SleepFor(30s);
    EXPECT_FALSE(ListUsedKeyIds(name).contains(std::nullopt)) << trial;
    EXPECT_EQ(ReadCold(name), commit_count);
  }
}

TEST_F(KeyRotationTest, AbandonedPlainUploadReplacesNoCiphertext) {
  TestProcess& node = StartNode("node");
  FailFirstUpload(node, StoreFault::ApplyLate(1min));
  ASSERT_OK(node.Increment(kRotatedPageCount));
  ASSERT_OK(RotateDatabaseKey(*StartProcess().engine, kTenant));
  runtime_.SleepFor(1min);
  EXPECT_FALSE(ListUsedKeyIds(kTenant).contains(std::nullopt));
  EXPECT_EQ(ReadCold(), 1);
}

TEST_F(KeyRotationTest, PlainUploadIsRepeatedAfterALostReply) {
  TestProcess& node = StartNode("node");
  FailFirstUpload(node, StoreFault::LoseReply());
  ASSERT_OK(node.Increment(kRotatedPageCount));
  EXPECT_EQ(ReadCold(), 1);
}

TEST_F(KeyRotationTest, RotationCanBeRepeatedAfterACrashAtAnyRequest) {
  TestProcess& node = StartNode("node");
  bool has_finished = false;
  for (int request_limit = 1; !has_finished; request_limit += 3) {
    const std::string name = fmt::format("plain{}", request_limit);
    ASSERT_OK(CreateDatabase(*tool_->engine, name));
    ASSERT_OK(node.Increment(kRotatedPageCount, name));
    TestProcess& rotator = StartProcess();
    rotator.store->SetFaultHook([remaining_count = request_limit](const StoreRequest&) mutable {
      return --remaining_count >= 0 ? StoreFault()
                                    : StoreFault::Fail(StatusCode::kPermissionDenied);
    });
    has_finished = RotateDatabaseKey(*rotator.engine, name).ok();
    ASSERT_OK(node.Increment(kRotatedPageCount, name));
    EXPECT_EQ(ReadCold(name), 2);
    // Two concurrent rotations repeat it.
    const auto other = StartTask([&] { return RotateDatabaseKey(*StartProcess().engine, name); });
    ASSERT_OK(RotateDatabaseKey(*StartProcess().engine, name));
    ASSERT_OK(other.WaitForValue());
    EXPECT_FALSE(ListUsedKeyIds(name).contains(std::nullopt)) << request_limit;
    EXPECT_EQ(ReadCold(name), 2);
  }
}

TEST_F(KeyRotationTest, RotationLeavesOnlyTheNewKeyAndFailsNoOpenTransaction) {
  TestProcess& node = StartNode("node");
  TestProcess& rotator = StartProcess();
  ASSERT_OK(RotateDatabaseKey(*rotator.engine, kTenant));
  ASSERT_OK(node.Increment(kRotatedPageCount));
  runtime_.SleepFor(30s);
  const auto previous_key_ids = ListUsedKeyIds(kTenant);
  const auto transaction = GetValueOrThrow(node.BeginWrite());
  ASSERT_OK(RotateDatabaseKey(*rotator.engine, kTenant));
  ASSERT_OK(CommitIncrement(*transaction));
  const auto key_ids = ListUsedKeyIds(kTenant);
  ASSERT_EQ(key_ids.size(), 1);
  EXPECT_FALSE(previous_key_ids.contains(*key_ids.begin()));
  EXPECT_EQ(ReadCold(), 2);
}

TEST_F(KeyRotationTest, LateRingReplyMakesNoDestroyedKeyCurrent) {
  TestProcess& command = StartProcess();
  TestProcess& writer = StartProcess();
  ASSERT_OK(RotateDatabaseKey(*command.engine, kTenant));
  ASSERT_OK(writer.Increment());
  runtime_.SleepFor(3s);
  writer.store->SetFaultHook([is_first = true](const StoreRequest& request) mutable {
    const bool is_held = request.key == GetKeyRingKey(kTenant) && std::exchange(is_first, false);
    return is_held ? StoreFault{.hold = StoreFault::Hold::kBeforeReply} : StoreFault();
  });
  ASSERT_OK(writer.Increment());
  ASSERT_OK(DestroyDatabaseKeys(*command.engine, kTenant));
  ASSERT_OK(CreateDatabase(*command.engine, kTenant));
  writer.connections.clear();
  ASSERT_OK(writer.Increment());
  const auto transaction = GetValueOrThrow(writer.BeginWrite());
  writer.engine->GetContext().options.cache.key_rings->EraseRing(kTenant);
  writer.store->ReleaseHeldRequests();
  runtime_.SleepFor(1s);
  ASSERT_OK(CommitIncrement(*transaction));
  EXPECT_EQ(ReadCold(), 2);
}

TEST_F(KeyRotationTest, FencedWriterDoesNotAdoptTheKeyThatSurvivesADestruction) {
  TestProcess& command = StartProcess();
  ASSERT_OK(RotateDatabaseKey(*command.engine, kTenant));
  const auto old_key_ids = ListUsedKeyIds(kTenant);
  TestProcess& writer = StartProcess();
  ASSERT_OK(writer.Read());
  ASSERT_OK(DestroyDatabaseKeys(*command.engine, kTenant));
  const std::string object_key = GetBootHintKey(kTenant);
  for (int write_count = 0; write_count < 3; ++write_count) {
    runtime_.SleepFor(3s);
    ASSERT_OK(writer.engine->GetScheduler().Execute(MakePutRequest(object_key, "old rows"), {}));
    EXPECT_TRUE(old_key_ids.contains(ParseKeyId(store_.GetObject(object_key)->view())));
  }
}

TEST_F(KeyRotationTest, FencedUploadFailsAfterItsProcessHasReadTheNewKey) {
  TestProcess& command = StartProcess();
  ASSERT_OK(RotateDatabaseKey(*command.engine, kTenant));
  TestProcess& writer = StartProcess();
  ASSERT_OK(writer.Read());
  UploadBatch uploads(writer.engine->GetContext(), kTenant,
                      std::make_shared<UploadSequencer>(1, 100), {}, nullptr);
  ASSERT_OK(RotateDatabaseKey(*command.engine, kTenant));
  ASSERT_OK(writer.Read());
  EXPECT_OK(uploads.UploadObject(Bytes(std::string("old rows"))));
  ASSERT_OK(DestroyDatabaseKeys(*command.engine, kTenant));
  ASSERT_OK(CreateDatabase(*writer.engine, kTenant));
  EXPECT_STATUS(uploads.UploadObject(Bytes(std::string("old rows"))), kFenced);
  EXPECT_OK(writer.Increment(kRotatedPageCount));
}

TEST_F(KeyRotationTest, OverlappingDestructionsLeaveTheNameUsable) {
  TestProcess& first = StartProcess();
  TestProcess& second = StartProcess();
  for (int trial = 0; trial < 60; ++trial) {
    const std::string name = fmt::format("tenant{}", trial);
    ASSERT_OK(CreateDatabase(*first.engine, name));
    const auto first_run =
        StartTask([&] { return DestroyDatabaseKeys(*first.engine, name).status(); });
    runtime_.SleepFor(trial * kStoreDelay);
    const Status status = DestroyDatabaseKeys(*second.engine, name).status();
    if (!first_run.WaitForValue().ok() || !status.ok()) continue;
    EXPECT_OK(CreateDatabase(*StartProcess().engine, name)) << trial;
  }
}

TEST_F(KeyRotationTest, StalledKeyStoreGetsOneRefreshForEachRing) {
  ASSERT_OK(RotateDatabaseKey(*StartProcess().engine, kTenant));
  TestProcess& node = StartNode("node");
  ASSERT_OK(node.Increment());
  runtime_.SleepFor(3s);
  node.store->ResetCounters();
  node.store->SetFaultHook([](const StoreRequest& request) {
    return request.key.starts_with("keys/") ? StoreFault{.hold = StoreFault::Hold::kBeforeReply}
                                            : StoreFault();
  });
  for (int write_count = 0; write_count < 10; ++write_count) ASSERT_OK(node.Increment());
  EXPECT_EQ(node.CountRequests(StoreMethod::kGet, GetKeyRingKey(kTenant)), 1);
}

TEST_F(KeyRotationTest, EncryptedForkWaitsForMemory) {
  ASSERT_OK(tool_->Increment(2 * kMiB / kTestPageSize));
  options_.bulk_memory_bytes = 16 * kMiB;
  TestProcess& process = StartProcess();
  auto memory = GetValueOrThrow(process.engine->GetContext().bulk_memory.ReserveBytes(12 * kMiB));
  const auto fork = StartTask([&] { return ForkDatabase(*process.engine, kTenant, "fork", {}); });
  runtime_.SleepFor(10s);
  EXPECT_FALSE(fork.IsReady());
  memory.reservation.reset();
  ASSERT_OK(fork.WaitForValue());
  EXPECT_EQ(ReadCold("fork"), 1);
}

TEST_F(KeyRotationTest, ColdReadTakesNoFurtherRoundAndNoBranchKey) {
  ASSERT_OK(tool_->Increment(kRotatedPageCount));
  ASSERT_OK(CompactDatabase(*tool_->engine, kTenant));
  const auto measure_read = [&](TestProcess& process) {
    process.store->ResetCounters();
    const TimePoint start_time = runtime_.GetTime();
    EXPECT_VALUE(process.Read(), 1);
    EXPECT_EQ(process.CountRequests(StoreMethod::kGet, "keys/branch"), 0);
    return runtime_.GetTime() - start_time;
  };
  const Environment key_environment = std::exchange(options_.key_environment, MakeEnvironment({}));
  TestProcess& plain_reader = StartProcess();
  const Duration plain_time = measure_read(plain_reader);
  EXPECT_EQ(plain_reader.CountRequests(StoreMethod::kGet, "keys/"), 0);
  options_.key_environment = key_environment;
  ASSERT_OK(RotateDatabaseKey(*StartProcess().engine, kTenant));
  EXPECT_EQ(measure_read(StartProcess()), plain_time);
}

}  // namespace
}  // namespace coldpage
