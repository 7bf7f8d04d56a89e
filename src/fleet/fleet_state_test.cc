#include "fleet/fleet_state.h"

#include <gmock/gmock.h>

#include "fleet/size_table.h"
#include "fleet/statement_fingerprint.h"
#include "fleet/statement_table.h"
#include "store/memory_store.h"
#include "tests/support/assertions.h"

namespace coldpage {
namespace {

constexpr std::string_view kQuery = "SELECT * FROM orders WHERE customer_id = ?";
constexpr SizeClass kLargeSize{
    .database_bytes = 1024 * kMiB, .boot_segment_bytes = kMiB, .has_external_sections = true};

class FleetStateTest : public testing::Test {
 protected:
  std::shared_ptr<FleetState> StartNode() {
    auto state = FleetState::Create(scheduler_);
    EXPECT_OK(state->Refresh());
    return state;
  }

  static ColdStartHint Predict(const FleetState& state, const std::string& database_name) {
    return state.PredictColdStart(database_name, {&kQuery, 1});
  }

  static void RecordSection(FleetState& state, uint64_t database_bytes, bool is_needed) {
    const SectionUse use{{.name = "orders-customer", .size = database_bytes / 512}, is_needed};
    state.RecordStatement(kQuery, database_bytes, {&use, 1});
  }

