#include "db/engine/engine.h"
#include "db/lifecycle/upgrade.h"
#include "tests/support/engine_fixture.h"

namespace coldpage {
namespace {

class PolledLeaseTest : public EngineFixture {
 protected:
  TestProcess& StartOwner() {
    TestProcess& owner = StartNode("owner");
    EXPECT_OK(owner.Increment());
    return owner;
  }
  LeaseRecord GetLease() {
    return GetValueOrThrow(DecodeLeaseRecord(store_.GetObject("nodes/owner").value().view()));
  }
  Future<Status> StartRevocation(const TestProcess& contender) {
    return contender.engine->GetContext().revoker.StartRevocation(GetManifest().owner());
  }
  void ThrottleUntil(const TestProcess& process, TimePoint end_time) {
    process.store->SetFaultHook([this, end_time](const StoreRequest&) {
      return runtime_.GetTime() < end_time ? StoreFault::Fail(StatusCode::kThrottled)
                                           : StoreFault();
    });
  }
  // Makes `delay_reply` decide the delay of each reply to a lease read.
  static void DelayPolls(const TestProcess& owner, std::function<Duration()> delay_reply) {
    owner.store->SetFaultHook([delay_reply = std::move(delay_reply)](const StoreRequest& request) {
      const bool is_poll = request.key == "nodes/owner" && request.method == StoreMethod::kGet;
      return is_poll ? StoreFault{.reply_delay = delay_reply()} : StoreFault();
    });
  }
};

TEST_F(PolledLeaseTest, RevocationEndsLeaseReadsWithinASecondAtEveryPollPhase) {
  tool_->store->SetDelay(150ms);
  TestProcess& owner = StartOwner();
  runtime_.SleepFor(5s);  // The scheduler measures the store's latency.
  for (int phase = 0; phase < 10; ++phase) {
    runtime_.SleepFor(phase * 27ms);
    ASSERT_TRUE(owner.Open()->CanReadUnderLease());
    owner.Disconnect();
    const TimePoint start_time = runtime_.GetTime();
    ASSERT_OK(StartRevocation(*tool_).WaitForValue());
    EXPECT_LE(runtime_.GetTime() - start_time, 800ms);
    EXPECT_FALSE(owner.Open()->CanReadUnderLease());
    EXPECT_TRUE(owner.engine->IsStoreUnreachable());
    owner.Reconnect();
    runtime_.SleepFor(2s);
    ASSERT_OK(owner.Increment());
  }
  EXPECT_EQ(owner.engine->GetStats().lost_lease_count, 10);
}

TEST_F(PolledLeaseTest, ThrottledReadsShareOnePoll) {
  constexpr size_t kDatabaseCount = 20;
  TestProcess& owner = StartNode("owner");
  const auto get_name = [](size_t index) { return fmt::format("db-{}", index % kDatabaseCount); };
  for (size_t index = 0; index < kDatabaseCount; ++index) {
    ASSERT_OK(CreateDatabase(*tool_->engine, get_name(index)));
    ASSERT_OK(owner.Increment(0, get_name(index)));
  }
  const TimePoint outage_end_time = runtime_.GetTime() + 5s;
  ThrottleUntil(owner, outage_end_time);
  EXPECT_OK(RunInParallel(runtime_, 400, 400, [&](size_t index) -> Status {
    runtime_.SleepFor(1s + index * 10ms);
    ASSIGN_OR_RETURN(const uint64_t counter, owner.Read(get_name(index)));
    EXPECT_EQ(counter, 1);
    EXPECT_GE(runtime_.GetTime(), outage_end_time);
    return {};
  }));
  EXPECT_LT(runtime_.GetTime(), outage_end_time + 3s);
  EXPECT_GT(owner.engine->GetStats().lease_read_count, 350);
}

TEST_F(PolledLeaseTest, ThrottledReadSeesTheCommitOfASuccessor) {
  TestProcess& owner = StartOwner();
  owner.is_reachable = false;
  ThrottleUntil(owner, runtime_.GetTime() + 8s);
  ASSERT_OK(StartNode("successor").Increment());
  for (int index = 0; index < 100; ++index) {
    owner.engine->GetScheduler().Submit({.key = "other"}, {.tenant = std::to_string(index)},
                                        [](const Result<StoreResponse>&) {});
  }
  runtime_.SleepFor(500ms);
  ASSERT_EQ(owner.engine->GetScheduler().GetLoadMonitor().GetBottleneck(),
            Bottleneck::kRequestRate);
  EXPECT_EQ(GetValueOrThrow(owner.Read()), 2);
}

TEST_F(PolledLeaseTest, ProcessThatFindsARevocationWaitsToo) {
  StartOwner().Disconnect();
  LeaseRecord record = GetLease();
  record.state = LeaseState::kRevoked;
  store_.PutObject("nodes/owner", std::string(EncodeLeaseRecord(record, 1).view()));
  const TimePoint start_time = runtime_.GetTime();
  EXPECT_FALSE(
      GetValueOrThrow(tool_->engine->GetContext().revoker.ReadOwnerLease(GetManifest().owner())));
  EXPECT_EQ(runtime_.GetTime() - start_time, kStoreDelay + 500ms);
  runtime_.SleepFor(1s);
  EXPECT_EQ(GetLease().state, LeaseState::kEnded);
}

TEST_F(PolledLeaseTest, PollCountsFromItsSend) {
  const TestProcess& owner = StartOwner();
  owner.store->SetDelay(2300ms);  // Just above the time for which the longest delay is valid.
  runtime_.SleepFor(10s);
  owner.store->ResetCounters();
  for (int step = 0; step < 500; ++step) {
    ASSERT_FALSE(owner.Open()->CanReadUnderLease());
    ASSERT_FALSE(owner.engine->IsStoreUnreachable());
    runtime_.SleepFor(10ms);
  }
  EXPECT_TRUE(owner.engine->GetStats().has_valid_lease);
  EXPECT_LE(owner.CountRequests(StoreMethod::kGet, "nodes/owner"), 20);
}

TEST_F(PolledLeaseTest, LeaseReadsContinueOnASlowStore) {
  TestProcess& owner = StartOwner();
  for (const Duration latency : {400ms, 700ms, 1000ms}) {
    owner.store->SetDelay(latency);
    runtime_.SleepFor(8s);
    owner.store->ResetCounters();
    for (int step = 0; step < 2000; ++step) {
      ASSERT_TRUE(owner.Open()->CanReadUnderLease());
      ASSERT_TRUE(owner.engine->GetStats().has_valid_lease);
      runtime_.SleepFor(10ms);
    }
    EXPECT_LE(owner.CountRequests(StoreMethod::kPut, "nodes/owner"), 11);
  }
  owner.store->SetDelay(kStoreDelay);
  runtime_.SleepFor(6s);
  EXPECT_EQ(GetLease().revocation_delay, 500ms);
  owner.Disconnect();
  runtime_.SleepFor(450ms);
  EXPECT_FALSE(owner.Open()->CanReadUnderLease());
}

TEST_F(PolledLeaseTest, RevocationOnASlowStoreOutlastsLeaseReadsAtEveryPhase) {
  TestProcess& owner = StartOwner();
  for (int phase = 0; phase < 10; ++phase) {
    owner.store->SetDelay(600ms);
    runtime_.SleepFor(6s + phase * 210ms);
    ASSERT_TRUE(owner.Open()->CanReadUnderLease());
    owner.Disconnect();
    ASSERT_OK(StartRevocation(*tool_).WaitForValue());
    EXPECT_FALSE(owner.Open()->CanReadUnderLease());
    owner.store->SetDelay(kStoreDelay);
    owner.Reconnect();
    runtime_.SleepFor(4s);
    ASSERT_OK(owner.Increment());
  }
}

TEST_F(PolledLeaseTest, RenewalsOnASlowStoreDoNotStarveARevocation) {
  TestProcess& owner = StartOwner();
  for (const Duration latency : {600ms, 1000ms, 1500ms, 1900ms}) {
    for (int phase = 0; phase < 10; ++phase) {
      owner.store->SetDelay(latency);
      tool_->store->SetDelay(latency);
      runtime_.SleepFor(12s + phase * latency * 3 / 10);
      const TimePoint start_time = runtime_.GetTime();
      ASSERT_OK(StartRevocation(*tool_).WaitForValue());
      // Two attempts, the read after a write that has timed out, and the revocation delay.
      EXPECT_LE(runtime_.GetTime() - start_time, 5 * latency + 2500ms);
      EXPECT_FALSE(owner.Open()->CanReadUnderLease());
      owner.store->SetDelay(kStoreDelay);
      runtime_.SleepFor(10s);
      ASSERT_OK(owner.Increment());
    }
  }
}

TEST_F(PolledLeaseTest, LongerDelayAppliesOnlyAfterItsWrite) {
  const TestProcess& owner = StartOwner();
  owner.store->SetFaultHook([](const StoreRequest& request) {
    return request.method == StoreMethod::kPut ? StoreFault::Fail()
                                               : StoreFault{.reply_delay = 500ms};
  });
  runtime_.SleepFor(500ms);
  for (int step = 0; step < 1000; ++step) {
    ASSERT_FALSE(owner.Open()->CanReadUnderLease());
    runtime_.SleepFor(10ms);
  }
}

TEST_F(PolledLeaseTest, LongerDelayEndsBeforeADamagedLeaseCan) {
  const TestProcess& owner = StartOwner();
  owner.store->SetDelay(500ms);
  runtime_.SleepFor(6s);
  ASSERT_TRUE(owner.Open()->CanReadUnderLease());
  owner.store->SetFaultHook([](const StoreRequest& request) {
    return request.method == StoreMethod::kPut ? StoreFault::Fail() : StoreFault();
  });
  runtime_.SleepFor(4050ms);
  EXPECT_FALSE(owner.Open()->CanReadUnderLease());
}

TEST_F(PolledLeaseTest, LongerDelayEndsBeforeAShorterOneIsSent) {
  TestProcess& owner = StartOwner();
  owner.store->SetDelay(500ms);
  runtime_.SleepFor(6s);
  owner.store->SetDelay(kStoreDelay);
  owner.store->SetFaultHook([](const StoreRequest& request) {
    return request.method == StoreMethod::kPut ? StoreFault{.reply_delay = 1400ms} : StoreFault();
  });
  while (GetLease().revocation_delay != 500ms) runtime_.SleepFor(10ms);
  DelayPolls(owner, [] { return 10s; });
  runtime_.SleepFor(450ms);
  EXPECT_FALSE(owner.Open()->CanReadUnderLease());
}

TEST_F(PolledLeaseTest, RepliesAfterAStallDoNotLengthenTheDelay) {
  const TestProcess& owner = StartOwner();
  owner.store->ResetCounters();
  DelayPolls(owner, [this, end_time = runtime_.GetTime() + 3s] {
    return std::max<Duration>(end_time - runtime_.GetTime(), {});
  });
  runtime_.SleepFor(10s);
  EXPECT_EQ(owner.CountRequests(StoreMethod::kPut, "nodes/owner"), 0);
}

TEST_F(PolledLeaseTest, HolderOnASlowStoreServesAReleaseRequest) {
  TestProcess& program = StartProcess(LeaseOptions{.node_id = "owner"});
  ASSERT_OK(program.Increment());
  program.store->SetDelay(500ms);
  tool_->store->SetDelay(500ms);
  runtime_.SleepFor(6s);
  EXPECT_OK(tool_->Increment());
  EXPECT_EQ(program.engine->GetStats().lost_lease_count, 0);
}

TEST_F(PolledLeaseTest, LateRepliesDoNotMakeANodeLookFailed) {
  const TestProcess& owner = StartOwner();
  DelayPolls(owner, [poll_count = 0]() mutable { return ++poll_count % 7 == 0 ? 3s : 0s; });
  for (int step = 0; step < 3000; ++step) {
    ASSERT_FALSE(owner.engine->IsStoreUnreachable());
    ASSERT_TRUE(owner.engine->GetStats().has_valid_lease);
    runtime_.SleepFor(10ms);
  }
}

TEST_F(PolledLeaseTest, NodeThatCannotWriteStopsServing) {
  TestProcess& owner = StartOwner();
  owner.store->SetFaultHook([](const StoreRequest& request) {
    return request.method == StoreMethod::kPut ? StoreFault::Fail(StatusCode::kPermissionDenied)
                                               : StoreFault();
  });
  EXPECT_STATUS(owner.Increment(), kPermissionDenied);
  runtime_.SleepFor(5s);
  EXPECT_FALSE(owner.engine->GetStats().has_valid_lease);
  owner.Reconnect();
  runtime_.SleepFor(1s);
  EXPECT_TRUE(owner.engine->GetStats().has_valid_lease);
}

TEST_F(PolledLeaseTest, ConcurrentProcessesEachGetTheirDatabase) {
  constexpr size_t kProcessCount = 24;
  TestProcess& program = StartProcess(LeaseOptions{.node_id = "owner"});
  std::vector<TestProcess*> contenders;
  for (size_t index = 0; index < kProcessCount; ++index) {
    ASSERT_OK(CreateDatabase(*tool_->engine, std::to_string(index)));
    ASSERT_OK(program.Increment(0, std::to_string(index)));
    contenders.push_back(&StartProcess());
  }
  EXPECT_OK(RunInParallel(runtime_, kProcessCount, kProcessCount, [&](size_t index) {
    return contenders[index]->Increment(0, std::to_string(index)).status();
  }));
  EXPECT_EQ(program.engine->GetStats().lost_lease_count, 0);
}

TEST_F(PolledLeaseTest, ReleasedDatabaseIsReservedForItsRequester) {
  StartOwner();
  TestProcess& other_node = StartNode("other");
  const auto transaction = GetValueOrThrow(tool_->BeginWrite());
  const auto other_commit = StartTask([&] { return other_node.Increment(); });
  runtime_.SleepFor(700ms);
  EXPECT_OK(CommitIncrement(*transaction));
  EXPECT_OK(other_commit.WaitForValue());
  EXPECT_EQ(ReadCold(), 3);
}

TEST_F(PolledLeaseTest, DamagedLeaseOfADeadNodeIsEnded) {
  StartOwner().Disconnect();
  store_.PutObject("nodes/owner", "damaged");
  EXPECT_OK(tool_->Increment());
  EXPECT_EQ(GetLease().state, LeaseState::kEnded);
}

TEST_F(PolledLeaseTest, RunningNodeReplacesItsDamagedLease) {
  TestProcess& owner = StartOwner();
  store_.PutObject("nodes/owner", "damaged");
  runtime_.SleepFor(500ms);
  EXPECT_FALSE(owner.Open()->CanReadUnderLease());
  runtime_.SleepFor(8s);
  EXPECT_OK(owner.Increment());
  EXPECT_TRUE(owner.Open()->CanReadUnderLease());
}

TEST_F(PolledLeaseTest, DeclaredDurationCountsFromTheFirstSendOfARenewal) {
  TestProcess& owner = StartProcess(
      LeaseOptions{.node_id = "owner", .url = "node://owner", .declared_duration = 3500ms});
  ASSERT_OK(owner.Increment());
  // One renewal applies at once, the node learns that 2 s later, and every later renewal fails.
  TimePoint send_time;
  Bytes body;
  owner.store->SetFaultHook([&](const StoreRequest& request) {
    if (request.key != "nodes/owner" || request.method != StoreMethod::kPut) return StoreFault();
    if (body.empty()) std::tie(body, send_time) = std::pair(request.body, runtime_.GetTime());
    if (request.body.view() != body.view()) return StoreFault::Fail();
    return runtime_.GetTime() < send_time + 2s ? StoreFault::LoseReply() : StoreFault();
  });
  runtime_.SleepFor(1100ms);
  runtime_.SleepFor(send_time + 3s - runtime_.GetTime());
  EXPECT_TRUE(owner.Open()->CanReadUnderLease());
  runtime_.SleepFor(200ms);
  EXPECT_FALSE(owner.Open()->CanReadUnderLease());
  owner.Reconnect();
}

TEST_F(PolledLeaseTest, HolderRenewsRarelyBeforeFinalization) {
  options_.store_format = kOldestWritableStoreFormat;
  const TestProcess& owner = StartOwner();
  owner.store->ResetCounters();
  runtime_.SleepFor(1min);
  EXPECT_EQ(owner.CountRequests(StoreMethod::kPut, "nodes/owner"), 0);
  EXPECT_TRUE(owner.Open()->CanReadUnderLease());
}

TEST_F(PolledLeaseTest, HolderOfThePreviousReleaseKeepsItsFullDuration) {
  StartOwner().Disconnect();
  LeaseRecord record = GetLease();
  record.duration = 3500ms;
  record.revocation_delay = {};
  store_.PutObject("nodes/owner", std::string(EncodeLeaseRecord(record, 1).view()));
  const Future<Status> result = StartRevocation(*tool_);
  EXPECT_FALSE(result.WaitUntil(runtime_.GetTime() + record.duration));
  EXPECT_EQ(GetLease().state, LeaseState::kLive);
  EXPECT_OK(result.WaitForValue());
}

}  // namespace
}  // namespace coldpage
