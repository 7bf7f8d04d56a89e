#include "store/http_transfer.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "store/text_formats.h"

namespace coldpage {
namespace {

constexpr long kConnectTimeoutMs = 5000;
constexpr long kNoProgressTimeoutSeconds = 20;
// Allocated for each transfer, so it stays below the size at which malloc uses mmap.
constexpr long kReceiveBufferBytes = 96 * kKiB;
constexpr size_t kMaxHeaderCount = 256;

// The handles of this thread's finished transfers.
thread_local std::vector<std::unique_ptr<CURL, void (*)(CURL*)>> free_handles;

CURL* TakeHandle() {
  if (free_handles.empty()) return curl_easy_init();
  CURL* const handle = free_handles.back().release();
  free_handles.pop_back();
  return handle;
}

// An empty `path` selects the system's bundle.
void SetCaBundle(CURL* handle, const std::string& path) {
  const char* bundle_path = path.c_str();
  if (path.empty()) curl_easy_getinfo(handle, CURLINFO_CAINFO, &bundle_path);
  curl_easy_setopt(handle, CURLOPT_CAINFO, bundle_path);
  // With a CA directory too, libcurl would parse the whole bundle again for each connection.
  curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
}

}  // namespace

std::string_view HttpClientResponse::GetHeader(std::string_view name) const {
  const auto header = std::ranges::find(headers, name, &HttpHeaders::value_type::first);
  return header == headers.end() ? std::string_view() : header->second;
}

HttpTransfer::HttpTransfer(HttpClientRequest request, const HttpClientOptions& options)
    : request_(std::move(request)), handle_(TakeHandle()) {
  COLDPAGE_CHECK(handle_ != nullptr);
  // An empty value removes libcurl's header. "Expect: 100-continue" would cost a round trip.
  header_list_ = curl_slist_append(header_list_, "Expect:");
  for (const auto& [name, value] : request_.headers) {
    header_list_ = curl_slist_append(header_list_, fmt::format("{}: {}", name, value).c_str());
  }
  curl_easy_setopt(handle_, CURLOPT_URL, request_.url.c_str());
  curl_easy_setopt(handle_, CURLOPT_HTTPHEADER, header_list_);
  curl_easy_setopt(handle_, CURLOPT_CUSTOMREQUEST, request_.method.c_str());
  if (request_.method == "PUT" || request_.method == "POST") {
    const Bytes& body = request_.body;
    curl_easy_setopt(handle_, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.size()));
    curl_easy_setopt(handle_, CURLOPT_POSTFIELDS, body.empty() ? "" : body.data());
  }
  curl_easy_setopt(handle_, CURLOPT_USERAGENT, options.user_agent.c_str());
  curl_easy_setopt(handle_, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  curl_easy_setopt(handle_, CURLOPT_DNS_SHUFFLE_ADDRESSES, 1L);
  curl_easy_setopt(handle_, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle_, CURLOPT_BUFFERSIZE, kReceiveBufferBytes);
  curl_easy_setopt(handle_, CURLOPT_CONNECTTIMEOUT_MS, kConnectTimeoutMs);
  curl_easy_setopt(handle_, CURLOPT_TIMEOUT_MS, static_cast<long>(request_.timeout.count()));
  curl_easy_setopt(handle_, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(handle_, CURLOPT_LOW_SPEED_TIME, kNoProgressTimeoutSeconds);
  if (request_.should_bypass_proxy) curl_easy_setopt(handle_, CURLOPT_NOPROXY, "*");
  curl_easy_setopt(handle_, CURLOPT_SUPPRESS_CONNECT_HEADERS, 1L);
  // Parsing the system's bundle delays the first request by about 50 ms. From a directory, OpenSSL
  // reads only the certificate that it needs.
  uses_ca_directory_ = options.ca_bundle_path.empty() && !options.ca_directory.empty();
  if (uses_ca_directory_) {
    curl_easy_setopt(handle_, CURLOPT_CAPATH, options.ca_directory.c_str());
    curl_easy_setopt(handle_, CURLOPT_CAINFO, nullptr);
  } else {
    SetCaBundle(handle_, options.ca_bundle_path);
  }
  curl_easy_setopt(handle_, CURLOPT_ERRORBUFFER, error_message_);
  curl_easy_setopt(handle_, CURLOPT_HEADERFUNCTION, &ReceiveHeader);
  curl_easy_setopt(handle_, CURLOPT_HEADERDATA, this);
  curl_easy_setopt(handle_, CURLOPT_WRITEFUNCTION, &ReceiveBody);
  curl_easy_setopt(handle_, CURLOPT_WRITEDATA, this);
  curl_easy_setopt(handle_, CURLOPT_PREREQFUNCTION, &CountSend);
  curl_easy_setopt(handle_, CURLOPT_PREREQDATA, this);
}

HttpTransfer::~HttpTransfer() {
  curl_easy_reset(handle_);
  free_handles.emplace_back(handle_, curl_easy_cleanup);
  curl_slist_free_all(header_list_);
}

// libcurl reuses no CURLOPT_CONNECT_ONLY connection, and closes that of a transfer which a callback
// aborts. It keeps the connection if it cannot compose the request, here for a date that has no
// calendar form. See journal/connection-pool.md.
void HttpTransfer::LimitToHandshake() {
  curl_easy_setopt(handle_, CURLOPT_FRESH_CONNECT, 1L);
  curl_easy_setopt(handle_, CURLOPT_TIMECONDITION, static_cast<long>(CURL_TIMECOND_IFMODSINCE));
  curl_easy_setopt(handle_, CURLOPT_TIMEVALUE_LARGE, std::numeric_limits<curl_off_t>::max());
}

std::string HttpTransfer::GetDefaultCaDirectory() {
  const std::unique_ptr<CURL, void (*)(CURL*)> handle(curl_easy_init(), curl_easy_cleanup);
  const char* path = nullptr;
  curl_easy_getinfo(handle.get(), CURLINFO_CAPATH, &path);
  return path == nullptr ? "" : path;
}

bool HttpTransfer::SwitchToCaBundle() {
  if (!std::exchange(uses_ca_directory_, false)) return false;
  SetCaBundle(handle_, "");
  return true;
}

Result<HttpClientResponse> HttpTransfer::TakeResult(CURLcode code) {
  if (code == CURLE_OK) {
    response_.was_resent = send_count_ > 1;
    return std::move(response_);
  }
  if (is_too_large_ && request_.method == "GET") {
    return MakeError(StatusCode::kLimitExceeded, "the reply exceeds the limit of {} bytes",
                     kMaxResponseBytes);
  }
  StatusCode status_code = StatusCode::kUnavailable;
  if (send_count_ == 0 && code == CURLE_PEER_FAILED_VERIFICATION) {
    status_code = StatusCode::kPermissionDenied;
  } else if (send_count_ == 0 &&
             (code == CURLE_SSL_CACERT_BADFILE || code == CURLE_URL_MALFORMAT)) {
    status_code = StatusCode::kInvalidArgument;
  }
  return Status(status_code, error_message_[0] != 0 ? error_message_ : curl_easy_strerror(code));
}

size_t HttpTransfer::ReceiveHeader(char* data, size_t, size_t size, void* transfer) {
  auto& self = *static_cast<HttpTransfer*>(transfer);
  const std::string_view line = TrimWhitespace({data, size});
  if (line.empty()) return self.FinishHeaders() ? size : 0;
  HttpHeaders& headers = self.response_.headers;
  if (const size_t colon = line.find(':'); colon != std::string_view::npos) {
    headers.emplace_back(ConvertToLowerCase(line.substr(0, colon)),
                         TrimWhitespace(line.substr(colon + 1)));
  }
  return headers.size() <= kMaxHeaderCount ? size : 0;
}

bool HttpTransfer::FinishHeaders() {
  long status_code = 0;
  curl_easy_getinfo(handle_, CURLINFO_RESPONSE_CODE, &status_code);
  if (status_code < 200) response_.headers.clear();
  if (status_code < 200 || response_.status_code != 0) return true;
  response_.status_code = static_cast<int>(status_code);
  if (status_code >= 300) return true;
  const std::optional<uint64_t> body_size = ParseUnsigned(response_.GetHeader("content-length"));
  is_too_large_ = body_size.value_or(0) > kMaxResponseBytes;
  if (is_too_large_) return false;
  response_.body.reserve(body_size.value_or(0));
  if (request_.on_headers) request_.on_headers(body_size.value_or(UINT64_MAX));
  return true;
}

size_t HttpTransfer::ReceiveBody(char* data, size_t, size_t size, void* transfer) {
  auto& self = *static_cast<HttpTransfer*>(transfer);
  self.is_too_large_ = self.response_.body.size() + size > kMaxResponseBytes;
  if (self.is_too_large_) return 0;
  self.response_.body.append(data, size);
  return size;
}

int HttpTransfer::CountSend(void* transfer, char*, char*, int, int) {
  ++static_cast<HttpTransfer*>(transfer)->send_count_;
  return CURL_PREREQFUNC_OK;
}

}  // namespace coldpage
