// Choices between exact pages, whole ranges and another round.

#include <gmock/gmock.h>

#include "tests/prefetch/shop_database.h"

namespace coldpage {
namespace {

TestDatabase& GetSensorDatabase() {
  static TestDatabase database(R"(
    CREATE TABLE sensors(id INTEGER PRIMARY KEY, site INTEGER, serial TEXT, memo TEXT);
    CREATE TABLE readings(id INTEGER PRIMARY KEY, sensor_id INTEGER REFERENCES sensors, data BLOB);
    CREATE TEMP TABLE numbers AS WITH RECURSIVE series(n) AS
      (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 60000) SELECT n FROM series;
    INSERT INTO sensors SELECT n, 1, 'serial no ' || n, printf('%100d', n) FROM numbers LIMIT 20000;
    INSERT INTO readings SELECT n, (n + 2) / 3, randomblob(150) FROM numbers;
    CREATE TABLE alarms(sensor_id INTEGER PRIMARY KEY);
    INSERT INTO alarms VALUES (900);
    CREATE INDEX sensors_site ON sensors(site);
    CREATE INDEX readings_sensor ON readings(sensor_id);)");
  return database;
}

// With this bandwidth, the readings take ten times as long as a round.
const ReplayOptions kSlowLinkOptions{.costs = {.node_bytes_per_second = 8e6}};

TEST(PlanCostTest, StopsNamingPagesThatAnUnselectiveIndexCovers) {
  const ReplayResult result =
      GetSensorDatabase().Replay({{"SELECT max(memo) FROM sensors WHERE site = 1"}}, {});
  EXPECT_EQ(result.round_count, 2) << result;
  EXPECT_GE(result.GetPrecision(), 0.99) << result;
  EXPECT_THAT(result.reasons, testing::ElementsAre(testing::HasSubstr("all reachable leaves")));
}

TEST(PlanCostTest, ReachableLeavesEndWithTheRangeOfTheLoop) {
  for (const char* order : {"ASC", "DESC"}) {
    const ReplayResult result = GetSensorDatabase().Replay(
        {{fmt::format("SELECT memo FROM readings r CROSS JOIN sensors s ON s.id = sensor_id "
                      "WHERE r.id BETWEEN 20000 AND 40000 ORDER BY r.id {}",
                      order)}},
        {});
    EXPECT_EQ(result.round_count, 2) << result;
    EXPECT_GE(result.GetPrecision(), 0.65) << result;
    EXPECT_EQ(result.reasons.size(), 1U) << result;
  }
}

TEST(PlanCostTest, ReachableLeavesIncludeTheRestOfTheProgram) {
  for (const char* sql : {"SELECT data FROM readings WHERE sensor_id = (SELECT sum(length(memo)) % "
                          "999 FROM sensors WHERE site = 1)",
                          "SELECT data FROM (SELECT id FROM sensors WHERE site = 1 LIMIT 9 OFFSET "
                          "19000) s CROSS JOIN readings ON sensor_id = s.id"}) {
    const ReplayResult result = GetSensorDatabase().Replay({{sql}}, {});
    EXPECT_EQ(result.round_count, 2) << sql << ": " << result;
  }
}

TEST(PlanCostTest, KeepsNamingPagesIfTheTreeTakesLongerToFetch) {
  const ReplayResult result = GetSensorDatabase().Replay(
      {{"SELECT max(data) FROM readings WHERE sensor_id BETWEEN 3000 AND 7000"}}, kSlowLinkOptions);
  EXPECT_EQ(result.round_count, 2) << result;
  EXPECT_GE(result.GetPrecision(), 0.99) << result;
}

TEST(PlanCostTest, KeepsNamingScatteredPagesWhoseRequestsMergeIntoTheTree) {
  TestDatabase database(R"(
    CREATE TABLE parts(id INTEGER PRIMARY KEY, drawing BLOB);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 6000)
    INSERT INTO parts SELECT n, randomblob(3900) FROM series;
    CREATE TABLE picks(id INTEGER PRIMARY KEY);
    INSERT INTO picks SELECT id FROM parts;)");
  const ReplayResult result =
      database.Replay({{"SELECT drawing FROM picks a CROSS JOIN picks b CROSS JOIN parts p "
                        "WHERE a.id <= 6 AND b.id % 20 = a.id AND p.id = b.id * b.id * 7 % 5987"}},
                      {});
  EXPECT_EQ(result.round_count, 2) << result;
  EXPECT_GE(result.GetPrecision(), 0.99) << result;
}

TEST(PlanCostTest, OnlyAnIdleNodeSpendsMoreThanARoundToSaveOne) {
  const auto count_rounds = [](double spare_fraction, double node_bytes_per_second) {
    return GetSensorDatabase()
        .Replay({{"SELECT data FROM sensors s JOIN readings r ON r.id = length(memo) * 97 WHERE "
                  "s.id = 9"}},
                {.costs = {.node_bytes_per_second = node_bytes_per_second,
                           .spare_fraction = spare_fraction}})
        .round_count;
  };
  // At a spare bandwidth of 25 MB/s, the readings cost between one and two rounds.
  EXPECT_EQ(count_rounds(1, 25e6), 2);
  EXPECT_EQ(count_rounds(0.25, 100e6), 3);
  EXPECT_EQ(count_rounds(1, 10e6), 3);
}

TEST(PlanCostTest, JoinThatOnlyFiltersRowsLimitsTheLaterSeeks) {
  TestDatabase database(R"(
    CREATE TABLE threads(id INTEGER PRIMARY KEY, forum INTEGER);
    CREATE TABLE posts(id INTEGER PRIMARY KEY, thread_id INTEGER REFERENCES threads);
    CREATE TABLE uploads(post_id INTEGER PRIMARY KEY, content BLOB);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 2000)
    INSERT INTO posts SELECT n, n % 100 FROM series;
    INSERT INTO threads SELECT id, id FROM posts LIMIT 100;
    INSERT INTO uploads SELECT id, randomblob(3000) FROM posts;
    CREATE INDEX threads_forum ON threads(forum);)");
  const ReplayResult result = database.Replay(
      {{"SELECT content FROM posts p CROSS JOIN threads t INDEXED BY threads_forum "
        "CROSS JOIN uploads WHERE t.id = thread_id AND forum = 7 AND post_id = p.id"}},
      {});
  EXPECT_EQ(result.round_count, 2) << result;
  EXPECT_GE(result.GetPrecision(), 0.99) << result;
}

