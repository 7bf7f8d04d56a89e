// Which sections a statement uses, and what they make exact.

#include <gmock/gmock.h>

#include "prefetch/analysis/data_flow.h"
#include "prefetch/bytecode/planner_connection.h"
#include "prefetch/interpreter/plan_state.h"
#include "tests/prefetch/shop_database.h"

namespace coldpage {
namespace {

constexpr char kDocumentsSql[] = R"(PRAGMA page_size = 1024;
    CREATE TABLE authors(code TEXT PRIMARY KEY, biography);
    CREATE TABLE documents(id INTEGER PRIMARY KEY, shelf, label, attributes, body,
                           writer AS (attributes ->> '$.credits.writer'));
    CREATE INDEX documents_shelf ON documents(shelf);
    CREATE TEMP TABLE numbers AS WITH RECURSIVE series(n) AS
      (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 1500) SELECT n FROM series;
    INSERT INTO authors SELECT printf('%08x-author', n * 2654435761 % 4294967291), zeroblob(200)
      FROM numbers;
    INSERT INTO documents SELECT n, n % 3, 'label ' || (n % 500),
        json_object('title', printf('%90d', n), 'credits', json_object('writer', code)),
        zeroblob(2100)
      FROM numbers JOIN authors ON authors.rowid = 1 + n * 37 % 1499)";

void ExpectExactPlan(TestDatabase& database, const std::string& sql) {
  const ReplayResult result = database.Replay({{sql}});
  EXPECT_EQ(result.round_count, 2) << sql << ": " << result;
  EXPECT_GE(result.GetPrecision(), 0.9) << sql << ": " << result;
}

TEST(SectionUseTest, JoinFollowsKeyInJsonObject) {
  TestDatabase database(kDocumentsSql);
  database.Commit(
      "INSERT INTO documents SELECT id + 1500, 0, '', attributes, '' FROM documents LIMIT 3");
  database.GetPacked().Rewrite(RewriteKind::kFlush);
  for (const char* key : {"writer", "json_extract(attributes, '$.credits.writer')"}) {
    ExpectExactPlan(
        database,
        fmt::format(
            "SELECT biography FROM documents CROSS JOIN authors ON code = {} WHERE id > 1490",
            key));
  }
}

TEST(SectionUseTest, ObservedFilterAvoidsTheOverflowPagesOfOtherRows) {
  TestDatabase database(kDocumentsSql);
  const std::string sql = "SELECT body FROM documents WHERE label = 'label 7'";
  const std::string indexed_sql = sql + " AND shelf = 1";
  const JoinColumn label{.table_name = "documents", .column = 2, .is_filter = true};
  EXPECT_THAT(database.Replay({{indexed_sql}}).join_columns, testing::ElementsAre(label));
  database.GetPacked().SetObservedJoinColumns({label});
  database.GetPacked().Rewrite(RewriteKind::kCompaction);
  ExpectExactPlan(database, sql);
  ExpectExactPlan(database, indexed_sql);
}

TEST(SectionUseTest, KeyOfASmallTreeIsWeakerThanThatOfALargeOne) {
  TestDatabase database(R"(
    CREATE TABLE users(id INTEGER PRIMARY KEY, name BLOB);
    CREATE TABLE posts(id INTEGER PRIMARY KEY, user_id REFERENCES users, reply_id REFERENCES posts, body);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 9000)
    INSERT INTO posts SELECT n, n % 900 + 1, n / 2 + 1, zeroblob(100) FROM series;
    INSERT INTO users SELECT id, randomblob(100) FROM posts LIMIT 900;)");
  PlannerConnection connection;
  ASSERT_TRUE(connection.Attach(database.GetPacked().GetSnapshot(), {}));
  PlanState state(connection.GetSnapshot(), connection.GetHeader(), {});
  const BoundStatement statement{
      "SELECT u.name, r.body FROM posts p JOIN users u ON u.id = p.user_id "
      "JOIN posts r ON r.id = p.reply_id WHERE p.id = 7"};
  CompileBudget budget;
  std::map<TreeColumn, ColumnRole> uses;
  AnalyzeDataFlow(connection.ExplainStatement(statement, budget).at(0), state.reader, uses);
  const PageNumber root_page = connection.FindSchemaEntry("posts")->root_page;
  EXPECT_EQ(uses.at({root_page, 1}), ColumnRole::kSmallSeekKey);
  EXPECT_EQ(uses.at({root_page, 2}), ColumnRole::kSeekKey);
}

TEST(SectionUseTest, ConstraintChecksNeedNoSection) {
  TestDatabase database(kDocumentsSql);
  const ReplayResult result =
      database.Replay({{"INSERT INTO authors VALUES ('8', (SELECT 1 LIMIT 1))"}});
  EXPECT_EQ(result.round_count, 2) << result;
  EXPECT_THAT(result.sections, testing::IsEmpty());
}

}  // namespace
}  // namespace coldpage
