// `import --update`: makes a database equal to a file, and uploads only the pages that differ.
// journal/cutover.md has the measurements.
//
// Invariants:
//  1. The manifest is read before the file, and the result is published only over a manifest with
//     the same `state_id`. So an update replaces no racing commit, and no later version of the
//     file.
//  2. The changed pages are one commit. It also starts a lineage, because a file's change counter
//     and schema cookie can repeat for other pages, and its text encoding can change.
//  3. The import record is read before the file, and replaced conditionally before the update
//     publishes or succeeds. An update of an unchanged file therefore knows whether an earlier one
//     can still publish. Only then does it write the manifest, which fences that update.
//     A file is skipped by its metadata, with no write, only if the record has no changes.
//  4. A short upload overlaps the owner's release, which keeps the epoch. Its objects are named for
//     the next epoch, and are published only by the takeover that starts that epoch.

#include "db/engine/settings.h"
#include "db/manifest/import_record.h"
#include "db/transfer/import_source.h"
#include "db/transfer/recovery.h"
#include "db/transfer/transfer.h"
#include "fleet/size_code.h"

namespace coldpage {
namespace {

constexpr int kMaxUpdateAttemptCount = 5;
// Each concurrent update can cause one conflict on the import record.
constexpr int kMaxRecordConflictCount = 100;

// Cleanup also gives an unfinished first import a tombstone, but that has no lineage.
bool IsDeletedAndNotReplaced(const Manifest& manifest) {
  return manifest.state() != Manifest::LIVE && manifest.lineage_id() != 0;
}

Status CheckIsUpdatable(const Manifest& manifest, const std::string& file_path) {
  if (IsDeletedAndNotReplaced(manifest)) {
    return MakeError(StatusCode::kAlreadyExists,
                     "database {:?} has been deleted through Coldpage; remove its file, or import "
                     "that file with --force",
                     manifest.database_name());
  }
  const uint64_t path_hash = manifest.import_source().required_path_hash();
  std::string_view cause;
  if (!HasValidImportSource(manifest)) {
    cause = "was created, forked or restored through Coldpage, or imported by an earlier release";
  } else if (!IsUnchangedSinceImport(manifest)) {
    cause = "has been written through Coldpage since its last import";
  } else if (path_hash != 0 && path_hash != HashFilePath(file_path)) {
    cause = "has been replaced by an import from another path";
  }
  if (cause.empty()) return {};
  return MakeError(
      StatusCode::kAlreadyExists,
      "database {:?} {}, so it can have rows that the file lacks; --force discards them",
      manifest.database_name(), cause);
}

// Updates leave flushes to the next owner, so that a small one takes a fixed number of rounds.
// This bounds the log and the segments that every cold query reads until then.
bool IsCompactionDueAfterUpdate(const Content& content, const PackLimits& limits) {
  uint64_t log_bytes = 0;
  for (const CommitRecord& record : content.log()) {
    log_bytes += record.ByteSizeLong() + record.segment().length();
  }
  return log_bytes > 4 * limits.compaction_overlay_bytes || IsLogFull(content, limits) ||
         GetDueRewrite(content, limits) == RewriteKind::kCompaction;
}

// One attempt. It fails with kStaleSnapshot or kFenced if the database's pages change meanwhile.
class DatabaseUpdate {
 public:
  DatabaseUpdate(Engine& engine, DatabaseHandle& database, const TransferOptions& options)
      : engine_(engine), database_(database), options_(options) {}

