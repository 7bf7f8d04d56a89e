#include "fetch/confirmed_read.h"

#include "db/lease/lease_store.h"
#include "tests/support/engine_fixture.h"

namespace coldpage {
namespace {

using ConfirmedReadTest = EngineFixture;

TEST_F(ConfirmedReadTest, DamagedRepliesDoNotMakeAManifestReplaceable) {
  tool_->store->SetFaultHook(
      [offset = 0](const StoreRequest&) mutable { return StoreFault::DamageBody(++offset); });
  EXPECT_STATUS(ReadReplaceableManifest(tool_->engine->GetScheduler(), kTenant), kUnavailable);
}

TEST_F(ConfirmedReadTest, ListingEndsWhileLeasesAreAdded) {
  FetchScheduler& scheduler = tool_->engine->GetScheduler();
  std::string newest_key(kLeasePrefix);
  const auto add_lease = [&](std::string_view listed_key) {
    if (listed_key != newest_key) return false;
    newest_key += 'a';
    EXPECT_TRUE(scheduler.Execute({.method = StoreMethod::kPut, .key = newest_key}, {}).ok());
    return false;
  };
  add_lease(kLeasePrefix);
  size_t key_count = 0;
  ASSERT_OK(ListConfirmedPages(scheduler, {.key = std::string(kLeasePrefix)}, {}, add_lease,
                               [&](const StoreResponse& page) {
                                 key_count += page.objects.size();
                                 return Status();
                               }));
  EXPECT_EQ(key_count, 1);
}

TEST_F(ConfirmedReadTest, EveryPendingDeletionIsAppendedAfterADamagedReply) {
  constexpr size_t kNameCount = 1001;  // Two pages of a listing.
  NameLog& log = tool_->engine->GetContext().deletion_log;
  for (size_t index = 0; index < kNameCount; ++index) {
    ASSERT_OK(log.StorePendingNames({std::to_string(index)}));
  }
  tool_->store->SetFaultHook([read_count = 0](const StoreRequest& request) mutable {
    const bool is_damaged = request.method == StoreMethod::kGet &&
                            request.key.starts_with("pending-") && ++read_count == 1;
    return is_damaged ? StoreFault::DamageBody() : StoreFault();
  });
  ASSERT_OK(log.AppendPendingNames());
  NameList list;
  ASSERT_OK(log.RefreshList(list));
  EXPECT_EQ(list.database_names.size(), kNameCount);
}

}  // namespace
}  // namespace coldpage
