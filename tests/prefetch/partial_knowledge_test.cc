// Statements whose keys and filters the join index knows only in part, and triggers that are called
// from several places.

#include <gmock/gmock.h>

#include "tests/prefetch/shop_database.h"

namespace coldpage {
namespace {

constexpr char kNumbersSql[] = R"(
    PRAGMA page_size = 1024;
    CREATE TEMP TABLE numbers AS WITH RECURSIVE series(n) AS
      (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 12000) SELECT n FROM series;)";

TEST(PartialKnowledgeTest, FilterOnAnOverflowPageDoesNotEndALimitEarly) {
  // One row in 7 has its state on an overflow page, and none of those passes.
  TestDatabase database(std::string(kNumbersSql) + R"(
    CREATE TABLE tickets(id INTEGER PRIMARY KEY, body TEXT, state TEXT);
    INSERT INTO tickets SELECT n, printf('%.*c', iif(n % 7 = 0, 2000, 300), 'x'),
                               iif(n % 7 = 1, 'new', 'old') FROM numbers LIMIT 4000;)");
  for (const char* limit : {"LIMIT 20", "LIMIT 20 OFFSET 60"}) {
    const ReplayResult result = database.Replay(
        {{fmt::format("SELECT id FROM tickets WHERE state = 'new' AND id > 100 {}", limit)}}, {});
    EXPECT_EQ(result.round_count, 2) << limit << ": " << result;
    EXPECT_GE(result.GetPrecision(), 0.7) << limit << ": " << result;
  }
}

TEST(PartialKnowledgeTest, SecondKeyColumnChoosesAmongRowsWithOnePrefix) {
  TestDatabase database(std::string(kNumbersSql) + R"(
    CREATE TABLE votes(post_id TEXT, user_id INTEGER, value INTEGER, memo TEXT,
                       PRIMARY KEY(post_id, user_id));
    INSERT INTO votes SELECT printf('%08d-abcdef-abcdef', n % 3000 * 7919), n, 1,
                             printf('%0600d', n) FROM numbers;)");
  const ReplayResult result = database.Replay(
      {{"SELECT memo FROM votes WHERE post_id = '00791900-abcdef-abcdef' AND user_id = 6100"}});
  EXPECT_EQ(result.read_page_count, 2U) << result;
  EXPECT_EQ(result.round_count, 2) << result;
}

// A team has many leaves of the index with 6 teams, and one or two with 300.
TEST(PartialKnowledgeTest, RangeAfterAKeyPrefixStartsAtItsBound) {
  for (const int team_count : {6, 300}) {
    TestDatabase database(kNumbersSql + fmt::format(R"(
      CREATE TABLE teams(id TEXT PRIMARY KEY);
      CREATE TABLE members(id INTEGER PRIMARY KEY, team_id TEXT REFERENCES teams, memo TEXT);
      CREATE TABLE posts(id INTEGER PRIMARY KEY, team_id TEXT REFERENCES teams, time, memo TEXT);
      CREATE INDEX posts_team ON posts(team_id, time);
      INSERT INTO teams SELECT printf('%05x-abcdef-abcdef-abcdef', n * 7919) FROM numbers LIMIT 3000;
      INSERT INTO members SELECT n, printf('%05x-abcdef-abcdef-abcdef', n * 7919), printf('%0300d', n)
        FROM numbers LIMIT 3000;
      INSERT INTO posts SELECT n, printf('%05x-abcdef-abcdef-abcdef', (n % {} + 1) * 7919), n,
                               printf('%0600d', n) FROM numbers;)",
                                                    team_count));
    for (const char* suffix : {"AND time > 11400", "AND time > 9 ORDER BY time LIMIT 3",
                               "AND time > 6000 ORDER BY time DESC LIMIT 3", "AND time = 11400"}) {
      const ReplayResult result =
          database.Replay({{fmt::format("SELECT memo FROM posts WHERE team_id IN "
                                        "(SELECT team_id FROM members WHERE id BETWEEN 2 AND 5) {}",
                                        suffix)}});
      EXPECT_EQ(result.round_count, 2) << team_count << suffix << ": " << result;
      EXPECT_LE(result.requested_page_count, result.read_page_count + 60)
          << team_count << suffix << ": " << result;
    }
  }
}

TEST(PartialKnowledgeTest, SorterWithKeyPrefixesKeepsFewRows) {
  TestDatabase database(std::string(kNumbersSql) + R"(
    CREATE TABLE posts(id INTEGER PRIMARY KEY, topic INTEGER, time TEXT, memo TEXT);
    CREATE INDEX posts_topic ON posts(topic, time);
    INSERT INTO posts SELECT n, n % 40, datetime(1600000000 + n * 7919 % 12007 * 9973, 'unixepoch'),
                             printf('%0600d', n) FROM numbers;)");
  for (const char* order : {"time", "time DESC"}) {
    const ReplayResult result = database.Replay({{fmt::format(
        "SELECT memo FROM posts WHERE topic BETWEEN 3 AND 8 ORDER BY {} LIMIT 10", order)}});
    EXPECT_EQ(result.round_count, 2) << order << ": " << result;
    EXPECT_GE(result.GetPrecision(), 0.8) << order << ": " << result;
  }
}

