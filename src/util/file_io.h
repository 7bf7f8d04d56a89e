#pragma once

// Positioned reads and writes that continue after a partial transfer or a signal. After an error,
// `errno` still holds its cause.

#include <span>
#include <string>

#include "util/file_descriptor.h"
#include "util/status.h"

namespace coldpage {

// Both read less than requested only at the end of the file. The first returns the byte count.
Result<size_t> ReadAt(const FileDescriptor& file, uint64_t offset, std::span<char> output);
Result<std::string> ReadAt(const FileDescriptor& file, uint64_t offset, size_t length);

Status WriteAt(const FileDescriptor& file, uint64_t offset, std::string_view bytes);

}  // namespace coldpage
