#include "db/import_source.h"

#include <sys/stat.h>

#include <atomic>
#include <filesystem>
#include <fstream>

#include "btree/database_header.h"
#include "db/exclusive_write.h"
#include "db/lifecycle.h"
#include "db/version_history.h"
#include "pack/page_reader.h"
#include "pack/sqlite_file.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr auto kMaxFileTimeGranularity = std::chrono::seconds(2);
// A WAL database accepts commits during its import, and they need not change its page 1.
constexpr auto kMaxWalImportDuration = std::chrono::minutes(10);
constexpr uint32_t kComparedSamplePageCount = 8;

struct SourceFileMetadata {
  uint64_t hash = 0;
  WallTime change_time;  // The latest of the file, its journal and its WAL.
};

SourceFileMetadata ReadSourceFileMetadata(const std::string& path) {
  std::error_code ignored;
  const std::string resolved_path = std::filesystem::weakly_canonical(path, ignored);
  SourceFileMetadata metadata;
  for (const char* suffix : {"", "-journal", "-wal"}) {
    struct stat status = {};
    if (stat((resolved_path + suffix).c_str(), &status) != 0 || status.st_size == 0) continue;
    // Unlike the modification time, no program can set the status change time.
    const auto change_time = std::chrono::seconds(status.st_ctim.tv_sec) +
                             std::chrono::nanoseconds(status.st_ctim.tv_nsec);
    metadata.change_time = std::max(metadata.change_time, WallTime(change_time));
    metadata.hash =
        ComputeChecksum(fmt::format("{} {} {} {} {}", suffix, status.st_ino, status.st_size,
                                    status.st_mtim.tv_sec, change_time.count()),
                        metadata.hash);
  }
  return metadata;
}

bool IsRollbackJournalFile(const std::string& path) {
  std::string start(kDatabaseHeaderSize, '\0');
  std::ifstream(path, std::ios::binary).read(start.data(), kDatabaseHeaderSize);
  const Result<DatabaseHeader> header = ParseDatabaseHeader(start);
  return header.ok() && !header->is_wal;
}

Result<uint64_t> SumPageChecksums(PageSource& pages, std::span<const PageNumber> page_numbers) {
  uint64_t sum = 0;
  const auto add_page = [&](PageNumber page_number, std::string_view page) {
    std::string first_page;
    if (page_number == 1) {
      first_page = page;
      for (const size_t offset : {kChangeCounterOffset, kPageCountOffset, kSchemaCookieOffset}) {
        std::fill_n(&first_page[offset], sizeof(uint32_t), 0);
      }
      // The reserved bytes, another change counter, and the version of SQLite.
      std::fill(&first_page[kMigrationFieldOffset], &first_page[kDatabaseHeaderSize], 0);
      page = first_page;
    }
    sum += ComputeChecksum(page, page_number);
    return Status();
  };
  RETURN_IF_ERROR(VisitPages(pages, page_numbers, add_page));
  return sum;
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
                   manifest.content().commit_number() == 0 ? "no commits of its own"
                                                           : "commits that the file may lack");
}

}  // namespace

Result<uint64_t> ComputePageChecksum(Runtime& runtime, PageSource& pages, size_t concurrency) {
  std::atomic<uint64_t> checksum = 0;
  const auto add_batch = [&](std::span<const PageNumber> batch) -> Status {
    ASSIGN_OR_RETURN(const uint64_t sum, SumPageChecksums(pages, batch));
    checksum += sum;
    return {};
  };
  RETURN_IF_ERROR(ProcessPageBatches(runtime, ListAllPages(pages.GetPageCount()),
                                     pages.GetPageSize(), concurrency, add_batch));
  return checksum.load();
}

uint64_t HashFileMetadata(const std::string& path) {
  const WallTime now = std::chrono::system_clock::now();  // The clock of local file systems.
  const SourceFileMetadata metadata = ReadSourceFileMetadata(path);
  return metadata.change_time + kMaxFileTimeGranularity < now ? metadata.hash : 0;
}

Status CheckFileIsImported(Engine& engine, const std::string& file_path,
                           const std::string& database_name) {
  ASSIGN_OR_RETURN(const auto database, OpenHandle(engine, database_name));
  ASSIGN_OR_RETURN(const ManifestPointer stored, database->GetReader().GetTracker().Refresh());
  const Manifest& manifest = stored->manifest;
  RETURN_IF_ERROR(CheckIsLive(manifest));
  const ImportSource& source = manifest.import_source();
  const bool is_source_valid =
      manifest.has_import_source() && source.lineage_id() == manifest.lineage_id();
  if (is_source_valid && source.metadata_hash() != 0 &&
      source.metadata_hash() == HashFileMetadata(file_path)) {
    return {};
  }
  ASSIGN_OR_RETURN(const std::unique_ptr<PageSource> file, OpenSqliteFile(file_path));
  if (is_source_valid) {
    ASSIGN_OR_RETURN(const uint64_t checksum,
                     ComputePageChecksum(engine.GetRuntime(), *file,
                                         database->GetEngine().options.transfer_concurrency));
    if (checksum == source.page_checksum()) return {};
    return MakeFileMismatchError(manifest, "the file differs from the one that was imported");
  }
  ASSIGN_OR_RETURN(const bool is_match,
                   MatchesRetainedImport(*database, manifest, *file, file_path));
  if (is_match) return {};
  return MakeFileMismatchError(manifest, "the file matches no import among its retained versions");
}

}  // namespace coldpage
