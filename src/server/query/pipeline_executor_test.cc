#include "server/query/pipeline_executor.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "db/engine/request_tracking.h"
#include "server/api/pipeline_parser.h"
#include "tests/support/failing_allocator.h"
#include "tests/support/vfs_fixture.h"
#include "util/exceptions.h"

namespace coldpage {
namespace {

using testing::ElementsAre;

// Each test runs pipelines on a node that owns the table t(body).
struct RunOptions {
  bool allows_commit = true;
  std::function<Status(bool)> check_progress = [](bool) { return Status(); };
  TrackedRequest* tracked_request = nullptr;
};

class FunctionMonitor final : public ProgressMonitor {
 public:
  explicit FunctionMonitor(const RunOptions& options) : options_(options) {}

  Status CheckProgress(Phase phase) override {
    if (phase == Phase::kCheckingIndexes || phase == Phase::kEndingWrite) return {};
    return options_.check_progress(phase == Phase::kStepping);
  }

 private:
  const RunOptions& options_;
};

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

  void ReplaceNode(const EngineOptions& options) {
    session_.reset();
    ASSERT_OK(node_->Shutdown());
    node_ = &CreateEngine(options);
    session_ = OpenSession();
    ASSERT_OK(RunPipeline({MakeExecute("PRAGMA user_version = 2")}));
  }

  // Blocks until the deferred commits of the running pipeline are saved.
  void WaitForQueuedCommits() {
    ASSERT_OK(GetValueOrThrow(node_->OpenDatabase(kName))->FinishBackgroundWork());
  }

