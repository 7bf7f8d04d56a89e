// Versions, labels and restore. A restore starts a new epoch, so it discards the transactions and
// background work of earlier ones. It copies the pages of a version, never its retained list.

#include <algorithm>

#include "db/commit/replay_memory.h"
#include "db/commit/time_barrier.h"
#include "db/engine/exclusive_write.h"
#include "db/lifecycle/bulk_restore.h"
#include "db/lifecycle/lifecycle.h"
#include "db/manifest/version_history.h"
#include "db/manifest/version_selector.h"
#include "pack/restore.h"
#include "snapshot/hint_check.h"

namespace coldpage {
namespace {

FetchContext GetLifecycleHistoryContext() {
  return {.priority = Priority::kLarge, .reason = "history"};
}

VersionInfo DescribeVersion(const Manifest& manifest, const RetainedVersion& retained) {
  return {.version = retained.version(),
          .time = ToWallTime(retained.time()),
          .label = retained.label(),
          .database_bytes = uint64_t{retained.page_size()} * retained.page_count(),
          .is_current = retained.version() == manifest.state_version()};
}

Status CheckLabelIsFree(const Manifest& manifest, const std::string& label) {
  RETURN_IF_ERROR(CheckIsLive(manifest));
  if (FindLabel(manifest, label).ok()) {
    return MakeError(StatusCode::kAlreadyExists, "database {:?} already has the label {:?}",
                     manifest.database_name(), label);
  }
  if (std::count_if(manifest.retained().begin(), manifest.retained().end(),
                    [](const auto& entry) { return !entry.label().empty(); }) >= kMaxLabelCount) {
    return MakeError(StatusCode::kLimitExceeded, "database {:?} already has {} labels",
                     manifest.database_name(), kMaxLabelCount);
  }
  return {};
}

// Returns the content with which a restore of `selector` replaces that of `base`.
Result<Content> PrepareRestore(DatabaseHandle& database, ArchiveReader& archive,
                               const ManifestPointer& base, const std::string& selector,
                               VersionInfo& source) {
  VersionReader& reader = database.GetReader();
  ASSIGN_OR_RETURN(const FoundVersion found, FindVersion(archive, base->manifest, selector));
  source = DescribeVersion(base->manifest, found.retained);
  ASSIGN_OR_RETURN(const Content content, ReadVersionContent(archive, base->manifest, found));
  ASSIGN_OR_RETURN(const auto restored,
                   reader.GetLoader().LoadSnapshot(content, GetLifecycleHistoryContext()));
  // Restore is the way out of a damaged current version. The new lineage id still makes
  // connections discard their caches.
  const Result<std::shared_ptr<Snapshot>> current =
      reader.LoadSnapshot(base, GetLifecycleHistoryContext());
  if (current.status().code() != StatusCode::kCorrupt) RETURN_IF_ERROR(current);
  return CreateRestoredContent(*restored, current.ok() ? **current : *restored);
}

}  // namespace

Status ListVersions(Engine& engine, const std::string& database_name, const VersionRange& range,
                    const std::function<Status(const VersionInfo&)>& visit) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  ASSIGN_OR_RETURN(
      const ManifestPointer stored,
      ReadSettledManifest(database->GetEngine(), database->GetReader().GetTracker(), ""));
  const Manifest& manifest = stored->manifest;
  RETURN_IF_ERROR(CheckIsLive(manifest));
  ArchiveReader archive(engine.GetScheduler(), GetLifecycleHistoryContext());
  return VisitVersions(
      archive, manifest, range.start, range.max_count,
      [&](const RetainedVersion& retained) { return visit(DescribeVersion(manifest, retained)); });
}

Result<VersionInfo> ResolveSelector(Engine& engine, const std::string& database_name,
                                    std::string& selector) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  ASSIGN_OR_RETURN(
      const ManifestPointer stored,
      ReadSettledManifest(database->GetEngine(), database->GetReader().GetTracker(), selector));
  ArchiveReader archive(engine.GetScheduler(), GetLifecycleHistoryContext());
  ASSIGN_OR_RETURN(const FoundVersion found, FindVersion(archive, stored->manifest, selector));
  selector = std::to_string(found.retained.version());
  return DescribeVersion(stored->manifest, found.retained);
}

