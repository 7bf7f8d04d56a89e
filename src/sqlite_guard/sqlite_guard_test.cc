#include "sqlite_guard/sqlite_guard.h"

#include <sys/mman.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "btree/page_source_connection.h"
#include "sqlite_guard/abandonable_call.h"
#include "tests/support/assertions.h"
#include "tests/support/memory_page_source.h"
#include "tests/support/test_files.h"

namespace coldpage {
namespace {

thread_local int64_t allocated_bytes = 0;
thread_local int64_t max_allocated_bytes = INT64_MAX;

size_t CountOpenDescriptors() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
}

SqliteHandle OpenDatabase(const std::string& path) {
  sqlite3* connection = nullptr;
  EXPECT_EQ(sqlite3_open_v2(path.c_str(), &connection, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE,
                            nullptr),
            SQLITE_OK);
  return SqliteHandle(connection);
}

int ExecuteSql(const SqliteHandle& connection, const std::string& sql) {
  return sqlite3_exec(connection.get(), sql.c_str(), nullptr, nullptr, nullptr);
}

StatementHandle PrepareSql(const SqliteHandle& connection, const char* sql) {
  sqlite3_stmt* statement = nullptr;
  EXPECT_EQ(sqlite3_prepare_v2(connection.get(), sql, -1, &statement, nullptr), SQLITE_OK);
  return StatementHandle(statement);
}

std::string QueryText(const SqliteHandle& connection, const char* sql) {
  const StatementHandle statement = PrepareSql(connection, sql);
  if (sqlite3_step(statement.get()) != SQLITE_ROW) return sqlite3_errmsg(connection.get());
  return reinterpret_cast<const char*>(sqlite3_column_text(statement.get(), 0));
}

// Defines the SQL function callback(), which runs `callback`.
void DefineCallback(const SqliteHandle& connection, std::function<void()>& callback) {
  sqlite3_create_function(
      connection.get(), "callback", 0, SQLITE_UTF8, &callback,
      [](sqlite3_context* context, int, sqlite3_value**) {
        (*static_cast<std::function<void()>*>(sqlite3_user_data(context)))();
      },
      nullptr, nullptr);
}

std::string MakeDeepScript() {
  std::string sql = "CREATE VIEW v0 AS SELECT 1 AS x;";
  for (int index = 1; index <= 200; ++index) {
    sql += fmt::format("CREATE VIEW v{} AS SELECT (SELECT x FROM v{})", index, index - 1);
    for (int term = 0; term < 900; ++term) sql += "+1";
    sql += " AS x;";
  }
  return sql + "SELECT x FROM v200";
}

// Signals `target` repeatedly, from `delay` until the returned thread is destroyed.
std::jthread RequestStops(StopTarget& target, std::chrono::microseconds delay) {
  return std::jthread([&target, delay](const std::stop_token& token) {
    std::this_thread::sleep_for(delay);
    while (!token.stop_requested()) {
      target.RequestStop();
      std::this_thread::sleep_for(std::chrono::microseconds(500));
    }
  });
}

class SqliteGuardTest : public testing::Test {
 protected:
  static void SetUpTestSuite() {
    if (!IsSqliteGuardInstalled()) InstallSqliteGuard();
    SetSqliteMemoryChargeFunction([](int64_t byte_count) {
      if (allocated_bytes + byte_count > max_allocated_bytes) return false;
      allocated_bytes += byte_count;
      return true;
    });
  }

  void TearDown() override {
    EXPECT_EQ(allocated_bytes, 0);
    EXPECT_EQ(CountOpenDescriptors(), initial_descriptor_count_);
  }