  // Returns whether the database changed.
  Result<bool> Run(const std::string& file_path) {
    // Most files of a batch are unchanged, and need only the manifest and the import record.
    if (options_.stores_size_class) RequestHints();
    RequestImportRecord(context_.scheduler, database_.GetName(), record_reply_);
    ASSIGN_OR_RETURN(const ManifestPointer lost, ReadDestinationManifest(database_, options_));
    if (lost) {
      RETURN_IF_ERROR(ImportDatabase(engine_, file_path, database_.GetName(), options_));
      return true;
    }
    base_ = database_.GetReader().GetTracker().GetLatest()->manifest;
    const bool is_new = base_.state() != Manifest::LIVE && !IsDeletedAndNotReplaced(base_);
    const Status updatable = CheckIsUpdatable(base_, file_path);
    if (!is_new && !options_.should_overwrite) RETURN_IF_ERROR(updatable);
    const ImportSource& source = base_.import_source();
    ImportSource chosen = HasValidImportSource(base_) ? source : ImportSource();
    has_new_choices_ = AddIndexChoices(options_, chosen);
    if (updatable.ok()) {
      ASSIGN_OR_RETURN(record_, DecodeImportRecord(record_reply_.WaitForValue(), base_.state_id()));
      if (CanSkipFile(options_.file_metadata_hash)) return false;
    }
    RETURN_IF_ERROR(ReadFileAndBase(file_path));
    *file_.source.mutable_full_text_choices() = chosen.full_text_choices();
    file_.source.set_keeps_indexes(chosen.keeps_indexes());
    file_.source.set_accepts_differences(chosen.accepts_differences());
    // `file_path` can have named another file when the caller computed `file_metadata_hash`.
    if (HashFileMetadata(file_path) != options_.file_metadata_hash)
      file_.source.clear_metadata_hash();
    if (file_.pages->GetPageCount() == 0) RETURN_IF_ERROR(CheckHasNoPages(base_));
    if (record_) {
      const bool has_changes =
          has_new_choices_ || source.page_checksum() != file_.source.page_checksum();
      RETURN_IF_ERROR(RecordComparison(*record_, has_changes));
      if (!has_changes) return false;
      // A later update can have skipped the file before the record was replaced.
      if (CanSkipFile(HashFileMetadata(file_path))) {
        return Status(StatusCode::kStaleSnapshot, "the path names the imported file again");
      }
    }
    if (!is_new) {
      if (!options_.should_overwrite) RETURN_IF_ERROR(CheckWritesAreNotBlocked(base_));
      file_.source.set_required_path_hash(options_.should_overwrite ? HashFilePath(file_path)
                                                                    : source.required_path_hash());
    }
    RETURN_IF_ERROR(FindChangedPages());
    if (!ShouldPackAllPages()) StartCommitRequests();
    RETURN_IF_ERROR(file_.PrepareIndexes(context_));
    RETURN_IF_ERROR(FindChangedPages());
    RETURN_IF_ERROR(ShouldPackAllPages()
                        ? ReplaceWithFile(database_, check_base_, std::move(file_), options_)
                        : CommitChangedPages());
    // A concurrent update can have created the record, and the next one does if it is missing.
    if (is_new) std::ignore = ReplaceImportRecord(context_.scheduler, database_.GetName(), {});
    return true;
  }

  bool HasRecordConflict() const { return has_record_conflict_; }

 private:
  class FileChanges final : public PageChanges {
   public:
    FileChanges(PageSource& pages, const std::vector<PageNumber>& changed_pages)
        : pages_(pages), changed_pages_(changed_pages) {}

    uint32_t GetPageSize() const override { return pages_.GetPageSize(); }
    uint32_t GetPageCount() const override { return pages_.GetPageCount(); }
    Result<Bytes> ReadPage(PageNumber page_number) override { return pages_.ReadPage(page_number); }
    std::vector<PageNumber> ListChangedPages() const override { return changed_pages_; }

   private:
    PageSource& pages_;
    const std::vector<PageNumber>& changed_pages_;
  };

  void RequestHints() {
    if (std::exchange(has_requested_hints_, true)) return;
    loader_.StartColdLoad({}, {}, [](const std::optional<Content>&) {});
    RequestPageChecksums(context_.scheduler, database_.GetName(), checksum_reply_);
  }

  bool CanSkipFile(uint64_t metadata_hash) const {
    return metadata_hash != 0 && record_ && !record_->has_changes && !has_new_choices_ &&
           (metadata_hash == record_->metadata_hash ||
            metadata_hash == base_.import_source().metadata_hash());
  }

