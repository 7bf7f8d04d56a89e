#include "db/lifecycle/upgrade.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "db/engine/exclusive_write.h"
#include "db/lifecycle/catalog.h"

namespace coldpage {
namespace {

constexpr size_t kUpgradeCheckConcurrency = 32;
// Bounds the requests before the first write of a command, whatever the cluster's size.
constexpr size_t kMaxProbedNodeCount = 16;
constexpr Duration kNodeProbeTimeout = std::chrono::milliseconds(500);
constexpr int kMaxLeaseListingCount = 4;
// A restarted node writes its lease within this time after that of its predecessor has ended.
constexpr Duration kRestartedHolderDelay = std::chrono::milliseconds(1500);

// Revokes those of `leases` whose holders have stopped. Returns kBusy, naming the others.
Status RevokeStoppedHolders(EngineContext& context, const std::vector<LeaseRecord>& leases) {
  std::vector<std::pair<const LeaseRecord*, Future<Status>>> revocations;
  revocations.reserve(leases.size());
  for (const LeaseRecord& lease : leases) {
    revocations.emplace_back(&lease, context.revoker.StartRequest(GetHolder(lease), ""));
  }
  std::vector<std::string> live_holders;
  for (const auto& [lease, revocation] : revocations) {
    const Status& status = revocation.WaitForValue();
    if (status.ok()) continue;
    if (status.code() != StatusCode::kBusy) return status;
    live_holders.push_back(fmt::format("{} ({})", lease->node_id, lease->build.version));
  }
  if (live_holders.empty()) return {};
  std::ranges::sort(live_holders);
  return MakeError(StatusCode::kBusy,
                   "these running processes cannot read store format {}: {}. Upgrade or stop them, "
                   "and finalize again",
                   kNewestStoreFormat, fmt::join(live_holders, ", "));
}

// Release 68d8f78 stored settings in manifests of format 2, whose readers ignore them.
Status UpgradeManifestWithSettings(Engine& engine, const std::string& database_name) {
  ASSIGN_OR_RETURN(const ManifestPointer stored,
                   ReadReplaceableManifest(engine.GetScheduler(), database_name));
  if (!stored->manifest.has_settings() || stored->format_version >= kNewestManifestFormatVersion) {
    return {};
  }
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  const Status status = RunExclusiveWrite(*database, true, CheckIsLive, [](WriteAccess& access) {
    return access.queue->Publish({.is_final = true}).status();
  });
  return status.code() == StatusCode::kNoSuchDatabase ? Status() : status;
}

// Continues past a failed database.
Status UpgradeManifestsWithSettings(Engine& engine) {
  Status error;
  RETURN_IF_ERROR(ListDatabasePrefixes(engine.GetScheduler(), [&](const auto& names) {
    Mutex mutex;
    return RunInParallel(engine.GetRuntime(), names.size(), kUpgradeCheckConcurrency,
                         [&](size_t index) {
                           const Status status = UpgradeManifestWithSettings(engine, names[index]);
                           const MutexLock lock(mutex);
                           if (!status.ok()) error = status.AddContext(names[index]);
                           return Status();
                         });
  }));
  return error;
}

}  // namespace

Result<std::vector<LeaseRecord>> ReadUnrevokedLeases(FetchScheduler& scheduler, size_t max_count) {
  ASSIGN_OR_RETURN(std::vector<ListedObject> objects, ListLeases(scheduler, Priority::kControl));
  std::ranges::sort(objects, std::greater(), &ListedObject::last_modified);
  std::vector<ObservedLease> leases(std::min(objects.size(), max_count));
  RETURN_IF_ERROR(RunInParallel(
      scheduler.GetRuntime(), leases.size(), kUpgradeCheckConcurrency, [&](size_t index) -> Status {
        const std::string node_id = objects[index].key.substr(kLeasePrefix.size());
        ObservedLease& lease = leases[index];
        ASSIGN_OR_RETURN(lease, ReadLease(scheduler, node_id));
        if (!lease.record && !lease.etag.empty()) lease.record = LeaseRecord{.node_id = node_id};
        return {};
      }));
  std::vector<LeaseRecord> records;
  for (ObservedLease& lease : leases) {
    if (lease.record && lease.record->state == LeaseState::kLive)
      records.push_back(*std::move(lease.record));
  }
  return records;
}

Status MakeObsoleteNodeError(const std::string& node_id) {
  return MakeError(
      StatusCode::kUnavailable,
      "node {:?} reads only store format {}, which this build cannot write. Stop every "
      "node of that format, or first upgrade them to a release of format {}. See "
      "docs/upgrades.md",
      node_id, kPreviousStoreFormat - 1, kPreviousStoreFormat);
}

Result<UpgradeStatus> ReadUpgradeStatus(Engine& engine) {
  UpgradeStatus status;
  ASSIGN_OR_RETURN(status.store_format, engine.GetContext().store_format.ReadStoreFormat());
  ASSIGN_OR_RETURN(status.leases, ReadUnrevokedLeases(engine.GetScheduler(), SIZE_MAX));
  return status;
}

Status FinalizeUpgrade(Engine& engine) {
  EngineContext& context = engine.GetContext();
  RETURN_IF_ERROR(context.probe.WaitForResult());
  // A lease also ends when its holder restarts, so only another listing shows that none remains.
  for (int listing_count = 0; listing_count < kMaxLeaseListingCount; ++listing_count) {
    ASSIGN_OR_RETURN(UpgradeStatus upgrade, ReadUpgradeStatus(engine));
    std::erase_if(upgrade.leases, [&](const LeaseRecord& lease) {
      return std::max(lease.build.max_format, upgrade.store_format) >= kNewestStoreFormat;
    });
    if (upgrade.leases.empty()) {
      RETURN_IF_ERROR(context.store_format.StoreNewestFormat());
      // Only a store that was finalized before can have settings.
      return upgrade.store_format < kNewestStoreFormat ? Status()
                                                       : UpgradeManifestsWithSettings(engine);
    }
    RETURN_IF_ERROR(RevokeStoppedHolders(context, upgrade.leases));
    context.runtime.SleepFor(kRestartedHolderDelay);
  }
  return MakeError(
      StatusCode::kBusy,
      "a process that cannot read store format {} keeps restarting; `coldpage upgrade` lists it",
      kNewestStoreFormat);
}

Status CheckForObsoleteNodes(FetchScheduler& scheduler, PeerClient& peer_client) {
  ASSIGN_OR_RETURN(const std::vector<LeaseRecord> leases,
                   ReadUnrevokedLeases(scheduler, kMaxProbedNodeCount));
  return RunInParallel(
      scheduler.GetRuntime(), leases.size(), kUpgradeCheckConcurrency, [&](size_t index) {
        const LeaseRecord& lease = leases[index];
        // The leases of store formats 1 and 2 are identical.
        const bool is_obsolete = lease.build == BuildInfo() && !lease.url.empty() &&
                                 peer_client.IsObsoleteNode(lease.url, kNodeProbeTimeout);
        return is_obsolete ? MakeObsoleteNodeError(lease.node_id) : Status();
      });
}

}  // namespace coldpage
