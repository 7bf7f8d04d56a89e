#include "sqlite_file/file_copy.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>
#include <filesystem>

#include "util/checksum.h"
#include "util/file_io.h"
#include "util/runtime.h"

namespace coldpage {
namespace {

constexpr uint64_t kFileChunkBytes = 256 * kKiB;  // A multiple of every page size.

uint64_t CountFileChunks(uint64_t byte_count) {
  return (byte_count + kFileChunkBytes - 1) / kFileChunkBytes;
}

}  // namespace

FileCopy::FileCopy(uint64_t max_memory_bytes, size_t concurrency)
    : max_memory_bytes_(CountFileChunks(max_memory_bytes) * kFileChunkBytes),
      concurrency_(concurrency) {}

Result<bool> FileCopy::CopyChangedChunks(const FileDescriptor& file) {
  struct stat status = {};
  if (fstat(file.get(), &status) != 0) return MakeErrnoError("stat file");
  const uint64_t previous_size = std::exchange(size_, status.st_size);
  std::atomic<bool> has_changed = size_ != previous_size;
  chunks_.resize(CountFileChunks(size_));
  if (size_ > max_memory_bytes_ && !temporary_file_) {
    ASSIGN_OR_RETURN(temporary_file_, CreateTemporaryFile());
  }
  const auto copy_chunk = [&](size_t index) -> Status {
    const uint64_t offset = index * kFileChunkBytes;
    ASSIGN_OR_RETURN(std::string bytes,
                     ReadAt(file, offset, std::min(kFileChunkBytes, size_ - offset)));
    const uint64_t checksum = ComputeChecksum(bytes);
    if (std::exchange(chunks_[index].checksum, checksum) == checksum) return {};
    has_changed = true;
    if (offset < max_memory_bytes_) {
      chunks_[index].bytes = Bytes(std::move(bytes));
      return {};
    }
    const Status written = temporary_file_->Write(offset, bytes);
    return written.ok() ? written : written.AddContext("copy to TMPDIR");
  };
  RETURN_IF_ERROR(RunInParallel(GetSystemRuntime(), chunks_.size(), concurrency_, copy_chunk));
  return has_changed.load();
}

Result<Bytes> FileCopy::ReadRange(uint64_t offset, size_t length) const {
  if (offset >= size_) return Bytes();
  length = std::min(length, size_ - offset);
  if (offset < max_memory_bytes_) {
    return chunks_[offset / kFileChunkBytes].bytes.Slice(offset % kFileChunkBytes, length);
  }
  ASSIGN_OR_RETURN(std::string bytes, temporary_file_->ReadRange(offset, length));
  return Bytes(std::move(bytes));
}

}  // namespace coldpage
