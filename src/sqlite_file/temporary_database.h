#pragma once

// SQLite databases in a TemporaryFile, which SQLite's own VFS cannot read if it is encrypted.

#include <functional>
#include <map>

#include "btree/page_source.h"
#include "keys/temporary_file.h"
#include "util/sqlite_api.h"

namespace coldpage {

// Returns the errors of OpenSqliteFile. The file must not change afterwards.
Result<std::unique_ptr<PageSource>> OpenTemporaryPages(std::shared_ptr<const TemporaryFile> file);

// Opens the only connection to `file`, which is in rollback-journal mode. The connection's journals
// and sorts use further temporary files.
Result<SqliteHandle> OpenTemporaryConnection(std::shared_ptr<TemporaryFile> file);

// Existing files by the suffix of their SQLite name: "" for the database, "-journal" and "-wal".
using TemporaryDatabaseFiles = std::map<std::string, std::shared_ptr<TemporaryFile>, std::less<>>;

// Calls `run` with the only connection to `files`. It must not wait for another task, and needs
// locking_mode=EXCLUSIVE to read a WAL.
Status RunWithTemporaryFiles(TemporaryDatabaseFiles files,
                             const std::function<Status(sqlite3*)>& run);

}  // namespace coldpage
