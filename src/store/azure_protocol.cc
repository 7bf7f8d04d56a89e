#include "store/azure_protocol.h"

#include <algorithm>
#include <pugixml.hpp>

#include "store/digests.h"
#include "store/http_messages.h"
#include "store/object_semantics.h"
#include "store/text_formats.h"

namespace coldpage {
namespace {

constexpr char kDotEscape = '!';
// A Date header is truncated, and a server may reuse one for a second.
constexpr Duration kDateResolution = std::chrono::seconds(2);

// Returns whether `text` ends with a dot and any number of kDotEscape.
bool HasFinalDot(std::string_view text) {
  return text.substr(0, text.find_last_not_of(kDotEscape) + 1).ends_with('.');
}

// Leaves the last segment as it is, because that of a prefix can be incomplete.
std::string EscapePrefix(std::string_view prefix) {
  std::string result;
  for (const char character : prefix) {
    if (character == '/' && HasFinalDot(result)) result += kDotEscape;
    result += character;
  }
  return result;
}

std::string UnescapeBlobName(std::string_view blob_name) {
  std::string result;
  const auto end_segment = [&] {
    if (result.ends_with(kDotEscape) && HasFinalDot(result)) result.pop_back();
  };
  for (const char character : blob_name) {
    if (character == '/') end_segment();
    result += character;
  }
  end_segment();
  return result;
}

// Parameters are in the sorted order that the signature requires. The API version has no
// parameter for `start_after`, so the parser applies it.
std::string BuildListQuery(const AzureConfig& config, const StoreRequest& request) {
  std::string query = "comp=list";
  const auto add_parameter = [&](std::string_view name, std::string_view value) {
    if (!value.empty()) query += fmt::format("&{}={}", name, EncodeUriComponent(value));
  };
  add_parameter("delimiter", request.delimiter);
  add_parameter("include", request.lists_old_versions ? "deleted,snapshots,versions" : "");
  add_parameter("marker", request.continuation_token);
  add_parameter("maxresults", std::to_string(std::min(request.max_key_count, kMaxListKeyCount)));
  add_parameter("prefix", EscapePrefix(config.key_prefix + request.key));
  add_parameter("restype", "container");
  return query;
}

// `code` is the x-ms-error-code, which the replies of a proxy or of another server lack.
StatusCode ClassifyError(const StoreRequest& request, int status_code, std::string_view code) {
  // Azure reports load above its scalability targets with 503 ServerBusy or with this 500.
  if (status_code == 429 || status_code == 503 || code == "OperationTimedOut") {
    return StatusCode::kThrottled;
  }
  if (status_code == 501) return StatusCode::kUnsupported;
  if (status_code < 300 || status_code >= 500 || status_code == 408 || status_code == 499 ||
      code == "Md5Mismatch") {
    return StatusCode::kUnavailable;
  }
  if (status_code == 401 || status_code == 403 || code == "InvalidAuthenticationInfo") {
    return StatusCode::kPermissionDenied;
  }
  // A missing container says nothing about the blob.
  if (status_code == 404 && code == "BlobNotFound" && request.method != StoreMethod::kList) {
    return request.if_match.empty() ? StatusCode::kNotFound : StatusCode::kPreconditionFailed;
  }
  // Status 412 also reports a lease that another program holds on the blob.
  if ((status_code == 412 && code == "ConditionNotMet") ||
      (status_code == 409 && code == "BlobAlreadyExists" && request.if_none_match == "*")) {
    return StatusCode::kPreconditionFailed;
  }
  if (status_code == 416) return StatusCode::kOutOfRange;
  // These conflicts last until an operator acts. Any other one can be transient.
  constexpr std::string_view kPermanentConflicts[] = {"BlobArchived",
                                                      "BlobBeingRehydrated",
                                                      "BlobImmutableDueToLegalHold",
                                                      "BlobImmutableDueToPolicy",
                                                      "CannotVerifyCopySource",
                                                      "ContainerBeingDeleted",
                                                      "ContainerDisabled",
                                                      "InvalidBlobType",
                                                      "SnapshotsPresent"};
  if (status_code == 409 && std::ranges::count(kPermanentConflicts, code) == 0) {
    return StatusCode::kUnavailable;
  }
  return GetRefusalCode(request);
}

class AzureResponseParser final : public ResponseParser {
 public:
  explicit AzureResponseParser(const AzureConfig& config) : config_(config) {}

 private:
  Status ParseError(const StoreRequest& request,
                    const HttpClientResponse& response) const override {
    std::string_view code = response.GetHeader("x-ms-error-code");
    const std::string_view source_code = response.GetHeader("x-ms-copy-source-error-code");
    if (code == "CannotVerifyCopySource" && !source_code.empty()) code = source_code;
    // The further lines of a message hold the request's id and time.
    const std::string message = ParseErrorBody(response.body).message;
    return MakeReplyError(ClassifyError(request, response.status_code, code),
                          fmt::format("HTTP {} {} {}", response.status_code, code,
                                      message.substr(0, message.find('\n'))));
  }

  // Headers have the quotation marks, but listings omit them.
  std::string NormalizeEtag(std::string_view etag) const override {
    return etag.empty() || etag.ends_with('"') ? std::string(etag) : fmt::format("\"{}\"", etag);
  }

