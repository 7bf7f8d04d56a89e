#include "db/base/store_id.h"

#include <map>

#include "fetch/conditional_object.h"
#include "util/mutex.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr const char* kStoreIdKey = "store-id";
constexpr const char* kRecoveryTimeKey = "recovery-time";
constexpr std::string_view kPendingRecoveryTime = "pending";

FetchOptions MakeStoreIdFetchOptions() {
  return {.context = {.priority = Priority::kControl, .reason = "store id"}};
}

Result<bool> HasStoreIdObject(FetchScheduler& scheduler, const char* key) {
  const Status status = scheduler.Execute({.key = key}, MakeStoreIdFetchOptions()).status();
  if (status.code() != StatusCode::kNotFound) RETURN_IF_ERROR(status);
  return status.ok();
}

// The object has no checksum, so only a second read confirms a time.
Status UpdateRecoveryTime(FetchScheduler& scheduler, const ConditionalObject::Edit& edit) {
  const ConditionalObject object(
      scheduler, kRecoveryTimeKey, MakeStoreIdFetchOptions(),
      [](std::string_view value) { return value == kPendingRecoveryTime; });
  return object.UpdateObject(edit, {.max_attempt_count = 8});
}

struct BackupStateCache {
  Mutex mutex;
  std::map<std::weak_ptr<ObjectStore>, bool, std::owner_less<>> states GUARDED_BY(mutex);
};

}  // namespace

Result<std::string> ReadOrCreateValue(FetchScheduler& scheduler, const std::string& key,
                                      const std::string& initial_value) {
  const ConditionalObject object(scheduler, key, MakeStoreIdFetchOptions(),
                                 [&](std::string_view value) { return value == initial_value; });
  ASSIGN_OR_RETURN(StoreResponse stored, object.ReadObject());
  if (stored.etag.empty()) {
    RETURN_IF_ERROR(object.WriteUnlessChanged("", Bytes(initial_value)));
    ASSIGN_OR_RETURN(stored, object.ReadObject());
  }
  if (!stored.etag.empty()) return std::string(stored.body.view());
  return MakeError(StatusCode::kNotFound, "the object {:?} is missing after its creation", key);
}

Result<std::string> ReadOrCreateStoreId(FetchScheduler& scheduler) {
  return ReadOrCreateValue(scheduler, kStoreIdKey,
                           fmt::format("{:016x}", scheduler.GetRuntime().GenerateRandom()));
}

Result<bool> HasStoreId(FetchScheduler& scheduler) {
  return HasStoreIdObject(scheduler, kStoreIdKey);
}

Result<bool> HasBeenBackup(FetchScheduler& scheduler, const std::shared_ptr<ObjectStore>& store) {
  static auto* const cache = new BackupStateCache();
  {
    const MutexLock lock(cache->mutex);
    std::erase_if(cache->states, [](const auto& entry) { return entry.first.expired(); });
    if (const auto entry = cache->states.find(store); entry != cache->states.end()) {
      return entry->second;
    }
  }
  ASSIGN_OR_RETURN(const bool has_been_backup, HasStoreIdObject(scheduler, kBackupSourceIdKey));
  const MutexLock lock(cache->mutex);
  cache->states[store] = has_been_backup;
  return has_been_backup;
}

Status ResetRecoveryTime(FetchScheduler& destination) {
  return UpdateRecoveryTime(destination,
                            [](const StoreResponse& stored) -> Result<std::optional<Bytes>> {
                              if (stored.body.view() == kPendingRecoveryTime)
                                return std::optional<Bytes>();
                              return std::optional(Bytes(std::string(kPendingRecoveryTime)));
                            });
}

Result<bool> IsRecoveryTimePending(FetchScheduler& destination) {
  const Result<StoreResponse> stored =
      destination.Execute({.key = kRecoveryTimeKey}, MakeStoreIdFetchOptions());
  if (stored.status().code() != StatusCode::kNotFound) RETURN_IF_ERROR(stored);
  return stored.ok() && stored->body.view() == kPendingRecoveryTime;
}

Result<uint64_t> ReadRecoveryTime(FetchScheduler& scheduler, uint64_t current_time) {
  uint64_t recovery_time = 0;
  RETURN_IF_ERROR(UpdateRecoveryTime(
      scheduler, [&](const StoreResponse& stored) -> Result<std::optional<Bytes>> {
        if (stored.etag.empty()) return std::optional<Bytes>();
        const std::optional<uint64_t> stored_time = ParseUnsigned(stored.body.view());
        // An "iat" usually has whole seconds, and a token of this second must be valid.
        recovery_time = stored_time.value_or(current_time / 1000 * 1000);
        if (stored_time) return std::optional<Bytes>();
        return std::optional(Bytes(std::to_string(recovery_time)));
      }));
  return recovery_time;
}

}  // namespace coldpage
