#pragma once

#include <initializer_list>
#include <string>

#include "util/runtime.h"

namespace coldpage {

// What changes when a SQLite file, its journal or its WAL is written.
struct FileMetadata {
  uint64_t hash = 0;     // Of the inodes, sizes, times and headers.
  WallTime change_time;  // The latest of the files.
  // Whether `change_time` is old enough that the next write cannot have the same time.
  bool detects_next_write = false;
};

// Describes the nonempty files at `path` followed by each of `suffixes`. It opens and closes them,
// which releases the POSIX locks of this process on them.
FileMetadata ReadFileMetadata(const std::string& path, std::initializer_list<const char*> suffixes);

}  // namespace coldpage
