#include "cluster/member_discovery.h"

#include "db/lease_store.h"
#include "store/memory_store.h"
#include "tests/support/assertions.h"

namespace coldpage {
namespace {

constexpr std::string_view kUrl = "http://127.0.0.1:1";

class MemberDiscoveryTest : public testing::Test {
 protected:
  void RenewLease(const std::string& node_id, std::string_view url = kUrl,
                  bool is_revoked = false) {
    const LeaseRecord record{node_id, std::string(url), 1, std::chrono::seconds(3), is_revoked};
    store_->PutObject(std::string(kLeasePrefix) + node_id,
                      std::string(EncodeLeaseRecord(record, ++nonce_).view()));
  }

  size_t RefreshAndCountMembers() {
    store_->ResetCounters();
    EXPECT_OK(discovery_.Refresh());
    return membership_.GetActiveMembers().size();
  }

  uint64_t nonce_ = 0;
  std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>();
  FetchScheduler scheduler_{GetSystemRuntime(), store_};
  PeerTransport transport_{"", nullptr};
  Membership membership_{{"local", std::string(kUrl)}};
  MemberDiscovery discovery_{scheduler_, transport_, membership_};
};

TEST_F(MemberDiscoveryTest, UnchangedClusterCostsOneRequest) {
  for (const uint64_t expected_request_count : {1000, 1}) {
    for (int index = 0; index < 999; ++index) RenewLease(fmt::format("node-{}", index));
    EXPECT_EQ(RefreshAndCountMembers(), 1000);
    EXPECT_EQ(store_->GetCounters().request_count, expected_request_count);
  }
}

TEST_F(MemberDiscoveryTest, SuspectedMembersCostABoundedNumberOfRequests) {
  for (int index = 0; index < 500; ++index) RenewLease(fmt::format("node-{}", index));
  EXPECT_EQ(RefreshAndCountMembers(), 501);
  for (int index = 0; index < 500; ++index) {
    RenewLease(fmt::format("node-{}", index));
    membership_.SetSuspected(fmt::format("node-{}", index), true);
  }
  EXPECT_EQ(RefreshAndCountMembers(), 1);
  EXPECT_EQ(store_->GetCounters().request_count, 1 + 32);
}

TEST_F(MemberDiscoveryTest, SkipsRevokedDamagedAndEmbeddedLeases) {
  RenewLease("revoked", kUrl, true);
  RenewLease("embedded", "");
  store_->PutObject("nodes/damaged", "bytes");
  EXPECT_EQ(RefreshAndCountMembers(), 1);
}

TEST_F(MemberDiscoveryTest, MemberLeavesWhenItStopsRenewingAndReturnsAtANewUrl) {
  RenewLease("other");
  EXPECT_EQ(RefreshAndCountMembers(), 2);
  EXPECT_EQ(RefreshAndCountMembers(), 1);
  RenewLease("other", "http://127.0.0.1:2");
  EXPECT_EQ(RefreshAndCountMembers(), 2);
  EXPECT_EQ(membership_.FindMember("other"), (Member{"other", "http://127.0.0.1:2"}));
}

TEST_F(MemberDiscoveryTest, FailedListingKeepsTheMembers) {
  RenewLease("other");
  EXPECT_EQ(RefreshAndCountMembers(), 2);
  store_->SetFaultHook([](const auto&) { return StoreFault::Fail(StatusCode::kPermissionDenied); });
  EXPECT_STATUS(discovery_.Refresh(), kPermissionDenied);
  EXPECT_EQ(membership_.GetActiveMembers().size(), 2);
}

}  // namespace
}  // namespace coldpage
