// Applies random operations to a Coldpage database and to an ordinary file, and compares every
// result. COLDPAGE_FIRST_SEED and COLDPAGE_SEED_COUNT select the seeds.

#include <fmt/ranges.h>

#include "tests/compatibility/sql_generator.h"
#include "tests/compatibility/sql_runner.h"
#include "tests/support/vfs_fixture.h"

namespace coldpage {
namespace {

constexpr int kStepCount = 400;
constexpr int kDefaultSeedCount = 4;

int GetEnvironmentNumber(const char* name, int default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoi(text);
}

SqliteHandle OpenLocalFile(const std::string& path) {
  sqlite3* connection = nullptr;
  EXPECT_EQ(sqlite3_open(path.c_str(), &connection), SQLITE_OK);
  RunSql(connection, "PRAGMA synchronous = OFF");
  return SqliteHandle(connection);
}

int CopyDatabase(sqlite3* source, sqlite3* destination, int pages_per_step) {
  sqlite3_backup* backup = sqlite3_backup_init(destination, "main", source, "main");
  if (backup == nullptr) return sqlite3_errcode(destination);
  while (sqlite3_backup_step(backup, pages_per_step) == SQLITE_OK) continue;
  return sqlite3_backup_finish(backup) & 0xff;
}

// One connection to each database.
struct ConnectionPair {
  bool IsInTransaction() const { return sqlite3_get_autocommit(expected.get()) == 0; }
  // SQLite can keep a read lock after a constraint failure rolled the transaction back.
  bool HoldsLock() const { return sqlite3_txn_state(expected.get(), "main") != SQLITE_TXN_NONE; }

  SqliteHandle expected;
  SqliteHandle actual;
};

class DifferentialTest : public VfsTest, public testing::WithParamInterface<int> {
 protected:
  // The engines have cache files in `directory_`.
  void TearDown() override {
    CloseWriters();
    observer_ = {};
    engines_.clear();
  }

  void CreateDatabases() {
    StartWriterProcess();
    Compare(writers_[0], {"PRAGMA page_size = " + DrawPageSize()});
    Compare(writers_[0], {fmt::format("PRAGMA auto_vacuum = {}", sql_.DrawNumber(3))});
    Compare(writers_[0],
            {"PRAGMA encoding = " + sql_.DrawChoice({"UTF8", "UTF8", "UTF16le", "UTF16be"})});
    for (const BoundStatement& statement : sql_.GenerateSetup()) Compare(writers_[0], statement);
    if (is_concurrent_) RunSql(writers_[0].expected.get(), "PRAGMA journal_mode = WAL");
    OpenPair(writers_[1], *engine_);
    OpenPair(observer_, observer_engine_);
  }

  void RunStep() {
    // With a rollback journal, a transaction on the ordinary file blocks other connections.
    const ConnectionPair& current = writers_[writer_index_];
    if (is_concurrent_ || !(current.IsInTransaction() || current.HoldsLock())) {
      if (sql_.DrawNumber(4) == 0) writer_index_ ^= 1;
      if (sql_.DrawNumber(4) == 0) Compare(observer_, sql_.GenerateQuery());
    }
    ConnectionPair& pair = writers_[writer_index_];
    const int percentile = sql_.DrawNumber(100);
    if (percentile < 40) return Compare(pair, sql_.GenerateWrite());
    if (percentile < 53) return Compare(pair, sql_.GenerateQuery());
    if (percentile < 69) return Compare(pair, sql_.GenerateTransactionControl());
    if (percentile < 78) return Compare(pair, sql_.GenerateSchemaChange());
    if (percentile < 85) return Compare(pair, sql_.GeneratePragma());
    if (percentile < 87) return SetJournalOrLockingMode(pair);
    if (percentile < 90) return CompareBlobAccess(pair);
    if (percentile < 93) return CompareInterleavedCursor(pair);
    EndTransactions();
    RunMaintenanceStep(pair);
  }

