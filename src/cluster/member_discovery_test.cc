#include "cluster/member_discovery.h"

#include "db/engine/engine.h"
#include "db/lease/lease_store.h"
#include "tests/support/assertions.h"
#include "tests/support/memory_store.h"
#include "tests/support/virtual_time_runtime.h"

namespace coldpage {
namespace {

constexpr std::string_view kUrl = "http://127.0.0.1:1";

// One node's view.
struct Observer {
  Observer(Runtime& runtime, const MemoryStore& shared_store, const std::string& node_id)
      : store(shared_store.CreateClient(runtime)),
        scheduler(runtime, store),
        membership({node_id, std::string(kUrl)}) {}

  size_t RefreshAndCountMembers(bool lists_leases) {
    store->ResetCounters();
    EXPECT_OK(discovery.Refresh(lists_leases));
    return membership.GetActiveMembers().size();
  }

  uint64_t GetRequestCount() const { return store->GetCounters().request_count; }

  std::shared_ptr<MemoryStore> store;
  FetchScheduler scheduler;
  PeerTransport transport{"", nullptr};
  Membership membership;
  MemberDiscovery discovery{scheduler, transport, membership};
};

class MemberDiscoveryTest : public testing::Test {
 protected:
  void RenewLease(const std::string& node_id, std::string_view url = kUrl,
                  LeaseState state = LeaseState::kLive) {
    const LeaseRecord record{node_id, std::string(url), 1, std::chrono::seconds(3), state};
    store_.PutObject(std::string(kLeasePrefix) + node_id,
                     std::string(EncodeLeaseRecord(record, ++nonce_).view()));
    store_.PutObject("heartbeats/" + node_id, "");
  }

  // Of both observers, and of `other_count` more nodes.
  void RenewLeases(int other_count) {
    RenewLease("lister");
    RenewLease("reader");
    for (int index = 0; index < other_count; ++index) RenewLease(fmt::format("node-{}", index));
  }

  // Returns the member count of `reader_` after a listing of `lister_`.
  size_t PublishAndCountMembers() {
    lister_.RefreshAndCountMembers(true);
    return reader_.RefreshAndCountMembers(false);
  }

