#include "snapshot/tiered_cache.h"

#include "util/checksum.h"

namespace coldpage {
namespace {

// The throughput of a scan must not depend on a small cache size.
constexpr uint64_t kMinReplyMemoryBytes = 32 * kMiB;
constexpr uint64_t kMinDiskIndexBytes = 16 * kMiB;  // For the blocks of 4 GiB.
constexpr uint64_t kDecodeMemoryDivisor = 8;        // Of CacheOptions::memory_bytes.

}  // namespace

Result<std::shared_ptr<TieredCache>> TieredCache::Open(Runtime& runtime,
                                                       const CacheOptions& options) {
  std::unique_ptr<DiskCache> disk;
  if (!options.disk_directory.empty()) {
    ASSIGN_OR_RETURN(disk, DiskCache::Open(runtime, options.disk_directory, options.disk_bytes,
                                           options.key_rings));
    disk->SetMaxIndexBytes(std::max(options.memory_bytes / 8, kMinDiskIndexBytes));
  }
  return std::make_shared<TieredCache>(runtime, options, std::move(disk));
}

TieredCache::TieredCache(Runtime& runtime, const CacheOptions& options,
                         std::unique_ptr<DiskCache> disk)
    : options_(options),
      memory_(options.memory_bytes),
      disk_(std::move(disk)),
      reply_memory_(runtime, std::max(options.memory_bytes / 2, kMinReplyMemoryBytes)),
      frame_memory_(runtime, options.memory_bytes / 2),
      decode_memory_(runtime, options_.memory_bytes / kDecodeMemoryDivisor),
      spill_space_(runtime, options.disk_bytes / 4),
      hydration_window_(std::make_shared<HydrationWindow>(runtime)) {}

CacheStats TieredCache::GetStats() const {
  return {.memory_bytes = memory_.GetUsedBytes(),
          .disk_bytes = disk_ ? disk_->GetUsedBytes() : 0,
          .memory_hit_count = memory_hit_count_,
          .disk_hit_count = disk_hit_count_,
          .miss_count = miss_count_,
          .hydrated_bytes = hydrated_bytes_};
}

void TieredCache::Clear() {
  hydration_pause_.EndPause();
  hydration_window_->ResetLimit();
  memory_.Clear();
  if (disk_) disk_->Clear();
}

void TieredCache::ClearMemory() {
  hydration_pause_.EndPause();
  hydration_window_->ResetLimit();
  memory_.Clear();
  if (disk_) disk_->WaitForWrites();
}

void TieredCache::ReserveDiskBytes(uint64_t reserved_bytes) {
  if (disk_) disk_->SetReservedBytes(reserved_bytes);
}

void TieredCache::EraseDatabases(std::span<const std::string> database_names) {
  DatabaseIdSet database_ids;
  for (const std::string& name : database_names) database_ids.insert(ComputeChecksum(name));
  // The disk comes first, because a read copies its entries to memory.
  if (disk_) disk_->EraseDatabases(database_ids);
  for (const uint64_t database_id : database_ids) memory_.EraseDatabase(database_id);
}

uint64_t TieredCache::GetMaxPrefetchBytes() const {
  return std::max((options_.memory_bytes - memory_.GetUsedBytes()) / 3, GetMinPrefetchBytes());
}

// A full cache keeps a tenth for decoded frames, and a frame can hold pages that nobody requested.
uint64_t TieredCache::GetDecodeWindowBytes() const {
  return std::max((options_.memory_bytes - memory_.GetUsedBytes()) / 3, options_.memory_bytes / 64);
}

uint64_t TieredCache::GetPinnedDecodeWindowBytes() const {
  const uint64_t capacity_bytes = options_.memory_bytes / kDecodeMemoryDivisor;
  // The margin is for the extents that workers are decoding, which reserve their bytes afterwards.
  const bool has_free_bytes = decode_memory_.GetAvailableBytes(false) > capacity_bytes / 32;
  return std::max(GetDecodeWindowBytes(), has_free_bytes ? capacity_bytes : 0);
}

void TieredCache::InsertOnDisk(const CacheKey& key, Bytes value) {
  if (disk_ && allows_disk_writes_()) disk_->Insert(key, std::move(value));
}

std::optional<Bytes> TieredCache::FindOnDisk(const CacheKey& key) {
  std::optional<Bytes> value = disk_ ? disk_->Find(key) : std::nullopt;
  if (value) disk_hit_count_.fetch_add(1, std::memory_order_relaxed);
  return value;
}

bool TieredCache::Contains(const CacheKey& key) const {
  return memory_.Contains(key) || (disk_ && disk_->Contains(key));
}

void TieredCache::Erase(const CacheKey& key) {
  memory_.Erase(key);
  if (disk_) disk_->Erase(key);
}

bool TieredCache::TryReserveHydrationBytes(uint64_t byte_count) {
  if ((reserved_hydration_bytes_ += byte_count) <= GetHydrationMemoryBytes()) return true;
  ReleaseHydrationBytes(byte_count);
  return false;
}

// Frames are certain of a quarter of the disk cache, and one database gets a quarter of that.
uint64_t TieredCache::GetMaxHydratedDatabaseBytes() const {
  return std::max(GetHydrationMemoryBytes(), disk_ ? options_.disk_bytes / 16 : 0);
}

void TieredCache::InsertMetadata(const CacheKey& key, const Bytes& value) {
  InsertMetadataInMemory(key, value);
  InsertOnDisk(key, value);
}

void TieredCache::InsertMetadataInMemory(const CacheKey& key, const Bytes& value) {
  memory_.Insert(key, std::make_shared<const Bytes>(value), value.size(),
                 RetentionClass::kMetadata);
}

Bytes TieredCache::FindMetadata(const CacheKey& key) {
  if (const auto value = memory_.Find<Bytes>(key)) return *value;
  const std::optional<Bytes> value = FindOnDisk(key);
  if (!value) return {};
  InsertMetadataInMemory(key, *value);
  return *value;
}

}  // namespace coldpage
