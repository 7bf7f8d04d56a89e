#pragma once

#include "net/http_client_message.h"
#include "store/aws_credentials.h"
#include "store/digests.h"

namespace coldpage {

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
