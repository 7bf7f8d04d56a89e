#include "fetch/object_copy.h"

#include "fetch/confirmed_read.h"
#include "util/checksum.h"

namespace coldpage {

Result<Bytes> ReadObjectWithChecksum(FetchScheduler& scheduler, const std::string& key,
                                     const FetchOptions& options, uint64_t checksum) {
  bool is_intact = false;
  const auto check_bytes = [&](std::string_view bytes) {
    is_intact = ComputeChecksum(bytes) == checksum;
    return is_intact;
  };
  ASSIGN_OR_RETURN(StoreResponse response,
                   ReadConfirmedObject(scheduler, key, options, check_bytes));
  if (is_intact) return std::move(response.body);
  return MakeError(StatusCode::kCorrupt, "object {} does not match its checksum", key);
}

Status CopyHintObject(FetchScheduler& scheduler, const std::string& source_key,
                      const std::string& key, const FetchOptions& options) {
  StoreRequest request{.method = StoreMethod::kCopy, .key = key, .source_key = source_key};
  if (!scheduler.CanCopyInStore()) {
    ASSIGN_OR_RETURN(StoreResponse source, scheduler.Execute({.key = source_key}, options));
    request = {.method = StoreMethod::kPut, .key = key, .body = std::move(source.body)};
  }
  return scheduler.Execute(std::move(request), options).status();
}

}  // namespace coldpage
