// Import, fork and export.
//
// Invariants:
//  1. Import and fork publish a takeover first, and upload in its epoch.
//  2. That takeover keeps the pages of an existing database. One write replaces them at the end and
//     retains them as a restore point, so no failure loses them.
//  3. A fork copies every object, so databases never share one.
//  4. A cleanup marker exists from before the first upload until the uploads are published.
//  5. With a master key, the destination has a key before the first upload.
//  6. A forced import or fork replaces a lost manifest only through RecoverLostName.

#include "db/transfer/transfer.h"

#include "btree/tree.h"
#include "db/commit/cleanup_markers.h"
#include "db/commit/key_creation.h"
#include "db/commit/replay_memory.h"
#include "db/manifest/page_checksums.h"
#include "db/manifest/references.h"
#include "db/transfer/recovery.h"
#include "db/transfer/temporary_transfer.h"
#include "format/keys.h"
#include "pack/export_file.h"
#include "snapshot/hint_check.h"
#include "snapshot/hydration_copy.h"

namespace coldpage {
namespace {

constexpr size_t kCopyConcurrency = 32;
// Larger databases hold most of the stored bytes.
constexpr uint64_t kMaxFastCompressionBytes = 16 * kMiB;
constexpr int kFastCompressionLevel = 1;

// A manifest with a boot segment of format 4 must have the version that earlier releases refuse,
// and this process can have read the store's format before its finalization.
Status CheckStoreFormatAllows(EngineContext& engine, const ContentView& view) {
  if (view.GetBootParts() == nullptr) return {};
  RETURN_IF_ERROR(engine.probe.WaitForResult());
  RETURN_IF_ERROR(engine.store_format.RefreshFormat());
  if (engine.store_format.GetFeatures().has_boot_parts) return {};
  return {StatusCode::kInvalidArgument,
          "the database has a newer format than the store; run `coldpage upgrade --finalize`"};
}

// Publishes the Content that `upload_content` stores. Requires ReadDestinationManifest.
Result<ManifestPointer> ReplaceDatabase(
    DatabaseHandle& database, const ManifestCheck& check_manifest,
    const std::optional<ImportSource>& import_source, std::optional<uint64_t> max_bytes,
    const std::function<Result<Content>(UploadBatch&)>& upload_content) {
  EngineContext& engine = database.GetEngine();
  WriteAccess access;
  std::string marker_key;
  bool follows_unfinished_attempt = false;
  RETURN_IF_ERROR(RunValidatedExclusiveWrite(
      database, true, check_manifest, [&](WriteAccess& granted) -> Status {
        RETURN_IF_ERROR(CheckKeysAllowCreation(engine, granted.queue->GetBase()->manifest));
        const Manifest::State state = granted.queue->GetBase()->manifest.state();
        follows_unfinished_attempt |= state == Manifest::CREATING;
        // The takeover has created the key of any other name.
        if (engine.options.keys && state == Manifest::LIVE) {
          RETURN_IF_ERROR(
              CreateDatabaseKey(engine, database.GetName(), /*has_plain_objects=*/true));
        }
        RETURN_IF_ERROR(RunInParallel(engine.runtime, 2, 2, [&](size_t index) -> Status {
          if (index == 0) return PublishTakeover(database, *granted.queue);
          if (!marker_key.empty()) return {};
          ASSIGN_OR_RETURN(marker_key, WriteUploadMarker(engine, database.GetName()));
          return {};
        }));
        access = std::move(granted);
        return {};
      }));
  const std::shared_ptr<UploadBatch> uploads =
      StartLongUploads(database, *access.queue, GetTransferContext());
  ASSIGN_OR_RETURN(Content content, upload_content(*uploads));
  ASSIGN_OR_RETURN(ManifestPointer saved,
                   PublishReplacement(database, *access.queue,
                                      import_source ? ChangeKind::kImport : ChangeKind::kFork,
                                      std::move(content), uploads, import_source, max_bytes));
  if (follows_unfinished_attempt) database.GetMaintenance().ScheduleCleanup();
  StartMarkerDeletion(engine, std::move(marker_key));
  return saved;
}

// `replay_memory` must outlive the result.
Result<std::shared_ptr<Snapshot>> ReadSource(DatabaseHandle& source, const std::string& selector,
                                             MemoryPool::Grant& replay_memory) {
  if (!selector.empty()) {
    ASSIGN_OR_RETURN(replay_memory, ReserveReplayMemory(source.GetEngine()));
  }
  ASSIGN_OR_RETURN(DatabaseVersion version,
                   selector.empty()
                       ? source.GetReader().ReadValidated({.context = GetTransferContext()})
                       : source.BeginReadAt(selector, GetTransferContext()));
  source.RecordUse();
  ShrinkReplayMemory(replay_memory, version.snapshot->GetContent());
  return std::move(version.snapshot);
}

Status CopyObject(EngineContext& engine, const std::string& source_name, const ObjectName& source,
                  UploadBatch& uploads, const ObjectRef& destination) {
  const std::string key = GetObjectKey(source_name, source);
  Status status = uploads.CopyObject(key, destination);
  if (status.code() != StatusCode::kNotFound) return status;
  ASSIGN_OR_RETURN(const bool is_referenced,
                   IsObjectReferenced(engine.scheduler, source_name, source));
  return MakeError(is_referenced ? StatusCode::kCorrupt : StatusCode::kSnapshotExpired,
                   "object {} of the fork's source does not exist", key);
}

// The result's `concurrency` is that of the object copies.
Result<MemoryPool::Grant> ReserveCopyMemory(EngineContext& engine, const Content& content) {
  // The store cannot copy ciphertext, so a task holds its object as read, decrypted and encrypted.
  constexpr size_t kBufferCount = 3;
  constexpr size_t kEncryptedCopyConcurrency = 8;
  if (!engine.scheduler.CanCopyInStore()) {
    ASSIGN_OR_RETURN(MemoryPool::Grant memory,
                     engine.bulk_memory.Reserve(kBufferCount * GetObjectBytes(content),
                                                kBufferCount * kEncryptedCopyConcurrency));
    memory.concurrency = std::max<size_t>(memory.concurrency / kBufferCount, 1);
    return memory;
  }
  // The store copies the objects. Only the boot hint can pass through memory.
  ASSIGN_OR_RETURN(MemoryPool::Grant memory, engine.bulk_memory.Reserve(GetBootBytes(content), 1));
  memory.concurrency = kCopyConcurrency;
  return memory;
}

// Copies the objects, and with them the hints.
Status CopyContent(DatabaseHandle& source, Snapshot& snapshot, DatabaseHandle& destination,
                   const Content& content, UploadBatch& uploads,
                   const ProgressCallback& report_progress) {
  EngineContext& engine = source.GetEngine();
  const uint64_t total_bytes = GetObjectBytes(content);
  Mutex progress_mutex;
  uint64_t finished_bytes = 0;
  ASSIGN_OR_RETURN(const MemoryPool::Grant memory, ReserveCopyMemory(engine, content));
  return RunInParallel(
      engine.runtime, content.objects_size() + 2, memory.concurrency, [&](size_t index) -> Status {
        if (index == 0) {
          LogHintError(destination, source.GetReader().GetLoader().CopyHints(
                                        snapshot, destination.GetName(), content));
          return {};
        }
        if (index == 1) {
          LogHintError(destination, ForkHydrationCopy(engine.scheduler, source.GetName(),
                                                      destination.GetName(), content));
          return {};
        }
        const int object_index = static_cast<int>(index - 2);
        const ObjectRef& object = content.objects(object_index);
        RETURN_IF_ERROR(CopyObject(engine, source.GetName(),
                                   snapshot.GetContent().objects(object_index).name(), uploads,
                                   object));
        const MutexLock lock(progress_mutex);
        finished_bytes += object.size();
        if (report_progress) report_progress(finished_bytes, total_bytes);
        return {};
      });
}

}  // namespace

const FetchContext& GetTransferContext() {
  static const FetchContext context{.priority = Priority::kLarge, .reason = "transfer"};
  return context;
}

Status CheckHasNoPages(const Manifest& manifest) {
  if (manifest.content().page_count() == 0) return {};
  return MakeError(
      StatusCode::kInvalidArgument,
      "the file is empty, and database {:?} is not; to empty the database, delete and create it",
      manifest.database_name());
}

Result<PageChecksums> DownloadPageChecksums(EngineContext& engine,
                                            const std::shared_ptr<Snapshot>& snapshot) {
  ASSIGN_OR_RETURN(const MemoryPool::Grant memory,
                   engine.bulk_memory.ReserveWithLowPriority(
                       uint64_t{snapshot->GetPageCount()} * snapshot->GetPageSize(),
                       engine.options.transfer_concurrency));
  return ComputePageChecksums(engine.runtime, *CreatePageSource(snapshot, GetTransferContext()),
                              memory.concurrency);
}

// A schema that cannot be read costs only a round of the first statement on each view.
void RecordImportedViews(EngineContext& context, PageSource& pages) {
  const Result<DatabaseHeader> header = ReadDatabaseHeader(pages);
  if (!header.ok()) return;
  if (const Result<std::vector<SchemaEntry>> schema = ReadSchema(pages, *header); schema.ok()) {
    context.fleet_state->RecordIndirectTables(*schema, /*is_imported=*/true);
  }
}

Status ReplaceWithFile(DatabaseHandle& database, const ManifestCheck& check_manifest,
                       ImportFile file, const TransferOptions& options) {
  EngineContext& context = database.GetEngine();
  PageSource& pages = *file.pages;
  const uint64_t file_bytes = uint64_t{pages.GetPageCount()} * pages.GetPageSize();
  ASSIGN_OR_RETURN(MemoryPool::Grant memory, context.bulk_memory.ReserveWithLowPriority(
                                                 file_bytes, context.options.transfer_concurrency));
  SnapshotLoader& loader = database.GetReader().GetLoader();
  std::shared_ptr<Snapshot> snapshot;
  const auto upload_content = [&](UploadBatch& uploads) -> Result<Content> {
    // A process knows the store's format only after its first manifest write.
    LayoutOptions layout = context.GetLayoutOptions();
    if (options.prefers_fast_compression && file_bytes <= kMaxFastCompressionBytes) {
      layout.compression_level = kFastCompressionLevel;
    }
    PackContext pack_context{context.runtime,
                             uploads,
                             loader,
                             memory.concurrency,
                             context.fleet_state->GetObservedJoinColumns(),
                             options.report_progress,
                             layout};
    pack_context.reserve_term_memory = std::bind_front(&EngineContext::ReserveTermMemory, &context);
    ASSIGN_OR_RETURN(Content content, PackDatabase(pages, pack_context));
    if (options.verify_file) RETURN_IF_ERROR(options.verify_file());
    ASSIGN_OR_RETURN(snapshot, loader.LoadSnapshot(content, GetTransferContext()));
    RETURN_IF_ERROR(snapshot->LoadBootParts(GetTransferContext()));
    if (snapshot->GetView().GetBootParts() != nullptr) RecordImportedViews(context, pages);
    // Another import can use the CPUs during the remaining rounds, which hold the hydration copy.
    file.ClosePages(options);
    memory.ShrinkReservation(2 * GetObjectBytes(content));
    return content;
  };
  ASSIGN_OR_RETURN(
      const ManifestPointer saved,
      ReplaceDatabase(database, check_manifest, file.source, std::nullopt, upload_content));
  LogHintError(
      database, RunInParallel(context.runtime, 4, 4, [&](size_t index) {
        if (index == 3)
          return StorePageChecksums(context.scheduler, saved->manifest, file.page_checksums);
        if (index == 2)
          return StoreHydrationCopy(context.scheduler, database.GetName(), snapshot->GetView());
        return index == 0 ? loader.StoreBootHint(*snapshot) : loader.UpdateSectionBundle(*snapshot);
      }));
  file.ReportWarnings(options);
  RecordSizeClass(database, GetSizeClass(*snapshot), options.stores_size_class);
  return {};
}

Status ImportDatabase(Engine& engine, const std::string& file_path,
                      const std::string& database_name, const TransferOptions& options) {
  return ImportDatabase(engine, nullptr, file_path, database_name, options);
}

Status ImportDatabase(Engine& engine, const std::shared_ptr<const TemporaryFile>& temporary_file,
                      const std::string& file_path, const std::string& database_name,
                      const TransferOptions& options) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  ASSIGN_OR_RETURN(const ManifestPointer lost, ReadDestinationManifest(*database, options));
  const ManifestPointer latest = lost ? lost : database->GetReader().GetTracker().GetLatest();
  ManifestCheck check_manifest;
  if (!options.should_overwrite) {
    check_manifest = CheckIsNotLive;
    // Opening the file can copy all of it.
    RETURN_IF_ERROR(check_manifest(latest->manifest));
  }
  const EngineContext& context = database->GetEngine();
  ASSIGN_OR_RETURN(ImportFile file, ImportFile::Open(context, file_path, options,
                                                     /*can_block_writers=*/true, temporary_file));
  // The manifest can have been the only object of a small database.
  if (lost && file.pages->GetPageCount() == 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the file is empty, and database {:?} can have lost its manifest; import its "
                     "export from a backup, or omit --force if the name is new",
                     database_name);
  }
  if (options.should_overwrite && file.pages->GetPageCount() == 0) check_manifest = CheckHasNoPages;
  // A forced import also replaces a database that is still being created.
  if (lost || latest->manifest.deletion_time() != 0 ||
      (options.should_overwrite && latest->manifest.state() != Manifest::ABSENT)) {
    file.source.set_required_path_hash(HashFilePath(file_path));
  }
  RETURN_IF_ERROR(file.PrepareIndexes(database->GetEngine()));
  RETURN_IF_ERROR(RecoverLostName(engine, *database, lost, options));
  return ReplaceWithFile(*database, check_manifest, std::move(file), options);
}

