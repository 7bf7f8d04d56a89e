#include "db/lifecycle/deletion.h"

#include "db/engine/settings.h"
#include "db/manifest/version_selector.h"
#include "tests/support/engine_fixture.h"

namespace coldpage {
namespace {

class DeletionTest : public EngineFixture {
 protected:
  static constexpr uint32_t kUploadedPageCount = 600;

  // Leaves the counter at 3, with archived and logged versions, and a label on each kind.
  void SetUp() override {
    first_version_ = GetValueOrThrow(tool_->Increment(kUploadedPageCount)).version;
    ASSERT_OK(CreateSnapshotLabel(engine_, kTenant, "archived"));
    ASSERT_OK(tool_->Increment(kUploadedPageCount));
    ASSERT_OK(CompactDatabase(engine_, kTenant));
    ASSERT_OK(tool_->Increment());
    ASSERT_OK(CreateSnapshotLabel(engine_, kTenant, "current"));
    tool_->connections.clear();
  }

  Status DeleteTenant() { return DeleteDatabase(engine_, kTenant, {.is_forced = true}); }
  void CollectGarbageAfter(Duration duration) {
    runtime_.AdvanceWallTime(duration);
    ASSERT_OK(CollectGarbage(engine_, kTenant, /*is_dry_run=*/false));
  }
  void ExpectOnlyTombstone() {
    EXPECT_THAT(store_.ListKeys(GetDatabasePrefix(kTenant)),
                testing::ElementsAre(GetManifestKey(kTenant)));
    EXPECT_STATUS(UndeleteDatabase(engine_, kTenant), kNotFound);
  }
  void ExpectOriginalDatabase() {
    const TestProcess& reader = StartProcess();
    EXPECT_VALUE(reader.Read(), 3);
    EXPECT_VALUE(reader.ReadAt("current"), 3);
    EXPECT_VALUE(reader.ReadAt("archived"), 1);
    EXPECT_THAT(GetValueOrThrow(VerifyDatabase(engine_, kTenant)).problems, testing::IsEmpty());
  }

