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
  if (!file_->Write(file_->GetSize(), block_).ok()) return MakeErrnoError("write the upload");
  block_.clear();
  return {};
}

Status UploadFile::Finish() { return WriteBlock(); }

Status UploadFile::Verify() const {
  for (size_t index = 0; index < block_checksums_.size(); ++index) {
    const Result<std::string> block = file_->ReadRange(index * kBlockBytes, kBlockBytes);
    if (!block.ok() || ComputeChecksum(*block) != block_checksums_[index]) {
      return MakeError(StatusCode::kIoError,
                       "the upload was damaged on the node's disk, in the {} bytes from offset {}",
                       kBlockBytes, index * kBlockBytes);
    }
  }
  return {};
}

}  // namespace coldpage
