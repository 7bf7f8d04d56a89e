// The hydration copy of a database that has more bytes than one round is worth, on virtual time.

#include "btree/tree.h"
#include "snapshot/hydration_copy.h"
#include "sqlite_file/sqlite_file.h"
#include "tests/support/engine_fixture.h"
#include "tests/support/test_files.h"

namespace coldpage {
namespace {

using PartialCopyTest = EngineFixture;

Content MakeContentOfSize(uint64_t frame_bytes) {
  Content content;
  content.add_objects()->set_size(frame_bytes);
  return content;
}

TEST(CopyStripeCountTest, GrowsUpToOneRoundAndEndsBelowATenthOfTheFrames) {
  const CostModel model;
  const uint64_t round_bytes = model.GetSpeculationBudget(model.EstimateRoundTime());
  EXPECT_EQ(CountCopyStripes(MakeContentOfSize(0)), 0);
  EXPECT_EQ(CountCopyStripes(MakeContentOfSize(1)), 1);
  Content damaged = MakeContentOfSize(UINT64_MAX);
  damaged.add_objects()->set_size(1);
  EXPECT_EQ(CountCopyStripes(damaged), 0);
  EXPECT_FALSE(IsCopyPartial(MakeContentOfSize(round_bytes - kHydrationBlockBytes)));
  const Content partial = MakeContentOfSize(3 * round_bytes);
  EXPECT_TRUE(IsCopyPartial(partial));
  EXPECT_NEAR(CountCopyStripes(partial) * kCopyStripeBytes, round_bytes, kCopyStripeBytes);
  EXPECT_TRUE(IsHydrationCopySizeUseful(partial, CountCopyStripes(partial) * kCopyStripeBytes));
  EXPECT_FALSE(IsHydrationCopySizeUseful(MakeContentOfSize(11 * round_bytes), round_bytes));
}

TEST_F(PartialCopyTest, HoldsSmallTreesAndNewestRowsAndHydrationFetchesOnlyTheRest) {
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath("source.db");
  // The root pages are 2, 3 and 4, and each row fills a leaf.
  RunSqlOnFile(path, "CREATE TABLE a(body); CREATE TABLE b(body); CREATE TABLE c(body)");
  for (const auto& [name, row_count] : {std::pair("a", 5000), {"b", 1000}, {"c", 5000}}) {
    RunSqlOnFile(path, fmt::format("WITH RECURSIVE numbers(value) AS "
                                   "(SELECT 1 UNION ALL SELECT value + 1 FROM numbers LIMIT {1}) "
                                   "INSERT INTO {0} SELECT randomblob(4000) FROM numbers",
                                   name, row_count));
  }
  ASSERT_OK(ImportDatabase(*tool_->engine, path, "large", {}));
  const TestProcess& process = StartProcess();
  FleetState& fleet_state = process.engine->GetFleetState();
  ASSERT_OK(fleet_state.Refresh());
  const ReadOptions options{
      .get_cold_start_hint = [&] { return fleet_state.PredictColdStart("large", {}); }};
  const auto snapshot = GetValueOrThrow(process.Open("large")->BeginRead(options)).snapshot;
  snapshot->StartHydration(false);  // The copy is still in flight.
  runtime_.SleepFor(kStoreDelay / 10);

  const auto file = GetValueOrThrow(OpenSqliteFile(path));
  const auto is_leaf_resident = [&](PageNumber root_page, size_t leaf_index) {
    const TreePages tree = GetValueOrThrow(ListTreePages(*file, file->GetPageSize(), root_page));
    const PageNumber page_number = tree.leaves.at(leaf_index).page_number;
    return snapshot->FindResidentPage(page_number).view() ==
           GetValueOrThrow(file->ReadPage(page_number)).view();
  };
  EXPECT_TRUE(is_leaf_resident(3, 0));
  for (const PageNumber root_page : {2, 4}) {
    EXPECT_FALSE(is_leaf_resident(root_page, 100));
    EXPECT_TRUE(is_leaf_resident(root_page, 2500));
    EXPECT_TRUE(is_leaf_resident(root_page, 4999));
  }
  runtime_.SleepFor(kStoreDelay);
  EXPECT_TRUE(is_leaf_resident(2, 100));
  EXPECT_TRUE(is_leaf_resident(4, 100));
  EXPECT_LT(process.store->GetCounters().get_bytes, 1.05 * GetObjectBytes(snapshot->GetContent()));
}

}  // namespace
}  // namespace coldpage
