// Operations that change the size or the page layout of the file, compared with stock SQLite.

#include "tests/support/vfs_fixture.h"

namespace coldpage {
namespace {

constexpr const char* kSummarySql =
    "SELECT count(*), total(id), total(length(body)) FROM t; PRAGMA page_count; PRAGMA page_size;"
    "PRAGMA freelist_count; PRAGMA auto_vacuum";

class FileLayoutTest : public VfsTest {
 protected:
  void RunAndCompare(const std::string& sql) {
    EXPECT_EQ(RunSql(connection_.get(), sql), RunSql(reference_.get(), sql));
    const std::string expected = RunSql(reference_.get(), kSummarySql);
    EXPECT_EQ(RunSql(connection_.get(), kSummarySql), expected) << sql;
    EXPECT_EQ(RunSql(observer_.get(), kSummarySql), expected) << sql;
    EXPECT_EQ(QueryCold(kSummarySql), expected) << sql;
    const DatabaseInfo info = GetValueOrThrow(InspectDatabase(*engine_, kName));
    EXPECT_EQ(uint64_t{info.page_size} * info.page_count,
              std::filesystem::file_size(directory_.GetPath("reference.db")));
  }

  TemporaryDirectory directory_;
  SqliteHandle reference_ = Open(directory_.GetPath("reference.db"));
  SqliteHandle connection_ = Open();
  SqliteHandle observer_ = Open();
};

class AutoVacuumTest : public FileLayoutTest, public testing::WithParamInterface<const char*> {};

TEST_P(AutoVacuumTest, ShrinksAndGrowsAgain) {
  RunAndCompare(
      fmt::format("PRAGMA auto_vacuum={}; CREATE TABLE dropped(body); {}", GetParam(), kCreateSql));
  RunAndCompare(MakeInsertSql(100, "dropped") + MakeInsertSql(200));
  RunAndCompare("DROP TABLE dropped; DELETE FROM t WHERE id > 50; PRAGMA incremental_vacuum");
  RunAndCompare(MakeInsertSql(300));
  RunAndCompare("DELETE FROM t WHERE id % 4; VACUUM");
  RunAndCompare(MakeInsertSql(100));
}

INSTANTIATE_TEST_SUITE_P(Modes, AutoVacuumTest, testing::Values("NONE", "FULL", "INCREMENTAL"));

TEST_F(FileLayoutTest, PageSizeChangesWhollyOrNotAtAll) {
  RunAndCompare(kCreateSql + MakeInsertSql(203));
  for (const int page_size : {16384, 1024, 65536, 512, 4096}) {
    const std::string sql = fmt::format("PRAGMA page_size={}; VACUUM", page_size);
    store_->SetFaultHook([](const StoreRequest& request) {
      return request.method == StoreMethod::kPut ? StoreFault::Fail(StatusCode::kPermissionDenied)
                                                 : StoreFault();
    });
    EXPECT_EQ(TrySql(connection_.get(), sql), SQLITE_IOERR_WRITE);
    store_->SetFaultHook(nullptr);
    RunAndCompare("");
    RunAndCompare(sql);
    RunAndCompare(MakeInsertSql(3));
  }
}

TEST_F(FileLayoutTest, PagesThatWereNeverWrittenAreHoles) {
  RunAndCompare(kCreateSql);
  RunAndCompare("PRAGMA secure_delete=OFF; BEGIN;" + MakeInsertSql(100) + "DELETE FROM t; COMMIT");
  RunAndCompare(MakeInsertSql(50));
}

TEST_F(FileLayoutTest, GrowsOnEveryCommit) {
  RunAndCompare(kCreateSql);
  for (int count = 1; count <= 100; ++count) {
    RunSql(connection_.get(), MakeInsertSql(5));
    ASSERT_EQ(RunSql(observer_.get(), "SELECT count(body) FROM t"), std::to_string(5 * count));
  }
}

TEST_F(FileLayoutTest, TransactionLargerThanMemoryBuffers) {
  RunAndCompare(kCreateSql + MakeInsertSql(6000));
  RunAndCompare(
      "PRAGMA cache_size=10; BEGIN; DELETE FROM t WHERE id % 7 = 0; SAVEPOINT s;"
      "UPDATE t SET body = body || body; ROLLBACK TO s; COMMIT");
}

TEST_F(FileLayoutTest, TemporaryFilesNeverReachStore) {
  RunAndCompare(kCreateSql + MakeInsertSql(20));
  ASSERT_OK(GetValueOrThrow(engine_->OpenDatabase(kName))->FinishBackgroundWork());
  store_->ResetCounters();
  // An UPDATE that can violate a constraint writes a statement journal.
  const std::string sql =
      "PRAGMA cache_size=10; CREATE TEMP TABLE s(body NOT NULL); PRAGMA temp.cache_size=5;" +
      MakeInsertSql(4000, "s") +
      "BEGIN; UPDATE s SET body = body || 'x'; UPDATE s SET body = 'x' || body;"
      "COMMIT; SELECT count(*) FROM (SELECT DISTINCT body FROM s ORDER BY 1)";
  EXPECT_EQ(RunSql(connection_.get(), sql), "4000");
  EXPECT_EQ(CountManifestRequests(StoreMethod::kPut), 0);
  EXPECT_LT(store_->GetCounters().put_bytes, 64 * kKiB);
}

TEST_F(FileLayoutTest, BackupFromWalDatabaseStillOpens) {
  RunSql(reference_.get(), "PRAGMA journal_mode=WAL;" + (kCreateSql + MakeInsertSql(30)));
  sqlite3_backup* backup = sqlite3_backup_init(connection_.get(), "main", reference_.get(), "main");
  EXPECT_EQ(sqlite3_backup_step(backup, -1), SQLITE_DONE);
  ASSERT_EQ(sqlite3_backup_finish(backup), SQLITE_OK);
  RunSql(connection_.get(), "DELETE FROM t WHERE id = 1");
  EXPECT_EQ(QueryCold("SELECT count(*) FROM t"), "29");
}

TEST_F(FileLayoutTest, ImportedWalDatabaseIsWritable) {
  ImportSql("PRAGMA journal_mode=WAL;" + (kCreateSql + MakeInsertSql(30)));
  RunSql(connection_.get(), "DELETE FROM t WHERE id = 1");
  EXPECT_EQ(QueryCold("SELECT count(*) FROM t"), "29");
}

TEST_F(FileLayoutTest, StartUpPragmasReply) {
  EXPECT_EQ(
      RunSql(connection_.get(),
             "PRAGMA journal_mode=WAL; PRAGMA journal_mode; PRAGMA journal_mode=o;"
             "PRAGMA journal_mode=DELETE; PRAGMA main.locking_mode=EXCLUSIVE;"
             "PRAGMA locking_mode; PRAGMA mmap_size=1000000; PRAGMA wal_checkpoint(TRUNCATE)"),
      "wal wal off delete exclusive exclusive 0 0 -1 -1");
}

}  // namespace
}  // namespace coldpage
