#pragma once

#include "vfs/files/file.h"
#include "vfs/files/spill_file.h"

namespace coldpage {

// A journal or temporary file of SQLite. No other connection sees it, and it is gone once closed:
// the store holds only committed versions, so there is nothing to recover after a crash.
class PrivateFile : public File {
 public:
  explicit PrivateFile(std::shared_ptr<TemporarySpace> space) : file_(std::move(space)) {}

  int Read(uint64_t offset, std::span<char> output) override;
  int Write(uint64_t offset, std::string_view bytes) override;
  int Truncate(uint64_t size) override;
  uint64_t GetSize() override { return file_.GetSize(); }

 private:
  SpillFile file_;
};

// Zeroes the part of `output` past `file_size`, as xRead must, and returns the part before it.
std::span<char> ClipToFileSize(uint64_t offset, std::span<char> output, uint64_t file_size);

// Returns the result code for the outcome of a write to a SpillFile, and reports an error.
int ReportWriteStatus(Status status);

}  // namespace coldpage
