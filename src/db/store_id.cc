#include "db/store_id.h"

#include <set>

namespace coldpage {

Result<std::string> ReadOrCreateValue(FetchScheduler& scheduler, const std::string& key,
                                      const std::string& initial_value) {
  constexpr int kMaxReadCount = 16;
  const FetchOptions options{.context = {.priority = Priority::kControl, .reason = "store id"}};
  // The object has no checksum, so two replies must agree.
  std::set<std::string> values = {initial_value};
  for (int read_count = 0; read_count < kMaxReadCount; ++read_count) {
    Result<StoreResponse> response = scheduler.Execute({.key = key}, options);
    if (response.ok()) {
      const auto [value, is_new] = values.emplace(response->body.view());
      if (!is_new) return *value;
      continue;
    }
    if (response.status().code() != StatusCode::kNotFound) return response.status();
    response = scheduler.Execute({.method = StoreMethod::kPut,
                                  .key = key,
                                  .if_none_match = "*",
                                  .body = Bytes(initial_value)},
                                 options);
    if (response.status().code() != StatusCode::kPreconditionFailed) RETURN_IF_ERROR(response);
  }
  return MakeError(StatusCode::kUnavailable, "no two of {} reads of the object {:?} agree",
                   kMaxReadCount, key);
}

Result<std::string> ReadOrCreateStoreId(FetchScheduler& scheduler) {
  return ReadOrCreateValue(scheduler, "store-id",
                           fmt::format("{:016x}", scheduler.GetRuntime().GenerateRandom()));
}

}  // namespace coldpage
