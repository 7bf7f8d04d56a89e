#pragma once

#include <atomic>

#include "cache/disk_cache.h"
#include "cache/memory_cache.h"
#include "snapshot/hydration_pause.h"
#include "snapshot/hydration_window.h"
#include "snapshot/reservation_queue.h"
#include "snapshot/snapshot_loader.h"

namespace coldpage {

// The memory and disk caches that all databases of a process share. Thread-safe.
class TieredCache {
 public:
  static Result<std::shared_ptr<TieredCache>> Open(Runtime& runtime, const CacheOptions& options);
  TieredCache(Runtime& runtime, const CacheOptions& options, std::unique_ptr<DiskCache> disk);

  CacheStats GetStats() const;
  // Removes every entry, in memory and on disk.
  void Clear();
  void ClearMemory();
  // See DiskCache::SetReservedBytes.
  void ReserveDiskBytes(uint64_t reserved_bytes);
  // Removes the entries of the databases, and overwrites their bytes on disk. Blocks.
  void EraseDatabases(std::span<const std::string> database_names);
  // What queries fetch is written to disk only while `is_allowed` is true. Call it before any read.
  void SetDiskWriteCondition(std::function<bool()> is_allowed) {
    allows_disk_writes_ = std::move(is_allowed);
  }

  const CacheOptions& GetOptions() const { return options_; }
  MemoryCache& GetMemory() { return memory_; }
  // For replies in flight, which are outside the memory cache.
  ReservationQueue& GetReplyMemory() { return reply_memory_; }
  // For the frames of wide rounds, which are pinned in the memory cache until they are read.
  ReservationQueue& GetFrameMemory() { return frame_memory_; }
  // For the decoded copies of those frames, which are outside the memory cache until they are read.
  ReservationQueue& GetDecodeMemory() { return decode_memory_; }
  // For the objects that are being spilled, which must not evict each other from the disk cache.
  ReservationQueue& GetSpillSpace() { return spill_space_; }
  // Returns whether the replies or spills of other databases have a backlog.
  bool HasOtherWaiters(const std::string& database_name) const {
    return reply_memory_.HasOtherWaiters(database_name) ||
           spill_space_.HasOtherWaiters(database_name);
  }
  // See Snapshot::GetMaxPrefetchBytes.
  uint64_t GetMaxPrefetchBytes() const;
  // Returns GetMaxPrefetchBytes of a full cache.
  uint64_t GetMinPrefetchBytes() const { return options_.memory_bytes / 5; }
  // Returns how much of the disk cache one request may fill with whole objects.
  uint64_t GetMaxSpilledBytes() const { return disk_ ? options_.disk_bytes / 2 : 0; }
  // See DiskCache::WriteFrames. Requires a disk cache.
  void WriteOnDisk(std::vector<CacheFile::KeyedValue> values) {
    disk_->WriteFrames(std::move(values));
  }
  void InsertOnDisk(const CacheKey& key, Bytes value);
  std::optional<Bytes> FindOnDisk(const CacheKey& key);
  bool Contains(const CacheKey& key) const;
  void Erase(const CacheKey& key);
  bool HasDisk() const { return disk_ != nullptr; }
  bool HasDiskQueueSpace() const { return disk_ && disk_->HasQueueSpace(); }
  bool ContainsOnDisk(const CacheKey& key) const { return disk_ && disk_->Contains(key); }

  // Returns the limit of hydration's requests in flight and pinned replies.
  uint64_t GetHydrationMemoryBytes() const { return options_.memory_bytes / 3 * 2; }
  bool TryReserveHydrationBytes(uint64_t byte_count);
  void ReleaseHydrationBytes(uint64_t byte_count) { reserved_hydration_bytes_ -= byte_count; }
  // Returns how much of one database the caches can be expected to keep.
  uint64_t GetMaxHydratedDatabaseBytes() const;
  HydrationPause& GetHydrationPause() { return hydration_pause_; }
  const std::shared_ptr<HydrationWindow>& GetHydrationWindow() const { return hydration_window_; }
  void CountHydratedBytes(uint64_t byte_count) { hydrated_bytes_ += byte_count; }

  // For metadata, which has the same bytes in both tiers. FindMetadata returns an empty range for
  // a missing entry.
  void InsertMetadata(const CacheKey& key, const Bytes& value);
  void InsertMetadataInMemory(const CacheKey& key, const Bytes& value);
  Bytes FindMetadata(const CacheKey& key);

  // Returns the bytes of pages that may be decoded ahead of a reader.
  uint64_t GetDecodeWindowBytes() const;
  // As GetDecodeWindowBytes, for pinned frames. It is larger while GetDecodeMemory has free bytes.
  uint64_t GetPinnedDecodeWindowBytes() const;
  // Counts the workers of every database's FrameStore.
  std::atomic<size_t>& GetWorkerCount() { return worker_count_; }

  void CountMemoryHit() { memory_hit_count_.fetch_add(1, std::memory_order_relaxed); }
  void CountMisses(uint64_t count) { miss_count_.fetch_add(count, std::memory_order_relaxed); }

 private:
  std::function<bool()> allows_disk_writes_ = [] { return true; };
  const CacheOptions options_;
  MemoryCache memory_;
  const std::unique_ptr<DiskCache> disk_;
  ReservationQueue reply_memory_;
  ReservationQueue frame_memory_;
  ReservationQueue decode_memory_;
  ReservationQueue spill_space_;
  const std::shared_ptr<HydrationWindow> hydration_window_;
  std::atomic<size_t> worker_count_ = 0;
  std::atomic<uint64_t> memory_hit_count_ = 0;
  std::atomic<uint64_t> disk_hit_count_ = 0;
  std::atomic<uint64_t> miss_count_ = 0;
  std::atomic<uint64_t> reserved_hydration_bytes_ = 0;
  std::atomic<uint64_t> hydrated_bytes_ = 0;
  HydrationPause hydration_pause_;
};

}  // namespace coldpage