  Engine& engine_ = *tool_->engine;
  uint64_t first_version_ = 0;
};

TEST_F(DeletionTest, LabelsNeedForce) {
  EXPECT_STATUS(DeleteDatabase(engine_, kTenant), kAlreadyExists);
  EXPECT_STATUS(PurgeDatabase(engine_, kTenant, /*is_forced=*/false), kAlreadyExists);
  ExpectOriginalDatabase();
}

TEST_F(DeletionTest, UndeleteRestoresEveryVersionAndTheTokens) {
  const std::vector<VersionInfo> versions = GetVersions();
  ASSERT_OK(DeleteTenant());
  EXPECT_STATUS(tool_->ReadAt("current"), kNoSuchDatabase);
  CollectGarbageAfter(6 * 24h);
  EXPECT_FALSE(GetValueOrThrow(UndeleteDatabase(engine_, kTenant)).revokes_tokens);
  EXPECT_EQ(GetManifest().deletion_time(), 0);
  ASSERT_EQ(GetVersions().size(), versions.size() + 1);
  for (size_t index = 0; index < versions.size(); ++index) {
    EXPECT_VALUE(tool_->ReadAt(std::to_string(versions[index].version)), index);
    EXPECT_VALUE(tool_->ReadAt(FormatWallTime(versions[index].time)), index);
  }
  EXPECT_STATUS(tool_->ReadAt(FormatWallTime(runtime_.GetWallTime() - 1h)), kNotFound);
  CollectGarbageAfter(30 * 24h);
  ExpectOriginalDatabase();
}

TEST_F(DeletionTest, UndeleteRestoresGracePeriods) {
  const std::string period = GetManifest().grace_periods(0).SerializeAsString();
  ASSERT_OK(DeleteTenant());
  ASSERT_OK(UndeleteDatabase(engine_, kTenant));
  EXPECT_EQ(GetManifest().grace_periods(0).SerializeAsString(), period);
}

TEST_F(DeletionTest, CleanupErasesAfterTheRestoreWindow) {
  ASSERT_OK(DeleteTenant());
  CollectGarbageAfter(7 * 24h + 1min);
  ExpectOnlyTombstone();
}

TEST_F(DeletionTest, NewDatabaseOfTheNameNeitherReadsNorDestroysTheDeletedOne) {
  ASSERT_OK(ChangeSettings(engine_, kTenant, {.blocks_writes = true}));
  ASSERT_OK(DeleteTenant());
  ASSERT_OK(CreateDatabase(engine_, kTenant));
  const uint64_t new_version = GetValueOrThrow(tool_->Increment(kUploadedPageCount)).version;
  EXPECT_EQ(GetVersions().size(), 2);
  EXPECT_STATUS(tool_->ReadAt("archived"), kNotFound);
  EXPECT_STATUS(RestoreDatabase(engine_, kTenant, std::to_string(first_version_)), kNotFound);
  CollectGarbageAfter(24h);

  EXPECT_STATUS(UndeleteDatabase(engine_, kTenant), kAlreadyExists);
  const uint64_t first_deletion_time = GetManifest().deletion_time();
  EXPECT_TRUE(
      GetValueOrThrow(UndeleteDatabase(engine_, kTenant, {.is_forced = true})).revokes_tokens);
  EXPECT_GT(GetManifest().deletion_time(), first_deletion_time);
  EXPECT_TRUE(GetManifest().settings().blocks_writes());
  EXPECT_STATUS(tool_->ReadAt(std::to_string(new_version)), kNotFound);
  CollectGarbageAfter(24h);
  ExpectOriginalDatabase();

  ASSERT_OK(UndeleteDatabase(engine_, kTenant, {.is_forced = true}));
  EXPECT_EQ(ReadCold(), 1);
}

TEST_F(DeletionTest, RepeatedDeletesKeepTheOldestDatabase) {
  int warning_count = 0;
  ASSERT_OK(DeleteTenant());
  for (int index = 0; index < kMaxDeletedDatabaseCount; ++index) {
    ASSERT_OK(CreateDatabase(engine_, kTenant));
    const bool is_irreversible = index + 1 == kMaxDeletedDatabaseCount;
    if (is_irreversible) {
      EXPECT_STATUS(DeleteDatabase(engine_, kTenant), kAlreadyExists);
    }
    ASSERT_OK(
        DeleteDatabase(engine_, kTenant, {is_irreversible, [&](const auto&) { ++warning_count; }}));
  }
  EXPECT_EQ(warning_count, 1);
  const uint64_t version = GetValueOrThrow(ListDeletions(engine_, kTenant)).front().version;
  EXPECT_STATUS(UndeleteDatabase(engine_, kTenant, {.version = version + 1}), kNotFound);
  ASSERT_OK(UndeleteDatabase(engine_, kTenant, {.version = version}));
  ExpectOriginalDatabase();
}

TEST_F(DeletionTest, PurgeResumesAndErasesUnpublishedUploads) {
  ASSERT_OK(DeleteTenant());
  tool_->store->SetFaultHook([](const StoreRequest& request) {
    return request.method == StoreMethod::kDelete ? StoreFault::Fail() : StoreFault();
  });
  EXPECT_STATUS(PurgeDatabase(engine_, kTenant, /*is_forced=*/false), kPartiallySaved);
  tool_->Reconnect();
  ObjectName upload;
  upload.set_epoch(GetManifest().epoch() + 1);
  upload.set_sequence(1);
  store_.PutObject(GetObjectKey(kTenant, upload), "pages");
  const size_t object_count = store_.ListKeys(GetDatabasePrefix(kTenant)).size() - 1;
  const PurgeReport report = GetValueOrThrow(PurgeDatabase(engine_, kTenant, /*is_forced=*/false));
  EXPECT_EQ(report.deleted_object_count, object_count);
  ExpectOnlyTombstone();
  EXPECT_STATUS(PurgeDatabase(engine_, "missing", /*is_forced=*/false), kNoSuchDatabase);
}

TEST_F(DeletionTest, NodeDoesNotConfirmWhileTheDatabaseIsInUse) {
  TestProcess& node = StartNode("a");
  ASSERT_OK(node.Read());
  std::shared_ptr<Database> database = node.Open();
  EXPECT_STATUS(EraseCachedDatabase(*node.engine, kTenant, [] {}), kBusy);
  EXPECT_OK(EraseCachedDatabase(*node.engine, kTenant, [&] { database.reset(); }));
  EXPECT_EQ(node.engine->GetCache().GetStats().memory_bytes, 0);
}

}  // namespace
}  // namespace coldpage
