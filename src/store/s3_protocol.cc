#include "store/s3_protocol.h"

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

// Parameters are in the sorted order that the signature requires.
std::string BuildListQuery(const S3Config& config, const StoreRequest& request) {
  std::string query;
  const auto add_parameter = [&](std::string_view name, std::string_view value) {
    if (value.empty()) return;
    query += fmt::format("{}{}={}", query.empty() ? '?' : '&', name, EncodeUriComponent(value));
  };
  add_parameter("continuation-token", request.continuation_token);
  add_parameter("delimiter", request.delimiter);
  add_parameter("list-type", "2");
  add_parameter("max-keys", std::to_string(std::min(request.max_key_count, kMaxListKeyCount)));
  add_parameter("prefix", config.key_prefix + request.key);
  if (!request.start_after.empty() && request.continuation_token.empty()) {
    add_parameter("start-after", config.key_prefix + request.start_after);
  }
  return query;
}

Status MakeProtocolError(std::string_view cause) {
  return MakeError(StatusCode::kUnavailable, "invalid reply from the store: {}", cause);
}

struct S3Error {
  std::string code;
  std::string message;
};

S3Error ParseErrorBody(const Bytes& body) {
  pugi::xml_document document;
  document.load_buffer(body.data(), body.size());
  const pugi::xml_node error = document.child("Error");
  return {error.child_value("Code"), error.child_value("Message")};
}

bool IsExpiredTokenCode(std::string_view code) {
  return code == "ExpiredToken" || code == "TokenRefreshRequired";
}

bool IsWriteRequest(const StoreRequest& request) {
  return request.method != StoreMethod::kGet && request.method != StoreMethod::kList;
}

StatusCode ClassifyError(const StoreRequest& request, int status_code, std::string_view code) {
  // KMS, which S3 calls for each request to an encrypted object, throttles with status 400.
  if (status_code == 429 || status_code == 503 || code == "SlowDown" ||
      code == "RequestLimitExceeded" || code.find("Throttl") != std::string_view::npos) {
    return StatusCode::kThrottled;
  }
  if (status_code == 501) return StatusCode::kUnsupported;
  if (status_code < 300 || status_code >= 500 || status_code == 408 || status_code == 409 ||
      status_code == 499 || code == "RequestTimeout" || code == "IncompleteBody" ||
      code == "BadDigest" || code == "XAmzContentSHA256Mismatch") {
    return StatusCode::kUnavailable;
  }
  if (status_code == 401 || status_code == 403 || IsExpiredTokenCode(code) ||
      code == "InvalidToken") {
    return StatusCode::kPermissionDenied;
  }
  if (status_code == 412) return StatusCode::kPreconditionFailed;
  if (status_code == 416) return StatusCode::kOutOfRange;
  // A missing bucket, or the 404 page of another server, says nothing about the object.
  if (status_code == 404 && code == "NoSuchKey") {
    return request.if_match.empty() ? StatusCode::kNotFound : StatusCode::kPreconditionFailed;
  }
  // kInvalidArgument would count as an error in the client's SQL. A refused write never applies.
  return IsWriteRequest(request) ? StatusCode::kPermissionDenied : StatusCode::kIoError;
}

Status ParseError(const S3Config& config, const StoreRequest& request,
                  const HttpClientResponse& response) {
  const auto [code, message] = ParseErrorBody(response.body);
  std::string description = fmt::format("HTTP {} {} {}", response.status_code, code, message);
  const std::string_view region = response.GetHeader("x-amz-bucket-region");
  if (!region.empty() && region != config.region) {
    description = fmt::format("the bucket requires AWS_REGION={}: {}", region, description);
  }
  description.resize(std::min(TrimWhitespace(description).size(), kMaxErrorMessageBytes));
  std::ranges::replace_if(
      description, [](unsigned char byte) { return byte < 0x20; }, ' ');
  return {ClassifyError(request, response.status_code, code), std::move(description)};
}

