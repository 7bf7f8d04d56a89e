#include "db/base/store_id.h"

#include "fetch/conditional_object.h"

namespace coldpage {
namespace {

constexpr const char* kStoreIdKey = "store-id";

FetchOptions MakeStoreIdFetchOptions() {
  return {.context = {.priority = Priority::kControl, .reason = "store id"}};
}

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
  const Status status = scheduler.Execute({.key = kStoreIdKey}, MakeStoreIdFetchOptions()).status();
  if (status.code() != StatusCode::kNotFound) RETURN_IF_ERROR(status);
  return status.ok();
}

}  // namespace coldpage
