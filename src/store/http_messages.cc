#include "store/http_messages.h"

#include <algorithm>
#include <pugixml.hpp>

#include "store/object_semantics.h"
#include "store/text_formats.h"

namespace coldpage {
namespace {

constexpr size_t kMaxErrorMessageBytes = 300;

std::string FormatRange(const ByteRange& range) {
  // Servers parse offsets as signed 64-bit numbers.
  constexpr uint64_t kMaxOffset = INT64_MAX;
  const uint64_t offset = std::min(range.offset, kMaxOffset);
  if (range.length > kMaxOffset - offset) return fmt::format("bytes={}-", offset);
  return fmt::format("bytes={}-{}", offset, offset + range.length - 1);
}

bool IsWriteRequest(const StoreRequest& request) {
  return request.method != StoreMethod::kGet && request.method != StoreMethod::kList;
}

// Returns the object size from "bytes FIRST-LAST/SIZE", if the range is the one requested.
Result<uint64_t> CheckContentRange(const StoreRequest& request,
                                   const HttpClientResponse& response) {
  const std::string_view header = response.GetHeader("content-range");
  const std::optional<uint64_t> object_size = ParseUnsigned(header.substr(header.find('/') + 1));
  const Result<ByteRange> range = ResolveRange(request, object_size.value_or(0));
  if (!range.ok() || response.body.size() != range->length ||
      header != fmt::format("bytes {}-{}/{}", range->offset, range->offset + range->length - 1,
                            object_size.value_or(0))) {
    return MakeProtocolError(
        fmt::format("{} bytes with Content-Range '{}' are not the requested range",
                    response.body.size(), EncodeUriComponent(header, " /*")));
  }
  return object_size.value_or(0);
}

Result<StoreResponse> ParseGetResponse(const StoreRequest& request, HttpClientResponse response,
                                       std::string etag) {
  if (response.status_code == 206) {
    ASSIGN_OR_RETURN(const uint64_t object_size, CheckContentRange(request, response));
    return StoreResponse{std::move(response.body), std::move(etag), object_size};
  }
  // HTTP allows a server to ignore the range and send the whole object.
  const Bytes& object = response.body;
  ASSIGN_OR_RETURN(const ByteRange range, ResolveRange(request, object.size()));
  return StoreResponse{object.Slice(range.offset, range.length), std::move(etag), object.size()};
}

}  // namespace

Result<std::string> ParseKeyPrefix(std::string_view path) {
  const size_t separator_offset = path.find('/');
  if (separator_offset == std::string_view::npos) return std::string();
  path.remove_prefix(separator_offset + 1);
  if (path.ends_with('/')) path.remove_suffix(1);
  if (path.empty()) return std::string();
  const Status status = ValidateRequest({.key = std::string(path)});
  if (!status.ok()) return status.AddContext("the prefix of the store URL");
  return fmt::format("{}/", path);
}

HttpClientRequest BuildObjectRequest(std::string url, const StoreRequest& request) {
  HttpClientRequest http{.url = std::move(url)};
  if (request.method == StoreMethod::kGet) {
    if (request.range) http.headers.emplace_back("range", FormatRange(*request.range));
    http.expected_body_bytes = request.range ? request.range->length : ByteRange::kToEnd;
    http.on_headers = request.on_headers;
    http.on_progress = request.on_progress;
  } else if (request.method == StoreMethod::kDelete) {
    http.method = "DELETE";
  } else {
    http.method = "PUT";
    http.headers.emplace_back("content-type", "application/octet-stream");
    if (request.method == StoreMethod::kPut) http.body = request.body;
  }
  if (!request.if_match.empty()) http.headers.emplace_back("if-match", request.if_match);
  if (!request.if_none_match.empty()) {
    http.headers.emplace_back("if-none-match", request.if_none_match);
  }
  return http;
}

ErrorBody ParseErrorBody(const Bytes& body) {
  pugi::xml_document document;
  document.load_buffer(body.data(), body.size());
  const pugi::xml_node error = document.child("Error");
  return {error.child_value("Code"), error.child_value("Message")};
}

Status MakeReplyError(StatusCode code, std::string description) {
  description.resize(std::min(TrimWhitespace(description).size(), kMaxErrorMessageBytes));
  std::ranges::replace_if(
      description, [](unsigned char byte) { return byte < 0x20; }, ' ');
  return {code, std::move(description)};
}

Status MakeProtocolError(std::string_view cause) {
  return MakeError(StatusCode::kUnavailable, "invalid reply from the store: {}", cause);
}

StatusCode GetRefusalCode(const StoreRequest& request) {
  // kInvalidArgument would count as an error in the client's SQL. A refused write never applies.
  return IsWriteRequest(request) ? StatusCode::kPermissionDenied : StatusCode::kIoError;
}

Result<StoreResponse> ResponseParser::ParseResponse(const StoreRequest& request,
                                                    HttpClientResponse response) const {
  const StoreMethod method = request.method;
  const int status_code = response.status_code;
  if (status_code == 304 && method == StoreMethod::kGet && !request.if_none_match.empty()) {
    return StoreResponse{.etag = request.if_none_match, .is_not_modified = true};
  }
  // Its first copy can still delete an object that is written after this reply.
  if (method == StoreMethod::kDelete && response.was_resent) {
    return Status(StatusCode::kUnavailable, "a first copy of the request got no reply");
  }
  if (status_code < 200 || status_code >= 300) {
    Status error = ParseError(request, response);
    if (error.code() == StatusCode::kNotFound && method == StoreMethod::kDelete) {
      return StoreResponse{};
    }
    if (!IsWriteRequest(request) || !response.was_resent) return error;
    return MakeError(StatusCode::kUnavailable, "a first copy of the request got no reply, then: {}",
                     error.message());
  }
  if (method == StoreMethod::kList) return ParseListResponse(request, response.body);
  if (method == StoreMethod::kCopy) return ParseCopyResponse(request, response);
  if (method == StoreMethod::kDelete) return StoreResponse{};
  // An empty ETag in StoreRequest::if_match would make the next write unconditional.
  std::string etag = NormalizeEtag(response.GetHeader("etag"));
  if (etag.empty()) return MakeProtocolError("the ETag header is missing");
  if (method == StoreMethod::kPut) return StoreResponse{.etag = std::move(etag)};
  const std::optional<WallTime> last_modified =
      request.range ? std::nullopt
                    : ParseHttpDate(std::string(response.GetHeader("last-modified")));
  Result<StoreResponse> result = ParseGetResponse(request, std::move(response), std::move(etag));
  if (result.ok()) result->last_modified = last_modified;
  return result;
}

}  // namespace coldpage
