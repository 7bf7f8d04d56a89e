#include "db/transfer/backup_objects.h"

#include "db/manifest/archive_reader.h"
#include "db/manifest/backup_exclusion.h"
#include "db/manifest/manifest_ancestry.h"
#include "db/manifest/manifest_times.h"
#include "db/manifest/references.h"
#include "db/transfer/backup_history.h"
#include "fetch/confirmed_read.h"
#include "format/keys.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr int kMaxObjectReadCount = 5;

Result<ObjectListing> ListObjectsByKey(FetchScheduler& scheduler, const std::string& database_name,
                                       const IntegrityCheck& is_known_key) {
  ObjectListing objects;
  RETURN_IF_ERROR(ListConfirmedPages(scheduler, {.key = GetDatabasePrefix(database_name)},
                                     MakeBackupFetchOptions(), is_known_key,
                                     [&](const StoreResponse& page) {
                                       for (const ListedObject& object : page.objects)
                                         objects.emplace(object.key, object);
                                       return Status();
                                     }));
  return objects;
}

// Omits the manifest and the hints.
uint64_t HashListing(const std::string& database_name, const ObjectListing& objects) {
  uint64_t hash = 1;
  for (const auto& [key, object] : objects) {
    if (!ParseObjectKey(database_name, key)) continue;
    hash = ComputeChecksum(fmt::format("{} {} {}", key, object.size, object.etag), hash);
  }
  return hash;
}

bool HaveCommonEpochStart(const Manifest& first, const Manifest& second) {
  return std::ranges::any_of(first.epoch_starts(), [&](const EpochStart& start) {
    return std::ranges::count(second.epoch_starts(), start.id(), &EpochStart::id) != 0;
  });
}

}  // namespace

FetchOptions MakeBackupFetchOptions(uint64_t expected_bytes) {
  return {.context = {.priority = Priority::kLarge, .reason = "backup"},
          .expected_bytes = expected_bytes};
}

Status BackupStores::CopyHint(const ListedObject& object) {
  ASSIGN_OR_RETURN(const MemoryPool::Grant memory, source.bulk_memory.ReserveBytes(object.size));
  const Result<StoreResponse> original =
      source.scheduler.Execute({.key = object.key}, MakeBackupFetchOptions(object.size));
  if (original.status().code() == StatusCode::kNotFound) return DeleteCopy(object.key);
  RETURN_IF_ERROR(original);
  return WriteCopy(object.key, original->body).status();
}

Result<ListedObject> BackupStores::WriteCopy(const std::string& key, Bytes body) {
  const uint64_t size = body.size();
  copied_bytes += size;
  ASSIGN_OR_RETURN(
      StoreResponse response,
      destination.Execute({.method = StoreMethod::kPut, .key = key, .body = std::move(body)},
                          MakeBackupFetchOptions()));
  return ListedObject{.key = key, .etag = std::move(response.etag), .size = size};
}

Status BackupStores::DeleteCopy(const std::string& key) const {
  return destination.Execute({.method = StoreMethod::kDelete, .key = key}, MakeBackupFetchOptions())
      .status();
}

Result<bool> BackupStores::IsListingUnchanged(const Manifest& copy) const {
  // A damaged reply only causes a mismatch.
  ASSIGN_OR_RETURN(
      const ObjectListing objects,
      ListObjectsByKey(destination, copy.database_name(), [](std::string_view) { return true; }));
  return HashListing(copy.database_name(), objects) == copy.backup_listing_hash();
}

bool BackupObjects::MayReplaceHistory() const {
  return (stores_.options.is_forced || stores_.options.accepts_unproven_history) &&
         previous_.state() != Manifest::ABSENT &&
         (previous_.owner().id() != kBackupOwnerId || HasDiverged(previous_, manifest_) ||
          (previous_.commit_id() != manifest_.commit_id() &&
           !RecordsEpochsSince(previous_, manifest_)));
}

