#include "server/migration/migration.h"

#include "tests/support/vfs_fixture.h"

namespace coldpage {
namespace {

class MigrationTest : public VfsTest, public testing::WithParamInterface<StoreFault> {
 protected:
  const MigrationStep increment_ =
      std::bind_front(ApplyMigration, Migration("UPDATE counter SET value = value + 1"));
};

TEST_P(MigrationTest, IsAppliedOnceAfterUnknownOutcome) {
  ImportSql("CREATE TABLE counter(value); INSERT INTO counter VALUES (0)");
  EngineOptions options;
  options.limits.commit_timeout = std::chrono::milliseconds(200);
  Engine& engine = CreateEngine(options);
  // The fault outlasts the commit timeout.
  const TimePoint end_time = GetSystemRuntime().GetTime() + std::chrono::milliseconds(500);
  store_->SetFaultHook([end_time, fault = GetParam()](const StoreRequest& request) {
    const bool is_match =
        request.method == StoreMethod::kPut && request.key == GetManifestKey(kName);
    return is_match && GetSystemRuntime().GetTime() < end_time ? fault : StoreFault();
  });

  DiscardingRowSink rows;
  options.store = store_;
  LeasedEngine leased_engine(engine, options);
  EXPECT_OK(RunMigrationSteps({engine, &leased_engine, rows}, kName, increment_));
  store_->SetFaultHook(nullptr);
  EXPECT_EQ(QueryCold("SELECT value FROM counter"), "1");
}

TEST_F(MigrationTest, OutcomeStaysUnknownIfLaterAttemptsFail) {
  ImportSql("CREATE TABLE counter(value); INSERT INTO counter VALUES (0)");
  EngineOptions options;
  options.limits.commit_timeout = std::chrono::milliseconds(200);
  Engine& engine = CreateEngine(options);
  store_->SetFaultHook([](const StoreRequest& request) {
    const bool is_match =
        request.method == StoreMethod::kPut && request.key == GetManifestKey(kName);
    return is_match ? StoreFault::LoseReply() : StoreFault();
  });

  DiscardingRowSink rows;
  options.store = store_;
  LeasedEngine leased_engine(engine, options);
  const auto outcome = RunMigrationSteps({engine, &leased_engine, rows}, kName, increment_);
  store_->SetFaultHook(nullptr);
  EXPECT_EQ(outcome.status().code(), StatusCode::kCommitUnknown);
  EXPECT_EQ(QueryCold("SELECT value FROM counter"), "1");
}

INSTANTIATE_TEST_SUITE_P(Faults, MigrationTest,
                         testing::Values(StoreFault::Fail(), StoreFault::LoseReply(),
                                         StoreFault::ApplyLate(std::chrono::milliseconds(300))));

}  // namespace
}  // namespace coldpage
