#pragma once

#include <unistd.h>

#include <utility>

namespace coldpage {

// Occupies each of the descriptors 0 to 2 that is closed, so that no later file or socket receives
// the process's output. Reads and writes of a reserved descriptor still fail with EBADF.
void ReserveStandardDescriptors();

// Owns a file descriptor, or none if it is negative. One below 3 is replaced by a duplicate.
class FileDescriptor {
 public:
  explicit FileDescriptor(int descriptor = -1);
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor() {
    if (IsOpen()) close(descriptor_);
  }

  bool IsOpen() const { return descriptor_ >= 0; }
  int get() const { return descriptor_; }
  int release() { return std::exchange(descriptor_, -1); }

 private:
  int descriptor_;
};

}  // namespace coldpage
