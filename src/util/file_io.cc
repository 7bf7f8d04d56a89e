#include "util/file_io.h"

#include <algorithm>
#include <cerrno>

namespace coldpage {

Result<size_t> ReadAt(const FileDescriptor& file, uint64_t offset, std::span<char> output) {
  size_t size = 0;
  while (size < output.size()) {
    const ssize_t count = pread(file.get(), &output[size], output.size() - size, offset + size);
    if (count == 0) break;
    if (count < 0 && errno != EINTR) return MakeErrnoError("read file");
    size += std::max<ssize_t>(count, 0);
  }
  return size;
}

Result<std::string> ReadAt(const FileDescriptor& file, uint64_t offset, size_t length) {
  std::string bytes(length, '\0');
  ASSIGN_OR_RETURN(const size_t size, ReadAt(file, offset, bytes));
  bytes.resize(size);
  return bytes;
}

Status WriteAt(const FileDescriptor& file, uint64_t offset, std::string_view bytes) {
  for (size_t size = 0; size < bytes.size();) {
    const ssize_t count = pwrite(file.get(), &bytes[size], bytes.size() - size, offset + size);
    if (count < 0 && errno != EINTR) return MakeErrnoError("write file");
    size += std::max<ssize_t>(count, 0);
  }
  return {};
}

}  // namespace coldpage
