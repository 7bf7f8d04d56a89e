#include "db/lifecycle/upgrade.h"

#include "db/commit/manifest_writer.h"
#include "db/engine/exclusive_write.h"
#include "db/lease/old_holders.h"
#include "db/lifecycle/catalog.h"
#include "fetch/retry_policy.h"

namespace coldpage {
namespace {

constexpr size_t kManifestUpgradeConcurrency = 32;
// Covers a lease holder's poll of the format, and a manifest write that it built before the reply.
constexpr Duration kFormatAdoptionTime = kStoreFormatPollInterval + std::chrono::seconds(1);

Status StoreNewestFormat(EngineContext& context) {
  const Status holders = EndOldHolders(
      context.scheduler, context.revoker, SIZE_MAX,
      [](const LeaseRecord& lease) { return lease.build.max_format < kNewestStoreFormat; });
  if (holders.code() == StatusCode::kBusy) {
    return MakeError(StatusCode::kBusy,
                     "these running processes cannot read store format {}: {}. Upgrade or stop "
                     "them, and finalize again",
                     kNewestStoreFormat, holders.message());
  }
  RETURN_IF_ERROR(holders);
  Status status = context.store_format.RaiseFormat(kNewestStoreFormat);
  if (!IsTransientError(status.code())) return status;
  return MakeError(StatusCode::kCommitUnknown,
                   "the store may or may not have format {}; finalize again: {}",
                   kNewestStoreFormat, status.message());
}

bool NeedsUpgrade(const StoredManifest& stored) {
  return stored.manifest.state() != Manifest::ABSENT &&
         stored.format_version < kNewestManifestFormatVersion;
}

Status UpgradeManifest(Engine& engine, const std::string& database_name) {
  // A damaged manifest reads as absent here. No release can parse it.
  ASSIGN_OR_RETURN(const ManifestPointer stored,
                   ReadReplaceableManifest(engine.GetScheduler(), database_name));
  if (!NeedsUpgrade(*stored)) return {};
  // After a takeover, the next backup would refuse to replace its copy.
  if (stored->manifest.owner().id() == kBackupOwnerId) {
    ASSIGN_OR_RETURN(const StoreRequest request,
                     CreateManifestRequest(*stored, stored->manifest, engine.GetStoreFeatures()));
    return engine.GetScheduler()
        .Execute(request, {.context = {.priority = Priority::kLarge, .reason = "upgrade"}})
        .status();
  }
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  // An empty takeover suffices, because every write has the version of the store's features.
  return RunExclusiveWrite(
      *database, /*starts_new_epoch=*/true, [](const Manifest&) { return Status(); },
      [](WriteAccess& access) {
        if (!NeedsUpgrade(*access.queue->GetBase())) return Status();
        return access.queue->Publish({.is_final = true}).status();
      });
}

// Continues past a failed database.
Status UpgradeManifests(Engine& engine) {
  Mutex mutex;
  Status last_error;
  uint64_t failure_count = 0;
  RETURN_IF_ERROR(ListDatabasePrefixes(engine.GetScheduler(), [&](const auto& names) {
    return RunInParallel(engine.GetRuntime(), names.size(), kManifestUpgradeConcurrency,
                         [&](size_t index) {
                           const Status status = UpgradeManifest(engine, names[index]);
                           if (status.ok()) return Status();
                           const MutexLock lock(mutex);
                           ++failure_count;
                           last_error = status.AddContext(names[index]);
                           return Status();
                         });
  }));
  if (failure_count == 0) return {};
  return last_error.AddContext(fmt::format("{} failed, the last of them", failure_count));
}

}  // namespace

Result<UpgradeStatus> ReadUpgradeStatus(Engine& engine) {
  UpgradeStatus status;
  ASSIGN_OR_RETURN(status.store_format, engine.GetContext().store_format.ReadStoreFormat());
  ASSIGN_OR_RETURN(status.leases, ReadUnrevokedLeases(engine.GetScheduler(), SIZE_MAX));
  return status;
}

Status FinalizeUpgrade(Engine& engine) {
  EngineContext& context = engine.GetContext();
  RETURN_IF_ERROR(context.probe.WaitForResult());
  ASSIGN_OR_RETURN(const UpgradeStatus upgrade, ReadUpgradeStatus(engine));
  // An old process that has started since an earlier run must not prevent its own fencing.
  RETURN_IF_ERROR(upgrade.store_format < kNewestStoreFormat
                      ? StoreNewestFormat(context)
                      : context.store_format.RaiseFormat(kNewestStoreFormat));
  // After this wait, the listing has each name that a node has created with an earlier version.
  // The owners of active databases have then upgraded those, and so keep them.
  if (!upgrade.leases.empty()) context.runtime.SleepFor(kFormatAdoptionTime);
  const Status status = UpgradeManifests(engine);
  if (status.ok()) return {};
  return status.AddContext(
      fmt::format("the store has format {}, but not every manifest is rewritten; finalize again",
                  kNewestStoreFormat));
}

}  // namespace coldpage