  std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>();
  FetchScheduler scheduler_{GetSystemRuntime(), store_, {.max_copy_count = 1}};
};

TEST_F(FleetStateTest, NewNodeScalesSectionsThatAnotherObservedOnASmallTenant) {
  const auto first = StartNode();
  first->RecordSizeClass("large", kLargeSize);
  RecordSection(*first, 8 * kMiB, true);
  ASSERT_OK(first->StoreChanges());

  const auto second = StartNode();
  const ColdStartHint hint = Predict(*second, "large");
  EXPECT_NEAR(hint.boot_segment_bytes, kMiB, 128 * kKiB);
  ASSERT_EQ(hint.sections.size(), 1);
  EXPECT_EQ(hint.sections[0].name, "orders-customer");
  EXPECT_NEAR(hint.sections[0].size, 2 * kMiB, 256 * kKiB);
  EXPECT_TRUE(Predict(*second, "unlisted").sections.empty());
}

TEST_F(FleetStateTest, SkipsASectionOnlyUpToTheSizeAtWhichItWasUnneeded) {
  const auto state = StartNode();
  state->RecordSizeClass("medium", {.database_bytes = 100 * kMiB, .has_external_sections = true});
  state->RecordSizeClass("large", kLargeSize);
  RecordSection(*state, 200 * kMiB, false);
  EXPECT_TRUE(Predict(*state, "medium").sections.empty());
  EXPECT_EQ(Predict(*state, "large").sections.size(), 1);
}

TEST_F(FleetStateTest, SkipsASectionThatOnlySmallerDatabasesNeeded) {
  const auto state = StartNode();
  state->RecordSizeClass("medium", {.database_bytes = 100 * kMiB, .has_external_sections = true});
  state->RecordSizeClass("large", kLargeSize);
  RecordSection(*state, 40 * kMiB, true);
  RecordSection(*state, kLargeSize.database_bytes, false);
  ASSERT_OK(state->StoreChanges());
  EXPECT_EQ(Predict(*StartNode(), "medium").sections.size(), 1);
  EXPECT_TRUE(Predict(*StartNode(), "large").sections.empty());
}

TEST_F(FleetStateTest, GivesAnUnknownStatementTheSectionsOfItsTablesThatFit) {
  const auto state = StartNode();
  state->RecordSizeClass("large", kLargeSize);
  const SectionUse uses[] = {{{.name = "small", .size = kMiB}},
                             {{.name = "huge", .size = 20 * kMiB}}};
  state->RecordStatement("SELECT a FROM orders JOIN u", kLargeSize.database_bytes, uses);
  const SectionUse other_use{{.name = "other", .size = kMiB}};
  state->RecordStatement("SELECT a FROM u", kLargeSize.database_bytes, {&other_use, 1});
  EXPECT_THAT(Predict(*state, "large").sections,
              testing::ElementsAre(testing::Field(&SectionEstimate::name, "small")));
  state->RecordStatement(kQuery, kLargeSize.database_bytes, {});
  EXPECT_TRUE(Predict(*state, "large").sections.empty());
}

TEST_F(FleetStateTest, KeepsEverySectionOfAJoinOfEightTablesOnTextKeys) {
  const auto state = StartNode();
  state->RecordSizeClass("large", kLargeSize);
  std::vector<SectionUse> uses(24);
  for (size_t index = 0; index < uses.size(); ++index) {
    uses[index] = {{.name = std::to_string(index), .size = kMiB}};
  }
  state->RecordStatement(kQuery, kLargeSize.database_bytes, uses);
  ASSERT_OK(state->StoreChanges());
  EXPECT_EQ(Predict(*StartNode(), "large").sections.size(), uses.size());
}

TEST_F(FleetStateTest, UnchangedStateCostsOneConditionalRead) {
  const auto state = StartNode();
  const auto record_and_synchronize = [&] {
    state->RecordSizeClass("large", kLargeSize);
    state->RecordSizeClass("small", {.database_bytes = kMiB});
    RecordSection(*state, 8 * kMiB, true);
    ASSERT_OK(state->StoreChanges());
    ASSERT_OK(state->Refresh());
  };
  record_and_synchronize();
  store_->ResetCounters();
  record_and_synchronize();
  EXPECT_EQ(store_->GetCounters().request_count, 1);
  EXPECT_EQ(store_->GetCounters().get_bytes, 0);
}

TEST_F(FleetStateTest, ConcurrentWritersLoseNoEntry) {
  constexpr size_t kWriterCount = 4;
  constexpr size_t kDatabaseCount = 400;
  ASSERT_OK(RunInParallel(GetSystemRuntime(), kWriterCount, kWriterCount, [&](size_t writer_index) {
    const auto state = FleetState::Create(scheduler_);
    for (size_t index = writer_index; index < kDatabaseCount; index += kWriterCount) {
      state->RecordSizeClass(std::to_string(index), kLargeSize);
    }
    return state->StoreChanges();
  }));
  const auto reader = StartNode();
  for (size_t index = 0; index < kDatabaseCount; ++index) {
    EXPECT_GT(Predict(*reader, std::to_string(index)).boot_segment_bytes, 0) << index;
  }
}

TEST_F(FleetStateTest, RemovesADatabaseAndIgnoresDamagedObjects) {
  const auto writer = StartNode();
  writer->RecordSizeClass("removed", kLargeSize);
  writer->RecordSizeClass("kept", kLargeSize);
  writer->RecordJoinColumn({"orders", 2});
  ASSERT_OK(writer->StoreChanges());
  writer->RecordSizeClass("removed", {});
  ASSERT_OK(writer->StoreChanges());
  EXPECT_EQ(Predict(*StartNode(), "removed").boot_segment_bytes, 0);
  EXPECT_GT(Predict(*StartNode(), "kept").boot_segment_bytes, 0);
  EXPECT_THAT(StartNode()->GetObservedJoinColumns(), testing::ElementsAre(JoinColumn{"orders", 2}));

  for (const std::string& key : store_->ListKeys("fleet/"))
    store_->PutObject(key, "damaged bytes of 24 chars");
  EXPECT_EQ(Predict(*StartNode(), "kept").boot_segment_bytes, 0);
  EXPECT_TRUE(StartNode()->GetObservedJoinColumns().empty());
}

TEST(StatementTableTest, StaysBoundedAndKeepsRecentStatements) {
  StatementTable table;
  for (uint32_t index = 0; index < 20'000; ++index) {
    const SectionUse use{{.name = std::to_string(index), .size = kMiB}};
    table.RecordStatement(index, 1, kGiB, {&use, 1}, index);
  }
  const std::string bytes = table.Encode();
  EXPECT_LT(bytes.size(), 160 * kKiB);
  std::map<std::string, uint64_t> sizes_by_name;
  StatementTable::Decode(bytes).PredictSections(19'999, EncodeSize(kGiB), sizes_by_name);
  EXPECT_TRUE(sizes_by_name.contains("19999"));
}

TEST(StatementFingerprintTest, IgnoresValuesAndFormatting) {
  EXPECT_EQ(
      ComputeStatementFingerprint("SELECT a FROM t WHERE b IN (?, ?) AND c = :name AND d > ?1"),
      ComputeStatementFingerprint(
          "select a\nfrom T /* id=7 */ where b in (1,-2.5,x'00') and c='it''s' and d>3;"));
  EXPECT_EQ(ComputeStatementFingerprint("INSERT INTO t VALUES (1, 2)"),
            ComputeStatementFingerprint("INSERT INTO t VALUES (1, 2), (3, 4), (5, 6)"));
  EXPECT_NE(ComputeStatementFingerprint("SELECT a FROM t1"),
            ComputeStatementFingerprint("SELECT a FROM t2"));
  EXPECT_NE(ComputeStatementFingerprint("SELECT \"1\" FROM t"),
            ComputeStatementFingerprint("SELECT \"2\" FROM t"));
}

TEST(TableMaskTest, DependsOnlyOnTheNamesOfTables) {
  const uint64_t mask = ComputeTableMask("SELECT a FROM t JOIN u ON t.id = u.id");
  EXPECT_EQ(mask, ComputeTableMask("UPDATE t SET a = 1") | ComputeTableMask("DELETE FROM u"));
  EXPECT_EQ(mask,
            ComputeTableMask(R"(insert into [U] select 'from x' from (select * from "main"."t"))"));
  EXPECT_NE(mask, ComputeTableMask("SELECT a FROM t"));
  EXPECT_EQ(ComputeTableMask("BEGIN"), 0U);
}

TEST(SizeTableTest, RefusesTwoEntriesForOneHash) {
  SizeTable table;
  table.SetEntry(1, {.database_size = 1});
  EXPECT_EQ(SizeTable::Decode(table.Encode() + table.Encode()).Encode(), "");
}

}  // namespace
}  // namespace coldpage
