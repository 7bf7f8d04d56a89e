// An owner releases a database while it has running requests.

#include "tests/support/engine_fixture.h"
#include "vfs/transaction_manager.h"

namespace coldpage {
namespace {

class ReleaseTest : public EngineFixture {
 protected:
  struct RequestResult {
    Status status;
    uint64_t saved_commit_count = 0;
  };

  ReleaseTest() {
    EXPECT_OK(owner_.Increment());
    initial_epoch_ = GetManifest().epoch();
  }

  static Status IncrementCounter(TransactionManager& session) {
    RETURN_IF_ERROR(session.BeginWrite(20s));
    Snapshot& base = *session.GetVersion().snapshot;
    ASSIGN_OR_RETURN(const uint64_t counter, ReadCounter(base));
    MemoryPageChanges changes = MakeCounterChanges(base, counter + 1);
    return session.Commit(changes);
  }

  // Runs one restartable request of `commit_count` transactions, which stops at its first error.
  Future<RequestResult> StartRequest(const TestProcess& node, int commit_count) {
    return StartTask([&node, commit_count] {
      TransactionManager session(*node.engine, node.Open(),
                                 {.prefetch = {.mode = PrefetchMode::kOff}}, nullptr);
      Status status = session.BeginRequest({.is_restartable = true});
      for (int index = 0; index < commit_count && status.ok(); ++index) {
        status = IncrementCounter(session);
        session.EndTransaction();
      }
      EXPECT_OK(session.EndRequest());
      return RequestResult{status, session.GetSavedCommitCount()};
    });
  }

  static void ExpectSuccess(const Future<RequestResult>& request) {
    EXPECT_OK(request.WaitForValue().status);
  }
  static void ExpectRestart(const Future<RequestResult>& request) {
    EXPECT_STATUS(request.WaitForValue().status, kFenced);
    EXPECT_EQ(request.WaitForValue().saved_commit_count, 0);
  }
  uint64_t CountTakeovers() { return GetManifest().epoch() - initial_epoch_; }

  TestProcess& owner_ = StartNode("owner");
  TestProcess& contender_ = StartNode("contender");
  uint64_t initial_epoch_ = 0;
};

TEST_F(ReleaseTest, RequestsWithSavedCommitsFinishBeforeTheRelease) {
  const std::array scripts = {StartRequest(owner_, 6), StartRequest(owner_, 8),
                              StartRequest(owner_, 10)};
  ExpectSuccess(StartRequest(contender_, 1));
  for (const auto& script : scripts) EXPECT_TRUE(script.IsReady());
  for (const auto& script : scripts) ExpectSuccess(script);
  EXPECT_EQ(CountTakeovers(), 1);
  EXPECT_EQ(ReadCold(), 26);
}

TEST_F(ReleaseTest, ReleaseWaitsForRequestWhoseFirstCommitIsUnresolved) {
  const auto script = StartRequest(owner_, 2);
  runtime_.SleepFor(kStoreDelay / 4);
  EXPECT_OK(owner_.engine->ReleaseDatabase(kTenant, ReleaseCondition::kAlways));
  ExpectSuccess(script);
  EXPECT_EQ(CountTakeovers(), 0);
  EXPECT_EQ(GetManifest().owner().id(), 0);
}

TEST_F(ReleaseTest, QueuedRequestWithoutSavedCommitIsRestarted) {
  auto lock_holder = GetValueOrThrow(owner_.BeginWrite());
  const auto queued_script = StartRequest(owner_, 2);
  const auto contender_request = StartRequest(contender_, 1);
  runtime_.SleepFor(5 * kStoreDelay);
  lock_holder.reset();
  ExpectRestart(queued_script);
  ExpectSuccess(contender_request);
  EXPECT_EQ(CountTakeovers(), 1);
}

TEST_F(ReleaseTest, NewRequestDoesNotDelayAPendingRelease) {
  ExpectSuccess(StartRequest(contender_, 1));
  const auto running_script = StartRequest(contender_, 4);
  runtime_.SleepFor(kStoreDelay / 4);
  const auto release = StartTask(
      [&] { return contender_.engine->ReleaseDatabase(kTenant, ReleaseCondition::kAlways); });
  runtime_.SleepFor(kStoreDelay);
  const auto new_script = StartRequest(contender_, 10);
  EXPECT_OK(release.WaitForValue());
  EXPECT_EQ(ReadCold(), 6);
  ExpectSuccess(running_script);
  ExpectRestart(new_script);
}

TEST_F(ReleaseTest, LongRequestDelaysTheReleaseOnlyUntilTheTimeout) {
  const auto script = StartRequest(owner_, 200);
  ExpectSuccess(StartRequest(contender_, 1));
  EXPECT_FALSE(script.IsReady());
  ExpectSuccess(script);
  EXPECT_EQ(ReadCold(), 202);
}

}  // namespace
}  // namespace coldpage
