// A refused commit leaves nothing in any file of its connection.

#include "tests/support/vfs_fixture.h"

namespace coldpage {
namespace {

class RefusedCommitTest : public VfsTest {
 protected:
  // Changes no page, so a connection with an open cursor can write again.
  void ReplaceWriter() { ASSERT_OK(CompactDatabase(CreateEngine(), kName)); }
};

TEST_F(RefusedCommitTest, AutoVacuumPagesSurviveWritesAfterRefusal) {
  const SqliteHandle handle = Open();
  sqlite3* const connection = handle.get();
  RunSql(connection, "PRAGMA auto_vacuum=FULL;" + (kCreateSql + MakeInsertSql(100)));
  const StatementHandle cursor = PrepareSql(connection, "SELECT id FROM t");
  ASSERT_EQ(sqlite3_step(cursor.get()), SQLITE_ROW);
  RunSql(connection, "BEGIN; DELETE FROM t WHERE id < 50");
  ReplaceWriter();
  EXPECT_EQ(TrySql(connection, "COMMIT"), SQLITE_BUSY);
  EXPECT_EQ(TrySql(connection, "COMMIT"), SQLITE_BUSY);
  EXPECT_EQ(RunSql(connection, "ROLLBACK; PRAGMA integrity_check"), "ok");

  RunSql(connection, "BEGIN; DELETE FROM t WHERE id < 50");
  ReplaceWriter();
  EXPECT_EQ(TrySql(connection, "COMMIT"), SQLITE_BUSY);
  EXPECT_EQ(TrySql(connection, MakeInsertSql(100)), SQLITE_IOERR_LOCK);
  EXPECT_NE(sqlite3_get_autocommit(connection), 0);
  sqlite3_reset(cursor.get());
  RunSql(connection, "UPDATE t SET body = body || 'x'");
  EXPECT_EQ(QueryCold("SELECT sum(length(body)) FROM t"), "100100");
}

TEST_F(RefusedCommitTest, ExceptionAfterEnqueueIsNoRefusal) {
  ImportSql(kCreateSql);
  const auto should_throw = std::make_shared<bool>(false);
  // CommitQueue::Enqueue calls this after it has added the commit.
  Engine& engine = CreateEngine({.expects_later_commit = [should_throw] {
    if (std::exchange(*should_throw, false)) throw std::bad_alloc();
    return false;
  }});
  const SqliteHandle connection = Open(engine);
  RunSql(connection.get(), MakeInsertSql(1));
  *should_throw = true;
  EXPECT_EQ(TrySql(connection.get(), MakeInsertSql(1)), SQLITE_IOERR_FSYNC);
  EXPECT_EQ(GetLastError().code(), StatusCode::kCommitUnknown);
  ASSERT_OK(CompactDatabase(engine, kName));
  EXPECT_EQ(QueryCold("SELECT count(*) FROM t"), "2");
}

TEST_F(RefusedCommitTest, MemoryDatabaseIsRolledBackToo) {
  ImportSql(kCreateSql);
  const SqliteHandle connection = Open(":memory:");
  RunSql(connection.get(), fmt::format("CREATE TABLE outbox AS SELECT 1; ATTACH '{}' AS a", kUri));
  const std::string move_sql =
      "SAVEPOINT s; INSERT INTO t(body) SELECT * FROM outbox; DELETE FROM outbox;";
  RunSql(connection.get(), move_sql);
  ReplaceWriter();
  EXPECT_EQ(TrySql(connection.get(), "COMMIT"), SQLITE_IOERR_LOCK);
  RunSql(connection.get(), move_sql);
  ReplaceWriter();
  EXPECT_EQ(TrySql(connection.get(), "RELEASE s"), SQLITE_BUSY);
  RunSql(connection.get(), "ROLLBACK;" + move_sql + "RELEASE s");
  EXPECT_EQ(QueryCold("SELECT body FROM t"), "1");
}

TEST_F(RefusedCommitTest, CommitWithSuperJournalIsRolledBackUnderOpenCursor) {
  const TemporaryDirectory directory;
  ImportSql(kCreateSql + MakeInsertSql(2));
  const SqliteHandle connection = Open(directory.GetPath("local.db"));
  RunSql(connection.get(), fmt::format("CREATE TABLE u(x); ATTACH '{}' AS a", kUri));
  const StatementHandle cursor = PrepareSql(connection.get(), "SELECT id FROM t");
  ASSERT_EQ(sqlite3_step(cursor.get()), SQLITE_ROW);
  RunSql(connection.get(), "BEGIN; INSERT INTO u VALUES (1); PRAGMA a.user_version=5");
  EXPECT_EQ(TrySql(connection.get(), "COMMIT"), SQLITE_IOERR_WRITE);
  RunSql(connection.get(), MakeInsertSql(1));
  EXPECT_EQ(QueryCold("PRAGMA user_version"), "0");
}

TEST_F(RefusedCommitTest, FullDiskOfLaterFileSavesNothing) {
  const TemporaryDirectory directory;
  ImportSql(kCreateSql);
  const SqliteHandle connection = Open();
  RunSql(connection.get(),
         fmt::format("ATTACH '{}' AS local; PRAGMA local.journal_mode=WAL; CREATE TABLE local.u(x);"
                     "BEGIN; INSERT INTO u VALUES (1); {}",
                     directory.GetPath("local.db"), MakeInsertSql(1)));
  sqlite3_file* wal_file = nullptr;
  sqlite3_file_control(connection.get(), "local", SQLITE_FCNTL_JOURNAL_POINTER, &wal_file);
  sqlite3_io_methods failing_methods = *wal_file->pMethods;
  failing_methods.xWrite = [](sqlite3_file*, const void*, int, sqlite3_int64) {
    return SQLITE_FULL;
  };
  const sqlite3_io_methods* const methods = std::exchange(wal_file->pMethods, &failing_methods);
  EXPECT_EQ(TrySql(connection.get(), "COMMIT"), SQLITE_FULL);
  wal_file->pMethods = methods;
  EXPECT_EQ(QueryCold("SELECT count(*) FROM t"), "0");
}

}  // namespace
}  // namespace coldpage
