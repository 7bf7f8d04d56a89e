// Import and export of ordinary SQLite files.

#include "sqlite_file/sqlite_file.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <numeric>
#include <thread>

#include "btree/sqlite_coding.h"
#include "pack/export_file.h"
#include "tests/support/assertions.h"
#include "tests/support/packed_database.h"
#include "tests/support/test_files.h"
#include "util/sqlite_api.h"

namespace coldpage {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr const char* kFillSql = R"(
    CREATE TABLE item(id INTEGER PRIMARY KEY, name TEXT, body BLOB);
    CREATE INDEX item_name ON item(name);
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1500)
    INSERT INTO item SELECT i, printf('%d%.*c', i * 7919 % 1500, iif(i % 50, 9, 3000), 'x'),
                            zeroblob(iif(i % 40, 100, 20000)) FROM n;)";

SqliteHandle OpenConnection(const std::string& path) {
  sqlite3* connection = nullptr;
  EXPECT_EQ(sqlite3_open(path.c_str(), &connection), SQLITE_OK);
  sqlite3_busy_timeout(connection, 30'000);
  return SqliteHandle(connection);
}

// Returns the first column of the last row.
std::string RunSql(const SqliteHandle& connection, const std::string& sql) {
  std::string value;
  const auto store_value = [](void* output, int, char** columns, char**) {
    *static_cast<std::string*>(output) = columns[0] == nullptr ? "" : columns[0];
    return 0;
  };
  EXPECT_EQ(sqlite3_exec(connection.get(), sql.c_str(), store_value, &value, nullptr), SQLITE_OK)
      << sqlite3_errmsg(connection.get());
  return value;
}

class SqliteFileTest : public testing::Test {
 protected:
  Status Export(const std::string& path, bool should_overwrite = false) {
    return ExportSnapshot(GetSystemRuntime(), database_.LoadColdSnapshot(), path,
                          {.should_overwrite = should_overwrite});
  }

  void ImportAndExport(const std::string& path) {
    database_.ImportFile(path);
    ASSERT_OK(Export(output_path_, true));
  }

  std::string QueryExport(const std::string& sql) {
    const SqliteHandle connection = OpenConnection(output_path_);
    EXPECT_EQ(RunSql(connection, "PRAGMA integrity_check"), "ok");
    return RunSql(connection, sql);
  }

  // Copies the input and a file beside it, as a crash would leave them. Returns the copy's path.
  std::string CopyInput(const std::string& suffix) {
    std::string path = copy_directory_.GetPath("copy.db");
    fs::copy_file(input_path_, path);
    fs::copy_file(input_path_ + suffix, path + suffix);
    return path;
  }

  std::map<std::string, std::string> ReadCopies() const {
    std::map<std::string, std::string> files;
    for (const auto& entry : fs::directory_iterator(copy_directory_.GetPath())) {
      files[entry.path()] = ReadTestFile(entry.path());
    }
    return files;
  }

  void ExpectInputError(const std::string& content, const std::string& cause) {
    WriteTestFile(input_path_, content);
    const auto source = OpenSqliteFile(input_path_);
    EXPECT_STATUS(source, kInvalidArgument);
    EXPECT_THAT(source.status().message(), HasSubstr(cause));
  }

  TemporaryDirectory directory_;
  TemporaryDirectory copy_directory_;
  const std::string input_path_ = directory_.GetPath("input.db");
  const std::string output_path_ = directory_.GetPath("output.db");
  PackedDatabase database_{{.group_bytes = 512 * kKiB}};
};

class FileVariantTest : public SqliteFileTest, public testing::WithParamInterface<const char*> {};

TEST_P(FileVariantTest, ExportIsByteIdentical) {
  RunSqlOnFile(input_path_, fmt::format("{};{};DELETE FROM item WHERE id BETWEEN 300 AND 700",
                                        GetParam(), kFillSql));
  ImportAndExport(input_path_);
  EXPECT_TRUE(ReadTestFile(output_path_) == ReadTestFile(input_path_));
}

INSTANTIATE_TEST_SUITE_P(
    Variants, FileVariantTest,
    testing::Values("PRAGMA page_size=512", "PRAGMA page_size=65536", "PRAGMA secure_delete=OFF",
                    "PRAGMA auto_vacuum=FULL", "PRAGMA auto_vacuum=INCREMENTAL",
                    "PRAGMA encoding='UTF-16be'", "PRAGMA journal_mode=PERSIST",
                    "CREATE TABLE pair(a PRIMARY KEY, b) WITHOUT ROWID;"
                    "INSERT INTO pair VALUES(zeroblob(9000), 1), (2, 3)",
                    "CREATE VIRTUAL TABLE text USING fts5(body); INSERT INTO text VALUES('a b')"));

TEST_F(SqliteFileTest, KeepsReservedBytes) {
  {
    const SqliteHandle connection = OpenConnection(input_path_);
    int reserved_byte_count = 32;
    sqlite3_file_control(connection.get(), "main", SQLITE_FCNTL_RESERVE_BYTES,
                         &reserved_byte_count);
    RunSql(connection, kFillSql);
  }
  std::string file = ReadTestFile(input_path_);
  ASSERT_EQ(file[20], 32);
  ImportAndExport(input_path_);
  EXPECT_TRUE(ReadTestFile(output_path_) == file);
  ExpectInputError(file.replace(100, 3000, 3000, '\x9c'), "encrypted");
}

TEST_F(SqliteFileTest, EmptyFileStoresNoObject) {
  WriteTestFile(input_path_, "");
  ImportAndExport(input_path_);
  EXPECT_EQ(database_.GetContent().objects_size(), 0);
  EXPECT_EQ(ReadTestFile(output_path_), "");
}

TEST_F(SqliteFileTest, DamagedTreesRoundTrip) {
  RunSqlOnFile(input_path_, fmt::format("PRAGMA page_size=512;{}", kFillSql));
  std::string file = ReadTestFile(input_path_);
  for (size_t stride : {4099, 509, 61}) {
    for (size_t offset = 100 + stride; offset < file.size(); offset += stride) file[offset] ^= 5;
    WriteTestFile(input_path_, file);
    ImportAndExport(input_path_);
    EXPECT_TRUE(ReadTestFile(output_path_) == file);
  }
}

TEST_F(SqliteFileTest, NamesTheCauseOfBadInput) {
  EXPECT_STATUS(OpenSqliteFile(input_path_), kNotFound);
  EXPECT_STATUS(OpenSqliteFile(directory_.GetPath()), kInvalidArgument);
  RunSqlOnFile(input_path_, kFillSql);
  const std::string file = ReadTestFile(input_path_);
  ExpectInputError("id,name\n1,a\n", "not a SQLite database");
  ExpectInputError(std::string(8192, '\x9c'), "encrypted");
  ExpectInputError(file.substr(0, 50), "truncated");
  ExpectInputError(file.substr(0, file.size() - 1), "truncated");
  ExpectInputError(file.substr(0, file.size() - 4096), "truncated");
}

TEST_F(SqliteFileTest, AppliesPendingWalWithoutChangingFiles) {
  const SqliteHandle writer = OpenConnection(input_path_);
  RunSql(writer, fmt::format("PRAGMA journal_mode=WAL; PRAGMA wal_autocheckpoint=0;{}", kFillSql));
  RunSql(writer, "PRAGMA cache_size=5; BEGIN; DELETE FROM item WHERE id > 10");
  const std::string path = CopyInput("-wal");
  const auto files = ReadCopies();
  ImportAndExport(path);
  EXPECT_TRUE(ReadCopies() == files);
  EXPECT_EQ(QueryExport("SELECT count(*) FROM item"), "1500");
  EXPECT_EQ(QueryExport("PRAGMA journal_mode"), "delete");
}

TEST_F(SqliteFileTest, ClosedWalDatabaseDiffersOnlyInItsVersionBytes) {
  RunSqlOnFile(input_path_, fmt::format("PRAGMA journal_mode=WAL;{}", kFillSql));
  ImportAndExport(input_path_);
  EXPECT_FALSE(fs::exists(input_path_ + "-wal"));
  EXPECT_TRUE(ReadTestFile(output_path_) == ReadTestFile(input_path_).replace(18, 2, "\1\1"));
}

TEST_F(SqliteFileTest, RollsBackHotJournalWithoutChangingFiles) {
  RunSqlOnFile(input_path_, kFillSql);
  const std::string committed_file = ReadTestFile(input_path_);
  const SqliteHandle writer = OpenConnection(input_path_);
  RunSql(writer, "PRAGMA cache_size=5; BEGIN; UPDATE item SET body = randomblob(900)");
  const std::string path = CopyInput("-journal");
  const auto files = ReadCopies();
  ASSERT_TRUE(files.at(path) != committed_file);
  ImportAndExport(path);
  EXPECT_TRUE(ReadCopies() == files);
  EXPECT_TRUE(ReadTestFile(output_path_) == committed_file);
}

std::string ReadAllFilePages(const std::string& path, const SqliteFileOptions& options) {
  const auto source = GetValueOrThrow(OpenSqliteFile(path, options));
  std::string pages;
  for (PageNumber page_number = 1; page_number <= source->GetPageCount(); ++page_number) {
    pages += GetValueOrThrow(source->ReadPage(page_number)).view();
  }
  return pages;
}

TEST_F(SqliteFileTest, JournalIsHotOnlyWhileItsSuperJournalExists) {
  RunSqlOnFile(input_path_, kFillSql);
  const std::string committed_file = ReadTestFile(input_path_);
  const SqliteHandle writer = OpenConnection(input_path_);
  RunSql(writer, "PRAGMA cache_size=5; BEGIN; UPDATE item SET body = zeroblob(200) || id");
  const std::string path = CopyInput("-journal");
  const std::string super_path = directory_.GetPath("input.db-mj000000900");
  // The length and the checksum of the name precede the magic bytes.
  std::string fields(8, '\0');
  StoreBigEndian32(fields.data(), super_path.size());
  StoreBigEndian32(fields.data() + 4, std::accumulate(super_path.begin(), super_path.end(), 0));
  const std::string journal = ReadTestFile(path + "-journal");
  WriteTestFile(path + "-journal",
                journal + std::string(4, '\0') + super_path + fields + journal.substr(0, 8));
  EXPECT_TRUE(ReadAllFilePages(path, {}) != committed_file);
  WriteTestFile(super_path, path + "-journal");
  EXPECT_TRUE(ReadAllFilePages(path, {}) == committed_file);
  EXPECT_TRUE(fs::exists(super_path));
}

bool HasUnlinkedFileWithText(std::string_view text) {
  return std::ranges::any_of(fs::directory_iterator("/proc/self/fd"), [&](const auto& entry) {
    std::error_code ignored;
    const std::string target = fs::read_symlink(entry.path(), ignored);
    return target.find("/coldpage-") != std::string::npos && target.ends_with("(deleted)") &&
           ReadTestFile(entry.path()).find(text) != std::string::npos;
  });
}

TEST_F(SqliteFileTest, MasterKeyEncryptsEachRecoveredCopy) {
  RunSqlOnFile(input_path_, kFillSql);
  fs::copy_file(input_path_, output_path_);
  const SqliteHandle writer = OpenConnection(input_path_);
  const auto check_copy = [&](const std::string& path) {
    const std::string expected_pages = ReadAllFilePages(path, {});
    for (const bool is_encrypted : {true, false}) {
      setenv("COLDPAGE_MASTER_KEY", is_encrypted ? "any text" : "", 1);
      const auto source = GetValueOrThrow(OpenSqliteFile(path));
      const auto open_file_copy = GetValueOrThrow(CreateSqliteCopy(output_path_));
      EXPECT_NE(HasUnlinkedFileWithText("CREATE TABLE item"), is_encrypted) << path;
      EXPECT_TRUE(ReadAllFilePages(path, {}) == expected_pages);
    }
    unsetenv("COLDPAGE_MASTER_KEY");
  };
  RunSql(writer, "PRAGMA cache_size=5; BEGIN; UPDATE item SET body = randomblob(900)");
  const std::string path = CopyInput("-journal");
  check_copy(path);
  fs::remove(path);
  fs::remove(path + "-journal");
  RunSql(writer, "COMMIT; PRAGMA journal_mode=WAL; DELETE FROM item WHERE id > 10");
  check_copy(CopyInput("-wal"));
}

// Keeps a part of the copy in memory, and the rest in TMPDIR.
constexpr SqliteFileOptions kUnlockedOptions{.max_memory_bytes = 300 * kKiB,
                                             .max_wal_bytes = 64 * kMiB,
                                             .can_block_writers = false,
                                             .concurrency = 2};

TEST_F(SqliteFileTest, UnlockedCopyOfDamagedWalEqualsRecoveryBySqlite) {
  const SqliteHandle writer = OpenConnection(input_path_);
  RunSql(writer, fmt::format("PRAGMA synchronous=OFF; PRAGMA auto_vacuum=FULL; PRAGMA "
                             "journal_mode=WAL; {} PRAGMA wal_checkpoint(RESTART)",
                             kFillSql));
  for (int index = 0; index < 10; ++index) {
    RunSql(writer, fmt::format("DELETE FROM item WHERE id / 50 = {0}; INSERT INTO item(body) "
                               "VALUES (randomblob({0} * 9000))",
                               index));
  }
  RunSql(writer, "PRAGMA cache_size=5; BEGIN; DELETE FROM item WHERE id > 1400");
  const std::string path = CopyInput("-wal");
  const std::string wal = ReadTestFile(path + "-wal");
  for (size_t offset = 1; offset < wal.size(); offset += std::min(offset, wal.size() / 23)) {
    std::string damaged_wal = wal;
    damaged_wal[offset] ^= 1;
    for (const std::string& content : {damaged_wal, wal.substr(0, offset)}) {
      WriteTestFile(path + "-wal", content);
      EXPECT_TRUE(ReadAllFilePages(path, kUnlockedOptions) == ReadAllFilePages(path, {}))
          << "offset=" << offset;
    }
  }
}

class ConcurrentWriterTest : public FileVariantTest {};

TEST_P(ConcurrentWriterTest, ImportsOneVersion) {
  const SqliteHandle writer = OpenConnection(input_path_);
  RunSql(writer, fmt::format("PRAGMA synchronous=OFF;{};{};UPDATE item SET body = 0", GetParam(),
                             kFillSql));
  const std::jthread thread([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      RunSql(writer, "UPDATE item SET body = body + 1");
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
  });
  for (int count = 0; count < 5; ++count) {
    ImportAndExport(input_path_);
    EXPECT_EQ(QueryExport("SELECT count(DISTINCT body) FROM item"), "1");
  }
}

INSTANTIATE_TEST_SUITE_P(JournalModes, ConcurrentWriterTest,
                         testing::Values("PRAGMA journal_mode=DELETE",
                                         "PRAGMA journal_mode=WAL; PRAGMA wal_autocheckpoint=10"));

TEST_F(SqliteFileTest, ExportReplacesAFileAndItsWalOnlyOnRequest) {
  RunSqlOnFile(input_path_, kFillSql);
  database_.ImportFile(input_path_);
  const SqliteHandle writer = OpenConnection(input_path_);
  RunSql(writer, "PRAGMA journal_mode=WAL; DELETE FROM item");
  EXPECT_STATUS(Export(input_path_, true), kBusy);
  const std::string path = CopyInput("-wal");
  EXPECT_STATUS(Export(path), kAlreadyExists);
  const auto mode = fs::perms::owner_read | fs::perms::owner_write | fs::perms::group_write;
  fs::permissions(path, mode);
  ASSERT_OK(Export(path, true));
  EXPECT_EQ(ReadCopies().size(), 1);
  EXPECT_EQ(fs::status(path).permissions(), mode);
  EXPECT_EQ(RunSql(OpenConnection(path), "SELECT count(*) FROM item"), "1500");
}

TEST_F(SqliteFileTest, ExportFetchesDamagedFramesAgain) {
  RunSqlOnFile(input_path_, kFillSql);
  database_.ImportFile(input_path_);
  const auto snapshot = database_.LoadColdSnapshot();
  database_.GetStore().SetFaultHook([is_first = true](const StoreRequest&) mutable {
    return std::exchange(is_first, false) ? StoreFault::DamageBody(50) : StoreFault();
  });
  ASSERT_OK(ExportSnapshot(GetSystemRuntime(), snapshot, output_path_));
  EXPECT_TRUE(ReadTestFile(output_path_) == ReadTestFile(input_path_));
}

TEST_F(SqliteFileTest, FailedExportLeavesTheOldFile) {
  RunSqlOnFile(input_path_, kFillSql);
  database_.ImportFile(input_path_);
  const std::string path = copy_directory_.GetPath("old.db");
  WriteTestFile(path, "old");
  const auto files = ReadCopies();
  const auto snapshot = database_.LoadColdSnapshot();
  for (const std::string& key : database_.GetStore().ListKeys()) {
    database_.GetStore().DeleteObject(key);
  }
  EXPECT_FALSE(ExportSnapshot(GetSystemRuntime(), snapshot, path, {.should_overwrite = true}).ok());
  EXPECT_EQ(ReadCopies(), files);
}

}  // namespace
}  // namespace coldpage
