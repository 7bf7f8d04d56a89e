#include "cli/directory_import.h"

#include <atomic>
#include <filesystem>

#include "cli/directory_listing.h"
#include "cli/terminal.h"
#include "db/import_source.h"
#include "db/lifecycle.h"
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

}  // namespace

Status ImportDirectory(Engine& engine, const std::string& directory, bool should_overwrite,
                       bool includes_subdirectories, const BulkOptions& options) {
  ASSIGN_OR_RETURN(const auto database_names,
                   ListDatabaseFiles(directory, includes_subdirectories));
  std::vector<std::string> file_names;
  file_names.reserve(database_names.size());
  for (const auto& [file_name, database_name] : database_names) file_names.push_back(file_name);
  std::atomic<size_t> imported_count = 0;
  const auto import_file = [&](const std::string& file_name) -> Result<ItemOutcome> {
    const auto path = std::filesystem::path(directory) / file_name;
    const std::string& name = database_names.at(file_name);
    const Status status =
        ImportDatabase(engine, path, name,
                       {.should_overwrite = should_overwrite,
                        .stores_size_class = false,
                        .file_metadata_hash = HashFileMetadata(path),
                        .report_warning = std::bind_front(PrintWarning, file_name)});
    if (status.code() == StatusCode::kAlreadyExists) {
      RETURN_IF_ERROR(CheckFileIsImported(engine, path, name));
      return ItemOutcome::kSkipped;
    }
    RETURN_IF_ERROR(status);
    if (++imported_count % kImportsPerSizeClassBatch == 0) StoreSizeClasses(engine);
    return ItemOutcome::kDone;
  };
  Status status = RunBulkJob(file_names, options, {"import", "already exist"}, import_file);
  StoreSizeClasses(engine);
  return status;
}

}  // namespace coldpage
