#include "keys/key_ring_cache.h"

#include "util/checksum.h"
#include "util/coding.h"

namespace coldpage {
namespace {

constexpr size_t kMaxRecentRingCount = 100'000;  // About 25 MB.

}  // namespace

KeyRingCache::EntryPointer& KeyRingCache::PromoteEntry(uint64_t database_id) {
  if (const auto found = recent_entries_.find(database_id); found != recent_entries_.end()) {
    return found->second;
  }
  auto old_entry = old_entries_.extract(database_id);
  if (recent_entries_.size() >= kMaxRecentRingCount) {
    old_entries_ = std::exchange(recent_entries_, {});
  }
  return recent_entries_[database_id] = old_entry ? std::move(old_entry.mapped()) : nullptr;
}

KeyRingCache::EntryPointer KeyRingCache::FindEntry(uint64_t database_id) {
  const MutexLock lock(mutex_);
  return PromoteEntry(database_id);
}

KeyRingCache::EntryPointer KeyRingCache::FindRing(std::string_view ring_name) {
  EntryPointer entry = FindEntry(ComputeChecksum(ring_name));
  return entry && entry->ring_name == ring_name ? entry : nullptr;
}

KeyRingCache::EntryPointer KeyRingCache::InsertRing(Entry entry, TimePoint request_time) {
  const MutexLock lock(mutex_);
  EntryPointer& cached = PromoteEntry(ComputeChecksum(entry.ring_name));
  // A lower version in a later request is that of a store that was emptied or rolled back.
  if (!cached || cached->ring_name != entry.ring_name ||
      entry.ring.version >= cached->ring.version ||
      (entry.ring.IsEncrypted() && request_time > cached->reply_time)) {
    cached = std::make_shared<const Entry>(std::move(entry));
  }
  return cached;
}

void KeyRingCache::EraseRing(std::string_view ring_name) {
  const MutexLock lock(mutex_);
  PromoteEntry(ComputeChecksum(ring_name)).reset();
}

Bytes KeyRingCache::EncryptCachedValue(uint64_t database_id, std::string_view context,
                                       std::string_view plaintext) {
  const EntryPointer entry = FindEntry(database_id);
  const DataKey& key = entry && entry->ring.IsEncrypted() ? entry->ring.keys.back() : process_key_;
  std::string stored_bytes = EncryptValue(key.secret, context, plaintext);
  AppendFixed(stored_bytes, key.id);
  return Bytes(std::move(stored_bytes));
}

std::optional<Bytes> KeyRingCache::DecryptCachedValue(uint64_t database_id,
                                                      std::string_view context,
                                                      std::string_view stored_bytes) {
  ByteReader reader(stored_bytes);
  const std::string_view value = reader.ReadBytes(stored_bytes.size() - sizeof(KeyId));
  const EntryPointer entry = FindEntry(database_id);
  const DataKey* const key = entry ? entry->ring.FindKey(reader.ReadFixed<KeyId>()) : nullptr;
  std::optional<std::string> plaintext =
      DecryptValue((key != nullptr ? *key : process_key_).secret, context, value);
  if (!plaintext) return std::nullopt;
  return Bytes(*std::move(plaintext));
}

}  // namespace coldpage
