#pragma once

#include <set>

#include "fetch/fetch_scheduler.h"
#include "keys/key_ring.h"
#include "keys/master_key.h"

namespace coldpage {

FetchOptions MakeKeyFetchOptions();

// The branch keys that one key store has for the master keys of this process.
//
// Invariant: a branch key wraps a ring only while it is in an immutable object whose name has the
// key's id. So copying one key store over another can change which branch key wraps new rings, but
// removes none. No wrapping is lost either, so each state of a key server keeps the one it opens.
//
// The const functions are thread-safe. Every function that returns a Status blocks.
class BranchKeySet {
 public:
  // `master_keys` has the primary one first.
  BranchKeySet(FetchScheduler& key_store, std::vector<std::shared_ptr<MasterKey>> master_keys)
      : key_store_(key_store), master_keys_(std::move(master_keys)) {}

  const std::vector<std::shared_ptr<MasterKey>>& GetMasterKeys() const { return master_keys_; }
  std::vector<BranchKey> ListKeys() const;
  // Limits each later read or write of a key object.
  void SetRequestTimeout(Duration timeout) { fetch_options_.timeout = timeout; }

  // Returns kUnsupported if the key store has only the branch keys of other master keys.
  Status ReadKeys();
  // Adds the keys of `source`, and stores them. Requires equal master keys.
  Status CopyKeys(const BranchKeySet& source);
  // Gives each master key a current branch key, unless the credentials allow only reads.
  Status CreateMissingKeys();
  // Wraps each key with the newest version of its master key, and stores the result. A secondary
  // master key may refuse that if it has no newer version. With `is_periodic`, it may always
  // refuse, a wrapping has one attempt, and the master key can have been restored since ReadKeys.
  Status RewrapKeys(bool is_periodic = false);
  // Writes the objects that the key store lacked when they were read.
  Status StoreKeys();

  // Returns the key that wraps new rings.
  Result<BranchKey> GetCurrentKey() const;
  // Stores that key again if the key store has lost it.
  Status EnsureCurrentKeyIsStored() const;

 private:
  struct Entry {
    uint64_t GetVersion() const { return master_key->GetKeyVersion(wrapped_key); }
    std::string GetCopyObjectKey() const;
    Bytes EncodeObject() const;

    MasterKey* master_key = nullptr;
    BranchKey branch_key;
    std::string wrapped_key;  // In `entries_`, the newest wrapping that `master_key` opens.
    bool is_current = false;  // For `master_key`.
    bool is_stored = false;
  };

  const Entry* FindCurrentEntry(const MasterKey& master_key) const;
  // Returns kNotFound only if the object is missing. The result has no secret yet.
  Result<Entry> ReadEntry(MasterKey& master_key, const std::string& object_key) const;
  // Keeps the newer wrapping of a key that is present already.
  void MergeEntry(Entry entry);
  static Status UnwrapEntry(Entry& entry);
  // Returns whether the master key unwraps `entry`, and updates `rejected_wrapped_keys_`.
  Result<bool> VerifyWrapping(Entry entry);
  // Returns whether the current object has the wrapping of `entry`, and false after an error.
  bool IsCurrentWrapping(const Entry& entry) const;
  // Adds the key of the first object that unwraps. `object_keys` are the copies of one key,
  // which are tried from the newest version. `current` is the content of the current object, if
  // that has this key.
  Status ReadKey(MasterKey& master_key, std::vector<std::string> object_keys,
                 const std::optional<Entry>& current);
  Status ReadKeysOfMasterKey(MasterKey& master_key, const Result<Entry>& current,
                             const std::vector<std::string>& object_keys);
  Status CopyEarlierWrappings(const BranchKeySet& source) const;
  Status CheckHasNoOtherMasterKey(const std::vector<std::string>& object_keys) const;
  Status StoreCopy(const Entry& entry) const;
  Status StoreAsCurrent(const Entry& entry) const;

  FetchScheduler& key_store_;
  const std::vector<std::shared_ptr<MasterKey>> master_keys_;
  FetchOptions fetch_options_ = MakeKeyFetchOptions();
  std::vector<Entry> entries_;
  std::set<std::string> rejected_wrapped_keys_;  // Their master key has refused to unwrap them.
};

}  // namespace coldpage