TEST(PartialKnowledgeTest, IndexEntryWithAnUnknownKeyIsFoundByItsRowid) {
  TestDatabase database(std::string(kNumbersSql) + R"(
    CREATE TABLE users(id INTEGER PRIMARY KEY, login TEXT NOT NULL UNIQUE, city TEXT, memo TEXT);
    CREATE INDEX users_city ON users(city);
    INSERT INTO users SELECT n, 'user ' || (n * 7919 % 12007), 'city ' || (n * 613 % 5003),
                             printf('%0300d', n) FROM numbers;)");
  const auto expect_two_rounds = [&](int first_rowid) {
    // Enough rows to include entries that interior pages hold.
    for (int rowid = first_rowid; rowid < first_rowid + 100; ++rowid) {
      const ReplayResult result =
          database.Replay({{fmt::format("DELETE FROM users WHERE id = {}", rowid)}});
      ASSERT_EQ(result.round_count, 2) << rowid << ": " << result;
      ASSERT_LE(result.requested_page_count, 9U) << rowid << ": " << result;
    }
  };
  expect_two_rounds(5000);
  database.Commit("UPDATE users SET city = 'city 7' || id WHERE id BETWEEN 5000 AND 5030");
  expect_two_rounds(5000);
}

// Four of these rows fill a page, so a quarter of the pages are interior ones.
ReplayResult ReplayWideRowLookups(int row_count) {
  TestDatabase database(fmt::format(R"(
    PRAGMA page_size = 4096;
    CREATE TABLE files(name TEXT PRIMARY KEY, body TEXT) WITHOUT ROWID;
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {})
    INSERT INTO files SELECT printf('%08d', n * n % 1000003), printf('%.*c', 980, 'x') FROM series;)",
                                    row_count));
  return database.Replay({{R"(
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 40)
    SELECT body FROM series CROSS JOIN files ON name = printf('%08d', n * n * 9409 % 1000003))"}});
}

TEST(WithoutRowidTest, InteriorPagesWithWholeRowsAreEmbedded) {
  const ReplayResult result = ReplayWideRowLookups(35'000);
  EXPECT_EQ(result.round_count, 2) << result;
}

TEST(WithoutRowidTest, InteriorLevelThatIsNotEmbeddedCostsOneRound) {
  const ReplayResult result = ReplayWideRowLookups(90'000);
  EXPECT_EQ(result.round_count, 3) << result;
}

TEST(WithoutRowidTest, LookupByATruncatedKeyIsNotTakenForAFilter) {
  TestDatabase database(std::string(kNumbersSql) + R"(
    CREATE TABLE files(name TEXT PRIMARY KEY, size INTEGER, body TEXT) WITHOUT ROWID;
    CREATE INDEX files_size ON files(size);
    INSERT INTO files SELECT printf('%05d-abcdef-abcdef', n * 7919 % 12007), n, printf('%060d', n)
      FROM numbers;)");
  const ReplayResult result =
      database.Replay({{"SELECT body FROM files WHERE size > 500 ORDER BY size LIMIT 20"}}, {});
  EXPECT_EQ(result.round_count, 2) << result;
  EXPECT_GE(result.GetPrecision(), 0.8) << result;
}

// SQLite tests whether the third and later tables of a join are empty before it reads any row.
TEST(JoinTest, PredictsRootLeavesOfTablesThatNoRowReaches) {
  // The pages do not compress, so they exceed the budget for embedded trees.
  constexpr int kTableCount = 60;
  std::string sql = R"(
    CREATE TABLE owners(id INTEGER PRIMARY KEY, memo);
    CREATE TABLE links(id INTEGER PRIMARY KEY, owner_id REFERENCES owners, item_id);
    CREATE INDEX links_owner ON links(owner_id);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 2000)
    INSERT INTO owners SELECT n, printf('%0200d', n) FROM series;)";
  for (int index = 0; index < kTableCount; ++index) {
    sql += fmt::format(
        "CREATE TABLE items{0}(id INTEGER PRIMARY KEY, body);"
        "INSERT INTO items{0} VALUES (1, randomblob(3900));",
        index);
  }
  TestDatabase database(sql + "INSERT INTO links VALUES (1, 1, 1)");
  for (int index = 0; index < kTableCount; ++index) {
    const ReplayResult result = database.Replay(
        {{fmt::format("SELECT o.memo, i.body FROM owners o CROSS JOIN links l ON l.owner_id = o.id "
                      "CROSS JOIN items{} i ON i.id = l.item_id WHERE o.id = 1000",
                      index)}});
    EXPECT_EQ(result.round_count, 2) << "index=" << index << ": " << result;
  }
}

TEST(TriggerTest, RepeatedCallsDoNotShiftTheLaterOnes) {
  // Each UNIQUE constraint of the REPLACE calls the cascade, before the INSERT trigger runs.
  TestDatabase database(std::string(kNumbersSql) + R"(
    CREATE TABLE items(id INTEGER PRIMARY KEY, code INTEGER UNIQUE, owner_id INTEGER, memo TEXT);
    CREATE TABLE parts(id INTEGER PRIMARY KEY REFERENCES items ON DELETE CASCADE, memo TEXT);
    CREATE TABLE owners(id INTEGER PRIMARY KEY, memo TEXT);
    INSERT INTO items SELECT n, n, n, printf('%050d', n) FROM numbers;
    INSERT INTO parts SELECT n, printf('%050d', n) FROM numbers;
    INSERT INTO owners SELECT n, printf('%050d', n) FROM numbers;
    CREATE TRIGGER item_added AFTER INSERT ON items BEGIN
      UPDATE owners SET memo = upper(memo) WHERE id = new.owner_id;
    END;)");
  const ReplayResult result =
      database.Replay({{"REPLACE INTO items VALUES (100, 9000, 5000, 'new')"}});
  EXPECT_EQ(result.round_count, 2) << result;
  EXPECT_THAT(result.reasons, testing::ElementsAre(testing::HasSubstr("owners")));
}

}  // namespace
}  // namespace coldpage
