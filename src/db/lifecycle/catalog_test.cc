#include "db/lifecycle/catalog.h"

#include "db/lifecycle/deletion.h"
#include "db/lifecycle/upgrade.h"
#include "tests/support/engine_fixture.h"
#include "util/checksummed_payload.h"

namespace coldpage {
namespace {

class CatalogTest : public EngineFixture {
 protected:
  CatalogTest() { AddDatabases(1500); }

  void AddDatabases(size_t count) {
    Manifest manifest = GetManifest();
    for (size_t index = 0; index < count; ++index) {
      manifest.set_database_name(fmt::format("copy-{}", names_.size()));
      store_.PutObject(GetManifestKey(manifest.database_name()),
                       GetValueOrThrow(EncodeManifest(manifest)));
      names_.insert(manifest.database_name());
    }
  }
  std::vector<std::string> ListLiveNames(const NameShard& shard = {}) {
    std::vector<std::string> names;
    const auto add_name = [&](const std::string& name) {
      names.push_back(name);
      return Status();
    };
    lister_.store->ResetCounters();
    EXPECT_OK(ListDatabases(*lister_.engine, add_name, {.shard = shard}));
    return names;
  }
  void ExpectExactListing() {
    std::vector<std::string> expected(names_.begin(), names_.end());
    std::ranges::sort(expected, {}, GetDatabasePrefix);
    EXPECT_EQ(ListLiveNames(), expected);
  }
  size_t CountManifestReads() const {
    return lister_.CountRequests(StoreMethod::kGet, "/manifest");
  }

