#include "tools/store/http_client.h"

#include <curl/curl.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <nlohmann/json.hpp>

namespace coldpage::rig {
namespace {

constexpr long kReceiveBufferBytes = 256L * 1024;

using BodyConsumer = std::function<void(std::string_view)>;

size_t CallBodyConsumer(char* data, size_t /*item_size*/, size_t byte_count, void* consumer) {
  (*static_cast<BodyConsumer*>(consumer))({data, byte_count});
  return byte_count;
}

void ReadResponseHead(CURL* curl, ClientResponse& response) {
  if (response.status != 0) return;
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &response.status);
  curl_header* header = nullptr;
  while ((header = curl_easy_nextheader(curl, CURLH_HEADER, 0, header)) != nullptr) {
    response.headers[boost::to_lower_copy(std::string(header->name))] = header->value;
  }
}

}  // namespace

HttpClient::HttpClient() : handle_(curl_easy_init(), curl_easy_cleanup) {}

Result<ClientResponse> HttpClient::SendRequest(const ClientRequest& request,
                                               const BodyCallback& on_body) {
  std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers(nullptr, curl_slist_free_all);
  for (const std::string& line : request.header_lines) {
    headers.reset(curl_slist_append(headers.release(), line.c_str()));
  }
  ClientResponse response;
  CURL* curl = handle_.get();
  BodyConsumer consume_bytes = [&](std::string_view bytes) {
    ReadResponseHead(curl, response);
    if (on_body) return on_body(response, bytes);
    response.body += bytes;
  };
  curl_easy_reset(curl);
  curl_easy_setopt(curl, CURLOPT_BUFFERSIZE, kReceiveBufferBytes);
  curl_easy_setopt(curl, CURLOPT_PATH_AS_IS, 1L);
  curl_easy_setopt(curl, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(curl, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl_easy_setopt(curl, CURLOPT_NOBODY, static_cast<long>(request.method == "HEAD"));
  curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(curl, CURLOPT_NOPROXY, "*");
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, request.timeout_ms);
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, CallBodyConsumer);
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &consume_bytes);
  if (!request.ca_path.empty()) curl_easy_setopt(curl, CURLOPT_CAINFO, request.ca_path.c_str());
  if (request.method == "PUT" || request.method == "POST") {
    curl_easy_setopt(curl, CURLOPT_POSTFIELDSIZE_LARGE, curl_off_t{std::ssize(request.body)});
    curl_easy_setopt(curl, CURLOPT_POSTFIELDS, request.body.data());
  }
  if (const CURLcode code = curl_easy_perform(curl); code != CURLE_OK) {
    return MakeError(StatusCode::kUnavailable, "{} {}: {}", request.method, request.url,
                     curl_easy_strerror(code));
  }
  ReadResponseHead(curl, response);
  return response;
}

Result<ClientResponse> SendHttpRequest(const ClientRequest& request) {
  return HttpClient().SendRequest(request);
}

Result<nlohmann::json> CallJsonApi(const ClientRequest& request) {
  ASSIGN_OR_RETURN(const ClientResponse response, SendHttpRequest(request));
  if (response.status / 100 != 2) {
    return MakeError(response.status == 404 ? StatusCode::kNotFound : StatusCode::kUnavailable,
                     "{} {}: HTTP {}: {:.300}", request.method, request.url, response.status,
                     response.body);
  }
  return nlohmann::json::parse(response.body, nullptr, /*allow_exceptions=*/false);
}

}  // namespace coldpage::rig
