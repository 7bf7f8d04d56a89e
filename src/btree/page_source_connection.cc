#include "btree/page_source_connection.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "btree/compare.h"
#include "btree/writable_page_source.h"

namespace coldpage {
namespace {

struct PageSourceFile {
  sqlite3_file base;
  PageSource* pages;
  bool is_immutable;
  WritablePageSource* writable_pages = nullptr;
};

// Passes the source to OpenFile. Nothing blocks between its assignment and that call.
thread_local PageSource* opening_source = nullptr;

PageSource& GetSource(sqlite3_file* file) {
  return *reinterpret_cast<PageSourceFile*>(file)->pages;
}

int ReadFile(sqlite3_file* file, void* buffer, int length, sqlite3_int64 offset) {
  PageSource& pages = GetSource(file);
  auto* output = static_cast<char*>(buffer);
  const int64_t page_size = pages.GetPageSize();
  while (length > 0 && offset < page_size * pages.GetPageCount()) {
    const Result<Bytes> page = pages.ReadPage(offset / page_size + 1);
    if (!page.ok() || std::cmp_not_equal(page->size(), page_size)) return SQLITE_IOERR_READ;
    const auto copied = static_cast<int>(page->view().copy(output, length, offset % page_size));
    output += copied;
    offset += copied;
    length -= copied;
  }
  std::memset(output, 0, length);
  return length == 0 ? SQLITE_OK : SQLITE_IOERR_SHORT_READ;
}

int WriteFile(sqlite3_file* file, const void* buffer, int length, sqlite3_int64 offset) {
  WritablePageSource* const pages = reinterpret_cast<PageSourceFile*>(file)->writable_pages;
  if (pages == nullptr) return SQLITE_READONLY;
  if (std::cmp_not_equal(length, pages->GetPageSize())) return SQLITE_IOERR_WRITE;
  pages->WritePage(offset / length + 1,
                   Bytes(std::string(static_cast<const char*>(buffer), length)));
  return SQLITE_OK;
}

int GetFileSize(sqlite3_file* file, sqlite3_int64* size) {
  *size = int64_t{GetSource(file).GetPageSize()} * GetSource(file).GetPageCount();
  return SQLITE_OK;
}

int GetDeviceCharacteristics(sqlite3_file* file) {
  return reinterpret_cast<PageSourceFile*>(file)->is_immutable ? SQLITE_IOCAP_IMMUTABLE : 0;
}

const sqlite3_io_methods kFileMethods = {
    .iVersion = 1,
    .xClose = [](sqlite3_file*) { return SQLITE_OK; },
    .xRead = ReadFile,
    .xWrite = WriteFile,
    .xTruncate = [](sqlite3_file*, sqlite3_int64) { return SQLITE_READONLY; },
    .xSync = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xFileSize = GetFileSize,
    .xLock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xUnlock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xCheckReservedLock = [](sqlite3_file*, int* is_locked) { return *is_locked = 0; },
    .xFileControl = [](sqlite3_file*, int, void*) { return SQLITE_NOTFOUND; },
    .xSectorSize = [](sqlite3_file*) { return 512; },
    .xDeviceCharacteristics = GetDeviceCharacteristics,
};

int OpenFile(sqlite3_vfs* /*vfs*/, const char* /*name*/, sqlite3_file* file, int flags,
             int* output_flags) {
  file->pMethods = nullptr;
  if (opening_source == nullptr || (flags & SQLITE_OPEN_MAIN_DB) == 0) return SQLITE_CANTOPEN;
  *reinterpret_cast<PageSourceFile*>(file) = {
      {&kFileMethods}, std::exchange(opening_source, nullptr), (flags & SQLITE_OPEN_READONLY) != 0};
  if (output_flags != nullptr) *output_flags = flags;
  return SQLITE_OK;
}

// Clocks, randomness and sleep are those of the default VFS.
int RegisterVfs() {
  static sqlite3_vfs vfs = *sqlite3_vfs_find(nullptr);
  vfs.szOsFile = sizeof(PageSourceFile);
  vfs.zName = kPageSourceVfsName;
  vfs.xOpen = OpenFile;
  vfs.xDelete = [](sqlite3_vfs*, const char*, int) { return SQLITE_READONLY; };
  vfs.xAccess = [](sqlite3_vfs*, const char*, int, int* exists) { return *exists = 0; };
  vfs.xFullPathname = [](sqlite3_vfs*, const char* name, int size, char* output) {
    sqlite3_snprintf(size, output, "%s", name);
    return SQLITE_OK;
  };
  return sqlite3_vfs_register(&vfs, 0);
}

void CreatePlaceholderCollation(void* /*context*/, sqlite3* connection, int encoding,
                                const char* name) {
  // SQLite also asks for the UTF-16 variants of its own collations, before it derives them.
  if (ParseCollation(name) != Collation::kUnknown) return;
  sqlite3_create_collation(
      connection, name, encoding, nullptr,
      [](void*, int left_size, const void* left, int right_size, const void* right) {
        return std::string_view(static_cast<const char*>(left), left_size)
            .compare(std::string_view(static_cast<const char*>(right), right_size));
      });
}

// These pragmas change the whole process when they are prepared, under EXPLAIN too.
int AuthorizeAction(void* /*context*/, int action, const char* name, const char* /*argument*/,
                    const char* /*database*/, const char* /*trigger*/) {
  if (action != SQLITE_PRAGMA) return action == SQLITE_ATTACH ? SQLITE_DENY : SQLITE_OK;
  for (const char* pragma :
       {"hard_heap_limit", "soft_heap_limit", "temp_store_directory", "data_store_directory"}) {
    if (sqlite3_stricmp(name, pragma) == 0) return SQLITE_DENY;
  }
  return SQLITE_OK;
}

Result<SqliteHandle> OpenWithAccessMode(PageSource& pages, int access_mode) {
  if (sqlite3_api->set_authorizer == nullptr) {
    return MakeError(StatusCode::kUnsupported, "SQLite was built with SQLITE_OMIT_AUTHORIZATION");
  }
  static const int registration_code = RegisterVfs();
  sqlite3* raw_connection = nullptr;
  int code = registration_code;
  if (code == SQLITE_OK) {
    opening_source = &pages;
    code = sqlite3_open_v2("pages", &raw_connection,
                           access_mode | SQLITE_OPEN_NOMUTEX | SQLITE_OPEN_PRIVATECACHE,
                           kPageSourceVfsName);
    opening_source = nullptr;
  }
  SqliteHandle connection(raw_connection);
  if (code != SQLITE_OK) {
    return MakeError(StatusCode::kIoError, "cannot open a connection over a page source: {}",
                     sqlite3_errstr(code));
  }
  sqlite3_db_config(raw_connection, SQLITE_DBCONFIG_DEFENSIVE, 1, nullptr);
  sqlite3_db_config(raw_connection, SQLITE_DBCONFIG_ENABLE_LOAD_EXTENSION, 0, nullptr);
  sqlite3_db_config(raw_connection, SQLITE_DBCONFIG_ENABLE_FTS3_TOKENIZER, 0, nullptr);
  sqlite3_collation_needed(raw_connection, nullptr, CreatePlaceholderCollation);
  sqlite3_set_authorizer(raw_connection, AuthorizeAction, nullptr);
  return connection;
}

}  // namespace

Result<SqliteHandle> OpenPageSourceConnection(PageSource& pages) {
  return OpenWithAccessMode(pages, SQLITE_OPEN_READONLY);
}

Result<SqliteHandle> OpenIntegrityCheckConnection(PageSource& pages) {
  return OpenWithAccessMode(pages, SQLITE_OPEN_READWRITE);
}

Result<SqliteHandle> OpenWritableConnection(WritablePageSource& pages) {
  ASSIGN_OR_RETURN(SqliteHandle connection, OpenWithAccessMode(pages, SQLITE_OPEN_READWRITE));
  PageSourceFile* file = nullptr;
  sqlite3_file_control(connection.get(), "main", SQLITE_FCNTL_FILE_POINTER,
                       static_cast<void*>(&file));
  file->writable_pages = &pages;
  return connection;
}

}  // namespace coldpage
