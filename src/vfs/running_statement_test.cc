#include "vfs/running_statement.h"

#include "tests/support/vfs_fixture.h"

namespace coldpage {
namespace {

using RunningStatementTest = VfsTest;

TEST_F(RunningStatementTest, RecoversBoundValues) {
  const SqliteHandle connection = Open(":memory:");
  const std::string sql = "SELECT '?', ?, /* :x */ :name, ?5-?, :name, @blob, $real, ?1 -- ?";
  const StatementHandle statement = PrepareSql(connection.get(), sql);
  sqlite3_bind_int64(statement.get(), 1, INT64_MIN);
  sqlite3_bind_text(statement.get(), 2, "it's ? :name", -1, SQLITE_STATIC);
  sqlite3_bind_double(statement.get(), 5, 42);
  sqlite3_bind_blob(statement.get(), 7, "\0\xff", 2, SQLITE_STATIC);
  sqlite3_bind_double(statement.get(), 8, -1.5e300);

  const BoundStatement bound = GetBoundStatement(statement.get());
  EXPECT_EQ(bound.sql, sql);
  const std::vector<SqlValue> expected = {
      INT64_MIN, "it's ? :name", {}, {}, 42.0, {}, Blob{std::string("\0\xff", 2)}, -1.5e300};
  EXPECT_EQ(bound.arguments, expected);
}

TEST_F(RunningStatementTest, SkipsPausedStatements) {
  const SqliteHandle connection = Open(":memory:");
  const auto return_running_sql = [](sqlite3_context* context, int, sqlite3_value**) {
    sqlite3_stmt* running = FindRunningStatement(sqlite3_context_db_handle(context));
    sqlite3_result_text(context, sqlite3_sql(running), -1, SQLITE_TRANSIENT);
  };
  sqlite3_create_function(connection.get(), "running_sql", 0, SQLITE_UTF8, nullptr,
                          return_running_sql, nullptr, nullptr);
  const StatementHandle running = PrepareSql(connection.get(), "SELECT running_sql()");
  const StatementHandle paused = PrepareSql(connection.get(), "VALUES (1), (2)");
  ASSERT_EQ(sqlite3_step(paused.get()), SQLITE_ROW);
  EXPECT_EQ(FindRunningStatement(connection.get()), nullptr);
  ASSERT_EQ(sqlite3_step(running.get()), SQLITE_ROW);
  EXPECT_STREQ(reinterpret_cast<const char*>(sqlite3_column_text(running.get(), 0)),
               "SELECT running_sql()");
}

TEST_F(RunningStatementTest, PlansTheOuterStatementInEachStepOfAModule) {
  const SqliteHandle connection = Open(":memory:");
  const auto return_planned_sql = [](sqlite3_context* context, int, sqlite3_value**) {
    sqlite3_stmt* planned = FindStatementToPlan(sqlite3_context_db_handle(context));
    sqlite3_result_text(context, sqlite3_sql(planned), -1, SQLITE_TRANSIENT);
  };
  sqlite3_create_function(connection.get(), "planned_sql", 0, SQLITE_UTF8, nullptr,
                          return_planned_sql, nullptr, nullptr);
  ASSERT_EQ(
      sqlite3_exec(
          connection.get(),
          "CREATE VIEW source AS SELECT column1 AS id, planned_sql() AS body FROM (VALUES (1), "
          "(2));"
          "CREATE VIRTUAL TABLE search USING fts5(body, content = source, content_rowid = id);"
          "INSERT INTO search(rowid, body) VALUES (1, 'word'), (2, 'word')",
          nullptr, nullptr, nullptr),
      SQLITE_OK);
  constexpr char kSearchSql[] = "SELECT body FROM search('word')";
  const StatementHandle statement = PrepareSql(connection.get(), kSearchSql);
  for (int row_index = 0; row_index < 2; ++row_index) {
    ASSERT_EQ(sqlite3_step(statement.get()), SQLITE_ROW);
    EXPECT_STREQ(reinterpret_cast<const char*>(sqlite3_column_text(statement.get(), 0)),
                 kSearchSql);
  }
}

TEST_F(RunningStatementTest, KeepsBoundValuesForTheMissesOfAModule) {
  ImportSql(
      "CREATE VIRTUAL TABLE search USING fts5(word, body UNINDEXED);"
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 6000) "
      "INSERT INTO search SELECT printf('w%d u%d', i / 200, i * i), randomblob(500) FROM n");
  EngineOptions options;
  options.fetch.fixed_cost_inputs = CostInputs{.spare_fraction = 1e-4};  // Nothing is speculated.
  const SqliteHandle connection = Open(CreateEngine(options));
  const StatementHandle statement =
      PrepareSql(connection.get(), "SELECT count(body) FROM search(?)");
  sqlite3_bind_text(statement.get(), 1, "w17", -1, SQLITE_STATIC);
  const size_t earlier_request_count = store_->GetRequestLog().size();
  ASSERT_EQ(sqlite3_step(statement.get()), SQLITE_ROW);
  EXPECT_EQ(sqlite3_column_int(statement.get(), 0), 200);
  // The manifest, the doclist and the adjacent rows.
  EXPECT_LE(store_->GetRequestLog().size() - earlier_request_count, 3U);
}

}  // namespace
}  // namespace coldpage
