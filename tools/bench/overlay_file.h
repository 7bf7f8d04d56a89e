#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>

#include "util/status.h"

struct sqlite3;

namespace coldpage::bench {

// A read-only database file.
struct FileSource {
  uint64_t size = 0;
  // Fills the span from the offset. The range lies inside the file.
  std::function<bool(uint64_t, std::span<char>)> read_bytes;
};

// The result is thread-safe.
Result<FileSource> OpenFileSource(const std::string& path);

// A writable view of a FileSource, with the changes in memory. Reads can run concurrently.
class OverlayFile {
 public:
  explicit OverlayFile(FileSource base) : base_(std::move(base)), size_(base_.size) {}

  uint64_t GetSize() const { return size_; }
  // Bytes past the end are zero.
  bool ReadBytes(uint64_t offset, std::span<char> output) const;
  bool WriteBytes(uint64_t offset, std::string_view bytes);
  void Truncate(uint64_t size);

 private:
  FileSource base_;
  uint64_t size_;
  std::map<uint64_t, std::string> changed_blocks_;  // By block index.
};

using SqliteConnection = std::unique_ptr<sqlite3, int (*)(sqlite3*)>;

// Opens `file`, which must outlive the connection, with stock SQLite.
Result<SqliteConnection> OpenOverlayDatabase(OverlayFile& file);

}  // namespace coldpage::bench
