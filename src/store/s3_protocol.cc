#include "store/s3_protocol.h"

#include <algorithm>
#include <pugixml.hpp>

#include "store/http_messages.h"
#include "store/text_formats.h"

namespace coldpage {
namespace {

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

bool IsExpiredTokenCode(std::string_view code) {
  return code == "ExpiredToken" || code == "TokenRefreshRequired";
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
  return GetRefusalCode(request);
}

class S3ResponseParser final : public ResponseParser {
 public:
  explicit S3ResponseParser(const S3Config& config) : config_(config) {}

 private:
  Status ParseError(const StoreRequest& request,
                    const HttpClientResponse& response) const override {
    const auto [code, message] = ParseErrorBody(response.body);
    std::string description = fmt::format("HTTP {} {} {}", response.status_code, code, message);
    const std::string_view region = response.GetHeader("x-amz-bucket-region");
    if (!region.empty() && region != config_.region) {
      description = fmt::format("the bucket requires AWS_REGION={}: {}", region, description);
    }
    return MakeReplyError(ClassifyError(request, response.status_code, code),
                          std::move(description));
  }

  std::string NormalizeEtag(std::string_view etag) const override {
    std::string result(etag);
    if (config_.should_unquote_etags) std::erase(result, '"');
    return result;
  }

  Result<StoreResponse> ParseListResponse(const StoreRequest& request,
                                          const Bytes& body) const override {
    pugi::xml_document document;
    const bool is_parsed = document.load_buffer(body.data(), body.size());
    const pugi::xml_node root = document.child("ListBucketResult");
    if (!is_parsed || !root) return MakeProtocolError("the listing is not a ListBucketResult");
    const std::string prefix = config_.key_prefix + request.key;
    StoreResponse page;
    for (const pugi::xml_node entry : root.children()) {
      const bool is_object = std::string_view(entry.name()) == "Contents";
      if (!is_object && std::string_view(entry.name()) != "CommonPrefixes") continue;
      const std::string_view full_key = entry.child_value(is_object ? "Key" : "Prefix");
      if (!full_key.starts_with(prefix)) return MakeProtocolError("a listed key lacks the prefix");
      std::string key(full_key.substr(config_.key_prefix.size()));
      if (!is_object) {
        page.common_prefixes.push_back(std::move(key));
      } else if (!full_key.ends_with('/')) {  // Consoles create such objects to show directories.
        page.objects.push_back(
            {std::move(key), NormalizeEtag(entry.child_value("ETag")),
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
  Result<StoreResponse> ParseCopyResponse(const StoreRequest& request,
                                          const HttpClientResponse& response) const override {
    pugi::xml_document document;
    const std::string_view body = TrimWhitespace(response.body.view());
    const bool is_parsed = document.load_buffer(body.data(), body.size());
    const pugi::xml_node root = document.child("CopyObjectResult");
    if (!is_parsed || !root) return ParseError(request, response);
    return StoreResponse{};
  }

  const S3Config& config_;
};

}  // namespace

HttpClientRequest BuildS3Request(const S3Config& config, const StoreRequest& request) {
  const auto encode_key = [&](const std::string& key) {
    return EncodeUriComponent(config.key_prefix + key, "/");
  };
  if (request.method == StoreMethod::kList) {
    return {.url = fmt::format("{}/{}", config.bucket_url, BuildListQuery(config, request))};
  }
  HttpClientRequest http =
      BuildObjectRequest(fmt::format("{}/{}", config.bucket_url, encode_key(request.key)), request);
  if (http.method == "PUT") {
    http.headers.insert(http.headers.end(), config.encryption_headers.begin(),
                        config.encryption_headers.end());
  }
  if (request.method == StoreMethod::kCopy) {
    http.headers.emplace_back("x-amz-copy-source",
                              fmt::format("/{}/{}", config.bucket, encode_key(request.source_key)));
  }
  return http;
}

Result<StoreResponse> ParseS3Response(const S3Config& config, const StoreRequest& request,
                                      HttpClientResponse response) {
  return S3ResponseParser(config).ParseResponse(request, std::move(response));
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
