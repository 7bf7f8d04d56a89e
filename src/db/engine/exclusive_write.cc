#include "db/engine/exclusive_write.h"

#include "db/engine/settings.h"
#include "db/manifest/manifest_times.h"
#include "db/manifest/push_positions.h"
#include "util/cancellation.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr int kMaxAttemptCount = 5;
constexpr Duration kLongOperationDuration = std::chrono::minutes(10);

// A flush must always find room for its grace period, since commits depend on it.
Status CheckGracePeriodCount(const EngineContext& engine, Manifest manifest) {
  ExpireRetainedVersions(manifest, engine.options.retention,
                         ReadClocks(engine.scheduler).GetEarliest());
  if (manifest.grace_periods_size() < kMaxGracePeriodCount / 2) return {};
  return MakeError(StatusCode::kLimitExceeded,
                   "database {:?} was restored or replaced too often within the reader grace "
                   "period; try again later",
                   manifest.database_name());
}

void AppendRestoreRecord(RestoreRecord record, Manifest& next) {
  record.set_lineage_id(next.lineage_id());
  record.set_commit_number(next.content().commit_number());
  if (next.restores_size() >= kMaxRestoreRecordCount) next.mutable_restores()->DeleteSubrange(0, 1);
  *next.add_restores() = std::move(record);
}

// A replacement must also succeed for a damaged database, which keeps the records that it has.
PushRecords ReadReplacedPushRecords(DatabaseHandle& database, const Manifest& base) {
  if (base.state() != Manifest::LIVE) return base.push_records();
  const FetchContext context{.priority = Priority::kLarge, .reason = "push records"};
  const auto snapshot = database.GetReader().GetLoader().LoadSnapshot(base.content(), context);
  if (!snapshot.ok()) return base.push_records();
  Result<PushRecords> records = CollectPushRecords(base, *CreatePageSource(*snapshot, context));
  if (!records.ok()) return base.push_records();
  return *std::move(records);
}

void WaitForNextSecond(EngineContext& engine, uint64_t time, Duration max_delay) {
  using std::chrono::seconds;
  const Duration delay = std::chrono::floor<seconds>(ToWallTime(time)) + seconds(1) -
                         engine.scheduler.GetClock().GetTime();
  if (delay > Duration::zero()) engine.runtime.SleepFor(std::min(delay, max_delay));
}

}  // namespace

void WaitForSecondAfterDeletion(EngineContext& engine, const Manifest& manifest) {
  WaitForNextSecond(engine, manifest.deletion_time(),
                    kMaxIssuerClockLead + std::chrono::seconds(1));
}

Status CheckRequestIsCurrent(EngineContext& engine) {
  if (!engine.IsNode()) return {};
  const uint64_t incarnation = engine.lease->GetIncarnation();
  bool is_revoked = false;
  if (incarnation != 0 && !engine.lease->IsValid(incarnation) && !engine.shutdown.IsSet() &&
      !engine.is_isolated) {
    ASSIGN_OR_RETURN(const ObservedLease lease,
                     ReadLease(engine.scheduler, engine.options.lease->node_id));
    is_revoked = !lease.IsHeldBy(incarnation);
  }
  const CancellationCheck* const is_cancelled = CancellationScope::GetCurrentCheck();
  if (!is_revoked && (is_cancelled == nullptr || !(*is_cancelled)())) return {};
  return {StatusCode::kUnavailable,
          "the client disconnected, or this node lost its lease during the request"};
}

Status RunExclusiveWrite(DatabaseHandle& database, bool starts_new_epoch,
                         const ManifestCheck& check_manifest,
                         const std::function<Status(WriteAccess&)>& write,
                         LiveOwnerAction live_owner_action) {
  database.GetEngine().probe.Start();
  if (starts_new_epoch) database.OpenForChanges();
  RETURN_IF_ERROR(database.GetReader().GetTracker().Refresh());
  return RunValidatedExclusiveWrite(database, starts_new_epoch, check_manifest, write,
                                    live_owner_action);
}

