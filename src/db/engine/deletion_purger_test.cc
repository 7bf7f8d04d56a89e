#include "db/base/name_log.h"
#include "tests/support/engine_fixture.h"

namespace coldpage {
namespace {

class DeletionPurgerTest : public EngineFixture {
 protected:
  void SetUp() override {
    ASSERT_OK(tool_->Increment(/*random_page_count=*/600));
    ASSERT_OK(CompactDatabase(*tool_->engine, kTenant));
    PurgeAndCountCachedBytes();
    ASSERT_OK(node_.Read());
    ASSERT_GT(PurgeAndCountCachedBytes(), 0);
  }

  uint64_t PurgeAndCountCachedBytes() {
    runtime_.SleepFor(2s);
    EXPECT_OK(node_.engine->PurgeDeletedDatabases([](const std::string&) {}));
    return node_.engine->GetCache().GetStats().memory_bytes;
  }

  TestProcess& node_ = StartNode("a");
};

TEST_F(DeletionPurgerTest, PurgeSendsNoRequestForTheDatabase) {
  ASSERT_OK(DeleteDatabase(*tool_->engine, kTenant));
  const size_t request_count = node_.CountRequests(StoreMethod::kGet, kTenant);
  EXPECT_EQ(PurgeAndCountCachedBytes(), 0);
  EXPECT_EQ(node_.engine->GetStats().open_database_count, 0);
  EXPECT_EQ(node_.CountRequests(StoreMethod::kGet, kTenant), request_count);
}

TEST_F(DeletionPurgerTest, PurgesHintsThatAQueryFetchedAfterTheDelete) {
  ASSERT_OK(DeleteDatabase(*tool_->engine, kTenant));
  for (int pass = 0; pass < 3; ++pass) PurgeAndCountCachedBytes();
  EXPECT_STATUS(node_.Read(), kNoSuchDatabase);
  runtime_.SleepFor(1s);
  ASSERT_GT(node_.engine->GetCache().GetStats().memory_bytes, 0);
  EXPECT_EQ(PurgeAndCountCachedBytes(), 0);
}

TEST_F(DeletionPurgerTest, CleanupLogsADeletionThatWasNotLogged) {
  tool_->store->SetFaultHook([](const StoreRequest& request) {
    return request.key.find("deletions") != std::string::npos ? StoreFault::Fail() : StoreFault();
  });
  ASSERT_OK(DeleteDatabase(*tool_->engine, kTenant));
  EXPECT_GT(PurgeAndCountCachedBytes(), 0);
  ASSERT_OK(CollectGarbage(*StartProcess().engine, kTenant, /*is_dry_run=*/false));
  EXPECT_EQ(PurgeAndCountCachedBytes(), 0);
}

TEST_F(DeletionPurgerTest, NodeAppendsANameThatTheLogRefused) {
  tool_->store->SetFaultHook([](const StoreRequest& request) {
    return request.key == "deletions" ? StoreFault::Fail() : StoreFault();
  });
  ASSERT_OK(DeleteDatabase(*tool_->engine, kTenant));
  const auto erased_names = StartNode("b").engine->PurgeDeletedDatabases([](const auto&) {});
  EXPECT_THAT(GetValueOrThrow(erased_names), testing::ElementsAre(kTenant));
  runtime_.SleepFor(1min);
  PurgeAndCountCachedBytes();
  EXPECT_EQ(PurgeAndCountCachedBytes(), 0);
  EXPECT_THAT(store_.ListKeys("pending-deletions/"), testing::IsEmpty());
}

TEST_F(DeletionPurgerTest, NodeThatMissedEntriesClearsItsCaches) {
  ASSERT_OK(DeleteDatabase(*tool_->engine, kTenant));
  std::array<NameLog, 2> logs = {
      NameLog(tool_->engine->GetScheduler(), "deletions", "pending-deletions/"),
      NameLog(tool_->engine->GetScheduler(), "deletions", "pending-deletions/")};
  ASSERT_OK(RunInParallel(runtime_, NameList::kMaxNameCount, 128, [&](size_t index) {
    return logs[index % logs.size()].AppendName(fmt::format("other-{}", index));
  }));
  NameList list;
  ASSERT_OK(logs[0].RefreshList(list));
  EXPECT_EQ(list.first_sequence, 1);
  EXPECT_EQ(list.database_names.size(), NameList::kMaxNameCount);
  EXPECT_EQ(PurgeAndCountCachedBytes(), 0);
}

}  // namespace
}  // namespace coldpage
