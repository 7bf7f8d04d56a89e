#include "db/transfer/backup.h"

#include "db/base/store_id.h"
#include "db/commit/feed_collector.h"
#include "db/commit/manifest_writer.h"
#include "db/engine/exclusive_write.h"
#include "db/lease/old_holders.h"
#include "db/lifecycle/catalog.h"
#include "db/lifecycle/key_rotation.h"
#include "db/manifest/backup_exclusion.h"
#include "db/manifest/catalog_markers.h"
#include "db/manifest/manifest_ancestry.h"
#include "db/manifest/version_history.h"
#include "db/manifest/version_selector.h"
#include "db/transfer/backup_history.h"
#include "fetch/confirmed_read.h"
#include "fetch/racing_write_probe.h"
#include "format/keys.h"

namespace coldpage {
namespace {

constexpr int kMaxBackupAttemptCount = 6;
constexpr Duration kPendingDeletionRetryDelay = std::chrono::seconds(2);

// Whether the source has replaced the state that the copy holds.
enum class Succession { kProven, kUnproven, kRefuted };

Status MakeOtherSourceError() {
  return {StatusCode::kAlreadyExists,
          "the destination is a backup of another store, or the source has been emptied since; "
          "use another destination, or --force to replace the databases of the same names"};
}

// A backup writes kBackupSourceIdKey before any database, so the listing comes first.
Status CheckIsUnusedOrBackup(FetchScheduler& destination) {
  Status status = destination.ListAll(
      {.delimiter = "/"}, MakeBackupFetchOptions(), [](const StoreResponse& page) -> Status {
        for (const std::string& prefix : page.common_prefixes) {
          if (prefix != kLeasePrefix && !ParseDatabasePrefix(prefix)) continue;
          return {StatusCode::kAlreadyExists,
                  "the destination has databases or nodes, and is no backup; use another "
                  "destination, or --force to replace the databases of the same names"};
        }
        return {};
      });
  if (status.code() != StatusCode::kAlreadyExists) return status;
  const Status id_status =
      destination.Execute({.key = kBackupSourceIdKey}, MakeBackupFetchOptions()).status();
  return id_status.code() == StatusCode::kNotFound ? status : id_status;
}

// Cleanup takes objects without a manifest for the remains of a lost database, and keeps them.
Manifest MakePlaceholder(const Manifest& original) {
  Manifest placeholder;
  placeholder.set_database_name(original.database_name());
  placeholder.set_state(Manifest::CREATING);
  placeholder.set_version(1);
  placeholder.set_epoch(original.epoch());
  placeholder.mutable_owner()->set_id(kBackupOwnerId);
  placeholder.set_commit_id(~original.commit_id());
  placeholder.set_origin_id(placeholder.commit_id());
  placeholder.set_write_time(original.write_time());
  placeholder.set_deletion_time(GetTokenRevocationTime(original));
  return placeholder;
}

bool IsPlaceholder(const Manifest& copy) {
  return copy.state() == Manifest::CREATING && copy.owner().id() == kBackupOwnerId;
}

// Returns the readable entry of `version` in `original` or in one of its deleted databases. After a
// forced undelete, the order of their deletes is not that of their versions.
Result<std::optional<RetainedVersion>> FindSourceVersion(FetchScheduler& source,
                                                         const Manifest& original,
                                                         uint64_t version) {
  const FetchContext context = MakeBackupFetchOptions().context;
  ArchiveReader archive(source, context);
  const auto find_deleted_version = [&](const DeletedDatabase& deleted) -> Result<FoundVersion> {
    ASSIGN_OR_RETURN(
        const Manifest last_manifest,
        ReadManifestCopy(source, original.database_name(), deleted.manifest_copy(), context));
    return FindVersion(archive, last_manifest, std::to_string(version));
  };
  const auto is_missing = [](StatusCode code) {
    return code == StatusCode::kNotFound || code == StatusCode::kNoSuchDatabase ||
           code == StatusCode::kSnapshotExpired || code == StatusCode::kCorrupt;
  };
  Result<FoundVersion> found = FindVersion(archive, original, std::to_string(version));
  for (const DeletedDatabase& deleted : original.deleted_databases()) {
    if (deleted.version() > version && is_missing(found.status().code())) {
      found = find_deleted_version(deleted);
    }
  }
  if (is_missing(found.status().code())) return std::nullopt;
  RETURN_IF_ERROR(found);
  return found->retained;
}

// The current version of `copy` proves every write before it, but not the labels that it got later.
bool ProvesLabels(const Manifest& copy, const Manifest& original) {
  return std::ranges::all_of(copy.retained(), [&](const RetainedVersion& retained) {
    return retained.label().empty() || retained.version() != copy.state_version() ||
           RecordsLabel(original, retained);
  });
}

// Returns whether the source has the last delete of the tombstone `copy`, has undone it, or is past
// its restore window.
Result<bool> ProvesDelete(FetchScheduler& source, const Manifest& copy, const Manifest& original) {
  if (copy.deleted_databases().empty()) return true;
  const DeletedDatabase& deleted = *copy.deleted_databases().rbegin();
  const auto is_same_delete = [&](const DeletedDatabase& other) {
    return GetObjectId(other.manifest_copy()) == GetObjectId(deleted.manifest_copy());
  };
  if (deleted.time() <= original.expired_through_time() ||
      std::ranges::any_of(original.deleted_databases(), is_same_delete)) {
    return true;
  }
  ASSIGN_OR_RETURN(const auto found, FindSourceVersion(source, original, deleted.version() - 1));
  return found && found->last_version() != 0 && found->replaced_time() <= deleted.time();
}

Result<Succession> FindSuccession(FetchScheduler& source, const Manifest& copy,
                                  const Manifest& original) {
  if (copy.state() == Manifest::ABSENT || IsPlaceholder(copy)) return Succession::kProven;
  if (copy.owner().id() != kBackupOwnerId) return Succession::kRefuted;
  if (ResolveOutcome(copy, original).ok()) return Succession::kProven;
  if (copy.has_source_diverged() || HasDiverged(copy, original)) return Succession::kRefuted;
  // Without a record of the epochs, the source must account for everything that the copy has.
  const auto decide = [&](bool is_accounted_for) {
    return is_accounted_for || RecordsEpochsSince(copy, original) ||
                   RecordsIrreversibleDelete(copy, original)
               ? Succession::kProven
               : Succession::kUnproven;
  };
  if (copy.version() >= original.state_version()) {
    if (copy.state_version() != original.state_version() || copy.state_id() != original.state_id())
      return Succession::kRefuted;
    return decide(ProvesLabels(copy, original));
  }
  ASSIGN_OR_RETURN(const auto found, FindSourceVersion(source, original, copy.state_version()));
  if (copy.state() != Manifest::LIVE) {
    if (found) return Succession::kRefuted;  // The version of a tombstone selects nothing.
    ASSIGN_OR_RETURN(const bool proves_delete, ProvesDelete(source, copy, original));
    return decide(proves_delete);
  }
  if (!found) return decide(false);
  // A correction only lowers a time.
  if (found->version() != copy.state_version() || found->time() > copy.state_time() ||
      (found->last_version() != 0 && found->last_version() < copy.version())) {
    return Succession::kRefuted;
  }
  return decide(ProvesLabels(copy, original));
}

// Returns an error that names the option which lets `original` replace `copy`, unless it is set.
Status CheckIsReplaceable(const BackupOptions& options, Succession succession, const Manifest& copy,
                          const Manifest& original) {
  const bool is_unproven = succession == Succession::kUnproven;
  if (succession == Succession::kProven || (is_unproven && options.accepts_unproven_history)) {
    return {};
  }
  if (!options.is_forced && is_unproven) {
    return MakeError(StatusCode::kAlreadyExists,
                     "the source's history does not account for the copied version {} or its "
                     "labels, so a rollback of the source cannot be excluded; if there was none, "
                     "add --accept-unproven-history, and run backups within the restore window",
                     copy.version());
  }
  if (!options.is_forced) {
    return MakeError(StatusCode::kAlreadyExists, "{}; `--force --database {}` replaces it",
                     copy.owner().id() != kBackupOwnerId
                         ? "a node or command has taken its copy over"
                         : "the source has lost the database that the backup holds, and has since "
                           "been rolled back, purged the name or created another one; export the "
                           "backup's if you need it",
                     copy.database_name());
  }
  for (const RetainedVersion& labelled : copy.retained()) {
    if (labelled.label().empty() || options.discards_labels) continue;
    const Result<RetainedVersion> kept = FindLabel(original, labelled.label());
    if (kept.ok() && kept->version() == labelled.version() && kept->time() <= labelled.time()) {
      continue;
    }
    return MakeError(StatusCode::kAlreadyExists,
                     "its copy has labels that the source lacks, such as {:?}; export those that "
                     "you need from the destination, and add --discard-labels",
                     labelled.label());
  }
  return {};
}

// Omits the fields that a takeover or a release changes.
std::string SerializeStoredState(Manifest manifest) {
  manifest.clear_version();
  manifest.clear_epoch();
  manifest.clear_owner();
  manifest.clear_identity_offset();
  manifest.clear_ended_identities();
  manifest.clear_lost_versions();
  manifest.clear_replica_start_time();
  manifest.clear_sealed_sequence();
  manifest.clear_commit_id();
  manifest.clear_history();
  manifest.clear_epoch_starts();
  manifest.clear_first_recorded_epoch();
  manifest.clear_first_recorded_commit_id();
  manifest.clear_write_time();
  manifest.clear_expired_through_time();
  manifest.clear_request_log();
  manifest.clear_is_backup_unfinished();
  manifest.clear_backup_listing_hash();
  manifest.clear_has_source_diverged();
  return manifest.SerializeAsString();
}

// Writing an equal manifest can leave the ETag equal, so it does not stop a concurrent backup of a
// later version, whose objects look unneeded. Without a later version, there is no such backup.
Status CheckSourceIsUnchanged(FetchScheduler& source, const Manifest& original) {
  ASSIGN_OR_RETURN(const ManifestPointer latest,
                   ReadManifest(source, original.database_name(), Priority::kLarge));
  if (SerializeStoredState(latest->manifest) == SerializeStoredState(original)) return {};
  return {StatusCode::kPreconditionFailed, "the source has changed during the copy"};
}

}  // namespace

Status CheckIsOwnDestination(FetchScheduler& source, FetchScheduler& destination) {
  RETURN_IF_ERROR(CheckIsUnusedOrBackup(destination));
  ASSIGN_OR_RETURN(const std::string id, ReadOrCreateStoreId(source));
  const Result<StoreResponse> recorded =
      ReadConfirmedObject(destination, kBackupSourceIdKey, MakeBackupFetchOptions(),
                          [&](std::string_view recorded_id) { return recorded_id == id; });
  if (recorded.status().code() == StatusCode::kNotFound) return {};
  RETURN_IF_ERROR(recorded);
  return recorded->body.view() == id ? Status() : MakeOtherSourceError();
}

Backup::Backup(Engine& source, FetchScheduler& destination, const BackupOptions& options,
               KeyStore* destination_keys)
    : stores_{source.GetContext(), destination, options}, destination_keys_(destination_keys) {
  COLDPAGE_CHECK(!stores_.source.options.keys || destination_keys != nullptr);
}

Status Backup::CopyRingObjects(const std::string& ring_name,
                               const std::function<Status()>& copy_objects) {
  if (destination_keys_ == nullptr) return copy_objects();
  return CopyWithKeys(stores_.source, *destination_keys_, ring_name, copy_objects);
}

Status Backup::CheckSourceIdentity() {
  ASSIGN_OR_RETURN(const std::string id, ReadOrCreateStoreId(stores_.source.scheduler));
  ASSIGN_OR_RETURN(const std::string destination_id, ReadOrCreateStoreId(stores_.destination));
  if (destination_id == id) {
    return {StatusCode::kInvalidArgument,
            "the destination is the source store, or a copy of its object \"store-id\""};
  }
  if (stores_.options.is_forced) {
    return stores_.destination
        .Execute({.method = StoreMethod::kPut, .key = kBackupSourceIdKey, .body = Bytes(id)},
                 MakeBackupFetchOptions())
        .status();
  }
  ASSIGN_OR_RETURN(const std::string recorded_id,
                   ReadOrCreateValue(stores_.destination, kBackupSourceIdKey, id));
  if (recorded_id == id) return {};
  return MakeOtherSourceError();
}

Status Backup::Prepare() {
  if (!stores_.options.is_forced) RETURN_IF_ERROR(CheckIsUnusedOrBackup(stores_.destination));
  RETURN_IF_ERROR(ProbeConditionalWrites(stores_.destination));
  RETURN_IF_ERROR(ProbeRacingWrites(stores_.destination));
  RETURN_IF_ERROR(CheckSourceIdentity());
  ASSIGN_OR_RETURN(is_recovery_time_pending_, IsRecoveryTimePending(stores_.destination));
  if (!is_recovery_time_pending_) {
    // Each node leaves a lease object.
    ASSIGN_OR_RETURN(const auto leases, ListLeases(stores_.destination, Priority::kLarge));
    is_recovery_time_pending_ = leases.empty();
    if (leases.empty()) RETURN_IF_ERROR(ResetRecoveryTime(stores_.destination));
  }
  ASSIGN_OR_RETURN(const StoreFormat format,
                   CopyFormatObject(stores_.source.scheduler, stores_.destination));
  destination_features_ = GetStoreFeatures(format);
  // A copy has the times of its source, so no record of the destination's feed can cover it.
  const Result<StoreFlags> flags =
      StoreFormatTracker(stores_.source.options, stores_.destination).ReadStoreFlags();
  if (flags.status().code() != StatusCode::kCorrupt) RETURN_IF_ERROR(flags);
  // A finalization starts the feed before it sets the flag.
  const Result<StoreResponse> head =
      stores_.destination.Execute({.key = std::string(kFeedHeadKey)}, MakeBackupFetchOptions());
  if (head.status().code() != StatusCode::kNotFound) RETURN_IF_ERROR(head);
  if (head.ok() || !flags.ok() || (*flags & kHasChangeFeed) != 0) {
    RETURN_IF_ERROR(StopChangeFeed(stores_.destination));
  }
  return CopyRingObjects(std::string(kFleetRingName), [&] {
    return stores_.source.scheduler.ListAll(
        {.key = "fleet/"}, MakeBackupFetchOptions(), [&](const StoreResponse& page) {
          return RunInParallel(stores_.source.runtime, page.objects.size(),
                               BackupObjects::kConcurrency,
                               [&](size_t index) { return stores_.CopyHint(page.objects[index]); });
        });
  });
}

Status Backup::ResetRecoveryTimeUnlessServed() {
  if (is_recovery_time_pending_ || has_kept_used_copy_) return {};
  TaskGroup tasks(stores_.source.runtime);
  LeaseRevoker revoker(stores_.destination, tasks, stores_.source.shutdown);
  const Status status = EndOldHolders(stores_.destination, revoker, SIZE_MAX,
                                      [](const LeaseRecord&) { return true; });
  tasks.WaitForTasks();
  if (status.code() == StatusCode::kBusy) return {};
  RETURN_IF_ERROR(status);
  return ResetRecoveryTime(stores_.destination);
}

Result<std::vector<std::string>> Backup::ListDatabaseNames(const NameShard& shard) const {
  ASSIGN_OR_RETURN(const auto listing,
                   NameListing::Start(stores_.source.scheduler, MakeBackupFetchOptions()));
  // A scheduled job without COLDPAGE_STORE would otherwise report success.
  if (listing.IsEmpty()) return Status(StatusCode::kNotFound, "the source store has no database");
  std::vector<std::string> names;
  RETURN_IF_ERROR(listing.VisitBatches(shard, [&](NameBatch batch) {
    std::ranges::move(batch.names, std::back_inserter(names));
    return Status();
  }));
  return names;
}

Result<bool> Backup::CopyDatabase(const std::string& database_name) {
  Result<bool> is_copied = false;
  RETURN_IF_ERROR(CopyRingObjects(database_name, [&] {
    is_copied = CopyDatabaseObjects(database_name);
    return is_copied.status();
  }));
  return is_copied;
}

Result<bool> Backup::CopyDatabaseObjects(const std::string& database_name) {
  for (int attempt_count = 1;; ++attempt_count) {
    Result<bool> result = TryCopyDatabase(database_name, attempt_count > 1);
    // An object can expire during the copy, a transfer can damage it, and another backup can run.
    const StatusCode code = result.status().code();
    if (attempt_count == kMaxBackupAttemptCount ||
        (code != StatusCode::kCorrupt && code != StatusCode::kPreconditionFailed &&
         code != StatusCode::kBusy)) {
      return result;
    }
    if (code == StatusCode::kBusy) stores_.source.runtime.SleepFor(kPendingDeletionRetryDelay);
  }
}

// Even a copy that is current, or that the run then refuses to replace, gets the fence.
Result<ManifestPointer> Backup::ReadAndFenceCopy(const std::string& database_name) const {
  ASSIGN_OR_RETURN(ManifestPointer stored,
                   ReadReplaceableManifest(stores_.destination, database_name));
  const Manifest& copy = stored->manifest;
  if (!destination_features_.fences_old_releases || copy.owner().id() != kBackupOwnerId ||
      stored->format_version >= GetRequiredManifestVersion(destination_features_)) {
    return stored;
  }
  return WriteManifestCopy(*stored, copy, copy.is_backup_unfinished());
}

Result<bool> Backup::TryCopyDatabase(const std::string& database_name, bool is_repeated) {
  ASSIGN_OR_RETURN(const ManifestPointer previous, ReadAndFenceCopy(database_name));
  ASSIGN_OR_RETURN(const ManifestPointer current,
                   ReadManifest(stores_.source.scheduler, database_name, Priority::kLarge));
  if (destination_keys_ != nullptr) {
    RETURN_IF_ERROR(
        CopyKeysOfManifest(*stores_.source.options.keys, *destination_keys_, database_name));
  }
  const Manifest& copy = previous->manifest;
  const bool is_taken_over = copy.owner().id() != kBackupOwnerId;
  // A node that has only read the copy has kept its state_id.
  if (is_taken_over && copy.state() != Manifest::ABSENT && !stores_.options.is_forced &&
      copy.state_id() != current->manifest.state_id()) {
    has_kept_used_copy_ = true;
  }
  if (copy.state() == Manifest::ABSENT && !previous->etag.empty() && !stores_.options.is_forced) {
    return MakeError(StatusCode::kCorrupt,
                     "the manifest of its copy is damaged; `--force --database {}` replaces it",
                     database_name);
  }
  Manifest manifest = current->manifest;
  if (manifest.state() == Manifest::ABSENT && copy.state() != Manifest::LIVE) {
    return MakeLostManifestError(database_name);
  }
  // An unfinished import must not hide the delete or purge that preceded it.
  if (manifest.state() == Manifest::CREATING &&
      (!previous->etag.empty() || !manifest.deleted_databases().empty())) {
    ConvertToTombstone(manifest);
  }
  if (manifest.state() != Manifest::LIVE && manifest.state() != Manifest::DELETED) return false;
  manifest.clear_owner();
  manifest.mutable_owner()->set_id(kBackupOwnerId);
  manifest.clear_read_takeover_time();
  manifest.clear_reserved_until();
  manifest.clear_has_source_diverged();

  ASSIGN_OR_RETURN(const Succession succession,
                   FindSuccession(stores_.source.scheduler, copy, manifest));
  const Status replaceable = CheckIsReplaceable(stores_.options, succession, copy, manifest);
  const bool is_descendant = succession == Succession::kProven;
  const bool keeps_history =
      succession != Succession::kRefuted && ContinuesDatabase(copy, manifest);
  if (keeps_history) RETURN_IF_ERROR(InheritPreservedVersions(copy, manifest));

  const bool is_current = SerializeStoredState(manifest) == SerializeStoredState(copy) &&
                          (is_descendant || !stores_.options.is_forced);
  // An attempt that lost to another backup can have copied what that one had deleted.
  const bool checks_objects =
      stores_.options.is_forced || (!is_taken_over && (is_repeated || copy.is_backup_unfinished()));
  const bool is_purged =
      manifest.state() == Manifest::DELETED && manifest.deleted_databases().empty();
  if (is_current && !checks_objects && !is_purged) {
    ASSIGN_OR_RETURN(const bool is_unchanged, stores_.IsListingUnchanged(copy));
    if (is_unchanged) return false;
    RETURN_IF_ERROR(replaceable);
  }
  if (!is_current && !is_descendant) {
    if (succession == Succession::kRefuted && !stores_.options.is_forced && !is_taken_over &&
        !copy.has_source_diverged()) {
      Manifest flagged_copy = copy;
      flagged_copy.set_has_source_diverged(true);
      RETURN_IF_ERROR(WriteManifestCopy(*previous, flagged_copy, copy.is_backup_unfinished()));
    }
    RETURN_IF_ERROR(replaceable);
    RETURN_IF_ERROR(WriteReplacementMarker(stores_.destination, copy));
  }

  ManifestPointer saved = previous;
  if (previous->etag.empty() && !is_purged) {
    ASSIGN_OR_RETURN(saved,
                     WriteManifestCopy(*saved, MakePlaceholder(manifest), /*is_unfinished=*/true));
  }
  BackupObjects objects(stores_, copy, manifest);
  RETURN_IF_ERROR(
      objects.CopyObjects(checks_objects || copy.lineage_id() != manifest.lineage_id()));
  ASSIGN_OR_RETURN(const bool preserves_versions,
                   keeps_history && !is_current ? objects.CanLoseLoggedVersions() : false);
  if (preserves_versions) {
    RETURN_IF_ERROR(PreserveLoggedVersions(stores_, objects, copy, manifest));
    RETURN_IF_ERROR(objects.CopyObjects(/*replaces_all_hints=*/false));
  }
  if (is_current && objects.HasUnneededObjects()) {
    RETURN_IF_ERROR(CheckSourceIsUnchanged(stores_.source.scheduler, current->manifest));
  }
  const bool is_replacement = !is_current && !is_descendant;
  manifest.set_backup_listing_hash(is_replacement ? 0 : objects.ComputeListingHash());
  // The write also proves that no later manifest references the unneeded objects.
  if (!is_current ||
      (!is_taken_over && (objects.HasUnneededObjects() ||
                          manifest.backup_listing_hash() != copy.backup_listing_hash()))) {
    ASSIGN_OR_RETURN(saved, WriteManifestCopy(*saved, manifest,
                                              !is_descendant || objects.HasUnneededObjects() ||
                                                  objects.HasDeferredDeletions() ||
                                                  !objects.CheckIsComplete().ok()));
  }
  if (is_replacement) {
    // The marker can have expired. A deletion that is not listed now will read the new manifest.
    manifest.set_backup_listing_hash(objects.ComputeListingHash());
    RETURN_IF_ERROR(
        BackupObjects(stores_, copy, manifest).CopyObjects(/*replaces_all_hints=*/false));
  }
  RETURN_IF_ERROR(objects.DeleteUnneededObjects());
  RETURN_IF_ERROR(objects.CheckIsComplete());
  if (saved->manifest.is_backup_unfinished() && !objects.HasDeferredDeletions() &&
      saved->manifest.owner().id() == kBackupOwnerId) {
    const Status status = WriteManifestCopy(*saved, is_replacement ? manifest : saved->manifest,
                                            /*is_unfinished=*/false)
                              .status();
    // After a concurrent write, the flag is that backup's.
    if (status.code() != StatusCode::kPreconditionFailed) RETURN_IF_ERROR(status);
  }
  return !is_current || objects.HasCopiedObjects() || objects.HasUnneededObjects();
}

Result<ManifestPointer> Backup::WriteManifestCopy(const StoredManifest& previous, Manifest manifest,
                                                  bool is_unfinished) const {
  manifest.set_is_backup_unfinished(is_unfinished);
  ASSIGN_OR_RETURN(StoreRequest request,
                   CreateManifestRequest(previous, manifest, destination_features_));
  const uint32_t format_version = GetManifestFormatVersion(request.body.view());
  const Manifest::State previous_state = previous.manifest.state();
  RETURN_IF_ERROR(
      WriteCatalogMarker(stores_.destination, previous_state, manifest, MakeBackupFetchOptions()));
  ASSIGN_OR_RETURN(StoreResponse response,
                   stores_.destination.Execute(std::move(request), MakeBackupFetchOptions()));
  if (const auto key = FindUnneededCatalogMarker(previous_state, manifest)) {
    std::ignore = stores_.destination.Execute({.method = StoreMethod::kDelete, .key = *key},
                                              MakeBackupFetchOptions());
  }
  return std::make_shared<StoredManifest>(StoredManifest{.manifest = std::move(manifest),
                                                         .etag = std::move(response.etag),
                                                         .format_version = format_version});
}

}  // namespace coldpage
