#include "tests/simulator/sql/log_table.h"

#include "tests/support/test_files.h"
#include "util/sqlite_api.h"

namespace coldpage::simulator {
namespace {

void AppendToken(sqlite3_context* context, int /*argument_count*/, sqlite3_value** arguments) {
  const std::string sql =
      fmt::format("INSERT INTO log(token) VALUES ({})", sqlite3_value_int64(arguments[0]));
  const int result =
      sqlite3_exec(sqlite3_context_db_handle(context), sql.c_str(), nullptr, nullptr, nullptr);
  if (result != SQLITE_OK) sqlite3_result_error_code(context, result);
}

int CreateAppendFunction(sqlite3* connection, char** /*error*/,
                         const sqlite3_api_routines* /*api*/) {
  return sqlite3_create_function(connection, "append_token", 1, SQLITE_UTF8, nullptr, AppendToken,
                                 nullptr, nullptr);
}

int AddRow(void* rows, int /*column_count*/, char** values, char** /*column_names*/) {
  static_cast<std::vector<Row>*>(rows)->push_back({std::stoll(values[0]), std::stoll(values[1])});
  return SQLITE_OK;
}

}  // namespace

void CreateLogFile(const std::string& path) {
  RunSqlOnFile(path, R"(
      PRAGMA page_size = 512;
      CREATE TABLE log(token INTEGER NOT NULL, key INTEGER UNIQUE, padding BLOB);
      CREATE VIEW appender AS SELECT 0 AS token;
      CREATE TRIGGER append INSTEAD OF UPDATE ON appender BEGIN
        INSERT INTO log(token) VALUES (new.token);
      END)");
}

void RegisterAppendFunction() {
  sqlite3_auto_extension(reinterpret_cast<void (*)()>(&CreateAppendFunction));
}

Result<std::vector<Row>> ReadLogRows(Snapshot& snapshot) {
  std::string file;
  for (PageNumber page_number = 1; page_number <= snapshot.GetPageCount(); ++page_number) {
    ASSIGN_OR_RETURN(const Bytes page, snapshot.ReadPage(page_number, {}));
    file += page.view();
  }
  sqlite3* connection = nullptr;
  COLDPAGE_CHECK(sqlite3_open(":memory:", &connection) == SQLITE_OK);
  const SqliteHandle handle(connection);
  std::vector<Row> rows;
  if (sqlite3_deserialize(connection, "main", reinterpret_cast<unsigned char*>(file.data()),
                          file.size(), file.size(), SQLITE_DESERIALIZE_READONLY) != SQLITE_OK ||
      sqlite3_exec(connection, "SELECT token, ifnull(key, 0) FROM log ORDER BY rowid", AddRow,
                   &rows, nullptr) != SQLITE_OK) {
    return Status(StatusCode::kCorrupt, sqlite3_errmsg(connection));
  }
  return rows;
}

}  // namespace coldpage::simulator
