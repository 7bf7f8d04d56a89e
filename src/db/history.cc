// Versions, labels and restore. A restore starts a new epoch, so it discards the transactions and
// background work of earlier ones. It copies the pages of a version, never its retained list.

#include <algorithm>

#include "db/exclusive_write.h"
#include "db/lifecycle.h"
#include "db/references.h"
#include "db/version_selector.h"
#include "pack/restore.h"

namespace coldpage {
namespace {

VersionInfo DescribeVersion(const Manifest& manifest, const RetainedVersion& retained) {
  return {.version = retained.version(),
          .time = WallTime(std::chrono::milliseconds(retained.time())),
          .label = retained.label(),
          .database_bytes = uint64_t{retained.page_size()} * retained.page_count(),
          .is_current = retained.version() == manifest.state_version()};
}

Status CheckLabelIsFree(const Manifest& manifest, const std::string& label) {
  RETURN_IF_ERROR(CheckIsLive(manifest));
  if (FindVersion(manifest, label).ok()) {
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

}  // namespace

Result<std::vector<VersionInfo>> ListVersions(Engine& engine, const std::string& database_name) {
  ASSIGN_OR_RETURN(const auto database, OpenHandle(engine, database_name));
  ASSIGN_OR_RETURN(const ManifestPointer stored, database->GetReader().GetTracker().Refresh());
  const Manifest& manifest = stored->manifest;
  RETURN_IF_ERROR(CheckIsLive(manifest));
  std::vector<VersionInfo> versions;
  // The labels of a version precede its restore point, which they make redundant.
  const auto add_version = [&](const RetainedVersion& retained) {
    if (!retained.label().empty() || versions.empty() ||
        versions.back().version != retained.version()) {
      versions.push_back(DescribeVersion(manifest, retained));
    }
  };
  for (const RetainedVersion& retained : manifest.retained()) add_version(retained);
  add_version(DescribeCurrentVersion(manifest));
  return versions;
}

Result<VersionInfo> CreateSnapshotLabel(Engine& engine, const std::string& database_name,
                                        const std::string& label) {
  RETURN_IF_ERROR(ValidateLabel(label));
  ASSIGN_OR_RETURN(const auto database, OpenHandle(engine, database_name));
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
                             *next.add_retained() = DescribeCurrentVersion(next);
                             next.mutable_retained()->rbegin()->set_label(label);
                           }})
            .status();
      }));
  return info;
}

Status DeleteSnapshotLabel(Engine& engine, const std::string& database_name,
                           const std::string& label) {
  RETURN_IF_ERROR(ValidateLabel(label));
  ASSIGN_OR_RETURN(const auto database, OpenHandle(engine, database_name));
  const auto remove_label = [label](Manifest& next) {
    auto& entries = *next.mutable_retained();
    entries.erase(std::remove_if(entries.begin(), entries.end(),
                                 [&](const auto& entry) { return entry.label() == label; }),
                  entries.end());
  };
  return RunExclusiveWrite(
      *database, false,
      [&](const Manifest& manifest) { return FindVersion(manifest, label).status(); },
      [&](WriteAccess& access) {
        database->GetMaintenance().ScheduleCleanup();
        return access.queue->Publish({.edit = remove_label}).status();
      });
}

Result<VersionInfo> RestoreDatabase(Engine& engine, const std::string& database_name,
                                    const std::string& version_selector) {
  ASSIGN_OR_RETURN(const auto database, OpenHandle(engine, database_name));
  VersionReader& reader = database->GetReader();
  const FetchContext context{.priority = Priority::kLarge, .reason = "restore"};
  ManifestPointer saved;
  const auto restore = [&](WriteAccess& access) -> Status {
    const ManifestPointer base = access.queue->GetBase();
    ASSIGN_OR_RETURN(const RetainedVersion retained, FindVersion(base->manifest, version_selector));
    ASSIGN_OR_RETURN(Content content,
                     ReadRetainedContent(engine.GetScheduler(), base->manifest, retained, context));
    ASSIGN_OR_RETURN(const auto restored, reader.GetLoader().LoadSnapshot(content, context));
    // Restore is the way out of a damaged current version. The new lineage id still makes
    // connections discard their caches.
    const Result<std::shared_ptr<Snapshot>> current = reader.LoadSnapshot(base, context);
    if (current.status().code() != StatusCode::kCorrupt) RETURN_IF_ERROR(current);
    ASSIGN_OR_RETURN(content,
                     CreateRestoredContent(*restored, current.ok() ? **current : *restored));
    ASSIGN_OR_RETURN(saved, PublishReplacement(*database, *access.queue, std::move(content),
                                               access.queue->StartUploads(context)));
    return {};
  };
  RETURN_IF_ERROR(RunExclusiveWrite(
      *database, true,
      [&](const Manifest& manifest) { return FindVersion(manifest, version_selector).status(); },
      restore));
  const auto snapshot = reader.GetLoader().LoadSnapshot(saved->manifest.content(), context);
  LogHintError(*database,
               snapshot.ok() ? reader.GetLoader().StoreBootHint(**snapshot) : snapshot.status());
  if (snapshot.ok()) RecordSizeClass(*database, GetSizeClass(**snapshot), true);
  return DescribeVersion(saved->manifest, DescribeCurrentVersion(saved->manifest));
}

}  // namespace coldpage
