#include <thread>

#include "tests/support/vfs_fixture.h"

namespace coldpage {
namespace {

using testing::Combine;
using testing::HasSubstr;
using testing::Values;

class CommitTest : public VfsTest {
 protected:
  void SetUp() override { RunSql(connection_, kCreateSql + MakeInsertSql(50)); }

  SqliteHandle handle_ = Open();
  sqlite3* connection_ = handle_.get();
};

// synchronous, journal_mode, locking_mode, cache_size
using Modes = std::tuple<const char*, const char*, const char*, int>;

class CommitModeTest : public CommitTest, public testing::WithParamInterface<Modes> {
 protected:
  void SetUp() override {
    CommitTest::SetUp();
    const auto [synchronous, journal_mode, locking_mode, cache_size] = GetParam();
    RunSql(connection_,
           fmt::format("PRAGMA synchronous={}; PRAGMA cache_size={}", synchronous, cache_size));
    EXPECT_EQ(RunSql(connection_, fmt::format("PRAGMA locking_mode={}", locking_mode)),
              locking_mode);
    EXPECT_EQ(RunSql(connection_, fmt::format("PRAGMA journal_mode={}", journal_mode)),
              journal_mode);
  }
};

TEST_P(CommitModeTest, PublishesOnlyWhatIsCommitted) {
  const std::string count_sql = "SELECT count(*), sum(length(body) = 1000) FROM t";
  store_->ResetCounters();
  RunSql(connection_, "BEGIN; UPDATE t SET body = body || 'rolled back';" + MakeInsertSql(50) +
                          "ROLLBACK; BEGIN IMMEDIATE; COMMIT");
  EXPECT_EQ(CountManifestRequests(StoreMethod::kPut), 0);

  SetManifestWriteFault(StoreFault::Fail(StatusCode::kPermissionDenied));
  EXPECT_EQ(TrySql(connection_, "UPDATE t SET body = body || 'refused'"), SQLITE_IOERR_WRITE);
  store_->SetFaultHook(nullptr);
  EXPECT_EQ(RunSql(connection_, count_sql), "50 50");

  RunSql(Open().get(), MakeInsertSql(1));
  RunSql(connection_,
         "BEGIN;" + MakeInsertSql(1) +
             "SAVEPOINT s; UPDATE t SET body = body || 'undone'; ROLLBACK TO s; COMMIT");
  EXPECT_EQ(QueryCold(count_sql), "52 52");
}

TEST_P(CommitModeTest, ReplacedWriterIsBusyUntilItRollsBack) {
  const std::string select_sql = "SELECT body FROM t WHERE length(body) < 10";
  const StatementHandle cursor = PrepareSql(connection_, "SELECT id FROM t");
  ASSERT_EQ(sqlite3_step(cursor.get()), SQLITE_ROW);
  RunSql(connection_, "BEGIN; UPDATE t SET body = 'refused'");
  RunSql(Open(CreateEngine()).get(), "UPDATE t SET body = 'winner' WHERE id = 1");
  for (const char* sql : {"COMMIT", "COMMIT", "DELETE FROM t WHERE id = 9; COMMIT"}) {
    EXPECT_EQ(TrySql(connection_, sql), SQLITE_BUSY);
    EXPECT_STATUS(GetLastError(), kFenced);
  }
  RunSql(connection_, "ROLLBACK");
  EXPECT_EQ(RunSql(connection_, select_sql), "");
  EXPECT_EQ(TrySql(connection_, "DELETE FROM t"), SQLITE_BUSY_SNAPSHOT);

  sqlite3_reset(cursor.get());
  RunSql(connection_, "UPDATE t SET body = 'retried' WHERE id = 2");
  EXPECT_EQ(QueryCold(select_sql + "; SELECT count(*) FROM t"), "winner retried 50");
}

INSTANTIATE_TEST_SUITE_P(Modes, CommitModeTest,
                         Combine(Values("off", "full"),
                                 Values("delete", "truncate", "persist", "memory", "off", "wal"),
                                 Values("normal", "exclusive"), Values(3, 1000)));

TEST_F(CommitTest, ReplacedWriterWithTemporaryTableIsRolledBack) {
  RunSql(connection_, "BEGIN; CREATE TEMP TABLE u(x); UPDATE t SET body = 'refused'");
  RunSql(Open(CreateEngine()).get(), "UPDATE t SET body = 'winner' WHERE id = 1");
  EXPECT_EQ(TrySql(connection_, "COMMIT"), SQLITE_IOERR_LOCK);
  RunSql(connection_, "UPDATE t SET body = 'retried' WHERE id = 2");
  EXPECT_EQ(QueryCold("SELECT body FROM t WHERE length(body) < 10"), "winner retried");
}

TEST_F(CommitTest, TakeoverWithoutChangesReplacesWriter) {
  RunSql(connection_, "BEGIN; DELETE FROM t");
  ASSERT_OK(CompactDatabase(CreateEngine(), kName));
  EXPECT_EQ(TrySql(connection_, "COMMIT"), SQLITE_BUSY);
}

TEST_F(CommitTest, CompactionByPreviousOwnerRefusesNoCommit) {
  const SqliteHandle second = Open(CreateEngine());
  RunSql(second.get(), "BEGIN; UPDATE t SET body = 'saved' WHERE id = 1");
  ASSERT_OK(CompactDatabase(*engine_, kName));
  RunSql(second.get(), "COMMIT");
  EXPECT_EQ(QueryCold("SELECT body FROM t WHERE length(body) < 10"), "saved");
}

TEST_F(CommitTest, UnknownOutcomeHasItsOwnCode) {
  EngineOptions options;
  options.limits.commit_timeout = std::chrono::milliseconds(300);
  const SqliteHandle connection = Open(CreateEngine(options));
  RunSql(connection.get(), "DELETE FROM t WHERE id = 1; BEGIN; DELETE FROM t WHERE id = 2");
  SetManifestWriteFault(StoreFault::LoseReply());
  EXPECT_EQ(TrySql(connection.get(), "COMMIT"), SQLITE_IOERR_FSYNC);
  EXPECT_STATUS(GetLastError(), kCommitUnknown);
  store_->SetFaultHook(nullptr);
  EXPECT_EQ(RunSql(connection.get(), "SELECT count(*) FROM t"), "48");
}

TEST_F(CommitTest, FailedSchemaChangeLeavesConnectionCorrect) {
  SetManifestWriteFault(StoreFault::Fail(StatusCode::kPermissionDenied));
  EXPECT_EQ(TrySql(connection_, "CREATE TABLE refused(x)"), SQLITE_IOERR_WRITE);
  store_->SetFaultHook(nullptr);
  RunSql(Open().get(), "CREATE TABLE saved(x)");
  EXPECT_EQ(TrySql(connection_, "SELECT * FROM refused"), SQLITE_ERROR);
  RunSql(connection_, "INSERT INTO saved VALUES (1); CREATE TABLE later(x)");
  EXPECT_EQ(QueryCold("SELECT name FROM sqlite_schema"), "t saved later");
  EXPECT_EQ(QueryCold("PRAGMA schema_version"), "3");
}

TEST_F(CommitTest, ReturningReportsFailureAtLastStep) {
  SetManifestWriteFault(StoreFault::Fail(StatusCode::kPermissionDenied));
  const StatementHandle statement =
      PrepareSql(connection_, "DELETE FROM t WHERE id = 1 RETURNING id");
  EXPECT_EQ(sqlite3_step(statement.get()), SQLITE_ROW);
  EXPECT_EQ(sqlite3_step(statement.get()), SQLITE_IOERR);
  store_->SetFaultHook(nullptr);
  EXPECT_EQ(RunSql(connection_, "SELECT count(*) FROM t"), "50");
}

TEST_F(CommitTest, RollbackWithOpenCursorReleasesWriterLock) {
  const StatementHandle cursor = PrepareSql(connection_, "SELECT id FROM t");
  ASSERT_EQ(sqlite3_step(cursor.get()), SQLITE_ROW);
  RunSql(connection_, "PRAGMA cache_size=3; BEGIN; UPDATE t SET body = body || 'x'; ROLLBACK");
  RunSql(Open().get(), "BEGIN IMMEDIATE; ROLLBACK");
  RunSql(connection_, "DELETE FROM t WHERE id = 50");
  EXPECT_EQ(sqlite3_step(cursor.get()), SQLITE_ROW);
  EXPECT_EQ(QueryCold("SELECT count(*), max(length(body)) FROM t"), "49 1000");
}

TEST_F(CommitTest, StaleUpgradeFailsAndKeepsSnapshot) {
  RunSql(connection_, "BEGIN; SELECT count(*) FROM t");
  RunSql(Open().get(), "DELETE FROM t WHERE id > 10");
  EXPECT_EQ(TrySql(connection_, "DELETE FROM t"), SQLITE_BUSY_SNAPSHOT);
  EXPECT_EQ(RunSql(connection_, "SELECT count(*) FROM t"), "50");
  RunSql(connection_, "ROLLBACK; DELETE FROM t WHERE id = 1");
  EXPECT_EQ(QueryCold("SELECT count(*) FROM t"), "9");
}

TEST_F(CommitTest, SecondWriterIsBusy) {
  RunSql(connection_, "BEGIN IMMEDIATE");
  const SqliteHandle second = Open();
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_EQ(TrySql(second.get(), "BEGIN IMMEDIATE"), SQLITE_BUSY);
    EXPECT_THAT(GetLastError().message(), HasSubstr("for 0 ms"));
  }
  const SqliteHandle attaching = Open(":memory:");
  RunSql(attaching.get(), fmt::format("ATTACH '{}' AS a; PRAGMA busy_timeout=20", kUri));
  EXPECT_EQ(TrySql(attaching.get(), "DELETE FROM t"), SQLITE_BUSY);
}

TEST_F(CommitTest, WriteToOtherDatabaseAfterBusyTakesNoWriterLock) {
  const SqliteHandle second = Open();
  RunSql(connection_, "BEGIN IMMEDIATE");
  EXPECT_EQ(TrySql(second.get(), "DELETE FROM t"), SQLITE_BUSY);
  EXPECT_EQ(TrySql(second.get(), "CREATE TEMP TABLE copy AS SELECT * FROM t"), SQLITE_OK);

  EXPECT_EQ(TrySql(second.get(), "DELETE FROM t"), SQLITE_BUSY);
  RunSql(connection_, "COMMIT");
  RunSql(second.get(), "BEGIN; INSERT INTO copy SELECT * FROM t");
  EXPECT_EQ(TrySql(connection_, "DELETE FROM t"), SQLITE_OK);
}

TEST_F(CommitTest, BackgroundWorkNeitherBlocksCloseNorMakesWriterBusy) {
  for (int count = 0; count < 20; ++count) {
    const SqliteHandle closed = Open();
    RunSql(connection_, "INSERT INTO t(body) VALUES (randomblob(40000))");
    RunSql(closed.get(), "INSERT INTO t(body) VALUES (randomblob(40000))");
    RunSql(connection_, count < 19 ? "BEGIN IMMEDIATE; COMMIT" : "BEGIN IMMEDIATE");
  }
  EXPECT_EQ(RunSql(connection_, "COMMIT; SELECT count(*) FROM t"), "90");
}

TEST_F(CommitTest, ConcurrentWritersLoseNoIncrement) {
  constexpr int kThreadCount = 4;
  constexpr int kIncrementCount = 25;
  RunSql(connection_, "UPDATE t SET body = 0 WHERE id = 1");
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (int index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([connection = Open()] {
      sqlite3_busy_timeout(connection.get(), 60'000);
      for (int count = 0; count < kIncrementCount; ++count) {
        EXPECT_EQ(TrySql(connection.get(), "UPDATE t SET body = body + 1 WHERE id = 1"), SQLITE_OK);
      }
    });
  }
  threads.clear();
  EXPECT_EQ(QueryCold("SELECT body FROM t WHERE id = 1"),
            std::to_string(kThreadCount * kIncrementCount));
}

TEST_F(CommitTest, CommitToSeveralFilesIsRefused) {
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath("local.db");
  RunSqlOnFile(path, kCreateSql);
  const std::string write_both_sql = "BEGIN; DELETE FROM main.t;" + MakeInsertSql(1, "other.t");

  RunSql(connection_, fmt::format("ATTACH '{}' AS other; {}", path, write_both_sql));
  EXPECT_EQ(TrySql(connection_, "COMMIT"), SQLITE_CANTOPEN);
  EXPECT_THAT(GetLastError().message(), HasSubstr("another database"));

  const SqliteHandle local = Open(path);
  RunSql(local.get(), fmt::format("ATTACH '{}' AS other; {}", kUri, write_both_sql));
  EXPECT_EQ(TrySql(local.get(), "COMMIT"), SQLITE_IOERR_WRITE);
  EXPECT_EQ(RunSql(local.get(), "SELECT count(*) FROM main.t"), "0");

  // With synchronous=OFF there is no super-journal.
  RunSql(connection_,
         "DETACH other; ATTACH 'second' AS other; PRAGMA other.synchronous=OFF;"
         "CREATE TABLE other.t(body);" +
             write_both_sql);
  EXPECT_EQ(TrySql(connection_, "COMMIT"), SQLITE_IOERR_WRITE);
  EXPECT_EQ(RunSql(connection_, "SELECT count(*) FROM other.t"), "0");
  EXPECT_EQ(QueryCold("SELECT count(*) FROM t"), "50");
}

TEST_F(CommitTest, DeletedDatabaseIsNotCreatedAgain) {
  ASSERT_OK(DeleteDatabase(CreateEngine(), kName));
  EXPECT_EQ(TrySql(connection_, "CREATE TABLE again(x)"), SQLITE_CANTOPEN);
  EXPECT_STATUS(InspectDatabase(*engine_, kName), kNoSuchDatabase);
}

TEST_F(VfsTest, MissingDatabaseIsCreatedByFirstWriteOnly) {
  const SqliteHandle first = Open();
  EXPECT_EQ(RunSql(first.get(), "BEGIN; SELECT count(*) FROM sqlite_schema"), "0");
  EXPECT_EQ(store_->GetCounters().put_count, 0);
  RunSql(Open().get(), kCreateSql);
  EXPECT_EQ(TrySql(first.get(), "CREATE TABLE lost(x)"), SQLITE_BUSY_SNAPSHOT);
  RunSql(first.get(), "ROLLBACK; CREATE TABLE u(x)");
  EXPECT_EQ(QueryCold("SELECT name FROM sqlite_schema"), "t u");
}

}  // namespace
}  // namespace coldpage
