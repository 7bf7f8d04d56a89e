#pragma once

#include "net/http_client_message.h"
#include "util/runtime.h"

namespace coldpage {

// A Microsoft Entra application that trusts the tokens in a file, as on AKS.
struct WorkloadIdentity {
  std::string token_url;
  std::string client_id;
  std::string token_path;
};

struct AzureCredentials {
  static constexpr std::string_view kProviderName = "Azure";
  // Each request gets a new token, so one is renewed after half of its lifetime.
  static constexpr Duration kMaxRefreshLeadTime = Duration::max();

  std::string bearer_token;
  WallTime expiration_time;
  bool is_usable_after_expiration = false;
};

// Returns the OAuth 2.0 request that exchanges the content of the token file for a bearer token.
Result<HttpClientRequest> BuildTokenRequest(const WorkloadIdentity& identity);
// `send_time` is that of the request. The error is kUnavailable if another attempt can succeed.
Result<AzureCredentials> ParseTokenResponse(const HttpClientResponse& response, WallTime send_time);

}  // namespace coldpage
