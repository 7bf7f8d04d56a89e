// The planner's work and memory are bounded, whatever the statement.

#include <gtest/gtest.h>

#include "prefetch/compile_statements.h"
#include "prefetch/pages/tree_path.h"
#include "prefetch/plan.h"
#include "tests/prefetch/shop_database.h"

namespace coldpage {
namespace {

std::string RepeatSql(std::string_view text, size_t count) {
  std::string result;
  for (size_t index = 0; index < count; ++index) result += text;
  return result;
}

class WorkLimitTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(connection_.Attach(GetShopDatabase().GetPacked().GetSnapshot(), {}));
    plan_.emplace(connection_, programs_, PlanOptions());
  }

  // Returns the number of programs.
  size_t CompileStatement(const BoundStatement& statement) {
    *programs_ =
        CompileStatements(connection_, plan_->GetState().reader, {&statement, 1}, nullptr, {})
            .programs;
    return programs_->size();
  }

  PlannerConnection connection_;
  std::shared_ptr<std::vector<Program>> programs_ = std::make_shared<std::vector<Program>>();
  std::optional<Plan> plan_;
};

TEST_F(WorkLimitTest, StatementsOfOneTextShareTheBudget) {
  EXPECT_EQ(CompileStatement({RepeatSql("SELECT ?1;", 100)}), 100U);
  EXPECT_EQ(CompileStatement({RepeatSql("SELECT ?250000;", 100)}), 1U);
  EXPECT_EQ(CompileStatement({RepeatSql("SELECT ?1;", 100), {std::string(10 * kMiB, 'a')}}), 1U);
}

TEST_F(WorkLimitTest, SkipsStatementWithTooManyNamedArguments) {
  EXPECT_EQ(CompileStatement({.sql = "SELECT ?5000", .named_arguments{5000, {"name", {}}}}), 0U);
}

TEST_F(WorkLimitTest, ConversionsOfLongValuesCountAsSteps) {
  const std::string digits(200 * kKiB, '0');
  ASSERT_EQ(CompileStatement({"WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + ? FROM c) "
                              "SELECT memo FROM c CROSS JOIN items ON items.rowid = n",
                              {digits}}),
            1U);
  plan_->PredictBatch(1000);
  const uint64_t byte_count = plan_->GetState().values.GetProcessedBytes();
  EXPECT_GT(byte_count, digits.size());
  EXPECT_LT(byte_count, 100 * digits.size());
}

TEST_F(WorkLimitTest, PlanThatNamesNoPageEndsWithinTheCostOfARound) {
  // On a saturated node the planner cannot stop by fetching the whole table.
  const CostModel model(kSaturatedNodeCosts);
  plan_.reset();
  ASSERT_TRUE(connection_.Attach(GetShopDatabase().GetPacked().LoadColdSnapshot(), {}));
  plan_.emplace(connection_, programs_, PlanOptions{.cost_model = model});
  ASSERT_EQ(
      CompileStatement({"WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c) "
                        "SELECT memo FROM c CROSS JOIN items ON items.rowid = n WHERE n < 0"}),
      1U);
  const PageBatch batch = plan_->PredictBatch(1000);
  EXPECT_TRUE(batch.is_last);
  EXPECT_TRUE(batch.pages.empty());
  const Duration step_time =
      GetNominalStepTime(static_cast<double>(plan_->GetState().budget.GetStepCount()));
  EXPECT_GT(step_time, model.EstimateRoundTime() / 4);
  EXPECT_LT(step_time, model.EstimateRoundTime());
}

TEST_F(WorkLimitTest, KeptPageDoesNotHoldTheBufferOfItsFrame) {
  PageReader& reader = plan_->GetState().reader;
  const Bytes image = reader.LoadImage(1);
  const BtreePage* page = reader.FindPage(1);
  ASSERT_NE(page, nullptr);
  const char* cell_start = page->GetCell(0).value_or(Cell()).bytes.data();
  ASSERT_NE(cell_start, nullptr);
  EXPECT_TRUE(std::less()(cell_start, image.data()) ||
              std::greater_equal()(cell_start, image.data() + image.size()));
}

TEST_F(WorkLimitTest, WalkOfATreeEndsAtTheMemoryLimit) {
  PlanState& state = plan_->GetState();
  TreePath path(state.reader, connection_.FindSchemaEntry("orders")->root_page);
  path.DescendToEnd(false);
  EXPECT_TRUE(path.Advance(false));
  state.budget.AddPageEntry(40 * kMiB);
  EXPECT_FALSE(path.Advance(false));
}

TEST_F(WorkLimitTest, DoesNotListAResidentTreeThatTakesLongerThanARound) {
  // Each interior page has about five children.
  static TestDatabase database(R"(
    CREATE TABLE terms(code TEXT PRIMARY KEY, meaning TEXT) WITHOUT ROWID;
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 20000)
    INSERT INTO terms SELECT printf('%06d', n), printf('%800d', n) FROM series;)");
  plan_.reset();
  const std::shared_ptr<Snapshot> snapshot = database.GetPacked().GetSnapshot();
  for (PageNumber page_number = 1; page_number <= snapshot->GetPageCount(); ++page_number) {
    ASSERT_TRUE(snapshot->ReadPage(page_number, {}).ok());
  }
  ASSERT_TRUE(connection_.Attach(snapshot, {}));
  plan_.emplace(connection_, programs_, PlanOptions{.cost_model = CostModel({.cpu_slowdown = 20})});
  ASSERT_EQ(CompileStatement({"SELECT 1 FROM terms WHERE app_identity(code) = 7 LIMIT 1"}), 1U);
  EXPECT_TRUE(plan_->PredictBatch(1000).is_last);
  EXPECT_LT(plan_->GetState().prediction.GetPredictedPages().size(), snapshot->GetPageCount() / 4);
}

TEST_F(WorkLimitTest, ListsTheResidentPagesThatAStatementReadsAndNoWholeTree) {
  plan_.reset();
  const std::shared_ptr<Snapshot> snapshot = GetShopDatabase().GetPacked().GetSnapshot();
  for (PageNumber page_number = 1; page_number <= snapshot->GetPageCount(); ++page_number) {
    ASSERT_TRUE(snapshot->ReadPage(page_number, {}).ok());
  }
  const BoundStatement statement{"SELECT max(memo) FROM orders WHERE customer_id BETWEEN 9 AND 99"};
  const auto count_listed_pages = [&](bool lists_all_reads) {
    plan_.emplace(connection_, programs_, PlanOptions{.lists_all_reads = lists_all_reads});
    CompileStatement(statement);
    size_t page_count = 0;
    while (plan_->CanContinue()) page_count += plan_->PredictInterval(16).pages.size();
    return page_count;
  };
  EXPECT_EQ(count_listed_pages(false), 0U);
  const size_t read_page_count = GetShopDatabase().Replay({statement}).read_page_count;
  EXPECT_GE(count_listed_pages(true), read_page_count);
  EXPECT_LT(count_listed_pages(true), read_page_count + 20);
}

TEST_F(WorkLimitTest, EndlessTreeWalkExhaustsTheBudget) {
  PlanState& state = plan_->GetState();
  TreePath path(state.reader, connection_.FindSchemaEntry("items")->root_page);
  path.DescendToEnd(false);
  while (path.Advance(false) && path.Advance(true)) {
  }
  EXPECT_TRUE(state.budget.IsFull());
}

}  // namespace
}  // namespace coldpage
