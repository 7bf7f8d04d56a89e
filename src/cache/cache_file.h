#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "cache/cache_key.h"
#include "util/bytes.h"
#include "util/file_descriptor.h"

namespace coldpage {

// At its start, every release deletes the files with this extension that it does not use.
inline constexpr std::string_view kCacheFileExtension = ".coldpage-cache";
// Precedes that extension in the name of a file of the PreloadStore. Encrypted files have other
// names than plain ones, so a process deletes those of the other kind.
constexpr std::string_view GetPreloadStemSuffix(bool is_encrypted) {
  return is_encrypted ? ".encrypted-preload" : ".preload";
}

// An append-only file of checksummed records. Appends are not synced: a record that is torn or
// damaged reads as absent. ReadRecord and EraseRecords are thread-safe, and one thread at a time
// may call the others.
class CacheFile {
 public:
  struct Record {
    CacheKey key;
    uint64_t offset = 0;
    uint64_t value_bytes = 0;
  };

  using KeyedValue = std::pair<CacheKey, Bytes>;

  static constexpr size_t kMaxAppendCount = 512;  // Half of IOV_MAX.

  // Creates the file, private to the user, if it is missing. Returns null on failure.
  static std::shared_ptr<CacheFile> Open(const std::filesystem::path& path);
  static uint64_t GetRecordBytes(uint64_t value_bytes);

  CacheFile(std::filesystem::path path, FileDescriptor descriptor, uint64_t size);

  // Returns the records before the first damaged header.
  std::vector<Record> ScanRecords() const;
  // Appends at most kMaxAppendCount values with one write. Returns no record on failure.
  std::vector<Record> AppendRecords(std::span<const KeyedValue> values);
  std::optional<Bytes> ReadRecord(const Record& record) const;
  // Durably overwrites the keys and values with zeros. Returns false on failure.
  bool EraseRecords(std::span<const Record> records) const;
  // Reads that have started still succeed.
  void Unlink() const;

 private:
  const std::filesystem::path path_;
  const FileDescriptor descriptor_;
  uint64_t size_;
};

}  // namespace coldpage
