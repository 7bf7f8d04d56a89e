#pragma once

// The operations behind the CLI and the admin API. All block, and all work with or without nodes.

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "db/base/name_listing.h"
#include "db/engine/engine.h"
#include "sqlite_compat/full_text_import.h"
#include "util/file_descriptor.h"

namespace coldpage {

class MemoryPool;

using ProgressCallback = std::function<void(uint64_t finished_count, uint64_t total_count)>;

Status CreateDatabase(Engine& engine, const std::string& database_name);

struct DeleteOptions {
  // Otherwise a database with labels, or a delete that cannot be undone, gets kAlreadyExists.
  bool is_forced = false;
  // Called if the delete cannot be undone. By default, that is logged.
  std::function<void(const std::string&)> report_warning;
};

// db/lifecycle/deletion.h has undelete and purge.
Status DeleteDatabase(Engine& engine, const std::string& database_name,
                      const DeleteOptions& options = {});

// Returns `shard` with the definition that the store's shards have.
Result<NameShard> ResolveShard(Engine& engine, NameShard shard);

struct ListOptions {
  NameShard shard;
  std::function<bool(const std::string&)> is_selected;  // Null selects every name.
  // A name whose manifest request fails is visited, so that a bulk command fails for
  // that database only. Otherwise it is omitted, and the error of a failed read is returned at the
  // end.
  bool visits_unreadable = true;
};

// Streams the names of the databases that exist, in hash order, until `visit` returns an error.
Status ListDatabases(Engine& engine, const std::function<Status(const std::string&)>& visit,
                     const ListOptions& options = {});

class TemporaryFile;

struct TransferOptions {
  bool should_overwrite = false;
  // Import with `should_overwrite`: a name without any object can have lost them all, so it gets a
  // recovery too. That revokes its tokens, and sends a request to each node.
  bool recovers_unused_name = false;
  std::string version_selector;  // Export and fork: see Database::BeginReadAt. Empty for current.
  std::optional<uint64_t> max_bytes;  // Fork: the size limit that the database gets with its pages.
  // False if the caller runs Engine::StoreFleetChanges after a batch of imports or forks.
  bool stores_size_class = true;
  // Import: a small file needs 40% less CPU time, and 1 to 2% more stored bytes. That pays only
  // for many files. See journal/cutover.md.
  bool prefers_fast_compression = false;
  // Import: the result of HashFileMetadata before the call, or zero.
  uint64_t file_metadata_hash = 0;
  bool keeps_indexes = false;        // Import: see IndexChoices.
  bool accepts_differences = false;  // Likewise.
  FullTextChoices full_text;         // Import: an update adds those of the earlier imports.
  // Import: `full_text` can name tables that the file lacks, because it applies to many files.
  bool allows_missing_tables = false;
  // Optional. An import copies its file into this memory, and then neither locks it nor uses
  // TMPDIR.
  MemoryPool* file_copy_memory = nullptr;
  ProgressCallback report_progress;  // Optional. Counts bytes.
  // Optional. An import passes it each result of ListSchemaProblems.
  std::function<void(const std::string&)> report_warning;
  // Optional. An import calls it after reading the file, and publishes nothing if it fails.
  std::function<Status()> verify_file;
  // Optional. An export passes it each page that it writes, from several tasks at once. An error
  // ends the export.
  std::function<Status(uint64_t offset, std::string_view page)> observe_write;
  // Optional. See ExportOptions. An export of an unchanged import does not call it.
  std::function<Status(TemporaryFile&, uint32_t page_size)> modify_file;
};

Status ImportDatabase(Engine& engine, const std::string& file_path,
                      const std::string& database_name, const TransferOptions& options = {});
// As ImportDatabase, but uploads only the pages that differ from an existing database. Returns
// whether any did. Unless `should_overwrite`, returns kAlreadyExists if anything but an update has
// changed the database's pages since its import.
Result<bool> UpdateDatabase(Engine& engine, const std::string& file_path,
                            const std::string& database_name, const TransferOptions& options = {});
Status ExportDatabase(Engine& engine, const std::string& database_name,
                      const std::string& file_path, const TransferOptions& options = {});
Status ForkDatabase(Engine& engine, const std::string& source_name,
                    const std::string& database_name, const TransferOptions& options = {});

struct VersionInfo {
  uint64_t version = 0;
  WallTime time;
  std::string label;
  uint64_t database_bytes = 0;
  bool is_current = false;
};

struct VersionRange {
  std::string start;  // A version number or a time. Empty for the oldest version.
  uint64_t max_count = UINT64_MAX;
};

// Streams the versions, oldest first and once for each label, until `visit` returns an error.
Status ListVersions(Engine& engine, const std::string& database_name, const VersionRange& range,
                    const std::function<Status(const VersionInfo&)>& visit);
// Returns the version that `selector` names now, and replaces `selector` by its number, so that
// the operation that follows reads the version that its caller reports.
Result<VersionInfo> ResolveSelector(Engine& engine, const std::string& database_name,
                                    std::string& selector);
// Retains the current version under `label`, until DeleteSnapshotLabel.
Result<VersionInfo> CreateSnapshotLabel(Engine& engine, const std::string& database_name,
                                        const std::string& label);
Status DeleteSnapshotLabel(Engine& engine, const std::string& database_name,
                           const std::string& label);

struct RestoreReport {
  VersionInfo source;
  VersionInfo published;
};

// Publishes the pages of a retained version as a new version. With a `run_id`, see
// db/lifecycle/bulk_restore.h: the result is kAlreadyExists if that run has restored the database,
// and the size class waits for Engine::StoreFleetChanges.
Result<RestoreReport> RestoreDatabase(Engine& engine, const std::string& database_name,
                                      const std::string& version_selector, uint64_t run_id = 0);

// With `erases_garbage`, only past versions have bytes of replaced pages afterwards. Otherwise this
// is the compaction that writers run, which keeps objects with little garbage.
Status CompactDatabase(Engine& engine, const std::string& database_name,
                       bool erases_garbage = false);

struct CleanupReport {
  uint64_t deleted_object_count = 0;
  uint64_t deleted_bytes = 0;
  uint64_t expired_version_count = 0;
};

Result<CleanupReport> CollectGarbage(Engine& engine, const std::string& database_name,
                                     bool is_dry_run);

struct BulkCleanupOptions {
  bool is_dry_run = false;
  NameShard shard;
  size_t job_count = 32;
};

// Streams over every database prefix, deleted databases included. Stops if `visit` returns an
// error.
Status CollectAllGarbage(
    Engine& engine, const BulkCleanupOptions& options,
    const std::function<Status(const std::string&, const Result<CleanupReport>&)>& visit);

struct RoleSummary {
  std::string role;
  uint64_t object_count = 0;
  uint64_t stored_bytes = 0;
};

struct DatabaseInfo {
  std::string name;
  uint32_t format_version = 0;
  uint64_t version = 0;
  uint64_t epoch = 0;
  std::string owner;
  uint32_t page_size = 0;
  uint32_t page_count = 0;
  uint64_t manifest_bytes = 0;
  uint64_t retained_version_count = 0;
  std::vector<RoleSummary> roles;
  uint64_t stored_bytes = 0;  // Everything under the database's prefix, hints included.
};

Result<DatabaseInfo> InspectDatabase(Engine& engine, const std::string& database_name);

struct VerifyReport {
  uint64_t version_count = 0;
  uint64_t object_count = 0;
  uint64_t checked_bytes = 0;
  std::vector<std::string> problems;  // Empty if every object is intact.
};

// Reads every object of every retained version from the store, not from a cache.
Result<VerifyReport> VerifyDatabase(Engine& engine, const std::string& database_name,
                                    const ProgressCallback& report_progress = {});

}  // namespace coldpage