TEST(PlanCostTest, CoversTheRangeOfAnExistenceTestWithoutAMatch) {
  const ReplayResult result = GetSensorDatabase().Replay(
      {{"SELECT EXISTS (SELECT 1 FROM sensors WHERE site = 1 AND length(memo) < 5)"}}, {});
  EXPECT_GT(result.read_page_count, 500U);
  EXPECT_EQ(result.round_count, 2) << result;
}

TEST(PlanCostTest, LookaheadGrowsGeometricallyIfTheRangeCostsMoreThanARound) {
  const auto replay = [](const char* filter) {
    return GetSensorDatabase().Replay(
        {{fmt::format("SELECT id FROM readings WHERE {} LIMIT 10", filter)}}, kSlowLinkOptions);
  };
  const ReplayResult filled = replay("length(data) > 5");
  EXPECT_EQ(filled.round_count, 2) << filled;
  EXPECT_LT(filled.requested_page_count, 50U) << filled;
  const ReplayResult unfilled = replay("length(data) < 5");
  EXPECT_LE(unfilled.round_count, 5) << unfilled;
}

TEST(PlanCostTest, LookaheadEndsEveryKindOfLoopThatSqliteLeavesEarly) {
  for (const char* sql :
       {"SELECT id FROM readings WHERE length(data) > 5 ORDER BY sensor_id DESC, data LIMIT 10",
        "SELECT id FROM readings WHERE length(data) > 5 GROUP BY sensor_id LIMIT 10",
        "SELECT id FROM sensors WHERE site IN (1, 2) AND length(memo) > 5 ORDER BY id LIMIT 10",
        "SELECT min(id) FROM readings WHERE length(data) > 5",
        R"(SELECT memo FROM sensors WHERE id = 9
           AND EXISTS (SELECT 1 FROM readings WHERE length(data) > site))"}) {
    const ReplayResult result = GetSensorDatabase().Replay({{sql}}, kSlowLinkOptions);
    EXPECT_EQ(result.round_count, 2) << sql << ": " << result;
    EXPECT_LT(result.requested_page_count, 100U) << sql << ": " << result;
  }
}

TEST(PlanCostTest, LimitEndsAGroupByWhoseKeysAreUnknown) {
  const ReplayResult result = GetSensorDatabase().Replay(
      {{"SELECT max(data) FROM readings GROUP BY id LIMIT 5"}}, {{.uses_join_index = false}});
  EXPECT_EQ(result.round_count, 2) << result;
  EXPECT_LT(result.requested_page_count, 1000U) << result;
}

TEST(PlanCostTest, JoinWithAnEmbeddedTableFiltersTheRowsOfALimit) {
  const ReplayResult result = GetSensorDatabase().Replay(
      {{"SELECT memo FROM sensors CROSS JOIN alarms ON sensor_id = id WHERE site = 1 LIMIT 1"}});
  EXPECT_GE(result.GetPrecision(), 0.99) << result;
  EXPECT_EQ(result.round_count, 2) << result;
}

TEST(PlanCostTest, OffsetDoesNotHideTheReadsAfterASeekWithAnUnknownKey) {
  const ReplayResult result = GetSensorDatabase().Replay(
      {{"SELECT memo FROM sensors WHERE site >= app_identity(1) ORDER BY site LIMIT 5 OFFSET 1"}},
      {});
  EXPECT_EQ(result.round_count, 2) << result;
}

