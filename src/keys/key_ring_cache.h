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
class KeyRingCache {
 public:
  struct Entry {
    std::string ring_name;
    KeyRing ring;
    TimePoint reply_time;
  };
  using EntryPointer = std::shared_ptr<const Entry>;

  // Returns null for a ring that has not been read.
  EntryPointer FindRing(std::string_view ring_name);
  bool ContainsRing(uint64_t database_id) { return FindEntry(database_id) != nullptr; }
  // Adds the reply to a request of `request_time`, and returns the newest ring. A missing object
  // replaces no keys, so its loss cannot make this process write plaintext.
  EntryPointer InsertRing(Entry entry, TimePoint request_time);
  void EraseRing(std::string_view ring_name);

  // Encrypts a value of a cache file. A database without keys gets a key that ends with the
  // process.
  Bytes EncryptCachedValue(uint64_t database_id, std::string_view context,
                           std::string_view plaintext);
  std::optional<Bytes> DecryptCachedValue(uint64_t database_id, std::string_view context,
                                          std::string_view stored_bytes);

 private:
  using EntryMap = std::unordered_map<uint64_t, EntryPointer>;

  EntryPointer FindEntry(uint64_t database_id);
  // Moves the entry to `recent_entries_`. The result is null for a new one.
  EntryPointer& PromoteEntry(uint64_t database_id) REQUIRES(mutex_);

  const DataKey process_key_{.secret = GenerateKey()};
  Mutex mutex_;
  EntryMap recent_entries_ GUARDED_BY(mutex_);
  EntryMap old_entries_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
