#pragma once

// System calls on ordinary SQLite files, shared by import and export.

#include <string>

#include "util/file_descriptor.h"
#include "util/status.h"

namespace coldpage {

// Returns fewer than `length` bytes only at the end of the file.
Result<std::string> ReadAt(const FileDescriptor& file, uint64_t offset, size_t length);
Status WriteAt(const FileDescriptor& file, uint64_t offset, std::string_view bytes);

// The byte-range locks of SQLite's unix VFS. They are held until `file` is closed. Both return
// kBusy if another connection holds a conflicting lock.
Status AcquireSharedLock(const FileDescriptor& file);
Status AcquireExclusiveLock(const FileDescriptor& file);
// Returns whether another connection has started a rollback-journal write transaction.
Result<bool> HasReservedLock(const FileDescriptor& file);
// Returns whether a connection has the WAL index (-shm) of the database at `path` open.
Result<bool> IsWalIndexInUse(const std::string& path);

}  // namespace coldpage
