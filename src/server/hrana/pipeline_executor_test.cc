#include "server/hrana/pipeline_executor.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "server/api/pipeline_parser.h"
#include "tests/support/vfs_fixture.h"

namespace coldpage {
namespace {

using testing::ElementsAre;

// Each test runs pipelines on a node that owns the table t(body).
class PipelineExecutorTest : public VfsTest {
 protected:
  using Json = nlohmann::json;
  using Summaries = std::vector<std::string>;

  void SetUp() override {
    ImportSql(kCreateSql);
    session_ = OpenSession();
    ASSERT_OK(RunPipeline({MakeExecute("PRAGMA user_version = 1")}));
  }

  static Json MakeExecute(const std::string& sql) {
    return {{"type", "execute"}, {"stmt", {{"sql", sql}}}};
  }
  static Json MakeSequence(const std::string& sql) { return {{"type", "sequence"}, {"sql", sql}}; }
  // Each step runs only after a success of the one before it.
  static Json MakeBatch(const std::vector<std::string>& statements) {
    Json steps = Json::array();
    for (const std::string& sql : statements) {
      Json step = {{"stmt", {{"sql", sql}}}};
      if (!steps.empty()) step["condition"] = {{"type", "ok"}, {"step", steps.size() - 1}};
      steps.push_back(step);
    }
    return {{"type", "batch"}, {"batch", {{"steps", steps}}}};
  }
  static std::string MakeInsert(std::string_view body) {
    return fmt::format("INSERT INTO t(body) VALUES ('{}');", body);
  }

  std::unique_ptr<SqlSession> OpenSession() {
    return GetValueOrThrow(
        SqlSession::Open(*node_, kName, {.connection = {.writer_lock_timeout = {}}}, budget_));
  }

  // Returns the code of each statement, followed by its saved position if it has one.
  Result<Summaries> RunPipeline(const std::vector<Json>& requests, SqlSession& session,
                                ExecutionOptions options) {
    std::string body = Json{{"requests", requests}}.dump();
    ASSIGN_OR_RETURN(const Pipeline pipeline, ParsePipeline(body, false));
    MemoryAccount account(budget_, kName);
    options.result_account = &account;
    if (!options.check_progress) options.check_progress = [](bool) { return Status(); };
    ASSIGN_OR_RETURN(const PipelineOutcome outcome, ExecutePipeline(pipeline, session, options));
    Summaries summaries;
    for (const StatementOutcome& statement : outcome.statements) {
      std::string& summary = summaries.emplace_back(statement.is_skipped ? "skipped" : "OK");
      if (!statement.error) continue;
      summary = statement.error->code;
      if (const auto& saved = statement.error->saved_position) {
        summary += fmt::format(" {}:{}", saved->request_index, saved->statement_count);
      }
    }
    return summaries;
  }
  Result<Summaries> RunPipeline(const std::vector<Json>& requests, ExecutionOptions options = {}) {
    return RunPipeline(requests, *session_, std::move(options));
  }
  Summaries GetSummaries(const std::vector<Json>& requests, ExecutionOptions options = {}) {
    return GetValueOrThrow(RunPipeline(requests, std::move(options)));
  }

  // Calls each hook before the SQL statement with its index. These statements are too short for
  // any other progress check.
  static ExecutionOptions MakeHooks(std::map<int, std::function<void()>> hooks) {
    return {.check_progress = [hooks = std::move(hooks), index = 0](bool) mutable {
      if (const auto hook = hooks.find(index++); hook != hooks.end()) hook->second();
      return Status();
    }};
  }

