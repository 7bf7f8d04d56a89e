#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "tools/store/http_message.h"

namespace coldpage::rig {

struct ClientRequest {
  std::string method = "GET";
  std::string url;
  std::vector<std::string> header_lines;
  std::string body;
  std::string ca_path;  // Empty for the system's certificates.
  long timeout_ms = 600'000;
};

struct ClientResponse {
  long status = 0;
  StringMap headers;  // Names are in lower case.
  std::string body;
};

// Keeps its connection open between requests. Not thread-safe.
class HttpClient {
 public:
  HttpClient();

  // Receives the status and headers of a reply, and the next bytes of its body.
  using BodyCallback = std::function<void(const ClientResponse& head, std::string_view bytes)>;

  // Blocks. Returns kUnavailable without a whole reply. With `on_body`, the result has no body.
  Result<ClientResponse> SendRequest(const ClientRequest& request,
                                     const BodyCallback& on_body = nullptr);

 private:
  const std::unique_ptr<void, void (*)(void*)> handle_;  // A libcurl easy handle.
};

// Sends one request on a new connection.
Result<ClientResponse> SendHttpRequest(const ClientRequest& request);
// As SendHttpRequest, and returns an error unless the status is 2xx. A body that is not JSON gives
// a discarded value.
Result<nlohmann::json> CallJsonApi(const ClientRequest& request);

}  // namespace coldpage::rig
