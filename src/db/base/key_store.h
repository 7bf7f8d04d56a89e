#pragma once

#include "db/base/branch_key_set.h"
#include "fetch/conditional_object.h"
#include "keys/key_ring_cache.h"
#include "util/environment.h"

namespace coldpage {

// The wrapped keys of one store, and the branch keys that this process has unwrapped. Thread-safe.
// Every function that returns a Status or Result blocks.
class KeyStore {
 public:
  using RingEdit = std::function<Status(KeyRing&)>;

  // Opens the keys of `store`. Returns null if `environment` has no COLDPAGE_MASTER_KEY.
  static Result<std::shared_ptr<KeyStore>> Open(Runtime& runtime,
                                                std::shared_ptr<ObjectStore> store,
                                                const Environment& environment);
  // Opens the keys of the backup `store`, which it holds itself, with the same master keys. It
  // gets the branch keys of this store. With `is_forced`, damaged rings read as missing, and a
  // damaged binding is replaced.
  Result<std::shared_ptr<KeyStore>> OpenBackup(std::shared_ptr<ObjectStore> store,
                                               bool is_forced) const;

  // The store as plaintext, and as it is.
  const std::shared_ptr<ObjectStore>& GetDecryptedStore() const { return decrypted_store_; }
  const std::shared_ptr<ObjectStore>& GetRawStore() const { return raw_store_; }
  const std::shared_ptr<KeyRingCache>& GetRingCache() const { return rings_; }

  Result<KeyRing> ReadRing(const std::string& ring_name);
  // Returns whether the key store lists earlier versions of the ring, which only Azure does.
  Result<bool> HasOldRingVersions(const std::string& ring_name);
  // Applies `edit`, again after each conflict. Stores the result under the primary master key,
  // unless it has no keys or nothing changes.
  Result<KeyRing> UpdateRing(const std::string& ring_name, const RingEdit& edit);
  // Returns whether the store has a ring, or this process refuses plain databases.
  Result<bool> IsEncryptionInUse();
  // Gives the fleet-wide state its first key, unless it has one. This and CreateRing return
  // kUnsupported for a lost ring, since a recovery overwrites no ring.
  Status CreateFleetRing();
  // Gives a database its first key, unless it has one. Also the fleet-wide state, in that case.
  Status CreateRing(const std::string& database_name, bool has_plain_objects);
  // During a change of the master key, wraps the rings of the selected databases with the primary
  // one. This includes rings whose database is missing.
  Status RewrapRings(const std::function<bool(const std::string&)>& is_selected);
  // Wraps the branch keys with the newest versions of their master keys. Not thread-safe.
  Status RewrapBranchKeys() { return branch_keys_.RewrapKeys(); }
  // Returns a function that does the same beside the other calls, with short timeouts, and also
  // after a restore of a key server. It ignores missing permissions, and must not outlive this
  // object.
  std::function<Status()> MakeRewrapTask() const;

 private:
  KeyStore(Runtime& runtime, std::shared_ptr<ObjectStore> store,
           std::shared_ptr<ObjectStore> key_store,
           std::vector<std::shared_ptr<MasterKey>> master_keys, bool requires_encryption);

  Status BindKeyStore(bool is_backup);
  Status RestoreOwnBinding(bool is_backup);
  // Returns `error`, that of BindKeyStore, unless this is a backup of `source`.
  Status RepairBackupBinding(const KeyStore& source, Status error);
  // Tells HasKeyRings that the key store has rings, if it has.
  Status WriteRingMarker();
  // `source` is null unless this is its backup.
  Status OpenBranchKeys(const KeyStore* source);
  // Stores a ring with one key, unless the ring exists. With `has_objects`, those can be plain.
  Status CreateFirstKey(const std::string& ring_name, bool has_objects);
  // Examines the manifest of a database, or the first fleet-wide objects.
  Result<bool> HasEncryptedObject(const std::string& ring_name);
  ConditionalObject GetRingObject(const std::string& ring_name);
  Result<KeyRing> DecodeRing(const std::string& ring_name, const StoreResponse& stored);

  const std::shared_ptr<ObjectStore> raw_store_;
  const std::shared_ptr<ObjectStore> key_store_;
  FetchScheduler scheduler_;  // For `key_store_`.
  BranchKeySet branch_keys_;
  const std::shared_ptr<KeyRingCache> rings_;
  const bool requires_encryption_;
  std::shared_ptr<ObjectStore> decrypted_store_;
  bool is_forced_backup_ = false;
  std::atomic<bool> has_fleet_ring_ = false;
  std::atomic<bool> is_probed_ = key_store_ == raw_store_;  // Every writer probes the latter.
};

// Returns whether a process without a master key must assume that `store` has key rings. Blocks.
Result<bool> HasKeyRings(FetchScheduler& store);

// Returns the error of an operation that needs a KeyStore, in a process without one.
Status MakeMissingMasterKeyError();

}  // namespace coldpage