std::string NormalizeEtag(const S3Config& config, std::string_view etag) {
  std::string result(etag);
  if (config.should_unquote_etags) std::erase(result, '"');
  return result;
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

Result<StoreResponse> ParseListResponse(const S3Config& config, const StoreRequest& request,
                                        const Bytes& body) {
  pugi::xml_document document;
  const bool is_parsed = document.load_buffer(body.data(), body.size());
  const pugi::xml_node root = document.child("ListBucketResult");
  if (!is_parsed || !root) return MakeProtocolError("the listing is not a ListBucketResult");
  const std::string prefix = config.key_prefix + request.key;
  StoreResponse page;
  for (const pugi::xml_node entry : root.children()) {
    const bool is_object = std::string_view(entry.name()) == "Contents";
    if (!is_object && std::string_view(entry.name()) != "CommonPrefixes") continue;
    const std::string_view full_key = entry.child_value(is_object ? "Key" : "Prefix");
    if (!full_key.starts_with(prefix)) return MakeProtocolError("a listed key lacks the prefix");
    std::string key(full_key.substr(config.key_prefix.size()));
    if (!is_object) {
      page.common_prefixes.push_back(std::move(key));
    } else if (!full_key.ends_with('/')) {  // Consoles create such objects to show directories.
      page.objects.push_back(
          {std::move(key), NormalizeEtag(config, entry.child_value("ETag")),
           entry.child("Size").text().as_ullong(),
           ParseUtcTime(entry.child_value("LastModified")).value_or(WallTime())});
    }
  }
  const std::string_view is_truncated = TrimWhitespace(root.child_value("IsTruncated"));
  if (is_truncated == "false") return page;
  if (is_truncated != "true") return MakeProtocolError("IsTruncated is neither true nor false");
  page.continuation_token = root.child_value("NextContinuationToken");
  if (page.continuation_token.empty() || page.continuation_token == request.continuation_token) {
    return MakeProtocolError("a truncated listing has no new NextContinuationToken");
  }
  return page;
}

// S3 sends status 200 before it copies, and reports a failure in the body.
Result<StoreResponse> ParseCopyResponse(const S3Config& config, const StoreRequest& request,
                                        const HttpClientResponse& response) {
  pugi::xml_document document;
  const std::string_view body = TrimWhitespace(response.body.view());
  const bool is_parsed = document.load_buffer(body.data(), body.size());
  const pugi::xml_node root = document.child("CopyObjectResult");
  if (!is_parsed || !root) return ParseError(config, request, response);
  return StoreResponse{};
}

}  // namespace

HttpClientRequest BuildS3Request(const S3Config& config, const StoreRequest& request) {
  const auto encode_key = [&](const std::string& key) {
    return EncodeUriComponent(config.key_prefix + key, "/");
  };
  if (request.method == StoreMethod::kList) {
    return {.url = fmt::format("{}/{}", config.bucket_url, BuildListQuery(config, request))};
  }
  HttpClientRequest http{.url = fmt::format("{}/{}", config.bucket_url, encode_key(request.key))};
  if (request.method == StoreMethod::kGet) {
    if (request.range) http.headers.emplace_back("range", FormatRange(*request.range));
    http.expected_body_bytes = request.range ? request.range->length : ByteRange::kToEnd;
    http.on_headers = request.on_headers;
    http.on_progress = request.on_progress;
  } else if (request.method == StoreMethod::kDelete) {
    http.method = "DELETE";
  } else {
    http.method = "PUT";
    http.headers = config.encryption_headers;
    http.headers.emplace_back("content-type", "application/octet-stream");
    if (request.method == StoreMethod::kPut) {
      http.body = request.body;
    } else {
      http.headers.emplace_back("x-amz-copy-source", fmt::format("/{}/{}", config.bucket,
                                                                 encode_key(request.source_key)));
    }
  }
  if (!request.if_match.empty()) http.headers.emplace_back("if-match", request.if_match);
  if (!request.if_none_match.empty()) {
    http.headers.emplace_back("if-none-match", request.if_none_match);
  }
  return http;
}

Result<StoreResponse> ParseS3Response(const S3Config& config, const StoreRequest& request,
                                      HttpClientResponse response) {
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
    Status error = ParseError(config, request, response);
    if (error.code() == StatusCode::kNotFound && method == StoreMethod::kDelete) {
      return StoreResponse{};
    }
    if (!IsWriteRequest(request) || !response.was_resent) return error;
    return MakeError(StatusCode::kUnavailable, "a first copy of the request got no reply, then: {}",
                     error.message());
  }
  if (method == StoreMethod::kList) return ParseListResponse(config, request, response.body);
  if (method == StoreMethod::kCopy) return ParseCopyResponse(config, request, response);
  if (method == StoreMethod::kDelete) return StoreResponse{};
  // An empty ETag in StoreRequest::if_match would make the next write unconditional.
  std::string etag = NormalizeEtag(config, response.GetHeader("etag"));
  if (etag.empty()) return MakeProtocolError("the ETag header is missing");
  if (method == StoreMethod::kPut) return StoreResponse{.etag = std::move(etag)};
  const std::optional<WallTime> last_modified =
      request.range ? std::nullopt
                    : ParseHttpDate(std::string(response.GetHeader("last-modified")));
  Result<StoreResponse> result = ParseGetResponse(request, std::move(response), std::move(etag));
  if (result.ok()) result->last_modified = last_modified;
  return result;
}

bool IsExpiredTokenResponse(const HttpClientResponse& response) {
  return (response.status_code == 400 || response.status_code == 403) &&
         IsExpiredTokenCode(ParseErrorBody(response.body).code);
}

std::optional<StoreTime> ParseStoreTime(const HttpClientResponse& response) {
  using std::chrono::seconds;
  const std::optional<WallTime> date = ParseHttpDate(std::string(response.GetHeader("date")));
  if (!date) return std::nullopt;
  // HTTP servers truncate the time, but Amazon S3 rounds it up. That is not documented, so its
  // interval covers both.
  if (response.GetHeader("server") == "AmazonS3") return StoreTime{*date - seconds(1), seconds(2)};
  return StoreTime{*date};
}

}  // namespace coldpage
