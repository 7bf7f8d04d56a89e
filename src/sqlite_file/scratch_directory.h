#pragma once

#include "util/file_descriptor.h"
#include "util/status.h"

namespace coldpage {

// A private directory in TMPDIR that is removed on destruction. An open file outlives it. If its
// process is killed, the next process that creates one removes it.
class ScratchDirectory {
 public:
  ScratchDirectory() = default;
  ScratchDirectory(const ScratchDirectory&) = delete;
  ScratchDirectory& operator=(const ScratchDirectory&) = delete;
  ~ScratchDirectory();

  // Returns the path of a database file inside the new directory.
  Result<std::string> Create();

 private:
  std::string path_;
  FileDescriptor lock_;
};

// Makes SIGHUP, SIGINT and SIGTERM remove the process's scratch directories before they end it.
// Call it on the only thread that does not block them.
void RemoveScratchDirectoriesOnTermination();

}  // namespace coldpage
