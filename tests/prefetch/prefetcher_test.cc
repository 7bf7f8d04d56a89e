// Sections, fallbacks, read-ahead, full-text search, and statements that must have no effect.

#include <gmock/gmock.h>

#include <random>

#include "prefetch/bytecode/planner_connection.h"
#include "tests/prefetch/shop_database.h"
#include "tests/support/memory_page_source.h"

namespace coldpage {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr char kJoinSql[] =
    "SELECT c.name, r.name, i.memo FROM orders o JOIN customers c ON c.id = o.customer_id "
    "JOIN regions r ON r.id = c.region_id JOIN items i ON i.order_id = o.id "
    "WHERE o.created_at > 1703000000 ORDER BY o.created_at LIMIT 10";

// Its keys do not compress, so its sections are too large to be embedded.
TestDatabase& GetLargeDatabase() {
  static TestDatabase database(R"(
    CREATE TABLE nodes(id INTEGER PRIMARY KEY, next_id REFERENCES nodes, other_id REFERENCES nodes,
                       undeclared INTEGER, body TEXT);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 150000)
    INSERT INTO nodes SELECT n, n * n % 149993 + 1, n * n * 7 % 149971 + 1, n * n * 3 % 149969 + 1,
                             printf('%.*c', 300, 'x') FROM series;
    CREATE TABLE labels AS SELECT body FROM nodes LIMIT 200;)");
  return database;
}

constexpr char kChainSql[] =
    "SELECT d.body FROM nodes a JOIN nodes b ON b.id = a.next_id JOIN nodes c ON c.id = b.next_id "
    "JOIN nodes d ON d.id = c.next_id WHERE a.id = 4242";

TEST(SectionTest, RecordsOnlyTheSectionsThatLeadToFetchedTrees) {
  const ReplayResult result = GetLargeDatabase().Replay({{kChainSql}});
  EXPECT_EQ(result.round_count, 2) << result;
  ASSERT_EQ(result.sections.size(), 1U);
  EXPECT_TRUE(result.sections[0].is_needed);
  EXPECT_FALSE(result.sections[0].section.is_embedded);
  EXPECT_TRUE(GetLargeDatabase().Replay({{"SELECT * FROM nodes WHERE id = 5"}}).sections.empty());
}

TEST(SectionTest, FetchesUnpredictedSectionsOnlyIfTheySaveRounds) {
  const ReplayOptions options{.has_sections = false, .costs = kSaturatedNodeCosts};
  const ReplayResult chain = GetLargeDatabase().Replay({{kChainSql}}, options);
  EXPECT_EQ(chain.round_count, 3) << chain;
  EXPECT_THAT(chain.reasons, Contains("join index"));
  const ReplayResult hop = GetLargeDatabase().Replay(
      {{"SELECT b.body FROM nodes a JOIN nodes b ON b.id = a.next_id WHERE a.id = 4242"}}, options);
  EXPECT_EQ(hop.round_count, 3) << hop;
  EXPECT_THAT(hop.reasons, testing::Not(Contains("join index")));
}

TEST(SectionTest, SaturatedNodePlansOnlyAfterTheSectionsHaveArrived) {
  const ReplayResult idle = GetLargeDatabase().Replay({{kChainSql}}, {.delays_sections = true});
  EXPECT_GT(idle.early_section_read_count, 0U);
  EXPECT_EQ(idle.round_count, 2) << idle;
  const ReplayResult saturated =
      GetLargeDatabase().Replay({{kChainSql}}, {.starts_surge = true, .delays_sections = true});
  EXPECT_EQ(saturated.early_section_read_count, 0U);
  EXPECT_EQ(saturated.round_count, 2) << saturated;
  EXPECT_EQ(saturated.GetRecall(), 1) << saturated;
}

TEST(SectionTest, SaturatedNodeSpeculatesNothingAfterACancelledWaitForTheSections) {
  const ReplayResult result = GetLargeDatabase().Replay(
      {{kChainSql}}, {.starts_surge = true, .delays_sections = true, .cancels_wait = true});
  EXPECT_EQ(result.requested_page_count, result.read_page_count) << result;
}

TEST(SectionTest, RecordsASeekKeyThatHasNoSection) {
  const ReplayResult result = GetShopDatabase().Replay(
      {{"SELECT c.name FROM orders o JOIN customers c ON c.email = o.body WHERE o.id = 7"}});
  EXPECT_THAT(result.join_columns, testing::ElementsAre(JoinColumn{"orders", 6}));
}

