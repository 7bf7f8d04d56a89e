#include "fleet/fleet_state.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "fleet/join_column_table.h"
#include "fleet/section_table.h"
#include "fleet/size_table.h"
#include "fleet/statement_fingerprint.h"
#include "fleet/statement_table.h"
#include "tests/support/assertions.h"
#include "tests/support/memory_store.h"

namespace coldpage {
namespace {

constexpr std::string_view kQuery = "SELECT * FROM orders WHERE customer_id = ?";

uint32_t GetColumnId(std::string_view table_name, std::string_view column_name) {
  return MakeColumnId(ComputeNameId(table_name), ComputeNameId(column_name));
}

SectionInfo MakeOrdersSection(uint64_t database_bytes, PartLayout layout = {}) {
  return {.name = "orders-customer", .size = database_bytes / 512, .layout = layout};
}

SizeClass MakeSizeClass(uint64_t database_bytes, PartLayout layout = {}) {
  return {database_bytes, database_bytes / 1024, {MakeOrdersSection(database_bytes, layout)}};
}

const SizeClass kLargeSize = MakeSizeClass(kGiB);

class FleetStateTest : public testing::Test {
 protected:
  std::shared_ptr<FleetState> StartNode() {
    auto state = FleetState::Create(scheduler_);
    EXPECT_OK(state->Refresh());
    return state;
  }

  static ColdStartHint Predict(const FleetState& state, const std::string& database_name) {
    const StatementKeys statement{kQuery};
    return state.PredictColdStart(database_name, {&statement, 1});
  }

  static std::string PredictNames(const FleetState& state, const StatementKeys& statement) {
    std::string names;
    for (const SectionEstimate& object :
         state.PredictColdStart("large", {&statement, 1}).sections) {
      names += (names.empty() ? "" : " ") + object.name;
    }
    return names;
  }

  static void RecordSection(FleetState& state, uint64_t database_bytes, bool is_needed) {
    const SectionUse use{MakeOrdersSection(database_bytes), is_needed};
    state.RecordStatement(kQuery, database_bytes, {&use, 1});
  }

