#pragma once

#include <atomic>

#include "cache/disk_cache.h"
#include "cache/memory_cache.h"
#include "snapshot/hydration_pause.h"
#include "snapshot/snapshot_loader.h"

namespace coldpage {

// The implementation of SharedCache: a memory cache in front of an optional disk cache.
class TieredCache final : public SharedCache {
 public:
  TieredCache(const CacheOptions& options, std::unique_ptr<DiskCache> disk)
      : options_(options), memory_(options.memory_bytes), disk_(std::move(disk)) {}

  CacheStats GetStats() const override;
  void Clear() override;
  void ClearMemory() override;
  void ReserveDiskBytes(uint64_t reserved_bytes) override;
  void EraseDatabases(std::span<const std::string> database_names) override;
  void SetDiskWriteCondition(std::function<bool()> is_allowed) override {
    allows_disk_writes_ = std::move(is_allowed);
  }

  const CacheOptions& GetOptions() const { return options_; }
  MemoryCache& GetMemory() { return memory_; }
  // See Snapshot::GetMaxPrefetchBytes. The databases that are scanning have equal shares.
  // `is_scanning` tells whether the caller's is already counted.
  uint64_t GetMaxPrefetchBytes(bool is_scanning, TimePoint now);
  // Counts the databases that have large or speculative fetches in flight.
  std::atomic<size_t>& GetScanningDatabaseCount() { return scanning_database_count_; }
  void InsertOnDisk(const CacheKey& key, Bytes value);
  std::optional<Bytes> FindOnDisk(const CacheKey& key);
  bool Contains(const CacheKey& key) const;
  void Erase(const CacheKey& key);
  bool HasDisk() const { return disk_ != nullptr; }
  bool HasDiskQueueSpace() const { return disk_ && disk_->HasQueueSpace(); }
  bool ContainsOnDisk(const CacheKey& key) const { return disk_ && disk_->Contains(key); }

  // Hydration's requests in flight and pinned replies may take half of the memory cache.
  bool TryReserveHydrationBytes(uint64_t byte_count);
  void ReleaseHydrationBytes(uint64_t byte_count) { reserved_hydration_bytes_ -= byte_count; }
  // Returns how much of one database the caches can be expected to keep.
  uint64_t GetMaxHydratedDatabaseBytes() const;
  HydrationPause& GetHydrationPause() { return hydration_pause_; }
  void CountHydratedBytes(uint64_t byte_count) { hydrated_bytes_ += byte_count; }

  // For metadata, which has the same bytes in both tiers. FindMetadata returns an empty range for
  // a missing entry.
  void InsertMetadata(const CacheKey& key, const Bytes& value);
  void InsertMetadataInMemory(const CacheKey& key, const Bytes& value);
  Bytes FindMetadata(const CacheKey& key);

  // Returns the bytes of pages that may be decoded ahead of a reader.
  uint64_t GetDecodeWindowBytes() const;
  // Counts the workers of every database's FrameStore.
  std::atomic<size_t>& GetWorkerCount() { return worker_count_; }

  void CountMemoryHit() { memory_hit_count_.fetch_add(1, std::memory_order_relaxed); }
  void CountMisses(uint64_t count) { miss_count_.fetch_add(count, std::memory_order_relaxed); }

 private:
  std::function<bool()> allows_disk_writes_ = [] { return true; };
  const CacheOptions options_;
  MemoryCache memory_;
  const std::unique_ptr<DiskCache> disk_;
  Mutex peak_mutex_;
  size_t peak_scan_count_ GUARDED_BY(peak_mutex_) = 0;
  TimePoint peak_time_ GUARDED_BY(peak_mutex_);
  std::atomic<size_t> scanning_database_count_ = 0;
  std::atomic<size_t> worker_count_ = 0;
  std::atomic<uint64_t> memory_hit_count_ = 0;
  std::atomic<uint64_t> disk_hit_count_ = 0;
  std::atomic<uint64_t> miss_count_ = 0;
  std::atomic<uint64_t> reserved_hydration_bytes_ = 0;
  std::atomic<uint64_t> hydrated_bytes_ = 0;
  HydrationPause hydration_pause_;
};

}  // namespace coldpage