  void RunMaintenanceStep(ConnectionPair& pair) {
    const int choice = sql_.DrawNumber(10);
    Record(fmt::format("maintenance step {}", choice));
    switch (choice) {
      case 0:
        if (!is_concurrent_) Compare(pair, {"PRAGMA page_size = " + DrawPageSize()});
        return Compare(pair, {"VACUUM"});
      case 1:
        ASSERT_OK(CompactDatabase(*engine_, kName));
        return CompareColdQueries(kName);
      case 2:
        ASSERT_OK(CollectGarbage(*engine_, kName, false));
        return CompareColdDatabase();
      case 3:
        return SaveVersion(pair);
      case 4:
        return RestoreSavedVersion();
      case 5:
        return OverwriteWithBackup(pair);
      case 6:
        return ExportAndImport();
      case 7:
        ASSERT_OK(ForkDatabase(*engine_, kName, "fork", {.should_overwrite = true}));
        return CompareColdQueries("fork");
      case 8:
        return StartWriterProcess();
      default:
        return CompareColdQueries(kName);
    }
  }

  void EndTransactions() {
    for (ConnectionPair& pair : writers_) {
      if (pair.IsInTransaction()) Compare(pair, {"COMMIT"});
      if (pair.IsInTransaction()) Compare(pair, {"ROLLBACK"});
    }
  }

  void CompareColdDatabase() {
    const SqliteHandle connection = Open(CreateEngine());
    CompareDatabase(connection.get());
    CompareDatabase(observer_.actual.get());
  }

  std::string GetRecentSteps() const { return fmt::to_string(fmt::join(recent_steps_, "\n")); }

  int successful_statement_count_ = 0;

 private:
  void Record(const std::string& step) {
    recent_steps_.push_back(step);
    if (recent_steps_.size() > 30) recent_steps_.pop_front();
  }

  std::string DrawPageSize() { return sql_.DrawChoice({"512", "1024", "4096", "4096", "65536"}); }

  EngineOptions DrawEngineOptions() {
    EngineOptions options{.transfer_concurrency = 2};
    options.limits.rewrite_publish_delay = std::chrono::milliseconds(sql_.DrawNumber(10));
    options.limits.boot_hint_delay = std::chrono::milliseconds(sql_.DrawNumber(50));
    options.pack_limits.max_inline_commit_bytes >>= sql_.DrawNumber(6);
    options.pack_limits.flush_log_bytes >>= sql_.DrawNumber(4);
    options.pack_limits.compaction_overlay_bytes >>= sql_.DrawNumber(6);
    if (sql_.DrawNumber(3) != 0) options.pack_limits.min_saved_boot_bytes = 0;
    if (sql_.DrawNumber(3) == 0) options.cache.memory_bytes = 4 * kMiB;
    if (sql_.DrawNumber(3) == 0) {
      options.cache.disk_directory = directory_.GetPath(fmt::format("cache-{}", engines_.size()));
    }
    return options;
  }

  // Coldpage parses the schema in the open, and the time of that decides which statistics it has.
  void OpenPair(ConnectionPair& pair, Engine& engine) {
    pair = {};
    pair = {OpenLocalFile(path_), Open(engine)};
    Compare(pair, {"SELECT count(*) FROM sqlite_schema"});
  }

  void CloseWriters() {
    for (ConnectionPair& pair : writers_) pair = {};
  }

  void StartWriterProcess() {
    CloseWriters();
    ASSERT_OK(engine_->Shutdown());
    engine_ = &CreateEngine(DrawEngineOptions());
    for (ConnectionPair& pair : writers_) OpenPair(pair, *engine_);
  }

  void Compare(ConnectionPair& pair, const BoundStatement& statement) {
    const ComparableResult expected = RunStatement(pair.expected.get(), statement);
    Record(fmt::format("connection {}, code {}: {}", &pair == &observer_ ? 2 : &pair - writers_,
                       expected.result_code, statement.sql));
    ASSERT_EQ(RunStatement(pair.actual.get(), statement), expected) << GetLastError().ToString();
    ASSERT_EQ(sqlite3_get_autocommit(pair.actual.get()) == 0, pair.IsInTransaction());
    if (expected.result_code == SQLITE_OK) ++successful_statement_count_;
  }