  // Queues the insert of row 7 by another client. It is refused when RefuseQueuedCommit is called.
  void QueueCommit() {
    StoreFault fault = StoreFault::Fail(StatusCode::kPermissionDenied);
    fault.hold = StoreFault::Hold::kBeforeReply;
    SetManifestWriteFault(fault);
    other_client_ = std::jthread([this] {
      EXPECT_OK(
          RunPipeline({MakeExecute("INSERT INTO t VALUES (7, 'refused')")}, *OpenSession(), {}));
    });
    ASSERT_TRUE(store_->WaitForHeldRequests(1));
    // The manifest write can start before the other client has released the writer lock.
    WriterSession writer_session;
    const auto database = GetValueOrThrow(node_->OpenDatabase(kName));
    ASSERT_OK(database->BeginWrite({}, writer_session, std::chrono::minutes(1)));
  }
  void RefuseQueuedCommit() {
    store_->SetFaultHook(nullptr);
    store_->ReleaseHeldRequests();
    other_client_.join();
  }
  ExecutionOptions MakeRefusedCommitHooks(int queue_index, int refusal_index) {
    return MakeHooks({{queue_index, [this] { QueueCommit(); }},
                      {refusal_index, [this] { RefuseQueuedCommit(); }}});
  }

  // Another client holds the writer lock during the statement with `index`.
  ExecutionOptions MakeLockHooks(int index) {
    const auto take_lock = [this] {
      lock_holder_ = OpenSession();
      EXPECT_OK(RunPipeline({MakeExecute("BEGIN IMMEDIATE")}, *lock_holder_, {}));
    };
    return MakeHooks({{index, [=] { std::jthread(take_lock).join(); }},
                      {index + 1, [this] { lock_holder_.reset(); }}});
  }

  std::string ReadSavedRows() { return QueryCold("SELECT body FROM t"); }

