#pragma once

#include "net/http_client_message.h"
#include "store/aws_profile.h"

namespace coldpage {

struct AwsCredentials {
  static constexpr std::string_view kProviderName = "AWS";
  // Instance roles offer new credentials at least five minutes before the old ones expire.
  static constexpr Duration kMaxRefreshLeadTime = std::chrono::minutes(4);

  std::string access_key_id;  // Empty: requests are not signed.
  std::string secret_access_key;
  std::string session_token;
  WallTime expiration_time = WallTime::max();
  // AWS extends the credentials of instance roles while the metadata service cannot renew them.
  bool is_usable_after_expiration = false;
};

// The service for which credentials are needed.
struct AwsClientSettings {
  std::string region;
  std::string endpoint_url;
  bool has_explicit_endpoint = false;
};

using HttpExecutor = std::function<Result<HttpClientResponse>(HttpClientRequest)>;
// Obtains credentials, with blocking requests through its argument if the source is a service.
using CredentialSource = std::function<Result<AwsCredentials>(const HttpExecutor&)>;

// Returns the first source that is configured: the environment's keys, its web identity, the
// profile, the container role, and the instance role. With an endpoint outside Amazon, the
// instance role applies only if its own endpoint is explicit too; otherwise requests are unsigned.
Result<CredentialSource> SelectCredentialSource(const Environment& environment,
                                                const AwsProfile& profile,
                                                const AwsClientSettings& client);

}  // namespace coldpage
