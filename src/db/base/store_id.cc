#include "db/base/store_id.h"

#include <map>

#include "fetch/conditional_object.h"
#include "util/mutex.h"

namespace coldpage {
namespace {

constexpr const char* kStoreIdKey = "store-id";

FetchOptions MakeStoreIdFetchOptions() {
  return {.context = {.priority = Priority::kControl, .reason = "store id"}};
}

Result<bool> HasStoreIdObject(FetchScheduler& scheduler, const char* key) {
  const Status status = scheduler.Execute({.key = key}, MakeStoreIdFetchOptions()).status();
  if (status.code() != StatusCode::kNotFound) RETURN_IF_ERROR(status);
  return status.ok();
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

}  // namespace coldpage
