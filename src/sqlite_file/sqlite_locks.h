#pragma once

// The file locks of ordinary SQLite databases, which import and export observe.

#include <chrono>
#include <string>

#include "util/file_descriptor.h"
#include "util/status.h"

namespace coldpage {

inline constexpr std::chrono::milliseconds kLockRetryInterval(1);
inline constexpr off_t kPendingByte = 0x40000000;  // SQLite never writes its page.

// The byte-range locks of SQLite's unix VFS. They are held until `file` is closed. Both return
// kBusy if another connection holds a conflicting lock.
Status AcquireSharedLock(const FileDescriptor& file);
Status AcquireExclusiveLock(const FileDescriptor& file);
// Returns whether another connection has started a rollback-journal write transaction.
Result<bool> HasReservedLock(const FileDescriptor& file);
// Returns whether another connection holds the lock that permits writes to a rollback-journal file.
Result<bool> HasExclusiveLock(const FileDescriptor& file);
// Returns whether a connection has the WAL index (-shm) of the database at `path` open.
Result<bool> IsWalIndexInUse(const std::string& path);
// Returns whether this process has a descriptor of the nonempty file at `path`. Closing another one
// would then release the POSIX locks of its SQLite connections. Does not open the file.
Result<bool> IsFileOpenInProcess(const std::string& path);

}  // namespace coldpage
