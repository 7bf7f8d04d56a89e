#pragma once

#include <chrono>

#include "btree/page_source.h"
#include "util/sqlite_api.h"

namespace coldpage {

class WritablePageSource;

inline constexpr char kPageSourceVfsName[] = "coldpage-page-source";

// For work on a whole schema outside a request. 10,000 ordinary tables take a fraction of it.
inline constexpr std::chrono::seconds kMaxSchemaCpuTime(5);

// Opens a read-only, immutable SQLite connection over `pages`, for EXPLAIN and schema pragmas.
// `pages` outlives the connection, which is not thread-safe. A failed read is SQLITE_IOERR_READ.
//
// Opening reads only the database header, and loading the schema executes none of its SQL. The
// connection cannot write, attach, open a file, load an extension or change a process-wide setting.
// An application-defined collation resolves to a placeholder of the same name, and an unknown
// virtual table fails only the statements that use it.
Result<SqliteHandle> OpenPageSourceConnection(PageSource& pages);

// Like OpenPageSourceConnection, but it can run a write statement that changes no page, such as the
// 'integrity-check' command of a full-text table.
Result<SqliteHandle> OpenIntegrityCheckConnection(PageSource& pages);

// Like OpenPageSourceConnection, but its commits write to `pages`. They need journal_mode=MEMORY,
// and cannot shrink the database.
Result<SqliteHandle> OpenWritableConnection(WritablePageSource& pages);

}  // namespace coldpage