  std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>();
  FetchScheduler scheduler_{GetSystemRuntime(), store_, {.max_copy_count = 1}};
};

TEST_F(FleetStateTest, NewNodePredictsStepCountsThatOthersObserved) {
  const uint64_t fingerprint = ComputeStatementFingerprint(kQuery);
  for (const uint32_t step_count : {16, 20, 256}) {
    const auto node = StartNode();
    RecordSection(*node, 8 * kMiB, true);
    node->RecordStepCount(fingerprint, step_count);
    node->RecordStepCount(fingerprint + 1, step_count);
    ASSERT_OK(node->StoreChanges());
  }
  const auto node = StartNode();
  EXPECT_EQ(node->PredictStepCount(fingerprint), 64);
  EXPECT_EQ(node->PredictStepCount(fingerprint + 1), std::nullopt);
  EXPECT_THAT(node->ListUsedSections(), testing::ElementsAre("orders-customer"));
}

TEST_F(FleetStateTest, PredictsALongStatementFromItsStepCount) {
  for (const uint32_t step_count : {20, 5000, 100'000}) {
    const auto node = StartNode();
    node->RecordSizeClass("large", kLargeSize);
    node->RecordSizeClass("small", MakeSizeClass(32 * kMiB));
    RecordSection(*node, 8 * kMiB, true);
    EXPECT_TRUE(Predict(*node, "large").has_long_statement);
    node->RecordStepCount(ComputeStatementFingerprint(kQuery), step_count);
    EXPECT_EQ(Predict(*node, "large").has_long_statement, step_count > 20);
    EXPECT_EQ(Predict(*node, "small").has_long_statement, step_count > 5000);
    EXPECT_FALSE(Predict(*node, "unlisted").has_long_statement);
  }
}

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
  state->RecordSizeClass("medium", MakeSizeClass(100 * kMiB));
  state->RecordSizeClass("large", kLargeSize);
  RecordSection(*state, 200 * kMiB, false);
  EXPECT_TRUE(Predict(*state, "medium").sections.empty());
  EXPECT_EQ(Predict(*state, "large").sections.size(), 1);
}

TEST_F(FleetStateTest, SkipsASectionThatOnlySmallerDatabasesNeeded) {
  const auto state = StartNode();
  state->RecordSizeClass("medium", MakeSizeClass(100 * kMiB));
  state->RecordSizeClass("large", kLargeSize);
  RecordSection(*state, 40 * kMiB, true);
  RecordSection(*state, kLargeSize.database_bytes, false);
  ASSERT_OK(state->StoreChanges());
  EXPECT_EQ(Predict(*StartNode(), "medium").sections.size(), 1);
  EXPECT_TRUE(Predict(*StartNode(), "large").sections.empty());
}

TEST_F(FleetStateTest, RequestsOnlySectionsThatAreExternalAtTheTenantsSize) {
  const auto state = StartNode();
  state->RecordSizeClass("medium", {40 * kMiB, 0, {{.name = "other", .size = kMiB}}});
  RecordSection(*state, kGiB, true);
  EXPECT_TRUE(Predict(*state, "medium").sections.empty());
}

TEST_F(FleetStateTest, GuessesTheSectionsOfAnUnknownStatementFromItsColumns) {
  const auto importer = FleetState::Create(scheduler_);
  const SectionInfo hidden{
      .name = "hidden", .size = kMiB, .column_id = GetColumnId("lines", "order_id")};
  importer->RecordSizeClass(
      "large",
      {kGiB,
       0,
       {{.name = "index", .size = kMiB, .column_id = GetColumnId("orders", "customer_id")},
        {.name = "table",
         .size = kMiB,
         .is_of_table = true,
         .column_id = GetColumnId("orders", "customer_id")},
        {.name = "huge", .size = 60 * kMiB, .column_id = GetColumnId("orders", "customer_id")},
        hidden}});
  ASSERT_OK(importer->StoreChanges());
  const auto state = StartNode();
  EXPECT_EQ(PredictNames(*state, {kQuery}), "index");
  EXPECT_EQ(PredictNames(*state, {"SELECT customer_id FROM orders WHERE id = 5"}), "");
  EXPECT_EQ(
      PredictNames(*state, {"SELECT 1 FROM orders o, customers c WHERE o.customer_id = c.id"}),
      "index table");
  state->RecordStatement(kQuery, kGiB, {});
  EXPECT_EQ(PredictNames(*state, {kQuery}), "");

  const SectionUse use{hidden};
  state->RecordStatement("SELECT * FROM order_view", kGiB, {&use, 1});
  EXPECT_EQ(PredictNames(*state, {"SELECT total FROM order_view LIMIT 1"}), "hidden");
}

TEST_F(FleetStateTest, RequestsThePartOfEachLayoutAndEachCandidateKey) {
  const auto state = StartNode();
  constexpr PartLayout kLayout{.part_count = 4, .key_bit_count = 8, .key_tree_id = 7};
  state->RecordSizeClass("large", MakeSizeClass(kGiB, kLayout));
  const auto record_access = [&](PartLayout layout, KeyAccess access) {
    const uint64_t database_bytes = layout.part_count == 0 ? kMiB : kGiB;
    const SectionUse use{.section = MakeOrdersSection(database_bytes, layout), .access = access};
    state->RecordStatement(kQuery, database_bytes, {&use, 1});
    EXPECT_OK(state->StoreChanges());
    return PredictNames(*StartNode(), {kQuery, {"\x01", "\x06"}});
  };
  EXPECT_EQ(record_access({}, {7, 0b11}), "orders-customer-p1 orders-customer-p2");
  EXPECT_EQ(record_access(kLayout, {7, 0b10}), "orders-customer-p2");
  // A small database with another plan does not count.
  EXPECT_EQ(record_access({}, {}), "orders-customer-p2");
  EXPECT_EQ(record_access({8, 8, 7}, {7, 0b10}), "orders-customer-p2 orders-customer-p6");
  EXPECT_EQ(std::ranges::count(record_access(kLayout, {}), ' '), 7);
}

TEST_F(FleetStateTest, RequestsALayoutByAnotherKeyOnlyAfterTheStatementHasRunOnOne) {
  const auto state = StartNode();
  constexpr PartLayout kKeyedLayout{.part_count = 8, .key_bit_count = 8, .key_tree_id = 7};
  constexpr PartLayout kOtherLayout{.part_count = 4, .key_bit_count = 8, .key_tree_id = 9};
  const auto record_execution = [&](uint64_t database_bytes, PartLayout layout) {
    const SectionUse use{.section = MakeOrdersSection(database_bytes, layout), .access = {7, 1}};
    state->RecordStatement(kQuery, database_bytes, {&use, 1});
    EXPECT_OK(state->StoreChanges());
    return PredictNames(*StartNode(), {kQuery, {"\x06"}});
  };
  const std::string other_names =
      "orders-customer-p0 orders-customer-p1 orders-customer-p2 orders-customer-p3";
  state->RecordSizeClass("large", MakeSizeClass(kGiB, kOtherLayout));
  // It is the only layout at that size.
  EXPECT_EQ(record_execution(100 * kMiB, kKeyedLayout), other_names);
  EXPECT_EQ(record_execution(kGiB, kKeyedLayout), "orders-customer-p6");
  EXPECT_EQ(record_execution(100 * kMiB, kOtherLayout), other_names + " orders-customer-p6");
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
  int savepoint_count = 0;
  const auto record_and_synchronize = [&] {
    state->RecordSizeClass("large", kLargeSize);
    state->RecordSizeClass("small", {.database_bytes = kMiB});
    state->RecordStatement(fmt::format("SAVEPOINT s{}", ++savepoint_count), kGiB, {});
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

TEST_F(FleetStateTest, PredictsTheStripesOfEachHydrationCopy) {
  const auto predict_stripe_count = [this](SizeClass size_class, size_t stripe_count) {
    size_class.copy_stripe_count = stripe_count;
    const auto writer = StartNode();
    writer->RecordSizeClass("tenant", size_class);
    EXPECT_OK(writer->StoreChanges());
    return Predict(*StartNode(), "tenant").copy_stripe_count;
  };
  EXPECT_EQ(predict_stripe_count({.database_bytes = 30 * kMiB}, 9), 9);
  EXPECT_EQ(predict_stripe_count({.database_bytes = kMiB}, 1), 4);
  EXPECT_EQ(predict_stripe_count(kLargeSize, 0), 0);
  EXPECT_EQ(predict_stripe_count(MakeSizeClass(100 * kMiB), 21), 21);
  EXPECT_EQ(predict_stripe_count({}, 0), 4);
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
  const SectionUse use{{.name = std::string(100, 'x')}};
  for (uint32_t index = 0; index < 2000; ++index) {
    table.RecordStatement(index, EncodeSize(kGiB), {&use, 1}, index);
  }
  EXPECT_LE(table.Encode().size(), StatementTable::kMaxEncodedBytes);
  table = StatementTable::Decode(table.Encode());
  EXPECT_FALSE(table.PredictSections(0, EncodeSize(kGiB), 2000));
  EXPECT_TRUE(table.PredictSections(1999, EncodeSize(kGiB), 2000));
}

TEST(StatementTableTest, RetriesPartsAWeekAfterAnOverrun) {
  StatementTable table;
  const SectionUse use{.section = {.name = "a"}, .access = {7, 1}, .is_overrun = true};
  table.RecordStatement(1, 100, {&use, 1}, 500);
  EXPECT_EQ(table.PredictSections(1, 100, 506).value().at("a"), KeyAccess());
  EXPECT_EQ(table.PredictSections(1, 100, 507).value().at("a"), use.access);
}

TEST(SectionTableTest, StaysBoundedAndKeepsRecentSections) {
  SectionTable table;
  for (uint32_t index = 0; index < 20'000; ++index) {
    const SectionInfo section{.name = std::to_string(index), .size = kMiB};
    table.RecordSections({&section, 1}, EncodeSize(kGiB), index);
  }
  ObjectSizes objects;
  for (const char* name : {"0", "19999"}) {
    SectionTable::Decode(table.Encode()).PredictObjects(name, EncodeSize(kGiB), 0, {}, objects);
  }
  EXPECT_THAT(objects, testing::ElementsAre(testing::Key("19999")));
}

TEST(JoinColumnTableTest, ReadsTheColumnsOfStorageFormat1) {
  JoinColumnTable table;
  table.RecordColumn({"orders", 2});
  const std::string statement = std::string(20, 's') + "\x01\x03t-1" + std::string(10, 'n');
  EXPECT_EQ(JoinColumnTable::Decode("\x01" + statement + table.Encode().substr(1)).GetColumns(),
            table.GetColumns());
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

TEST(ColumnReferencesTest, ResolvesAliasesAndSkipsResultColumns) {
  const std::set<uint32_t> column_ids = FindColumnReferences(R"(
    SELECT "t"."shown", (SELECT U0.inner_key FROM u U0) FROM main."T"
    LEFT JOIN v AS x ON (x.parent = t.id), w WHERE state = 'open' ORDER BY w.time)")
                                            .column_ids;
  EXPECT_THAT(column_ids,
              testing::IsSupersetOf({GetColumnId("u", "inner_key"), GetColumnId("v", "parent"),
                                     GetColumnId("t", "id"), GetColumnId("v", "state"),
                                     GetColumnId("w", "time")}));
  EXPECT_FALSE(column_ids.contains(GetColumnId("t", "shown")));
  EXPECT_FALSE(column_ids.contains(GetColumnId("t", "parent")));
}

TEST(ColumnReferencesTest, TableSetHashDependsOnlyOnTheVerbAndTheTables) {
  const uint64_t hash =
      FindColumnReferences("SELECT a FROM t JOIN u ON t.id = u.id").table_set_hash;
  EXPECT_EQ(hash,
            FindColumnReferences("select 'from x' from (select * from [U]), t").table_set_hash);
  EXPECT_NE(hash, FindColumnReferences("UPDATE OR IGNORE t SET a = 1 FROM u").table_set_hash);
  EXPECT_NE(hash, FindColumnReferences("SELECT a FROM t").table_set_hash);
  EXPECT_EQ(FindColumnReferences("BEGIN").table_set_hash, 0U);
}

TEST(SizeTableTest, RefusesTwoEntriesForOneHash) {
  SizeTable table;
  table.SetEntry(1, {.database_size = 1});
  EXPECT_EQ(SizeTable::Decode(table.Encode() + table.Encode()).Encode(), "");
}

TEST_F(FleetStateTest, PredictsThePartsOfTheTablesBehindViews) {
  const auto writer = FleetState::Create(scheduler_);
  writer->RecordSizeClass("large", {.database_bytes = kGiB, .boot_part_count = kTableBucketCount});
  const std::vector<SchemaEntry> schema = {
      {"view", "inner_view", "", 0, "CREATE VIEW inner_view AS SELECT * FROM orders, outer_view"},
      {"view", "outer_view", "", 0, "CREATE VIEW outer_view AS SELECT * FROM inner_view, search"},
      {"table", "search", "", 0, "CREATE VIRTUAL TABLE search USING fts5(a, content = notes)"},
      {"view", "other_view", "", 0, "CREATE VIEW other_view AS SELECT * FROM invoices"}};
  writer->RecordIndirectTables(schema, /*is_imported=*/true);
  ASSERT_OK(writer->StoreChanges());
  const std::string names = PredictNames(*StartNode(), {"SELECT * FROM Outer_View"}) + " ";
  const auto has_part = [&](std::string_view table_name) {
    return testing::HasSubstr(
        GetBootPartName(kTableBucketCount, GetTableBucket(ComputeNameId(table_name))) + " ");
  };
  EXPECT_THAT(names, testing::AllOf(has_part("orders"), has_part("search"), has_part("notes"),
                                    testing::Not(has_part("invoices"))));
}

TEST_F(FleetStateTest, PredictsTheTermPartsOfTheWordsOfASearch) {
  const PartLayout layout{kMaxTermPartCount, PartLayout::kTermKeyBitCount, ComputeNameId("search")};
  const SectionInfo section{.name = "terms",
                            .size = kMiB,
                            .is_of_table = true,
                            .column_id = MakeColumnId(layout.key_tree_id, kTermsNameId),
                            .layout = layout};
  const auto state = StartNode();
  state->RecordSizeClass("large", {.database_bytes = kGiB, .external_sections = {section}});
  const std::set<std::string> parts = {"terms-p0",
                                       GetPartName("terms", layout.GetTermPartIndex("red")),
                                       GetPartName("terms", layout.GetTermPartIndex("wine"))};
  const std::string expected_names = fmt::format("{}", fmt::join(parts, " "));
  for (const char* sql : {"SELECT ? FROM search WHERE search MATCH ? AND kind = ?",
                          "SELECT ? FROM search s WHERE s.body MATCH (? || c) ORDER BY ?",
                          "SELECT ? FROM notes JOIN search(?) WHERE kind = ?",
                          "SELECT ? FROM search WHERE search = ? LIMIT ?"}) {
    EXPECT_EQ(PredictNames(*state, {sql, {"mark", "\"red\" wi*", "other"}}), expected_names) << sql;
  }
  EXPECT_EQ(PredictNames(*state, {"SELECT * FROM search WHERE rowid = ?", {"red"}}), "");
}

}  // namespace
}  // namespace coldpage
