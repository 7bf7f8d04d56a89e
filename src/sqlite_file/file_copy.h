#pragma once

#include <optional>
#include <string>
#include <vector>

#include "keys/temporary_file.h"
#include "util/bytes.h"
#include "util/file_descriptor.h"
#include "util/status.h"

namespace coldpage {

// A private copy of a file that another process can be writing. Concurrent reads are thread-safe.
class FileCopy {
 public:
  // The bytes after the first `max_memory_bytes` are kept in an unnamed file in TMPDIR.
  FileCopy(uint64_t max_memory_bytes, size_t concurrency);

  // Reads all of `file`, and stores the chunks that differ from the copy. Returns whether any did.
  Result<bool> CopyChangedChunks(const FileDescriptor& file);

  uint64_t GetSize() const { return size_; }
  // Requires a range inside one SQLite page. The result ends at the end of the copy at the latest.
  Result<Bytes> ReadRange(uint64_t offset, size_t length) const;

 private:
  struct Chunk {
    std::optional<uint64_t> checksum;
    Bytes bytes;  // Empty if the chunk is in `temporary_file_`.
  };

  const uint64_t max_memory_bytes_;  // Whole chunks.
  const size_t concurrency_;
  uint64_t size_ = 0;
  std::vector<Chunk> chunks_;
  std::shared_ptr<TemporaryFile> temporary_file_;
};

}  // namespace coldpage
