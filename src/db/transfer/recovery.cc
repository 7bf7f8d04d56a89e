#include "db/transfer/recovery.h"

#include "db/base/key_store.h"
#include "db/base/store_id.h"
#include "db/commit/key_creation.h"
#include "db/commit/release_requests.h"
#include "db/engine/exclusive_write.h"
#include "db/lease/old_holders.h"
#include "db/lifecycle/cleanup.h"
#include "db/lifecycle/upgrade.h"
#include "db/manifest/history_identity.h"
#include "db/manifest/manifest_times.h"
#include "db/transfer/import_file.h"
#include "format/keys.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr size_t kRecoveryConcurrency = 32;

// Returns an ABSENT manifest with the highest epoch of the remaining objects, or null if no
// manifest can have been lost.
Result<ManifestPointer> FindLostManifest(FetchScheduler& scheduler,
                                         const std::string& database_name) {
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
  if (has_objects) return lost;
  ASSIGN_OR_RETURN(const bool has_store_id, HasStoreId(scheduler));
  return has_store_id ? lost : nullptr;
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
                   FindLostManifest(engine.GetScheduler(), database_name));
  return lost ? PublishRecoveryTombstone(engine, lost) : Status();
}

Status PrepareRecovery(Engine& engine, const std::string& file_path,
                       const std::string& database_name, const TransferOptions& options) {
  ASSIGN_OR_RETURN(const ManifestPointer lost,
                   FindLostManifest(engine.GetScheduler(), database_name));
  if (!lost) return {};
  // A file that the import will refuse must leave the name lost, with its remaining objects.
  ASSIGN_OR_RETURN(ImportFile file, ImportFile::Open(engine.GetContext(), file_path, options,
                                                     /*can_block_writers=*/true));
  // The manifest can have been the only object of a small database.
  if (file.pages->GetPageCount() == 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the file is empty, and database {:?} can have lost its manifest; import its "
                     "export from a backup, or omit --force if the name is new",
                     database_name);
  }
  RETURN_IF_ERROR(file.PrepareIndexes(engine.GetContext()));
  RETURN_IF_ERROR(PublishRecoveryTombstone(engine, lost));
  if (options.report_warning) {
    options.report_warning(
        "the name had no readable manifest, so its earlier tokens are revoked, and it has no "
        "settings or history");
  }
  return {};
}

}  // namespace coldpage