Status RunValidatedExclusiveWrite(DatabaseHandle& database, bool starts_new_epoch,
                                  const ManifestCheck& check_manifest,
                                  const std::function<Status(WriteAccess&)>& write,
                                  LiveOwnerAction live_owner_action) {
  if (starts_new_epoch) database.OpenForChanges();
  std::optional<uint64_t> first_lineage_id;
  for (int attempt_count = 1;; ++attempt_count) {
    const bool is_request =
        live_owner_action == LiveOwnerAction::kRequestRelease && database.GetEngine().IsNode();
    if (is_request && attempt_count > 1)
      RETURN_IF_ERROR(CheckRequestIsCurrent(database.GetEngine()));
    // Background work, or the owner's compaction or label, must not fail a transaction as busy.
    const bool is_background = live_owner_action != LiveOwnerAction::kRequestRelease ||
                               (!starts_new_epoch && database.GetMaintenance().GetOwnedQueue());
    ASSIGN_OR_RETURN(WriteAccess access, database.GetOwnership().AcquireWriteAccess(
                                             {.is_background = is_background,
                                              .is_exclusive = true,
                                              .starts_new_epoch = starts_new_epoch,
                                              .live_owner_action = live_owner_action,
                                              .check_manifest = check_manifest}));
    if (is_request) {
      RETURN_IF_ERROR(CheckRequestIsCurrent(database.GetEngine()));
      // A partition can hide a disconnect from a node that nobody had to revoke.
      const uint64_t lineage_id = GetUniqueLineageId(access.queue->GetBase()->manifest);
      if (starts_new_epoch &&
          std::exchange(first_lineage_id, lineage_id).value_or(lineage_id) != lineage_id) {
        return MakeError(StatusCode::kUnavailable, "database {:?} was replaced during the request",
                         database.GetName());
      }
    }
    Status status = write(access);
    if (status.code() != StatusCode::kFenced || attempt_count == kMaxAttemptCount) return status;
  }
}

Status PublishTakeover(DatabaseHandle& database, CommitQueue& queue) {
  const uint64_t end_time =
      database.GetEngine().GetUnixMilliseconds() + ToWholeMilliseconds(kLongOperationDuration);
  const bool is_unleased = !database.GetEngine().lease;
  return queue
      .Publish({.edit =
                    [=](Manifest& next) {
                      if (next.state() != Manifest::LIVE) next.set_state(Manifest::CREATING);
                      if (is_unleased) next.set_read_takeover_time(end_time);
                    }})
      .status();
}

std::shared_ptr<UploadBatch> StartLongUploads(DatabaseHandle& database, CommitQueue& queue,
                                              const FetchContext& context) {
  EngineContext& engine = database.GetEngine();
  if (engine.lease) return queue.StartUploads(context);
  const auto publish_time = std::make_shared<std::atomic<TimePoint>>(engine.runtime.GetTime());
  return queue.StartUploads(context, [&database, &queue, &engine, publish_time] {
    const TimePoint now = engine.runtime.GetTime();
    TimePoint previous_time = *publish_time;
    if (now >= previous_time + engine.options.limits.takeover_renewal_interval &&
        publish_time->compare_exchange_strong(previous_time, now)) {
      std::ignore = PublishTakeover(database, queue);  // A failure also fails the last write.
    }
  });
}

Result<ManifestPointer> PublishReplacement(DatabaseHandle& database, CommitQueue& queue,
                                           ChangeKind kind, Content content,
                                           std::shared_ptr<UploadBatch> uploads,
                                           const std::optional<ImportSource>& import_source,
                                           std::optional<uint64_t> max_bytes,
                                           std::optional<RestoreRecord> restore) {
  EngineContext& engine = database.GetEngine();
  // A renewal would write a version between the archived `base` and its replacement.
  if (uploads) uploads->ClearUploadCallback();
  const ManifestPointer base = queue.GetBase();
  std::optional<ArchiveUploads> archived;
  uint64_t deletion_time = 0;
  if (base->manifest.state() == Manifest::LIVE) {
    RETURN_IF_ERROR(CheckGracePeriodCount(engine, base->manifest));
    RETURN_IF_ERROR(database.GetMaintenance().RequireCleanupMarker());
    ASSIGN_OR_RETURN(archived, uploads->UploadArchiveNodes(base->manifest));
  } else if (base->manifest.deletion_time() != 0) {
    // This also revokes the earlier tokens of an issuer whose clock is ahead.
    deletion_time = base->manifest.deletion_time() + kMaxIssuerClockLead.count();
    WaitForNextSecond(engine, deletion_time, kMaxIssuerClockLead + std::chrono::seconds(1));
  }
  return queue.Publish(
      {.state_id = engine.runtime.GenerateRandom(),
       .edit =
           [&engine, base, archived, deletion_time, import_source, max_bytes, restore,
            push_records = ReadReplacedPushRecords(database, base->manifest),
            content = std::move(content)](Manifest& next) {
             next.set_state(Manifest::LIVE);
             next.set_lineage_id(next.epoch());
             next.set_deletion_time(
                 std::max(next.deletion_time(), std::min(deletion_time, next.write_time())));
             *next.mutable_content() = content;
             *next.mutable_push_records() = push_records;
             if (max_bytes) next.mutable_settings()->set_max_bytes(*max_bytes);
             next.clear_import_source();
             if (import_source) {
               *next.mutable_import_source() = *import_source;
               next.mutable_import_source()->set_lineage_id(next.lineage_id());
             }
             if (restore) AppendRestoreRecord(*restore, next);
             if (!archived) return;
             RetainReplacedContent(base->manifest, *archived, engine.options, next);
           },
       .uploads = std::move(uploads),
       .is_final = true,
       .kind = kind});
}

