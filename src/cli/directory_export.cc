#include "cli/directory_export.h"

#include <filesystem>

#include "btree/virtual_table_definition.h"
#include "cli/export_warnings.h"
#include "db/manifest/page_checksums.h"
#include "db/transfer/import_source.h"
#include "db/transfer/temporary_transfer.h"
#include "server/jobs/job_operation.h"
#include "sqlite_file/sqlite_file.h"
#include "sqlite_file/temporary_database.h"
#include "vfs/fts5_export.h"

namespace coldpage {
namespace {

bool HasFts5Table(PageSource& pages) {
  const Result<DatabaseHeader> header = ReadDatabaseHeader(pages);
  if (!header.ok()) return false;
  const Result<std::vector<SchemaEntry>> schema = ReadSchema(pages, *header);
  return schema.ok() && std::ranges::any_of(*schema, [](const SchemaEntry& entry) {
           return IsVirtualTable(entry) && VirtualTableDefinition(entry).IsFts5();
         });
}

// As CheckFileIsExported, but also accepts a file whose export optimized an FTS5 table.
Status CheckFileIsCurrent(Engine& engine, const std::string& path, const std::string& name) {
  Status status = CheckFileIsExported(engine, path, name);
  if (status.code() != StatusCode::kAlreadyExists) return status;
  ASSIGN_OR_RETURN(const auto pages, OpenSqliteFile(path));
  if (!HasFts5Table(*pages)) return status;
  ASSIGN_OR_RETURN(const auto expected_file, CreateTemporaryFile());
  RETURN_IF_ERROR(
      ExportDatabase(engine, name, *expected_file, {.modify_file = Fts5ExportOptimizer()}));
  ASSIGN_OR_RETURN(const auto expected_pages, OpenTemporaryPages(expected_file));
  ASSIGN_OR_RETURN(const auto actual, ComputePageChecksums(engine.GetRuntime(), *pages, 1));
  ASSIGN_OR_RETURN(const auto expected,
                   ComputePageChecksums(engine.GetRuntime(), *expected_pages, 1));
  return actual == expected ? Status() : status;
}

}  // namespace

Status ExportDirectory(Engine& engine, const std::string& directory, bool should_overwrite,
                       const BulkOptions& options) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return MakeError(StatusCode::kIoError, "create {}: {}", directory, error.message());
  std::vector<std::string> names;
  const auto add_name = [&](const std::string& name) {
    names.push_back(name);
    return Status();
  };
  // The shard is that of ImportDirectory, in every store.
  RETURN_IF_ERROR(ListDatabases(engine, add_name, {.shard = options.shard}));
  std::atomic<uint64_t> byte_count = 0;
  const auto export_database = [&](const std::string& name) -> Result<ItemOutcome> {
    const auto path = std::filesystem::path(directory) / (name + ".db");
    const Status status = ExportDatabase(
        engine, name, path,
        {.should_overwrite = should_overwrite, .modify_file = Fts5ExportOptimizer()});
    std::error_code size_error;
    const uint64_t file_bytes = std::filesystem::file_size(path, size_error);
    if (status.code() == StatusCode::kAlreadyExists && !size_error) {
      RETURN_IF_ERROR(CheckFileIsCurrent(engine, path, name));
      return ItemOutcome::kSkipped;
    }
    RETURN_IF_ERROR(status);
    PrintExportWarnings(name, path);
    if (!size_error) byte_count += file_bytes;
    return ItemOutcome::kDone;
  };
  return RunBulkJob(names, options, {"export", "the file is current", &byte_count},
                    [&](const std::string& name) {
                      return SkipDeletedDatabase(engine, name, export_database(name));
                    });
}

}  // namespace coldpage
