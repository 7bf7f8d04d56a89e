// Delete and undelete. Both are takeovers.
//
// Invariants:
//  1. A deleted database keeps a tombstone with its version, epoch and history, which a later
//     database of that name continues.
//  2. `deleted_databases` names a complete copy of its last manifest. The entry
//     references everything that the copy does, so cleanup's rule needs no exception (P4).
//  3. No version selector reads that list, so a later database of the name cannot reach the copy.
//  4. An undelete publishes a new version. Numbers and times since the delete select nothing.

#include "db/lifecycle/deletion.h"

#include "db/engine/exclusive_write.h"
#include "db/engine/settings.h"
#include "db/manifest/manifest_times.h"
#include "db/manifest/page_checksums.h"
#include "db/manifest/version_selector.h"
#include "util/log.h"

namespace coldpage {
namespace {

FetchContext GetDeletionContext() { return {.priority = Priority::kLarge, .reason = "deletion"}; }

DeletionInfo DescribeDeletion(const DeletedDatabase& entry) {
  return {entry.version(), ToWallTime(entry.time()), entry.database_bytes()};
}

// Adds the database `source`, which the write of `next` deletes, to its list.
void RetainDeletedDatabase(const Manifest& source, const ObjectName& copy, Manifest& next) {
  DeletedDatabase& entry = *next.add_deleted_databases();
  *entry.mutable_manifest_copy() = copy;
  entry.set_version(next.version());
  entry.set_time(next.state_time());
  entry.set_database_bytes(uint64_t{source.content().page_size()} * source.content().page_count());
}

// Returns why a delete of `manifest` could not be undone, or an empty string.
std::string ExplainIrreversibility(const EngineContext& engine, Manifest manifest) {
  if (manifest.state() != Manifest::LIVE) return "";
  engine.store_format.ExtendRestoreWindow(manifest);
  if (GetRestoreWindow(manifest, engine.options.retention) == 0) return "the restore window is 0";
  ExpireRetainedVersions(manifest, engine.options.retention,
                         ReadClocks(engine.scheduler).GetEarliest());
  if (manifest.deleted_databases_size() < kMaxDeletedDatabaseCount) return "";
  return fmt::format("{} deleted databases of this name are retained", kMaxDeletedDatabaseCount);
}

Status CheckIsReversible(const std::string& database_name,
                         const std::string& irreversibility_reason) {
  if (irreversibility_reason.empty()) return {};
  return MakeError(StatusCode::kAlreadyExists,
                   "a delete of database {:?} could not be undone, because {}; force it (--force, "
                   "or force=true), or purge the database",
                   database_name, irreversibility_reason);
}

Result<DeletedDatabase> FindDeletion(const Manifest& manifest, const UndeleteOptions& options) {
  const auto& entries = manifest.deleted_databases();
  const auto entry = std::find_if(entries.rbegin(), entries.rend(), [&](const auto& candidate) {
    return options.version == 0 || candidate.version() == options.version;
  });
  if (entry == entries.rend()) {
    return MakeError(StatusCode::kNotFound,
                     "database {:?} has no delete{} to undo: there was none, or it was undone, "
                     "purged, irreversible or is past the restore window",
                     manifest.database_name(),
                     options.version == 0 ? "" : fmt::format(" at version {}", options.version));
  }
  if (manifest.state() == Manifest::DELETED || options.is_forced) return *entry;
  return MakeError(StatusCode::kAlreadyExists,
                   "another database {:?} exists or is being created; a forced undelete deletes "
                   "it, which can be undone too",
                   manifest.database_name());
}

// Gives the tombstone `next` the pages, history and settings of `copy`, which `entry` names.
void ReinstateDatabase(const DeletedDatabase& entry, Manifest copy, Manifest& next) {
  EraseIf(*next.mutable_deleted_databases(),
          [&](const auto& other) { return other.version() == entry.version(); });
  next.set_state(Manifest::LIVE);
  next.set_lineage_id(next.epoch());
  if (HasValidImportSource(copy)) {
    ImportSource& source = *next.mutable_import_source() = copy.import_source();
    source.set_lineage_id(next.lineage_id());
    if (IsUnchangedSinceImport(copy)) source.set_commit_number(source.commit_number() + 1);
  }
  *copy.add_retained() = DescribeCurrentVersion(copy);
  EndCurrentVersions(copy, entry.version() - 1, entry.time());
  // Each version in the log has its own commit number.
  Content& content = *copy.mutable_content();
  content.set_commit_number(content.commit_number() + 1);
  CommitRecord& empty_commit = *content.add_log();
  empty_commit.set_commit_number(content.commit_number());
  empty_commit.set_page_size(content.page_size());
  empty_commit.set_page_count(content.page_count());

  next.mutable_content()->Swap(&content);
  next.mutable_retained()->Swap(copy.mutable_retained());
  next.mutable_grace_periods()->Swap(copy.mutable_grace_periods());
  next.mutable_archive()->Swap(copy.mutable_archive());
  next.mutable_restores()->Swap(copy.mutable_restores());
  next.set_archive_start_version(copy.archive_start_version());
  next.set_allocated_settings(copy.release_settings());
  next.set_allocated_replay_chain(copy.release_replay_chain());
}

// Cleanup deletes the hints of a deleted database, and a later one of the name overwrites them.
Status RebuildHints(Engine& engine, DatabaseHandle& database, const Content& content) {
  ASSIGN_OR_RETURN(const auto snapshot,
                   database.GetReader().GetLoader().LoadSnapshot(content, GetDeletionContext()));
  // A compaction stores only the parts that it changes.
  RETURN_IF_ERROR(database.GetReader().GetLoader().StoreBootPartHints(*snapshot));
  RecordSizeClass(database, GetSizeClass(*snapshot), /*should_store=*/true);
  return CompactDatabase(engine, database.GetName());
}

}  // namespace

Status DeleteDatabase(Engine& engine, const std::string& database_name,
                      const DeleteOptions& options) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  EngineContext& context = database->GetEngine();
  RETURN_IF_ERROR(context.probe.WaitForResult());  // It reads the nodes' restore window.
  const auto check_manifest = [&](const Manifest& manifest) -> Status {
    if (manifest.state() != Manifest::CREATING) RETURN_IF_ERROR(CheckIsLive(manifest));
    if (options.is_forced) return {};
    RETURN_IF_ERROR(CheckHasNoLabels(manifest));
    return CheckIsReversible(database_name, ExplainIrreversibility(context, manifest));
  };
  std::string irreversibility_reason;
  const auto publish_tombstone = [&](WriteAccess& access) -> Status {
    const ManifestPointer base = access.queue->GetBase();
    const bool is_live = base->manifest.state() == Manifest::LIVE;
    irreversibility_reason = ExplainIrreversibility(context, base->manifest);
    if (!options.is_forced)
      RETURN_IF_ERROR(CheckIsReversible(database_name, irreversibility_reason));
    const auto uploads = access.queue->StartUploads(GetDeletionContext());
    std::optional<ObjectName> copy;
    RETURN_IF_ERROR(RunInParallel(context.runtime, 2, 2, [&](size_t index) -> Status {
      if (index == 0) {
        RETURN_IF_ERROR(database->GetMaintenance().RequireCleanupMarker());
      } else if (is_live && irreversibility_reason.empty()) {
        ASSIGN_OR_RETURN(copy, uploads->UploadManifestCopy(base->manifest, /*keeps_labels=*/true));
      }
      return {};
    }));
    const auto edit = [base, copy](Manifest& next) {
      ConvertToRequestedTombstone(next);
      if (copy) RetainDeletedDatabase(base->manifest, *copy, next);
    };
    return access.queue
        ->Publish({.state_id = context.runtime.GenerateRandom(),
                   .edit = edit,
                   .uploads = uploads,
                   .is_final = true})
        .status();
  };
  RETURN_IF_ERROR(RunExclusiveWrite(*database, true, check_manifest, publish_tombstone));
  AnnounceDeletion(*database);
  if (irreversibility_reason.empty()) return {};
  const std::string warning = "the delete cannot be undone, because " + irreversibility_reason;
  if (options.report_warning) {
    options.report_warning(warning);
  } else {
    GetLogger().warn("database {}: {}", database_name, warning);
  }
  return {};
}

