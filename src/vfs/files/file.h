#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "util/fork_safety.h"
#include "util/sqlite_api.h"
#include "util/status.h"

namespace coldpage {

// The methods of sqlite3_io_methods that differ between files. They return SQLite result codes.
class File {
 public:
  virtual ~File() = default;

  virtual int Read(uint64_t offset, std::span<char> output) = 0;
  virtual int Write(uint64_t offset, std::string_view bytes) = 0;
  virtual int Truncate(uint64_t size) = 0;
  virtual uint64_t GetSize() = 0;
  virtual int Lock(int /*level*/) { return SQLITE_OK; }
  virtual int Unlock(int /*level*/) { return SQLITE_OK; }
  virtual int Control(int /*opcode*/, void* /*argument*/) { return SQLITE_NOTFOUND; }
  // Called with the cause of an exception from another method.
  virtual void FailTransaction(Status&& /*reason*/) {}

  // Returns whether an ancestor of this process opened the file.
  bool IsInherited() const { return fork_generation_ != GetForkGeneration(); }
  // Returns the replacement of an inherited file. It must use no lock or thread of the parent.
  virtual Result<std::unique_ptr<File>> ReopenAfterFork() const;

 private:
  const unsigned fork_generation_ = GetForkGeneration();
};

struct RunningCommit;

// The storage that SQLite allocates for a File.
struct FileHandle {
  sqlite3_file base;
  File* file;
  RunningCommit* commit;  // Null outside the file controls of a commit.
};

Status MakeReentrantCommitError();

// Initializes the FileHandle at `handle`, which then owns `file`.
void InitializeFileHandle(sqlite3_file* handle, std::unique_ptr<File> file);
// Returns null if `handle` is closed or belongs to another VFS.
File* GetFile(sqlite3_file* handle);

}  // namespace coldpage
