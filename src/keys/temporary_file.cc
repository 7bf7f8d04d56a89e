#include "keys/temporary_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <vector>

#include "util/environment.h"
#include "util/file_io.h"

namespace coldpage {
namespace {

constexpr uint64_t kFileBlockBytes = 4096;

uint64_t CountFileBlocks(uint64_t size) { return (size + kFileBlockBytes - 1) / kFileBlockBytes; }

Status MakeDamageError(std::string_view problem) {
  errno = EIO;
  return MakeError(StatusCode::kIoError, "a temporary file {}", problem);
}

}  // namespace

bool HasMasterKey() { return !GetProcessVariable("COLDPAGE_MASTER_KEY").empty(); }

TemporaryFile::TemporaryFile(FileDescriptor file, bool is_encrypted)
    : file_(std::move(file)), key_(is_encrypted ? std::optional(GenerateKey()) : std::nullopt) {}

TemporaryFile::BlockState TemporaryFile::GetBlockState(uint64_t block_index) const {
  return block_index < blocks_.size() ? blocks_[block_index] : BlockState();
}

Status TemporaryFile::Read(uint64_t offset, std::span<char> output) const {
  if (!key_) {
    const Result<size_t> size = ReadAt(file_, offset, output);
    if (!size.ok()) return MakeErrnoError("read a temporary file");
    return *size == output.size() ? Status() : MakeDamageError("is shorter than was written");
  }
  BlockCipher cipher(*key_);
  std::array<char, kFileBlockBytes + kTagBytes> block;
  while (!output.empty()) {
    const uint64_t skipped_bytes = offset % kFileBlockBytes;
    const BlockState state = GetBlockState(offset / kFileBlockBytes);
    block.fill(0);
    if (state.nonce != 0) {
      if (!ReadAt(file_, offset - skipped_bytes, std::span(block).first(kFileBlockBytes)).ok()) {
        return MakeErrnoError("read a temporary file");
      }
      std::ranges::copy(state.tag, block.begin() + kFileBlockBytes);
      if (!cipher.DecryptBlock(state.nonce, {block.data(), block.size()}, block.data())) {
        return MakeDamageError("was damaged on disk");
      }
    }
    const size_t byte_count = std::min(output.size(), kFileBlockBytes - skipped_bytes);
    std::copy_n(block.begin() + skipped_bytes, byte_count, output.begin());
    output = output.subspan(byte_count);
    offset += byte_count;
  }
  return {};
}

Result<std::string> TemporaryFile::ReadRange(uint64_t offset, size_t length) const {
  std::string bytes(std::min(length, size_ - std::min(size_, offset)), '\0');
  RETURN_IF_ERROR(Read(offset, bytes));
  return bytes;
}

Status TemporaryFile::Write(uint64_t offset, std::string_view bytes) {
  if (!key_) RETURN_IF_ERROR(WriteAt(file_, offset, bytes));
  const MutexLock lock(write_mutex_);
  if (key_) RETURN_IF_ERROR(WriteBlocks(offset, bytes));
  size_ = std::max(size_, offset + bytes.size());
  return {};
}

Status TemporaryFile::WriteBlocks(uint64_t offset, std::string_view bytes) {
  if (bytes.empty()) return {};
  const uint64_t first_index = offset / kFileBlockBytes;
  const uint64_t start = first_index * kFileBlockBytes;
  const uint64_t end = offset + bytes.size();
  std::vector<BlockState> states(CountFileBlocks(end) - first_index);
  std::string buffer(states.size() * kFileBlockBytes, '\0');
  RETURN_IF_ERROR(Read(start, std::span(buffer).first(offset - start)));
  RETURN_IF_ERROR(Read(end, std::span(buffer).subspan(end - start)));
  bytes.copy(buffer.data() + (offset - start), bytes.size());
  for (BlockState& state : states) state.nonce = ++last_nonce_;
  BlockCipher cipher(*key_);
  std::array<char, kFileBlockBytes + kTagBytes> block;
  for (size_t index = 0; index < states.size(); ++index) {
    char* const plaintext = buffer.data() + index * kFileBlockBytes;
    cipher.EncryptBlock(states[index].nonce, {plaintext, kFileBlockBytes}, block.data());
    std::copy_n(block.begin(), kFileBlockBytes, plaintext);
    std::copy_n(block.begin() + kFileBlockBytes, kTagBytes, states[index].tag.begin());
  }
  // Only new blocks need disk space. They come first, so a full disk damages no existing block.
  const size_t old_bytes = GetBlockState(first_index).nonce != 0 ? kFileBlockBytes : 0;
  RETURN_IF_ERROR(WriteAt(file_, start + old_bytes, std::string_view(buffer).substr(old_bytes)));
  RETURN_IF_ERROR(WriteAt(file_, start, std::string_view(buffer).substr(0, old_bytes)));
  blocks_.resize(std::max(blocks_.size(), first_index + states.size()));
  std::ranges::copy(states, blocks_.begin() + static_cast<ptrdiff_t>(first_index));
  return {};
}

Status TemporaryFile::Resize(uint64_t size) {
  const MutexLock lock(write_mutex_);
  size_ = size;
  if (key_) {
    const uint64_t block_count = CountFileBlocks(size);
    if (GetBlockState(size / kFileBlockBytes).nonce != 0) {
      RETURN_IF_ERROR(WriteBlocks(size, std::string(block_count * kFileBlockBytes - size, '\0')));
    }
    size = block_count * kFileBlockBytes;
    blocks_.resize(block_count);
  }
  if (ftruncate(file_.get(), static_cast<off_t>(size)) == 0) return {};
  return MakeErrnoError("resize a temporary file");
}

Result<std::shared_ptr<TemporaryFile>> CreateTemporaryFile() {
  std::error_code error;
  std::string path = std::filesystem::temp_directory_path(error) / "coldpage-import-XXXXXX";
  if (error) return MakeError(StatusCode::kIoError, "TMPDIR: {}", error.message());
  FileDescriptor file(mkostemp(path.data(), O_CLOEXEC));
  if (!file.IsOpen() || unlink(path.c_str()) != 0) return MakeErrnoError("create " + path);
  return std::make_shared<TemporaryFile>(std::move(file));
}

Result<std::shared_ptr<TemporaryFile>> CreateTemporaryFile(const std::string& path) {
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.IsOpen()) return MakeErrnoError("create " + path);
  return std::make_shared<TemporaryFile>(std::move(file));
}

}  // namespace coldpage
