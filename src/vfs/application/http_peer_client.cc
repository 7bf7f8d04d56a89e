#include "vfs/application/http_peer_client.h"

#include <curl/curl.h>

#include <algorithm>

#include "format/keys.h"
#include "net/tls_context.h"
#include "util/environment.h"
#include "util/file_descriptor.h"

namespace coldpage {
namespace {

size_t DiscardBody(char* /*data*/, size_t item_size, size_t item_count, void* /*context*/) {
  return item_size * item_count;
}

Status CheckHttpStatus(const std::string& url, long http_status) {
  if (http_status / 100 == 2) return {};
  if (http_status == 401 || http_status == 403) {
    return MakeError(StatusCode::kPermissionDenied,
                     "POST {}: HTTP {}; set COLDPAGE_TOKEN to the token of the nodes", url,
                     http_status);
  }
  return MakeError(http_status == 409 ? StatusCode::kBusy : StatusCode::kUnavailable,
                   "POST {}: HTTP {}", url, http_status);
}

class HttpPeerClient final : public PeerClient {
 public:
  explicit HttpPeerClient(PeerCredentials credentials) : credentials_(std::move(credentials)) {}

  Status RequestRelease(const std::string& node_url, const std::string& database_name,
                        ReleaseCondition condition, Duration timeout) override {
    RETURN_IF_ERROR(ValidateDatabaseName(database_name));
    std::string path = std::string(GetReleasePathPrefix(condition)) + database_name;
    if (condition == ReleaseCondition::kForReader) {
      path += fmt::format("?{}=true", kForReaderParameter);
    }
    return SendPost(node_url, path, timeout);
  }

  Status RequestErasure(const std::string& node_url, const std::string& node_id,
                        const std::string& database_name, Duration timeout) override {
    const std::string path = fmt::format("{}{}/{}", kErasePathPrefix, node_id, database_name);
    return SendPost(node_url, path, timeout);
  }

 private:
  using CurlHandle = std::unique_ptr<CURL, void (*)(CURL*)>;

  Status SendPost(const std::string& node_url, const std::string& path, Duration timeout) const {
    const std::string url = node_url.substr(0, node_url.find_last_not_of('/') + 1) + path;
    RETURN_IF_ERROR(InitializeOpenSsl());
    ReserveStandardDescriptors();  // For the sockets of libcurl.
    CurlHandle handle(curl_easy_init(), curl_easy_cleanup);
    if (!handle) return Status(StatusCode::kInternal, "curl_easy_init failed");
    SetOptions(handle.get(), url, timeout);
    if (const CURLcode code = curl_easy_perform(handle.get()); code != CURLE_OK) {
      return MakeError(StatusCode::kUnavailable, "POST {}: {}", url, curl_easy_strerror(code));
    }
    long http_status = 0;
    curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &http_status);
    return CheckHttpStatus(url, http_status);
  }

  void SetOptions(CURL* handle, const std::string& url, Duration timeout) const {
    curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
    curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, "");
    curl_easy_setopt(handle, CURLOPT_NOPROXY, "*");
    curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, &DiscardBody);
    // Zero would turn the timeout off.
    curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS,
                     std::max(1L, static_cast<long>(ToMilliseconds(timeout))));
    if (!credentials_.token.empty()) {
      curl_easy_setopt(handle, CURLOPT_HTTPAUTH, CURLAUTH_BEARER);
      curl_easy_setopt(handle, CURLOPT_XOAUTH2_BEARER, credentials_.token.c_str());
    }
    if (!credentials_.ca_file.empty()) {
      curl_easy_setopt(handle, CURLOPT_CAINFO, credentials_.ca_file.c_str());
    }
  }

  const PeerCredentials credentials_;
};

}  // namespace

PeerCredentials GetPeerCredentialsFromEnvironment() {
  return {.token = GetProcessVariable("COLDPAGE_TOKEN"),
          .ca_file = GetProcessVariable("COLDPAGE_CA_FILE")};
}

std::shared_ptr<PeerClient> CreateHttpPeerClient(PeerCredentials credentials) {
  return std::make_shared<HttpPeerClient>(std::move(credentials));
}

}  // namespace coldpage
