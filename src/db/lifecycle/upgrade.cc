#include "db/lifecycle/upgrade.h"

#include <fmt/ranges.h>

#include "db/commit/feed_collector.h"
#include "db/commit/manifest_writer.h"
#include "db/commit/time_barrier.h"
#include "db/lease/old_holders.h"
#include "db/lifecycle/catalog.h"
#include "db/lifecycle/node_records.h"
#include "db/manifest/catalog_markers.h"
#include "fetch/retry_policy.h"

namespace coldpage {
namespace {

constexpr size_t kManifestUpgradeConcurrency = 128;
constexpr int kMaxUpgradeAttemptCount = 10;
constexpr Duration kUpgradeRetryDelay = std::chrono::milliseconds(20);
// This empty object exists from before the change of the format until every manifest is rewritten.
constexpr const char* kFinalizationMarkerKey = "finalizing";
// Covers a lease holder's poll of the format, and a manifest write that it built before the reply.
constexpr Duration kFormatAdoptionTime = kStoreFormatPollInterval + std::chrono::seconds(1);

FetchOptions MakeUpgradeFetchOptions() {
  return {.context = {.priority = Priority::kLarge, .reason = "upgrade"}};
}

Status SendMarkerRequest(FetchScheduler& scheduler, StoreMethod method) {
  return scheduler
      .Execute({.method = method, .key = kFinalizationMarkerKey}, MakeUpgradeFetchOptions())
      .status();
}

bool IsOldHolder(const LeaseRecord& lease) { return lease.build.max_format < kNewestStoreFormat; }

// A node whose lease was revoked can be paused or disconnected. It then takes a new lease without
// reading the format. A node that exits clears the URL of its lease.
Status CheckOldNodesHaveExited(FetchScheduler& scheduler) {
  ASSIGN_OR_RETURN(const NodeList list, ListNodes(scheduler, /*reads_expired_leases=*/true));
  std::vector<std::string> names;
  for (const NodeStatus& node : list.nodes) {
    const std::optional<LeaseRecord>& lease = node.lease.record;
    if (lease && IsOldHolder(*lease) && !lease->url.empty() &&
        node.FindCachedDatabaseIds() == nullptr) {
      names.push_back(fmt::format("{} ({})", node.node_id, lease->build.version));
    }
  }
  if (names.empty()) return {};
  return MakeError(StatusCode::kBusy,
                   "these nodes cannot read store format {}, and can return, since they have not "
                   "exited normally: {}. Restart each with this release, or make sure that its "
                   "process has ended and run `coldpage nodes retire ID`. Then finalize again",
                   kNewestStoreFormat, fmt::join(names, ", "));
}

Status StoreNewestFormat(EngineContext& context) {
  const Status holders = EndOldHolders(context.scheduler, context.revoker, SIZE_MAX, IsOldHolder);
  if (holders.code() == StatusCode::kBusy) {
    return MakeError(StatusCode::kBusy,
                     "these running processes cannot read store format {}: {}. Upgrade or stop "
                     "them, and finalize again",
                     kNewestStoreFormat, holders.message());
  }
  RETURN_IF_ERROR(holders);
  RETURN_IF_ERROR(CheckOldNodesHaveExited(context.scheduler));
  RETURN_IF_ERROR(SendMarkerRequest(context.scheduler, StoreMethod::kPut));
  Status status = context.store_format.RaiseFormat(kNewestStoreFormat);
  if (!IsTransientError(status.code())) return status;
  return MakeError(StatusCode::kCommitUnknown,
                   "the store may or may not have format {}; finalize again: {}",
                   kNewestStoreFormat, status.message());
}

// Makes one attempt.
Status TryUpgradeManifest(EngineContext& context, const std::string& database_name, bool has_feed) {
  // A damaged manifest reads as absent here. No release can parse it.
  ASSIGN_OR_RETURN(const ManifestPointer stored,
                   ReadReplaceableManifest(context.scheduler, database_name));
  if (stored->manifest.state() == Manifest::ABSENT) return {};
  RETURN_IF_ERROR(WriteCatalogMarker(context.scheduler, Manifest::ABSENT, stored->manifest,
                                     MakeUpgradeFetchOptions()));
  if (stored->format_version >= kNewestManifestFormatVersion) return {};
  // A process that had not seen the first finalization has created this database unreported.
  std::optional<ChangeRecorder::PendingChange> change;
  if (has_feed) {
    const Manifest& manifest = stored->manifest;
    change.emplace(context.change_recorder,
                   DatabaseChange{database_name, manifest.state_version(), ChangeKind::kUnknown,
                                  manifest.state_time()},
                   context.GetUnixMilliseconds());
    RETURN_IF_ERROR(change->WaitUntilOpen(context.options.limits.commit_timeout));
  }
  // Unlike a takeover, a barrier fails no running transaction or import.
  if (stored->manifest.owner().id() != kBackupOwnerId)
    return WriteBarrier(context, *stored).status();
  // A backup's copy has no writer, and keeps the version number and the times of its source.
  ASSIGN_OR_RETURN(
      const StoreRequest request,
      CreateManifestRequest(*stored, stored->manifest, context.store_format.GetFeatures()));
  return context.scheduler.Execute(request, MakeUpgradeFetchOptions()).status();
}

Status UpgradeManifest(EngineContext& context, const std::string& database_name, bool has_feed) {
  for (int attempt_count = 1;; ++attempt_count) {
    Status status = TryUpgradeManifest(context, database_name, has_feed);
    const bool is_conflict = status.code() == StatusCode::kPreconditionFailed;
    if (attempt_count == kMaxUpgradeAttemptCount ||
        !(is_conflict || IsTransientError(status.code()))) {
      return is_conflict ? Status(StatusCode::kBusy, "other writes kept replacing its manifest")
                         : status;
    }
    context.runtime.SleepFor(kUpgradeRetryDelay * attempt_count);
  }
}

// Continues past a failed database.
Status UpgradeManifests(Engine& engine) {
  ASSIGN_OR_RETURN(const StoredFeedHead feed, ReadFeedHead(engine.GetContext()));
  const bool has_feed = feed.head.start_time != FeedHead::kNotStarted;
  Mutex mutex;
  Status last_error;
  uint64_t failure_count = 0;
  RETURN_IF_ERROR(ListDatabasePrefixes(engine.GetScheduler(), {}, [&](const NameBatch& batch) {
    const std::vector<std::string>& names = batch.names;
    return RunInParallel(
        engine.GetRuntime(), names.size(), kManifestUpgradeConcurrency, [&](size_t index) {
          const Status status = UpgradeManifest(engine.GetContext(), names[index], has_feed);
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

Result<bool> IsFinalizationUnfinished(Engine& engine) {
  const Status status = SendMarkerRequest(engine.GetScheduler(), StoreMethod::kGet);
  if (status.code() == StatusCode::kNotFound) return false;
  RETURN_IF_ERROR(status);
  return true;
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
  if (!upgrade.leases.empty()) context.runtime.SleepFor(kFormatAdoptionTime);
  Status status = UpgradeManifests(engine);
  if (status.ok()) status = StartChangeFeed(context);
  if (status.ok()) {
    status =
        context.store_format.RaiseFormat(kNewestStoreFormat, kHasCatalogMarkers | kHasChangeFeed);
  }
  if (status.ok()) status = SendMarkerRequest(context.scheduler, StoreMethod::kDelete);
  if (status.ok()) return {};
  if (IsTransientError(status.code()) || status.code() == StatusCode::kBusy) {
    status = {StatusCode::kPartiallySaved, status.ToString()};
  }
  return status.AddContext(
      fmt::format("the store has format {}, but its finalization is unfinished; finalize again",
                  kNewestStoreFormat));
}

}  // namespace coldpage