std::vector<std::string> ListNeededSections(TestDatabase& database, const std::string& sql) {
  std::vector<std::string> names;
  for (const SectionUse& use : database.Replay({{sql}}).sections) {
    if (use.is_needed) names.push_back(use.section.name);
  }
  return names;
}

TEST(SectionTest, RecordsTheIndexOfASubqueryThatFiltersUnderALimit) {
  for (const char* filter : {"NOT EXISTS (SELECT 1 FROM items WHERE order_id = o.id)",
                             "(SELECT count(*) FROM items WHERE order_id = o.id) > 2"}) {
    const std::string sql = fmt::format("SELECT memo FROM orders o WHERE {} LIMIT 5", filter);
    EXPECT_THAT(ListNeededSections(GetShopDatabase(), sql), Contains("items_order-0")) << sql;
  }
}

TEST(SectionTest, RecordsTheSortKeyOfAMaterializedSubqueryThatAJoinFollows) {
  EXPECT_THAT(
      ListNeededSections(
          GetShopDatabase(),
          "WITH top AS MATERIALIZED (SELECT customer_id FROM orders WHERE id BETWEEN 9 AND 99 "
          "ORDER BY status LIMIT 5) SELECT name FROM top CROSS JOIN customers ON id = customer_id"),
      testing::IsSupersetOf({"orders-1", "orders-3"}));
}

TEST(SectionTest, OmitsTheGroupKeyOfAScanThatNoReadFollows) {
  EXPECT_THAT(
      ListNeededSections(GetShopDatabase(), "SELECT status, count(*) FROM orders GROUP BY 1"),
      testing::IsEmpty());
}

TEST(SectionTest, OmitsAColumnThatOnlyChoosesAResultValue) {
  const auto list_sections = [](const char* expression) {
    return ListNeededSections(GetShopDatabase(),
                              fmt::format("SELECT {} FROM orders o LIMIT 5", expression));
  };
  EXPECT_THAT(list_sections("iif(status = 'open', 1, coalesce(customer_id, 0))"),
              testing::IsEmpty());
  EXPECT_THAT(list_sections("(SELECT name FROM customers WHERE id = iif(status = 'open', 1, 900))"),
              Contains("orders-3"));
}

TEST(SectionTest, FollowsATextKeyIntoASmallTable) {
  TestDatabase database(R"(
    CREATE TABLE users(id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE, profile BLOB);
    CREATE TABLE events(id INTEGER PRIMARY KEY, user_name TEXT REFERENCES users(name), body TEXT);
    CREATE TEMP TABLE numbers AS WITH RECURSIVE series(n) AS
      (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 100000) SELECT n FROM series;
    INSERT INTO users SELECT n, hex(randomblob(8)), randomblob(40) || printf('%160d', n)
      FROM numbers LIMIT 1000;
    INSERT INTO events SELECT n, (SELECT name FROM users WHERE id = n * n * n % 997 + 1),
                              printf('%200d', n) FROM numbers;)");
  const std::string sql =
      "SELECT u.profile FROM events e JOIN users u ON u.name = e.user_name WHERE e.id > 5000 ";
  const ReplayResult result = database.Replay({{sql + "LIMIT 20"}});
  EXPECT_EQ(result.round_count, 2) << result;
  EXPECT_LT(result.requested_page_count, 120U) << result;
  EXPECT_THAT(ListNeededSections(database, sql + "LIMIT 20"), Contains("events-1"));
  // A filter on the table has to be evaluated for the right rows.
  EXPECT_THAT(ListNeededSections(database, sql + "AND +u.id > 700 LIMIT 20"), Contains("events-1"));
}

TEST(ReplanningTest, DoesNotHappenForPagesInFlight) {
  const ReplayResult result = GetShopDatabase().Replay({{kJoinSql}});
  EXPECT_GT(result.read_page_count, 20U);
  EXPECT_THAT(result.reasons, testing::ElementsAre(HasSubstr("orders_time")));
}

