// An interim owner returns a database to its placement node while it has running requests.

#include "tests/support/engine_fixture.h"
#include "vfs/session.h"

namespace coldpage {
namespace {

class HandBackTest : public EngineFixture {
 protected:
  struct RequestResult {
    Status status;
    uint64_t saved_commit_count = 0;
  };

  HandBackTest() {
    EXPECT_OK(interim_node_.Increment());
    initial_epoch_ = GetManifest().epoch();
  }

  TestProcess& StartInterimNode(const std::string& node_id) {
    return StartProcess(
        LeaseOptions{.node_id = node_id,
                     .url = fmt::format("node://{}", processes_.size()),
                     .is_placement_node = [](const std::string&) { return false; },
                     .is_placed_remotely =
                         [this](const std::string&) { return is_placement_node_serving_.load(); }});
  }

  static Status IncrementCounter(Session& session) {
    RETURN_IF_ERROR(session.BeginWrite(20s));
    Snapshot& base = *session.GetVersion().snapshot;
    ASSIGN_OR_RETURN(const uint64_t counter, ReadCounter(base));
    MemoryPageChanges changes = MakeCounterChanges(base, counter + 1);
    return session.Commit(changes);
  }

  // Runs one restartable request of `commit_count` transactions, which stops at its first error.
  Future<RequestResult> StartRequest(const TestProcess& node, int commit_count) {
    return StartTask([&node, commit_count] {
      Session session(*node.engine, node.Open(), {.prefetch = {.mode = PrefetchMode::kOff}},
                      nullptr);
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

  std::atomic<bool> is_placement_node_serving_ = false;  // In the view of the interim nodes.
  TestProcess& interim_node_ = StartInterimNode("interim");
  TestProcess& placement_node_ = StartNode("placement");
  uint64_t initial_epoch_ = 0;
};

TEST_F(HandBackTest, RequestsWithSavedCommitsFinishBeforeTheRelease) {
  const std::array scripts = {StartRequest(interim_node_, 6), StartRequest(interim_node_, 8),
                              StartRequest(interim_node_, 10)};
  ExpectSuccess(StartRequest(placement_node_, 1));
  for (const auto& script : scripts) EXPECT_TRUE(script.IsReady());
  for (const auto& script : scripts) ExpectSuccess(script);
  EXPECT_EQ(CountTakeovers(), 1);
  EXPECT_EQ(ReadCold(), 26);
}

TEST_F(HandBackTest, ReleaseWaitsForRequestWhoseFirstCommitIsUnresolved) {
  const auto script = StartRequest(interim_node_, 2);
  runtime_.SleepFor(kStoreDelay / 4);
  EXPECT_OK(interim_node_.engine->ReleaseDatabase(kTenant));
  ExpectSuccess(script);
  EXPECT_EQ(CountTakeovers(), 0);
  EXPECT_EQ(GetManifest().owner().id(), 0);
}

TEST_F(HandBackTest, QueuedRequestWithoutSavedCommitIsRestarted) {
  auto lock_holder = GetValueOrThrow(interim_node_.BeginWrite());
  const auto queued_script = StartRequest(interim_node_, 2);
  const auto placement_request = StartRequest(placement_node_, 1);
  runtime_.SleepFor(5 * kStoreDelay);
  lock_holder.reset();
  ExpectRestart(queued_script);
  ExpectSuccess(placement_request);
  EXPECT_EQ(CountTakeovers(), 1);
}

TEST_F(HandBackTest, RequestThatArrivesJustAfterTheReleaseIsRestarted) {
  ExpectSuccess(StartRequest(placement_node_, 1));
  ExpectRestart(StartRequest(interim_node_, 1));
  EXPECT_EQ(CountTakeovers(), 1);
}

TEST_F(HandBackTest, RequestThatLostTheTakeoverIsRestarted) {
  const TestProcess& second_interim_node = StartInterimNode("second");
  interim_node_.is_reachable = false;
  const auto waiting_request = StartRequest(second_interim_node, 1);
  runtime_.SleepFor(7 * kStoreDelay);
  EXPECT_OK(interim_node_.engine->ReleaseDatabase(kTenant));
  ExpectSuccess(StartRequest(placement_node_, 1));
  ExpectRestart(waiting_request);
  EXPECT_EQ(CountTakeovers(), 1);
}

TEST_F(HandBackTest, QueuedRequestMovesWhenThePlacementNodeReturns) {
  const auto lock_holder = GetValueOrThrow(interim_node_.BeginWrite());
  const auto queued_request = StartRequest(interim_node_, 1);
  runtime_.SleepFor(3s);
  EXPECT_FALSE(queued_request.IsReady());
  is_placement_node_serving_ = true;
  runtime_.SleepFor(200ms);
  EXPECT_TRUE(queued_request.IsReady());
  ExpectRestart(queued_request);
}

TEST_F(HandBackTest, RequestsDoNotWaitForAReleaseByThePlacementNode) {
  ExpectSuccess(StartRequest(placement_node_, 1));
  runtime_.SleepFor(5s);
  const auto lock_holder = GetValueOrThrow(placement_node_.BeginWrite());
  placement_node_.is_reachable = false;
  const std::array requests = {StartRequest(interim_node_, 1), StartRequest(interim_node_, 1)};
  runtime_.SleepFor(3s);
  is_placement_node_serving_ = true;
  runtime_.SleepFor(1500ms);
  for (const auto& request : requests) EXPECT_TRUE(request.IsReady());
  for (const auto& request : requests) ExpectRestart(request);
  EXPECT_EQ(CountTakeovers(), 1);
}

TEST_F(HandBackTest, NodeWithOutdatedPlacementDoesNotRequestTheDatabaseBack) {
  const auto has_returned = [this](const std::string&) {
    return is_placement_node_serving_.load();
  };
  const TestProcess& outdated_node =
      StartProcess(LeaseOptions{.node_id = "outdated",
                                .url = fmt::format("node://{}", processes_.size()),
                                .is_placement_node = std::not_fn(has_returned),
                                .is_placed_remotely = has_returned});
  ExpectSuccess(StartRequest(outdated_node, 1));
  ExpectSuccess(StartRequest(placement_node_, 1));
  const auto request = StartRequest(outdated_node, 1);
  runtime_.SleepFor(800ms);
  is_placement_node_serving_ = true;
  ExpectRestart(request);
  EXPECT_EQ(GetManifest().owner().node_id(), "placement");
  EXPECT_EQ(CountTakeovers(), 2);
}

TEST_F(HandBackTest, NewRequestDoesNotDelayAPendingRelease) {
  ExpectSuccess(StartRequest(placement_node_, 1));
  const auto running_script = StartRequest(placement_node_, 4);
  runtime_.SleepFor(kStoreDelay / 4);
  const auto release = StartTask([&] { return placement_node_.engine->ReleaseDatabase(kTenant); });
  runtime_.SleepFor(kStoreDelay);
  const auto new_script = StartRequest(placement_node_, 10);
  EXPECT_OK(release.WaitForValue());
  EXPECT_EQ(ReadCold(), 6);
  ExpectSuccess(running_script);
  ExpectSuccess(new_script);
}

TEST_F(HandBackTest, LongRequestDelaysTheReleaseOnlyUntilTheTimeout) {
  const auto script = StartRequest(interim_node_, 200);
  ExpectSuccess(StartRequest(placement_node_, 1));
  EXPECT_FALSE(script.IsReady());
  ExpectSuccess(script);
  EXPECT_EQ(ReadCold(), 202);
}

}  // namespace
}  // namespace coldpage
