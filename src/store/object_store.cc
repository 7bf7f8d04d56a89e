#include "store/object_store.h"

#include <algorithm>

#include "store/text_formats.h"

namespace coldpage {
namespace {

// A prefix may be empty, and its last segment may be incomplete.
Status ValidateKey(std::string_view key, bool is_prefix) {
  if (key.size() > kMaxKeyBytes || HasControlCharacter(key)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "an object key is longer than {} bytes or contains a control character",
                     kMaxKeyBytes);
  }
  for (size_t start = 0; start <= key.size();) {
    const size_t end = std::min(key.find('/', start), key.size());
    if (is_prefix && end == key.size()) break;
    const std::string_view segment = key.substr(start, end - start);
    if (segment.empty() || segment == "." || segment == "..") {
      return MakeError(StatusCode::kInvalidArgument,
                       "the object key '{}' has an empty, '.' or '..' segment", key);
    }
    start = end + 1;
  }
  return {};
}

}  // namespace

std::string_view GetMethodName(StoreMethod method) {
  constexpr std::string_view kNames[] = {"GET", "PUT", "COPY", "DELETE", "LIST"};
  return kNames[static_cast<size_t>(method)];
}

Status ValidateRequest(const StoreRequest& request) {
  RETURN_IF_ERROR(ValidateKey(request.key, request.method == StoreMethod::kList));
  if (request.method == StoreMethod::kCopy) RETURN_IF_ERROR(ValidateKey(request.source_key, false));
  const auto make_error = [&](std::string_view cause) {
    return MakeError(StatusCode::kInvalidArgument, "{} {}: {}", GetMethodName(request.method),
                     request.key, cause);
  };
  const bool is_put = request.method == StoreMethod::kPut;
  if (request.range && request.range->length == 0) return make_error("the range is empty");
  if (request.max_key_count == 0) return make_error("max_key_count is 0");
  if (HasControlCharacter(request.if_match) || HasControlCharacter(request.if_none_match)) {
    return make_error("an ETag contains a control character");
  }
  if (!request.if_match.empty() && !is_put) return make_error("if_match requires a PUT");
  if (!request.if_none_match.empty() && request.method != StoreMethod::kGet &&
      !(is_put && request.if_none_match == "*")) {
    return make_error("if_none_match requires a GET, or a PUT and the value *");
  }
  return {};
}

}  // namespace coldpage
