// What the reads of a session contribute to hydration and to its decompression, on virtual time.

#include "vfs/transaction_manager.h"

#include "tests/support/engine_fixture.h"
#include "tests/support/skewed_runtime.h"
#include "tests/support/test_files.h"

namespace coldpage {
namespace {

class IdleCpuRuntime final : public SkewedRuntime {
 public:
  using SkewedRuntime::SkewedRuntime;
  size_t GetIdleCpuCount() override { return 1; }
};

// The runtime outlives the engines of the fixture.
struct IdleCpuRuntimeOwner {
  std::optional<IdleCpuRuntime> idle_cpu_runtime;
};

class SessionHydrationTest : protected IdleCpuRuntimeOwner, public EngineFixture {
 protected:
  static constexpr uint32_t kRowCount = 8000;  // Each has a leaf.
  static constexpr uint32_t kOwnerCount = 20;
  static constexpr uint32_t kPageSize = 4096;

  SessionHydrationTest() {
    const TemporaryDirectory directory;
    const std::string path = directory.GetPath("source.db");
    RunSqlOnFile(path, fmt::format("CREATE TABLE t(id INTEGER PRIMARY KEY, owner, body);"
                                   "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL "
                                   "SELECT n + 1 FROM series LIMIT {}) "
                                   "INSERT INTO t SELECT n, n % {}, randomblob(2500) FROM series;"
                                   "CREATE INDEX t_owner ON t(owner)",
                                   kRowCount, kOwnerCount));
    file_ = ReadTestFile(path);
    EXPECT_OK(ImportDatabase(*tool_->engine, path, kTenant, {.should_overwrite = true}));
  }

  void ExpectPage(TransactionManager& session, PageNumber page_number) {
    const size_t offset = size_t{page_number - 1} * kPageSize;
    std::string page(kPageSize, 0);
    ASSERT_OK(session.Read(offset, page));
    EXPECT_EQ(page, file_.substr(offset, kPageSize)) << "page_number=" << page_number;
  }

  // Returns how many bytes the cache gains while `sql` reads `read_count` scattered hydrated pages.
  uint64_t MeasureDecodedBytes(const std::string& sql, uint32_t read_count, bool is_write) {
    if (!idle_cpu_runtime) options_.runtime = &idle_cpu_runtime.emplace(runtime_);
    const TestProcess& process = StartProcess();
    // A statement that is known at the start of its transaction would be prefetched.
    std::optional<BoundStatement> statement;
    TransactionManager session(*process.engine, process.Open(), {}, [&] { return statement; });
    EXPECT_OK(process.Open()->BeginRead({}));  // A wake that does not read the hydration copy.
    EXPECT_OK(is_write ? session.BeginWrite(5s) : session.BeginRead());
    session.GetVersion().snapshot->StartHydration(false);
    runtime_.SleepFor(3 * kStoreDelay);
    statement = BoundStatement{sql};
    process.store->ResetCounters();
    const uint64_t start_bytes = process.engine->GetCache().GetStats().memory_bytes;
    for (uint32_t index = 1; index <= read_count; ++index) {
      ExpectPage(session, kRowCount - index * kOwnerCount);
    }
    runtime_.SleepFor(kStoreDelay);
    const uint64_t end_bytes = process.engine->GetCache().GetStats().memory_bytes;
    EXPECT_EQ(process.CountRequests(StoreMethod::kGet, "/objects/"), 0);
    session.EndTransaction();
    return end_bytes - start_bytes;
  }

  std::string file_;
};

TEST_F(SessionHydrationTest, ScatteredReadsHaveTheOtherPagesOfTheStatementDecoded) {
  for (const bool is_write : {false, true}) {
    const std::string sql = is_write ? "INSERT INTO t(body) SELECT max(body) FROM t WHERE owner = 3"
                                     : "SELECT max(body) FROM t WHERE owner = 3";
    const uint64_t bytes_per_read = MeasureDecodedBytes(sql, 90, is_write) / 90;
    EXPECT_GT(MeasureDecodedBytes(sql, 100, is_write), 300 * bytes_per_read) << sql;
  }
}

}  // namespace
}  // namespace coldpage
