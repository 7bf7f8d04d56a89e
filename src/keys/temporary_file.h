#pragma once

#include <array>
#include <deque>
#include <optional>
#include <span>

#include "keys/cipher.h"
#include "util/file_descriptor.h"
#include "util/mutex.h"
#include "util/status.h"

namespace coldpage {

// Returns whether COLDPAGE_MASTER_KEY is set.
bool HasMasterKey();

// A file that only this object reads. If it is encrypted, its key and the tag of each block exist
// only in memory. Reads can be concurrent, and so can writes, but not a read with a write.
// After an error, `errno` still holds its cause.
class TemporaryFile {
 public:
  // Requires an empty file.
  explicit TemporaryFile(FileDescriptor file, bool is_encrypted = HasMasterKey());

  // Requires that the range ends at or before the end of the file.
  Status Read(uint64_t offset, std::span<char> output) const;
  // The result ends at the end of the file at the latest.
  Result<std::string> ReadRange(uint64_t offset, size_t length) const;
  Status Write(uint64_t offset, std::string_view bytes);
  Status Resize(uint64_t size);
  uint64_t GetSize() const { return size_; }
  const FileDescriptor& GetDescriptor() const { return file_; }

 private:
  struct BlockState {
    uint64_t nonce = 0;  // Zero for a block that was never written.
    std::array<char, kTagBytes> tag{};
  };

  BlockState GetBlockState(uint64_t block_index) const;
  Status WriteBlocks(uint64_t offset, std::string_view bytes);

  const FileDescriptor file_;
  const std::optional<SecretKey> key_;
  Mutex write_mutex_;  // For changes of the members below.
  uint64_t size_ = 0;
  std::deque<BlockState> blocks_;
  uint64_t last_nonce_ = 0;
};

// Creates a file without a name in TMPDIR.
Result<std::shared_ptr<TemporaryFile>> CreateTemporaryFile();
// Creates the file `path`, private to the user. The caller removes it.
Result<std::shared_ptr<TemporaryFile>> CreateTemporaryFile(const std::string& path);

}  // namespace coldpage
