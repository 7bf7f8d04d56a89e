#pragma once

#include "net/http_client_message.h"
#include "store/aws_credentials.h"

namespace coldpage {

// The state of HMAC-SHA256 after its key. It is copied for each message.
using HmacKey = std::shared_ptr<EVP_MAC_CTX>;

// Returns the SHA-256 of `bytes` in lower-case hexadecimal.
std::string ComputeSha256Hex(std::string_view bytes);
// Returns the value of Content-MD5, which protects the body of a request without a signature.
std::string ComputeMd5Base64(std::string_view bytes);

// Signs requests with AWS Signature Version 4. Thread-safe.
class RequestSigner {
 public:
  explicit RequestSigner(std::string region, const char* service_name = "s3")
      : region_(std::move(region)), service_name_(service_name) {}

  // Adds the host, date, payload hash, session token and authorization headers, and signs all
  // headers. The path and query of `request.url` must be canonical: encoded, and sorted by name.
  void SignRequest(HttpClientRequest& request, std::string_view payload_hash,
                   const AwsCredentials& credentials, WallTime time);

 private:
  HmacKey GetSigningKey(const std::string& secret_access_key, std::string_view date);

  const std::string region_;
  const char* const service_name_;
  Mutex mutex_;
  // The last signing key, and what it was derived from.
  HmacKey signing_key_ GUARDED_BY(mutex_);
  std::string key_secret_ GUARDED_BY(mutex_);
  std::string key_date_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
