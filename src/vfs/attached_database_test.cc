// A pragma without a schema name reaches an attached database without passing through its VFS.

#include "tests/support/vfs_fixture.h"

namespace coldpage {
namespace {

class AttachedDatabaseTest : public VfsTest {
 protected:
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
