#include "db/engine/exclusive_write.h"
#include "tests/support/engine_fixture.h"
#include "tests/support/test_files.h"
#include "util/cancellation.h"

namespace coldpage {
namespace {

class BulkQueueTest : public EngineFixture {
 protected:
  BulkQueueTest() {
    options_.bulk_memory_bytes = 4 * kMiB;
    options_.history_memory_bytes = 2 * kMiB;
    tool_ = &StartProcess();
    engine_ = tool_->engine.get();
    RunSqlOnFile(file_path_, "CREATE TABLE items AS SELECT randomblob(2000000)");
    EXPECT_OK(ImportDatabase(*engine_, file_path_, "large"));
  }

  EngineContext& GetContext() { return GetValueOrThrow(engine_->OpenHandle(kTenant))->GetEngine(); }

  std::vector<StatusCode> RunBulkOperations() {
    return {ImportDatabase(*engine_, file_path_, "copy").code(),
            ExportDatabase(*engine_, "large", directory_.GetPath("export.db")).code(),
            VerifyDatabase(*engine_, "large").status().code(),
            CompactDatabase(*engine_, "large").code()};
  }

  Engine* engine_ = nullptr;
  TemporaryDirectory directory_;
  const std::string file_path_ = directory_.GetPath("input.db");
};

TEST_F(BulkQueueTest, WaitEndsAtTimeoutOrCancellation) {
  MemoryPool::Grant grant = GetValueOrThrow(GetContext().bulk_memory.Reserve(kGiB, 1));
  EXPECT_THAT(RunBulkOperations(), testing::Each(StatusCode::kOverloaded));
  const CancellationCheck is_cancelled = [] { return true; };
  const CancellationScope scope(&is_cancelled);
  EXPECT_THAT(RunBulkOperations(), testing::Each(StatusCode::kCancelled));
  grant.reservation.reset();
  EXPECT_THAT(RunBulkOperations(), testing::Each(StatusCode::kOk));
}

TEST_F(BulkQueueTest, ReplaysAndLongCleanupsWaitForHistoryMemory) {
  const std::string version = std::to_string(GetValueOrThrow(tool_->Increment()).version);
  ASSERT_OK(tool_->Increment());
  ASSERT_OK(CompactDatabase(*engine_, kTenant));
  for (ObjectName name; name.sequence() < 25'000; name.set_sequence(name.sequence() + 1)) {
    store_.PutObject(GetObjectKey("large", name), "");
  }
  const auto run_operations = [&] {
    const TransferOptions options{.version_selector = version};
    return std::vector{
        ExportDatabase(*engine_, kTenant, directory_.GetPath("past.db"), options).code(),
        ForkDatabase(*engine_, kTenant, "fork", options).code(),
        VerifyDatabase(*engine_, kTenant).status().code(),
        RestoreDatabase(*engine_, kTenant, version).status().code(),
        CollectGarbage(*engine_, "large", /*is_dry_run=*/true).status().code()};
  };
  MemoryPool::Grant grant = GetValueOrThrow(GetContext().history_memory.ReserveBytes(kGiB));
  EXPECT_THAT(run_operations(), testing::Each(StatusCode::kOverloaded));
  EXPECT_OK(CollectGarbage(*engine_, kTenant, /*is_dry_run=*/false));
  grant.ShrinkReservation(kKiB);
  EXPECT_THAT(run_operations(), testing::Each(StatusCode::kOk));
}

TEST_F(BulkQueueTest, CancellationReachesParallelItems) {
  FifoSemaphore semaphore(runtime_, 0);
  const CancellationCheck is_cancelled = [] { return true; };
  const CancellationScope scope(&is_cancelled);
  EXPECT_OK(RunInParallel(runtime_, 3, 3, [&](size_t) {
    EXPECT_STATUS(semaphore.AcquireUnlessCancelled("a permit"), kCancelled);
    return Status();
  }));
  EXPECT_EQ(semaphore.GetWaiterCount(), 0);
}

}  // namespace
}  // namespace coldpage
