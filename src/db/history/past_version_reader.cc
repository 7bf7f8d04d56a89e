#include "db/history/past_version_reader.h"

#include "db/commit/replay_memory.h"
#include "db/commit/time_barrier.h"

namespace coldpage {
namespace {

// The version itself cannot change, so a connection notices its removal only after this time.
constexpr Duration kMaxPastReadManifestAge = std::chrono::seconds(1);

Result<ManifestPointer> ReadRecentManifest(DatabaseHandle& database, const FetchContext& context) {
  ManifestTracker& tracker = database.GetReader().GetTracker();
  const TimePoint min_time = database.GetEngine().runtime.GetTime() - kMaxPastReadManifestAge;
  if (tracker.GetValidationTime() > min_time || database.CanReadUnderLease()) {
    if (ManifestPointer latest = tracker.GetLatest()) return latest;
  }
  return tracker.Refresh(context);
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
  EngineContext& engine = database.GetEngine();
  ASSIGN_OR_RETURN(const ManifestPointer stored,
                   identity_ ? ReadRecentManifest(database, context)
                             : ReadSettledManifest(engine, database.GetReader().GetTracker(),
                                                   selector, context));
  const Manifest& manifest = stored->manifest;
  if (version_ && manifest.commit_id() == manifest_commit_id_) return *version_;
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
  leaf_bytes_ = std::move(leaf_bytes);
  return version_.emplace(std::move(version));
}

}  // namespace coldpage
