#pragma once

// The data keys of one database, which are one object of the key store.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "keys/cipher.h"
#include "util/status.h"

namespace coldpage {

// In place of a database name: the fleet-wide state, which holds names of columns, and the jobs,
// which hold SQL.
inline constexpr std::string_view kFleetRingName = "fleet/";

using KeyId = uint32_t;  // Random.

struct DataKey {
  KeyId id = 0;
  SecretKey secret{};

  bool operator==(const DataKey&) const = default;
};

// Wraps key rings. A store has one for each master key.
struct BranchKey {
  uint64_t id = 0;
  SecretKey secret{};
};

// Invariant: only a destruction removes a key, so a process that still writes with an earlier key
// loses no data. A destruction first marks its keys: their ids are in `destroyed_key_ids`, while
// they are still in `keys`.
struct KeyRing {
  enum class State : uint8_t {
    kEncrypting,  // Objects can be plain.
    kRotating,    // Objects can have an earlier key.
    kComplete,
  };

  bool IsEncrypted() const { return !keys.empty(); }
  bool AllowsPlaintext() const { return state == State::kEncrypting; }
  const DataKey* FindKey(std::optional<KeyId> key_id) const;
  // Makes `key`, which can be in the ring already, the key of new objects.
  void SetCurrentKey(const DataKey& key);
  void AddRandomKey();
  bool IsMarked(KeyId key_id) const;
  bool HasMarkedKey() const;
  void MarkKey(KeyId key_id);
  void DestroyKey(KeyId key_id);
  // Gives this ring of a backup the keys and marks of `source`, which can be outdated. Afterwards,
  // the current key is not marked.
  void MergeSourceRing(const KeyRing& source);
  // Requires MergeSourceRing(source). Returns the keys that this ring of a backup must lose once
  // its objects are those of `source`, and have the current key.
  std::vector<KeyId> ListKeysDestroyedInSource(const KeyRing& source) const;

  bool operator==(const KeyRing&) const = default;

  uint64_t branch_key_id = 0;
  uint64_t version = 0;  // Increases with each write. A default ring stands for a missing object.
  State state = State::kEncrypting;
  std::vector<DataKey> keys;  // The last one is the current key.
  std::vector<KeyId> destroyed_key_ids;
};

// Returns the name of the ring that encrypts the object or prefix `object_key`, if any does.
std::optional<std::string> FindRingName(std::string_view object_key);
std::vector<std::string> ListRingPrefixes(std::string_view ring_name);
// Returns whether the object has the SQL or the databases of a job. Nodes run those with their
// keys, so they accept only ciphertext.
bool IsJobDefinition(std::string_view object_key);
std::string GetKeyRingKey(std::string_view ring_name);

std::string EncodeKeyRing(const KeyRing& ring, std::string_view ring_name,
                          const BranchKey& branch_key);
// Returns kUnsupported if none of `branch_keys` has wrapped the ring, and kCorrupt for other bytes.
Result<KeyRing> DecodeKeyRing(std::string_view bytes, std::string_view ring_name,
                              std::span<const BranchKey> branch_keys);

}  // namespace coldpage
