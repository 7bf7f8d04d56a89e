#include "db/transfer/import_source.h"

#include <filesystem>

#include "db/manifest/version_history.h"
#include "db/transfer/transfer.h"
#include "sqlite_file/file_metadata.h"

namespace coldpage {
namespace {

FileMetadata ReadSourceFileMetadata(const std::string& path) {
  std::error_code ignored;
  const std::string resolved_path = std::filesystem::weakly_canonical(path, ignored);
  // A commit becomes visible through the WAL index's header, at any time after its frames are
  // written.
  return ReadFileMetadata(resolved_path, {"", "-journal", "-wal", "-shm"});
}

// For a manifest without a valid import source. Compares `file` with each retained version that
// has no commits, as that of an import has.
Result<bool> MatchesRetainedImport(DatabaseHandle& database, const Manifest& manifest,
                                   const ImportFile& file) {
  const FetchContext context{.priority = Priority::kLarge, .reason = "compare with file"};
  ArchiveReader archive(database.GetEngine().scheduler, context, /*caches_nodes=*/true);
  bool is_match = false;
  const auto compare_version = [&](const RetainedVersion& retained) -> Status {
    if (retained.commit_number() != 0 || retained.page_count() != file.pages->GetPageCount()) {
      return {};
    }
    const Result<DatabaseVersion> version =
        database.BeginReadAt(std::to_string(retained.version()), context);
    if (version.status().code() == StatusCode::kNotFound) return {};  // It has expired.
    RETURN_IF_ERROR(version);
    ASSIGN_OR_RETURN(const PageChecksums checksums,
                     DownloadPageChecksums(database.GetEngine(), version->snapshot));
    is_match = checksums == file.page_checksums;
    return is_match ? Status(StatusCode::kCancelled, "the search is complete") : Status();
  };
  const Status status = VisitVersions(archive, manifest, "", UINT64_MAX, compare_version);
  if (!is_match) RETURN_IF_ERROR(status);
  return is_match;
}

Status MakeFileMismatchError(const Manifest& manifest, std::string_view cause) {
  if (manifest.content().page_count() == 0) {
    return MakeError(StatusCode::kAlreadyExists,
                     "database {} exists and is empty; import this file with --force",
                     manifest.database_name());
  }
  return MakeError(StatusCode::kAlreadyExists,
                   "database {0} exists, and {1}; 'import FILE {0} --force' replaces the database, "
                   "which has {2}",
                   manifest.database_name(), cause,
                   IsUnchangedSinceImport(manifest)
                       ? "no commits of its own, and --update uploads the changes"
                   : manifest.content().commit_number() == 0 ? "no commits of its own"
                                                             : "commits that the file may lack");
}

}  // namespace

uint64_t HashFileMetadata(const std::string& path) {
  const FileMetadata metadata = ReadSourceFileMetadata(path);
  return metadata.detects_next_write ? metadata.hash : 0;
}

Status CheckFileIsImported(Engine& engine, const std::string& file_path,
                           const std::string& database_name, const TransferOptions& options) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  ASSIGN_OR_RETURN(const ManifestPointer stored, database->GetReader().GetTracker().Refresh());
  const Manifest& manifest = stored->manifest;
  RETURN_IF_ERROR(CheckIsLive(manifest));
  const ImportSource& source = manifest.import_source();
  const bool is_source_valid = HasValidImportSource(manifest);
  if (is_source_valid && source.metadata_hash() != 0 &&
      source.metadata_hash() == options.file_metadata_hash) {
    return {};
  }
  ASSIGN_OR_RETURN(const ImportFile file, ImportFile::Open(database->GetEngine(), file_path,
                                                           options, /*can_block_writers=*/true));
  if (is_source_valid) {
    if (file.source.page_checksum() == source.page_checksum()) return {};
    return MakeFileMismatchError(manifest, "the file differs from the one that was imported");
  }
  ASSIGN_OR_RETURN(const bool is_match, MatchesRetainedImport(*database, manifest, file));
  if (is_match) return {};
  return MakeFileMismatchError(manifest, "the file matches no import among its retained versions");
}

Status CheckFileIsExported(Engine& engine, const std::string& file_path,
                           const std::string& database_name) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  EngineContext& context = database->GetEngine();
  ASSIGN_OR_RETURN(const ImportFile file,
                   ImportFile::Open(context, file_path, {}, /*can_block_writers=*/true));
  ASSIGN_OR_RETURN(const DatabaseVersion version,
                   database->GetReader().ReadValidated({.context = GetTransferContext()}));
  ASSIGN_OR_RETURN(const PageChecksums checksums, DownloadPageChecksums(context, version.snapshot));
  if (checksums == file.page_checksums) return {};
  return MakeError(StatusCode::kAlreadyExists,
                   "{} exists and differs from the database; --force replaces the file", file_path);
}

}  // namespace coldpage