  // Returns the code of each statement, followed by its saved position if it has one.
  Result<Summaries> RunPipeline(const std::vector<Json>& requests, SqlSession& session,
                                const RunOptions& options) {
    std::string body = Json{{"requests", requests}}.dump();
    ASSIGN_OR_RETURN(Pipeline pipeline, ParsePipeline(body, false));
    MemoryAccount account(budget_, kName);
    StoredSql stored_sql;
    RETURN_IF_ERROR(ResolveStoredSql(pipeline, stored_sql, account));
    FunctionMonitor monitor(options);
    RequestContext context;
    context.permissions.allows_commit = options.allows_commit;
    context.SetProgressMonitor(&monitor);
    PipelineOutcome outcome;
    const Status status = CatchExceptions([&]() -> Status {
      ASSIGN_OR_RETURN(outcome, ExecutePipeline(pipeline, session, context,
                                                {.result_account = &account,
                                                 .tracked_request = options.tracked_request}));
      return {};
    });
    allocation_countdown = 0;
    last_commits_ = context.commits;
    RETURN_IF_ERROR(status);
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
  Result<Summaries> RunPipeline(const std::vector<Json>& requests, const RunOptions& options = {}) {
    return RunPipeline(requests, *session_, options);
  }
  Summaries GetSummaries(const std::vector<Json>& requests, const RunOptions& options = {}) {
    return GetValueOrThrow(RunPipeline(requests, options));
  }

  // Calls each hook before the SQL statement with its index. These statements are too short for
  // any other progress check.
  static RunOptions MakeHooks(std::map<int, std::function<void()>> hooks) {
    return {.check_progress = [hooks = std::move(hooks), index = 0](bool) mutable {
      if (const auto hook = hooks.find(index++); hook != hooks.end()) hook->second();
      return Status();
    }};
  }

  // Queues the insert of row 7 by another client. It is refused when RefuseQueuedCommit is called.
  void QueueCommit() {
    WaitForQueuedCommits();
    StoreFault fault = StoreFault::Fail(StatusCode::kPermissionDenied);
    fault.hold = StoreFault::Hold::kBeforeReply;
    SetManifestWriteFault(fault);
    other_client_ = std::jthread([this] {
      EXPECT_OK(
          RunPipeline({MakeExecute("INSERT INTO t VALUES (7, 'refused')")}, *OpenSession(), {}));
    });
    ASSERT_TRUE(store_->WaitForHeldRequests(1));
    // The manifest write can start before the other client has released the writer lock.
    WriterContext writer_session;
    const auto database = GetValueOrThrow(node_->OpenDatabase(kName));
    ASSERT_OK(database->BeginWrite({}, writer_session, std::chrono::minutes(1)));
  }
  void RefuseQueuedCommit() {
    store_->SetFaultHook(nullptr);
    store_->ReleaseHeldRequests();
    other_client_.join();
  }
  RunOptions MakeRefusedCommitHooks(int queue_index, int refusal_index) {
    return MakeHooks({{queue_index, [this] { QueueCommit(); }},
                      {refusal_index, [this] { RefuseQueuedCommit(); }}});
  }

  // Another client holds the writer lock during the statement with `index`.
  RunOptions MakeLockHooks(int index) {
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
  CommitState last_commits_;  // Of the last pipeline.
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
  ReplaceNode(options);
  const auto hold_writes = [this] {
    WaitForQueuedCommits();
    SetManifestWriteFault(StoreFault::HoldRequest());
  };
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

// The first manifest write of each script is held until its last statement starts.
class DeferredCommitTest : public PipelineExecutorTest {
 protected:
  // `faults` apply to the manifest writes in order, and the last one to all later writes.
  RunOptions HoldFirstWrite(int last_statement_index, std::vector<StoreFault> faults = {{}}) {
    store_->SetFaultHook([this, faults = std::move(faults)](const StoreRequest& request) {
      if (request.method != StoreMethod::kPut || request.key != GetManifestKey(kName)) {
        return StoreFault();
      }
      const size_t index = write_count_++;
      StoreFault fault = faults[std::min(index, faults.size() - 1)];
      if (index == 0) fault.hold = StoreFault::Hold::kBeforeApply;
      return fault;
    });
    write_count_ = 0;
    RunOptions options = MakeHooks({{1, [this] { EXPECT_TRUE(store_->WaitForHeldRequests(1)); }},
                                    {last_statement_index, [this] {
                                       if (before_release_) std::jthread(before_release_).join();
                                       store_->ReleaseHeldRequests();
                                     }}});
    request_ = {.identity = {.id = {kFutureRequestTime, GetSystemRuntime().GenerateRandom()}}};
    options.tracked_request = &request_;
    return options;
  }

  // Returns the statement count in the saved record of `request_`, or zero.
  size_t ReadRecordedStatementCount() {
    Engine& engine = CreateEngine();
    const auto database = GetValueOrThrow(engine.OpenDatabase(kName));
    EXPECT_OK(database->BeginRead({}));
    TrackedRequest copy{request_.identity};
    EXPECT_OK(AdmitRequest(engine, kName, copy));
    return copy.lookup.position.statement_count;
  }

  static constexpr uint64_t kFutureRequestTime = uint64_t{1} << 50;
  const StoreFault refusal_ = StoreFault::Fail(StatusCode::kPermissionDenied);
  std::atomic<size_t> write_count_ = 0;
  std::function<void()> before_release_;
  TrackedRequest request_;

 private:
  void TearDown() override { store_->SetFaultHook(nullptr); }
};

TEST_F(DeferredCommitTest, EachRequestTypeSharesManifestWrites) {
  constexpr int kInsertCount = 30;
  std::vector<std::string> statements(kInsertCount, MakeInsert("a"));
  statements.emplace_back("DELETE FROM t WHERE 0");
  std::vector<Json> executes;
  std::ranges::transform(statements, std::back_inserter(executes), MakeExecute);
  const Json sequence = MakeSequence(fmt::format("{}", fmt::join(statements, "")));
  for (const auto& requests :
       {executes, std::vector(1, MakeBatch(statements)), std::vector(1, sequence)}) {
    EXPECT_THAT(GetSummaries(requests, HoldFirstWrite(kInsertCount)), testing::Each("OK"));
    EXPECT_EQ(write_count_, 2);
    EXPECT_TRUE(last_commits_.IsLastCommitSaved());
  }
  EXPECT_EQ(ReadRecordedStatementCount(), kInsertCount);
  EXPECT_EQ(QueryCold("SELECT count(*) FROM t"), std::to_string(3 * kInsertCount));
}

TEST_F(DeferredCommitTest, OtherClientReadsNoDeferredCommit) {
  before_release_ = [this] {
    EXPECT_THAT(GetValueOrThrow(RunPipeline({MakeExecute("SELECT * FROM u")}, *OpenSession(), {})),
                ElementsAre("SQLITE_ERROR"));
  };
  const Json batch = MakeBatch({"CREATE TABLE u(x)", "SELECT * FROM u", MakeInsert("a")});
  EXPECT_THAT(GetSummaries({batch}, HoldFirstWrite(2)), testing::Each("OK"));
}

TEST_F(DeferredCommitTest, RefusedSharedWriteReplacesResultsAndConditions) {
  const Json batch = MakeBatch({MakeInsert("a"), MakeInsert("b"), MakeInsert("c"), "SELECT 1"});
  EXPECT_THAT(
      GetSummaries({batch, MakeExecute(MakeInsert("d"))}, HoldFirstWrite(4, {{}, refusal_, {}})),
      ElementsAre("OK", "PERMISSION_DENIED 0:1", "skipped", "skipped", "PERMISSION_DENIED 0:1"));
  EXPECT_EQ(ReadSavedRows(), "a");
  EXPECT_EQ(ReadRecordedStatementCount(), 1);
  EXPECT_TRUE(last_commits_.MayHaveCommitted());
  EXPECT_FALSE(last_commits_.IsLastCommitSaved());
}

TEST_F(DeferredCommitTest, SqlErrorNamesOnlySavedCommits) {
  const Json sequence =
      MakeSequence(MakeInsert("a") + MakeInsert("b") + "INSERT INTO t VALUES (2, 'conflict')");
  EXPECT_THAT(GetSummaries({sequence}, HoldFirstWrite(2, {{}, refusal_, {}})),
              ElementsAre("PERMISSION_DENIED 0:1"));
  EXPECT_EQ(ReadSavedRows(), "a");
}

TEST_F(DeferredCommitTest, RefusedFirstWriteFailsTheWholeRequest) {
  const Json sequence = MakeSequence("CREATE TABLE u(x);" + MakeInsert("a") + MakeInsert("b"));
  EXPECT_STATUS(RunPipeline({sequence}, HoldFirstWrite(2, {refusal_, {}})), kPermissionDenied);
  EXPECT_FALSE(last_commits_.MayHaveCommitted());
  EXPECT_EQ(ReadRecordedStatementCount(), 0);
  session_ = OpenSession();
  EXPECT_THAT(GetSummaries({sequence}, {.tracked_request = &request_}), ElementsAre("OK"));
  EXPECT_EQ(ReadSavedRows(), "a b");
}

TEST_F(DeferredCommitTest, TakeoverFencesAllDeferredCommits) {
  ReplaceNode({});  // Without a lease, a takeover need not wait for the held write.
  before_release_ = [this] { RunSql(Open().get(), MakeInsert("other")); };
  const Json sequence = MakeSequence(MakeInsert("a") + MakeInsert("b") + MakeInsert("c"));
  EXPECT_STATUS(RunPipeline({sequence}, HoldFirstWrite(2)), kFenced);
  EXPECT_FALSE(last_commits_.MayHaveCommitted());
  EXPECT_EQ(ReadSavedRows(), "other");
}

TEST_F(DeferredCommitTest, UnresolvedSharedWriteMakesItsStatementsUnknown) {
  EngineOptions options{.lease = LeaseOptions{.node_id = "other-node"}};
  options.limits.commit_timeout = std::chrono::seconds(2);
  ReplaceNode(options);
  const Json batch = MakeBatch({MakeInsert("a"), MakeInsert("b"), "SELECT 1", MakeInsert("c")});
  const std::string unknown = "COMMIT_OUTCOME_UNKNOWN 0:1";
  EXPECT_THAT(GetSummaries({batch}, HoldFirstWrite(3, {{}, StoreFault::HoldRequest()})),
              ElementsAre("OK", unknown, unknown, unknown));
  store_->SetFaultHook(nullptr);
  store_->ReleaseHeldRequests();
}

// The wait for the first commit also starts the flush that this commit has made due.
TEST_F(DeferredCommitTest, FailedAllocationHidesNoSavedCommit) {
  constexpr int kAllocationCount = 160;  // Those of the second statement.
  const Json sequence = MakeSequence(MakeInsert("a") + MakeInsert("b"));
  for (int allocation_number = 1; allocation_number <= kAllocationCount; ++allocation_number) {
    ReplaceNode({.pack_limits = {.flush_log_bytes = 1}});
    ASSERT_THAT(GetSummaries({MakeExecute("DELETE FROM t")}), ElementsAre("OK"));
    WaitForQueuedCommits();
    const auto fail_allocation = [&] {
      EXPECT_TRUE(store_->WaitForHeldRequests(1));
      store_->SetFaultHook(nullptr);
      store_->ReleaseHeldRequests();
      allocation_countdown = allocation_number;
    };
    SetManifestWriteFault(StoreFault::HoldRequest());
    const Result<Summaries> summaries = RunPipeline({sequence}, MakeHooks({{1, fail_allocation}}));
    EXPECT_TRUE(last_commits_.MayHaveCommitted()) << allocation_number;
    session_.reset();
    std::ignore = node_->Shutdown();  // It reports an allocation that has closed the commit queue.
    node_ = &CreateEngine();
    const bool has_succeeded = summaries.ok() && summaries->front() == "OK";
    EXPECT_THAT(ReadSavedRows(), testing::AnyOf(has_succeeded ? "a b" : "a", "a b"));
  }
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
