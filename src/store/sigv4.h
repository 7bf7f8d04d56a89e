#pragma once

#include "store/aws_credentials.h"
#include "store/http_client.h"

namespace coldpage {

inline constexpr std::string_view kUnsignedPayload = "UNSIGNED-PAYLOAD";

// Returns the SHA-256 of `bytes` in lower-case hexadecimal.
std::string ComputeSha256Hex(std::string_view bytes);

// Signs S3 requests with AWS Signature Version 4; libcurl 7.88 signs some of them wrongly. Keeps
// the signing key of the last call, so it is not thread-safe.
class RequestSigner {
 public:
  explicit RequestSigner(std::string region) : region_(std::move(region)) {}

  // Adds the host, date, payload hash, session token and authorization headers, and signs all
  // headers. The path and query of `request.url` must be canonical: encoded, and sorted by name.
  void SignRequest(HttpClientRequest& request, std::string_view payload_hash,
                   const AwsCredentials& credentials, WallTime time);

 private:
  const std::string& GetSigningKey(const std::string& secret_access_key, std::string_view date);

  const std::string region_;
  std::string key_secret_;
  std::string key_date_;
  std::string signing_key_;
};

}  // namespace coldpage
