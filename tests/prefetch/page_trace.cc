#include "tests/prefetch/page_trace.h"

#include <stdexcept>

#include "prefetch/bytecode/planner_connection.h"

namespace coldpage {
namespace {

constexpr char kVfsName[] = "page-trace";

// The state of the one traced connection.
struct Tracer {
  sqlite3_vfs* base_vfs = nullptr;
  const sqlite3_io_methods* base_methods = nullptr;
  sqlite3_io_methods methods{};
  std::vector<PageRead> reads;
  size_t statement_index = 0;
  uint32_t page_size = 0;
} tracer;

int ReadFile(sqlite3_file* file, void* buffer, int length, sqlite3_int64 offset) {
  // Newer releases read overflow pages in parts.
  tracer.reads.push_back(
      {static_cast<PageNumber>(offset / tracer.page_size + 1), tracer.statement_index});
  return tracer.base_methods->xRead(file, buffer, length, offset);
}

int OpenFile(sqlite3_vfs* /*vfs*/, const char* name, sqlite3_file* file, int flags,
             int* output_flags) {
  sqlite3_vfs* base = tracer.base_vfs;
  if ((flags & SQLITE_OPEN_MAIN_DB) == 0) return base->xOpen(base, name, file, flags, output_flags);
  const int code =
      base->xOpen(base, name, file, SQLITE_OPEN_MAIN_DB | SQLITE_OPEN_READONLY, nullptr);
  if (code != SQLITE_OK) return code;
  *output_flags = flags;
  tracer.base_methods = file->pMethods;
  tracer.methods = *file->pMethods;
  tracer.methods.xRead = ReadFile;
  tracer.methods.xWrite = [](sqlite3_file*, const void*, int, sqlite3_int64) { return SQLITE_OK; };
  tracer.methods.xTruncate = [](sqlite3_file*, sqlite3_int64) { return SQLITE_OK; };
  tracer.methods.xFileControl = [](sqlite3_file*, int, void*) { return SQLITE_NOTFOUND; };
  tracer.methods.xSync = tracer.methods.xLock =
      tracer.methods.xUnlock = [](sqlite3_file*, int) { return SQLITE_OK; };
  file->pMethods = &tracer.methods;
  return SQLITE_OK;
}

void RunStatement(sqlite3* connection, const BoundStatement& statement) {
  for (const char* sql = statement.sql.c_str(); *sql != 0;) {
    sqlite3_stmt* raw_handle = nullptr;
    int code = sqlite3_prepare_v2(connection, sql, -1, &raw_handle, &sql);
    const StatementHandle handle(raw_handle);
    if (handle) {
      BindArguments(raw_handle, statement);
      while ((code = sqlite3_step(raw_handle)) == SQLITE_ROW) continue;
    }
    if (code != SQLITE_OK && code != SQLITE_DONE) {
      throw std::runtime_error(statement.sql + ": " + sqlite3_errmsg(connection));
    }
  }
}

}  // namespace

std::vector<PageRead> TracePageReads(const std::string& path, uint32_t page_size,
                                     std::span<const BoundStatement> statements) {
  static sqlite3_vfs vfs;
  if (tracer.base_vfs == nullptr) {
    vfs = *(tracer.base_vfs = sqlite3_vfs_find(nullptr));
    vfs.zName = kVfsName;
    vfs.xOpen = OpenFile;
    sqlite3_vfs_register(&vfs, 0);
  }
  tracer.reads.clear();
  tracer.page_size = page_size;
  tracer.statement_index = 0;
  sqlite3* connection = nullptr;
  sqlite3_open_v2(path.c_str(), &connection, SQLITE_OPEN_READWRITE, kVfsName);
  const SqliteHandle owner(connection);
  sqlite3_create_function(
      connection, "app_identity", 1, SQLITE_UTF8, nullptr,
      [](sqlite3_context* context, int, sqlite3_value** values) {
        sqlite3_result_value(context, values[0]);
      },
      nullptr, nullptr);
  sqlite3_create_collation(connection, "APP_ORDER", SQLITE_UTF8, nullptr,
                           [](void*, int left_size, const void*, int right_size, const void*) {
                             return left_size - right_size;
                           });
  // Writes are dropped, so the page cache has to keep them.
  RunStatement(connection, {"PRAGMA journal_mode=MEMORY; PRAGMA locking_mode=EXCLUSIVE;"
                            "PRAGMA cache_size=-1000000; PRAGMA foreign_keys=ON"});
  for (; tracer.statement_index < statements.size(); ++tracer.statement_index) {
    RunStatement(connection, statements[tracer.statement_index]);
  }
  return tracer.reads;
}

}  // namespace coldpage
