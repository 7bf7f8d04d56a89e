#include "db/transfer/recovery.h"

#include "db/base/key_store.h"
#include "db/base/store_id.h"
#include "db/commit/key_creation.h"
#include "db/commit/release_requests.h"
#include "db/lease/old_holders.h"
#include "db/lifecycle/cleanup.h"
#include "db/lifecycle/upgrade.h"
#include "db/manifest/history_identity.h"
#include "db/manifest/manifest_times.h"
#include "fetch/retry_policy.h"
#include "format/keys.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr size_t kRecoveryConcurrency = 32;

// Returns an ABSENT manifest with the highest epoch of the remaining objects, or null if no
// manifest can have been lost. `has_existed` is true if the caller knows that the name was used.
Result<ManifestPointer> FindLostManifest(FetchScheduler& scheduler,
                                         const std::string& database_name, bool has_existed) {
  RETURN_IF_ERROR(ValidateDatabaseName(database_name));
  ASSIGN_OR_RETURN(const ManifestPointer stored, ReadReplaceableManifest(scheduler, database_name));
  if (stored->manifest.state() != Manifest::ABSENT) return nullptr;
  auto lost = std::make_shared<StoredManifest>(*stored);
  bool has_objects = false;
  RETURN_IF_ERROR(ListDatabaseObjects(scheduler, database_name, [&](const auto& objects) {
    for (const ListedObject& object : objects) {
      has_objects = true;
      const ObjectName name = ParseObjectKey(database_name, object.key).value_or(ObjectName());
      lost->manifest.set_epoch(std::max(lost->manifest.epoch(), name.epoch()));
    }
    return Status();
  }));
  if (has_existed || has_objects) return lost;
  ASSIGN_OR_RETURN(const bool has_store_id, HasStoreId(scheduler));
  return has_store_id ? lost : nullptr;
}

Result<bool> HasDatabaseObject(FetchScheduler& scheduler, const std::string& database_name) {
  ASSIGN_OR_RETURN(const StoreResponse page,
                   scheduler.Execute({.method = StoreMethod::kList,
                                      .key = GetDatabasePrefix(database_name),
                                      .max_key_count = 1},
                                     {.context = {.priority = Priority::kLarge, .reason = "list"},
                                      .tenant = database_name}));
  if (!page.objects.empty() || page.continuation_token.empty()) return !page.objects.empty();
  // A store can return an empty page before the last one.
  bool has_object = false;
  RETURN_IF_ERROR(ListDatabaseObjects(scheduler, database_name, [&](const auto& objects) {
    has_object |= !objects.empty();
    return Status();
  }));
  return has_object;
}

// The owner's release is refused, which makes it read the tombstone.
Status RequestReleases(EngineContext& engine, const std::string& database_name,
                       const std::vector<LeaseRecord>& leases) {
  return RunInParallel(engine.runtime, leases.size(), kRecoveryConcurrency, [&](size_t index) {
    const Status status =
        RequestRelease(engine, leases[index], database_name, ReleaseCondition::kAlways, nullptr);
    if (!status.ok()) {
      GetLogger().warn("node {} can serve the lost database {} until it reads the deletion log: {}",
                       leases[index].node_id, database_name, status.ToString());
    }
    return Status();
  });
}

// A store without rings gets none, since the name can be mistyped.
Status PrepareTombstoneKey(EngineContext& engine, const Manifest& lost) {
  if (!engine.options.keys) return CheckKeysAllowCreation(engine, lost);
  ASSIGN_OR_RETURN(const bool needs_key, engine.options.keys->IsEncryptionInUse());
  if (!needs_key) return {};
  return CreateDatabaseKey(engine, lost.database_name(), /*has_plain_objects=*/true);
}

