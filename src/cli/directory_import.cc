#include "cli/directory_import.h"

#include <atomic>
#include <filesystem>

#include "cli/directory_listing.h"
#include "cli/terminal.h"
#include "db/lifecycle/lifecycle.h"
#include "db/transfer/import_source.h"
#include "util/log.h"

namespace coldpage {
namespace {

// Size classes share fleet-wide objects, so they are stored in batches.
constexpr size_t kImportsPerSizeClassBatch = 256;

void StoreSizeClasses(Engine& engine) {
  if (const Status status = engine.StoreFleetChanges(); !status.ok()) {
    GetLogger().warn("store size classes: {}", status.ToString());
  }
}

// Returns false if the file is already imported.
Result<bool> ImportUnlessPresent(Engine& engine, const std::string& path, const std::string& name,
                                 const TransferOptions& options) {
  const Status status = ImportDatabase(engine, path, name, options);
  RETURN_IF_ERROR(status.code() == StatusCode::kAlreadyExists
                      ? CheckFileIsImported(engine, path, name, options)
                      : status);
  return status.ok();
}

}  // namespace

Status ImportDirectory(Engine& engine, const std::string& directory,
                       const DirectoryImportOptions& options, const TransferOptions& transfer,
                       const BulkOptions& bulk) {
  // Files move between stores and releases, so their shards do not depend on the store.
  ASSIGN_OR_RETURN(const auto database_names,
                   ListDatabaseFiles(directory, options.includes_subdirectories, bulk.shard));
  std::vector<std::string> file_names;
  file_names.reserve(database_names.size());
  for (const auto& [file_name, database_name] : database_names) file_names.push_back(file_name);
  std::atomic<size_t> imported_count = 0;
  std::atomic<uint64_t> byte_count = 0;
  const auto import_file = [&](const std::string& file_name) -> Result<ItemOutcome> {
    const auto path = std::filesystem::path(directory) / file_name;
    const std::string& name = database_names.at(file_name);
    TransferOptions file_options = transfer;
    file_options.stores_size_class = false;
    file_options.prefers_fast_compression = true;
    file_options.file_metadata_hash = HashFileMetadata(path);
    file_options.report_warning = std::bind_front(PrintWarning, file_name);
    const auto store_file = options.should_update ? UpdateDatabase : ImportUnlessPresent;
    ASSIGN_OR_RETURN(const bool has_changed, store_file(engine, path, name, file_options));
    if (!has_changed) return ItemOutcome::kSkipped;
    std::error_code error;
    const uint64_t file_bytes = std::filesystem::file_size(path, error);
    if (!error) byte_count += file_bytes;
    if (++imported_count % kImportsPerSizeClassBatch == 0) StoreSizeClasses(engine);
    return ItemOutcome::kDone;
  };
  Status status = RunBulkJob(
      file_names, bulk,
      {"import", options.should_update ? "unchanged" : "already exist", &byte_count}, import_file);
  StoreSizeClasses(engine);
  return status;
}

}  // namespace coldpage
