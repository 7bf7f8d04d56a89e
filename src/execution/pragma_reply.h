#pragma once

#include <string_view>

#include "util/sqlite_api.h"

namespace coldpage {

// A pragma that the sandbox ignores returns no row, and one that the VFS answers has its value as
// its column name. Both are complete once they are prepared. If `statement`, which was prepared
// from `sql`, is such a pragma, returns a statement that replies in SQLite's form. Otherwise
// returns an empty string. `journal_mode` is the stream's.
std::string MakePragmaReplySql(sqlite3_stmt* statement, std::string_view sql,
                               std::string_view journal_mode);

}  // namespace coldpage
