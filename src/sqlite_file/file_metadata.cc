#include "sqlite_file/file_metadata.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "btree/database_header.h"
#include "util/checksum.h"
#include "util/file_io.h"

namespace coldpage {

FileMetadata ReadFileMetadata(const std::string& path,
                              std::initializer_list<const char*> suffixes) {
  constexpr auto kMaxFileTimeGranularity = std::chrono::seconds(2);
  const WallTime now = std::chrono::system_clock::now();  // The clock of local file systems.
  FileMetadata metadata;
  bool is_readable = true;
  for (const char* suffix : suffixes) {
    // Unlike stat, open makes an NFS client revalidate its caches.
    const FileDescriptor file(open((path + suffix).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    if (!file.IsOpen() && errno == ENOENT) continue;
    const Result<std::string> header = ReadAt(file, 0, kDatabaseHeaderSize);
    struct stat status = {};
    is_readable &= header.ok() && fstat(file.get(), &status) == 0;
    if (status.st_size == 0) continue;
    // Unlike the modification time, no program can set the status change time.
    const auto change_time = std::chrono::seconds(status.st_ctim.tv_sec) +
                             std::chrono::nanoseconds(status.st_ctim.tv_nsec);
    metadata.change_time = std::max(metadata.change_time, WallTime(change_time));
    metadata.hash =
        ComputeChecksum(fmt::format("{} {} {} {} {} {}", suffix, status.st_ino, status.st_size,
                                    status.st_mtim.tv_sec, change_time.count(), *header),
                        metadata.hash);
  }
  metadata.detects_next_write = is_readable && metadata.change_time + kMaxFileTimeGranularity < now;
  return metadata;
}

}  // namespace coldpage
