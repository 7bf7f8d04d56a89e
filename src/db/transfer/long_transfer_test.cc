#include "db/engine/exclusive_write.h"
#include "tests/support/engine_fixture.h"
#include "tests/support/store_requests.h"
#include "tests/support/test_files.h"

namespace coldpage {
namespace {

constexpr uint32_t kForkedPageCount = 400;  // Too large for the manifest's log.

bool IsObjectRequest(const StoreRequest& request) {
  return request.key.find("/objects/") != std::string::npos;
}

// A renewal precedes each upload.
class LongTransferTest : public EngineFixture {
 protected:
  LongTransferTest() {
    options_.pack_limits.max_inline_commit_bytes = kKiB;
    options_.limits.takeover_renewal_interval = 0s;
    TestProcess& writer = StartProcess();
    for (uint32_t index = 0; index < kCommitCount; ++index) {
      EXPECT_OK(writer.Increment(kForkedPageCount));
    }
    EXPECT_OK(writer.engine->Shutdown());
    EXPECT_OK(CreateDatabase(*tool_->engine, "target"));
  }

  void SetMasterKey() {
    options_.key_environment = MakeEnvironment({{"COLDPAGE_MASTER_KEY", std::string(64, '1')}});
  }
  void ExpectCopy(const std::string& name) {
    EXPECT_THAT(GetValueOrThrow(VerifyDatabase(*StartProcess().engine, name)).problems,
                testing::IsEmpty());
    EXPECT_EQ(ReadCold(name), kCommitCount);
  }

  static constexpr uint32_t kCommitCount = 12;
};

TEST_F(LongTransferTest, CleanupKeepsCopiesOfRenewedFork) {
  for (const std::string name : {"target", "unused", "encrypted"}) {
    if (name == "encrypted") SetMasterKey();
    TestProcess& forker = StartProcess();
    forker.store->SetDelayFunction(
        [](const StoreRequest& request) { return IsObjectRequest(request) ? 900ms : kStoreDelay; });
    const auto fork = StartTask(
        [&] { return ForkDatabase(*forker.engine, kTenant, name, {.should_overwrite = true}); });
    while (!fork.WaitUntil(runtime_.GetTime() + 100ms)) {
      std::ignore = CollectGarbage(*StartProcess().engine, name, /*is_dry_run=*/false);
    }
    ASSERT_OK(fork.WaitForValue());
    EXPECT_GT(forker.CountRequests(StoreMethod::kPut, GetManifestKey(name)), 2);
    ExpectCopy(name);
  }
}

TEST_F(LongTransferTest, ReplacementWithSealedObjectIsRefused) {
  const auto database = GetValueOrThrow(tool_->engine->OpenHandle("target"));
  const auto replace = [&](WriteAccess& access) -> Status {
    Content content = GetManifest().content();
    access.queue->StartUploads({})->AllocateCopyNames(content);  // Its batch closes at once.
    RETURN_IF_ERROR(PublishTakeover(*database, *access.queue));
    return PublishReplacement(*database, *access.queue, ChangeKind::kFork, content,
                              access.queue->StartUploads({}))
        .status();
  };
  EXPECT_THAT(RunExclusiveWrite(*database, true, nullptr, replace).message(),
              testing::HasSubstr("unsealed upload"));
}

TEST_F(LongTransferTest, LongUpdateRenewsTakeover) {
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath("input.db");
  RunSqlOnFile(path, "CREATE TABLE files(content)");
  ASSERT_OK(ImportDatabase(*tool_->engine, path, "updated"));
  RunSqlOnFile(path, "INSERT INTO files VALUES (randomblob(17000000))");
  TestProcess& updater = StartProcess();
  ASSERT_OK(UpdateDatabase(*updater.engine, path, "updated"));
  EXPECT_GT(updater.CountRequests(StoreMethod::kPut, GetManifestKey("updated")), 2);
}

}  // namespace
}  // namespace coldpage
