// No connection acts on the page count or the schema of another version.

#include "db/lifecycle/deletion.h"
#include "tests/support/vfs_fixture.h"
#include "vfs/connection.h"

namespace coldpage {
namespace {

constexpr const char* kRolledBackSavepointSql =
    "SAVEPOINT s; PRAGMA user_version=2; ROLLBACK TO s;"
    "CREATE TABLE u(x); CREATE TABLE v(x); RELEASE s";
constexpr const char* kListTablesSql = "SELECT name FROM sqlite_schema";

class ConnectionStateTest : public VfsTest {
 protected:
  void RecreateDatabase() {
    ASSERT_OK(DeleteDatabase(*engine_, kName, {.is_forced = true}));
    ASSERT_OK(CreateDatabase(*engine_, kName));
  }
};

TEST_F(ConnectionStateTest, RollbackToFirstSavepointKeepsDatabaseAtEveryPageSize) {
  for (const int page_size : {512, 4096, 65536}) {
    ImportSql(fmt::format("PRAGMA page_size={}; {}", page_size, kCreateSql));
    const auto connection = GetValueOrThrow(Connection::Open(*engine_, kName));
    RunSql(connection->GetHandle(), kRolledBackSavepointSql);
    EXPECT_EQ(QueryCold(kListTablesSql), "t u v");
  }
}

TEST_F(ConnectionStateTest, RollbackToFirstSavepointKeepsDatabaseAfterRefusedFirstCommit) {
  const SqliteHandle connection = Open();
  RunSql(connection.get(), "BEGIN; CREATE TABLE refused(x)");
  RunSql(Open(CreateEngine()).get(), kCreateSql);
  EXPECT_EQ(TrySql(connection.get(), "COMMIT"), SQLITE_BUSY);
  RunSql(connection.get(), std::string("ROLLBACK;") + kRolledBackSavepointSql);
  EXPECT_EQ(QueryCold(kListTablesSql), "t u v");
}

TEST_F(ConnectionStateTest, RecreatedDatabaseStartsEmpty) {
  const SqliteHandle connection = Open();
  RunSql(connection.get(), std::string("PRAGMA page_size=512; PRAGMA auto_vacuum=2;") + kCreateSql);
  RecreateDatabase();
  RunSql(connection.get(), kRolledBackSavepointSql);
  EXPECT_EQ(QueryCold(std::string(kListTablesSql) + "; PRAGMA auto_vacuum; PRAGMA schema_version"),
            "u v 2 2");

  RecreateDatabase();
  RunSql(connection.get(),
         fmt::format("PRAGMA cache_size=3; BEGIN; {} {} ROLLBACK", kCreateSql, MakeInsertSql(50)));
  EXPECT_EQ(QueryCold("PRAGMA page_count"), "0");
}

TEST_F(ConnectionStateTest, StatementOfEmptyDatabaseDoesNotReviveDeletedSchema) {
  const SqliteHandle connection = Open();
  const StatementHandle statement = PrepareSql(connection.get(), kCreateSql);
  ASSERT_EQ(sqlite3_step(statement.get()), SQLITE_DONE);
  RunSql(connection.get(), "DROP TABLE t; CREATE TABLE deleted(x)");
  RecreateDatabase();
  RunSql(connection.get(), "PRAGMA user_version; BEGIN IMMEDIATE");
  ASSERT_EQ(sqlite3_step(statement.get()), SQLITE_DONE);
  EXPECT_EQ(TrySql(connection.get(), "INSERT INTO deleted VALUES (1)"), SQLITE_ERROR);
}

TEST_F(ConnectionStateTest, SchemaChangeWithEqualCookieReachesOtherConnections) {
  const SqliteHandle writer = Open();
  const SqliteHandle reader = Open();
  // The column name is on an overflow page.
  RunSql(writer.get(),
         fmt::format("CREATE TABLE t({:9000} a, b); INSERT INTO t VALUES (1, 2)", ""));
  EXPECT_EQ(RunSql(reader.get(), "SELECT a FROM t"), "1");
  RunSql(writer.get(),
         "PRAGMA writable_schema=ON; UPDATE sqlite_schema SET sql = replace(sql, 'a, b', 'b, a');"
         "PRAGMA writable_schema=RESET");
  EXPECT_EQ(RunSql(reader.get(), "SELECT a FROM t"), "2");
  RunSql(writer.get(), "BEGIN; ALTER TABLE t ADD c DEFAULT 3; PRAGMA schema_version=1; COMMIT");
  EXPECT_EQ(RunSql(reader.get(), "SELECT * FROM t"), "1 2 3");
  RunSql(writer.get(), "DELETE FROM t");
  EXPECT_EQ(QueryCold("PRAGMA schema_version"), "3");
}

TEST_F(ConnectionStateTest, SchemaIsRefreshedWithoutStartingDeferredTransaction) {
  ImportSql(kCreateSql);
  const auto connection = GetValueOrThrow(Connection::Open(*engine_, kName));
  sqlite3* const handle = connection->GetHandle();
  ASSERT_OK(connection->BeginRequest({}));
  RunSql(handle, "SELECT * FROM t; SAVEPOINT s");
  ASSERT_OK(connection->EndRequest());
  RunSql(Open().get(), "ALTER TABLE t ADD third");
  ASSERT_OK(connection->BeginRequest({}));
  EXPECT_EQ(connection->RefreshSchema(), SQLITE_OK);
  EXPECT_EQ(sqlite3_txn_state(handle, nullptr), SQLITE_TXN_NONE);
  EXPECT_EQ(TrySql(handle, "INSERT INTO t VALUES (1, 2, 3); RELEASE s"), SQLITE_OK);
  ASSERT_OK(connection->EndRequest());
}

TEST_F(ConnectionStateTest, FailedRtreeWriteLeavesNoStaleTransaction) {
  const SqliteHandle connection = Open();
  RunSql(connection.get(), std::string(kCreateSql) +
                               "CREATE VIRTUAL TABLE boxes USING rtree(id, min_x, max_x);"
                               "INSERT INTO boxes VALUES (1, 0, 1)");
  const StatementHandle query = PrepareSql(connection.get(), "SELECT count(*) FROM t");
  int row_count = 0;
  for (const std::string prefix : {"INSERT", "BEGIN; INSERT OR ROLLBACK"}) {
    EXPECT_EQ(TrySql(connection.get(), prefix + " INTO boxes VALUES (2, 0, 1), (1, 0, 1)"),
              SQLITE_CONSTRAINT);
    RunSql(Open().get(), MakeInsertSql(1));
    ASSERT_EQ(sqlite3_step(query.get()), SQLITE_ROW);
    EXPECT_EQ(sqlite3_column_int(query.get(), 0), ++row_count);
    sqlite3_reset(query.get());
  }
  EXPECT_EQ(TrySql(connection.get(), "INSERT INTO boxes VALUES (2, 0, 1), (1, 0, 1)"),
            SQLITE_CONSTRAINT);
  RunSql(Open().get(), MakeInsertSql(1));
  EXPECT_EQ(TrySql(connection.get(), "BEGIN; SELECT count(*) FROM t"), SQLITE_IOERR_READ);
  EXPECT_EQ(RunSql(connection.get(), "BEGIN; SELECT count(*) FROM t"), "3");
}

}  // namespace
}  // namespace coldpage
