#pragma once

// Copies databases, with their history, to a second store, which nodes can then serve.
//
// Invariants:
//  1. The destination gets a manifest only after every object that it references, each checked
//     against its checksum. The write is conditional on a manifest that was read before the
//     source's, so concurrent backups never go back in time.
//  2. An object is deleted only if it is dead in that manifest, and so in every later one.
//  3. Unless an option says otherwise, a backup replaces only what a backup of the same source has
//     written, and only with proof that the source has replaced it. Evidence against that expires
//     in the source, so `has_source_diverged` keeps the result.
//  4. `is_backup_unfinished` is set until the deletions have succeeded, so the next run repeats
//     them although the source is unchanged. It stays set while both stores lack an object of a
//     past version, the exception to 1.
//  5. A run reads every copied object, unless their listing matches `backup_listing_hash`. That is
//     zero until a run has found that no DELETE can reach them: see db/manifest/backup_exclusion.h.

#include "db/base/name_listing.h"
#include "db/engine/engine.h"
#include "db/transfer/backup_objects.h"

namespace coldpage {

// Refuses the destinations that Backup::Prepare refuses unless it is forced, but writes nothing to
// `destination`. Blocks.
Status CheckIsOwnDestination(FetchScheduler& source, FetchScheduler& destination);

// Thread-safe after Prepare. Every function blocks.
class Backup {
 public:
  // If `source` has keys, `destination` must use the decrypted store of `destination_keys`.
  Backup(Engine& source, FetchScheduler& destination, const BackupOptions& options,
         KeyStore* destination_keys = nullptr);

  // Checks both stores, and copies the objects that belong to no database.
  Status Prepare();
  // Returns the names of `shard` in the source, those of deleted databases included. Returns
  // kNotFound if no shard has one.
  Result<std::vector<std::string>> ListDatabaseNames(const NameShard& shard) const;
  // Returns false if the destination was current.
  Result<bool> CopyDatabase(const std::string& database_name);
  // Makes the destination's next node revoke all earlier tokens, unless a node runs there or
  // CopyDatabase has kept a copy that one has used. Call it after all databases of the source.
  Status ResetRecoveryTimeUnlessServed();
  const std::atomic<uint64_t>& GetCopiedBytes() const { return stores_.copied_bytes; }

 private:
  Status CheckSourceIdentity();
  Status CopyRingObjects(const std::string& ring_name, const std::function<Status()>& copy_objects);
  Result<bool> CopyDatabaseObjects(const std::string& database_name);
  Result<ManifestPointer> ReadAndFenceCopy(const std::string& database_name) const;
  Result<bool> TryCopyDatabase(const std::string& database_name, bool is_repeated);
  Result<ManifestPointer> WriteManifestCopy(const StoredManifest& previous, Manifest manifest,
                                            bool is_unfinished) const;

  BackupStores stores_;
  KeyStore* const destination_keys_;
  StoreFeatures destination_features_;     // Set by Prepare.
  bool is_recovery_time_pending_ = false;  // Set by Prepare.
  std::atomic<bool> has_kept_used_copy_ = false;
};

}  // namespace coldpage
