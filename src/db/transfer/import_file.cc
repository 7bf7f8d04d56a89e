#include "db/transfer/import_file.h"

#include <filesystem>
#include <numeric>

#include "btree/error_recording_source.h"
#include "btree/tree.h"
#include "sqlite_compat/index_import.h"
#include "sqlite_compat/schema_check.h"
#include "sqlite_file/sqlite_file.h"
#include "sqlite_file/temporary_database.h"
#include "util/checksum.h"
#include "util/text.h"

namespace coldpage {
namespace {

// A malformed file is stored, with a warning.
Status CheckSchemaSize(PageSource& pages) {
  if (pages.GetPageCount() == 0) return {};
  return ReadUnlessMalformed(pages,
                             [](PageSource& source) -> Result<std::vector<SchemaEntry>> {
                               ASSIGN_OR_RETURN(const DatabaseHeader header,
                                                ReadDatabaseHeader(source));
                               return ReadSchema(source, header, kMaxSchemaBytes);
                             })
      .status();
}

}  // namespace

Result<ImportFile> ImportFile::Open(const EngineContext& engine, const std::string& path,
                                    const TransferOptions& options, bool can_block_writers,
                                    const std::shared_ptr<const TemporaryFile>& temporary_file) {
  constexpr uint64_t kMaxCopyMemoryBytes = 256 * kMiB;
  constexpr uint64_t kMaxWalMemoryBytes = 64 * kMiB;
  RETURN_IF_ERROR(ValidateFullTextChoices(options.full_text));
  ImportFile file;
  AddIndexChoices(options, file.source);
  SqliteFileOptions file_options{.can_block_writers = can_block_writers,
                                 .concurrency = engine.options.transfer_concurrency};
  std::error_code error;
  const uint64_t file_bytes = std::filesystem::file_size(path, error);
  if (options.file_copy_memory != nullptr && !error &&
      (!can_block_writers || file_bytes <= kMaxCopyMemoryBytes)) {
    file_options.can_block_writers = false;
    file_options.max_memory_bytes = std::min(file_bytes, kMaxCopyMemoryBytes);
    file_options.max_wal_bytes = kMaxWalMemoryBytes;
    uint64_t wal_bytes = std::filesystem::file_size(path + "-wal", error);
    wal_bytes = error ? 0 : std::min(wal_bytes, kMaxWalMemoryBytes);
    ASSIGN_OR_RETURN(file.memory, options.file_copy_memory->ReserveBytes(
                                      file_options.max_memory_bytes + wal_bytes));
  }
  ASSIGN_OR_RETURN(file.pages, temporary_file ? OpenTemporaryPages(temporary_file)
                                              : OpenSqliteFile(path, file_options));
  RETURN_IF_ERROR(CheckSchemaSize(*file.pages));
  if (!options.allows_missing_tables) {
    RETURN_IF_ERROR(CheckChosenTablesExist(*file.pages, options.full_text));
  }
  ASSIGN_OR_RETURN(file.page_checksums,
                   ComputePageChecksums(engine.runtime, *file.pages, file_options.concurrency));
  file.source.set_page_checksum(
      std::reduce(file.page_checksums.begin(), file.page_checksums.end()));
  file.source.set_metadata_hash(options.file_metadata_hash);
  return file;
}

Status ImportFile::PrepareIndexes(EngineContext& engine) {
  const size_t concurrency = engine.options.transfer_concurrency;
  ASSIGN_OR_RETURN(const MemoryPool::Grant check_memory,
                   engine.bulk_memory.ReserveWithLowPriority(
                       uint64_t{pages->GetPageCount()} * pages->GetPageSize(), 1));
  FullTextChoices full_text;
  for (const FullTextChoice& choice : source.full_text_choices()) {
    (choice.is_rebuilt() ? full_text.rebuilt_tables : full_text.kept_tables)
        .push_back(choice.table_name());
  }
  // A node limits SQLite's memory for the request's own thread only.
  ASSIGN_OR_RETURN(pages,
                   PrepareIndexesForImport(std::move(pages), full_text, warnings,
                                           engine.options.is_short_lived ? concurrency : 1,
                                           {source.keeps_indexes(), source.accepts_differences()}));
  if (warnings.empty()) return {};
  ASSIGN_OR_RETURN(page_checksums, ComputePageChecksums(engine.runtime, *pages, concurrency));
  return {};
}

void ImportFile::ClosePages(const TransferOptions& options, bool checks_pages) {
  if (pages->GetPageCount() == 0)
    warnings.emplace_back("the file is empty, so the database is too");
  if (options.report_warning)
    std::ranges::move(ListSchemaProblems(*pages), std::back_inserter(warnings));
  if (options.report_warning && checks_pages) {
    if (auto damage = FindFileDamage(*pages)) warnings.push_back(*std::move(damage));
  }
  pages.reset();
  memory.reservation.reset();
}

void ImportFile::ReportWarnings(const TransferOptions& options) const {
  if (options.report_warning) std::ranges::for_each(warnings, options.report_warning);
}

bool AddIndexChoices(const TransferOptions& options, ImportSource& source) {
  const std::string previous_bytes = source.SerializeAsString();
  if (options.keeps_indexes) source.set_keeps_indexes(true);
  if (options.accepts_differences) source.set_accepts_differences(true);
  const FullTextChoices& choices = options.full_text;
  auto& stored = *source.mutable_full_text_choices();
  for (const bool is_rebuilt : {true, false}) {
    for (const std::string& name : is_rebuilt ? choices.rebuilt_tables : choices.kept_tables) {
      const auto found =
          std::ranges::find(stored, ConvertToLowerCase(name), &FullTextChoice::table_name);
      FullTextChoice& choice = found == stored.end() ? *stored.Add() : *found;
      choice.set_table_name(ConvertToLowerCase(name));
      choice.set_is_rebuilt(is_rebuilt);
    }
  }
  return source.SerializeAsString() != previous_bytes;
}

uint64_t HashFilePath(const std::string& path) {
  std::error_code ignored;
  return ComputeChecksum(std::filesystem::weakly_canonical(path, ignored).string());
}

}  // namespace coldpage
