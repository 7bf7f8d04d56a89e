#pragma once

#include "net/http_connection.h"

namespace coldpage {

inline constexpr uint64_t kMaxHttpResponseBytes = 2 * kGiB;

struct HttpClientRequest {
  std::string method = "GET";
  std::string url;
  HttpHeaders headers;  // Names are in lower case. The client sets the host from `url`.
  Bytes body;
  uint64_t expected_body_bytes = 0;  // Of the response, if known.
  // These two apply to ExecuteHttpRequest.
  bool should_bypass_proxy = false;
  std::chrono::milliseconds timeout{0};  // 0: none, while the transfer makes progress.
  // Called when the head of a 2xx response arrives, with UINT64_MAX if it declares no size.
  std::function<void(uint64_t body_size)> on_headers;
  // Called whenever the incomplete body of a 2xx response has no further input to read.
  std::function<void(uint64_t received_bytes)> on_progress;
};

struct HttpClientResponse {
  // Returns the first value of the header, or an empty string. Ignores the case of `name`.
  std::string_view GetHeader(std::string_view name) const { return FindHeader(headers, name); }

  int status_code = 0;
  HttpHeaders headers;
  Bytes body;
  // Whether an earlier copy of the request went out on a connection that closed without a reply.
  bool was_resent = false;
};

using HttpRequestBuilder = std::function<Result<HttpClientRequest>()>;
using HttpCallback = std::function<void(Result<HttpClientResponse>)>;

}  // namespace coldpage
