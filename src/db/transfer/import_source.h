#pragma once

// Identifies the file that a database was imported from, so that a repeated import can tell an
// unchanged file from one with rows that the database lacks.

#include "db/lifecycle/lifecycle.h"

namespace coldpage {

// Returns a hash of the inode, size, times and header of the file at `path`, its journal and its
// WAL. Returns zero if the file's committed rows could change without changing that hash.
uint64_t HashFileMetadata(const std::string& path);

// Succeeds if the database was imported from a file with the current pages of `file_path`, whatever
// was committed to it since. Otherwise returns kAlreadyExists. Writes nothing. Blocks.
Status CheckFileIsImported(Engine& engine, const std::string& file_path,
                           const std::string& database_name, const TransferOptions& options);

// Succeeds if `file_path` has the database's current pages. Otherwise returns kAlreadyExists.
// Blocks.
Status CheckFileIsExported(Engine& engine, const std::string& file_path,
                           const std::string& database_name);

}  // namespace coldpage
