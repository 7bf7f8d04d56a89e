#include "db/lifecycle/cleanup.h"

#include <algorithm>
#include <deque>

#include "db/commit/cleanup_markers.h"
#include "db/engine/exclusive_write.h"
#include "db/lifecycle/catalog.h"
#include "db/lifecycle/stale_hints.h"
#include "db/manifest/backup_exclusion.h"
#include "db/manifest/import_record.h"
#include "db/manifest/manifest_times.h"
#include "db/manifest/page_checksums.h"
#include "db/manifest/references.h"
#include "db/manifest/version_history.h"
#include "db/transfer/backup_history.h"
#include "format/keys.h"
#include "snapshot/boot_hint_store.h"
#include "snapshot/hydration_copy.h"
#include "util/log.h"

namespace coldpage {
namespace {

// CollectAllGarbage closes its databases after this many for each job.
constexpr size_t kOpenDatabasesPerJob = 32;
// Past this count, sealed objects are listed a second time instead of being kept in memory.
constexpr uint64_t kMaxBufferedObjectCount = 2000;

uint64_t GetModificationTime(const ListedObject& object) {
  return ToWholeMilliseconds(object.last_modified.time_since_epoch());
}

// Returns the version that follows the last archived one, or zero.
uint64_t GetArchiveEnd(const Manifest& manifest) {
  return manifest.archive().empty() ? 0 : manifest.archive().rbegin()->last_version() + 1;
}

// A lost node of the archive must not stop the expiry of other versions.
Result<uint64_t> ReplaceCorruptWithZero(const Result<uint64_t>& result) {
  return result.status().code() == StatusCode::kCorrupt ? Result<uint64_t>(uint64_t{0}) : result;
}

// The uploads that a manifest neither references nor has sealed.
struct PendingUploads {
  bool exists = false;
  bool is_abandoned = false;
  uint64_t last_sequence = 0;  // In the manifest's epoch.
  bool has_later_epoch = false;
};

class CleanupRun {
 public:
  CleanupRun(DatabaseHandle& database, bool is_dry_run, LiveOwnerAction live_owner_action)
      : database_(database),
        engine_(database.GetEngine()),
        is_dry_run_(is_dry_run),
        live_owner_action_(live_owner_action) {}

  Result<CleanupResult> Run();
  bool HasPublishedExpiry() const { return has_published_expiry_; }

 private:
  bool IsOlderThanGracePeriod(uint64_t time) const {
    return time + ToWholeMilliseconds(engine_.options.retention.reader_grace_period) <=
           ReadClocks(engine_.scheduler).GetEarliest();
  }

  Status RefreshManifest();
  // Sets `objects_`, `object_count_` and `manifest_`.
  Status ReadState();
  PendingUploads FindPendingUploads() const;
  // Replaces `manifest_` by a successor without expired entries and abandoned uploads.
  Status ExpireAndSeal(const PendingUploads& pending);
  // Returns the version below which no leaf is needed, or zero if all are.
  Result<uint64_t> FindArchiveStart(const Manifest& expired);
  Status PublishExpiry(const PendingUploads& pending, uint64_t archive_start);
  Status DeleteDeadObjects();
  Result<std::vector<ListedObject>> FindOutdatedHints() const;
  // Removes the outdated hints, and those that are older than the restore window and hold bytes of
  // other versions.
  Status RemoveHints();
  Status DeleteObjects(const std::vector<ListedObject>& objects);

