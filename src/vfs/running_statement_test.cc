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

}  // namespace
}  // namespace coldpage