Result<std::vector<DeletionInfo>> ListDeletions(Engine& engine, const std::string& database_name) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  ASSIGN_OR_RETURN(const ManifestPointer stored, database->GetReader().GetTracker().Refresh());
  std::vector<DeletionInfo> deletions;
  std::ranges::transform(stored->manifest.deleted_databases(), std::back_inserter(deletions),
                         DescribeDeletion);
  return deletions;
}

Result<UndeleteReport> UndeleteDatabase(Engine& engine, const std::string& database_name,
                                        const UndeleteOptions& options) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  UndeleteReport report;
  ManifestPointer saved;
  std::optional<ObjectName> replaced_copy;
  const auto publish = [&](WriteAccess& access) -> Status {
    const ManifestPointer base = access.queue->GetBase();
    ASSIGN_OR_RETURN(const DeletedDatabase entry, FindDeletion(base->manifest, options));
    ASSIGN_OR_RETURN(const Manifest copy,
                     ReadManifestCopy(engine.GetScheduler(), database_name, entry.manifest_copy(),
                                      GetDeletionContext()));
    const auto uploads = access.queue->StartUploads(GetDeletionContext());
    replaced_copy.reset();
    if (base->manifest.state() == Manifest::LIVE) {
      RETURN_IF_ERROR(database->GetMaintenance().RequireCleanupMarker());
      ASSIGN_OR_RETURN(replaced_copy,
                       uploads->UploadManifestCopy(base->manifest, /*keeps_labels=*/true));
    }
    // A token names no lineage, so those of the two databases cannot be told apart.
    const bool revokes_tokens = base->manifest.lineage_id() != copy.lineage_id();
    const auto edit = [=](Manifest& next) {
      ConvertToTombstone(next);
      ReinstateDatabase(entry, copy, next);
      if (replaced_copy) RetainDeletedDatabase(base->manifest, *replaced_copy, next);
      // This includes the other database's tokens from an issuer whose clock is ahead.
      const uint64_t revocation_time =
          (replaced_copy ? next.state_time() : std::min(next.deletion_time(), next.state_time())) +
          kMaxIssuerClockLead.count();
      next.set_deletion_time(revokes_tokens ? std::max(next.deletion_time(), revocation_time)
                                            : copy.deletion_time());
    };
    ASSIGN_OR_RETURN(saved, access.queue->Publish({.state_id = engine.GetRuntime().GenerateRandom(),
                                                   .edit = edit,
                                                   .uploads = uploads,
                                                   .is_final = true,
                                                   .kind = ChangeKind::kUndelete}));
    report = {DescribeDeletion(entry), saved->manifest.state_version(), revokes_tokens};
    return {};
  };
  RETURN_IF_ERROR(RunExclusiveWrite(
      *database, true,
      [&](const Manifest& manifest) { return FindDeletion(manifest, options).status(); }, publish));
  if (replaced_copy) AnnounceDeletion(*database);
  LogHintError(*database, RebuildHints(engine, *database, saved->manifest.content()));
  WaitForSecondAfterDeletion(database->GetEngine(), saved->manifest);
  return report;
}

}  // namespace coldpage
