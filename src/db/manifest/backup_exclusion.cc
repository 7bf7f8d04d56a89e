#include "db/manifest/backup_exclusion.h"

#include "db/manifest/manifest_ancestry.h"
#include "db/manifest/manifest_times.h"
#include "db/manifest/retention.h"
#include "format/keys.h"
#include "util/checksummed_payload.h"

namespace coldpage {
namespace {

// A key list is a checksummed payload of length-prefixed keys.
constexpr uint64_t kKeyListFormatVersion = 1;
constexpr std::string_view kKeyListDirectory = "deleting/";
constexpr Duration kExclusionLifetime = std::chrono::hours(24);
constexpr Duration kDeletionWaitTimeout = std::chrono::seconds(10);
constexpr Duration kKeyListPollInterval = std::chrono::milliseconds(250);

std::string GetKeyListPrefix(const std::string& database_name) {
  return fmt::format("{}{}-", kKeyListDirectory, database_name);
}

// The directory can have other objects, such as those of a store with that prefix.
bool IsKeyListKey(std::string_view key) {
  constexpr size_t kNonceLength = 16;
  const size_t dash_index = key.find_last_not_of("0123456789abcdef");
  return key.starts_with(kKeyListDirectory) && key[dash_index] == '-' &&
         key.size() == dash_index + 1 + kNonceLength &&
         ValidateDatabaseName(key.substr(0, dash_index).substr(kKeyListDirectory.size())).ok();
}

FetchOptions MakeExclusionFetchOptions(const std::string& database_name, Priority priority) {
  return {.context = {.priority = priority, .reason = "cleanup"}, .tenant = database_name};
}

// In the failback of an unchanged database, only the owner differs between the two manifests.
std::string FormatReplacementMarker(const Manifest& replaced) {
  return fmt::format("{:016x} {}", replaced.commit_id(), replaced.owner().id() == kBackupOwnerId);
}

// The backup deletes its marker after its manifest write, so the marker is read first.
Result<bool> IsReplacedByBackup(FetchScheduler& scheduler, const Manifest& manifest,
                                const FetchOptions& options) {
  const std::string& name = manifest.database_name();
  const Result<StoreResponse> marker =
      scheduler.Execute({.key = GetReplacementMarkerKey(name)}, options);
  if (marker.status().code() != StatusCode::kNotFound) RETURN_IF_ERROR(marker);
  ASSIGN_OR_RETURN(const ManifestPointer stored,
                   ReadManifest(scheduler, name, options.context.priority));
  const Manifest& latest = stored->manifest;
  if (marker.ok() && marker->body.view() == FormatReplacementMarker(latest) &&
      !(marker->last_modified && HasExclusionExpired(scheduler, *marker->last_modified))) {
    return true;
  }
  return HasDiverged(manifest, latest) ||
         (latest.owner().id() == kBackupOwnerId && latest.commit_id() != manifest.commit_id());
}

// A damaged list can have any key.
Result<bool> HasNeededKey(FetchScheduler& scheduler, const std::string& list_key,
                          const FetchOptions& options,
                          const std::function<bool(std::string_view)>& is_needed) {
  const Result<StoreResponse> response = scheduler.Execute({.key = list_key}, options);
  if (response.status().code() == StatusCode::kNotFound) return false;
  RETURN_IF_ERROR(response);
  ByteReader reader = OpenChecksummedPayload(response->body.view(), kKeyListFormatVersion);
  while (reader.ok() && !reader.IsAtEnd()) {
    if (is_needed(reader.ReadLengthPrefixed())) return true;
  }
  return !reader.ok();
}

}  // namespace

// It sorts after the objects, so a listing that has a copied object reaches it later.
std::string GetReplacementMarkerKey(std::string_view database_name) {
  return GetDatabasePrefix(database_name) + "replacement";
}

bool HasExclusionExpired(FetchScheduler& scheduler, WallTime write_time) {
  return write_time + kExclusionLifetime <= ToWallTime(ReadClocks(scheduler).GetEarliest());
}

Status WriteReplacementMarker(FetchScheduler& scheduler, const Manifest& replaced) {
  const std::string& name = replaced.database_name();
  return scheduler
      .Execute({.method = StoreMethod::kPut,
                .key = GetReplacementMarkerKey(name),
                .body = Bytes(FormatReplacementMarker(replaced))},
               MakeExclusionFetchOptions(name, Priority::kLarge))
      .status();
}

Status WaitForDeletions(FetchScheduler& scheduler, const std::string& database_name,
                        const std::function<bool(std::string_view)>& is_needed) {
  const FetchOptions options = MakeExclusionFetchOptions(database_name, Priority::kLarge);
  Runtime& runtime = scheduler.GetRuntime();
  const TimePoint deadline = runtime.GetTime() + kDeletionWaitTimeout;
  const auto wait_for_lists = [&](const StoreResponse& page) -> Status {
    for (const ListedObject& list : page.objects) {
      while (IsKeyListKey(list.key) && !HasExclusionExpired(scheduler, list.last_modified)) {
        ASSIGN_OR_RETURN(const bool has_needed_key,
                         HasNeededKey(scheduler, list.key, options, is_needed));
        if (!has_needed_key) break;
        if (runtime.GetTime() >= deadline) {
          return MakeError(
              StatusCode::kBusy,
              "a cleanup, purge or backup in the destination is deleting objects that the copy "
              "needs; "
              "repeat the backup when it has finished. If its process was killed, first delete the "
              "destination's object {}, which expires after a day",
              list.key);
        }
        runtime.SleepFor(kKeyListPollInterval);
      }
    }
    return {};
  };
  return scheduler.ListAll({.key = GetKeyListPrefix(database_name)}, options, wait_for_lists);
}

Status DeleteExpiredKeyLists(FetchScheduler& scheduler) {
  const FetchOptions options = MakeExclusionFetchOptions("", Priority::kBackground);
  const auto delete_lists = [&](const StoreResponse& page) -> Status {
    for (const ListedObject& list : page.objects) {
      if (!IsKeyListKey(list.key) || !HasExclusionExpired(scheduler, list.last_modified)) continue;
      RETURN_IF_ERROR(
          scheduler.Execute({.method = StoreMethod::kDelete, .key = list.key}, options));
    }
    return {};
  };
  return scheduler.ListAll({.key = std::string(kKeyListDirectory)}, options, delete_lists);
}

Result<bool> DeleteDatabaseObjects(FetchScheduler& scheduler, const Manifest& manifest,
                                   const std::vector<ListedObject>& objects, Priority priority) {
  constexpr size_t kDeleteConcurrency = 16;
  const std::string& name = manifest.database_name();
  const FetchOptions options = MakeExclusionFetchOptions(name, priority);
  std::string key_list;
  for (const ListedObject& object : objects) {
    if (ParseObjectKey(name, object.key)) AppendLengthPrefixed(key_list, object.key);
  }
  const auto delete_key = [&](const std::string& key) {
    return scheduler.Execute({.method = StoreMethod::kDelete, .key = key}, options).status();
  };
  const auto delete_objects = [&]() -> Result<bool> {
    RETURN_IF_ERROR(RunInParallel(scheduler.GetRuntime(), objects.size(), kDeleteConcurrency,
                                  [&](size_t index) { return delete_key(objects[index].key); }));
    return true;
  };
  if (key_list.empty()) return delete_objects();

  const std::string list_key =
      fmt::format("{}{:016x}", GetKeyListPrefix(name), scheduler.GetRuntime().GenerateRandom());
  Result<bool> result = [&]() -> Result<bool> {
    RETURN_IF_ERROR(
        scheduler.Execute({.method = StoreMethod::kPut,
                           .key = list_key,
                           .body = Bytes(PrependChecksum(key_list, kKeyListFormatVersion))},
                          options));
    ASSIGN_OR_RETURN(const bool is_replaced, IsReplacedByBackup(scheduler, manifest, options));
    if (is_replaced) return false;
    return delete_objects();
  }();
  // A list that remains only delays a forced backup.
  std::ignore = delete_key(list_key);
  return result;
}

}  // namespace coldpage
