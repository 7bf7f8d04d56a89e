#include "db/engine/engine.h"
#include "tests/support/engine_fixture.h"

namespace coldpage {
namespace {

class LeaseTest : public EngineFixture {
 protected:
  LeaseTest() : owner_(StartNode("owner")), contender_(StartNode("contender")) {
    EXPECT_OK(owner_.Increment());
  }

  LeaseRecord GetLease(const std::string& node_id) {
    const Bytes bytes = store_.GetObject("nodes/" + node_id).value_or(Bytes());
    return GetValueOrThrow(DecodeLeaseRecord(bytes.view()));
  }

  TestProcess& owner_;
  TestProcess& contender_;
};

TEST_F(LeaseTest, OwnerReadsWithoutRequests) {
  owner_.store->ResetCounters();
  EXPECT_VALUE(owner_.Read(), 1);
  EXPECT_EQ(owner_.store->GetCounters().request_count, 0);
  EXPECT_FALSE(contender_.Open()->CanReadUnderLease());
}

TEST_F(LeaseTest, LiveOwnerIsAskedToRelease) {
  ASSERT_OK(contender_.Increment());
  EXPECT_EQ(GetLease("owner").state, LeaseState::kLive);
  EXPECT_FALSE(owner_.Open()->CanReadUnderLease());
  EXPECT_VALUE(owner_.Read(), 2);
  ASSERT_OK(owner_.Increment());
  ASSERT_OK(tool_->Increment());
  EXPECT_EQ(ReadCold(), 4);
}

TEST_F(LeaseTest, UnreachableOwnerReleasesThroughTheStore) {
  owner_.is_reachable = false;
  EXPECT_OK(tool_->Increment());
  EXPECT_EQ(owner_.engine->GetStats().lost_lease_count, 0);
  EXPECT_VALUE(owner_.Read(), 2);
}

TEST_F(LeaseTest, LeaseReadsStopBeforeTheReleaseIsWritten) {
  owner_.FailManifestWrites({.reply_delay = 3s}, 2);  // Longer than the reservation.
  const auto release =
      StartTask([&] { return owner_.engine->ReleaseDatabase(kTenant, ReleaseCondition::kAlways); });
  runtime_.SleepFor(kStoreDelay);
  ASSERT_OK(contender_.Increment());
  ASSERT_FALSE(release.IsReady());
  EXPECT_VALUE(owner_.Read(), 2);
  EXPECT_OK(release.WaitForValue());
}

TEST_F(LeaseTest, UpgradeWaitsForReleaseInProgress) {
  const DatabaseVersion version = GetValueOrThrow(owner_.Open()->BeginRead({}));
  const auto release =
      StartTask([&] { return owner_.engine->ReleaseDatabase(kTenant, ReleaseCondition::kAlways); });
  runtime_.SleepFor(kStoreDelay / 4);
  ASSERT_FALSE(release.IsReady());
  WriterContext session;
  EXPECT_OK(owner_.Open()->UpgradeToWrite(version, {}, session, 0s));
  EXPECT_OK(release.WaitForValue());
}

TEST_F(LeaseTest, FailoverTakesLessThanSixSecondsAtEveryRenewalPhase) {
  TestProcess* owner = &owner_;
  for (int phase = 0; phase < 10; ++phase) {
    TestProcess& contender = StartNode(fmt::format("node{}", phase));
    contender.store->SetDelay(150ms);
    runtime_.SleepFor(phase * 110ms);
    owner->Disconnect();
    const TimePoint start_time = runtime_.GetTime();
    ASSERT_OK(contender.Increment());
    EXPECT_LT(runtime_.GetTime() - start_time, 4500ms);
    EXPECT_FALSE(owner->Open()->CanReadUnderLease());
    owner = &contender;
  }
  EXPECT_EQ(ReadCold(), 11);
}

TEST_F(LeaseTest, WritersKeepTheirOrderDuringAFailover) {
  constexpr size_t kWriterCount = 20;
  owner_.Disconnect();
  // Each reply takes less time than the one before it.
  contender_.store->SetFaultHook([reply_delay = Duration(200ms)](const StoreRequest&) mutable {
    return StoreFault{.reply_delay = reply_delay = std::max<Duration>(reply_delay - 2ms, 1ms)};
  });
  ASSERT_OK(RunInParallel(runtime_, kWriterCount, kWriterCount, [&](size_t index) -> Status {
    runtime_.SleepFor(static_cast<int>(index) * 170ms);
    ASSIGN_OR_RETURN(const auto transaction, contender_.BeginWrite());
    EXPECT_VALUE(ReadCounter(*transaction->GetBase().snapshot), 1 + index);
    return CommitIncrement(*transaction, 0).status();
  }));
}

TEST_F(LeaseTest, TransactionWaitsOnlyForTheTakeoverInFlight) {
  ASSERT_OK(owner_.engine->Shutdown());
  const auto first_commit = StartTask([&]() -> Status {
    WriterContext session;
    ASSIGN_OR_RETURN(const auto transaction,
                     contender_.Open()->BeginWrite({.expects_commit = true, .is_restartable = true},
                                                   session, 5s));
    return CommitIncrement(*transaction).status();
  });
  while (contender_.CountRequests(StoreMethod::kPut, "/manifest") == 0) runtime_.SleepFor(10ms);
  WriterContext session;
  const auto transaction =
      GetValueOrThrow(contender_.Open()->BeginWrite({.is_already_validated = true}, session, 5s));
  ASSERT_OK(CommitIncrement(*transaction));
  EXPECT_OK(first_commit.WaitForValue());
  EXPECT_EQ(contender_.CountRequests(StoreMethod::kPut, "/manifest"), 2);
  EXPECT_EQ(ReadCold(), 3);
}

TEST_F(LeaseTest, DatabasesOfADeadNodeShareOneRevocation) {
  for (int index = 0; index < 11; ++index) {
    ASSERT_OK(CreateDatabase(*tool_->engine, std::to_string(index)));
    ASSERT_OK(owner_.Increment(0, std::to_string(index)));
  }
  owner_.Disconnect();
  ASSERT_OK(RunInParallel(runtime_, 10, 10, [&](size_t index) {
    return contender_.Increment(0, std::to_string(index)).status();
  }));
  EXPECT_EQ(contender_.CountRequests(StoreMethod::kPut, "nodes/owner"),
            3);  // Request, revoke, end.
  contender_.store->ResetCounters();
  ASSERT_OK(contender_.Increment(0, "10"));
  EXPECT_EQ(contender_.CountRequests(StoreMethod::kGet, "nodes/owner"), 0);
}

TEST_F(LeaseTest, SuspicionRevokesOnlyADeadNode) {
  contender_.engine->GetContext().revoker.StartRequest(GetManifest().owner(), "");
  runtime_.SleepFor(6s);
  EXPECT_EQ(GetLease("owner").state, LeaseState::kLive);
  owner_.Disconnect();
  contender_.engine->GetContext().revoker.StartRequest(GetManifest().owner(), "");
  runtime_.SleepFor(6s);
  EXPECT_EQ(GetLease("owner").state, LeaseState::kEnded);
}

TEST_F(LeaseTest, RevokedNodeIsFencedAndStartsANewIncarnation) {
  const uint64_t incarnation = GetLease("owner").incarnation;
  const auto transaction = GetValueOrThrow(owner_.BeginWrite());
  owner_.Disconnect();
  ASSERT_OK(contender_.Increment());
  owner_.Reconnect();
  runtime_.SleepFor(2s);
  EXPECT_TRUE(owner_.engine->GetStats().has_valid_lease);
  EXPECT_NE(GetLease("owner").incarnation, incarnation);
  EXPECT_FALSE(owner_.Open()->CanReadUnderLease());
  EXPECT_STATUS(CommitIncrement(*transaction), kFenced);
  ASSERT_OK(owner_.Increment());
  EXPECT_EQ(ReadCold(), 3);
}

TEST_F(LeaseTest, RestartedNodeReadsAtOnceAndWritesAfterRevocation) {
  owner_.Disconnect();
  TestProcess& restarted = StartNode("owner");
  EXPECT_VALUE(restarted.Read(), 1);
  EXPECT_FALSE(restarted.engine->GetStats().has_valid_lease);
  ASSERT_OK(restarted.Increment());
  EXPECT_FALSE(owner_.Open()->CanReadUnderLease());
  EXPECT_TRUE(restarted.Open()->CanReadUnderLease());
}

TEST_F(LeaseTest, DuplicateNodeIdDoesNotDisplaceTheLiveNode) {
  EXPECT_STATUS(StartNode("owner").Increment(), kOverloaded);
  EXPECT_TRUE(owner_.Open()->CanReadUnderLease());
}

TEST_F(LeaseTest, ShutdownHandsOverAtOnce) {
  const auto commit = StartTask([&] { return owner_.Increment(); });
  runtime_.SleepFor(1ms);
  ASSERT_OK(owner_.engine->Shutdown());
  EXPECT_OK(commit.WaitForValue());
  const TimePoint start_time = runtime_.GetTime();
  ASSERT_OK(contender_.Increment());
  EXPECT_LE(runtime_.GetTime() - start_time, 5 * kStoreDelay);
  EXPECT_VALUE(owner_.Read(), 3);
  EXPECT_STATUS(owner_.Increment(), kOverloaded);
}

TEST_F(LeaseTest, TwoSuccessorsOfAStoppedNodeFailNoTransaction) {
  const std::array<TestProcess*, 2> successors = {&StartNode("first"), &StartNode("second")};
  ASSERT_OK(owner_.engine->Shutdown());
  EXPECT_OK(RunInParallel(runtime_, 2, 2, [&](size_t index) -> Status {
    ASSIGN_OR_RETURN(const auto transaction, successors[index]->BeginWrite());
    runtime_.SleepFor(500ms);
    return CommitIncrement(*transaction).status();
  }));
  EXPECT_EQ(ReadCold(), 3);
}

TEST_F(LeaseTest, ReadsDoNotFenceAnActiveUnleasedWriter) {
  is_short_lived_ = false;
  TestProcess& extension = StartProcess();
  for (uint64_t counter = 2; counter < 6; ++counter) {
    ASSERT_OK(extension.Increment());
    EXPECT_VALUE(contender_.Read(), counter);
    runtime_.SleepFor(1s);
  }
}

TEST_F(LeaseTest, ReadsDoNotFenceScriptDuringLongTransaction) {
  const auto has_later_write = std::make_shared<bool>(true);
  options_.expects_later_commit = [has_later_write] { return *has_later_write; };
  TestProcess& script = StartProcess();
  ASSERT_OK(script.Increment());
  *has_later_write = false;
  auto transaction = GetValueOrThrow(script.BeginWrite());
  for (int read_count = 0; read_count < 20; ++read_count) {
    runtime_.SleepFor(10s);
    EXPECT_VALUE(contender_.Read(), 2);
  }
  ASSERT_OK(CommitIncrement(*transaction));
  transaction.reset();
  EXPECT_EQ(GetManifest().read_takeover_time(), 0);
  script.store->ResetCounters();
  runtime_.SleepFor(2min);
  EXPECT_EQ(script.CountRequests(StoreMethod::kPut, "/manifest"), 0);
}

TEST_F(LeaseTest, HolderWithoutUrlReleasesThroughTheStore) {
  TestProcess& program = StartProcess(LeaseOptions{.node_id = "program"});
  ASSERT_OK(program.Increment());
  EXPECT_TRUE(program.Open()->CanReadUnderLease());
  ASSERT_OK(tool_->Increment());
  EXPECT_EQ(GetLease("program").state, LeaseState::kLive);
  EXPECT_VALUE(program.Read(), 3);
}

}  // namespace
}  // namespace coldpage
