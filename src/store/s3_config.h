#pragma once

#include "net/http_client_message.h"
#include "store/aws_profile.h"
#include "store/object_store.h"

namespace coldpage {

struct S3Config {
  std::string bucket;
  std::string key_prefix;  // Empty, or ends with "/".
  std::string region;
  std::string bucket_url;  // Path-style or virtual-hosted, without a final "/".
  bool has_explicit_endpoint = false;
  std::string ca_bundle_path;
  HttpHeaders encryption_headers;  // Sent with each PUT and copy.
  bool should_unquote_etags = false;
};

// Combines the store `url`, s3://BUCKET/PREFIX, with the settings in docs/reference/stores.md.
Result<S3Config> LoadS3Config(std::string_view url, const Environment& environment,
                              const AwsProfile& profile);

}  // namespace coldpage
