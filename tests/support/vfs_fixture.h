#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "db/lifecycle/lifecycle.h"
#include "format/keys.h"
#include "tests/support/assertions.h"
#include "tests/support/memory_store.h"
#include "tests/support/test_files.h"
#include "vfs/application/application_file.h"
#include "vfs/files/last_error.h"
#include "vfs/vfs.h"

namespace coldpage {

// Returns the extended result code of `sql`.
inline int TrySql(sqlite3* connection, const std::string& sql) {
  const int result_code = sqlite3_exec(connection, sql.c_str(), nullptr, nullptr, nullptr);
  return result_code == SQLITE_OK ? SQLITE_OK : sqlite3_extended_errcode(connection);
}

// Returns the values of all rows of `sql`, separated by spaces. Throws on an error.
inline std::string RunSql(sqlite3* connection, const std::string& sql) {
  std::string output;
  const auto append_row = [](void* context, int column_count, char** values, char** /*names*/) {
    auto& text = *static_cast<std::string*>(context);
    for (int column = 0; column < column_count; ++column) {
      if (!text.empty()) text += ' ';
      text += values[column] == nullptr ? "NULL" : values[column];
    }
    return 0;
  };
  if (sqlite3_exec(connection, sql.c_str(), append_row, &output, nullptr) != SQLITE_OK) {
    throw std::runtime_error(
        fmt::format("{}: {} ({})", sql, sqlite3_errmsg(connection), GetLastError().ToString()));
  }
  return output;
}

inline StatementHandle PrepareSql(sqlite3* connection, const std::string& sql) {
  sqlite3_stmt* statement = nullptr;
  EXPECT_EQ(sqlite3_prepare_v2(connection, sql.c_str(), -1, &statement, nullptr), SQLITE_OK);
  return StatementHandle(statement);
}

// Inserts `row_count` rows of 1,000 bytes each into t(id, body).
inline std::string MakeInsertSql(int row_count, std::string_view table = "t") {
  return fmt::format(
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {}) "
      "INSERT INTO {}(body) SELECT printf('%01000d', i) FROM n;",
      row_count, table);
}

// Opens the database "tenant" in a MemoryStore as the extension does. Each engine stands for one
// process on a machine of its own.
class VfsTest : public testing::Test {
 protected:
  static constexpr const char* kName = "tenant";
  static constexpr const char* kUri = "file:tenant?vfs=coldpage-test";
  static constexpr const char* kCreateSql = "CREATE TABLE t(id INTEGER PRIMARY KEY, body);";

  VfsTest() {
    [[maybe_unused]] static const bool is_registered = RegisterTestVfs();
    GetOpeningEngine() = engine_;
  }

  Engine& CreateEngine(EngineOptions options = {}) {
    options.store = store_;
    options.fetch.max_copy_count = 1;
    return *engines_.emplace_back(GetValueOrThrow(Engine::Create(std::move(options))));
  }

  // ATTACH then also uses `engine`.
  static SqliteHandle Open(Engine& engine, const std::string& uri = kUri) {
    GetOpeningEngine() = &engine;
    sqlite3* opened = nullptr;
    const int flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_URI;
    const int result_code = sqlite3_open_v2(uri.c_str(), &opened, flags, nullptr);
    SqliteHandle connection(opened);
    if (result_code != SQLITE_OK) throw std::runtime_error(GetLastError().ToString());
    ApplicationFile::LoadHeader(opened);
    return connection;
  }
  SqliteHandle Open(const std::string& uri = kUri) { return Open(*engine_, uri); }

  // Runs `sql` in a new process, after an integrity check.
  std::string QueryCold(const std::string& sql) {
    Engine* const previous_engine = GetOpeningEngine();
    const SqliteHandle connection = Open(CreateEngine());
    GetOpeningEngine() = previous_engine;
    EXPECT_EQ(RunSql(connection.get(), "PRAGMA integrity_check"), "ok");
    return RunSql(connection.get(), sql);
  }

  // Replaces the database with an ordinary file that `sql` builds.
  void ImportSql(const std::string& sql) {
    const TemporaryDirectory directory;
    RunSqlOnFile(directory.GetPath("source.db"), sql);
    ASSERT_OK(ImportDatabase(CreateEngine(), directory.GetPath("source.db"), kName,
                             {.should_overwrite = true}));
  }

  void SetManifestWriteFault(const StoreFault& fault) {
    store_->SetFaultHook([fault](const StoreRequest& request) {
      const bool is_match =
          request.method == StoreMethod::kPut && request.key == GetManifestKey(kName);
      return is_match ? fault : StoreFault();
    });
  }

  int64_t CountManifestRequests(StoreMethod method) const {
    return std::ranges::count_if(store_->GetRequestLog(), [&](const LoggedRequest& request) {
      return request.method == method && request.key == GetManifestKey(kName);
    });
  }

  std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>();
  std::deque<std::unique_ptr<Engine>> engines_;
  Engine* engine_ = &CreateEngine();

 private:
  static Engine*& GetOpeningEngine() {
    static Engine* engine = nullptr;
    return engine;
  }

  static bool RegisterTestVfs() {
    const auto open_database = [](const char* file_name,
                                  int& /*flags*/) -> Result<std::unique_ptr<File>> {
      Engine* const engine = GetOpeningEngine();
      ASSIGN_OR_RETURN(auto file,
                       ApplicationFile::Open({[engine] { return engine; },
                                              fmt::format("{} {}", getpid(), fmt::ptr(engine)),
                                              file_name,
                                              {.creates_database = true}}));
      return file;
    };
    RegisterVfs({.name = "coldpage-test", .open_database = open_database});
    return true;
  }
};

}  // namespace coldpage
