#pragma once

// Identifies the file that a database was imported from, so that a repeated import can tell an
// unchanged file from one with rows that the database lacks.

#include "db/engine.h"

namespace coldpage {

// Returns a checksum of `pages` that ignores the header fields that SQLite's backup rewrites.
Result<uint64_t> ComputePageChecksum(Runtime& runtime, PageSource& pages, size_t concurrency);

// Returns a hash of the inode, size and times of the file at `path`, its journal and its WAL.
// Returns zero if one changed so recently that the next write could keep its times.
uint64_t HashFileMetadata(const std::string& path);

// Succeeds if the database was imported from a file with the current pages of `file_path`, whatever
// was committed to it since. Otherwise returns kAlreadyExists. Writes nothing. Blocks.
Status CheckFileIsImported(Engine& engine, const std::string& file_path,
                           const std::string& database_name);

}  // namespace coldpage
