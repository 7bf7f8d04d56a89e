#include "tools/store/data_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "util/bytes.h"

namespace coldpage::rig {
namespace {

constexpr uint64_t kAllocationUnitBytes = 64;
// A smaller extent is reused without being returned to the file system.
constexpr uint64_t kMinHoleBytes = 256 * kKiB;

// Never zero, so that an offset identifies an extent.
uint64_t GetExtentLength(uint64_t size) {
  return (size / kAllocationUnitBytes + 1) * kAllocationUnitBytes;
}

}  // namespace

Result<std::unique_ptr<DataFile>> DataFile::Open(const std::string& path) {
  const int descriptor = open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (descriptor < 0) return MakeErrnoError("open " + path);
  auto file = std::make_unique<DataFile>(descriptor);
  if (flock(descriptor, LOCK_EX | LOCK_NB) != 0) {
    return MakeError(StatusCode::kBusy, "{} is in use by another process", path);
  }
  return file;
}

DataFile::~DataFile() { close(descriptor_); }

void DataFile::RestoreExtent(uint64_t offset, uint64_t size) {
  const std::lock_guard lock(mutex_);
  if (offset > end_offset_) AddFreeRange(end_offset_, offset - end_offset_);
  end_offset_ = offset + GetExtentLength(size);
  used_bytes_ += GetExtentLength(size);
}

Result<uint64_t> DataFile::WriteExtent(std::string_view bytes) {
  const uint64_t offset = AllocateExtent(GetExtentLength(bytes.size()));
  for (size_t position = 0; position < bytes.size();) {
    const ssize_t written_bytes =
        pwrite(descriptor_, bytes.data() + position, bytes.size() - position, offset + position);
    if (written_bytes < 0) {
      Status error = MakeErrnoError("write the data file");
      FreeExtent(offset, bytes.size());
      return error;
    }
    position += written_bytes;
  }
  return offset;
}

void DataFile::FreeExtent(uint64_t offset, uint64_t size) {
  const uint64_t length = GetExtentLength(size);
  if (length >= kMinHoleBytes) {
    fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length);
  }
  const std::lock_guard lock(mutex_);
  used_bytes_ -= length;
  AddFreeRange(offset, length);
}

Status DataFile::ReadBytes(uint64_t offset, std::span<char> output) const {
  if (pread(descriptor_, output.data(), output.size(), offset) != std::ssize(output)) {
    return MakeError(StatusCode::kIoError, "cannot read {} bytes at offset {} of the data file",
                     output.size(), offset);
  }
  return {};
}

uint64_t DataFile::GetUsedBytes() const {
  const std::lock_guard lock(mutex_);
  return used_bytes_;
}

uint64_t DataFile::AllocateExtent(uint64_t length) {
  const std::lock_guard lock(mutex_);
  used_bytes_ += length;
  const auto best_fit = free_ranges_.lower_bound({length, 0});
  if (best_fit == free_ranges_.end()) return std::exchange(end_offset_, end_offset_ + length);
  const auto [free_length, offset] = *best_fit;
  free_ranges_.erase(best_fit);
  free_lengths_.erase(offset);
  if (free_length > length) AddFreeRange(offset + length, free_length - length);
  return offset;
}

void DataFile::AddFreeRange(uint64_t offset, uint64_t length) {
  auto neighbor = free_lengths_.lower_bound(offset);
  if (neighbor != free_lengths_.begin()) --neighbor;
  while (neighbor != free_lengths_.end() && neighbor->first <= offset + length) {
    const auto [neighbor_offset, neighbor_length] = *neighbor;
    if (neighbor_offset + neighbor_length < offset) {
      ++neighbor;
      continue;
    }
    offset = std::min(offset, neighbor_offset);
    length += neighbor_length;
    free_ranges_.erase({neighbor_length, neighbor_offset});
    neighbor = free_lengths_.erase(neighbor);
  }
  if (offset + length == end_offset_) {
    end_offset_ = offset;
    return;
  }
  free_lengths_.emplace(offset, length);
  free_ranges_.emplace(length, offset);
}

}  // namespace coldpage::rig
