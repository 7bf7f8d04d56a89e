#pragma once

#include <functional>
#include <memory>
#include <string>

#include "btree/page_source.h"

struct sqlite3;

namespace coldpage {

class TemporaryFile;

struct SqliteFileOptions {
  uint64_t max_memory_bytes = 0;  // For a copy of the file.
  uint64_t max_wal_bytes = 0;     // For a copy of its WAL, in addition.
  // Whether a rollback-journal file is read in place, which makes its writers wait until the source
  // is destroyed. Otherwise the part of its copy above `max_memory_bytes` is in TMPDIR.
  bool can_block_writers = true;
  size_t concurrency = 1;  // Tasks that copy the file.
};

// Opens the ordinary SQLite file at `path` as one consistent version: committed WAL frames are
// applied, a hot journal is rolled back, and other processes may keep writing. None of the user's
// files changes. Page 1 is presented in rollback-journal mode (header bytes 18 and 19 are 1).
//
// A larger WAL or a hot journal needs room for one copy in TMPDIR. This process must have no
// connection to the file, because closing a descriptor releases the POSIX locks that SQLite holds
// on it.
//
// Returns kNotFound, or kInvalidArgument with the cause for a file that is not SQLite, encrypted or
// truncated, or kBusy if a writer holds an exclusive lock for too long. Blocks.
Result<std::unique_ptr<PageSource>> OpenSqliteFile(const std::string& path,
                                                   const SqliteFileOptions& options = {});

// Lets SQLite copy the file at `path` to TMPDIR, which keeps the locks of this process's
// connections. Blocks.
Result<std::shared_ptr<TemporaryFile>> CreateSqliteCopy(const std::string& path);

// Copies `pages` to TMPDIR, calls `modify` inside a write transaction on the copy, and returns the
// committed result. Blocks.
Result<std::unique_ptr<PageSource>> CreateModifiedCopy(
    PageSource& pages, const std::function<Status(sqlite3*)>& modify);

}  // namespace coldpage