  std::set<std::string> names_{kTenant};
  TestProcess& lister_ = StartProcess();
};

TEST_F(CatalogTest, ReadsOnlyTheManifestsOfMarkedNames) {
  ASSERT_OK(ForkDatabase(*tool_->engine, kTenant, "fork"));
  names_.insert("fork");
  runtime_.SleepFor(1s);
  ExpectExactListing();
  EXPECT_EQ(CountManifestReads(), 0);

  ASSERT_OK(DeleteDatabase(*tool_->engine, "copy-1"));
  ASSERT_OK(DeleteDatabase(*tool_->engine, "copy-2"));
  ASSERT_OK(UndeleteDatabase(*tool_->engine, "copy-2"));
  names_.erase("copy-1");
  ExpectExactListing();
  EXPECT_EQ(CountManifestReads(), 2);
}

TEST_F(CatalogTest, CleanupDeletesOnlyTheMarkersOfFinishedCreations) {
  ASSERT_OK(tool_->Increment(/*random_page_count=*/400));
  tool_->store->SetFaultHook([](const StoreRequest& request) {
    const bool fails = request.method == StoreMethod::kDelete ||
                       request.key.find("-unfinished/objects/") != std::string::npos;
    return fails ? StoreFault::Fail(StatusCode::kPermissionDenied) : StoreFault();
  });
  ASSERT_OK(ForkDatabase(*tool_->engine, kTenant, "finished"));
  EXPECT_STATUS(ForkDatabase(*tool_->engine, kTenant, "unfinished"), kPermissionDenied);
  ASSERT_OK(DeleteDatabase(*StartProcess().engine, "copy-1"));
  names_.insert("finished");
  names_.erase("copy-1");
  ExpectExactListing();
  EXPECT_EQ(CountManifestReads(), 3);

  ASSERT_OK(CollectAllGarbage(*StartProcess().engine, {},
                              [](const auto&, const auto& report) { return report.status(); }));
  ExpectExactListing();
  EXPECT_EQ(CountManifestReads(), 2);
}

TEST_F(CatalogTest, ListingAgreesWithManifestsAfterAFailureAtAnyWrite) {
  const std::vector<std::function<Status(Engine&, const std::string&)>> operations = {
      [](Engine& engine, const auto& name) { return ForkDatabase(engine, kTenant, name); },
      [](Engine& engine, const auto& name) { return DeleteDatabase(engine, name); },
      [](Engine& engine, const auto& name) { return UndeleteDatabase(engine, name).status(); },
      [](Engine& engine, const auto& name) { return PurgeDatabase(engine, name, true).status(); },
      CreateDatabase};
  std::mt19937_64 generator(1);
  std::set<Manifest::State> states;
  for (int step = 0; step < 150; ++step) {
    const std::string name = fmt::format("changed.{}", step / 5);
    TestProcess& process = StartProcess();
    ASSERT_OK(process.engine->GetContext().probe.WaitForResult());
    process.store->SetFaultHook(
        [write_count = static_cast<int>(generator() % 7)](const StoreRequest& request) mutable {
          const bool is_read =
              request.method == StoreMethod::kGet || request.method == StoreMethod::kList;
          return is_read || write_count-- > 0 ? StoreFault()
                                              : StoreFault::Fail(StatusCode::kPermissionDenied);
        });
    const size_t operation_index = step % 5 == 0 ? 0 : generator() % operations.size();
    std::ignore = operations[operation_index](*process.engine, name);
    const Manifest::State state =
        store_.GetObject(GetManifestKey(name)) ? GetManifest(name).state() : Manifest::ABSENT;
    states.insert(state);
    EXPECT_EQ(std::ranges::count(ListLiveNames(), name), state == Manifest::LIVE) << step;
  }
  EXPECT_EQ(states.size(), 4);
}

TEST_F(CatalogTest, OmitsAForkThatStartsDuringTheListing) {
  lister_.store->SetFaultHook([](const StoreRequest& request) {
    return request.method == StoreMethod::kList && request.key.size() == 1
               ? StoreFault::HoldRequest()
               : StoreFault();
  });
  ASSERT_OK(tool_->Increment(/*random_page_count=*/400));
  const Future<bool> is_listed =
      StartTask([this] { return std::ranges::count(ListLiveNames(), "unfinished") > 0; });
  ASSERT_TRUE(lister_.store->WaitForHeldRequests(16));
  lister_.store->SetFaultHook(nullptr);
  tool_->store->SetFaultHook([](const StoreRequest& request) {
    return request.method == StoreMethod::kCopy ? StoreFault::Fail(StatusCode::kPermissionDenied)
                                                : StoreFault();
  });
  EXPECT_STATUS(ForkDatabase(*tool_->engine, kTenant, "unfinished"), kPermissionDenied);
  lister_.store->ReleaseHeldRequests();
  EXPECT_FALSE(is_listed.WaitForValue());
  EXPECT_EQ(CountManifestReads(), 1);
}

TEST_F(CatalogTest, MarkersCountOnlyAfterAFinalization) {
  std::string payload;
  AppendFixed<StoreFormat>(payload, 3);
  store_.PutObject("format", PrependChecksum(payload, 1));
  // Release 0.3.0 stores no marker.
  ASSERT_OK(DeleteDatabase(*StartProcess().engine, "copy-1"));
  for (const std::string& key : store_.ListKeys("catalog/")) store_.DeleteObject(key);
  names_.erase("copy-1");
  ExpectExactListing();
  EXPECT_EQ(CountManifestReads(), names_.size() + 1);

  ASSERT_OK(FinalizeUpgrade(*StartProcess().engine));
  ExpectExactListing();
  EXPECT_EQ(CountManifestReads(), 1);
  EXPECT_FALSE(GetValueOrThrow(ResolveShard(*lister_.engine, {0, 2})).is_hash_range);
}

TEST_F(CatalogTest, DamagedFormatObjectDisablesMarkersAndRefusesShards) {
  store_.PutObject("format", "damaged bytes");
  ExpectExactListing();
  EXPECT_EQ(CountManifestReads(), names_.size());
  EXPECT_STATUS(ResolveShard(*lister_.engine, {0, 2}), kCorrupt);
}

TEST_F(CatalogTest, ShardsPartitionTheNames) {
  EXPECT_TRUE(GetValueOrThrow(ResolveShard(*lister_.engine, {0, 2})).is_hash_range);
  for (const bool is_hash_range : {false, true}) {
    for (const uint64_t count : {2, 7, 16, 33}) {
      std::multiset<std::string> names;
      for (uint64_t index = 0; index < count; ++index) {
        for (const std::string& name : ListLiveNames({index, count, is_hash_range})) {
          names.insert(name);
        }
      }
      EXPECT_TRUE(std::ranges::equal(names, names_)) << count;
    }
  }
}

TEST_F(CatalogTest, LargeStoreTakesFewRoundsAndAShardFewRequests) {
  AddDatabases(120'000);
  const TimePoint start_time = runtime_.GetTime();
  EXPECT_EQ(ListLiveNames().size(), names_.size());
  EXPECT_LE(runtime_.GetTime() - start_time, 12 * kStoreDelay);
  EXPECT_NEAR(ListLiveNames({500, 1000, /*is_hash_range=*/true}).size(), 120, 40);
  EXPECT_LE(lister_.store->GetCounters().request_count, 8);
}

}  // namespace
}  // namespace coldpage
