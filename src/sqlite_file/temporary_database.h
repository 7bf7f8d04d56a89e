#pragma once

// SQLite databases in a TemporaryFile, which SQLite's own VFS cannot read if it is encrypted.

#include "btree/page_source.h"
#include "keys/temporary_file.h"
#include "util/sqlite_api.h"

namespace coldpage {

// Returns the errors of OpenSqliteFile. The file must not change afterwards.
Result<std::unique_ptr<PageSource>> OpenTemporaryPages(std::shared_ptr<const TemporaryFile> file);

// Opens the only connection to `file`, which is in rollback-journal mode. The connection's journals
// and sorts use further temporary files.
Result<SqliteHandle> OpenTemporaryConnection(std::shared_ptr<TemporaryFile> file);

}  // namespace coldpage
