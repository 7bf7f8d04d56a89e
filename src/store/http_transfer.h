#pragma once

#include <curl/curl.h>

#include "store/http_client.h"

namespace coldpage {

// One HTTP request and its response, as a libcurl easy handle.
class HttpTransfer {
 public:
  HttpTransfer(HttpClientRequest request, const HttpClientOptions& options);
  HttpTransfer(const HttpTransfer&) = delete;
  HttpTransfer& operator=(const HttpTransfer&) = delete;
  ~HttpTransfer();

  CURL* GetHandle() const { return handle_; }
  // Makes the transfer open a new connection, TLS handshake included, and end before it sends a
  // request. The connection stays in libcurl's cache.
  void LimitToHandshake();
  static bool IsHandshakeComplete(CURLcode code) { return code == CURLE_BAD_FUNCTION_ARGUMENT; }

  // Returns an empty path if libcurl was built without one.
  static std::string GetDefaultCaDirectory();
  // Prepares a retry of a transfer whose server the CA directory could not verify. Returns false if
  // the transfer has already used a bundle.
  bool SwitchToCaBundle();

  // Returns the outcome of the transfer, which libcurl ended with `code`.
  Result<HttpClientResponse> TakeResult(CURLcode code);

 private:
  static size_t ReceiveHeader(char* data, size_t, size_t size, void* transfer);
  static size_t ReceiveBody(char* data, size_t, size_t size, void* transfer);
  static int CountSend(void* transfer, char*, char*, int, int);
  bool FinishHeaders();

  const HttpClientRequest request_;
  CURL* const handle_;
  curl_slist* header_list_ = nullptr;
  HttpClientResponse response_;
  int send_count_ = 0;
  bool uses_ca_directory_ = false;
  bool is_too_large_ = false;
  char error_message_[CURL_ERROR_SIZE] = {};
};

}  // namespace coldpage
