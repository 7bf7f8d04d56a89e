#pragma once

// Reads a database's migration records. A tenant can write them, so they are untrusted input.

#include <functional>
#include <map>

#include "vfs/connection.h"

namespace coldpage {

using MigrationRecords = std::map<std::string, std::string>;  // The SQL hash of each id.
// Returns whether a record is needed. An empty function selects every record.
using MigrationRecordFilter =
    std::function<bool(const std::string& id, const std::string& sql_hash)>;

// Returns kLimitExceeded if the records that `filter` selects need more than 8 MiB.
Result<MigrationRecords> ReadMigrationRecords(Connection& connection,
                                              const MigrationRecordFilter& filter);

}  // namespace coldpage
