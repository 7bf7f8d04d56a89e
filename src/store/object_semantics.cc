#include "store/object_semantics.h"

#include <algorithm>

namespace coldpage {

std::string ComputeEtag(std::string_view body) {
  // In the fuzzing programs, ComputeChecksum is constant, so every If-Match would be true.
  return fmt::format("\"{:032x}\"", std::hash<std::string_view>()(body));
}

Status CheckWriteConditions(const StoreRequest& request, std::string_view current_etag) {
  if (!request.if_none_match.empty() && !current_etag.empty()) {
    return MakeError(StatusCode::kPreconditionFailed, "PUT {}: the object exists", request.key);
  }
  if (!request.if_match.empty() && request.if_match != current_etag) {
    return MakeError(StatusCode::kPreconditionFailed, "PUT {}: the ETag is not {}", request.key,
                     request.if_match);
  }
  return {};
}

Result<ByteRange> ResolveRange(const StoreRequest& request, uint64_t object_size) {
  if (!request.range) return ByteRange{0, object_size};
  const auto [offset, length] = *request.range;
  if (offset >= object_size) {
    return MakeError(StatusCode::kOutOfRange, "GET {}: offset {} is past the object size {}",
                     request.key, offset, object_size);
  }
  return ByteRange{offset, std::min(length, object_size - offset)};
}

ListPageBuilder::ListPageBuilder(const StoreRequest& request)
    : request_(request), lower_bound_(std::max(request.key, request.continuation_token)) {
  if (!request.start_after.empty()) {
    lower_bound_ = std::max(lower_bound_, request.start_after + '\0');
  }
}

bool ListPageBuilder::AddObject(ListedObject object) {
  if (page_.objects.size() + page_.common_prefixes.size() >=
      std::min(request_.max_key_count, kMaxListKeyCount)) {
    page_.continuation_token = std::move(object.key);
    return false;
  }
  const size_t delimiter_offset = request_.delimiter.empty()
                                      ? std::string::npos
                                      : object.key.find(request_.delimiter, request_.key.size());
  if (delimiter_offset == std::string::npos) {
    lower_bound_ = object.key + '\0';
    page_.objects.push_back(std::move(object));
    return true;
  }
  object.key.resize(delimiter_offset + request_.delimiter.size());
  lower_bound_ = object.key + '\xff';  // Keys are UTF-8, which never contains this byte.
  // S3 omits a common prefix that does not sort after `start_after`.
  if (object.key > request_.start_after) page_.common_prefixes.push_back(std::move(object.key));
  return true;
}

}  // namespace coldpage
