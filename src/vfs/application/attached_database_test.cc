// A pragma without a schema name reaches an attached database without passing through its VFS.

#include "tests/support/vfs_fixture.h"
#include "vfs/application/local_vfs_hooks.h"

namespace coldpage {
namespace {

class AttachedDatabaseTest : public VfsTest {
 protected:
  static void SetUpTestSuite() { InstallLocalVfsHooks(); }
  void SetUp() override { RunSql(other_.get(), kCreateSql + MakeInsertSql(100)); }

  void Attach() {
    RunSql(connection_, fmt::format("ATTACH '{}' AS a; PRAGMA a.cache_size=5", kUri));
  }

  static constexpr const char* kUpdateSql = "UPDATE t SET body = body || 'x';";
  static constexpr const char* kCheckSql = "SELECT count(*), max(length(body)) FROM t";

  SqliteHandle other_ = Open();
  SqliteHandle handle_ = Open(":memory:");
  sqlite3* connection_ = handle_.get();
};

TEST_F(AttachedDatabaseTest, ExclusiveModeNeitherServesStaleReadsNorBlocks) {
  RunSql(connection_, "PRAGMA locking_mode=EXCLUSIVE");
  Attach();
  for (int id = 1; id <= 5; id += 2) {
    RunSql(connection_, fmt::format("DELETE FROM t WHERE id = {}", id));
    RunSql(other_.get(), fmt::format("DELETE FROM t WHERE id = {}", id + 1));
    RunSql(connection_, "PRAGMA locking_mode=EXCLUSIVE");
    EXPECT_EQ(RunSql(connection_, "SELECT min(id) FROM t"), std::to_string(id + 2));
  }
}

TEST_F(AttachedDatabaseTest, ExclusiveModeSetInsideWriteTransactionEndsWithCommit) {
  Attach();
  RunSql(connection_, "BEGIN; DELETE FROM t WHERE id = 1; PRAGMA locking_mode=EXCLUSIVE; COMMIT");
  RunSql(other_.get(), "DELETE FROM t WHERE id = 2");
  EXPECT_EQ(RunSql(connection_, "SELECT min(id) FROM t"), "3");
}

TEST_F(AttachedDatabaseTest, ExclusiveModeSetBeforeAttachServesNoStaleRead) {
  RunSql(connection_, "PRAGMA locking_mode=EXCLUSIVE");
  Attach();
  RunSql(other_.get(), "DELETE FROM t WHERE id = 1; CREATE TABLE u AS SELECT 7");
  EXPECT_EQ(RunSql(connection_, "SELECT * FROM u; SELECT min(id) FROM t"), "7 2");
}

TEST_F(AttachedDatabaseTest, ExclusiveModeSetInsideAnyTransactionServesNoStaleRead) {
  Attach();
  int row_count = 100;
  for (const char* journal_mode : {"DELETE", "PERSIST", "MEMORY", "OFF"}) {
    for (const char* begin_sql : {"BEGIN; SELECT count(*) FROM t", "BEGIN IMMEDIATE",
                                  "SAVEPOINT s; PRAGMA a.user_version"}) {
      for (const char* end_sql : {"COMMIT", "ROLLBACK"}) {
        const std::string sql =
            fmt::format("PRAGMA journal_mode={}; {}; PRAGMA locking_mode=EXCLUSIVE; {}",
                        journal_mode, begin_sql, end_sql);
        RunSql(connection_, sql);
        row_count += 10;
        RunSql(Open(CreateEngine()).get(),
               fmt::format("{} PRAGMA user_version={}", MakeInsertSql(10), row_count));
        ASSERT_EQ(RunSql(connection_, "PRAGMA a.user_version; SELECT count(*) FROM t"),
                  fmt::format("{0} {0}", row_count))
            << sql;
        // A fenced connection could not begin the next write transaction.
        RunSql(connection_, "DETACH a; PRAGMA locking_mode=NORMAL");
        Open(*engine_);  // ATTACH uses the engine of the last Open.
        Attach();
      }
    }
  }
}

TEST_F(AttachedDatabaseTest, ExclusiveModeSetDuringPausedQueryKeepsOnlyThatQuerysVersion) {
  Attach();
  const StatementHandle query = PrepareSql(connection_, "SELECT id FROM t");
  ASSERT_EQ(sqlite3_step(query.get()), SQLITE_ROW);
  RunSql(connection_, "PRAGMA locking_mode=EXCLUSIVE");
  RunSql(other_.get(), "DELETE FROM t WHERE id > 1");
  EXPECT_EQ(RunSql(connection_, kCheckSql), "100 1000");
  sqlite3_reset(query.get());
  EXPECT_EQ(RunSql(connection_, kCheckSql), "1 1000");
  EXPECT_EQ(RunSql(connection_, "PRAGMA a.page_size; PRAGMA a.integrity_check"), "4096 ok");
}

TEST_F(AttachedDatabaseTest, WriterLockKeptByExclusiveModeEndsAtNextRead) {
  Attach();
  RunSql(connection_, "BEGIN IMMEDIATE; PRAGMA locking_mode=EXCLUSIVE; ROLLBACK");
  EXPECT_EQ(RunSql(connection_, kCheckSql), "100 1000");
  EXPECT_EQ(TrySql(other_.get(), "DELETE FROM t"), SQLITE_OK);
}

TEST_F(AttachedDatabaseTest, ExclusiveModeThatAuthorizerKeepsIsAnError) {
  Attach();
  RunSql(connection_, "BEGIN; SELECT count(*) FROM t; PRAGMA locking_mode=EXCLUSIVE; COMMIT");
  const auto deny_pragmas = [](void*, int action, const char*, const char*, const char*,
                               const char*) {
    return action == SQLITE_PRAGMA ? SQLITE_DENY : SQLITE_OK;
  };
  sqlite3_set_authorizer(connection_, deny_pragmas, nullptr);
  EXPECT_EQ(TrySql(connection_, kCheckSql), SQLITE_IOERR_RDLOCK);
}

TEST_F(AttachedDatabaseTest, ExclusiveModeOfLocalFileIsNeverUndone) {
  const TemporaryDirectory directory;
  handle_ = Open(directory.GetPath("main.db"));
  connection_ = handle_.get();
  RunSql(connection_, "PRAGMA locking_mode=EXCLUSIVE");
  EXPECT_THROW(Attach(), std::runtime_error);
  EXPECT_THAT(GetLastError().message(), testing::HasSubstr("main.locking_mode"));
  RunSql(connection_, "PRAGMA locking_mode=NORMAL; PRAGMA main.locking_mode=EXCLUSIVE");
  Attach();
  EXPECT_EQ(RunSql(connection_, "SELECT count(*) FROM t; PRAGMA main.locking_mode"),
            "100 exclusive");
}

TEST_F(AttachedDatabaseTest, SchemaLoadInExclusiveModeServesNoStaleRead) {
  // A rollback of DDL discards every schema. PRAGMA user_version then locks without loading one.
  constexpr const char* kResetSql = "BEGIN; CREATE TABLE main.local(x); ROLLBACK;";
  int id = 0;
  for (const char* first_sql : {"", "PRAGMA a.user_version", "SELECT count(*) FROM t"}) {
    Attach();
    RunSql(connection_,
           fmt::format("{0} {1}; {0} PRAGMA locking_mode=EXCLUSIVE", kResetSql, first_sql));
    const StatementHandle query = PrepareSql(connection_, "SELECT min(id) FROM t");
    RunSql(other_.get(), fmt::format("DELETE FROM t WHERE id = {}", ++id));
    ASSERT_EQ(sqlite3_step(query.get()), SQLITE_ROW);
    EXPECT_EQ(sqlite3_column_int(query.get(), 0), id + 1) << first_sql;
    sqlite3_reset(query.get());
    RunSql(connection_, "DETACH a; PRAGMA locking_mode=NORMAL");
  }
}

TEST_F(AttachedDatabaseTest, ExclusiveModeInFirstTransactionAfterSchemaResetServesNoStaleRead) {
  int user_version = 0;
  for (const char* begin_sql :
       {"BEGIN; PRAGMA a.user_version", "SAVEPOINT s; PRAGMA a.data_version"}) {
    RunSql(connection_, fmt::format("ATTACH '{}' AS a; BEGIN; CREATE TABLE main.local(x); ROLLBACK;"
                                    "{}; PRAGMA locking_mode=EXCLUSIVE; COMMIT",
                                    kUri, begin_sql));
    RunSql(other_.get(), fmt::format("PRAGMA user_version={}", ++user_version));
    EXPECT_EQ(RunSql(connection_, "PRAGMA a.user_version"), std::to_string(user_version));
    RunSql(connection_, "DETACH a; PRAGMA locking_mode=NORMAL");
  }
}

class EmptyAttachedDatabaseTest : public AttachedDatabaseTest {
 protected:
  void SetUp() override {}
};

TEST_F(EmptyAttachedDatabaseTest, ExclusiveModeSetInsideTransactionServesNoStaleRead) {
  Attach();
  EXPECT_EQ(RunSql(connection_,
                   "BEGIN; SELECT count(*) FROM a.sqlite_schema; PRAGMA locking_mode=EXCLUSIVE;"
                   "COMMIT"),
            "0 exclusive");
  RunSql(other_.get(), "PRAGMA page_size=8192; CREATE TABLE u AS SELECT 7");
  EXPECT_EQ(RunSql(connection_, "SELECT count(*) FROM a.sqlite_schema; SELECT * FROM u"), "1 7");
}

TEST_F(EmptyAttachedDatabaseTest, FirstWriteKeepsPageSizeAndAutoVacuumMode) {
  Attach();
  RunSql(connection_,
         "PRAGMA a.page_size=65536; PRAGMA a.auto_vacuum=2;"
         "BEGIN; CREATE TABLE a.discarded(x); ROLLBACK; CREATE TABLE a.u AS SELECT 7");
  EXPECT_EQ(
      QueryCold("SELECT * FROM u; PRAGMA page_size; PRAGMA auto_vacuum; PRAGMA integrity_check"),
      "7 65536 2 ok");
}

TEST_F(EmptyAttachedDatabaseTest, RolledBackFirstWriteLeavesNothing) {
  Attach();
  RunSql(connection_, "BEGIN; CREATE TABLE a.discarded AS SELECT zeroblob(100000); ROLLBACK");
  EXPECT_EQ(QueryCold("PRAGMA page_count"), "0");
  RunSql(connection_, "BEGIN; SELECT * FROM a.sqlite_schema; CREATE TABLE a.u AS SELECT 7; COMMIT");
  EXPECT_EQ(QueryCold("PRAGMA integrity_check; SELECT name FROM sqlite_schema"), "ok u");
}

TEST_F(EmptyAttachedDatabaseTest, VacuumIntoCopiesLocalDatabase) {
  RunSql(connection_, fmt::format("PRAGMA page_size=8192; PRAGMA auto_vacuum=1;"
                                  "CREATE TABLE u AS SELECT 7; VACUUM INTO '{}'",
                                  kUri));
  EXPECT_EQ(
      QueryCold("SELECT * FROM u; PRAGMA page_size; PRAGMA auto_vacuum; PRAGMA integrity_check"),
      "7 8192 1 ok");
}

TEST_F(AttachedDatabaseTest, SmallestPageSizeIsRefused) {
  RunSql(other_.get(), "PRAGMA page_size=512; VACUUM");
  EXPECT_NE(TrySql(connection_, fmt::format("ATTACH '{}' AS a", kUri)), SQLITE_OK);
  EXPECT_THAT(GetLastError().message(), testing::HasSubstr("page_size=512"));
}

TEST_F(AttachedDatabaseTest, WriteWithoutJournalIsRefused) {
  Attach();
  RunSql(connection_, "PRAGMA locking_mode=EXCLUSIVE; PRAGMA journal_mode=OFF");
  EXPECT_EQ(TrySql(connection_,
                   std::string("BEGIN; SAVEPOINT s;") + kUpdateSql + "ROLLBACK TO s; COMMIT"),
            SQLITE_IOERR_WRITE);
  EXPECT_THAT(GetLastError().message(), testing::HasSubstr("journal_mode=OFF"));
  RunSql(connection_, "PRAGMA a.journal_mode=DELETE; DELETE FROM t WHERE id = 1");
  EXPECT_EQ(QueryCold(kCheckSql), "99 1000");
}

TEST_F(AttachedDatabaseTest, RollbackWithoutJournalOrUnlockRestartsTransaction) {
  Attach();
  RunSql(connection_,
         "PRAGMA journal_mode=OFF; BEGIN; DELETE FROM t WHERE id = 1;"
         "PRAGMA locking_mode=EXCLUSIVE; ROLLBACK");
  EXPECT_EQ(RunSql(connection_, kCheckSql), "100 1000");
  RunSql(other_.get(), "DELETE FROM t WHERE id = 2");
  EXPECT_EQ(RunSql(connection_, kCheckSql), "99 1000");
}

TEST_F(AttachedDatabaseTest, RollbackInExclusiveModeIsNotPublishedByNextCommit) {
  Attach();
  RunSql(connection_,
         std::string("BEGIN;") + kUpdateSql + "PRAGMA locking_mode=EXCLUSIVE; ROLLBACK");
  RunSql(other_.get(), "DELETE FROM t WHERE id = 2");
  RunSql(connection_, "DELETE FROM t WHERE id = 1");
  EXPECT_EQ(QueryCold(kCheckSql), "98 1000");
}

TEST_F(AttachedDatabaseTest, WalRequestDoesNotBypassCommit) {
  Attach();
  RunSql(connection_, "PRAGMA locking_mode=EXCLUSIVE; PRAGMA journal_mode=WAL");
  RunSql(connection_, "DELETE FROM t WHERE id = 1");
  EXPECT_EQ(QueryCold(kCheckSql), "99 1000");
}

TEST_F(AttachedDatabaseTest, PathsAreLocalFiles) {
  const TemporaryDirectory directory;
  RunSql(other_.get(), fmt::format("VACUUM INTO '{}'", directory.GetPath("copy.db")));
  EXPECT_EQ(RunSql(Open(directory.GetPath("copy.db")).get(), kCheckSql), "100 1000");
}

TEST_F(AttachedDatabaseTest, ParametersThatDisableLockingAreRefused) {
  for (const char* parameter : {"nolock=1", "immutable=1"}) {
    EXPECT_EQ(TrySql(connection_, fmt::format("ATTACH '{}&{}' AS a", kUri, parameter)),
              SQLITE_CANTOPEN);
  }
}

}  // namespace
}  // namespace coldpage