Status BackupObjects::CheckWereNeverDeleted(std::vector<ObjectName> names) const {
  std::erase_if(names, [&](const ObjectName& name) {
    return !IsSealed(name, previous_) || HasDivergedAtEpoch(manifest_, previous_, name.epoch());
  });
  if (names.empty() || !MayReplaceHistory()) return {};
  const std::string& database_name = manifest_.database_name();
  // The store has lost a missing object that `previous_` references, so it can be repaired.
  std::set<ObjectId> live_objects;
  const auto read_copy = [&](const ObjectName& name, uint64_t version) -> Result<Manifest> {
    for (FetchScheduler* store : {&stores_.destination, &stores_.source.scheduler}) {
      Result<Manifest> copy =
          ReadManifestCopy(*store, database_name, name, MakeBackupFetchOptions().context, version);
      const StatusCode code = copy.status().code();
      if (code != StatusCode::kCorrupt && code != StatusCode::kSnapshotExpired) return copy;
    }
    return Manifest();
  };
  RETURN_IF_ERROR(VisitReferencedObjects(
      stores_.destination, previous_, Priority::kLarge,
      [&](const ObjectName& name, const ObjectRef*) { live_objects.insert(GetObjectId(name)); },
      read_copy));
  for (const ObjectName& name : names) {
    if (live_objects.contains(GetObjectId(name))) continue;
    return MakeError(StatusCode::kAlreadyExists,
                     "the copy needs objects that the destination can have deleted, such as {}, "
                     "and a repeated DELETE would remove them again; use a new destination, such "
                     "as another prefix of the same bucket",
                     GetObjectKey(database_name, name));
  }
  return {};
}

Status BackupObjects::CopyObjects(bool replaces_all_hints) {
  const std::string& name = manifest_.database_name();
  std::map<std::string, ObjectRef> referenced;
  const auto add_object = [&](const ObjectName& object_name, const ObjectRef* object) {
    ObjectRef& entry = referenced[GetObjectKey(name, object_name)];
    if (object != nullptr) entry = *object;
    *entry.mutable_name() = object_name;
  };
  RETURN_IF_ERROR(VisitReferencedObjects(stores_.source.scheduler, manifest_, Priority::kLarge,
                                         add_object,
                                         std::bind_front(&BackupObjects::ReadCopy, this)));
  const auto is_referenced = [&](std::string_view key) {
    return key == GetManifestKey(name) || referenced.contains(std::string(key));
  };
  // Also a descendant can need a deleted object, if a rollback of the source was undone.
  RETURN_IF_ERROR(CheckNoPendingDeletion(stores_.destination, name, is_referenced));
  ASSIGN_OR_RETURN(const ObjectListing copies,
                   ListObjectsByKey(stores_.destination, name, is_referenced));
  ASSIGN_OR_RETURN(const ObjectListing originals,
                   ListObjectsByKey(stores_.source.scheduler, name, [&](std::string_view key) {
                     return is_referenced(key) || copies.contains(std::string(key));
                   }));

  {
    const MutexLock lock(mutex_);
    stored_objects_ = copies;
  }

  const bool reads_copies =
      stores_.options.is_forced || HashListing(name, copies) != previous_.backup_listing_hash();
  std::vector<std::function<Status()>> tasks;
  std::vector<ObjectName> missing_names;
  // If the records no longer show where the histories diverged, an object's time must show that the
  // destination never had it. That is weaker, because copying an object renews its time.
  const WallTime max_shared_object_time = HaveCommonEpochStart(manifest_, previous_)
                                              ? WallTime::max()
                                              : ToWallTime(previous_.write_time());
  for (auto& [key, object] : referenced) {
    if (object.identity() == 0 && originals.contains(key)) object.set_size(originals.at(key).size);
    const bool has_copy = copies.contains(key);
    if (!has_copy && originals.contains(key) &&
        originals.at(key).last_modified <= max_shared_object_time) {
      missing_names.push_back(object.name());
    }
    if (has_copy && !reads_copies && copies.at(key).size == object.size()) continue;
    tasks.emplace_back(
        std::bind_front(&BackupObjects::CopyObject, this, std::cref(object), has_copy));
  }
  RETURN_IF_ERROR(CheckWereNeverDeleted(std::move(missing_names)));
  const auto is_needed_hint = [&](const std::string& key) {
    return manifest_.state() == Manifest::LIVE && originals.contains(key) &&
           !ParseObjectKey(name, key) && key != GetReplacementMarkerKey(name);
  };
  for (const auto& [key, original] : originals) {
    if (is_referenced(key) || !is_needed_hint(key)) continue;
    const auto copy = copies.find(key);
    if (replaces_all_hints || copy == copies.end() || copy->second.size != original.size ||
        copy->second.last_modified <= original.last_modified) {
      tasks.emplace_back(std::bind_front(&BackupStores::CopyHint, &stores_, original));
    }
  }
  RETURN_IF_ERROR(RunInParallel(stores_.source.runtime, tasks.size(), kConcurrency,
                                [&](size_t index) { return tasks[index](); }));

  // A lost manifest copy hides references. The epochs of a replaced origin are never sealed, but an
  // object that a concurrent backup has just copied is in the later listing of the source.
  const bool is_complete = CheckIsComplete().ok();
  const bool is_previous_retained = ContinuesDatabase(previous_, manifest_) &&
                                    previous_.write_time() > manifest_.expired_through_time();
  const std::set<ObjectId> previous_objects = ListContentObjects(previous_.content());
  for (const auto& [key, copy] : copies) {
    if (is_referenced(key) || is_needed_hint(key)) continue;
    const std::optional<ObjectName> object_name = ParseObjectKey(name, key);
    if (is_previous_retained && object_name &&
        previous_objects.contains(GetObjectId(*object_name))) {
      has_deferred_deletions_ = true;
    } else if (!object_name || (is_complete && (IsSealed(*object_name, manifest_) ||
                                                ((stores_.options.is_forced ||
                                                  previous_.owner().id() == kBackupOwnerId) &&
                                                 !originals.contains(key))))) {
      unneeded_objects_.push_back(copy);
    }
  }
  // The source's cleanup removes stale hints without a manifest write, and then these objects.
  for (const auto& [key, original] : originals) {
    const std::optional<ObjectName> object_name = ParseObjectKey(name, key);
    has_deferred_deletions_ |= manifest_.state() == Manifest::LIVE && object_name &&
                               IsSealed(*object_name, manifest_) && !is_referenced(key);
  }
  return {};
}

