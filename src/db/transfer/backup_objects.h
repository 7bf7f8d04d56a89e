#pragma once

// The objects of one database in one attempt of a backup. See db/transfer/backup.h.

#include <map>

#include "db/commit/engine_context.h"
#include "db/manifest/manifest_store.h"

namespace coldpage {

using ObjectListing = std::map<std::string, ListedObject>;

FetchOptions MakeBackupFetchOptions(uint64_t expected_bytes = 0);

struct BackupOptions {
  bool is_forced = false;
  bool accepts_unproven_history = false;
  bool discards_labels = false;
};

// The two stores of a backup. Thread-safe. Every function blocks.
struct BackupStores {
  // Copies an object that has no known checksum, or deletes the copy if the source has none.
  Status CopyHint(const ListedObject& object);
  Result<ListedObject> WriteCopy(const std::string& key, Bytes body);
  Status DeleteCopy(const std::string& key) const;
  // Returns whether the destination lists the objects that it had when `copy` was written.
  Result<bool> IsListingUnchanged(const Manifest& copy) const;

  EngineContext& source;
  FetchScheduler& destination;
  const BackupOptions options;
  std::atomic<uint64_t> copied_bytes = 0;
};

// Not thread-safe. Every function blocks.
class BackupObjects {
 public:
  static constexpr size_t kConcurrency = 16;

  // `manifest` will replace `previous` in the destination.
  BackupObjects(BackupStores& stores, const Manifest& previous, const Manifest& manifest)
      : stores_(stores), previous_(previous), manifest_(manifest) {}

  // Gives the destination every object that the manifest references, and the changed hints.
  // Returns kBusy if a DELETE can still reach one of those objects, and kAlreadyExists if the
  // destination can have deleted one.
  Status CopyObjects(bool replaces_all_hints);

  // These require CopyObjects.
  bool HasCopiedObjects() const { return has_copied_objects_; }
  // Returns whether the versions in the log of `previous` can depend on a lost object in
  // `manifest`: one that was uploaded after `previous`, or one of the leaves that replay them.
  Result<bool> CanLoseLoggedVersions();
  bool HasUnneededObjects() const { return !unneeded_objects_.empty(); }
  // Returns whether the next run can have objects to delete, even if the manifest is unchanged:
  // those that stay for the replaced version's readers, or hints that the source's cleanup removes.
  bool HasDeferredDeletions() const { return has_deferred_deletions_; }
  Status DeleteUnneededObjects() const;
  bool IsLost(const ObjectName& name) const;
  // Returns kCorrupt if neither store has an object of a past version.
  Status CheckIsComplete() const;
  // Returns the `backup_listing_hash` that holds after DeleteUnneededObjects.
  uint64_t ComputeListingHash() const;

 private:
  // Returns whether an option lets `manifest_` replace a `previous_` that may be no ancestor of it.
  bool MayReplaceHistory() const;
  // Enforces invariant 4 of db/manifest/backup_exclusion.h for objects that the destination lacks.
  Status CheckWereNeverDeleted(std::vector<ObjectName> names) const;
  Result<Manifest> ReadCopy(const ObjectName& name, uint64_t archived_version);
  // `object` has no identity for a manifest copy.
  Result<Bytes> ReadIntactObject(FetchScheduler& store, const ObjectRef& object) const;
  Status CopyObject(const ObjectRef& object, bool has_copy);
  // Returns `status`, unless the manifest may be published without the object.
  Status RecordLostObject(const ObjectName& name, const Status& status);

  BackupStores& stores_;
  const Manifest& previous_;
  const Manifest& manifest_;
  std::atomic<bool> has_copied_objects_ = false;
  std::atomic<bool> has_lost_new_objects_ = false;
  std::vector<ListedObject> unneeded_objects_;
  bool has_deferred_deletions_ = false;
  mutable Mutex mutex_;
  std::set<std::string> lost_keys_ GUARDED_BY(mutex_);
  ObjectListing stored_objects_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