  uint64_t nonce_ = 0;
  VirtualTimeRuntime runtime_;
  MemoryStore store_{runtime_};
  Observer lister_{runtime_, store_, "lister"};
  Observer reader_{runtime_, store_, "reader"};
};

TEST_F(MemberDiscoveryTest, OnlyOneNodeReadsEachLease) {
  RenewLeases(998);
  EXPECT_EQ(PublishAndCountMembers(), 1000);
  EXPECT_EQ(lister_.GetRequestCount(), 4 + 999);
  EXPECT_EQ(reader_.GetRequestCount(), 2);  // With its first heartbeat.
  EXPECT_EQ(reader_.RefreshAndCountMembers(true), 1000);
  EXPECT_EQ(reader_.GetRequestCount(), 2);
  EXPECT_EQ(reader_.store->GetCounters().get_bytes, 0);
}

TEST_F(MemberDiscoveryTest, StartReadsABoundedNumberOfLeases) {
  RenewLeases(500);
  ASSERT_OK(reader_.discovery.LoadMembers());
  EXPECT_EQ(reader_.GetRequestCount(), 3 + 32);
  reader_.discovery.AnnounceJoin();  // Each announcement would be refused, and cause a suspicion.
  EXPECT_EQ(PublishAndCountMembers(), 502);
}

TEST_F(MemberDiscoveryTest, StartWaitsForADelayedListing) {
  RenewLeases(1);
  const TimePoint end_time = runtime_.GetTime() + std::chrono::seconds(10);
  reader_.store->SetFaultHook([&](const StoreRequest& request) {
    const bool fails = request.method == StoreMethod::kList && runtime_.GetTime() < end_time;
    return fails ? StoreFault::Fail() : StoreFault();
  });
  ASSERT_OK(reader_.discovery.LoadMembers());
  EXPECT_EQ(reader_.membership.GetActiveMembers().size(), 3);
}

TEST_F(MemberDiscoveryTest, NoListingFollowsASlowRead) {
  RenewLeases(1);
  lister_.store->SetDelay(std::chrono::seconds(2));
  EXPECT_EQ(lister_.RefreshAndCountMembers(true), 1);
  EXPECT_EQ(lister_.store->GetCounters().list_count, 0);
}

TEST_F(MemberDiscoveryTest, ListingRateOfTheClusterDoesNotDependOnItsSize) {
  for (const int node_count : {200, 1000}) {
    RenewLeases(node_count - 2);
    EXPECT_EQ(PublishAndCountMembers(), node_count);
    int turn_count = 0;
    for (int index = 0; index < 100 * node_count; ++index) {
      turn_count += reader_.discovery.ShouldListMembers();
    }
    EXPECT_NEAR(turn_count, 600, 100);
  }
}

TEST_F(MemberDiscoveryTest, SuspectedMembersCostABoundedNumberOfRequests) {
  RenewLeases(500);
  EXPECT_EQ(PublishAndCountMembers(), 502);
  for (int index = 0; index < 500; ++index) {
    lister_.membership.SetSuspected(fmt::format("node-{}", index), true);
  }
  EXPECT_EQ(PublishAndCountMembers(), 502);
  EXPECT_EQ(lister_.GetRequestCount(), 2 + 32);
}

TEST_F(MemberDiscoveryTest, SkipsRevokedDamagedAndEmbeddedLeases) {
  RenewLeases(0);
  RenewLease("revoked", kUrl, LeaseState::kRevoked);
  RenewLease("embedded", "");
  RenewLease("damaged");
  store_.PutObject("nodes/damaged", "bytes");
  EXPECT_EQ(PublishAndCountMembers(), 2);
}

TEST_F(MemberDiscoveryTest, MemberLeavesWhenItsHeartbeatExpiresAndReturnsAtANewUrl) {
  RenewLeases(1);
  for (const size_t expected_count : {3, 3, 2}) {
    EXPECT_EQ(PublishAndCountMembers(), expected_count);
    runtime_.SleepFor(MemberHeartbeats::kInterval);
    RenewLeases(0);
  }
  EXPECT_EQ(lister_.RefreshAndCountMembers(false), 2);
  RenewLease("node-0", "http://127.0.0.1:2");
  EXPECT_EQ(PublishAndCountMembers(), 3);
  EXPECT_EQ(reader_.membership.FindMember("node-0"), (Member{"node-0", "http://127.0.0.1:2"}));
}

TEST_F(MemberDiscoveryTest, OlderDirectoryKeepsAMemberThatAListingFound) {
  RenewLeases(0);
  MemberDirectory directory(lister_.scheduler);
  ASSERT_OK(directory.Read());
  ASSERT_OK(directory.Publish({{"lister", std::string(kUrl)}}));
  RenewLeases(1);
  ASSERT_OK(reader_.discovery.LoadMembers());
  ASSERT_OK(directory.Read());
  ASSERT_OK(directory.Publish({{"lister", std::string(kUrl)}, {"reader", std::string(kUrl)}}));
  EXPECT_EQ(reader_.RefreshAndCountMembers(false), 3);
}

TEST_F(MemberDiscoveryTest, SlowListingDoesNotReplaceALaterOne) {
  MemberDirectory slow_directory(reader_.scheduler);
  ASSERT_OK(slow_directory.Read());
  RenewLeases(1);
  lister_.RefreshAndCountMembers(true);
  ASSERT_OK(slow_directory.Publish({}));
  EXPECT_EQ(reader_.RefreshAndCountMembers(false), 3);
}

TEST_F(MemberDiscoveryTest, AnnouncementOverridesTheStoreForALimitedTime) {
  RenewLeases(1);
  EXPECT_EQ(PublishAndCountMembers(), 3);
  runtime_.SleepFor(2 * MemberHeartbeats::kInterval);
  for (const char* node_id : {"node-0", "unlisted"}) {
    reader_.discovery.HandleJoin({node_id, std::string(kUrl)}, reader_.membership.GetLocalBuild());
  }
  for (const size_t expected_count : {4, 3}) {
    runtime_.SleepFor(std::chrono::seconds(4));
    RenewLeases(0);
    EXPECT_EQ(PublishAndCountMembers(), expected_count);
  }
  EXPECT_EQ(reader_.RefreshAndCountMembers(true), 2);
}

TEST_F(MemberDiscoveryTest, DamagedDirectoryKeepsTheMembersAndIsRebuilt) {
  RenewLeases(1);
  EXPECT_EQ(PublishAndCountMembers(), 3);
  store_.PutObject("members-3", "damaged bytes");
  EXPECT_EQ(reader_.RefreshAndCountMembers(false), 3);
  RenewLeases(2);
  EXPECT_EQ(PublishAndCountMembers(), 4);
}

TEST_F(MemberDiscoveryTest, PlacementSkipsAMemberThatCannotReadTheStoreFormat) {
  reader_.discovery.HandleJoin({"silent", std::string(kUrl)});
  reader_.discovery.HandleJoin({"previous", std::string(kUrl)}, BuildInfo{"0.3.0", 3});
  EXPECT_EQ(reader_.membership.FindActiveMember("silent"), std::nullopt);
  EXPECT_NE(reader_.membership.FindActiveMember("previous"), std::nullopt);
  reader_.membership.SetStoreFormat(4);
  EXPECT_EQ(reader_.membership.FindActiveMember("previous"), std::nullopt);
}

TEST_F(MemberDiscoveryTest, DepartedNodesStopCostingRequests) {
  RenewLeases(2500);
  runtime_.SleepFor(std::chrono::minutes(61));
  for (int index = 0; index < 160; ++index) EXPECT_EQ(PublishAndCountMembers(), 2);
  EXPECT_EQ(lister_.RefreshAndCountMembers(true), 2);
  EXPECT_EQ(lister_.GetRequestCount(), 2);
}

TEST_F(MemberDiscoveryTest, LeasesAndMembershipOf200NodesCostAtMost1000DollarsAMonth) {
  constexpr int kNodeCount = 200;
  constexpr Duration kMeasuredTime = std::chrono::minutes(20);
  const std::shared_ptr<MemoryStore> store = lister_.store;
  store->SetDelay(std::chrono::milliseconds(150));
  const auto engine = GetValueOrThrow(Engine::Create(
      {.runtime = &runtime_, .store = store, .lease = LeaseOptions{"lister", std::string(kUrl)}}));
  for (int index = 1; index < kNodeCount; ++index) RenewLease(std::to_string(index));
  const auto refresh_members = [&](bool lists_leases) {
    for (int index = 1; lists_leases && index < kNodeCount; ++index) {
      store_.PutObject(fmt::format("heartbeats/{}", index), "");
    }
    EXPECT_OK(lister_.discovery.Refresh(lists_leases));
  };
  refresh_members(true);
  store->ResetCounters();
  const TimePoint end_time = runtime_.GetTime() + kMeasuredTime;
  for (TimePoint time = runtime_.GetTime(); time < end_time;) {
    refresh_members(lister_.discovery.ShouldListMembers());
    time += MemberDiscovery::kRefreshInterval;
    runtime_.SleepFor(time - runtime_.GetTime());
  }
  EXPECT_EQ(lister_.membership.GetActiveMembers().size(), kNodeCount);
  double dollars = 0;  // At the prices of S3 Standard.
  for (const LoggedRequest& request : store->GetRequestLog()) {
    if (request.key.starts_with("cleanup/")) continue;
    dollars += (request.method == StoreMethod::kGet ? 0.0004 : 0.005) / 1000;
  }
  dollars *= kNodeCount * ToSeconds(std::chrono::hours(730)) / ToSeconds(kMeasuredTime);
  RecordProperty("dollars", static_cast<int>(dollars));
  EXPECT_LE(dollars, 1000);
}

TEST_F(MemberDiscoveryTest, FailedRefreshKeepsTheMembers) {
  RenewLeases(1);
  EXPECT_EQ(PublishAndCountMembers(), 3);
  reader_.store->SetFaultHook(
      [](const auto&) { return StoreFault::Fail(StatusCode::kPermissionDenied); });
  EXPECT_STATUS(reader_.discovery.Refresh(true), kPermissionDenied);
  EXPECT_EQ(reader_.membership.GetActiveMembers().size(), 3);
}

}  // namespace
}  // namespace coldpage
