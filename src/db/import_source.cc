#include "db/import_source.h"

#include <filesystem>
#include <fstream>

#include "btree/database_header.h"
#include "db/transfer.h"
#include "db/version_history.h"
#include "pack/file_metadata.h"
#include "pack/page_reader.h"

namespace coldpage {
namespace {

// A WAL database accepts commits during its import, and they need not change its page 1.
constexpr auto kMaxWalImportDuration = std::chrono::minutes(10);
constexpr uint32_t kComparedSamplePageCount = 8;

FileMetadata ReadSourceFileMetadata(const std::string& path) {
  std::error_code ignored;
  const std::string resolved_path = std::filesystem::weakly_canonical(path, ignored);
  // A commit becomes visible through the WAL index's header, at any time after its frames are
  // written.
  return ReadFileMetadata(resolved_path, {"", "-journal", "-wal", "-shm"});
}

bool IsRollbackJournalFile(const std::string& path) {
  std::string start(kDatabaseHeaderSize, '\0');
  std::ifstream(path, std::ios::binary).read(start.data(), kDatabaseHeaderSize);
  const Result<DatabaseHeader> header = ParseDatabaseHeader(start);
  return header.ok() && !header->is_wal;
}

// If `is_file_older` than the import and has the same change counter, a sample is compared.
Result<bool> HasEqualPages(PageSource& file, PageSource& imported, bool is_file_older) {
  const uint32_t page_count = file.GetPageCount();
  if (page_count == 0) return true;
  ASSIGN_OR_RETURN(const Bytes file_page, file.ReadPage(1));
  ASSIGN_OR_RETURN(const Bytes imported_page, imported.ReadPage(1));
  std::vector<PageNumber> page_numbers = ListAllPages(page_count);
  if (is_file_older && file_page.view() == imported_page.view()) {
    const uint32_t stride = std::max(page_count / kComparedSamplePageCount, 1U);
    std::erase_if(page_numbers, [&](PageNumber page_number) { return page_number % stride != 0; });
  }
  ASSIGN_OR_RETURN(const uint64_t file_checksum, SumPageChecksums(file, page_numbers));
  ASSIGN_OR_RETURN(const uint64_t imported_checksum, SumPageChecksums(imported, page_numbers));
  return file_checksum == imported_checksum;
}

// For a manifest without a valid import source. Compares `file` with each retained version that
// has no commits, as that of an import has.
Result<bool> MatchesRetainedImport(DatabaseHandle& database, const Manifest& manifest,
                                   PageSource& file, const std::string& file_path) {
  const FetchContext context{.priority = Priority::kLarge, .reason = "compare with file"};
  WallTime change_time = ReadSourceFileMetadata(file_path).change_time;
  if (!IsRollbackJournalFile(file_path)) change_time += kMaxWalImportDuration;
  ArchiveReader archive(database.GetEngine().scheduler, context, /*caches_nodes=*/true);
  bool is_match = false;
  const auto compare_version = [&](const RetainedVersion& retained) -> Status {
    if (retained.commit_number() != 0 || retained.page_count() != file.GetPageCount()) return {};
    ASSIGN_OR_RETURN(const DatabaseVersion version,
                     database.BeginReadAt(std::to_string(retained.version()), context));
    ASSIGN_OR_RETURN(is_match, HasEqualPages(file, *CreatePageSource(version.snapshot, context),
                                             change_time < version.time));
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
  ASSIGN_OR_RETURN(const bool is_match,
                   MatchesRetainedImport(*database, manifest, *file.pages, file_path));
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