  Result<StoreResponse> ParseListResponse(const StoreRequest& request,
                                          const Bytes& body) const override {
    pugi::xml_document document;
    const bool is_parsed = document.load_buffer(body.data(), body.size());
    const pugi::xml_node root = document.child("EnumerationResults");
    if (!is_parsed || !root.child("Blobs") || !root.child("NextMarker")) {
      return MakeProtocolError("the listing lacks EnumerationResults, Blobs or NextMarker");
    }
    StoreResponse page{.continuation_token = root.child_value("NextMarker")};
    if (!page.continuation_token.empty() && page.continuation_token == request.continuation_token) {
      return MakeProtocolError("a truncated listing has no new NextMarker");
    }
    const std::string blob_prefix = EscapePrefix(config_.key_prefix + request.key);
    for (const pugi::xml_node entry : root.child("Blobs").children()) {
      if (!std::string_view(entry.child_value("Name")).starts_with(blob_prefix)) {
        return MakeProtocolError("a listed name lacks the prefix");
      }
      RETURN_IF_ERROR(AddListedEntry(request, entry, page));
    }
    return page;
  }

  Status AddListedEntry(const StoreRequest& request, pugi::xml_node entry,
                        StoreResponse& page) const {
    const pugi::xml_node properties = entry.child("Properties");
    if (std::string_view(properties.child_value("ResourceType")) == "directory") {
      return {StatusCode::kUnsupported,
              "the storage account has a hierarchical namespace, whose listings have another "
              "order; use an account without one"};
    }
    std::string key = UnescapeBlobName(entry.child_value("Name")).substr(config_.key_prefix.size());
    // The prefix "a.!" also selects the blob of the key "a.".
    if (!key.starts_with(request.key) || key <= request.start_after) return {};
    if (std::string_view(entry.name()) == "BlobPrefix") {
      page.common_prefixes.push_back(std::move(key));
    } else if (!key.ends_with('/')) {  // Some tools create such blobs to show directories.
      // Cleanup would take a missing time for an old one.
      const auto last_modified = ParseHttpDate(properties.child_value("Last-Modified"));
      const auto size = ParseUnsigned(properties.child_value("Content-Length"));
      if (!last_modified || !size) {
        return MakeProtocolError("a listed blob lacks Last-Modified or Content-Length");
      }
      page.objects.push_back(
          {std::move(key), NormalizeEtag(properties.child_value("Etag")), *size, *last_modified});
    }
    return {};
  }

  Result<StoreResponse> ParseCopyResponse(const StoreRequest& /*request*/,
                                          const HttpClientResponse& response) const override {
    const std::string_view copy_status = response.GetHeader("x-ms-copy-status");
    if (copy_status == "success") return StoreResponse{};
    return MakeProtocolError(fmt::format("a synchronous copy has the x-ms-copy-status '{}'",
                                         EncodeUriComponent(copy_status)));
  }

  const AzureConfig& config_;
};

// Returns an error for a 2xx reply that does not mean success.
Status CheckSuccessStatus(const StoreRequest& request, const HttpClientResponse& response) {
  const int status_code = response.status_code;
  if (status_code < 200 || status_code >= 300) return {};
  if (request.method == StoreMethod::kGet && status_code == 206) {
    // The Azurite emulator sends no bytes, instead of status 416, if a range starts at the size.
    const std::string_view header = response.GetHeader("content-range");
    const std::optional<uint64_t> object_size = ParseUnsigned(header.substr(header.find('/') + 1));
    return response.body.size() == 0 && object_size ? ResolveRange(request, *object_size).status()
                                                    : Status();
  }
  constexpr int kSuccessCodes[] = {200, 201, 202, 202, 200};  // In the order of StoreMethod.
  if (status_code == kSuccessCodes[static_cast<size_t>(request.method)]) return {};
  return MakeProtocolError(fmt::format("the status is {}", status_code));
}

}  // namespace

std::string GetBlobName(const AzureConfig& config, std::string_view key) {
  std::string name = EscapePrefix(config.key_prefix + std::string(key));
  if (HasFinalDot(name)) name += kDotEscape;
  return name;
}

std::string GetBlobUrl(const AzureConfig& config, std::string_view key) {
  return fmt::format("{}/{}", config.container_url,
                     EncodeUriComponent(GetBlobName(config, key), "/"));
}

Result<HttpClientRequest> BuildAzureRequest(const AzureConfig& config,
                                            const StoreRequest& request) {
  for (const std::string* part : {&config.key_prefix, &request.key, &request.source_key}) {
    if (part->find('\\') == std::string::npos) continue;
    return Status(StatusCode::kInvalidArgument,
                  "a blob name has a backslash, which Azure would replace with a slash");
  }
  HttpClientRequest http =
      request.method == StoreMethod::kList
          ? HttpClientRequest{.url = fmt::format("{}?{}", config.container_url,
                                                 BuildListQuery(config, request))}
          : BuildObjectRequest(GetBlobUrl(config, request.key), request);
  http.headers.emplace_back("x-ms-version", kAzureApiVersion);
  if (request.method == StoreMethod::kPut) {
    http.headers.emplace_back("x-ms-blob-type", "BlockBlob");
    // The store checks a digest of each body, because TLS can end at a gateway in front of it.
    http.headers.emplace_back("content-md5", ComputeMd5Base64(request.body.view()));
  } else if (request.method == StoreMethod::kCopy) {
    // An asynchronous copy first empties its destination. A delayed attempt would do that to an
    // object that a later attempt has completed, and that a manifest refers to.
    http.headers.emplace_back("x-ms-requires-sync", "true");
  }
  return http;
}

Result<StoreResponse> ParseAzureResponse(const AzureConfig& config, const StoreRequest& request,
                                         HttpClientResponse response) {
  RETURN_IF_ERROR(CheckSuccessStatus(request, response));
  const std::optional<WallTime> date = ParseHttpDate(std::string(response.GetHeader("date")));
  Result<StoreResponse> result =
      AzureResponseParser(config).ParseResponse(request, std::move(response));
  if (result.ok() && date) result->store_time = StoreTime{*date, kDateResolution};
  return result;
}

}  // namespace coldpage
