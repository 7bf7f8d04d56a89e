// A read starts the takeover, so that later statements need no manifest read.

#include "tests/support/engine_fixture.h"

namespace coldpage {
namespace {

class EarlyOwnershipTest : public EngineFixture {
 protected:
  EarlyOwnershipTest() { EXPECT_OK(tool_->Increment()); }

  uint64_t CountManifestWrites() const {
    return node_.CountRequests(StoreMethod::kPut, GetManifestKey(kTenant));
  }

  TestProcess& node_ = StartNode("node");
};

TEST_F(EarlyOwnershipTest, FirstReadTakesOverOnThePlacementNodeOnly) {
  TestProcess& other = StartProcess(LeaseOptions{
      .node_id = "other", .is_placement_node = [](const std::string&) { return false; }});
  for (int index = 0; index < 3; ++index) ASSERT_OK(other.Read());
  runtime_.SleepFor(2s);
  EXPECT_EQ(GetManifest().owner().node_id(), "");

  const auto read = StartTask([&] { return node_.Read(); });
  runtime_.SleepFor(2 * kStoreDelay + 1ms);
  EXPECT_EQ(GetManifest().owner().node_id(), "node");
  ASSERT_OK(read.WaitForValue());
  runtime_.SleepFor(1ms);
  EXPECT_TRUE(node_.Open()->CanReadUnderLease());
}

TEST_F(EarlyOwnershipTest, ReadsDoNotReplaceALiveOwner) {
  ASSERT_OK(StartNode("owner").Increment());
  const uint64_t epoch = GetManifest().epoch();
  for (int index = 0; index < 20; ++index) {
    EXPECT_VALUE(node_.Read(), 2);
    runtime_.SleepFor(1s);
  }
  EXPECT_EQ(GetManifest().epoch(), epoch);
}

TEST_F(EarlyOwnershipTest, ReadReplacesAnOwnerThatHasEnded) {
  TestProcess& owner = StartNode("owner");
  ASSERT_OK(owner.Increment());
  ASSERT_OK(owner.engine->Shutdown());
  EXPECT_VALUE(node_.Read(), 2);
  runtime_.SleepFor(1s);
  EXPECT_TRUE(node_.Open()->CanReadUnderLease());
}

TEST_F(EarlyOwnershipTest, BurstPostponesTheTakeoverToTheSecondRead) {
  for (const uint64_t expected_write_count : {0, 1}) {
    node_.engine->GetScheduler().GetLoadMonitor().ReportLoad(LoadState::kBusy);
    ASSERT_OK(node_.Read());
    runtime_.SleepFor(2s);
    EXPECT_EQ(CountManifestWrites(), expected_write_count);
  }
}

TEST_F(EarlyOwnershipTest, ExpectedCommitCarriesTheTakeover) {
  runtime_.SleepFor(10s);  // A takeover that follows a recent write is published alone.
  ASSERT_OK(node_.Open()->BeginRead({.expects_commit = true}));
  ASSERT_OK(node_.Increment());
  EXPECT_EQ(CountManifestWrites(), 1);
}

TEST_F(EarlyOwnershipTest, TakeoverCompletesManifestReadInFlight) {
  node_.store->SetFaultHook([read_count = 0](const StoreRequest& request) mutable {
    if (request.key != GetManifestKey(kTenant)) return StoreFault();
    if (request.method == StoreMethod::kPut) return StoreFault{.reply_delay = 500ms};
    return StoreFault{.reply_delay = ++read_count == 1 ? 0s : 5s};
  });
  const TimePoint start_time = runtime_.GetTime();
  for (int index = 0; index < 2; ++index) EXPECT_VALUE(node_.Read(), 1);
  EXPECT_EQ(node_.engine->GetStats().validated_read_count, 2);
  EXPECT_LT(runtime_.GetTime() - start_time, 500ms + 3 * kStoreDelay);
}

TEST_F(EarlyOwnershipTest, SecondReadOfAWakeIsHedgedUntilTheTakeoverIsSaved) {
  options_.fetch.max_copy_count = kMaxCopyCount;
  TestProcess& node = StartNode("hedging-node");
  node.store->SetFaultHook([](const StoreRequest& request) {
    return IsManifestWrite(request) ? StoreFault::HoldRequest() : StoreFault();
  });
  const auto count_manifest_reads = [&] {
    const size_t initial_count = node.CountRequests(StoreMethod::kGet, GetManifestKey(kTenant));
    EXPECT_VALUE(node.Read(), 1);
    return node.CountRequests(StoreMethod::kGet, GetManifestKey(kTenant)) - initial_count;
  };
  EXPECT_GT(count_manifest_reads(), 1);
  EXPECT_GT(count_manifest_reads(), 1);
  runtime_.SleepFor(1s);
  EXPECT_EQ(count_manifest_reads(), 1);
}

TEST_F(EarlyOwnershipTest, ConcurrentColdReadsPrefetchFromOneBootHint) {
  ASSERT_OK(CompactDatabase(*tool_->engine, kTenant));
  node_.store->SetFaultHook([](const StoreRequest& request) {
    return StoreFault{.reply_delay = request.key == GetManifestKey(kTenant) ? kStoreDelay : 0ms};
  });
  std::atomic<int> prefetch_count = 0;
  ASSERT_OK(RunInParallel(runtime_, 4, 4, [&](size_t index) {
    runtime_.SleepFor(static_cast<int>(index) * kStoreDelay * 2 / 5);
    return node_.Open()->BeginRead({.prefetch = [&](const auto&) { ++prefetch_count; }}).status();
  }));
  EXPECT_EQ(prefetch_count, 4);
  EXPECT_EQ(node_.CountRequests(StoreMethod::kGet, GetBootHintKey(kTenant)), 1);
}

}  // namespace
}  // namespace coldpage