  // No mode changes a result, so the ordinary file keeps its own.
  void SetJournalOrLockingMode(ConnectionPair& pair) {
    const std::string pragma = sql_.DrawChoice(
        {"journal_mode = WAL", "journal_mode = OFF", "journal_mode = MEMORY", "mmap_size = 1000000",
         "journal_mode = PERSIST", "journal_mode = TRUNCATE", "journal_mode = DELETE",
         "locking_mode = EXCLUSIVE", "locking_mode = NORMAL", "journal_size_limit = 1000"});
    Record("PRAGMA " + pragma);
    EXPECT_EQ(TrySql(pair.actual.get(), "PRAGMA " + pragma), SQLITE_OK);
    // The pragma can load the schema.
    Compare(pair, {"SELECT count(*) FROM sqlite_schema"});
  }

  void CompareBlobAccess(ConnectionPair& pair) {
    const int row_id = sql_.DrawNumber(8);
    const int offset = sql_.DrawNumber(5000);
    const std::string new_bytes = sql_.DrawBytes(sql_.DrawNumber(20'000));
    const auto access_blob = [&](sqlite3* connection) {
      sqlite3_blob* blob = nullptr;
      const int open_code =
          sqlite3_blob_open(connection, "main", "files", "body", row_id, 1, &blob);
      if (open_code != SQLITE_OK) return std::to_string(open_code);
      const int write_code = sqlite3_blob_write(blob, new_bytes.data(), new_bytes.size(), offset);
      std::string body(sqlite3_blob_bytes(blob), 0);
      const int read_code = sqlite3_blob_read(blob, body.data(), body.size(), 0);
      return fmt::format("{} {} {} {}", write_code, read_code, sqlite3_blob_close(blob),
                         std::hash<std::string>()(body));
    };
    Record(fmt::format("connection {}: blob of row {}", &pair - writers_, row_id));
    ASSERT_EQ(access_blob(pair.actual.get()), access_blob(pair.expected.get()));
  }

  // Writes, commits and rolls back while a statement is between two rows.
  void CompareInterleavedCursor(ConnectionPair& pair) {
    const BoundStatement scan{fmt::format("SELECT * FROM {} ORDER BY id", sql_.DrawTable())};
    const StatementHandle expected = PrepareAndBind(pair.expected.get(), scan);
    const StatementHandle actual = PrepareAndBind(pair.actual.get(), scan);
    ASSERT_EQ(actual == nullptr, expected == nullptr);
    for (int row_index = 0; expected && row_index < 200 && !HasFailure(); ++row_index) {
      const int result_code = sqlite3_step(expected.get());
      ASSERT_EQ(sqlite3_step(actual.get()), result_code) << GetLastError().ToString();
      if (result_code != SQLITE_ROW) break;
      ASSERT_EQ(FormatRow(actual.get()), FormatRow(expected.get()));
      if (row_index % 40 != 0) continue;
      Record(fmt::format("connection {}: paused {}", &pair - writers_, scan.sql));
      ConnectionPair& writer = is_concurrent_ ? writers_[sql_.DrawNumber(2)] : pair;
      Compare(writer,
              sql_.DrawNumber(2) == 0 ? sql_.GenerateWrite() : sql_.GenerateTransactionControl());
    }
  }

  void CompareDatabase(sqlite3* actual) {
    const SqliteHandle expected = OpenLocalFile(path_);
    ASSERT_EQ(DumpDatabase(actual), DumpDatabase(expected.get())) << GetLastError().ToString();
    const BoundStatement check{"PRAGMA integrity_check"};
    ASSERT_EQ(RunStatement(actual, check), RunStatement(expected.get(), check));
  }

  // Each query is the first of its process, so it is planned by the prefetch interpreter.
  void CompareColdQueries(const std::string& database_name) {
    const SqliteHandle expected_connection = OpenLocalFile(path_);
    for (int index = 0; index < 6; ++index) {
      ASSERT_OK(cold_engine_.DropCaches(false));
      const BoundStatement query = sql_.GenerateQuery();
      Record("cold: " + query.sql);
      const ComparableResult expected = RunStatement(expected_connection.get(), query);
      if (index % 2 == 0) {
        const std::string uri = fmt::format("file:{}?vfs=coldpage-test", database_name);
        ASSERT_EQ(RunStatement(Open(cold_engine_, uri).get(), query), expected);
      } else {
        const Result<std::string> rows = RunRequest(cold_engine_, database_name, query);
        ASSERT_EQ(rows.ok() ? *rows : rows.status().message(), expected.text);
      }
    }
  }

  // Reads the Coldpage database through the backup API.
  void SaveVersion(ConnectionPair& pair) {
    saved_label_ = fmt::format("saved-{}", successful_statement_count_);
    saved_path_ = directory_.GetPath(saved_label_);
    std::ignore = DeleteSnapshotLabel(*engine_, kName, saved_label_);
    ASSERT_OK(CreateSnapshotLabel(*engine_, kName, saved_label_));
    const SqliteHandle copy = OpenLocalFile(saved_path_);
    ASSERT_EQ(CopyDatabase(pair.actual.get(), copy.get(), 100), SQLITE_OK);
    RunSql(pair.expected.get(), "SELECT count(*) FROM sqlite_schema");
    CompareDatabase(OpenLocalFile(saved_path_).get());
  }

  // The observer's Coldpage connection stays open, with the pages and schema of the later version.
  void RestoreSavedVersion() {
    if (saved_label_.empty()) return;
    CloseWriters();
    observer_.expected.reset();
    ASSERT_OK(RestoreDatabase(*engine_, kName, saved_label_));
    std::filesystem::copy(saved_path_, path_, std::filesystem::copy_options::overwrite_existing);
    observer_.expected = OpenLocalFile(path_);
    if (is_concurrent_) RunSql(observer_.expected.get(), "PRAGMA journal_mode = WAL");
    StartWriterProcess();
    CompareDatabase(observer_.actual.get());
  }

  void OverwriteWithBackup(ConnectionPair& pair) {
    if (saved_label_.empty()) return;
    const SqliteHandle source = OpenLocalFile(saved_path_);
    ASSERT_EQ(CopyDatabase(source.get(), pair.actual.get(), 50),
              CopyDatabase(source.get(), pair.expected.get(), 50));
  }

  void ExportAndImport() {
    const std::string path = directory_.GetPath("export.db");
    ASSERT_OK(ExportDatabase(*engine_, kName, path, {.should_overwrite = true}));
    CompareDatabase(OpenLocalFile(path).get());
    ASSERT_OK(ImportDatabase(*engine_, path, kName, {.should_overwrite = true}));
    StartWriterProcess();
  }

  const TemporaryDirectory directory_;
  SqlGenerator sql_{static_cast<uint64_t>(GetParam())};
  const std::string path_ = directory_.GetPath("expected.db");
  // Whether transactions overlap. The ordinary file is then in WAL mode, where readers do not block
  // the writer either, but where VACUUM cannot change the page size.
  const bool is_concurrent_ = GetParam() % 2 == 1;
  Engine& observer_engine_ = CreateEngine();
  Engine& cold_engine_ = CreateEngine();
  ConnectionPair writers_[2];
  int writer_index_ = 0;
  ConnectionPair observer_;  // Reads from another process, and is never reopened.
  std::string saved_label_;
  std::string saved_path_;
  std::deque<std::string> recent_steps_;
};

TEST_P(DifferentialTest, MatchesOrdinaryFile) {
  CreateDatabases();
  for (int step = 0; step < kStepCount && !HasFailure(); ++step) RunStep();
  if (!HasFailure()) EndTransactions();
  if (!HasFailure()) CompareColdDatabase();
  ASSERT_FALSE(HasFailure()) << GetRecentSteps();
  EXPECT_THAT(GetValueOrThrow(VerifyDatabase(*engine_, kName)).problems, testing::IsEmpty());
  EXPECT_GT(successful_statement_count_, kStepCount / 3);
}

auto ListSeeds() {
  const int first_seed = GetEnvironmentNumber("COLDPAGE_FIRST_SEED", 0);
  return testing::Range(
      first_seed, first_seed + GetEnvironmentNumber("COLDPAGE_SEED_COUNT", kDefaultSeedCount));
}

INSTANTIATE_TEST_SUITE_P(Seeds, DifferentialTest, ListSeeds(), testing::PrintToStringParamName());

}  // namespace
}  // namespace coldpage