Status RunCompaction(DatabaseHandle& database, LiveOwnerAction live_owner_action,
                     const ManifestCheck& check_manifest, bool erases_garbage) {
  const auto compact = [&](WriteAccess& access) -> Status {
    if (!access.queue->IsOwner()) RETURN_IF_ERROR(PublishTakeover(database, *access.queue));
    access.writer_lock.Release();
    return database.GetMaintenance().Compact(access.queue, erases_garbage);
  };
  return RunExclusiveWrite(database, false, check_manifest, compact, live_owner_action);
}

void CompactReplayedLog(DatabaseHandle& database) {
  const ManifestPointer latest = database.GetReader().GetTracker().GetLatest();
  const PackLimits& limits = database.GetEngine().options.pack_limits;
  if (GetDueRewrite(latest->manifest.content(), limits) == RewriteKind::kNone) return;
  const Status status =
      RunCompaction(database, LiveOwnerAction::kRequestRelease, [](const Manifest& manifest) {
        return manifest.owner().id() == 0
                   ? CheckIsLive(manifest)
                   : Status(StatusCode::kCancelled, "the new owner finds the same work due");
      });
  if (status.ok() || status.code() == StatusCode::kCancelled) return;
  GetLogger().warn(
      "cannot compact database {}, so its cold queries are slower until its next write: {}",
      database.GetName(), status.ToString());
}

Result<ManifestPointer> ReadLiveManifest(Engine& engine, const std::string& database_name) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  ASSIGN_OR_RETURN(ManifestPointer stored,
                   ReadManifest(engine.GetScheduler(), database_name, Priority::kInteractive));
  RETURN_IF_ERROR(CheckIsLive(stored->manifest));
  return stored;
}

Status CheckIsNotLive(const Manifest& manifest) {
  if (manifest.state() != Manifest::LIVE) return {};
  return MakeError(StatusCode::kAlreadyExists, "database {:?} already exists",
                   manifest.database_name());
}

Status CheckHasNoLabels(const Manifest& manifest) {
  for (const RetainedVersion& retained : manifest.retained()) {
    if (retained.label().empty()) continue;
    return MakeError(StatusCode::kAlreadyExists,
                     "database {:?} has the label {:?}; remove its labels, or force the delete "
                     "(--force, or force=true)",
                     manifest.database_name(), retained.label());
  }
  return {};
}

void ConvertToTombstone(Manifest& manifest) {
  manifest.set_state(Manifest::DELETED);
  manifest.clear_content();
  manifest.clear_import_source();
  manifest.clear_settings();
  manifest.clear_restores();
  manifest.clear_retained();
  manifest.clear_grace_periods();
  DropArchivePrefix(manifest, manifest.version());
}

void ConvertToRequestedTombstone(Manifest& manifest) {
  ConvertToTombstone(manifest);
  if (manifest.lineage_id() == 0) manifest.set_lineage_id(manifest.epoch());
}

void AnnounceDeletion(DatabaseHandle& database) {
  const std::string& name = database.GetName();
  if (const Status status = database.GetEngine().deletion_log.AppendName(name); !status.ok()) {
    GetLogger().warn("nodes can keep deleted database {} in their caches until its cleanup: {}",
                     name, status.ToString());
  }
  RecordSizeClass(database, {}, true);
}

void RecordSizeClass(DatabaseHandle& database, const SizeClass& size_class, bool should_store) {
  EngineContext& engine = database.GetEngine();
  engine.fleet_state->RecordSizeClass(database.GetName(), size_class);
  engine.change_log.RecordChange(database.GetName());
  if (should_store) LogHintError(database, engine.StoreFleetChanges());
}

void LogHintError(const DatabaseHandle& database, const Status& status) {
  if (status.ok()) return;
  GetLogger().warn("cannot store a hint of database {}, so its next cold query is slower: {}",
                   database.GetName(), status.ToString());
}

}  // namespace coldpage