TEST(PlanCostTest, DistinctDoesNotCountARepeatedRowOfUnknownValues) {
  const ReplayResult result = GetSensorDatabase().Replay(
      {{"SELECT DISTINCT s.id, memo FROM sensors s CROSS JOIN readings r "
        "ON r.id BETWEEN s.id * 200 AND s.id * 200 + 50 ORDER BY s.id LIMIT 20"}});
  EXPECT_EQ(result.round_count, 2) << result;
  EXPECT_GE(result.GetPrecision(), 0.9) << result;
}

TEST(PlanCostTest, LimitCountsRowsWhoseRowidsHaveGaps) {
  TestDatabase database(R"(
    CREATE TABLE scans(id INTEGER PRIMARY KEY, image BLOB);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 400)
    INSERT INTO scans SELECT iif(n < 12, n, n * 25), randomblob(3000) FROM series;)");
  for (const char* clause : {"LIMIT 40", "LIMIT 10 OFFSET 90", "ORDER BY id DESC LIMIT 40"}) {
    const ReplayResult result = database.Replay({{fmt::format("SELECT * FROM scans {}", clause)}});
    EXPECT_EQ(result.round_count, 2) << clause << ": " << result;
    EXPECT_GE(result.GetPrecision(), 0.9) << clause << ": " << result;
  }
}

TEST(PlanCostTest, MissResumesALongLoopThatNamedNoPage) {
  // A round is shorter than the loop, and the link is too slow for the whole table of readings.
  const Duration latency = std::chrono::milliseconds(20);
  const ReplayResult result = GetSensorDatabase().Replay(
      {{"SELECT data FROM sensors a CROSS JOIN sensors b CROSS JOIN readings r "
        "WHERE a.id <= 280 AND b.id <= 280 AND a.id + b.id > 550 AND r.id = a.id * b.id * 97 % "
        "60000"}},
      {.costs = {latency, latency, latency, 1, 1e6, 1e6}});
  EXPECT_EQ(result.round_count, 3) << result;
  EXPECT_GE(result.GetPrecision(), 0.9) << result;
}

TEST(PlanCostTest, RanksMoreMatchesThanItLists) {
  TestDatabase database(R"(
    CREATE VIRTUAL TABLE logs USING fts5(line);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 210000)
    INSERT INTO logs SELECT iif(n > 200000 AND n % 1000 = 0, 'a a', 'a b') FROM series;)");
  const ReplayResult result =
      database.Replay({{"SELECT line FROM logs WHERE logs MATCH 'a' ORDER BY rank LIMIT 10"}},
                      {.costs = {.node_bytes_per_second = 5e6}});
  EXPECT_LE(result.round_count, 4) << result;
  EXPECT_THAT(result.reasons, testing::Each(testing::Not(testing::HasSubstr("not predicted"))));
}

TEST(PlanCostTest, ShortNestedLoopsAreNotExtrapolatedToWholeTrees) {
  // The inner loops have three rows each, and their index leaves have hundreds.
  const ReplayResult result = GetSensorDatabase().Replay(
      {{"SELECT c.data FROM sensors s CROSS JOIN readings a ON a.sensor_id = s.id "
        "CROSS JOIN readings b ON b.sensor_id = a.id CROSS JOIN readings c ON c.sensor_id = b.id "
        "WHERE s.id < 120"}});
  EXPECT_EQ(result.round_count, 2) << result;
  EXPECT_GE(result.GetPrecision(), 0.99) << result;
  EXPECT_EQ(result.reasons.size(), 1U) << result;
}

TEST(PlanCostTest, ValuesWithoutBytesNeedNoOverflowPages) {
  TestDatabase database(R"(
    CREATE TABLE drafts(id INTEGER PRIMARY KEY, body BLOB, size, is_pinned, removed_at);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 300)
    INSERT INTO drafts SELECT n, randomblob(14000), 7, n % 2, iif(n % 100, NULL, 1234) FROM series;)");
  for (const char* sql : {"SELECT sum(is_pinned) FROM drafts", "SELECT max(removed_at) FROM drafts",
                          "SELECT is_pinned, size FROM drafts"}) {
    const ReplayResult result = database.Replay({{sql}});
    EXPECT_EQ(result.round_count, 2) << sql << ": " << result;
    EXPECT_GE(result.GetPrecision(), 0.9) << sql << ": " << result;
  }
}

TEST(PlanCostTest, DefersAnExpensiveJoinBehindAnUnknownFilterOrSortKey) {
  for (const char* source : {"WHERE serial = 'serial no 17777'", "ORDER BY memo DESC LIMIT 5"}) {
    const ReplayResult result =
        GetSensorDatabase().Replay({{fmt::format("SELECT data FROM (SELECT id FROM sensors {}) s "
                                                 "CROSS JOIN readings ON sensor_id = s.id",
                                                 source)}},
                                   kSlowLinkOptions);
    EXPECT_EQ(result.round_count, 3) << source << ": " << result;
    EXPECT_LT(result.requested_bytes, 3 * kMiB) << source << ": " << result;
  }
}

}  // namespace
}  // namespace coldpage
