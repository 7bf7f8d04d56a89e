#pragma once

#include "util/sqlite_api.h"

namespace coldpage {

// Adds coldpage_version([schema]) and coldpage_version_time([schema]): the version of the current
// or last transaction, and its time.
void RegisterVersionFunction(sqlite3* connection);

// Adds coldpage_stats([schema]) and coldpage_last_error(). They report on the whole process and
// thread, so they are not for connections that serve different tenants.
void RegisterProcessFunctions(sqlite3* connection);

}  // namespace coldpage
