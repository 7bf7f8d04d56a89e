// Pauses a scan and an export while another process replaces every object and cleans up.

#include "tests/compatibility/aged_database.h"

namespace coldpage {
namespace {

class SlowReaderTest : public AgedDatabaseTest {
 protected:
  using Reader = std::function<Result<std::string>(Engine&)>;

  SlowReaderTest() { CreateAgedDatabase(kName, 3000); }

  void CheckReader(const Reader& read) {
    ASSERT_OK(DeleteSnapshotLabel(*StartProcess(), kName, kLabel));
    const std::string expected = GetValueOrThrow(read(*StartProcess()));
    const StoredObjects objects = GetObjects();
    EXPECT_TRUE(GetValueOrThrow(ReadDuringCleanup(read, Duration())) == expected);

    ReplaceAllObjects(objects);
    EXPECT_STATUS(ReadDuringCleanup(read, 2 * RetentionOptions().restore_window), kSnapshotExpired);

    ReplaceAllObjects(objects);
    ASSERT_OK(CreateSnapshotLabel(*StartProcess(), kName, kLabel));
    EXPECT_TRUE(GetValueOrThrow(ReadDuringCleanup(read, 2 * RetentionOptions().restore_window)) ==
                expected);
  }

 private:
  Result<std::string> ReadDuringCleanup(const Reader& read, Duration pause) {
    store_->SetFaultHook([](const StoreRequest& request) {
      return ParseObjectKey(kName, request.key) ? StoreFault::HoldRequest() : StoreFault();
    });
    const Future<Result<std::string>> result(runtime_);
    runtime_.Spawn([=, this] { result.SetValue(read(*StartProcess())); });
    EXPECT_TRUE(store_->WaitForHeldRequests(1));
    runtime_.SleepFor(std::chrono::milliseconds(1));
    store_->SetFaultHook(nullptr);

    EXPECT_OK(ImportDatabase(*StartProcess(), directory_.GetPath("tenant.db"), kName,
                             {.should_overwrite = true}));
    // The first cleanup can end retention, and the second the reader grace period.
    for (int cleanup_count = 0; cleanup_count < 2; ++cleanup_count) {
      runtime_.AdvanceWallTime(pause);
      EXPECT_OK(CollectGarbage(*StartProcess(), kName, false));
    }
    store_->ReleaseHeldRequests();
    return result.WaitForValue();
  }
};

TEST_F(SlowReaderTest, ScanFinishesOnItsVersionOrExpires) {
  CheckReader([](Engine& engine) { return RunRequest(engine, kName, {"SELECT * FROM orders"}); });
}

TEST_F(SlowReaderTest, ExportFinishesOnItsVersionOrExpiresAndLeavesNoFile) {
  CheckReader([](Engine& engine) -> Result<std::string> {
    const TemporaryDirectory directory;
    const Status status = ExportDatabase(engine, kName, directory.GetPath("export.db"));
    EXPECT_EQ(std::filesystem::is_empty(directory.GetPath()), !status.ok());
    RETURN_IF_ERROR(status);
    return ReadTestFile(directory.GetPath("export.db"));
  });
}

}  // namespace
}  // namespace coldpage
