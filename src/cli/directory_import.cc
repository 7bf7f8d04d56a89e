#include "cli/directory_import.h"

#include <algorithm>
#include <atomic>
#include <filesystem>
#include <fstream>

#include "btree/database_header.h"
#include "db/lifecycle.h"
#include "util/log.h"

namespace coldpage {
namespace {

// Size classes share fleet-wide objects, so they are stored in batches.
constexpr size_t kImportsPerSizeClassBatch = 256;

std::string_view GetDatabaseName(std::string_view file_name) {
  for (const std::string_view extension : {".db", ".sqlite", ".sqlite3"}) {
    if (file_name.ends_with(extension)) {
      return file_name.substr(0, file_name.size() - extension.size());
    }
  }
  return file_name;
}

bool HasDatabaseMagic(const std::filesystem::path& path) {
  std::string bytes(kDatabaseMagic.size(), '?');
  std::ifstream(path, std::ios::binary).read(bytes.data(), kDatabaseMagic.size());
  return bytes == kDatabaseMagic;
}

bool IsDatabaseFile(const std::filesystem::path& path) {
  const std::string name = path.filename();
  if (name.starts_with('.')) return false;
  const bool has_journal_suffix =
      name.ends_with("-wal") || name.ends_with("-shm") || name.ends_with("-journal");
  return !has_journal_suffix || HasDatabaseMagic(path);
}

Result<std::vector<std::string>> ListDatabaseFiles(const std::string& directory) {
  std::vector<std::string> file_names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    std::error_code type_error;  // The import of such an entry reports it.
    if (IsDatabaseFile(entry->path()) && !entry->is_directory(type_error)) {
      file_names.push_back(entry->path().filename());
    }
  }
  if (error) return MakeError(StatusCode::kIoError, "list {}: {}", directory, error.message());
  std::ranges::sort(file_names, {}, GetDatabaseName);
  const auto duplicate = std::ranges::adjacent_find(file_names, {}, GetDatabaseName);
  if (duplicate != file_names.end()) {
    return MakeError(StatusCode::kInvalidArgument, "{} and {} would both be database {}",
                     duplicate[0], duplicate[1], GetDatabaseName(*duplicate));
  }
  return file_names;
}

void StoreSizeClasses(Engine& engine) {
  if (const Status status = engine.GetFleetState().StoreChanges(); !status.ok()) {
    GetLogger().warn("store size classes: {}", status.ToString());
  }
}

}  // namespace

Status ImportDirectory(Engine& engine, const std::string& directory, bool should_overwrite,
                       const BulkOptions& options) {
  ASSIGN_OR_RETURN(const std::vector<std::string> file_names, ListDatabaseFiles(directory));
  std::atomic<size_t> imported_count = 0;
  const auto import_file = [&](const std::string& file_name) -> Result<ItemOutcome> {
    const Status status =
        ImportDatabase(engine, std::filesystem::path(directory) / file_name,
                       std::string(GetDatabaseName(file_name)),
                       {.should_overwrite = should_overwrite, .stores_size_class = false});
    if (status.code() == StatusCode::kAlreadyExists) return ItemOutcome::kSkipped;
    RETURN_IF_ERROR(status);
    if (++imported_count % kImportsPerSizeClassBatch == 0) StoreSizeClasses(engine);
    return ItemOutcome::kDone;
  };
  Status status = RunBulkJob(file_names, options, {"import", "already exist"}, import_file);
  StoreSizeClasses(engine);
  return status;
}

}  // namespace coldpage
