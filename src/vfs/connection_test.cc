#include "vfs/connection.h"

#include <thread>

#include "tests/support/vfs_fixture.h"

namespace coldpage {
namespace {

class ConnectionTest : public VfsTest {
 protected:
  void SetUp() override { ImportSql(kCreateSql + MakeInsertSql(300)); }

  static std::unique_ptr<Connection> Connect(Engine& engine,
                                             const ConnectionOptions& options = {}) {
    return GetValueOrThrow(Connection::Open(engine, kName, options));
  }

  static std::string RunRequest(Connection& connection, const std::string& sql,
                                bool is_write = false) {
    const BoundStatement statement{.sql = sql};
    EXPECT_OK(connection.BeginRequest({.statements = {&statement, 1}}));
    connection.SetCurrentStatement(0, is_write);
    std::string output = RunSql(connection.GetHandle(), sql);
    EXPECT_OK(connection.EndRequest());
    return output;
  }

  Engine& CreateNode() { return CreateEngine({.lease = LeaseOptions{.node_id = "node"}}); }
};

TEST_F(ConnectionTest, RequestReadsManifestOnce) {
  store_->ResetCounters();
  const auto connection = Connect(*engine_);
  EXPECT_EQ(store_->GetCounters().request_count, 0);
  EXPECT_EQ(RunRequest(*connection, "SELECT count(*) FROM t; SELECT max(id) FROM t"), "300 300");
  EXPECT_EQ(CountManifestRequests(StoreMethod::kGet), 1);

  store_->ResetCounters();
  EXPECT_EQ(RunRequest(*connection, "DELETE FROM t WHERE id = 1; SELECT count(*) FROM t", true),
            "299");
  EXPECT_EQ(CountManifestRequests(StoreMethod::kGet), 1);
  EXPECT_EQ(CountManifestRequests(StoreMethod::kPut), 1);
  EXPECT_EQ(connection->GetSavedCommitCount(), 1);
}

TEST_F(ConnectionTest, ColdWriteReadsManifestOnceAndOwnerReadsWithNoRequest) {
  const auto connection = Connect(CreateNode());
  store_->ResetCounters();
  RunRequest(*connection, "DELETE FROM t WHERE id = 1", true);
  EXPECT_EQ(RunRequest(*connection, "SELECT min(id) FROM t"), "2");
  EXPECT_EQ(CountManifestRequests(StoreMethod::kGet), 1);
}

TEST_F(ConnectionTest, FailedTransactionNeitherReadsNorCommits) {
  const auto connection = Connect(*engine_);
  sqlite3* const handle = connection->GetHandle();
  for (const char* sql : {"SELECT max(body) FROM t", "COMMIT"}) {
    RunSql(handle, "BEGIN; DELETE FROM t WHERE id = 1");
    connection->FailTransaction({StatusCode::kCancelled, "the request was cancelled"});
    connection->ClearEndedTransactionError();
    EXPECT_EQ(TrySql(handle, sql) & 0xff, SQLITE_IOERR);
    EXPECT_STATUS(connection->GetTransactionError(), kCancelled);
  }
  EXPECT_EQ(RunSql(handle, "SELECT count(*) FROM t"), "300");
  EXPECT_OK(connection->GetTransactionError());
}

TEST_F(ConnectionTest, TransactionSpansRequests) {
  const auto reader = Connect(*engine_);
  EXPECT_EQ(RunRequest(*reader, "BEGIN; SELECT count(*) FROM t"), "300");
  RunRequest(*Connect(*engine_), "DELETE FROM t", true);
  EXPECT_EQ(RunRequest(*reader, "SELECT count(*) FROM t; COMMIT; SELECT count(*) FROM t"), "300 0");
}

TEST_F(ConnectionTest, WriterLockRequestAppliesToOneStatement) {
  const auto connection = Connect(*engine_);
  RunRequest(*connection, "BEGIN", true);
  RunRequest(*connection, "SELECT count(*) FROM t");
  EXPECT_EQ(TrySql(Open().get(), "BEGIN IMMEDIATE"), SQLITE_OK);
}

TEST_F(ConnectionTest, RowsOfRefusedGroupAreNeverReleased) {
  Engine& node = CreateNode();
  const auto first = Connect(node);
  const auto second = Connect(node);
  RunRequest(*first, "DELETE FROM t WHERE id = 1", true);

  StoreFault fault = StoreFault::Fail(StatusCode::kPermissionDenied);
  fault.hold = StoreFault::Hold::kBeforeReply;
  SetManifestWriteFault(fault);
  std::jthread commit([&] {
    EXPECT_OK(first->BeginRequest({}));
    first->SetCurrentStatement(0, true);
    EXPECT_EQ(TrySql(first->GetHandle(), "CREATE TABLE refused(x)"), SQLITE_IOERR_WRITE);
    EXPECT_OK(first->EndRequest());
  });
  ASSERT_TRUE(store_->WaitForHeldRequests(1));
  ASSERT_OK(second->BeginRequest({}));
  second->SetCurrentStatement(0, true);
  EXPECT_EQ(RunSql(second->GetHandle(), "BEGIN IMMEDIATE; SELECT count(*) FROM refused"), "0");
  store_->SetFaultHook(nullptr);
  store_->ReleaseHeldRequests();
  EXPECT_FALSE(second->EndRequest().ok());
  EXPECT_EQ(sqlite3_get_autocommit(second->GetHandle()), 1);
  commit.join();

  // This version has the same schema cookie as the refused one.
  RunRequest(*first, "CREATE TABLE saved(x)", true);
  ASSERT_OK(second->BeginRequest({}));
  EXPECT_EQ(TrySql(second->GetHandle(), "SELECT * FROM refused"), SQLITE_ERROR);
  EXPECT_OK(second->EndRequest());
}

// One transaction is open on top of a commit whose manifest write has no reply yet.
class UnpublishedBaseTest : public ConnectionTest {
 protected:
  void StartCommit(const std::string& sql, StoreFault fault = {}) {
    Engine& node = CreateNode();
    first_ = Connect(node);
    second_ = Connect(node);
    RunRequest(*first_, "CREATE TABLE a AS SELECT 1 AS x; CREATE TABLE b AS SELECT 1 AS x", true);
    RunRequest(*second_, "SELECT * FROM a, b");
    fault.hold = StoreFault::Hold::kBeforeReply;
    SetManifestWriteFault(fault);
    commit_ = std::jthread([this, sql] {
      EXPECT_OK(first_->BeginRequest({}));
      first_->SetCurrentStatement(0, true);
      TrySql(first_->GetHandle(), sql);
      EXPECT_OK(first_->EndRequest());
    });
    ASSERT_TRUE(store_->WaitForHeldRequests(1));
  }