Status PublishRecoveryTombstone(Engine& engine, const ManifestPointer& lost) {
  EngineContext& context = engine.GetContext();
  const std::string& name = lost->manifest.database_name();
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(name));
  // A repeated command finds the tombstone, so the steps that can fail precede it.
  RETURN_IF_ERROR(PrepareTombstoneKey(context, lost->manifest));
  ASSIGN_OR_RETURN(const auto leases, ReadUnrevokedLeases(context.scheduler, SIZE_MAX));
  RETURN_IF_ERROR(database->GetMaintenance().RequireCleanupMarker());
  RETURN_IF_ERROR(context.clock_calibrator.CalibrateIfNeeded());
  const auto base = std::make_shared<StoredManifest>(*lost);
  StartRecovery(base->manifest, ReadClocks(context.scheduler).store_time,
                context.runtime.GenerateRandom());
  const auto queue =
      std::make_shared<CommitQueue>(context, std::make_shared<VersionReader>(context, name), base,
                                    Owner(), lost->manifest.epoch() + 1);
  const Result<ManifestPointer> saved = queue->Publish(
      {.state_id = context.runtime.GenerateRandom(), .edit = ConvertToTombstone, .is_final = true});
  if (saved.ok() || saved.status().code() == StatusCode::kCommitUnknown) {
    AnnounceDeletion(*database);
    RETURN_IF_ERROR(RequestReleases(context, name, leases));
  }
  return saved.status();
}

}  // namespace

Result<bool> IsNameUnknown(FetchScheduler& scheduler, const std::string& database_name) {
  RETURN_IF_ERROR(ValidateDatabaseName(database_name));
  ASSIGN_OR_RETURN(const ManifestPointer stored, ReadReplaceableManifest(scheduler, database_name));
  // Only a recovery writes a tombstone as the first manifest of an origin.
  const Manifest& manifest = stored->manifest;
  const bool is_first = manifest.version() == 1 || manifest.commit_id() == manifest.origin_id();
  bool is_unknown = stored->etag.empty() || (manifest.state() == Manifest::DELETED && is_first);
  if (!is_unknown) return false;
  RETURN_IF_ERROR(ListDatabaseObjects(scheduler, database_name, [&](const auto& objects) {
    for (const ListedObject& object : objects) {
      is_unknown &= object.key == GetManifestKey(database_name);
    }
    return Status();
  }));
  return is_unknown;
}

Status ReplaceLostManifest(Engine& engine, const std::string& database_name) {
  ASSIGN_OR_RETURN(const ManifestPointer lost,
                   FindLostManifest(engine.GetScheduler(), database_name, /*has_existed=*/false));
  return lost ? PublishRecoveryTombstone(engine, lost) : Status();
}

Result<ManifestPointer> ReadDestinationManifest(DatabaseHandle& database,
                                                const TransferOptions& options) {
  EngineContext& engine = database.GetEngine();
  ManifestTracker& tracker = database.GetReader().GetTracker();
  engine.probe.Start();
  const ManifestPointer known = tracker.GetLatest();
  // The listing overlaps the read, so an unused name costs no round.
  const bool needs_listing = options.should_overwrite && !options.recovers_unused_name &&
                             (!known || known->manifest.state() == Manifest::ABSENT);
  Result<ManifestPointer> stored = nullptr;
  Result<bool> has_object = false;
  const size_t task_count = needs_listing ? 2 : 1;
  RETURN_IF_ERROR(RunInParallel(engine.runtime, task_count, task_count, [&](size_t index) {
    if (index == 0) stored = tracker.Refresh();
    if (index == 1) has_object = HasDatabaseObject(engine.scheduler, database.GetName());
    return Status();
  }));
  if (!options.should_overwrite || IsTransientError(stored.status().code())) {
    RETURN_IF_ERROR(stored);
    return nullptr;
  }
  if (stored.ok() && (*stored)->manifest.state() != Manifest::ABSENT) return nullptr;
  if (stored.ok() && !options.recovers_unused_name) {
    RETURN_IF_ERROR(has_object);
    if (!*has_object) return nullptr;
  }
  // This reads the manifest again, since the listed object can be that of a concurrent creation.
  ASSIGN_OR_RETURN(ManifestPointer lost,
                   FindLostManifest(engine.scheduler, database.GetName(),
                                    stored.status().code() == StatusCode::kNoSuchDatabase));
  if (!lost) RETURN_IF_ERROR(tracker.Refresh());
  return lost;
}

Status RecoverLostName(Engine& engine, DatabaseHandle& database, const ManifestPointer& lost,
                       const TransferOptions& options) {
  if (!lost) return {};
  RETURN_IF_ERROR(PublishRecoveryTombstone(engine, lost));
  if (options.report_warning) {
    options.report_warning(
        "the name had no readable manifest, so its earlier tokens are revoked, and it has no "
        "settings or history");
  }
  return database.GetReader().GetTracker().Refresh().status();
}

}  // namespace coldpage
