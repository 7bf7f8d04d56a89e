#include "db/manifest/backup_exclusion.h"

#include "db/manifest/manifest_ancestry.h"
#include "db/manifest/manifest_times.h"
#include "db/manifest/retention.h"
#include "fetch/retry_policy.h"
#include "format/keys.h"
#include "util/checksummed_payload.h"

namespace coldpage {
namespace {

// A key list is a checksummed payload of length-prefixed keys.
constexpr uint64_t kKeyListFormatVersion = 1;
constexpr size_t kNonceLength = 16;
constexpr Duration kReplacementMarkerLifetime = std::chrono::hours(24);

std::string GetKeyListPrefix(const std::string& database_name) {
  return fmt::format("deleting/{}-", database_name);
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
      !(marker->last_modified && HasReplacementMarkerExpired(scheduler, *marker->last_modified))) {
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

std::string GetReplacementMarkerKey(std::string_view database_name) {
  return GetDatabasePrefix(database_name) + "replacement";
}

bool HasReplacementMarkerExpired(FetchScheduler& scheduler, WallTime write_time) {
  return write_time + kReplacementMarkerLifetime <= ToWallTime(ReadClocks(scheduler).GetEarliest());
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

Status CheckNoPendingDeletion(FetchScheduler& scheduler, const std::string& database_name,
                              const std::function<bool(std::string_view)>& is_needed) {
  const FetchOptions options = MakeExclusionFetchOptions(database_name, Priority::kLarge);
  const std::string prefix = GetKeyListPrefix(database_name);
  const auto check_lists = [&](const StoreResponse& page) -> Status {
    for (const ListedObject& list : page.objects) {
      // Another database, or a store with the prefix `deleting`, can have keys with this prefix.
      if (list.key.size() != prefix.size() + kNonceLength) continue;
      ASSIGN_OR_RETURN(const bool has_needed_key,
                       HasNeededKey(scheduler, list.key, options, is_needed));
      if (!has_needed_key) continue;
      return MakeError(StatusCode::kBusy,
                       "a DELETE in the destination can still reach objects that the copy needs, "
                       "as its object {} records; repeat the backup when the cleanup, purge or "
                       "backup there has ended, and if the error remains, use a new destination",
                       list.key);
    }
    return {};
  };
  return scheduler.ListAll({.key = prefix, .delimiter = "/"}, options, check_lists);
}

Result<bool> DeleteDatabaseObjects(FetchScheduler& scheduler, const Manifest& manifest,
                                   const std::vector<ListedObject>& objects, Priority priority,
                                   bool keeps_key_list) {
  constexpr size_t kDeleteConcurrency = 16;
  const std::string& name = manifest.database_name();
  const FetchOptions options = MakeExclusionFetchOptions(name, priority);
  // Returns the object keys that have their flag set. A deleted hint costs only time.
  std::vector<char> is_pending(objects.size(), true);
  const auto encode_pending_keys = [&] {
    std::string keys;
    for (size_t index = 0; index < objects.size(); ++index) {
      const std::string& key = objects[index].key;
      if (is_pending[index] && ParseObjectKey(name, key)) AppendLengthPrefixed(keys, key);
    }
    return keys;
  };
  const auto delete_object = [&](size_t index) {
    const StoreRequest request{.method = StoreMethod::kDelete, .key = objects[index].key};
    FetchOptions single_attempt = options;
    single_attempt.should_retry = false;
    const Status status = scheduler.Execute(request, single_attempt).status();
    is_pending[index] = keeps_key_list || IsTransientError(status.code()) ||
                        status.code() == StatusCode::kCancelled;
    return IsTransientError(status.code()) ? scheduler.Execute(request, options).status() : status;
  };
  const auto delete_objects = [&]() -> Result<bool> {
    RETURN_IF_ERROR(
        RunInParallel(scheduler.GetRuntime(), objects.size(), kDeleteConcurrency, delete_object));
    return true;
  };
  const std::string selected_keys = encode_pending_keys();
  if (selected_keys.empty()) return delete_objects();

  const std::string list_key =
      fmt::format("{}{:016x}", GetKeyListPrefix(name), scheduler.GetRuntime().GenerateRandom());
  const auto store_list = [&](const std::string& keys) {
    StoreRequest request{.method = keys.empty() ? StoreMethod::kDelete : StoreMethod::kPut,
                         .key = list_key};
    if (!keys.empty()) request.body = Bytes(PrependChecksum(keys, kKeyListFormatVersion));
    return scheduler.Execute(std::move(request), options).status();
  };
  std::ranges::fill(is_pending, false);
  Result<bool> result = [&]() -> Result<bool> {
    RETURN_IF_ERROR(store_list(selected_keys));
    ASSIGN_OR_RETURN(const bool is_replaced, IsReplacedByBackup(scheduler, manifest, options));
    if (is_replaced) return false;
    return delete_objects();
  }();
  // After a failure the list has too many keys, which is safe.
  std::ignore = store_list(encode_pending_keys());
  return result;
}

}  // namespace coldpage
