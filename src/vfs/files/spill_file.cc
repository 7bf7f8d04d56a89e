#include "vfs/files/spill_file.h"

#include <fcntl.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>

namespace coldpage {
namespace {

// Budgets count whole multiples of this, so most writes do not take their mutexes.
constexpr uint64_t kSpillGranuleBytes = 64 * kKiB;

int64_t GetCountedBytes(uint64_t size) {
  return static_cast<int64_t>(size / kSpillGranuleBytes * kSpillGranuleBytes);
}

Status MakeShareError(const ResourceBudget& budget, std::string_view unit) {
  return MakeError(StatusCode::kLimitExceeded,
                   "the database has used its share of the node's {} {}", budget.GetLimit(), unit);
}

Status MakeFileError(std::string_view operation) {
  const bool is_full = errno == ENOSPC || errno == EDQUOT;
  const Status status = MakeErrnoError(operation);
  return is_full ? Status(StatusCode::kLimitExceeded, status.message()) : status;
}

Status WriteTemporaryFile(TemporaryFile& file, uint64_t offset, std::string_view bytes) {
  return file.Write(offset, bytes).ok() ? Status() : MakeFileError("write a temporary file");
}

std::string GetDefaultDirectory() {
  const char* directory = std::getenv("TMPDIR");
  // As in SQLite: /tmp is often in memory.
  return directory != nullptr && *directory != '\0' ? directory : "/var/tmp";
}

}  // namespace

Status SpillFile::Read(uint64_t offset, std::span<char> output) const {
  COLDPAGE_CHECK(offset + output.size() <= size_);
  if (!file_) {
    memory_.copy(output.data(), output.size(), offset);
    return {};
  }
  return file_->Read(offset, output);
}

Status SpillFile::Write(uint64_t offset, std::string_view bytes) {
  const uint64_t previous_size = size_;
  if (offset + bytes.size() > size_) RETURN_IF_ERROR(SetSize(offset + bytes.size()));
  if (!file_) {
    std::memcpy(memory_.data() + offset, bytes.data(), bytes.size());
    return {};
  }
  Status status = WriteTemporaryFile(*file_, offset, bytes);
  if (!status.ok()) RETURN_IF_ERROR(Resize(previous_size));
  return status;
}

Status SpillFile::Resize(uint64_t size) {
  // This must not fail, because SQLite empties its journal after the commit is saved.
  if (size == 0) {
    file_.reset();
    open_files_.TryResize(0);
    disk_bytes_.TryResize(0);
  }
  RETURN_IF_ERROR(SetSize(size));
  if (file_ && !file_->Resize(size).ok()) {
    return MakeFileError("resize a temporary file");
  }
  return {};
}

Status SpillFile::SetSize(uint64_t size) {
  if (size > size_ && space_->max_bytes != 0 &&
      space_->used_bytes + (size - size_) > space_->max_bytes) {
    return MakeError(StatusCode::kLimitExceeded,
                     "the temporary files of the connection exceed the limit of {} bytes; raise "
                     "the node's --temporary-limit",
                     space_->max_bytes);
  }
  if (!file_ && size <= kMaxMemoryBytes && memory_bytes_.TryResize(GetCountedBytes(size))) {
    memory_.resize(size);
    if (GetCountedBytes(size) < GetCountedBytes(size_)) memory_.shrink_to_fit();
  } else {
    RETURN_IF_ERROR(ReserveDiskSpace(size));
  }
  space_->used_bytes += size - size_;
  size_ = size;
  return {};
}

Status SpillFile::ReserveDiskSpace(uint64_t size) {
  if (!disk_bytes_.TryResize(GetCountedBytes(size))) {
    return MakeShareError(*space_->budgets.disk_bytes, "bytes for temporary files");
  }
  return file_ ? Status() : MoveToDisk();
}

Status SpillFile::MoveToDisk() {
  if (!open_files_.TryResize(1))
    return MakeShareError(*space_->budgets.open_files, "open temporary files");
  const std::string directory =
      space_->directory.empty() ? GetDefaultDirectory() : space_->directory;
  std::string path = directory + "/coldpage-XXXXXX";
  FileDescriptor file(mkostemp(path.data(), O_CLOEXEC));
  if (!file.IsOpen()) return MakeFileError("create a temporary file in " + directory);
  unlink(path.c_str());
  auto disk_file = std::make_unique<TemporaryFile>(std::move(file));
  RETURN_IF_ERROR(WriteTemporaryFile(*disk_file, 0, memory_));
  file_ = std::move(disk_file);
  std::string().swap(memory_);
  memory_bytes_.TryResize(0);
  return {};
}

}  // namespace coldpage
