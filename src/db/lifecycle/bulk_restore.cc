#include "db/lifecycle/bulk_restore.h"

#include <charconv>

#include "db/commit/expired_versions.h"
#include "db/engine/exclusive_write.h"
#include "db/lifecycle/catalog.h"
#include "db/manifest/manifest_ancestry.h"
#include "db/manifest/manifest_times.h"
#include "db/manifest/page_checksums.h"
#include "db/manifest/version_history.h"
#include "db/manifest/version_selector.h"

namespace coldpage {
namespace {

constexpr int kRunIdRandomBitCount = 20;
// Another process, with another clock, can date the restores of a run.
constexpr std::chrono::minutes kMaxRunClockDifference(10);
constexpr size_t kRestoreSelectionConcurrency = 256;

ArchiveReader CreateRestoreArchiveReader(Engine& engine) {
  return {engine.GetScheduler(), {.priority = Priority::kLarge, .reason = "history"}};
}

Result<bool> IsFirstVersionAfter(ArchiveReader& archive, const Manifest& manifest,
                                 const std::string& selector) {
  const std::optional<int64_t> time = ParseTime(selector);
  bool is_after = false;
  RETURN_IF_ERROR(VisitVersions(archive, manifest, "", 1, [&](const RetainedVersion& first) {
    is_after = time && first.version() <= GetCreationVersion(manifest) &&
               static_cast<int64_t>(first.time()) > *time;
    return Status();
  }));
  return is_after;
}

bool HasPagesOfVersion(const Manifest& manifest, uint64_t version) {
  if (version == manifest.state_version()) return true;
  if (manifest.restores().empty()) return false;
  const RestoreRecord& last = *manifest.restores().rbegin();
  return last.source_version() == version && last.lineage_id() == manifest.lineage_id() &&
         last.commit_number() == manifest.content().commit_number();
}

// As FindRestoreRecord, but returns an error if later runs can have displaced the record.
Result<const RestoreRecord*> LookUpRestoreRecord(const Manifest& manifest, uint64_t run_id) {
  const RestoreRecord* const record = FindRestoreRecord(manifest, run_id);
  if (record != nullptr || manifest.restores_size() < kMaxRestoreRecordCount ||
      manifest.restores(0).run_id() < run_id) {
    return record;
  }
  return MakeError(StatusCode::kNotFound,
                   "database {0:?} remembers {1} later runs, and no longer whether run {2} of {3} "
                   "has restored it; find the version with `coldpage versions {0}`",
                   manifest.database_name(), kMaxRestoreRecordCount, FormatRunId(run_id),
                   FormatWallTime(GetRunStartTime(run_id)));
}

Result<uint64_t> ReadLineageId(ArchiveReader& archive, const Manifest& manifest,
                               const FoundVersion& found) {
  if (!found.leaf && !found.retained.has_manifest_copy()) return manifest.lineage_id();
  ASSIGN_OR_RETURN(const auto copy,
                   found.leaf ? archive.ReadNode(manifest, *found.leaf)
                              : archive.ReadCopy(manifest, found.retained.manifest_copy()));
  return copy->lineage_id();
}

// Returns whether the history from `start_time` on lacks a version number, as that of a delete.
Result<bool> HasVersionGap(ArchiveReader& archive, const Manifest& manifest,
                           const std::string& start_time) {
  bool has_gap = false;
  uint64_t last_version = 0;
  RETURN_IF_ERROR(
      VisitVersions(archive, manifest, start_time, UINT64_MAX, [&](const RetainedVersion& next) {
        has_gap |= last_version != 0 && next.version() > last_version + 1;
        last_version = next.last_version();
        return Status();
      }));
  return has_gap;
}

// Returns an upper bound of the version that set `lineage_id`. That write ends its epoch, so the
// bound is exact while the manifest records the next one.
uint64_t GetMaxLineageStartVersion(const Manifest& manifest) {
  const auto later_epoch_count = static_cast<int>(
      std::min<uint64_t>(manifest.epoch() - manifest.lineage_id(), manifest.epoch_starts_size()));
  if (later_epoch_count == 0) return manifest.state_version();
  const EpochStart& start = manifest.epoch_starts().rbegin()[later_epoch_count - 1];
  return start.version() - 1 - start.unchanged_version_count();
}

// Returns whether a restore, import or undelete has replaced the pages since the start of `run_id`.
// If the version of that time has expired, returns whether one can follow `source_version`.
Result<bool> IsReplacedSinceRunStart(Engine& engine, const Manifest& manifest,
                                     const RestoreTarget& target, uint64_t source_version,
                                     uint64_t run_id) {
  // The undone run preceded this one, even if its clock was ahead.
  if (const Result<uint64_t> undone_run_id = ParseRunId(target.undone_run_id); undone_run_id.ok()) {
    const RestoreRecord* const record = FindRestoreRecord(manifest, *undone_run_id);
    if (record != nullptr && record->lineage_id() == manifest.lineage_id()) return false;
  }
  ArchiveReader archive = CreateRestoreArchiveReader(engine);
  const std::string start_time = FormatWallTime(GetRunStartTime(run_id));
  const Result<FoundVersion> found = FindVersion(archive, manifest, start_time);
  if (found.status().code() == StatusCode::kNotFound) {
    return GetMaxLineageStartVersion(manifest) > source_version;
  }
  RETURN_IF_ERROR(found);
  ASSIGN_OR_RETURN(const uint64_t lineage_id, ReadLineageId(archive, manifest, *found));
  if (lineage_id != manifest.lineage_id()) return true;
  // An `import --update` and an undelete keep the log, so its versions get the new lineage_id.
  if (HasValidImportSource(manifest) &&
      manifest.import_source().commit_number() > found->retained.commit_number()) {
    return true;
  }
  return HasVersionGap(archive, manifest, start_time);
}

Result<std::optional<PlannedRestore>> PlanManifestRestore(Engine& engine,
                                                          const ManifestPointer& stored,
                                                          const RestoreTarget& target) {
  ASSIGN_OR_RETURN(const auto unexpired, OmitExpiredVersions(engine.GetContext(), stored));
  const Manifest& manifest = unexpired->manifest;
  std::string selector = target.time;
  if (selector.empty()) {
    ASSIGN_OR_RETURN(const uint64_t undone_run_id, ParseRunId(target.undone_run_id));
    ASSIGN_OR_RETURN(const RestoreRecord* const record,
                     LookUpRestoreRecord(manifest, undone_run_id));
    if (record == nullptr) return std::nullopt;
    selector = std::to_string(record->replaced_version());
  }
  // A time that is not settled selects the current version, so this needs no barrier.
  ArchiveReader archive = CreateRestoreArchiveReader(engine);
  const Result<FoundVersion> found = FindVersion(archive, manifest, selector);
  if (found.status().code() == StatusCode::kNotFound) {
    ASSIGN_OR_RETURN(const bool is_new, IsFirstVersionAfter(archive, manifest, selector));
    if (is_new) return std::nullopt;
  }
  RETURN_IF_ERROR(found);
  if (HasPagesOfVersion(manifest, found->retained.version())) return std::nullopt;
  return PlannedRestore{
      .source = {.version = found->retained.version(), .time = ToWallTime(found->retained.time())}};
}

}  // namespace

uint64_t GenerateRunId(Engine& engine) {
  return engine.GetContext().GetUnixMilliseconds() << kRunIdRandomBitCount |
         engine.GetRuntime().GenerateRandom() >> (64 - kRunIdRandomBitCount);
}

WallTime GetRunStartTime(uint64_t run_id) { return ToWallTime(run_id >> kRunIdRandomBitCount); }

std::string FormatRunId(uint64_t run_id) { return fmt::format("{:016x}", run_id); }

Result<uint64_t> ParseRunId(std::string_view text) {
  uint64_t run_id = 0;
  std::from_chars(text.begin(), text.end(), run_id, 16);
  // A larger id has a time that WallTime cannot hold.
  if (run_id != 0 && run_id <= INT64_MAX && FormatRunId(run_id) == text) return run_id;
  return MakeError(StatusCode::kInvalidArgument, "{:?} is not an id of 16 hexadecimal digits",
                   text.substr(0, 40));
}

const RestoreRecord* FindRestoreRecord(const Manifest& manifest, uint64_t run_id) {
  const auto record = std::ranges::find(manifest.restores(), run_id, &RestoreRecord::run_id);
  return record == manifest.restores().end() ? nullptr : &*record;
}

Result<WallTime> ResolveRestoreTarget(Engine& engine, const RestoreTarget& target) {
  if (target.time.empty() == target.undone_run_id.empty()) {
    return Status(StatusCode::kInvalidArgument, "expected either a time or the id of a restore");
  }
  if (target.time.empty()) {
    ASSIGN_OR_RETURN(const uint64_t run_id, ParseRunId(target.undone_run_id));
    return GetRunStartTime(run_id) - kMaxRunClockDifference;
  }
  const int64_t time = ParseTime(target.time).value_or(0);
  if (time <= 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{:?} is not an RFC 3339 time, such as 2030-01-31T12:00:00Z",
                     target.time.substr(0, 40));
  }
  const uint64_t now = ReadClocks(engine.GetScheduler()).GetLatest();
  if (static_cast<uint64_t>(time) <= now) return ToWallTime(time);
  return MakeError(StatusCode::kNotFound, "{:?} is in the future; the time is {}", target.time,
                   FormatWallTime(ToWallTime(now)));
}

