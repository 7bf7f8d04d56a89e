#include "vfs/application/local_vfs_hooks.h"

#include "util/host_statement.h"
#include "vfs/files/last_error.h"

namespace coldpage {
namespace {

sqlite3_vfs original_vfs;

// SQLite calls this before it creates a file, for an open, ATTACH and VACUUM INTO.
int GetFullLocalPath(sqlite3_vfs* vfs, const char* name, int capacity, char* output) noexcept {
  if (sqlite3_strglob("*[?&]vfs=coldpage", name) != 0 &&
      sqlite3_strglob("*[?&]vfs=coldpage[&#]*", name) != 0) {
    return original_vfs.xFullPathname(vfs, name, capacity, output);
  }
  return ReportError(
      SQLITE_CANTOPEN,
      MakeError(StatusCode::kInvalidArgument,
                "SQLite would open {:?} as a local file; start the name with \"file:\", and enable "
                "URIs on the connection (better-sqlite3: set SQLITE_USE_URI=1 before loading it; "
                "Python: uri=True; C: SQLITE_OPEN_URI). If that file exists, rename it and run "
                "coldpage import on it",
                name));
}

int GetLocalTime(sqlite3_vfs* vfs, sqlite3_int64* time) {
  *time = 0;
  return IsStartingHostStatement() ? SQLITE_OK : original_vfs.xCurrentTimeInt64(vfs, time);
}

}  // namespace

void InstallLocalVfsHooks() {
  const sqlite3_vfs* const unix_vfs = sqlite3_vfs_find("unix");
  if (unix_vfs == nullptr || original_vfs.zName != nullptr) return;
  original_vfs = *unix_vfs;
  for (sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr); vfs != nullptr; vfs = vfs->pNext) {
    if (vfs->xFullPathname == original_vfs.xFullPathname) vfs->xFullPathname = GetFullLocalPath;
    if (vfs->iVersion >= 2 && vfs->xCurrentTimeInt64 == original_vfs.xCurrentTimeInt64) {
      vfs->xCurrentTimeInt64 = GetLocalTime;
    }
  }
}

}  // namespace coldpage