bool BackupObjects::IsLost(const ObjectName& name) const {
  const MutexLock lock(mutex_);
  return lost_keys_.contains(GetObjectKey(manifest_.database_name(), name));
}

Result<bool> BackupObjects::CanLoseLoggedVersions() {
  if (has_lost_new_objects_) return true;
  if (CheckIsComplete().ok()) return false;
  const auto logged = std::ranges::find_if(previous_.retained(), IsLoggedVersion);
  const uint64_t first_version =
      logged == previous_.retained().end() ? previous_.state_version() : logged->version();
  ArchiveReader archive(stores_.source.scheduler, MakeBackupFetchOptions().context);
  archive.SetCopyReader(std::bind_front(&BackupObjects::ReadCopy, this));
  ASSIGN_OR_RETURN(const auto leaf, archive.FindFirstLeaf(manifest_, [&](const auto& entry) {
    return entry.last_version() >= first_version;
  }));
  if (!leaf) return false;
  bool is_lost = false;
  RETURN_IF_ERROR(archive.VisitEntries(
      manifest_,
      [&](const ArchiveEntry& entry) {
        const bool is_replayed = entry.last_version() >= leaf->base_version() &&
                                 entry.first_version() <= previous_.state_version();
        return is_replayed ? ArchiveReader::Action::kRead : ArchiveReader::Action::kSkip;
      },
      [&](const ArchiveEntry& entry, const Manifest* node) {
        is_lost |= IsLost(entry.object());
        if (entry.level() > 0) return Status();
        for (const ObjectRef& object : ListLeafObjects(entry, *node))
          is_lost |= IsLost(object.name());
        return Status();
      }));
  return is_lost;
}

Status BackupObjects::DeleteUnneededObjects() const {
  // An interrupted replacement leaves a manifest without a listing hash.
  const bool keeps_key_list = MayReplaceHistory() || (previous_.state() != Manifest::CREATING &&
                                                      previous_.is_backup_unfinished() &&
                                                      previous_.backup_listing_hash() == 0);
  ASSIGN_OR_RETURN(const bool is_deleted,
                   DeleteDatabaseObjects(stores_.destination, manifest_, unneeded_objects_,
                                         Priority::kLarge, keeps_key_list));
  if (is_deleted) return {};
  return {StatusCode::kPreconditionFailed, "another backup replaces the copy; repeat this one"};
}

