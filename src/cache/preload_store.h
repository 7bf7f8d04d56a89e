#pragma once

// The preloaded planning metadata of idle databases, with one file for each database:
//
//   blobs, the manifest, a checksummed PreloadIndex, the size of that index (4 bytes)
//
// Files are not synced. Blobs are found by their checksum, so damage only makes them absent.
//
// They share the directory and the file extension of the DiskCache. So that deletes the temporary
// files of a killed process, and after a rollback all files, which the older release cannot purge.

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "cache/cache_key.h"
#include "keys/key_ring_cache.h"
#include "util/bytes.h"
#include "util/file_descriptor.h"
#include "util/mutex.h"
#include "util/status.h"

namespace coldpage {

// What decides whether a database is preloaded.
struct PreloadSummary {
  uint64_t use_time = 0;               // Of the last known wake or write, in Unix milliseconds.
  uint64_t required_bytes = 0;         // The file with the segments and the used sections.
  uint64_t complete_bytes = 0;         // The file with all sections.
  uint64_t used_section_checksum = 0;  // Of the section names behind `required_bytes`.
  bool is_complete = false;            // Whether the file was written with all sections.
};

struct PreloadIndex {
  std::string database_name;
  PreloadSummary summary;
  uint64_t manifest_checksum = 0;
  std::map<uint64_t, ByteRange> blobs;  // By checksum. Includes the manifest.
};

// Thread-safe. Only one process may use the directory.
class PreloadStore {
 public:
  // Replaces the file of one database. Create it before reading the manifest: Commit fails if the
  // database was erased in between. At most one exists for a database. Not thread-safe.
  class Writer {
   public:
    Writer(PreloadStore& store, uint64_t database_id);
    Writer(const Writer&) = delete;
    Writer& operator=(const Writer&) = delete;
    ~Writer();

    Status AppendBlob(uint64_t checksum, std::string_view bytes);
    // In place of AppendBlob: keeps the blobs of the current file, whose index is `index`, so that
    // Commit overwrites only the end of the file.
    Status KeepBlobs(const PreloadIndex& index);
    // Fills `index.blobs` and `index.manifest_checksum`.
    Status Commit(PreloadIndex index, std::string_view manifest_bytes);

   private:
    PreloadStore& store_;
    const uint64_t database_id_;
    std::filesystem::path temporary_path_;  // Empty if the current file is overwritten.
    FileDescriptor file_;
    std::map<uint64_t, ByteRange> blobs_;
    uint64_t size_ = 0;
  };

  // With `key_rings`, blobs are encrypted, and absent until their database's ring has been read.
  explicit PreloadStore(std::filesystem::path directory,
                        std::shared_ptr<KeyRingCache> key_rings = nullptr);

  // Returns an upper bound of the disk space of a file.
  static uint64_t EstimateFileBytes(size_t blob_count, uint64_t blob_bytes);

  // These two delete a damaged file. ReadBlob returns an empty range for an absent blob.
  std::optional<PreloadIndex> ReadIndex(uint64_t database_id);
  Bytes ReadBlob(uint64_t database_id, const PreloadIndex& index, uint64_t checksum);

  // Makes the kernel read the blobs in parallel. Does not wait for the disk.
  void ReadAhead(uint64_t database_id, const PreloadIndex& index,
                 std::span<const uint64_t> checksums) const;

  // Also cancels the writers of those databases.
  void EraseDatabases(const DatabaseIdSet& database_ids);
  void Clear();

  DatabaseIdSet ListDatabaseIds() const;
  uint64_t GetFileBytes(uint64_t database_id) const;  // Zero without a file.
  uint64_t GetUsedBytes() const;

 private:
  std::filesystem::path GetPath(uint64_t database_id) const;
  FileDescriptor OpenFile(uint64_t database_id) const;
  Bytes ReadVerifiedBlob(uint64_t database_id, ByteRange range, uint64_t checksum) const;
  void SetFileBytes(uint64_t database_id, uint64_t file_bytes) REQUIRES(mutex_);

  const std::filesystem::path directory_;
  const std::shared_ptr<KeyRingCache> key_rings_;
  mutable Mutex mutex_;
  std::unordered_map<uint64_t, uint64_t> file_bytes_ GUARDED_BY(mutex_);  // By database id.
  DatabaseIdSet writer_ids_ GUARDED_BY(mutex_);  // Of the writers that are not cancelled.
  uint64_t used_bytes_ GUARDED_BY(mutex_) = 0;
};

}  // namespace coldpage