Result<RestoreSelection> SelectRestoredDatabases(
    Engine& engine, std::vector<std::string> candidates, const RestoreTarget& target,
    const UnreadableDatabaseHandler& handle_unreadable) {
  const Result<uint64_t> undone_run_id = ParseRunId(target.undone_run_id);
  std::atomic<bool> has_found_undone_run = false;
  const auto needs_restore = [&](const std::string& name) -> Result<bool> {
    ASSIGN_OR_RETURN(const ManifestPointer stored,
                     ReadManifest(engine.GetScheduler(), name, Priority::kLarge));
    const Manifest& manifest = stored->manifest;
    if (manifest.state() == Manifest::ABSENT) return MakeLostManifestError(name);
    if (manifest.state() != Manifest::LIVE) return false;
    if (undone_run_id.ok() && FindRestoreRecord(manifest, *undone_run_id) != nullptr) {
      has_found_undone_run = true;
    }
    const auto plan = PlanManifestRestore(engine, stored, target);
    // The target is not retained, which the restore reports. After any other error, the database
    // can already have the target's pages.
    if (plan.status().code() == StatusCode::kNotFound) return true;
    RETURN_IF_ERROR(plan);
    return plan->has_value();
  };
  const auto check_candidate = [&](size_t index) -> Status {
    std::string& name = candidates[index];
    const Result<bool> is_needed = needs_restore(name);
    // An undo changes only a database that records the undone run.
    if (is_needed.ok() ? *is_needed : undone_run_id.ok()) return {};
    Status status = is_needed.status();
    if (status.code() == StatusCode::kCorrupt) {
      status = handle_unreadable ? handle_unreadable(name, status)
                                 : status.AddContext("only a run without --on-nodes can omit it");
    }
    if (!status.ok()) {
      return status.AddContext("cannot tell whether database " + name + " has changed");
    }
    name.clear();
    return {};
  };
  RETURN_IF_ERROR(RunInParallel(engine.GetRuntime(), candidates.size(),
                                kRestoreSelectionConcurrency, check_candidate));
  std::erase(candidates, "");
  return RestoreSelection{std::move(candidates), has_found_undone_run};
}