Status BackupObjects::CheckIsComplete() const {
  const MutexLock lock(mutex_);
  if (lost_keys_.empty()) return {};
  return MakeError(
      StatusCode::kCorrupt,
      "the current version is copied, but both stores have lost {} objects of past versions, such "
      "as {}; those expire with the restore window, unless they have labels",
      lost_keys_.size(), *lost_keys_.begin());
}

uint64_t BackupObjects::ComputeListingHash() const {
  const MutexLock lock(mutex_);
  if (!lost_keys_.empty()) return 0;
  ObjectListing objects = stored_objects_;
  for (const ListedObject& object : unneeded_objects_) objects.erase(object.key);
  return HashListing(manifest_.database_name(), objects);
}

Result<Manifest> BackupObjects::ReadCopy(const ObjectName& name, uint64_t archived_version) {
  Result<Manifest> original =
      ReadManifestCopy(stores_.source.scheduler, manifest_.database_name(), name,
                       MakeBackupFetchOptions().context, archived_version);
  const StatusCode code = original.status().code();
  if (code != StatusCode::kCorrupt && code != StatusCode::kSnapshotExpired) return original;
  ObjectRef object;
  *object.mutable_name() = name;
  const Result<Bytes> copy = ReadIntactObject(stores_.destination, object);
  if (copy.ok()) return DecodeManifestCopy(copy->view(), manifest_.database_name());
  RETURN_IF_ERROR(RecordLostObject(name, copy.status()));
  return Manifest();
}

Result<Bytes> BackupObjects::ReadIntactObject(FetchScheduler& store,
                                              const ObjectRef& object) const {
  const std::string key = GetObjectKey(manifest_.database_name(), object.name());
  const auto is_intact = [&](std::string_view bytes) {
    if (object.identity() != 0) return ComputeChecksum(bytes) == object.checksum();
    const Result<Manifest> copy = DecodeManifestCopy(bytes, manifest_.database_name());
    return copy.ok() && copy->commit_id() == object.name().nonce();
  };
  for (int read_count = 0; read_count < kMaxObjectReadCount; ++read_count) {
    const Result<StoreResponse> response =
        store.Execute({.key = key}, MakeBackupFetchOptions(object.size()));
    if (response.status().code() == StatusCode::kNotFound) {
      return MakeError(StatusCode::kCorrupt, "object {} is missing", key);
    }
    RETURN_IF_ERROR(response);
    if (is_intact(response->body.view())) return response->body;
  }
  return MakeError(StatusCode::kCorrupt, "object {} is damaged", key);
}

Status BackupObjects::CopyObject(const ObjectRef& object, bool has_copy) {
  ASSIGN_OR_RETURN(const MemoryPool::Grant memory,
                   stores_.source.bulk_memory.ReserveBytes(object.size()));
  if (has_copy) {
    Status status = ReadIntactObject(stores_.destination, object).status();
    if (status.code() != StatusCode::kCorrupt) return status;
  }
  const Result<Bytes> original = ReadIntactObject(stores_.source.scheduler, object);
  if (!original.ok()) return RecordLostObject(object.name(), original.status());
  has_copied_objects_ = true;
  const std::string key = GetObjectKey(manifest_.database_name(), object.name());
  ASSIGN_OR_RETURN(ListedObject copy, stores_.WriteCopy(key, *original));
  const MutexLock lock(mutex_);
  stored_objects_[key] = std::move(copy);
  return {};
}

Status BackupObjects::RecordLostObject(const ObjectName& name, const Status& status) {
  if (status.code() != StatusCode::kCorrupt) return status;
  if (ListContentObjects(manifest_.content()).contains(GetObjectId(name))) {
    return status.AddContext("the source's current version");
  }
  // The destination's manifest can be the only copy of a version that the object took over.
  if (!stores_.options.is_forced &&
      (previous_.state() == Manifest::CREATING || !IsSealed(name, previous_))) {
    return MakeError(StatusCode::kCorrupt,
                     "the source's history: {}; `--force --database {}` copies the other versions",
                     status.message(), manifest_.database_name());
  }
  if (!IsSealed(name, previous_)) has_lost_new_objects_ = true;
  const MutexLock lock(mutex_);
  lost_keys_.insert(GetObjectKey(manifest_.database_name(), name));
  return {};
}

}  // namespace coldpage