  Status RecordComparison(ImportRecord record, bool has_changes) {
    RETURN_IF_ERROR(context_.probe.WaitForResult());
    if (record.has_changes && !has_changes) RETURN_IF_ERROR(FenceEarlierUpdates());
    record.has_changes = has_changes;
    record.metadata_hash = file_.source.metadata_hash();
    Status status = ReplaceImportRecord(context_.scheduler, database_.GetName(), record);
    has_record_conflict_ = status.code() == StatusCode::kStaleSnapshot;
    return status;
  }

  // Their `check_base_` fails for a new `metadata_hash`. A random one matches no file.
  Status FenceEarlierUpdates() {
    const auto edit = [hash = context_.runtime.GenerateRandom()](Manifest& next) {
      next.mutable_import_source()->set_metadata_hash(hash);
    };
    return RunValidatedExclusiveWrite(database_, true, check_base_, [&](WriteAccess& access) {
      return access.queue->Publish({.edit = edit, .is_final = true, .kind = ChangeKind::kImport})
          .status();
    });
  }

  Status ReadFileAndBase(const std::string& file_path) {
    const bool has_base_pages = base_.content().page_count() != 0;
    const size_t task_count = has_base_pages || record_ ? 3 : 1;
    if (has_base_pages) RequestHints();
    return RunInParallel(context_.runtime, task_count, task_count, [&](size_t index) -> Status {
      if (index == 0) {
        ASSIGN_OR_RETURN(
            file_, ImportFile::Open(context_, file_path, options_, /*can_block_writers=*/false));
      } else if (index == 1 && record_) {
        // The record can belong to a later state, and must then stay.
        ASSIGN_OR_RETURN(const ManifestPointer stored,
                         database_.GetReader().GetTracker().Refresh());
        return check_base_(stored->manifest);
      } else if (index == 2 && has_base_pages) {
        ASSIGN_OR_RETURN(base_snapshot_,
                         loader_.LoadSnapshot(base_.content(), GetTransferContext()));
        base_checksums_ = DecodePageChecksums(checksum_reply_.WaitForValue(), base_);
      }
      return {};
    });
  }

  bool HasComparablePages() const {
    return base_snapshot_ && base_snapshot_->GetPageSize() == file_.pages->GetPageSize();
  }

  Status FindChangedPages() {
    if (!HasComparablePages()) return {};
    if (base_checksums_.status().code() == StatusCode::kNotFound) {
      base_checksums_ = DownloadPageChecksums(context_, base_snapshot_);
    }
    RETURN_IF_ERROR(base_checksums_);
    changed_pages_ = {1};  // Its checksum omits parts of the header.
    for (size_t index = 1; index < file_.page_checksums.size(); ++index) {
      if (index >= base_checksums_->size() ||
          (*base_checksums_)[index] != file_.page_checksums[index]) {
        changed_pages_.push_back(index + 1);
      }
    }
    return {};
  }

  uint64_t GetChangedBytes() const { return changed_pages_.size() * file_.pages->GetPageSize(); }

  // The compaction after such a commit would upload the whole database again. But compactions share
  // their grace periods, while each replacement adds one, and their number is limited.
  bool ShouldPackAllPages() const {
    return !HasComparablePages() ||
           (base_.grace_periods_size() < kMaxGracePeriodCount / 4 &&
            changed_pages_.size() > file_.pages->GetPageCount() / 2 &&
            GetChangedBytes() > context_.options.pack_limits.max_inline_commit_bytes);
  }

  // Starts the requests that can overlap the check of the indexes and the owner's release.
  void StartCommitRequests() {
    if (options_.stores_size_class) {
      database_.SpawnTask([&log = context_.change_log] { std::ignore = log.CheckLogExists(); });
    }
    if (GetChangedBytes() > context_.options.pack_limits.flush_log_bytes) {
      database_.SpawnTask(std::bind_front(&Maintenance::ScheduleCleanup, &maintenance_));
    }
    if (GetChangedBytes() <= kMaxDescribedCommitBytes) {
      base_snapshot_->FetchPages(changed_pages_, GetTransferContext());
    }
  }

