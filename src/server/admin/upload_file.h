#pragma once

#include <memory>
#include <string>
#include <vector>

#include "keys/temporary_file.h"
#include "util/status.h"

namespace coldpage {

// A request body that is held in a file. The file is under the cache directory, whose contents are
// not trusted, so its checksums are kept in memory. Not thread-safe.
class UploadFile {
 public:
  explicit UploadFile(std::shared_ptr<TemporaryFile> file) : file_(std::move(file)) {}

  Status Append(std::string_view bytes);
  // Call once, after the last Append.
  Status Finish();
  // Returns kIoError unless the file holds the appended bytes. Blocks.
  Status Verify() const;

 private:
  Status WriteBlock();

  const std::shared_ptr<TemporaryFile> file_;
  std::string block_;  // Appended, and not yet written.
  std::vector<uint64_t> block_checksums_;
};

}  // namespace coldpage