  void FinishCommit() {
    store_->SetFaultHook(nullptr);
    store_->ReleaseHeldRequests();
    commit_.join();
  }

  // Returns whether the request's reply is released. The commit ends while it could be waiting.
  bool IsReplyReleased(const std::string& sql) {
    EXPECT_OK(second_->BeginRequest({}));
    second_->SetCurrentStatement(0, true);
    RunSql(second_->GetHandle(), sql);
    const std::jthread finisher([this] {
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
      FinishCommit();
    });
    return second_->EndRequest().ok();
  }

  const StoreFault refusal_ = StoreFault::Fail(StatusCode::kPermissionDenied);
  std::unique_ptr<Connection> first_;
  std::unique_ptr<Connection> second_;
  std::jthread commit_;
};

TEST_F(UnpublishedBaseTest, TransactionOnOtherPagesDoesNotWait) {
  StartCommit("UPDATE a SET x = 2");
  EXPECT_EQ(RunRequest(*second_, "BEGIN IMMEDIATE; UPDATE b SET x = x + 2 RETURNING x", true), "3");
  FinishCommit();
  EXPECT_EQ(RunRequest(*second_, "COMMIT; SELECT * FROM a; SELECT * FROM b"), "2 3");
}

TEST_F(UnpublishedBaseTest, CommitOnRefusedBaseFails) {
  StartCommit("UPDATE a SET x = 2", refusal_);
  RunRequest(*second_, "BEGIN IMMEDIATE; UPDATE b SET x = 3", true);
  FinishCommit();
  ASSERT_OK(second_->BeginRequest({}));
  EXPECT_NE(TrySql(second_->GetHandle(), "COMMIT"), SQLITE_OK);
  std::ignore = second_->EndRequest();
  EXPECT_EQ(RunRequest(*second_, "SELECT * FROM a; SELECT * FROM b"), "1 1");
}

TEST_F(UnpublishedBaseTest, LaterRequestWaitsForChangedPage) {
  StartCommit("UPDATE a SET x = 2", refusal_);
  RunRequest(*second_, "BEGIN IMMEDIATE; SELECT * FROM b", true);
  EXPECT_FALSE(IsReplyReleased("SELECT * FROM a"));
  EXPECT_EQ(RunRequest(*second_, "SELECT * FROM a"), "1");
}

TEST_F(UnpublishedBaseTest, RollbackBetweenRequestsLeavesNoError) {
  StartCommit("UPDATE a SET x = 2", refusal_);
  RunRequest(*second_, "BEGIN IMMEDIATE; SELECT * FROM b", true);
  EXPECT_EQ(TrySql(second_->GetHandle(), "ROLLBACK"), SQLITE_OK);
  FinishCommit();
  EXPECT_EQ(RunRequest(*second_, "SELECT * FROM a"), "1");
}

class UnpublishedHeaderTest : public UnpublishedBaseTest,
                              public testing::WithParamInterface<const char*> {};

TEST_P(UnpublishedHeaderTest, EveryTransactionWaits) {
  StartCommit(GetParam(), refusal_);
  EXPECT_FALSE(IsReplyReleased("BEGIN IMMEDIATE"));
}

INSTANTIATE_TEST_SUITE_P(Commits, UnpublishedHeaderTest,
                         testing::Values("PRAGMA user_version = 7", "PRAGMA application_id = 7",
                                         "ALTER TABLE a RENAME x TO y", "DELETE FROM t",
                                         "INSERT INTO a VALUES (zeroblob(20000))"));

TEST_F(ConnectionTest, QueuedWriterRequestsItsPagesBeforeItHasTheLock) {
  Engine& node =
      CreateEngine({.cache = {.hydrates = false}, .lease = LeaseOptions{.node_id = "node"}});
  const auto first = Connect(node);
  const auto second = Connect(node);
  RunRequest(*first, "BEGIN IMMEDIATE; DELETE FROM t WHERE id = 1", true);
  store_->SetFaultHook([](const StoreRequest& request) {
    return request.range ? StoreFault::HoldReply() : StoreFault();
  });
  std::jthread writer(
      [&] { RunRequest(*second, "UPDATE t SET body = 'new' WHERE id = 200", true); });
  EXPECT_TRUE(store_->WaitForHeldRequests(1));
  store_->SetFaultHook(nullptr);
  RunRequest(*first, "COMMIT");
  store_->ReleaseHeldRequests();
  writer.join();
  EXPECT_EQ(QueryCold("SELECT min(id), (SELECT body FROM t WHERE id = 200) FROM t"), "2 new");
}

TEST_F(ConnectionTest, WritesCanBeForbidden) {
  const auto connection = Connect(*engine_);
  ASSERT_OK(connection->BeginRequest({.allows_writes = false}));
  connection->SetCurrentStatement(0, true);
  EXPECT_EQ(TrySql(connection->GetHandle(), "DELETE FROM t"), SQLITE_READONLY);
  EXPECT_OK(connection->EndRequest());
}

TEST_F(ConnectionTest, PastVersionIsReadOnly) {
  ASSERT_OK(CreateSnapshotLabel(*engine_, kName, "before"));
  RunRequest(*Connect(*engine_), "DELETE FROM t", true);
  const auto past = Connect(*engine_, {.version_selector = "before"});
  EXPECT_EQ(RunRequest(*past, "SELECT count(*) FROM t"), "300");
  EXPECT_EQ(TrySql(past->GetHandle(), "DELETE FROM t"), SQLITE_READONLY);
}

TEST_F(ConnectionTest, MissingDatabaseIsReportedByBeginRequest) {
  const auto connection = GetValueOrThrow(Connection::Open(*engine_, "missing"));
  EXPECT_STATUS(connection->BeginRequest({}), kNoSuchDatabase);
  EXPECT_OK(connection->EndRequest());
}

TEST_F(ConnectionTest, OtherFilesCannotBeOpened) {
  const TemporaryDirectory directory;
  const auto connection = Connect(*engine_);
  EXPECT_EQ(TrySql(connection->GetHandle(), "ATTACH 'other' AS other"), SQLITE_CANTOPEN);
  EXPECT_EQ(TrySql(connection->GetHandle(), "VACUUM INTO '" + directory.GetPath("a.db") + "'"),
            SQLITE_CANTOPEN);
}

TEST_F(ConnectionTest, TemporaryFilesHaveLimit) {
  const auto connection = Connect(*engine_, {.max_temporary_bytes = 3 * kMiB});
  ASSERT_OK(connection->BeginRequest({}));
  EXPECT_EQ(TrySql(connection->GetHandle(), MakeInsertSql(8000)), SQLITE_FULL);
  EXPECT_STATUS(connection->TakeVfsError(), kLimitExceeded);
  EXPECT_EQ(TrySql(connection->GetHandle(), "SELECT a.body || b.id FROM t a, t b ORDER BY 1"),
            SQLITE_FULL);
  EXPECT_OK(connection->EndRequest());
  EXPECT_EQ(RunRequest(*connection, "VACUUM; SELECT count(*) FROM t", true), "300");
}

TEST_F(ConnectionTest, IdleConnectionKeepsSmallPageCache) {
  const auto connection = Connect(*engine_);
  RunRequest(*connection, "SELECT count(body) FROM t");
  int cache_bytes = 0;
  int unused = 0;
  sqlite3_db_status(connection->GetHandle(), SQLITE_DBSTATUS_CACHE_USED, &cache_bytes, &unused, 0);
  EXPECT_LT(cache_bytes, 100'000);
}

TEST_F(ConnectionTest, PageSizeIsKnownToFirstStatement) {
  ImportSql(std::string("PRAGMA page_size=8192;") + kCreateSql);
  EXPECT_EQ(RunRequest(*Connect(*engine_), "PRAGMA page_size"), "8192");
  EXPECT_EQ(RunSql(Open().get(), "PRAGMA page_size"), "8192");
}

}  // namespace
}  // namespace coldpage
