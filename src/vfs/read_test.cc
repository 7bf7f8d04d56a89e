#include <thread>

#include "tests/support/vfs_fixture.h"

namespace coldpage {
namespace {

using ReadTest = VfsTest;

constexpr const char* kIncompressibleSql =
    "CREATE TABLE t(id INTEGER PRIMARY KEY, body);"
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3000) "
    "INSERT INTO t(body) SELECT randomblob(1000) FROM n;";

int GetCacheMissCount(sqlite3* connection) {
  int count = 0;
  int unused = 0;
  sqlite3_db_status(connection, SQLITE_DBSTATUS_CACHE_MISS, &count, &unused, /*resetFlg=*/1);
  return count;
}

TEST_F(ReadTest, OwnCommitKeepsPageCache) {
  const SqliteHandle connection = Open();
  RunSql(connection.get(), kCreateSql + MakeInsertSql(100) + "DELETE FROM t WHERE id = 1");
  GetCacheMissCount(connection.get());
  EXPECT_EQ(RunSql(connection.get(), "SELECT count(body) FROM t"), "99");
  EXPECT_EQ(GetCacheMissCount(connection.get()), 0);
}

TEST_F(ReadTest, OtherVersionWithEqualChangeCounterIsRead) {
  ImportSql("CREATE TABLE t(x); INSERT INTO t VALUES ('old')");
  const SqliteHandle connection = Open();
  EXPECT_EQ(RunSql(connection.get(), "SELECT x FROM t"), "old");
  ImportSql("CREATE TABLE t(x); INSERT INTO t VALUES ('new')");
  EXPECT_EQ(RunSql(connection.get(), "SELECT x FROM t"), "new");
}

TEST_F(ReadTest, RecreatedDatabaseWithEqualSchemaCookieIsParsedAgain) {
  const std::string rows_sql = "INSERT INTO a VALUES ('a'); INSERT INTO b VALUES ('b')";
  const SqliteHandle connection = Open();
  RunSql(connection.get(), "CREATE TABLE a(x); CREATE TABLE b(x);" + rows_sql);
  const StatementHandle statement = PrepareSql(connection.get(), "SELECT x = 'a' FROM a");

  ASSERT_OK(DeleteDatabase(CreateEngine(), kName));
  RunSql(Open(CreateEngine()).get(), "CREATE TABLE b(x); CREATE TABLE a(x);" + rows_sql);
  ASSERT_EQ(sqlite3_step(statement.get()), SQLITE_ROW);
  EXPECT_EQ(sqlite3_column_int(statement.get(), 0), 1);
}

TEST_F(ReadTest, InitializingRecreatedDatabaseDoesNotKeepOldSchema) {
  ImportSql("CREATE TABLE old(x)");
  const SqliteHandle connection = Open();
  RunSql(connection.get(), "SELECT x FROM old");
  ASSERT_OK(DeleteDatabase(*engine_, kName));
  ASSERT_OK(CreateDatabase(*engine_, kName));
  // This writes page 1 without verifying the schema.
  RunSql(connection.get(), "PRAGMA user_version=1");

  RunSql(Open().get(), "CREATE TABLE new(x); INSERT INTO new VALUES ('new')");
  EXPECT_EQ(TrySql(connection.get(), "SELECT x FROM old"), SQLITE_ERROR);
  EXPECT_EQ(RunSql(connection.get(), "SELECT x FROM new"), "new");
}

TEST_F(ReadTest, RestoreThenOtherSchemaChangeIsParsedAgain) {
  const SqliteHandle connection = Open();
  RunSql(connection.get(), kCreateSql);
  ASSERT_OK(CreateSnapshotLabel(*engine_, kName, "start"));
  const std::string rows_sql = "INSERT INTO a VALUES ('a'); INSERT INTO b VALUES ('b')";
  RunSql(connection.get(), "CREATE TABLE a(x); CREATE TABLE b(x);" + rows_sql);

  ASSERT_OK(RestoreDatabase(*engine_, kName, "start"));
  RunSql(Open().get(), "CREATE TABLE b(x); CREATE TABLE a(x);" + rows_sql);
  EXPECT_EQ(RunSql(connection.get(), "SELECT x FROM a"), "a");
}

TEST_F(ReadTest, PausedScanStaysOnItsVersion) {
  ImportSql(kIncompressibleSql);
  const SqliteHandle reader = Open();
  RunSql(reader.get(), "PRAGMA cache_size=3");
  const StatementHandle scan = PrepareSql(reader.get(), "SELECT length(body) FROM t");
  ASSERT_EQ(sqlite3_step(scan.get()), SQLITE_ROW);

  RunSql(Open().get(), "UPDATE t SET body = 'new';" + MakeInsertSql(4000));
  engine_->GetCache().Clear();
  int row_count = 1;
  while (sqlite3_step(scan.get()) == SQLITE_ROW) {
    row_count += sqlite3_column_int(scan.get(), 0) == 1000 ? 1 : 0;
  }
  EXPECT_EQ(sqlite3_reset(scan.get()), SQLITE_OK);
  EXPECT_EQ(row_count, 3000);
}

TEST_F(ReadTest, LateManifestReplyDoesNotMoveVersionBack) {
  const SqliteHandle writer = Open();
  const SqliteHandle reader = Open();
  RunSql(writer.get(), kCreateSql + MakeInsertSql(1));
  RunSql(reader.get(), "SELECT count(*) FROM t");
  RunSql(writer.get(), "BEGIN;" + MakeInsertSql(20));
  store_->SetFaultHook([](const StoreRequest& request) {
    const bool is_match =
        request.method == StoreMethod::kGet && request.key == GetManifestKey(kName);
    return is_match ? StoreFault::HoldReply() : StoreFault();
  });
  std::jthread read([&] { EXPECT_EQ(TrySql(reader.get(), "SELECT count(*) FROM t"), SQLITE_OK); });
  ASSERT_TRUE(store_->WaitForHeldRequests(1));
  store_->SetFaultHook(nullptr);
  RunSql(writer.get(), "COMMIT");
  store_->ReleaseHeldRequests();
  read.join();
  RunSql(writer.get(), MakeInsertSql(20));
  EXPECT_EQ(RunSql(reader.get(), "SELECT count(*) FROM t"), "41");
  EXPECT_EQ(QueryCold("SELECT count(*) FROM t"), "41");
}

TEST_F(ReadTest, MissingObjectIsAnIoErrorAndNeverZeros) {
  ImportSql(kIncompressibleSql);
  const SqliteHandle connection = Open(CreateEngine({.cache = {.hydrates = false}}));
  for (const std::string& key : store_->ListKeys(GetDatabasePrefix(kName) + "objects/")) {
    store_->DeleteObject(key);
  }
  EXPECT_EQ(TrySql(connection.get(), "SELECT sum(length(body)) FROM t"), SQLITE_IOERR_DATA);
  EXPECT_STATUS(GetLastError(), kCorrupt);
}

TEST_F(ReadTest, FailedValidationIsAnError) {
  const SqliteHandle connection = Open();
  RunSql(connection.get(), kCreateSql);
  store_->SetFaultHook(
      [](const StoreRequest&) { return StoreFault::Fail(StatusCode::kPermissionDenied); });
  EXPECT_EQ(TrySql(connection.get(), "SELECT * FROM t"), SQLITE_IOERR_RDLOCK);
  store_->SetFaultHook(nullptr);
}

TEST_F(ReadTest, StatisticsAreLoadedWithoutAManifestRead) {
  ImportSql(kCreateSql + MakeInsertSql(10) + "ANALYZE");
  const SqliteHandle connection = Open(CreateEngine());
  store_->ResetCounters();
  const StatementHandle statement = PrepareSql(connection.get(), "SELECT count(*) FROM t");
  EXPECT_EQ(CountManifestRequests(StoreMethod::kGet), 0);
  RunSql(Open(CreateEngine()).get(), MakeInsertSql(5) + "CREATE INDEX t_body ON t(body); ANALYZE");
  ASSERT_EQ(sqlite3_step(statement.get()), SQLITE_ROW);
  EXPECT_EQ(sqlite3_column_int(statement.get(), 0), 15);
}

TEST_F(ReadTest, SchemaLoadIsNotTheFirstTransactionOfHydration) {
  ImportSql(std::string(kIncompressibleSql) + "ANALYZE");
  for (const bool reads_opening_version : {true, false}) {
    // A round is worth less than a tenth of the database, so a wake hydrates nothing.
    Engine& engine =
        CreateEngine({.fetch = {.fixed_cost_inputs = CostInputs{.connection_bytes_per_second = 1e6,
                                                                .node_bytes_per_second = 1.2e6}}});
    const SqliteHandle connection = Open(engine);
    // This pragma discards the opening version when it is prepared.
    if (!reads_opening_version) PrepareSql(connection.get(), "PRAGMA index_list(t)");
    store_->ResetCounters();
    EXPECT_EQ(RunSql(connection.get(), "SELECT length(body) FROM t WHERE id = 1234"), "1000");
    EXPECT_LT(store_->GetCounters().get_bytes, 64 * kKiB) << reads_opening_version;
  }
}

TEST_F(ReadTest, FirstStatementFetchesLeavesWhileItValidates) {
  ImportSql(std::string(kIncompressibleSql) + "CREATE VIEW v AS SELECT * FROM t");
  store_->ResetCounters();
  const SqliteHandle connection = Open(CreateEngine({.cache = {.hydrates = false}}));
  const auto ignore_trace = [](unsigned, void*, void*, void*) { return 0; };
  sqlite3_trace_v2(connection.get(), SQLITE_TRACE_STMT, ignore_trace, nullptr);
  const StatementHandle statement =
      PrepareSql(connection.get(), "SELECT length(alias.body) FROM v AS alias WHERE id = :id");
  EXPECT_EQ(CountManifestRequests(StoreMethod::kGet), 1);

  sqlite3_bind_int(statement.get(), 1, 1234);
  store_->SetFaultHook([](const StoreRequest&) { return StoreFault::HoldReply(); });
  std::jthread step([&] { EXPECT_EQ(sqlite3_step(statement.get()), SQLITE_ROW); });
  EXPECT_TRUE(store_->WaitForHeldRequests(2));
  store_->SetFaultHook(nullptr);
  store_->ResetCounters();
  store_->ReleaseHeldRequests();
  step.join();
  EXPECT_EQ(store_->GetCounters().request_count, 0);
}

}  // namespace
}  // namespace coldpage