Result<std::optional<PlannedRestore>> PlanRestore(Engine& engine, const std::string& database_name,
                                                  const RestoreTarget& target, uint64_t run_id) {
  ASSIGN_OR_RETURN(const ManifestPointer stored, ReadLiveManifest(engine, database_name));
  const Manifest& manifest = stored->manifest;
  ASSIGN_OR_RETURN(const RestoreRecord* const record, LookUpRestoreRecord(manifest, run_id));
  if (record != nullptr) {
    return PlannedRestore{.source = {.version = record->source_version()}, .is_applied = true};
  }
  ASSIGN_OR_RETURN(std::optional<PlannedRestore> plan, PlanManifestRestore(engine, stored, target));
  if (plan) {
    ASSIGN_OR_RETURN(plan->is_superseded, IsReplacedSinceRunStart(engine, manifest, target,
                                                                  plan->source.version, run_id));
  }
  return plan;
}

Result<uint64_t> ApplyRestore(Engine& engine, const std::string& database_name,
                              const PlannedRestore& plan, uint64_t run_id) {
  if (plan.is_applied || plan.is_superseded) return uint64_t{0};
  const Result<RestoreReport> report =
      RestoreDatabase(engine, database_name, std::to_string(plan.source.version), run_id);
  if (report.status().code() == StatusCode::kAlreadyExists) return uint64_t{0};
  RETURN_IF_ERROR(report);
  return report->published.version;
}

Result<uint64_t> CountLaterCommits(Engine& engine, const std::string& database_name,
                                   uint64_t version) {
  uint64_t commit_count = 0;
  RETURN_IF_ERROR(ListVersions(engine, database_name, {.start = std::to_string(version)},
                               [&](const VersionInfo& info) {
                                 // A version is listed once for each label.
                                 if (std::exchange(version, info.version) != info.version) {
                                   ++commit_count;
                                 }
                                 return Status();
                               }));
  return commit_count;
}

Result<bool> IsCreatedAfter(Engine& engine, const std::string& database_name,
                            const std::string& selector) {
  ASSIGN_OR_RETURN(const ManifestPointer stored, ReadLiveManifest(engine, database_name));
  ArchiveReader archive = CreateRestoreArchiveReader(engine);
  return IsFirstVersionAfter(archive, stored->manifest, selector);
}

}  // namespace coldpage