TEST(ChangedDatabaseTest, TakesTwoRoundsAfterCommitsAndAFlush) {
  TestDatabase database(GetShopSql());
  PlannerConnection connection;
  const auto count_table_scans = [&] {
    EXPECT_TRUE(connection.Attach(database.GetPacked().GetSnapshot(), {}));
    CompileBudget budget;
    const auto programs = connection.ExplainStatement(
        {"SELECT memo FROM items WHERE order_id BETWEEN 5 AND 6"}, budget);
    return std::ranges::count(programs.at(0).routines[0].instructions, Opcode::kRewind,
                              &Instruction::opcode);
  };
  EXPECT_EQ(count_table_scans(), 0);
  for (int index = 0; index < 5; ++index) {
    database.Commit(fmt::format(
        "INSERT INTO orders(customer_id, created_at) VALUES ({0}, 1703000001 + {0});"
        "INSERT INTO items(order_id) VALUES (last_insert_rowid());"
        "UPDATE orders SET customer_id = {0} WHERE created_at BETWEEN 1703000600 AND 1703001800",
        700 * index + 1));
    EXPECT_EQ(database.Replay({{kJoinSql}}).round_count, 2) << index;
  }
  database.GetPacked().Rewrite(RewriteKind::kFlush);
  EXPECT_EQ(database.Replay({{kJoinSql}}).round_count, 2);
  // The schema cookie stays, and the plan changes.
  database.Commit(
      "UPDATE sqlite_stat1 SET stat = '24000 24000 24000 unordered' WHERE tbl = 'items'");
  EXPECT_EQ(count_table_scans(), 1);
}

TEST(FallbackTest, TakesOneRoundForEachHopWithoutTheJoinIndex) {
  const ReplayResult result = GetShopDatabase().Replay(
      {{kJoinSql}}, {.prefetch = {.uses_join_index = false}, .costs = kSaturatedNodeCosts});
  // The time index, the orders with the index of their items, then the customers and items.
  EXPECT_EQ(result.round_count, 4) << result;
}

TEST(FallbackTest, FetchesFewerWholeTreesUnderLoad) {
  const ReplayResult result = GetShopDatabase().Replay({{kJoinSql}}, {{.uses_join_index = false}});
  EXPECT_EQ(result.round_count, 2) << result;
  EXPECT_THAT(result.reasons, Contains(HasSubstr("whole range")));
  const ReplayResult bounded = GetShopDatabase().Replay(
      {{kJoinSql}}, {.prefetch = {.uses_join_index = false}, .costs = {.spare_fraction = 0.02}});
  EXPECT_LT(bounded.requested_page_count, result.requested_page_count / 2) << bounded;
}

TEST(FallbackTest, FetchesFewerWholeTreesIfASurgeStartsWhileItPlans) {
  const ReplayResult idle = GetShopDatabase().Replay({{kJoinSql}}, {{.uses_join_index = false}});
  const ReplayResult surge = GetShopDatabase().Replay(
      {{kJoinSql}}, {.prefetch = {.uses_join_index = false}, .starts_surge = true});
  EXPECT_EQ(surge.round_count, idle.round_count + 1) << surge;
  EXPECT_LT(surge.requested_page_count, idle.requested_page_count * 2 / 3) << surge;
}

TEST(FallbackTest, LooksPastALimitWhoseFilterIsUnknown) {
  // One order in 100 has a long body.
  const ReplayResult result = GetShopDatabase().Replay(
      {{"SELECT c.name FROM orders o CROSS JOIN customers c ON c.id = o.customer_id "
        "WHERE length(o.body) > 100 ORDER BY o.id DESC LIMIT 5"}},
      {});
  EXPECT_EQ(result.round_count, 2) << result;
}

TEST(FallbackTest, FetchesASmallTableThatIsSearchedWithoutAnIndex) {
  for (const char* filter : {"items WHERE memo = 'absent' LIMIT 1",
                             "orders WHERE body LIKE '%c%' ORDER BY id DESC LIMIT 21"}) {
    const ReplayResult result =
        GetShopDatabase().Replay({{std::string("SELECT id FROM ") + filter}}, {});
    EXPECT_EQ(result.round_count, 2) << filter << ": " << result;
  }
  const ReplayResult large =
      GetLargeDatabase().Replay({{"SELECT id FROM nodes WHERE body LIKE 'x%' LIMIT 1"}},
                                {.costs = {.node_bytes_per_second = 1e6}});
  EXPECT_LT(large.requested_page_count, 100U) << large;
}

TEST(FallbackTest, SkipsTheLookaheadOnASaturatedNode) {
  const std::vector<BoundStatement> statements = {
      {"SELECT b.body FROM nodes a CROSS JOIN nodes b ON b.id = a.next_id "
       "WHERE a.id > 9000 AND a.body LIKE 'x%' LIMIT 5"}};
  const ReplayResult result = GetLargeDatabase().Replay(statements, {.costs = kSaturatedNodeCosts});
  EXPECT_EQ(result.round_count, 2) << result;
  EXPECT_LT(result.requested_page_count, 30U) << result;
}