  DatabaseHandle& database_;
  EngineContext& engine_;
  const bool is_dry_run_;
  const LiveOwnerAction live_owner_action_;
  const FetchContext context_{.priority = Priority::kBackground, .reason = "cleanup"};
  ArchiveReader archive_{engine_.scheduler, context_, /*caches_nodes=*/true};
  std::vector<ListedObject> objects_;  // Includes every hint and every unsealed object.
  uint64_t object_count_ = 0;
  Manifest manifest_;  // Published, except for corrected times and in a dry run.
  CleanupReport report_;
  bool is_replaced_by_backup_ = false;
  bool has_published_expiry_ = false;
};

Status CleanupRun::RefreshManifest() {
  ASSIGN_OR_RETURN(const ManifestPointer latest, database_.GetReader().GetTracker().Refresh());
  manifest_ = latest->manifest;
  engine_.store_format.ExtendRestoreWindow(manifest_);
  CorrectTimes(manifest_, latest->save_time, ReadClocks(engine_.scheduler));
  return {};
}

Status CleanupRun::ReadState() {
  objects_.clear();
  object_count_ = 0;
  const auto add_objects = [&](const std::vector<ListedObject>& objects) -> Status {
    for (const ListedObject& object : objects) {
      if (++object_count_ == kMaxBufferedObjectCount) RETURN_IF_ERROR(RefreshManifest());
      const std::optional<ObjectName> name = ParseObjectKey(database_.GetName(), object.key);
      if (object_count_ > kMaxBufferedObjectCount && name && IsSealed(*name, manifest_)) continue;
      objects_.push_back(object);
    }
    return {};
  };
  RETURN_IF_ERROR(ListDatabaseObjects(engine_.scheduler, database_.GetName(), add_objects));
  if (objects_.empty()) {
    return MakeError(StatusCode::kNoSuchDatabase, "database {:?} does not exist",
                     database_.GetName());
  }
  RETURN_IF_ERROR(RefreshManifest());
  // Its objects are the only copy of the data.
  if (manifest_.state() == Manifest::ABSENT) return MakeLostManifestError(database_.GetName());
  return {};
}

Result<CleanupResult> CleanupRun::Run() {
  // The embedded store reports its time only for a write, such as the probe's.
  RETURN_IF_ERROR(is_dry_run_ ? engine_.store_format.RefreshRestoreWindow()
                              : engine_.probe.WaitForResult());
  RETURN_IF_ERROR(ReadState());
  // The last writer ended before it could compact the garbage inside the current version.
  const bool is_compaction_due = IsIdleCompactionDue(manifest_.content());
  const bool is_compaction_deferred =
      is_compaction_due && !IsOlderThanGracePeriod(manifest_.write_time());
  if (!is_dry_run_ && is_compaction_due && !is_compaction_deferred) {
    RETURN_IF_ERROR(RunCompaction(database_, live_owner_action_));
    RETURN_IF_ERROR(ReadState());
  }
  const PendingUploads pending = FindPendingUploads();
  RETURN_IF_ERROR(ExpireAndSeal(pending));
  // A backup checks the hints again while dead objects exist, so those are deleted last.
  const Status hint_status = RemoveHints();
  if (!hint_status.ok() && hint_status.code() != StatusCode::kCorrupt) return hint_status;
  RETURN_IF_ERROR(DeleteDeadObjects());
  if (!hint_status.ok()) return hint_status;
  const bool has_emptied_prefix =
      manifest_.state() == Manifest::DELETED && report_.deleted_object_count > 0;
  // The process that wrote the tombstone can have ended before it told the nodes.
  if (has_emptied_prefix && !is_dry_run_) {
    RETURN_IF_ERROR(engine_.deletion_log.AppendName(database_.GetName()));
  }

  // Late uploads can reappear under a deleted prefix, so it is listed again. The writer that a due
  // compaction was left to can end without running it.
  const bool needs_another_run = is_compaction_deferred || is_replaced_by_backup_ ||
                                 (pending.exists && !pending.is_abandoned) ||
                                 manifest_.state() == Manifest::CREATING || has_emptied_prefix;
  return CleanupResult{report_, needs_another_run
                                    ? GetGarbageDueTime(engine_)
                                    : GetNextExpiryTime(manifest_, engine_.options.retention)};
}

PendingUploads CleanupRun::FindPendingUploads() const {
  const std::set<ObjectId> referenced = ListContentObjects(manifest_.content());
  PendingUploads pending;
  // An import that has uploaded nothing yet is pending too.
  pending.exists = manifest_.state() == Manifest::CREATING;
  uint64_t last_upload_time = pending.exists ? manifest_.write_time() : 0;
  for (const ListedObject& object : objects_) {
    const std::optional<ObjectName> name = ParseObjectKey(database_.GetName(), object.key);
    if (!name || IsSealed(*name, manifest_) || referenced.contains(GetObjectId(*name))) continue;
    pending.exists = true;
    last_upload_time = std::max(last_upload_time, GetModificationTime(object));
    if (name->epoch() > manifest_.epoch()) {
      pending.has_later_epoch = true;
    } else {
      pending.last_sequence = std::max(pending.last_sequence, name->sequence());
    }
  }
  pending.is_abandoned = pending.exists && IsOlderThanGracePeriod(last_upload_time);
  return pending;
}

Result<uint64_t> CleanupRun::FindArchiveStart(const Manifest& expired) {
  ASSIGN_OR_RETURN(const auto retained,
                   archive_.FindFirstLeaf(expired, [&](const ArchiveEntry& entry) {
                     return !HasExpired(expired, entry);
                   }));
  if (!retained) return GetArchiveEnd(expired);
  ASSIGN_OR_RETURN(const auto oldest,
                   archive_.FindFirstLeaf(expired, [](const ArchiveEntry&) { return true; }));
  return oldest && retained->base_version() > oldest->first_version() ? retained->base_version()
                                                                      : 0;
}

Status CleanupRun::ExpireAndSeal(const PendingUploads& pending) {
  Manifest expired = manifest_;
  ExpireRetainedVersions(expired, engine_.options.retention,
                         ReadClocks(engine_.scheduler).GetEarliest());
  ASSIGN_OR_RETURN(const uint64_t archive_start, ReplaceCorruptWithZero(FindArchiveStart(expired)));
  // A takeover fences the owner, so an expiry that frees nothing, or that would end an import in
  // progress, waits for the owner's next write.
  const bool frees_objects =
      archive_start != 0 || expired.grace_periods_size() < manifest_.grace_periods_size() ||
      ListManifestCopies(expired).size() < ListManifestCopies(manifest_).size();
  // Readers omit expired versions by their own window, so that of `gc` acts only through a write.
  const RetentionOptions& retention = engine_.options.retention;
  // That write would take a backup's copy over.
  const bool has_own_window = retention.can_shorten_restore_window &&
                              !retention.applies_to_all_databases &&
                              manifest_.owner().id() != kBackupOwnerId;
  if (pending.exists ? !pending.is_abandoned : !frees_objects && !has_own_window) return {};
  ASSIGN_OR_RETURN(const uint64_t previous_count,
                   ReplaceCorruptWithZero(CountPastVersions(archive_, manifest_)));
  if (!pending.exists && !frees_objects) {
    ASSIGN_OR_RETURN(const uint64_t remaining_count,
                     ReplaceCorruptWithZero(CountPastVersions(archive_, expired)));
    if (remaining_count >= previous_count) return {};
  }
  if (is_dry_run_) {
    manifest_ = std::move(expired);
    DropArchivePrefix(manifest_, archive_start);
    if (pending.is_abandoned) manifest_.set_epoch(UINT64_MAX);
  } else {
    RETURN_IF_ERROR(PublishExpiry(pending, archive_start));
  }
  const Result<uint64_t> count = CountPastVersions(archive_, manifest_);
  if (count.ok()) report_.expired_version_count = previous_count - std::min(*count, previous_count);
  return ReplaceCorruptWithZero(count).status();
}

Status CleanupRun::PublishExpiry(const PendingUploads& pending, uint64_t archive_start) {
  // The uploads of a takeover that was never published are sealed only after their epoch.
  const uint64_t min_epoch = manifest_.epoch() + (pending.has_later_epoch ? 2 : 0);
  const uint64_t listed_epoch = manifest_.epoch();
  const uint64_t listed_lineage_id = GetUniqueLineageId(manifest_);
  const uint64_t listed_end = GetArchiveEnd(manifest_);
  const auto drop_expired_leaves = [=](Manifest& next) {
    // An undelete can have brought back an older archive.
    if (GetUniqueLineageId(next) != listed_lineage_id) return;
    // A leaf that was added since the manifest was read can need the last of the expired bases.
    if (archive_start == listed_end && GetArchiveEnd(next) != listed_end) return;
    DropArchivePrefix(next, archive_start);
  };
  const auto publish = [&](WriteAccess& access) -> Status {
    if (access.queue->GetEpoch() == listed_epoch) {
      access.queue->GetSequencer().SkipSequences(pending.last_sequence);
    }
    const Manifest::State state = access.queue->GetBase()->manifest.state();
    // A process that did not own the database leaves it without an owner, unless a writer waits.
    const bool keeps_database =
        access.queue->IsOwner() ||
        (!access.writer_lock.transaction && database_.GetOwnership().HasWriteTransaction());
    ManifestChange change{.edit = drop_expired_leaves,
                          .is_final = state != Manifest::LIVE || !keeps_database};
    if (state != Manifest::LIVE) change.edit = ConvertToTombstone;
    ASSIGN_OR_RETURN(const ManifestPointer saved, access.queue->Publish(std::move(change)));
    manifest_ = saved->manifest;
    has_published_expiry_ = true;
    return {};
  };
  do {
    RETURN_IF_ERROR(RunExclusiveWrite(database_, pending.has_later_epoch, nullptr, publish,
                                      live_owner_action_));
  } while (manifest_.epoch() < min_epoch);
  return {};
}

Status CleanupRun::DeleteDeadObjects() {
  // Bases share objects, and duplicate ids are removed after every `object_count_` visits.
  const uint64_t max_id_count = 2 * object_count_;
  ASSIGN_OR_RETURN(const auto memory,
                   engine_.history_memory.ReserveBytes(max_id_count * sizeof(ObjectId)));
  std::deque<ObjectId> referenced;
  const auto sort_unique_ids = [&] {
    std::sort(referenced.begin(), referenced.end());
    referenced.erase(std::unique(referenced.begin(), referenced.end()), referenced.end());
  };
  Mutex mutex;
  uint64_t last_lost_epoch = 0;
  const auto read_copy = [&](const ObjectName& name,
                             uint64_t archived_version) -> Result<Manifest> {
    Result<Manifest> copy =
        ReadManifestCopy(engine_.scheduler, database_.GetName(), name, context_, archived_version);
    if (copy.status().code() != StatusCode::kCorrupt) return copy;
    GetLogger().warn(
        "cleanup keeps the older objects of database {} until its damaged versions expire: {}",
        database_.GetName(), copy.status().ToString());
    const MutexLock lock(mutex);
    last_lost_epoch = std::max(last_lost_epoch, name.epoch());
    return Manifest();  // It seals nothing.
  };
  uint64_t visit_count = 0;
  RETURN_IF_ERROR(VisitReferencedObjects(
      engine_.scheduler, manifest_, context_.priority,
      [&](const ObjectName& name, const ObjectRef*) {
        referenced.push_back(GetObjectId(name));
        if (++visit_count % object_count_ == 0) sort_unique_ids();
      },
      read_copy));
  sort_unique_ids();
  Manifest oldest_readable = manifest_;
  if (!manifest_.grace_periods().empty()) {
    ASSIGN_OR_RETURN(oldest_readable, read_copy(manifest_.grace_periods(0).manifest_copy(), 0));
  }
  const auto delete_dead_objects = [&](const std::vector<ListedObject>& objects) {
    std::vector<ListedObject> dead_objects;
    for (const ListedObject& object : objects) {
      const std::optional<ObjectName> name = ParseObjectKey(database_.GetName(), object.key);
      // A preserved copy is sealed before a backup publishes it, which only a takeover prevents.
      if (name && name->sequence() == kPreservedCopySequence &&
          manifest_.owner().id() == kBackupOwnerId) {
        continue;
      }
      if (name && name->epoch() > last_lost_epoch &&
          !std::ranges::binary_search(referenced, GetObjectId(*name)) &&
          IsSealed(*name, manifest_) && IsSealed(*name, oldest_readable)) {
        dead_objects.push_back(object);
      }
    }
    return DeleteObjects(dead_objects);
  };
  if (objects_.size() == object_count_) return delete_dead_objects(objects_);
  return ListDatabaseObjects(engine_.scheduler, database_.GetName(), delete_dead_objects);
}

Result<std::vector<ListedObject>> CleanupRun::FindOutdatedHints() const {
  const std::string& name = database_.GetName();
  const bool is_deleted = manifest_.state() == Manifest::DELETED;
  std::vector<ListedObject> hints;
  for (const ListedObject& object : objects_) {
    // A recent section can belong to a compaction or import that is still running.
    if (object.key.starts_with(GetSectionKey(name, "")) || object.key == GetImportRecordKey(name)
            ? is_deleted || IsOlderThanGracePeriod(GetModificationTime(object))
            : is_deleted && object.key == GetBootHintKey(name)) {
      hints.push_back(object);
    }
    if (object.key == GetReplacementMarkerKey(name) &&
        HasReplacementMarkerExpired(engine_.scheduler, object.last_modified)) {
      hints.push_back(object);
    }
  }
  if (hints.empty() || is_deleted) return hints;
  ASSIGN_OR_RETURN(const auto snapshot,
                   database_.GetReader().GetLoader().LoadSnapshot(
                       manifest_.content(), {.priority = Priority::kBackground}));
  std::set<std::string> used_keys;
  if (IsUnchangedSinceImport(manifest_)) {
    used_keys = {GetPageChecksumKey(name), GetImportRecordKey(name)};
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> section_names, ListSectionNames(*snapshot));
  for (const std::string& section_name : section_names) {
    used_keys.insert(GetSectionKey(name, section_name));
  }
  std::erase_if(hints, [&](const ListedObject& object) {
    return object.key == GetHydrationCopyKey(name)
               ? IsHydrationCopySizeUseful(manifest_.content(), object.size)
               : used_keys.contains(object.key);
  });
  return hints;
}

Status CleanupRun::RemoveHints() {
  ASSIGN_OR_RETURN(const auto outdated_hints, FindOutdatedHints());
  RETURN_IF_ERROR(DeleteObjects(outdated_hints));
  // A backup's hints are those of its source.
  if (is_dry_run_ || is_replaced_by_backup_ || manifest_.state() != Manifest::LIVE ||
      manifest_.owner().id() == kBackupOwnerId) {
    return {};
  }
  const uint64_t window = GetRestoreWindow(manifest_, engine_.options.retention);
  const uint64_t now = ReadClocks(engine_.scheduler).GetEarliest();
  std::vector<ListedObject> stale_hints;
  for (const ListedObject& object : objects_) {
    if (GetModificationTime(object) + window > now) continue;
    ASSIGN_OR_RETURN(const bool is_stale, ReplaceOrRejectStaleHint(database_, manifest_, object));
    if (is_stale) stale_hints.push_back(object);
  }
  return DeleteObjects(stale_hints);
}

Status CleanupRun::DeleteObjects(const std::vector<ListedObject>& objects) {
  if (!is_dry_run_ && !is_replaced_by_backup_) {
    ASSIGN_OR_RETURN(const bool is_deleted, DeleteDatabaseObjects(engine_.scheduler, manifest_,
                                                                  objects, context_.priority));
    is_replaced_by_backup_ = !is_deleted;
    if (is_deleted) engine_.counters.deleted_object_count += objects.size();
  }
  if (is_replaced_by_backup_) return {};
  for (const ListedObject& object : objects) report_.deleted_bytes += object.size;
  report_.deleted_object_count += objects.size();
  return {};
}

// Also sets `has_published_expiry` if the result is an error.
Result<CleanupResult> RunCleanup(DatabaseHandle& database, bool is_dry_run,
                                 LiveOwnerAction live_owner_action, bool& has_published_expiry) {
  constexpr int kMaxRunCount = 3;
  for (int run_count = 1;; ++run_count) {
    CleanupRun run(database, is_dry_run, live_owner_action);
    Result<CleanupResult> result = run.Run();
    has_published_expiry |= run.HasPublishedExpiry();
    // A concurrent cleanup can delete a copy that this run's manifest still references.
    if (result.status().code() != StatusCode::kSnapshotExpired || run_count == kMaxRunCount) {
      return result;
    }
  }
}

}  // namespace

Status ListDatabaseObjects(FetchScheduler& scheduler, const std::string& database_name,
                           const std::function<Status(const std::vector<ListedObject>&)>& visit) {
  return scheduler.ListAll(
      {.method = StoreMethod::kList, .key = GetDatabasePrefix(database_name)},
      {.context = {.priority = Priority::kBackground, .reason = "list"}, .tenant = database_name},
      [&](const StoreResponse& page) { return visit(page.objects); });
}

Result<CleanupResult> CleanDatabase(DatabaseHandle& database, bool is_dry_run,
                                    LiveOwnerAction live_owner_action) {
  bool has_published_expiry = false;
  return RunCleanup(database, is_dry_run, live_owner_action, has_published_expiry);
}

Status CompactDatabase(Engine& engine, const std::string& database_name, bool erases_garbage) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  RETURN_IF_ERROR(
      RunCompaction(*database, LiveOwnerAction::kRequestRelease, CheckIsLive, erases_garbage));
  if (!erases_garbage) {
    database->GetMaintenance().UpdateHydrationCopy();
    return {};
  }
  const Status status = database->GetMaintenance().ReplaceHints();
  if (status.ok()) return {};
  return MakeError(StatusCode::kPartiallySaved,
                   "database {:?} is compacted, but its hints can still hold deleted rows; repeat "
                   "the compaction: {}",
                   database_name, status.ToString());
}

