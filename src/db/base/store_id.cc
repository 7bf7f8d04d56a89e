#include "db/base/store_id.h"

#include "db/base/confirmed_read.h"

namespace coldpage {
namespace {

constexpr const char* kStoreIdKey = "store-id";

FetchOptions MakeStoreIdFetchOptions() {
  return {.context = {.priority = Priority::kControl, .reason = "store id"}};
}

}  // namespace

Result<std::string> ReadOrCreateValue(FetchScheduler& scheduler, const std::string& key,
                                      const std::string& initial_value) {
  const auto read_object = [&] {
    return ReadConfirmedObject(scheduler, key, MakeStoreIdFetchOptions(),
                               [&](std::string_view value) { return value == initial_value; });
  };
  Result<StoreResponse> response = read_object();
  if (response.status().code() == StatusCode::kNotFound) {
    response = scheduler.Execute({.method = StoreMethod::kPut,
                                  .key = key,
                                  .if_none_match = "*",
                                  .body = Bytes(initial_value)},
                                 MakeStoreIdFetchOptions());
    if (response.status().code() != StatusCode::kPreconditionFailed) RETURN_IF_ERROR(response);
    response = read_object();
  }
  RETURN_IF_ERROR(response);
  return std::string(response->body.view());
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