Result<VersionInfo> CreateSnapshotLabel(Engine& engine, const std::string& database_name,
                                        const std::string& label) {
  RETURN_IF_ERROR(ValidateLabel(label));
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  VersionInfo info;
  RETURN_IF_ERROR(RunExclusiveWrite(
      *database, false, [&](const Manifest& manifest) { return CheckLabelIsFree(manifest, label); },
      [&](WriteAccess& access) {
        const ManifestPointer base = access.queue->GetBase();
        RetainedVersion retained = DescribeCurrentVersion(base->manifest);
        retained.set_label(label);
        info = DescribeVersion(base->manifest, retained);
        // The label describes the manifest that it is added to, whatever shares its write.
        return access.queue
            ->Publish({.edit =
                           [label](Manifest& next) {
                             RetainedVersion& labelled = *next.add_retained() =
                                 DescribeCurrentVersion(next);
                             labelled.set_label(label);
                             labelled.set_label_nonce(static_cast<uint32_t>(next.commit_id()));
                           }})
            .status();
      }));
  return info;
}

Status DeleteSnapshotLabel(Engine& engine, const std::string& database_name,
                           const std::string& label) {
  RETURN_IF_ERROR(ValidateLabel(label));
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  const auto remove_label = [label](Manifest& next) {
    EraseIf(*next.mutable_retained(), [&](const auto& entry) { return entry.label() == label; });
  };
  return RunExclusiveWrite(
      *database, false,
      [&](const Manifest& manifest) { return FindLabel(manifest, label).status(); },
      [&](WriteAccess& access) {
        database->GetMaintenance().ScheduleCleanup();
        return access.queue->Publish({.edit = remove_label}).status();
      });
}

Result<RestoreReport> RestoreDatabase(Engine& engine, const std::string& database_name,
                                      const std::string& version_selector, uint64_t run_id) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  database->GetEngine().probe.Start();
  VersionReader& reader = database->GetReader();
  const FetchContext context = GetLifecycleHistoryContext();
  ASSIGN_OR_RETURN(auto replay_memory, ReserveReplayMemory(database->GetEngine()));
  ArchiveReader archive(engine.GetScheduler(), context, /*caches_nodes=*/true);
  RestoreReport report;
  // A busy owner takes the database back soon after it has released it, so the archive and the
  // segments are read first, and the attempts under the writer lock find them in memory.
  ASSIGN_OR_RETURN(
      const ManifestPointer latest,
      ReadSettledManifest(database->GetEngine(), reader.GetTracker(), version_selector));
  ASSIGN_OR_RETURN(Content content,
                   PrepareRestore(*database, archive, latest, version_selector, report.source));
  ShrinkReplayMemory(replay_memory, content);
  ManifestPointer saved;
  const auto restore = [&](WriteAccess& access) -> Status {
    ASSIGN_OR_RETURN(content, PrepareRestore(*database, archive, access.queue->GetBase(),
                                             version_selector, report.source));
    // The probe also reads the store's format.
    if (run_id != 0) RETURN_IF_ERROR(database->GetEngine().probe.WaitForResult());
    std::optional<RestoreRecord> record;
    if (run_id != 0 && engine.GetStoreFeatures().has_restore_records) {
      record.emplace().set_run_id(run_id);
      record->set_source_version(report.source.version);
      record->set_replaced_version(access.queue->GetBase()->manifest.state_version());
    }
    ASSIGN_OR_RETURN(saved, PublishReplacement(
                                *database, *access.queue, ChangeKind::kRestore, std::move(content),
                                access.queue->StartUploads(context), {}, {}, record));
    return {};
  };
  const auto check_manifest = [run_id](const Manifest& manifest) {
    if (FindRestoreRecord(manifest, run_id) == nullptr) return CheckIsLive(manifest);
    return Status(StatusCode::kAlreadyExists, "this run has already restored the database");
  };
  RETURN_IF_ERROR(RunValidatedExclusiveWrite(*database, true, check_manifest, restore));
  const auto snapshot = reader.GetLoader().LoadSnapshot(saved->manifest.content(), context);
  LogHintError(*database,
               snapshot.ok() ? reader.GetLoader().StoreBootHint(**snapshot) : snapshot.status());
  if (snapshot.ok() &&
      !IsSameSegment(latest->manifest.content().boot(), (*snapshot)->GetContent().boot())) {
    LogHintError(*database, reader.GetLoader().StoreBootPartHints(**snapshot));
    LogHintError(*database, reader.GetLoader().UpdateSectionBundle(**snapshot));
    LogHintError(*database,
                 DeleteReplacedSections(engine.GetScheduler(), database_name, reader.GetLoader(),
                                        **snapshot, latest->manifest.content()));
  }
  if (snapshot.ok()) RecordSizeClass(*database, GetSizeClass(**snapshot), run_id == 0);
  CompactReplayedLog(*database);
  report.published = DescribeVersion(saved->manifest, DescribeCurrentVersion(saved->manifest));
  return report;
}

}  // namespace coldpage
