#include "server/admin/upload_file.h"

#include "util/bytes.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

// Every block but the last has this size. The last is shorter, and can be empty.
constexpr size_t kBlockBytes = 64 * kKiB;

}  // namespace

Status UploadFile::Append(std::string_view bytes) {
  while (!bytes.empty()) {
    const std::string_view part = bytes.substr(0, kBlockBytes - block_.size());
    block_.append(part);
    bytes.remove_prefix(part.size());
    if (block_.size() == kBlockBytes) RETURN_IF_ERROR(WriteBlock());
  }
  return {};
}

Status UploadFile::WriteBlock() {
  block_checksums_.push_back(ComputeChecksum(block_));
  file_.write(block_.data(), static_cast<std::streamsize>(block_.size())).flush();
  block_.clear();
  return file_ ? Status() : MakeErrnoError("write the upload");
}

Status UploadFile::Finish() { return WriteBlock(); }

Status UploadFile::Verify() const {
  std::ifstream file(path_, std::ios::binary);
  std::string buffer(kBlockBytes, '\0');
  for (size_t index = 0; index < block_checksums_.size(); ++index) {
    const size_t length = file.read(buffer.data(), kBlockBytes).gcount();
    if (ComputeChecksum(std::string_view(buffer).substr(0, length)) != block_checksums_[index]) {
      return MakeError(StatusCode::kIoError,
                       "the upload was damaged on the node's disk, in the {} bytes from offset {}",
                       kBlockBytes, index * kBlockBytes);
    }
  }
  return {};
}

}  // namespace coldpage
