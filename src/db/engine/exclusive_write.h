#pragma once

// The steps that the lifecycle operations share.

#include "db/engine/engine.h"

namespace coldpage {

inline constexpr int kMaxRestoreRecordCount = 8;

using ManifestCheck = std::function<Status(const Manifest&)>;

// Returns kUnavailable on a node whose lease is revoked, or whose request is cancelled. The client
// can have repeated that request elsewhere, and written since. Can block.
Status CheckRequestIsCurrent(EngineContext& engine);

// Reads the manifest, takes exclusive access, and calls `write`. Starts again if `write` returns
// kFenced, which means that it saved nothing.
Status RunExclusiveWrite(DatabaseHandle& database, bool starts_new_epoch,
                         const ManifestCheck& check_manifest,
                         const std::function<Status(WriteAccess&)>& write,
                         LiveOwnerAction live_owner_action = LiveOwnerAction::kRequestRelease);

// As RunExclusiveWrite, for a caller that has just read the manifest.
Status RunValidatedExclusiveWrite(
    DatabaseHandle& database, bool starts_new_epoch, const ManifestCheck& check_manifest,
    const std::function<Status(WriteAccess&)>& write,
    LiveOwnerAction live_owner_action = LiveOwnerAction::kRequestRelease);

// Publishes the takeover of `queue` before a long operation, so that reads do not make a node take
// the database back. A database that does not exist becomes CREATING.
Status PublishTakeover(DatabaseHandle& database, CommitQueue& queue);

// As CommitQueue::StartUploads, after PublishTakeover, which the uploads repeat before it expires.
// Requires the writer lock while they run.
std::shared_ptr<UploadBatch> StartLongUploads(DatabaseHandle& database, CommitQueue& queue,
                                              const FetchContext& context);

// Replaces all pages by `content`, retains the pages that it replaces, and writes `owner = none`.
// Requires exclusive access in a new epoch.
Result<ManifestPointer> PublishReplacement(DatabaseHandle& database, CommitQueue& queue,
                                           ChangeKind kind, Content content,
                                           std::shared_ptr<UploadBatch> uploads,
                                           const std::optional<ImportSource>& import_source = {},
                                           std::optional<uint64_t> max_bytes = {},
                                           std::optional<RestoreRecord> restore = {});

// Takes the database over if necessary, and compacts it. Commits continue meanwhile.
Status RunCompaction(DatabaseHandle& database, LiveOwnerAction live_owner_action,
                     const ManifestCheck& check_manifest = CheckIsLive,
                     bool erases_garbage = false);
// A restore or fork of an archived version publishes all logs of its replay chain, which every cold
// query would have to read. Compacts them, and logs a failure: the operation itself has succeeded.
void CompactReplayedLog(DatabaseHandle& database);

// Reads the manifest, and returns the error of CheckIsLive.
Result<ManifestPointer> ReadLiveManifest(Engine& engine, const std::string& database_name);
// Returns kAlreadyExists if the state is LIVE.
Status CheckIsNotLive(const Manifest& manifest);
// Returns kAlreadyExists if the database has a label.
Status CheckHasNoLabels(const Manifest& manifest);

// Makes `manifest` the tombstone of a deleted database.
void ConvertToTombstone(Manifest& manifest);
// Likewise, for a delete or purge. Only the cleanup of an unfinished import leaves no lineage_id.
void ConvertToRequestedTombstone(Manifest& manifest);
// Makes the nodes drop the database from their caches. Logs a failure.
void AnnounceDeletion(DatabaseHandle& database);
// A token states its issue time in whole seconds. One that is issued for a new database must not
// share its second with the deletion of the previous one, which would revoke it.
void WaitForSecondAfterDeletion(EngineContext& engine, const Manifest& manifest);

// Records the size class, and stores it if `should_store`. Logs a failure, since it is a hint.
void RecordSizeClass(DatabaseHandle& database, const SizeClass& size_class, bool should_store);
// Logs a failure to store a hint: the operation itself has succeeded.
void LogHintError(const DatabaseHandle& database, const Status& status);

}  // namespace coldpage
