#include "vfs/files/private_file.h"

#include <algorithm>

#include "vfs/files/last_error.h"

namespace coldpage {

int PrivateFile::Read(uint64_t offset, std::span<char> output) {
  const std::span<char> part = ClipToFileSize(offset, output, file_.GetSize());
  if (part.empty()) return SQLITE_IOERR_SHORT_READ;
  if (Status status = file_.Read(offset, part); !status.ok()) {
    return ReportError(SQLITE_IOERR_READ, std::move(status));
  }
  return part.size() == output.size() ? SQLITE_OK : SQLITE_IOERR_SHORT_READ;
}

int PrivateFile::Write(uint64_t offset, std::string_view bytes) {
  return ReportWriteStatus(file_.Write(offset, bytes));
}

int PrivateFile::Truncate(uint64_t size) { return ReportWriteStatus(file_.Resize(size)); }

std::span<char> ClipToFileSize(uint64_t offset, std::span<char> output, uint64_t file_size) {
  const size_t length = std::min<uint64_t>(output.size(), file_size - std::min(offset, file_size));
  std::ranges::fill(output.subspan(length), 0);
  return output.first(length);
}

int ReportWriteStatus(Status status) {
  if (status.ok()) return SQLITE_OK;
  const bool is_full = status.code() == StatusCode::kLimitExceeded;
  return ReportError(is_full ? SQLITE_FULL : SQLITE_IOERR_WRITE, std::move(status));
}

}  // namespace coldpage