Status ForkDatabase(Engine& engine, const std::string& source_name,
                    const std::string& database_name, const TransferOptions& options) {
  ASSIGN_OR_RETURN(const auto source, engine.OpenHandle(source_name));
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  if (source == database) {
    return MakeError(StatusCode::kInvalidArgument, "cannot fork database {:?} onto itself",
                     source_name);
  }
  MemoryPool::Grant replay_memory;
  std::shared_ptr<Snapshot> snapshot;
  ManifestPointer lost;
  RETURN_IF_ERROR(RunInParallel(engine.GetRuntime(), 2, 2, [&](size_t index) -> Status {
    if (index == 0) {
      ASSIGN_OR_RETURN(snapshot, ReadSource(*source, options.version_selector, replay_memory));
    } else {
      ASSIGN_OR_RETURN(lost, ReadDestinationManifest(*database, options));
    }
    return {};
  }));
  RETURN_IF_ERROR(CheckStoreFormatAllows(database->GetEngine(), snapshot->GetView()));
  if (!options.should_overwrite) {
    // A transaction of an existing database can hold the writer lock.
    RETURN_IF_ERROR(CheckIsNotLive(database->GetReader().GetTracker().GetLatest()->manifest));
  }
  RETURN_IF_ERROR(RecoverLostName(engine, *database, lost, options));
  RETURN_IF_ERROR(ReplaceDatabase(
      *database, options.should_overwrite ? ManifestCheck() : CheckIsNotLive, std::nullopt,
      options.max_bytes, [&](UploadBatch& uploads) -> Result<Content> {
        // A fork of an import has the same Content as its source, so its hints can be copied too.
        Content content = snapshot->GetContent();
        uploads.AllocateCopyNames(content);
        RETURN_IF_ERROR(
            CopyContent(*source, *snapshot, *database, content, uploads, options.report_progress));
        return content;
      }));
  RecordSizeClass(*database, GetSizeClass(*snapshot), options.stores_size_class);
  if (options.version_selector.empty()) return {};
  VersionReader& reader = source->GetReader();
  const ManifestPointer latest = reader.GetTracker().GetLatest();
  LogHintError(*database,
               DeleteReplacedSections(engine.GetScheduler(), database_name, reader.GetLoader(),
                                      *snapshot, latest->manifest.content()));
  CompactReplayedLog(*database);
  return {};
}

