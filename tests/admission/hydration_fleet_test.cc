// Runs the engines of many nodes on virtual time. They share only the bandwidth of the store.

#include "snapshot/copied_blocks.h"
#include "tests/support/engine_fixture.h"
#include "tests/support/shared_bandwidth_store.h"

namespace coldpage {
namespace {

constexpr size_t kNodeCount = 16;
constexpr uint32_t kPageSize = 4096;
constexpr uint32_t kTemplateMegabytes[] = {2, 5, 13, 35};  // As stored.
constexpr size_t kQueryPageCounts[] = {1, 3, 6, 25};
constexpr int kLaterQueryCount = 5;

class HydrationFleetTest : public EngineFixture {
 protected:
  HydrationFleetTest() {
    for (const uint32_t megabytes : kTemplateMegabytes) CreateTemplate(megabytes);
  }

  // Each tenant wakes on a random node, and then has a query every second.
  void RunTenants(int tenant_count, double wakes_per_second, double bytes_per_second) {
    EngineOptions options;
    options.runtime = &runtime_;
    options.is_short_lived = true;
    options.cache.memory_bytes = 2 * kGiB;
    options.store = std::make_shared<SharedBandwidthStore>(
        runtime_, StoreBandwidth{.shared_bytes_per_second = bytes_per_second}, &store_);
    std::vector<std::unique_ptr<Engine>> nodes;
    while (nodes.size() < kNodeCount) nodes.push_back(GetValueOrThrow(Engine::Create(options)));
    for (int index = 0; index < tenant_count; ++index) {
      const uint32_t megabytes = kTemplateMegabytes[index % std::size(kTemplateMegabytes)];
      ASSERT_OK(ForkDatabase(*tool_->engine, fmt::format("template-{}", megabytes),
                             fmt::format("tenant-{}", index)));
    }
    std::exponential_distribution<double> intervals(wakes_per_second);
    std::vector<Future<bool>> sessions;
    for (int index = 0; index < tenant_count; ++index) {
      runtime_.SleepFor(Duration(std::llround(intervals(generator_) * 1e9)));
      sessions.push_back(StartTask([&, index] {
        RunSession(*nodes[generator_() % kNodeCount], fmt::format("tenant-{}", index));
        return true;
      }));
    }
    for (const Future<bool>& session : sessions) session.WaitForValue();
    for (const auto& node : nodes) EXPECT_OK(node->Shutdown());
    fmt::print(
        "of {} tenants, {} woke under load, {} missed at their second query, {} at their last\n",
        tenant_count, loaded_wake_count_, miss_counts_[1], miss_counts_.back());
  }

  int loaded_wake_count_ = 0;
  std::array<int, 1 + kLaterQueryCount> miss_counts_{};  // By the query's index in its session.

 private:
  void CreateTemplate(uint32_t megabytes) {
    const std::string name = fmt::format("template-{}", megabytes);
    ASSERT_OK(CreateDatabase(*tool_->engine, name));
    MemoryPageChanges changes;
    changes.page_size = kPageSize;
    while (changes.page_count < megabytes * 1'000'000 / kPageSize) {
      std::array<uint64_t, kPageSize / sizeof(uint64_t)> words{};
      std::ranges::generate(words, std::ref(generator_));
      changes.pages[++changes.page_count] =
          Bytes(std::string(reinterpret_cast<const char*>(words.data()), kPageSize));
    }
    ASSERT_OK(GetValueOrThrow(tool_->BeginWrite(name))->Commit(changes));
    ASSERT_OK(CompactDatabase(*tool_->engine, name));
  }

  void RunSession(Engine& node, const std::string& name) {
    loaded_wake_count_ += !node.GetScheduler().AllowsOptionalWork();
    const ReadOptions options{.get_cold_start_hint = [&] {
      return ColdStartHint{.copy_stripe_count = CountCopyStripes(GetManifest(name).content())};
    }};
    const auto database = GetValueOrThrow(node.OpenDatabase(name));
    const auto snapshot = GetValueOrThrow(database->BeginRead(options)).snapshot;
    for (int& miss_count : miss_counts_) {
      const TimePoint start_time = runtime_.GetTime();
      std::vector<PageNumber> pages(kQueryPageCounts[generator_() % std::size(kQueryPageCounts)]);
      for (PageNumber& page : pages) page = 1 + generator_() % snapshot->GetPageCount();
      const Future<Status> round = snapshot->FetchPages(pages, {});
      snapshot->StartHydration(/*is_transaction_end=*/false);
      EXPECT_OK(round.WaitForValue());
      snapshot->StartHydration(/*is_transaction_end=*/true);
      miss_count += runtime_.GetTime() > start_time;
      runtime_.SleepFor(1s);
    }
  }

  std::mt19937_64 generator_{1};
};

// Hydrating each tenant at its wake would need 110% of the link.
TEST_F(HydrationFleetTest, InheritedTenantsAreHydratedWithoutFillingTheLink) {
  constexpr int kTenantCount = 600;
  RunTenants(kTenantCount, 3 * kNodeCount, 37.5e6 * kNodeCount);
  EXPECT_LT(loaded_wake_count_, 0.2 * kTenantCount);
  EXPECT_LT(miss_counts_.back(), 0.3 * kTenantCount);
}

TEST_F(HydrationFleetTest, SpareBandwidthHydratesEachTenantAtItsWake) {
  constexpr int kTenantCount = 100;
  RunTenants(kTenantCount, 0.375 * kNodeCount, 5000e6);
  EXPECT_EQ(loaded_wake_count_, 0);
  EXPECT_EQ(miss_counts_[1], 0);
}

}  // namespace
}  // namespace coldpage