Result<CleanupReport> CollectGarbage(Engine& engine, const std::string& database_name,
                                     bool is_dry_run) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  bool has_published_expiry = false;
  const Result<CleanupResult> result =
      RunCleanup(*database, is_dry_run, LiveOwnerAction::kRequestRelease, has_published_expiry);
  Status status = result.status();
  if (result.ok() && !is_dry_run && result->next_due_time) {
    status = WriteCleanupMarker(engine.GetContext(), database_name, *result->next_due_time);
  }
  if (status.ok()) return result->report;
  // Damage keeps its code, since a repetition fails too.
  if (!has_published_expiry || status.code() == StatusCode::kCorrupt) return status;
  return MakeError(StatusCode::kPartiallySaved,
                   "the expiry of past versions of database {:?} is saved, but its cleanup is "
                   "incomplete; repeat it: {}",
                   database_name, status.ToString());
}

Status CollectAllGarbage(
    Engine& engine, const BulkCleanupOptions& options,
    const std::function<Status(const std::string&, const Result<CleanupReport>&)>& visit) {
  // A store without nodes has no other process that does this. The next run repeats a failure.
  if (!options.is_dry_run) std::ignore = engine.GetContext().deletion_log.AppendPendingNames();
  FifoSemaphore visit_lock(engine.GetRuntime(), 1);
  const auto clean_databases = [&](const NameBatch& batch) -> Status {
    const std::vector<std::string>& names = batch.names;
    if (!options.is_dry_run) {
      // A marker that remains only costs each listing a request.
      std::ignore = DeleteUnneededCatalogMarkers(engine.GetScheduler(), batch, options.job_count);
    }
    const size_t max_open_count = kOpenDatabasesPerJob * options.job_count;
    for (size_t start = 0; start < names.size(); start += max_open_count) {
      const size_t count = std::min(max_open_count, names.size() - start);
      RETURN_IF_ERROR(
          RunInParallel(engine.GetRuntime(), count, options.job_count, [&](size_t index) {
            const std::string& name = names[start + index];
            const Result<CleanupReport> report = CollectGarbage(engine, name, options.is_dry_run);
            const FifoSemaphore::Permit permit = visit_lock.Acquire(Duration::max());
            return visit(name, report);
          }));
      // No database is visited twice. The work that can fail here is that of a database whose error
      // was reported above.
      std::ignore = engine.DropCaches(/*keeps_disk_cache=*/true);
    }
    return {};
  };
  return ListDatabasePrefixes(engine.GetScheduler(), options.shard, clean_databases);
}

}  // namespace coldpage
