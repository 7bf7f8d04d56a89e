#include <gmock/gmock.h>

#include "coldpage/store.h"
#include "tests/support/test_files.h"

namespace coldpage {
namespace {

using testing::HasSubstr;

int64_t QueryInteger(sqlite3* connection, const char* sql) {
  sqlite3_stmt* statement = nullptr;
  EXPECT_EQ(sqlite3_prepare_v2(connection, sql, -1, &statement, nullptr), SQLITE_OK);
  EXPECT_EQ(sqlite3_step(statement), SQLITE_ROW);
  const int64_t value = sqlite3_column_int64(statement, 0);
  sqlite3_finalize(statement);
  return value;
}

TEST(PublicApiTest, ImportsWritesForksAndExports) {
  const TemporaryDirectory directory;
  const Store store("file://" + directory.GetPath("store&name=x"));
  RunSqlOnFile(directory.GetPath("in.db"), "CREATE TABLE t(x); INSERT INTO t VALUES (1)");
  ASSERT_TRUE(store.ImportDatabase(directory.GetPath("in.db"), "tenant").ok());

  ConnectionHandle connection;
  ASSERT_TRUE(store.OpenDatabase("tenant", connection).ok());
  ASSERT_EQ(sqlite3_exec(connection.get(), "INSERT INTO t VALUES (2)", nullptr, nullptr, nullptr),
            SQLITE_OK);
  ASSERT_TRUE(store.ForkDatabase("tenant", "copy").ok());
  ASSERT_TRUE(store.ExportDatabase("copy", directory.GetPath("out.db")).ok());

  sqlite3* exported = nullptr;
  ASSERT_EQ(sqlite3_open(directory.GetPath("out.db").c_str(), &exported), SQLITE_OK);
  EXPECT_EQ(QueryInteger(ConnectionHandle(exported).get(), "SELECT sum(x) FROM t"), 3);
}

TEST(PublicApiTest, ImportsWithFullTextChoices) {
  const TemporaryDirectory directory;
  const Store store("file://" + directory.GetPath("store"));
  const std::string path = directory.GetPath("in.db");
  RunSqlOnFile(path, R"(CREATE TABLE t AS SELECT 'word' AS x;
      CREATE VIRTUAL TABLE f USING fts4(x, content=t);
      CREATE VIRTUAL TABLE g USING fts4(x, content=t))");
  EXPECT_THAT(
      store.ImportDatabaseWithOptions(path, "tenant", {.keep_full_text = {"g", "t"}}).message,
      HasSubstr("no full-text table \"t\""));
  const Store::ImportOptions options{.rebuild_full_text = {"f"}, .keep_full_text = {"g"}};
  ASSERT_TRUE(store.ImportDatabaseWithOptions(path, "tenant", options).ok());

  ConnectionHandle connection;
  ASSERT_TRUE(store.OpenDatabase("tenant", connection).ok());
  EXPECT_EQ(QueryInteger(connection.get(), "SELECT count(*) FROM f WHERE f MATCH 'word'"), 1);
  EXPECT_EQ(QueryInteger(connection.get(), "SELECT count(*) FROM g WHERE g MATCH 'word'"), 0);
}

TEST(PublicApiTest, ReportsCauses) {
  const TemporaryDirectory directory;
  const Store store("file://" + directory.GetPath("store"));
  ConnectionHandle connection;
  const Outcome missing = store.OpenDatabase("missing", connection, SQLITE_OPEN_READWRITE);
  EXPECT_EQ(missing.result_code, SQLITE_CANTOPEN);
  EXPECT_THAT(missing.message, HasSubstr("NO_SUCH_DATABASE"));
  EXPECT_EQ(connection, nullptr);

  EXPECT_THAT(store.OpenDatabase("a?mode=memory", connection).message,
              HasSubstr("INVALID_ARGUMENT"));
  ASSERT_TRUE(store.CreateDatabase("tenant").ok());
  EXPECT_THAT(store.CreateDatabase("tenant").message, HasSubstr("ALREADY_EXISTS"));
  EXPECT_TRUE(store.DeleteDatabase("tenant").ok());
  EXPECT_TRUE(store.UndeleteDatabase("tenant").ok());
  EXPECT_TRUE(store.DeleteDatabase("tenant", COLDPAGE_PURGE).ok());
  EXPECT_FALSE(store.UndeleteDatabase("tenant").ok());
}

}  // namespace
}  // namespace coldpage
