#pragma once

#include <map>
#include <string>

#include "cli/bulk_job.h"

namespace coldpage {

// Returns the database name of each file of `shard`, by the file's path relative to `directory`.
// With `includes_subdirectories`, a subdirectory's only SQLite file is named after the
// subdirectory.
//
// Prints a warning for every entry that may hold rows and is omitted, and for every file that may
// not be a tenant. Fails if two files have the same name, if symbolic links give one file two
// names, or if nothing but omitted rows is found.
Result<std::map<std::string, std::string>> ListDatabaseFiles(const std::string& directory,
                                                             bool includes_subdirectories,
                                                             const NameShard& shard);

}  // namespace coldpage
