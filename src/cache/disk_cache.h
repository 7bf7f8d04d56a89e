#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "cache/cache_file.h"
#include "keys/key_ring_cache.h"
#include "util/runtime.h"

namespace coldpage {

// A cache of checksummed values in a directory, with a byte limit. Thread-safe.
//
// Frames and metadata are appended to separate files, and eviction deletes the oldest file. Frames
// are evicted first, down to a quarter of the capacity, and only metadata survives a restart. An
// I/O error or a full disk makes entries absent and has no other effect.
class DiskCache {
 public:
  // Creates `directory` if it is missing. Fails if another process uses it. With `key_rings`,
  // values are encrypted, and absent until their database's ring has been read.
  static Result<std::unique_ptr<DiskCache>> Open(Runtime& runtime, const std::string& directory,
                                                 uint64_t capacity_bytes,
                                                 std::shared_ptr<KeyRingCache> key_rings = nullptr);

  DiskCache(Runtime& runtime, std::filesystem::path directory, FileDescriptor directory_lock,
            uint64_t capacity_bytes, std::shared_ptr<KeyRingCache> key_rings = nullptr);
  ~DiskCache();

  // Also evicts entries while their index takes more than `byte_count` of memory.
  void SetMaxIndexBytes(uint64_t byte_count);

  // Writes in the background, and drops the value if the write queue is full.
  void Insert(const CacheKey& key, Bytes value);
  // Blocks until the frames or blocks `values` can be found, or their write has failed.
  void WriteFrames(std::vector<CacheFile::KeyedValue> values);
  // Returns whether the write queue is less than half full.
  bool HasQueueSpace() const;
  std::optional<Bytes> Find(const CacheKey& key);
  bool Contains(const CacheKey& key) const;
  void Erase(const CacheKey& key);
  // Also removes the bytes of the databases from the files, replaced values included. Blocks.
  void EraseDatabases(const DatabaseIdSet& database_ids);
  void Clear();
  // Returns the databases that have bytes in the files, replaced values included.
  DatabaseIdSet ListDatabaseIds() const;
  void WaitForWrites();
  // Counts `reserved_bytes` of other files as used, and evicts entries to make room for them.
  void SetReservedBytes(uint64_t reserved_bytes);
  uint64_t GetUsedBytes() const;

 private:
  struct IndexEntry {
    std::shared_ptr<CacheFile> file;
    CacheFile::Record record;
  };

  struct PoolFile {
    std::shared_ptr<CacheFile> file;
    std::vector<CacheFile::Record> records;
    uint64_t size = 0;
  };

  struct Pool {
    size_t CountRecords() const;

    std::string_view file_prefix;
    std::deque<PoolFile> files;  // Oldest first.
    std::deque<CacheFile::KeyedValue> write_queue;
    uint64_t queued_count = 0;    // Of all values that have entered `write_queue`.
    uint64_t finished_count = 0;  // Of those whose write has ended.
    uint64_t used_bytes = 0;
    bool is_last_file_writable = false;
  };

  Pool& GetPool(const CacheKey& key) REQUIRES(mutex_) {
    return key.kind == EntryKind::kFrame || key.kind == EntryKind::kObjectBlock ? frames_
                                                                                : metadata_;
  }
  bool IsKeyMissing(const CacheKey& key) const {
    return key_rings_ && !key_rings_->ContainsRing(key.database_id);
  }
  void LoadFiles();
  void QueueValue(const CacheKey& key, Bytes value) REQUIRES(mutex_);
  void WriteQueuedValues();
  // Removes the records of the databases in `file` from the index, and returns them.
  std::vector<CacheFile::Record> TakeRecords(const CacheFile& file,
                                             const DatabaseIdSet& database_ids);
  // These two release `mutex_` while they block.
  void WaitForWrites(MutexLock& lock) REQUIRES(mutex_);
  void WriteBatch(Pool& pool) REQUIRES(mutex_);
  void IndexRecord(Pool& pool, const CacheFile::Record& record) REQUIRES(mutex_);
  void EvictUntilFree(uint64_t free_bytes) REQUIRES(mutex_);
  void EvictOldestFile(Pool& pool) REQUIRES(mutex_);

  Runtime& runtime_;
  const std::filesystem::path directory_;
  const FileDescriptor directory_lock_;
  const uint64_t capacity_bytes_;
  const std::shared_ptr<KeyRingCache> key_rings_;

  mutable Mutex mutex_;
  const std::unique_ptr<Condition> writer_changed_;
  boost::unordered_flat_map<CacheKey, IndexEntry, CacheKeyHash> index_ GUARDED_BY(mutex_);
  Pool frames_ GUARDED_BY(mutex_){.file_prefix = "frames"};
  Pool metadata_ GUARDED_BY(mutex_){.file_prefix = key_rings_ ? "encrypted-metadata" : "metadata"};
  size_t max_record_count_ GUARDED_BY(mutex_) = SIZE_MAX;
  uint64_t next_file_number_ GUARDED_BY(mutex_) = 0;
  uint64_t reserved_bytes_ GUARDED_BY(mutex_) = 0;
  uint64_t queued_bytes_ GUARDED_BY(mutex_) = 0;
  bool is_writer_running_ GUARDED_BY(mutex_) = false;
  bool is_writer_awaited_ GUARDED_BY(mutex_) = false;
};

}  // namespace coldpage
