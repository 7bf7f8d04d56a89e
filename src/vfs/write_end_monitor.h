#pragma once

#include "util/future.h"
#include "vfs/host_connection.h"

namespace coldpage {

// Polls a connection for the end of its write transaction. In exclusive locking mode, SQLite ends
// one without changes with no call of the VFS.
class WriteEndMonitor {
 public:
  // Calls `handle_end` at most once, on another thread that holds the connection's mutex. That
  // mutex must exist.
  WriteEndMonitor(const HostConnection& host, Task handle_end);
  WriteEndMonitor(const WriteEndMonitor&) = delete;
  WriteEndMonitor& operator=(const WriteEndMonitor&) = delete;
  // The caller can hold the connection's mutex.
  ~WriteEndMonitor();

 private:
  const Future<bool> stop_signal_{GetSystemRuntime()};
  const Future<bool> completion_{GetSystemRuntime()};
};

}  // namespace coldpage