  MemoryBudget budget_{32 * kMiB};
  Engine* node_ = &CreateEngine({.lease = LeaseOptions{.node_id = "node"}});
  std::unique_ptr<SqlSession> session_;
  std::unique_ptr<SqlSession> lock_holder_;
  std::jthread other_client_;
};

TEST_F(PipelineExecutorTest, LaterCommitDoesNotConfirmReadOfRefusedCommit) {
  EXPECT_STATUS(RunPipeline({MakeExecute("BEGIN IMMEDIATE"), MakeExecute("SELECT body FROM t"),
                             MakeExecute("COMMIT"), MakeExecute(MakeInsert("a")),
                             MakeExecute(MakeInsert("b"))},
                            MakeRefusedCommitHooks(0, 3)),
                kPermissionDenied);
  EXPECT_EQ(ReadSavedRows(), "");
}

TEST_F(PipelineExecutorTest, SequenceFailsIfIgnoredInsertReadRefusedCommit) {
  const Json sequence =
      MakeSequence(MakeInsert("a") + "INSERT OR IGNORE INTO t VALUES (7, 'b'); SELECT 1");
  EXPECT_THAT(GetSummaries({sequence}, MakeRefusedCommitHooks(1, 2)),
              ElementsAre("PERMISSION_DENIED 0:1"));
  EXPECT_EQ(ReadSavedRows(), "a");
}

TEST_F(PipelineExecutorTest, ConstraintErrorFromRefusedCommitIsReplaced) {
  const Json batch = MakeBatch({MakeInsert("a"), "INSERT INTO t VALUES (7, 'b')", "SELECT 1"});
  EXPECT_THAT(GetSummaries({batch, MakeExecute("SELECT 1")}, MakeRefusedCommitHooks(1, 2)),
              ElementsAre("OK", "PERMISSION_DENIED 0:1", "skipped", "PERMISSION_DENIED 0:1"));
}

TEST_F(PipelineExecutorTest, RetryableErrorAfterCommitIsPartiallySaved) {
  const Json sequence = MakeSequence(MakeInsert("a") + MakeInsert("b") + MakeInsert("c"));
  EXPECT_THAT(GetSummaries({MakeExecute("SELECT 1"), sequence, MakeExecute(MakeInsert("d"))},
                           MakeLockHooks(3)),
              ElementsAre("OK", "PARTIALLY_SAVED 1:2", "PARTIALLY_SAVED 1:2"));
  EXPECT_EQ(ReadSavedRows(), "a b");
}

TEST_F(PipelineExecutorTest, NothingIsSavedAfterRetryableError) {
  EXPECT_THAT(GetSummaries({MakeExecute(MakeInsert("a")), MakeExecute(MakeInsert("b")),
                            MakeExecute("SELECT 1")},
                           MakeLockHooks(0)),
              ElementsAre("SQLITE_BUSY", "SQLITE_BUSY", "OK"));
  EXPECT_THAT(GetSummaries({MakeExecute(MakeInsert("c"))}), ElementsAre("OK"));
  EXPECT_EQ(ReadSavedRows(), "c");
}

TEST_F(PipelineExecutorTest, TransactionEndsWithOverloadedStatement) {
  MemoryAccount other_account(budget_, kName);
  while (other_account.TryAdd(kMiB)) {
  }
  other_account.TryAdd(-static_cast<int64_t>(kMiB));
  const Json begin = MakeSequence("BEGIN;" + MakeInsert("a"));
  const Json overloaded = MakeExecute("SELECT zeroblob(2000000)");
  EXPECT_STATUS(RunPipeline({begin, overloaded, MakeExecute("COMMIT")}), kOverloaded);
  session_ = OpenSession();
  EXPECT_THAT(
      GetSummaries({MakeExecute(MakeInsert("b")), begin, overloaded, MakeExecute("COMMIT")}),
      ElementsAre("OK", "OK", "PARTIALLY_SAVED 0:1", "PARTIALLY_SAVED 0:1"));
  EXPECT_EQ(ReadSavedRows(), "b");
}

TEST_F(PipelineExecutorTest, NoErrorIsRetryableAfterUnknownOutcome) {
  EngineOptions options{.lease = LeaseOptions{.node_id = "other-node"}};
  options.limits.commit_timeout = std::chrono::seconds(2);
  session_.reset();
  ASSERT_OK(node_->Shutdown());
  node_ = &CreateEngine(options);
  session_ = OpenSession();
  const auto hold_writes = [this] { SetManifestWriteFault(StoreFault::HoldRequest()); };
  EXPECT_THAT(
      GetSummaries({MakeSequence(MakeInsert("a") + MakeInsert("b")), MakeExecute(MakeInsert("c"))},
                   MakeHooks({{1, hold_writes}})),
      ElementsAre("COMMIT_OUTCOME_UNKNOWN 0:1", "COMMIT_OUTCOME_UNKNOWN 0:1"));
  store_->SetFaultHook(nullptr);
  store_->ReleaseHeldRequests();
}

TEST_F(PipelineExecutorTest, SqlErrorInSequenceNamesSavedStatements) {
  const Json sequence =
      MakeSequence("BEGIN;" + MakeInsert("a") + "COMMIT; SELECT 1; SELECT missing");
  EXPECT_THAT(GetSummaries({sequence, MakeExecute(MakeInsert("b"))}),
              ElementsAre("SQLITE_ERROR 0:3", "OK"));
  EXPECT_EQ(ReadSavedRows(), "a b");
}

TEST_F(PipelineExecutorTest, RequestThatMayBeResentCannotCommit) {
  ASSERT_OK(
      RunPipeline({MakeSequence("CREATE VIRTUAL TABLE f USING fts4(x); INSERT INTO f VALUES "
                                "('a'); INSERT INTO f VALUES ('b')")}));
  for (const std::string& sql :
       {"\xEF\xBB\xBF" + MakeInsert("a"), "BEGIN;" + MakeInsert("a") + "COMMIT",
        std::string("SELECT optimize(f) FROM f LIMIT 1"), std::string("PRAGMA user_version = 2"),
        std::string("VACUUM")}) {
    EXPECT_STATUS(RunPipeline({MakeSequence(sql)}, *OpenSession(), {.allows_commit = false}),
                  kCommitNotAllowed)
        << sql;
  }
  EXPECT_THAT(GetSummaries({MakeSequence("BEGIN IMMEDIATE; SELECT * FROM t; COMMIT")},
                           {.allows_commit = false}),
              ElementsAre("OK"));
  EXPECT_EQ(QueryCold("SELECT count(*) FROM t; SELECT count(*) FROM f_segdir; PRAGMA user_version"),
            "0 2 1");
}

}  // namespace
}  // namespace coldpage