  Status CommitChangedPages() {
    ASSIGN_OR_RETURN(MemoryPool::Grant memory,
                     context_.bulk_memory.ReserveWithLowPriority(
                         GetChangedBytes(), context_.options.transfer_concurrency));
    ASSIGN_OR_RETURN(const ManifestPointer saved, UploadAndPublish(memory.concurrency));
    memory.reservation.reset();
    LogHintError(database_, StoreHints(saved->manifest));
    file_.ClosePages(options_, /*checks_pages=*/false);
    file_.ReportWarnings(options_);
    if (IsCompactionDueAfterUpdate(saved->manifest.content(), context_.options.pack_limits)) {
      CompactReplayedLog(database_);
      maintenance_.UpdateHydrationCopy();
    }
    return {};
  }

  Result<Content> EncodeChanges(UploadBatch& uploads, size_t concurrency) {
    FileChanges changes(*file_.pages, changed_pages_);
    if (GetChangedBytes() <= kMaxDescribedCommitBytes) {
      // The diffs and the join index patch need the old images.
      RETURN_IF_ERROR(
          Status(base_snapshot_->FetchPages(changed_pages_, GetTransferContext()).WaitForValue()));
    }
    PackLimits limits = context_.options.pack_limits;
    limits.max_inline_commit_bytes =
        std::min(limits.max_inline_commit_bytes, limits.flush_log_bytes);
    return EncodeCommit(
        *base_snapshot_, changes, limits,
        {context_.runtime, uploads, loader_, concurrency, {}, options_.report_progress});
  }

  Result<ManifestPointer> UploadAndPublish(size_t concurrency) {
    const bool is_long_upload = GetChangedBytes() > kMaxDescribedCommitBytes;
    WriteAccess access;
    const auto keep_access = [&](WriteAccess& granted) -> Status {
      if (is_long_upload) RETURN_IF_ERROR(PublishTakeover(database_, *granted.queue));
      access = std::move(granted);
      return {};
    };
    const auto take_over = [&] {
      return RunValidatedExclusiveWrite(database_, true, check_base_, keep_access);
    };
    Content commit;
    if (is_long_upload) {
      RETURN_IF_ERROR(take_over());
      maintenance_.ScheduleCleanup();
      const auto uploads = StartLongUploads(database_, *access.queue, GetTransferContext());
      ASSIGN_OR_RETURN(commit, EncodeChanges(*uploads, concurrency));
      return PublishCommit(*access.queue, commit, uploads);
    }
    // No manifest seals these uploads, because their epoch starts with the commit.
    UploadBatch uploads(
        context_, database_.GetName(), std::make_shared<UploadSequencer>(base_.epoch() + 1, 0),
        GetTransferContext(), std::bind_front(&Maintenance::ScheduleCleanup, &maintenance_));
    RETURN_IF_ERROR(RunInParallel(context_.runtime, 2, 2, [&](size_t index) -> Status {
      if (index == 0) return take_over();
      ASSIGN_OR_RETURN(commit, EncodeChanges(uploads, concurrency));
      return {};
    }));
    return PublishCommit(*access.queue, commit, nullptr);
  }

  Result<ManifestPointer> PublishCommit(CommitQueue& queue, const Content& commit,
                                        std::shared_ptr<UploadBatch> uploads) {
    for (const ObjectRef& object : commit.objects()) {
      if (object.name().epoch() != queue.GetEpoch()) {
        return Status(StatusCode::kFenced, "another takeover preceded the update");
      }
      queue.GetSequencer().SkipSequences(object.name().sequence());
    }
    // The previous owner can have flushed or compacted the base. A commit record stays valid.
    Content content = queue.GetBase()->manifest.content();
    AppendLaterCommits(commit, content);
    file_.source.set_lineage_id(queue.GetEpoch());
    file_.source.set_commit_number(content.commit_number());
    const auto edit = [content, source = file_.source](Manifest& next) {
      *next.mutable_content() = content;
      next.set_lineage_id(source.lineage_id());
      *next.mutable_import_source() = source;
    };
    const PublishOutcome outcome = queue.Enqueue({.state_id = context_.runtime.GenerateRandom(),
                                                  .edit = edit,
                                                  .uploads = std::move(uploads),
                                                  .is_final = true});
    updated_snapshot_ = loader_.LoadSnapshot(content, GetTransferContext());
    return queue.WaitForOutcome(outcome);
  }

