#include "keys/key_ring_cache.h"

#include "util/checksum.h"
#include "util/coding.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr size_t kMaxRecentRingCount = 100'000;  // About 25 MB.

}  // namespace

KeyRingCache::Slot& KeyRingCache::PromoteSlot(uint64_t database_id) {
  if (const auto found = recent_slots_.find(database_id); found != recent_slots_.end()) {
    return found->second;
  }
  auto old_slot = old_slots_.extract(database_id);
  if (recent_slots_.size() >= kMaxRecentRingCount) {
    old_slots_ = std::exchange(recent_slots_, {});
    evicted_sequence_ = std::exchange(old_sequence_, last_sequence_);
  }
  return recent_slots_[database_id] =
             old_slot ? std::move(old_slot.mapped()) : Slot{.change_sequence = evicted_sequence_};
}

KeyRingCache::EntryPointer KeyRingCache::FindEntry(uint64_t database_id) {
  const MutexLock lock(mutex_);
  return PromoteSlot(database_id).entry;
}

KeyRingCache::EntryPointer KeyRingCache::FindRing(std::string_view ring_name) {
  EntryPointer entry = FindEntry(ComputeChecksum(ring_name));
  return entry && entry->ring_name == ring_name ? entry : nullptr;
}

uint64_t KeyRingCache::AllocateSequence() {
  const MutexLock lock(mutex_);
  return ++last_sequence_;
}

KeyRingCache::EntryPointer KeyRingCache::InsertRing(Entry entry, uint64_t request_sequence) {
  if (requires_encryption_ && entry.ring_name != kFleetRingName) {
    entry.ring.state = std::max(entry.ring.state, KeyRing::State::kRotating);
  }
  const MutexLock lock(mutex_);
  Slot& slot = PromoteSlot(ComputeChecksum(entry.ring_name));
  const KeyRing* const cached =
      slot.entry && slot.entry->ring_name == entry.ring_name ? &slot.entry->ring : nullptr;
  // Only a later request can tell a newer ring from one that the key store has lost since.
  if (request_sequence <= slot.change_sequence) {
    return cached != nullptr && entry.ring.version <= cached->version ? slot.entry : nullptr;
  }
  entry.is_lost = slot.had_keys && !entry.ring.IsEncrypted();
  if (entry.is_lost) {
    if (cached == nullptr || !slot.entry->is_lost) {
      GetLogger().error("{}", MakeLostRingError(entry.ring_name).message());
    }
    if (cached != nullptr) entry.ring = *cached;
  }
  slot.had_keys |= entry.ring.IsEncrypted();
  slot.entry = std::make_shared<const Entry>(std::move(entry));
  slot.change_sequence = last_sequence_;
  return slot.entry;
}

void KeyRingCache::EraseRing(std::string_view ring_name) {
  const MutexLock lock(mutex_);
  Slot& slot = PromoteSlot(ComputeChecksum(ring_name));
  slot.entry = nullptr;
  slot.change_sequence = last_sequence_;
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

Status MakeLostRingError(std::string_view ring_name) {
  return MakeError(StatusCode::kUnsupported,
                   "the key store has lost the object {} or its current key, so writes that need "
                   "it are refused; copy it from a backup of the key store",
                   GetKeyRingKey(ring_name));
}

}  // namespace coldpage
