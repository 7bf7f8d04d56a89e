#include "tools/bench/overlay_file.h"

#include <fcntl.h>
#include <sqlite3.h>

#include <algorithm>

#include "util/file_descriptor.h"

namespace coldpage::bench {
namespace {

// The smallest page size. SQLite writes only whole pages.
constexpr uint64_t kBlockBytes = 512;
constexpr const char* kVfsName = "bench-overlay";

// Passes the file from OpenOverlayDatabase to xOpen.
thread_local OverlayFile* file_being_opened = nullptr;

struct VfsFile {
  sqlite3_file base;
  OverlayFile* overlay;
};

OverlayFile& GetOverlay(sqlite3_file* file) { return *reinterpret_cast<VfsFile*>(file)->overlay; }

int ReadFile(sqlite3_file* file, void* buffer, int length, sqlite3_int64 offset) {
  const std::span output(static_cast<char*>(buffer), length);
  if (!GetOverlay(file).ReadBytes(offset, output)) return SQLITE_IOERR_READ;
  // File format versions of 1 make SQLite open a WAL-mode file without a WAL.
  if (offset == 0 && length >= 20 && output[18] == 2) output[18] = output[19] = 1;
  return offset + output.size() > GetOverlay(file).GetSize() ? SQLITE_IOERR_SHORT_READ : SQLITE_OK;
}

int WriteFile(sqlite3_file* file, const void* buffer, int length, sqlite3_int64 offset) {
  const std::string_view bytes(static_cast<const char*>(buffer), length);
  return GetOverlay(file).WriteBytes(offset, bytes) ? SQLITE_OK : SQLITE_IOERR_WRITE;
}

constexpr sqlite3_io_methods kIoMethods = {
    .iVersion = 1,
    .xClose = [](sqlite3_file*) { return SQLITE_OK; },
    .xRead = ReadFile,
    .xWrite = WriteFile,
    .xTruncate =
        [](sqlite3_file* file, sqlite3_int64 size) {
          GetOverlay(file).Truncate(size);
          return SQLITE_OK;
        },
    .xSync = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xFileSize =
        [](sqlite3_file* file, sqlite3_int64* size) {
          *size = GetOverlay(file).GetSize();
          return SQLITE_OK;
        },
    .xLock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xUnlock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xCheckReservedLock =
        [](sqlite3_file*, int* is_locked) {
          *is_locked = 0;
          return SQLITE_OK;
        },
    .xFileControl = [](sqlite3_file*, int, void*) { return SQLITE_NOTFOUND; },
    .xSectorSize = [](sqlite3_file*) { return static_cast<int>(kBlockBytes); },
    .xDeviceCharacteristics = [](sqlite3_file*) { return 0; }};

int OpenFile(sqlite3_vfs* /*vfs*/, const char* name, sqlite3_file* file, int flags,
             int* output_flags) {
  if ((flags & SQLITE_OPEN_MAIN_DB) != 0 && file_being_opened != nullptr) {
    *reinterpret_cast<VfsFile*>(file) = {{&kIoMethods}, std::exchange(file_being_opened, nullptr)};
    if (output_flags != nullptr) *output_flags = flags;
    return SQLITE_OK;
  }
  // The journal is in memory, so only anonymous temporary files remain.
  file->pMethods = nullptr;
  sqlite3_vfs* default_vfs = sqlite3_vfs_find(nullptr);
  return name != nullptr ? SQLITE_CANTOPEN
                         : default_vfs->xOpen(default_vfs, name, file, flags, output_flags);
}

int RegisterVfs() {
  static sqlite3_vfs vfs = *sqlite3_vfs_find(nullptr);
  vfs.zName = kVfsName;
  vfs.xOpen = OpenFile;
  vfs.xDelete = [](sqlite3_vfs*, const char*, int) { return SQLITE_OK; };
  vfs.xAccess = [](sqlite3_vfs*, const char*, int, int* exists) {
    *exists = 0;
    return SQLITE_OK;
  };
  return sqlite3_vfs_register(&vfs, 0);
}

}  // namespace

Result<FileSource> OpenFileSource(const std::string& path) {
  auto file = std::make_shared<FileDescriptor>(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file->get() < 0) return MakeErrnoError("open " + path);
  return FileSource{.size = static_cast<uint64_t>(lseek(file->get(), 0, SEEK_END)),
                    .read_bytes = [file](uint64_t offset, std::span<char> output) {
                      return pread(file->get(), output.data(), output.size(), offset) ==
                             std::ssize(output);
                    }};
}

bool OverlayFile::ReadBytes(uint64_t offset, std::span<char> output) const {
  const uint64_t base_bytes = std::min(output.size(), base_.size - std::min(offset, base_.size));
  if (base_bytes > 0 && !base_.read_bytes(offset, output.first(base_bytes))) return false;
  std::ranges::fill(output.subspan(base_bytes), 0);
  for (auto block = changed_blocks_.lower_bound(offset / kBlockBytes);
       block != changed_blocks_.end() && block->first * kBlockBytes < offset + output.size();
       ++block) {
    const uint64_t begin = std::max(offset, block->first * kBlockBytes);
    const std::span<char> destination = output.subspan(begin - offset);
    block->second.copy(destination.data(), destination.size(), begin % kBlockBytes);
  }
  return true;
}

bool OverlayFile::WriteBytes(uint64_t offset, std::string_view bytes) {
  if (offset % kBlockBytes != 0 || bytes.size() % kBlockBytes != 0) return false;
  for (size_t position = 0; position < bytes.size(); position += kBlockBytes) {
    changed_blocks_[(offset + position) / kBlockBytes] = bytes.substr(position, kBlockBytes);
  }
  size_ = std::max(size_, offset + bytes.size());
  return true;
}

void OverlayFile::Truncate(uint64_t size) {
  size_ = size;
  base_.size = std::min(base_.size, size);
  changed_blocks_.erase(changed_blocks_.lower_bound(size / kBlockBytes), changed_blocks_.end());
}

Result<SqliteConnection> OpenOverlayDatabase(OverlayFile& file) {
  static const int kRegistrationCode = RegisterVfs();
  COLDPAGE_CHECK(kRegistrationCode == SQLITE_OK);
  file_being_opened = &file;
  sqlite3* handle = nullptr;
  const int code = sqlite3_open_v2("/overlay", &handle, SQLITE_OPEN_READWRITE, kVfsName);
  file_being_opened = nullptr;
  SqliteConnection connection(handle, sqlite3_close_v2);
  if (code != SQLITE_OK ||
      sqlite3_exec(handle, "PRAGMA journal_mode=MEMORY", nullptr, nullptr, nullptr) != SQLITE_OK) {
    return MakeError(StatusCode::kCorrupt, "cannot open the database: {}", sqlite3_errmsg(handle));
  }
  return connection;
}

}  // namespace coldpage::bench
