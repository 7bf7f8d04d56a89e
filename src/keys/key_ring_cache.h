#pragma once

#include <memory>
#include <unordered_map>

#include "keys/key_ring.h"
#include "util/bytes.h"
#include "util/mutex.h"
#include "util/runtime.h"

namespace coldpage {

// The recently used key rings, by the checksum of their names. They exist only in memory, so a
// cache disk is unreadable without the key store. Thread-safe.
//
// Invariant: a reply never takes the place of one that was read later, even after that one has been
// erased or evicted. Otherwise a late reply could make a destroyed key current.
class KeyRingCache {
 public:
  struct Entry {
    std::string ring_name;
    KeyRing ring;
    TimePoint reply_time;
    bool is_lost = false;  // The ring had keys, and the latest reply had none.
  };
  using EntryPointer = std::shared_ptr<const Entry>;

  // With `requires_encryption`, no database's ring allows plaintext, not even a missing one.
  explicit KeyRingCache(bool requires_encryption = false)
      : requires_encryption_(requires_encryption) {}

  // Returns null for a ring that has not been read.
  EntryPointer FindRing(std::string_view ring_name);
  bool ContainsRing(uint64_t database_id) { return FindEntry(database_id) != nullptr; }
  // Returns the `request_sequence` of a request that is sent after this call.
  uint64_t AllocateSequence();
  // Adds a reply, and returns the newest ring, or null if the request must be repeated. A missing
  // object replaces no keys, and sets `is_lost` if the ring had any, even before EraseRing.
  EntryPointer InsertRing(Entry entry, uint64_t request_sequence);
  void EraseRing(std::string_view ring_name);

  // Encrypts a value of a cache file. A database without keys gets a key that ends with the
  // process.
  Bytes EncryptCachedValue(uint64_t database_id, std::string_view context,
                           std::string_view plaintext);
  std::optional<Bytes> DecryptCachedValue(uint64_t database_id, std::string_view context,
                                          std::string_view stored_bytes);

 private:
  struct Slot {
    EntryPointer entry;
    uint64_t change_sequence = 0;  // A request with a higher one follows every change of `entry`.
    bool had_keys = false;
  };
  using SlotMap = std::unordered_map<uint64_t, Slot>;

  EntryPointer FindEntry(uint64_t database_id);
  // Moves the slot to `recent_slots_`, or creates it there.
  Slot& PromoteSlot(uint64_t database_id) REQUIRES(mutex_);

  const bool requires_encryption_;
  const DataKey process_key_{.secret = GenerateKey()};
  Mutex mutex_;
  SlotMap recent_slots_ GUARDED_BY(mutex_);
  SlotMap old_slots_ GUARDED_BY(mutex_);
  uint64_t last_sequence_ GUARDED_BY(mutex_) = 0;
  // Upper bounds of the `change_sequence` of `old_slots_`, and of every evicted slot.
  uint64_t old_sequence_ GUARDED_BY(mutex_) = 0;
  uint64_t evicted_sequence_ GUARDED_BY(mutex_) = 0;
};

// Returns the error of a write that needs a ring which the key store has lost.
Status MakeLostRingError(std::string_view ring_name);

}  // namespace coldpage