  Status StoreHints(const Manifest& saved) {
    context_.change_log.RecordChange(database_.GetName());
    ASSIGN_OR_RETURN(const std::shared_ptr<Snapshot> snapshot, updated_snapshot_);
    const SizeClass size_class = GetSizeClass(*snapshot);
    if (EncodeSize(size_class.database_bytes) !=
        EncodeSize(GetSizeClass(*base_snapshot_).database_bytes)) {
      RecordSizeClass(database_, size_class, /*should_store=*/false);
    }
    const size_t task_count = options_.stores_size_class ? 4 : 2;
    return RunInParallel(context_.runtime, task_count, task_count, [&](size_t index) {
      if (index == 0) return StorePageChecksums(context_.scheduler, saved, file_.page_checksums);
      if (index == 1) return loader_.StoreBootHint(*snapshot);
      if (index == 2) return engine_.StoreFleetChanges();
      engine_.RunDueCleanups(/*is_background=*/false);  // Otherwise one more round at shutdown.
      return Status();
    });
  }

  Engine& engine_;
  DatabaseHandle& database_;
  EngineContext& context_ = database_.GetEngine();
  const TransferOptions& options_;
  SnapshotLoader& loader_ = database_.GetReader().GetLoader();
  Maintenance& maintenance_ = database_.GetMaintenance();
  const ManifestCheck check_base_ = [this](const Manifest& manifest) {
    if (manifest.state_id() == base_.state_id() &&
        manifest.settings().blocks_writes() == base_.settings().blocks_writes() &&
        manifest.import_source().metadata_hash() == base_.import_source().metadata_hash()) {
      return Status();
    }
    return Status(StatusCode::kStaleSnapshot, "the database changed during the update");
  };
  Manifest base_;
  bool has_requested_hints_ = false;
  bool has_record_conflict_ = false;
  bool has_new_choices_ = false;  // For full-text tables. They apply to an unchanged file too.
  const Future<Result<StoreResponse>> checksum_reply_{context_.runtime};
  const Future<Result<StoreResponse>> record_reply_{context_.runtime};
  std::optional<ImportRecord> record_;  // Set if an update can find the file unchanged.
  ImportFile file_;
  std::shared_ptr<Snapshot> base_snapshot_;  // Null if the base has no pages.
  Result<std::shared_ptr<Snapshot>> updated_snapshot_ = nullptr;
  Result<PageChecksums> base_checksums_ = PageChecksums();
  std::vector<PageNumber> changed_pages_;
};

}  // namespace

Result<bool> UpdateDatabase(Engine& engine, const std::string& file_path,
                            const std::string& database_name, const TransferOptions& options) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  int attempt_count = 0;
  int record_conflict_count = 0;
  const auto run_attempt = [&] {
    DatabaseUpdate update(engine, *database, options);
    Result<bool> result = update.Run(file_path);
    ++(update.HasRecordConflict() ? record_conflict_count : attempt_count);
    return result;
  };
  while (attempt_count < kMaxUpdateAttemptCount) {
    if (record_conflict_count == kMaxRecordConflictCount) {
      return MakeError(
          StatusCode::kFenced,
          "{} attempts to update database {:?} conflicted with other updates; run fewer at once",
          record_conflict_count, database_name);
    }
    Result<bool> result = run_attempt();
    database->ReleaseSnapshots();
    const StatusCode code = result.status().code();
    if (code != StatusCode::kStaleSnapshot && code != StatusCode::kFenced) return result;
  }
  return MakeError(StatusCode::kFenced,
                   "another writer changed database {:?} during each of {} attempts to update it",
                   database_name, kMaxUpdateAttemptCount);
}

}  // namespace coldpage
