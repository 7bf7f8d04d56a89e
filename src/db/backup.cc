#include "db/backup.h"

#include "db/catalog.h"
#include "db/confirmed_read.h"
#include "db/exclusive_write.h"
#include "db/manifest_writer.h"
#include "format/keys.h"

namespace coldpage {
namespace {

// The owner of every copied manifest. Any other writer replaces it.
constexpr uint64_t kBackupOwnerId = 2;
constexpr const char* kStoreIdKey = "store-id";
constexpr const char* kSourceIdKey = "backup-source-id";
constexpr int kMaxBackupAttemptCount = 6;

// Returns the content of `key`, or an empty string if it does not exist.
Result<std::string> ReadIdObject(FetchScheduler& scheduler, const std::string& key,
                                 const IntegrityCheck& is_intact = nullptr) {
  const Result<StoreResponse> response =
      ReadConfirmedObject(scheduler, key, MakeBackupFetchOptions(), is_intact);
  if (response.status().code() == StatusCode::kNotFound) return std::string();
  RETURN_IF_ERROR(response);
  return std::string(response->body.view());
}

// Returns the content of `key`, which is `initial_value` if the object did not exist.
Result<std::string> ReadOrCreateValue(FetchScheduler& scheduler, const std::string& key,
                                      const std::string& initial_value) {
  const auto is_initial = [&](std::string_view value) { return value == initial_value; };
  ASSIGN_OR_RETURN(std::string value, ReadIdObject(scheduler, key, is_initial));
  if (!value.empty()) return value;
  const Result<StoreResponse> response = scheduler.Execute(
      {.method = StoreMethod::kPut, .key = key, .if_none_match = "*", .body = Bytes(initial_value)},
      MakeBackupFetchOptions());
  if (response.status().code() != StatusCode::kPreconditionFailed) RETURN_IF_ERROR(response);
  return ReadIdObject(scheduler, key, is_initial);
}

// A backup writes kSourceIdKey before any database, so the listing comes first.
Status CheckIsUnusedOrBackup(FetchScheduler& destination) {
  Status status = destination.ListAll(
      {.delimiter = "/"}, MakeBackupFetchOptions(), [](const StoreResponse& page) -> Status {
        for (const std::string& prefix : page.common_prefixes) {
          if (prefix != kLeasePrefix && !ParseDatabasePrefix(prefix)) continue;
          return {StatusCode::kAlreadyExists,
                  "the destination has databases or nodes, and is no backup; use another "
                  "destination, or --force to replace the databases of the same names"};
        }
        return {};
      });
  if (status.code() != StatusCode::kAlreadyExists) return status;
  const Status id_status =
      destination.Execute({.key = kSourceIdKey}, MakeBackupFetchOptions()).status();
  return id_status.code() == StatusCode::kNotFound ? status : id_status;
}

Status CheckIsReplaceable(const Manifest& copy, const Manifest& original) {
  if (copy.state() == Manifest::ABSENT) return {};
  std::string_view reason;
  if (copy.owner().id() != kBackupOwnerId) {
    reason = "a node or command has taken its copy over";
  } else if (!ContinuesOrigin(copy, original) || copy.state_version() > original.state_version() ||
             copy.epoch() > original.epoch() ||
             (copy.state_id() != original.state_id() &&
              copy.state_version() == original.state_version())) {
    reason =
        "the source has lost the database that the backup holds, and now has another one; export "
        "the backup's if you need it";
  } else {
    return {};
  }
  return MakeError(StatusCode::kAlreadyExists, "{}; `--force --database {}` replaces it", reason,
                   copy.database_name());
}

// Omits the fields that a takeover or a release changes.
std::string SerializeStoredState(Manifest manifest) {
  manifest.clear_version();
  manifest.clear_epoch();
  manifest.clear_owner();
  manifest.clear_sealed_sequence();
  manifest.clear_commit_id();
  manifest.clear_history();
  manifest.clear_write_time();
  manifest.clear_expired_through_time();
  manifest.clear_request_log();
  manifest.clear_is_backup_unfinished();
  return manifest.SerializeAsString();
}

}  // namespace

Result<bool> HasBackup(FetchScheduler& scheduler) {
  const Status status = scheduler.Execute({.key = kStoreIdKey}, MakeBackupFetchOptions()).status();
  if (status.code() != StatusCode::kNotFound) RETURN_IF_ERROR(status);
  return status.ok();
}

Backup::Backup(Engine& source, FetchScheduler& destination, bool is_forced)
    : stores_{source.GetContext(), destination, is_forced} {}

Status Backup::CheckSourceIdentity() {
  const std::string random_id = fmt::format("{:016x}", stores_.source.runtime.GenerateRandom());
  ASSIGN_OR_RETURN(const std::string id,
                   ReadOrCreateValue(stores_.source.scheduler, kStoreIdKey, random_id));
  ASSIGN_OR_RETURN(const std::string destination_id,
                   ReadOrCreateValue(stores_.destination, kStoreIdKey, random_id + "-backup"));
  if (destination_id == id) {
    return {StatusCode::kInvalidArgument,
            "the destination is the source store, or a copy of its object \"store-id\""};
  }
  if (stores_.is_forced) {
    return stores_.destination
        .Execute({.method = StoreMethod::kPut, .key = kSourceIdKey, .body = Bytes(id)},
                 MakeBackupFetchOptions())
        .status();
  }
  ASSIGN_OR_RETURN(const std::string recorded_id,
                   ReadOrCreateValue(stores_.destination, kSourceIdKey, id));
  if (recorded_id == id) return {};
  return {StatusCode::kAlreadyExists,
          "the destination is a backup of another store, or the source has been emptied since; "
          "use another destination, or --force to replace the databases of the same names"};
}

Status Backup::Prepare() {
  if (!stores_.is_forced) RETURN_IF_ERROR(CheckIsUnusedOrBackup(stores_.destination));
  RETURN_IF_ERROR(ProbeConditionalWrites(stores_.destination));
  RETURN_IF_ERROR(CheckSourceIdentity());
  RETURN_IF_ERROR(CopyFormatObject(stores_.source.scheduler, stores_.destination));
  return stores_.source.scheduler.ListAll(
      {.key = "fleet/"}, MakeBackupFetchOptions(), [&](const StoreResponse& page) {
        return RunInParallel(stores_.source.runtime, page.objects.size(),
                             BackupObjects::kConcurrency,
                             [&](size_t index) { return stores_.CopyHint(page.objects[index]); });
      });
}

Result<std::vector<std::string>> Backup::ListDatabaseNames() const {
  std::vector<std::string> names;
  RETURN_IF_ERROR(ListDatabasePrefixes(stores_.source.scheduler, [&](const auto& page) {
    names.insert(names.end(), page.begin(), page.end());
    return Status();
  }));
  return names;
}

Result<bool> Backup::CopyDatabase(const std::string& database_name) {
  for (int attempt_count = 1;; ++attempt_count) {
    Result<bool> result = TryCopyDatabase(database_name, attempt_count > 1);
    // An object can expire during the copy, a transfer can damage it, and another backup can run.
    const StatusCode code = result.status().code();
    if (attempt_count == kMaxBackupAttemptCount ||
        (code != StatusCode::kCorrupt && code != StatusCode::kPreconditionFailed)) {
      return result;
    }
  }
}

Result<bool> Backup::TryCopyDatabase(const std::string& database_name, bool is_repeated) {
  ASSIGN_OR_RETURN(const ManifestPointer previous,
                   ReadReplaceableManifest(stores_.destination, database_name));
  ASSIGN_OR_RETURN(const ManifestPointer current,
                   ReadManifest(stores_.source.scheduler, database_name, Priority::kLarge));
  const Manifest& copy = previous->manifest;
  if (copy.state() == Manifest::ABSENT && !previous->etag.empty() && !stores_.is_forced) {
    return MakeError(StatusCode::kCorrupt,
                     "the manifest of its copy is damaged; `--force --database {}` replaces it",
                     database_name);
  }
  Manifest manifest = current->manifest;
  // An unfinished import must not hide the delete or purge that preceded it.
  if (manifest.state() == Manifest::CREATING && !previous->etag.empty()) {
    ConvertToTombstone(manifest);
  }
  if (manifest.state() != Manifest::LIVE && manifest.state() != Manifest::DELETED) return false;
  manifest.clear_owner();
  manifest.mutable_owner()->set_id(kBackupOwnerId);
  manifest.clear_read_takeover_time();
  manifest.clear_reserved_until();

  const bool is_taken_over = copy.owner().id() != kBackupOwnerId;
  const bool is_current = SerializeStoredState(manifest) == SerializeStoredState(copy) &&
                          !(stores_.is_forced && is_taken_over);
  // An attempt that lost to another backup can have copied what that one had deleted.
  const bool checks_objects =
      stores_.is_forced || (!is_taken_over && (is_repeated || copy.is_backup_unfinished()));
  const bool is_purged =
      manifest.state() == Manifest::DELETED && manifest.deleted_databases().empty();
  if (is_current && !checks_objects && !is_purged) return false;
  if (!is_current && !stores_.is_forced) RETURN_IF_ERROR(CheckIsReplaceable(copy, manifest));

  BackupObjects objects(stores_, copy, manifest);
  RETURN_IF_ERROR(
      objects.CopyObjects(checks_objects || copy.lineage_id() != manifest.lineage_id()));
  ManifestPointer saved = previous;
  if (!is_current) {
    ASSIGN_OR_RETURN(
        saved, WriteManifestCopy(*previous, manifest,
                                 objects.HasUnneededObjects() || !objects.CheckIsComplete().ok()));
  }
  RETURN_IF_ERROR(objects.DeleteUnneededObjects());
  RETURN_IF_ERROR(objects.CheckIsComplete());
  if (saved->manifest.is_backup_unfinished() && saved->manifest.owner().id() == kBackupOwnerId) {
    const Status status =
        WriteManifestCopy(*saved, saved->manifest, /*is_unfinished=*/false).status();
    // After a concurrent write, the flag is that backup's.
    if (status.code() != StatusCode::kPreconditionFailed) RETURN_IF_ERROR(status);
  }
  return !is_current || objects.HasCopiedObjects() || objects.HasUnneededObjects();
}

Result<ManifestPointer> Backup::WriteManifestCopy(const StoredManifest& previous, Manifest manifest,
                                                  bool is_unfinished) const {
  manifest.set_is_backup_unfinished(is_unfinished);
  ASSIGN_OR_RETURN(StoreRequest request, CreateManifestRequest(previous, manifest));
  ASSIGN_OR_RETURN(StoreResponse response,
                   stores_.destination.Execute(std::move(request), MakeBackupFetchOptions()));
  return std::make_shared<StoredManifest>(
      StoredManifest{std::move(manifest), std::move(response.etag)});
}

}  // namespace coldpage