namespace {

// `destination` is a path or a TemporaryFile.
Status ExportToDestination(Engine& engine, const std::string& database_name, auto& destination,
                           const TransferOptions& options) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  MemoryPool::Grant replay_memory;
  ASSIGN_OR_RETURN(const auto snapshot,
                   ReadSource(*database, options.version_selector, replay_memory));
  EngineContext& context = database->GetEngine();
  ASSIGN_OR_RETURN(const MemoryPool::Grant memory,
                   context.bulk_memory.ReserveWithLowPriority(
                       uint64_t{snapshot->GetPageCount()} * snapshot->GetPageSize(),
                       context.options.transfer_concurrency));
  const ManifestPointer stored = database->GetReader().GetTracker().GetLatest();
  const bool is_unchanged_import =
      options.version_selector.empty() && stored && IsUnchangedSinceImport(stored->manifest);
  return ExportSnapshot(
      engine.GetRuntime(), snapshot, destination,
      {options.should_overwrite, memory.concurrency, options.report_progress, options.observe_write,
       is_unchanged_import ? nullptr : options.modify_file});
}

}  // namespace

Status ExportDatabase(Engine& engine, const std::string& database_name,
                      const std::string& file_path, const TransferOptions& options) {
  return ExportToDestination(engine, database_name, file_path, options);
}

Status ExportDatabase(Engine& engine, const std::string& database_name, TemporaryFile& file,
                      const TransferOptions& options) {
  return ExportToDestination(engine, database_name, file, options);
}

}  // namespace coldpage