TEST(FallbackTest, RequestsNothingWhenOff) {
  const ReplayResult result =
      GetShopDatabase().Replay({{kJoinSql}}, {{.mode = PrefetchMode::kOff}});
  EXPECT_EQ(result.round_count, 1 + static_cast<int>(result.read_page_count));
  EXPECT_EQ(result.GetPrecision(), 1);
}

TEST(FallbackTest, BoundsTheMissesOfKeysFromAnApplicationFunction) {
  const ReplayResult result = GetLargeDatabase().Replay(
      {{"SELECT b.body FROM nodes a CROSS JOIN nodes b ON b.id = app_identity(a.next_id) "
        "WHERE a.id BETWEEN 5000 AND 6000"}},
      {});
  EXPECT_GT(result.read_page_count, 900U);
  EXPECT_LE(result.round_count, 4) << result;
}

TEST(FallbackTest, FetchesATreeWholeWhenSeeksScatterOverIt) {
  const ReplayResult result = GetLargeDatabase().Replay(
      {{"SELECT b.body FROM nodes a CROSS JOIN nodes b ON b.id = a.next_id WHERE a.id < 50000"}},
      {});
  EXPECT_GT(result.read_page_count, 10'000U);
  EXPECT_EQ(result.round_count, 2) << result;
}

TEST(FallbackTest, PlansPastATreeThatIsFetchedWhole) {
  const ReplayResult result = GetLargeDatabase().Replay(
      {{"SELECT id FROM nodes WHERE id BETWEEN 100000 AND 112000 AND next_id < 0 LIMIT 1"},
       {"SELECT b.body FROM nodes a CROSS JOIN nodes b ON b.id = a.next_id WHERE a.id < 4000"},
       {"SELECT body FROM labels"}},
      {});
  EXPECT_GT(result.requested_page_count, 10'000U);
  EXPECT_EQ(result.round_count, 2) << result;
}

class ScanTest : public testing::TestWithParam<std::tuple<const char*, bool>> {};

TEST_P(ScanTest, KeepsABoundedWindowInFront) {
  const auto [sql, knows_statements] = GetParam();
  const ReplayResult result =
      GetLargeDatabase().Replay({{sql}}, {.knows_statements = knows_statements});
  EXPECT_GT(result.read_page_count, 10'000U);
  EXPECT_LE(result.round_count, knows_statements ? 4 : 10) << result;
  EXPECT_GE(result.GetPrecision(), 0.99);
  EXPECT_LT(result.max_unread_page_count, result.read_page_count);
}

// Each row fills a page, and does not compress.
TestDatabase& GetFileDatabase() {
  static TestDatabase database(R"(
    CREATE TABLE files(body BLOB);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 6000)
    INSERT INTO files SELECT randomblob(3500) FROM series;)");
  return database;
}

TEST(PriorityTest, OnlyScansWaitForTheOtherWakesOfASurge) {
  const auto get_priority = [](int row_count) {
    const std::string sql = fmt::format("SELECT body FROM files WHERE rowid <= {}", row_count);
    return GetFileDatabase().Replay({{sql}}, {.starts_surge = true}).lowest_priority;
  };
  EXPECT_EQ(get_priority(500), Priority::kInteractive);
  EXPECT_GT(get_priority(1500), Priority::kInteractive);
}

TEST(ReadAheadTest, WindowGrowsWithTheScanUnderLoad) {
  const ReplayResult result = GetFileDatabase().Replay({{"SELECT count(*) FROM files"}},
                                                       {.costs = {.spare_fraction = 1.0 / 32}});
  EXPECT_LE(result.round_count, 6) << result;
}

INSTANTIATE_TEST_SUITE_P(
    Statements, ScanTest,
    testing::Combine(testing::Values("SELECT count(*) FROM nodes", "PRAGMA quick_check",
                                     "SELECT body FROM nodes ORDER BY id DESC", "VACUUM"),
                     testing::Bool()));

// Plans `sql` on a real snapshot, and returns the store requests that this sends.
size_t CountPlanningRequests(const std::string& sql, bool is_resident = false) {
  PackedDatabase& database = GetShopDatabase().GetPacked();
  const auto snapshot = database.LoadColdSnapshot();
  if (is_resident) ReadAllPages(snapshot);
  const auto fleet_state = FleetState::Create(database.GetScheduler());
  const FetchContext context{.trace = std::make_shared<QueryTrace>(GetSystemRuntime().GetTime())};
  const BoundStatement statements[] = {{sql}};
  Prefetcher::Create(database.GetScheduler(), *fleet_state, {})
      ->PrefetchStatements(snapshot, statements, context);
  return context.trace->GetEvents().size();
}

TEST(UntrustedSqlTest, HasNoEffects) {
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath("other.db");
  const int64_t heap_limit = sqlite3_soft_heap_limit64(-1);
  CountPlanningRequests("ATTACH '" + path + "' AS other; VACUUM INTO '" + path +
                        "'; PRAGMA soft_heap_limit = 12345");
  EXPECT_FALSE(std::filesystem::exists(path));
  EXPECT_EQ(sqlite3_soft_heap_limit64(-1), heap_limit);
}

TEST(UntrustedSqlTest, ContinuesAfterAnInvalidStatement) {
  EXPECT_EQ(CountPlanningRequests("SELEC 1; ; EXPLAIN SELECT 1; SELECT * FROM missing"), 0U);
  EXPECT_EQ(CountPlanningRequests("SELEC 1; SELECT memo FROM orders WHERE id = 5"), 1U);
}

TEST(UntrustedSqlTest, StopsOnEndlessAndGrowingComputations) {
  EXPECT_EQ(CountPlanningRequests(
                "WITH RECURSIVE r(n, t) AS (SELECT 1, 'x' UNION ALL SELECT n + 1, "
                "t || t || printf('%.*c', 1e9, 'y') FROM r) SELECT n FROM r WHERE t = ''"),
            0U);
}

// The register of an INSERT trigger's old row is negative, and the cascade reads an old row.
TEST(UntrustedSqlTest, TriggerThatIsPairedWithAnotherCallReadsNoRegisterOutOfRange) {
  TestDatabase database(R"(
    CREATE TABLE t(id INTEGER PRIMARY KEY, a UNIQUE, b, c, d, e, f, g, h);
    CREATE TABLE child(id REFERENCES t ON DELETE CASCADE);
    CREATE TRIGGER added AFTER INSERT ON t BEGIN INSERT INTO child VALUES (new.id); END;)");
  EXPECT_EQ(database.Replay({{"REPLACE INTO t(id, a) VALUES (1, 2)"}}).round_count, 1);
}

TEST(ResidentPagesTest, SendNoRequest) { EXPECT_EQ(CountPlanningRequests(kJoinSql, true), 0U); }

TEST(DamagedPagesTest, EndThePlanWithoutACrash) {
  const std::string file = ReadAllPages(GetShopDatabase().GetPacked().GetSnapshot());
  const BoundStatement statements[] = {{kJoinSql},
                                       {"DELETE FROM orders WHERE customer_id < 9"},
                                       {"SELECT * FROM products WHERE code > 'P02' ORDER BY name"}};
  std::mt19937 random(1);
  for (int attempt = 0; attempt < 3; ++attempt) {
    // Changes child pointers, cell pointers and cells of interior pages, whose first byte is 2
    // or 5.
    std::string damaged_file = file;
    for (size_t offset = 1024; offset < file.size(); offset += 1024) {
      if (file[offset] != 2 && file[offset] != 5) continue;
      for (const size_t position : {random() % 32, random() % 1024}) {
        damaged_file[offset + position] = static_cast<char>(random());
      }
    }
    MemoryPageSource pages(damaged_file);
    PackedDatabase database;
    database.ImportPages(pages);
    const auto snapshot = database.LoadColdSnapshot();
    const auto fleet_state = FleetState::Create(database.GetScheduler());
    const auto prefetcher = Prefetcher::Create(database.GetScheduler(), *fleet_state, {});
    prefetcher->PrefetchStatements(snapshot, statements, {});
    for (int miss_count = 0; miss_count < 20; ++miss_count) {
      const PageNumber page_number = 1 + random() % pages.GetPageCount();
      prefetcher->HandleMiss(snapshot, page_number, statements, {});
      EXPECT_EQ(snapshot->ReadPage(page_number, {})->view(), pages.ReadPage(page_number)->view());
    }
  }
}

TEST(OpcodeTest, IgnoresAnUnknownName) {
  const Program program =
      DecodeProgram({{{"Init", 0, 1}, {"FutureOpcode", 1 << 30, -5, 7}, {"Halt"}}}, "");
  ASSERT_EQ(program.routines.size(), 1U);
  EXPECT_EQ(program.routines[0].instructions[1].opcode, Opcode::kNoop);
  EXPECT_EQ(program.routines[0].register_count, 1);
}

}  // namespace
}  // namespace coldpage