  const size_t initial_descriptor_count_ = CountOpenDescriptors();
};

TEST_F(SqliteGuardTest, AbandonedConnectionFailsUntilItsLastHandleIsReleased) {
  SqliteHandle connection = OpenDatabase(":memory:");
  const StatementHandle statement = PrepareSql(connection, "SELECT ?");
  const std::string text(100'000, 'x');
  sqlite3_bind_text(statement.get(), 1, text.c_str(), -1, SQLITE_TRANSIENT);
  ASSERT_OK(CheckNotAbandoned(connection.get()));

  EXPECT_EQ(ExecuteSql(connection, MakeDeepScript()), SQLITE_TOOBIG);
  EXPECT_STATUS(CheckNotAbandoned(connection.get()), kLimitExceeded);
  EXPECT_EQ(ExecuteSql(connection, "SELECT 1"), SQLITE_TOOBIG);
  EXPECT_EQ(sqlite3_table_column_metadata(connection.get(), "main", "v0", "x", nullptr, nullptr,
                                          nullptr, nullptr, nullptr),
            SQLITE_TOOBIG);
  connection.reset();
  EXPECT_EQ(sqlite3_step(statement.get()), SQLITE_TOOBIG);
}

TEST_F(SqliteGuardTest, OverflowAbandonsOnlyTheInnermostConnection) {
  const SqliteHandle connection = OpenDatabase(":memory:");
  int inner_result_code = SQLITE_OK;
  std::function<void()> callback = [&] {
    inner_result_code = ExecuteSql(OpenDatabase(":memory:"), MakeDeepScript());
  };
  DefineCallback(connection, callback);
  EXPECT_EQ(QueryText(connection, "SELECT typeof(callback())"), "null");
  EXPECT_EQ(inner_result_code, SQLITE_TOOBIG);
}

TEST_F(SqliteGuardTest, GuardsThreadThatBlocksAllSignals) {
  const std::jthread thread([] {
    sigset_t signals;
    sigfillset(&signals);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    EXPECT_EQ(ExecuteSql(OpenDatabase(":memory:"), MakeDeepScript()), SQLITE_TOOBIG);
    StopTarget target;
    const std::jthread stopper = RequestStops(target, std::chrono::milliseconds(1));
    EXPECT_EQ(ExecuteSql(OpenDatabase(":memory:"),
                         "WITH RECURSIVE r(x) AS (SELECT 1 UNION ALL SELECT randomblob(9000) "
                         "FROM r) SELECT count(*) FROM r"),
              SQLITE_INTERRUPT);
  });
}

TEST_F(SqliteGuardTest, StopFlagEndsFileAccessWithoutSignal) {
  const TemporaryDirectory directory;
  const SqliteHandle connection = OpenDatabase(directory.GetPath("test.db"));
  ASSERT_EQ(ExecuteSql(connection,
                       "PRAGMA cache_size = 5; CREATE TABLE t AS SELECT zeroblob(1000000) AS x;"
                       "BEGIN; SELECT count(*) FROM t"),
            SQLITE_OK);
  StopTarget target;
  target.SetStopFlag();
  EXPECT_EQ(ExecuteSql(connection, "SELECT x FROM t"), SQLITE_INTERRUPT);
}

TEST_F(SqliteGuardTest, SorterUsesNoThreads) {
  const SqliteHandle connection = OpenDatabase(":memory:");
  EXPECT_EQ(QueryText(connection, "PRAGMA threads = 4"), "4");
  EXPECT_EQ(QueryText(connection, "PRAGMA threads"), "0");
}

TEST_F(SqliteGuardTest, StackCountsAsMemory) {
  // LIKE recurses once for each "%", and allocates nothing.
  const char* const sql = "SELECT hex(zeroblob(8000)) LIKE replace(hex(zeroblob(8000)), '0', '%0')";
  const SqliteHandle connection = OpenDatabase(":memory:");
  EXPECT_EQ(QueryText(connection, sql), "1");
  max_allocated_bytes = allocated_bytes + 600'000;
  EXPECT_EQ(ExecuteSql(connection, sql), SQLITE_NOMEM);
  EXPECT_STATUS(CheckNotAbandoned(connection.get()), kLimitExceeded);
  max_allocated_bytes = INT64_MAX;
}

// Uses the stack until it touches the reserve, and returns the depth of the recursion.
[[gnu::noinline]] int RecurseIntoReserve() {
  if (AbandonableCall::innermost_call->reason == AbandonReason::kStackExhausted) return 0;
  const volatile int depth = RecurseIntoReserve();
  const volatile char padding[1024] = {1};
  return depth + padding[0];
}

TEST_F(SqliteGuardTest, CallbackThatOverflowsRunsToItsEnd) {
  const SqliteHandle connection = OpenDatabase(":memory:");
  int depth = 0;
  std::function<void()> callback = [&] { depth = RecurseIntoReserve(); };
  DefineCallback(connection, callback);
  EXPECT_EQ(ExecuteSql(connection, "SELECT callback(), randomblob(100000)"), SQLITE_TOOBIG);
  EXPECT_GT(depth, 0);
}

TEST_F(SqliteGuardTest, StopSkipsNoFrameOfACallback) {
  const std::string text(100'000, 'x');
  for (int round = 0; round < 50; ++round) {
    const SqliteHandle connection = OpenDatabase(":memory:");
    std::atomic<bool> is_in_callback = false;
    // Nearly every signal interrupts SQLite's own code, above the frame of the callback.
    std::function<void()> callback = [&] {
      is_in_callback = true;
      sqlite3_free(sqlite3_mprintf("%q", text.c_str()));
      is_in_callback = false;
    };
    DefineCallback(connection, callback);
    StopTarget target;
    const std::jthread stopper = RequestStops(target, std::chrono::milliseconds(1));
    ASSERT_EQ(ExecuteSql(connection,
                         "WITH RECURSIVE r(x) AS (SELECT 1 UNION ALL "
                         "SELECT coalesce(callback(), hex(randomblob(1000))) FROM r) "
                         "SELECT count(*) FROM r"),
              SQLITE_INTERRUPT);
    ASSERT_FALSE(is_in_callback);
  }
}

// Parses, sorts in temporary files, takes process-wide mutexes and commits.
constexpr const char* kTransferScript = R"(
    PRAGMA synchronous = OFF; PRAGMA cache_size = 5; PRAGMA temp.cache_size = 5;
    BEGIN;
    UPDATE accounts SET balance = balance - 1, padding = randomblob(30000) WHERE id = 1;
    CREATE TEMP TABLE copies AS SELECT a.* FROM accounts a, accounts, accounts ORDER BY random();
    DROP TABLE copies;
    REPLACE INTO search(rowid, body) VALUES (1, json_array(datetime('now', 'localtime')));
    UPDATE accounts SET balance = balance + 1 WHERE id = 2;
    COMMIT)";

void AbandonTransfersRepeatedly(const std::string& path) {
  ASSERT_EQ(ExecuteSql(OpenDatabase(path),
                       "CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance, padding);"
                       "INSERT INTO accounts(balance) VALUES (0), (0);"
                       "CREATE VIRTUAL TABLE search USING fts5(body)"),
            SQLITE_OK);
  for (int round = 0; round < 500; ++round) {
    {
      const SqliteHandle connection = OpenDatabase(path);
      StopTarget target;
      const std::jthread stopper = RequestStops(target, std::chrono::microseconds(round * 7));
      while (ExecuteSql(connection, kTransferScript) == SQLITE_OK) {
      }
      ASSERT_EQ(sqlite3_errcode(connection.get()), SQLITE_INTERRUPT)
          << sqlite3_errmsg(connection.get());
    }
    ASSERT_EQ(
        QueryText(OpenDatabase(path),
                  "SELECT integrity_check || sum(balance) FROM accounts, pragma_integrity_check"),
        "ok0");
    ASSERT_EQ(allocated_bytes, 0);
  }
}

TEST_F(SqliteGuardTest, StopAtAnyInstructionLeaksNothingAndKeepsTransactionsAtomic) {
  const TemporaryDirectory directory;
  const std::jthread first(AbandonTransfersRepeatedly, directory.GetPath("first.db"));
  const std::jthread second(AbandonTransfersRepeatedly, directory.GetPath("second.db"));
}

TEST_F(SqliteGuardTest, PageSourceConnectionHasAMemoryLimit) {
  const TemporaryDirectory directory;
  RunSqlOnFile(directory.GetPath("test.db"), "CREATE TABLE t(x)");
  MemoryPageSource pages(ReadTestFile(directory.GetPath("test.db")));
  const Result<SqliteHandle> connection = OpenPageSourceConnection(pages);
  ASSERT_OK(connection);
  EXPECT_EQ(ExecuteSql(*connection, "SELECT randomblob(300000000)"), SQLITE_NOMEM);
  EXPECT_EQ(QueryText(*connection, "SELECT count(*) FROM t"), "0");
}

TEST_F(SqliteGuardTest, StopSignalWithoutRequestIsIgnored) {
  const SqliteHandle connection = OpenDatabase(":memory:");
  StopTarget().RequestStop();
  std::function<void()> callback = [] { raise(SIGURG); };
  DefineCallback(connection, callback);
  EXPECT_EQ(ExecuteSql(connection, "SELECT callback(), randomblob(100000)"), SQLITE_OK);
}

TEST_F(SqliteGuardTest, StopTargetInACallbackLeavesTheEnclosingCallRunning) {
  const SqliteHandle connection = OpenDatabase(":memory:");
  std::function<void()> callback = [] { StopTarget().RequestStop(); };
  DefineCallback(connection, callback);
  EXPECT_EQ(ExecuteSql(connection, "SELECT callback(), randomblob(100000)"), SQLITE_OK);
}

TEST_F(SqliteGuardTest, OtherFaultsStayFatal) {
  // The child processes start without `log_path`, since a sanitizer report file fails CI.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  for (const char* name : {"ASAN_OPTIONS", "TSAN_OPTIONS", "UBSAN_OPTIONS"}) unsetenv(name);
  EXPECT_DEATH(*static_cast<volatile char*>(
                   mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) = 1,
               "");
  EXPECT_DEATH(raise(SIGSEGV), "");
}

TEST_F(SqliteGuardTest, RoundsBlocksUpToWholeWords) {
  void* const block = sqlite3_malloc(10);
  EXPECT_EQ(sqlite3_msize(block), 16U);
  sqlite3_free(block);
}

}  // namespace
}  // namespace coldpage
