#include "db/history/past_version_reader.h"

#include "db/commit/expired_versions.h"
#include "db/commit/replay_memory.h"
#include "db/commit/time_barrier.h"
#include "fetch/retry_policy.h"

namespace coldpage {
namespace {

// The version itself cannot change, so a connection notices its removal only after this time.
constexpr Duration kMaxPastReadManifestAge = std::chrono::seconds(1);
constexpr Duration kOpenTransactionCheckTimeout = std::chrono::seconds(1);

// Returns null if the store must be asked.
ManifestPointer FindRecentManifest(DatabaseHandle& database) {
  const ManifestTracker& tracker = database.GetReader().GetTracker();
  const TimePoint min_time = database.GetEngine().runtime.GetTime() - kMaxPastReadManifestAge;
  const bool is_recent = tracker.GetValidationTime() > min_time || database.CanReadUnderLease();
  return is_recent ? tracker.GetLatest() : nullptr;
}

}  // namespace

Result<std::shared_ptr<Snapshot>> LoadFoundVersion(DatabaseHandle& database, ArchiveReader& archive,
                                                   const Manifest& manifest,
                                                   const FoundVersion& found,
                                                   const FetchContext& context) {
  MemoryPool::Grant memory;
  if (found.leaf) {
    ASSIGN_OR_RETURN(memory, ReserveReplayMemory(database.GetEngine()));
  }
  ASSIGN_OR_RETURN(const Content content, ReadVersionContent(archive, manifest, found));
  ShrinkReplayMemory(memory, content);
  return database.GetReader().GetLoader().LoadSnapshot(content, context);
}

Result<DatabaseVersion> PastVersionReader::ReadVersion(DatabaseHandle& database,
                                                       const std::string& selector,
                                                       const FetchContext& context) {
  database.RecordUse();
  ManifestTracker& tracker = database.GetReader().GetTracker();
  ManifestPointer stored = identity_ ? FindRecentManifest(database) : nullptr;
  if (!stored) {
    ASSIGN_OR_RETURN(
        stored, identity_ ? tracker.Refresh(context)
                          : ReadSettledManifest(database.GetEngine(), tracker, selector, context));
  }
  return LoadVersion(database, stored, selector, context);
}

Status PastVersionReader::CheckVersionExists(DatabaseHandle& database,
                                             const FetchContext& context) {
  database.RecordUse();
  Runtime& runtime = database.GetEngine().runtime;
  ManifestTracker& tracker = database.GetReader().GetTracker();
  if (!FindRecentManifest(database)) {
    // Later requests do not wait again for a read that has exceeded its timeout.
    if (!manifest_read_ || manifest_read_->status.IsReady()) {
      manifest_read_ = {Future<Status>(runtime), runtime.GetTime() + kOpenTransactionCheckTimeout};
      tracker.StartRead({.context = context},
                        [status = manifest_read_->status](Result<ManifestPointer> stored) {
                          status.SetValue(stored.status());
                        });
    }
    if (manifest_read_->status.WaitUntil(manifest_read_->deadline)) {
      const Status& status = manifest_read_->status.WaitForValue();
      const bool is_outage =
          IsTransientError(status.code()) || status.code() == StatusCode::kPermissionDenied;
      if (!status.ok() && !is_outage) return status;
    }
  }
  const ManifestPointer latest = tracker.GetLatest();
  return latest ? LoadVersion(database, latest, {}, context).status() : Status();
}

Result<DatabaseVersion> PastVersionReader::LoadVersion(DatabaseHandle& database,
                                                       const ManifestPointer& stored,
                                                       const std::string& selector,
                                                       const FetchContext& context) {
  EngineContext& engine = database.GetEngine();
  if (version_ && stored->manifest.commit_id() == manifest_commit_id_ &&
      !(replaced_time_ && MayHaveExpired(engine, stored->manifest, *replaced_time_))) {
    return *version_;
  }
  ASSIGN_OR_RETURN(const ManifestPointer unexpired, OmitExpiredVersions(engine, stored));
  const Manifest& manifest = unexpired->manifest;
  RETURN_IF_ERROR(CheckIsLive(manifest));
  ArchiveReader archive(engine.scheduler, context, /*caches_nodes=*/true);
  ASSIGN_OR_RETURN(
      const FoundVersion found,
      FindVersion(archive, manifest, identity_ ? std::to_string(identity_->first) : selector));
  const std::pair identity(found.retained.version(), found.retained.time());
  if (identity_.value_or(identity) != identity) {
    return MakeError(StatusCode::kNotFound,
                     "version {} of database {}, which this connection or its parent process "
                     "opened, no longer exists; open a new connection",
                     identity_->first, database.GetName());
  }
  // The ids of the pages stay those of the first call.
  DatabaseVersion version = version_.value_or(DescribePastVersion(manifest, found.retained));
  version.token_revocation_time = GetTokenRevocationTime(manifest);
  std::string leaf_bytes = found.leaf ? found.leaf->SerializeAsString() : "";
  if (leaf_bytes.empty() || leaf_bytes != leaf_bytes_) {
    ASSIGN_OR_RETURN(version.snapshot,
                     LoadFoundVersion(database, archive, manifest, found, context));
  }
  identity_ = identity;
  manifest_commit_id_ = manifest.commit_id();
  const bool can_expire = found.retained.label().empty() && found.retained.last_version() != 0;
  replaced_time_ = can_expire ? std::optional(found.retained.replaced_time()) : std::nullopt;
  leaf_bytes_ = std::move(leaf_bytes);
  return version_.emplace(std::move(version));
}

}  // namespace coldpage
