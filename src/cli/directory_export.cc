#include "cli/directory_export.h"

#include <filesystem>

#include "cli/export_warnings.h"
#include "db/import_source.h"

namespace coldpage {

Status ExportDirectory(Engine& engine, const std::string& directory, bool should_overwrite,
                       const BulkOptions& options) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return MakeError(StatusCode::kIoError, "create {}: {}", directory, error.message());
  std::vector<std::string> names;
  RETURN_IF_ERROR(ListDatabases(engine, [&](const std::string& name) {
    if (options.shard.ContainsDatabase(name)) names.push_back(name);
    return Status();
  }));
  std::atomic<uint64_t> byte_count = 0;
  const auto export_database = [&](const std::string& name) -> Result<ItemOutcome> {
    const auto path = std::filesystem::path(directory) / (name + ".db");
    const Status status =
        ExportDatabase(engine, name, path, {.should_overwrite = should_overwrite});
    std::error_code size_error;
    const uint64_t file_bytes = std::filesystem::file_size(path, size_error);
    if (status.code() == StatusCode::kAlreadyExists && !size_error) {
      RETURN_IF_ERROR(CheckFileIsExported(engine, path, name));
      return ItemOutcome::kSkipped;
    }
    RETURN_IF_ERROR(status);
    PrintExportWarnings(name, path);
    if (!size_error) byte_count += file_bytes;
    return ItemOutcome::kDone;
  };
  return RunBulkJob(names, options, {"export", "the file is current", &byte_count},
                    export_database);
}

}  // namespace coldpage
