#pragma once

#include "store/azure_config.h"
#include "store/digests.h"

namespace coldpage {

// Signs with the key of a storage account. Thread-safe.
class SharedKeySigner {
 public:
  explicit SharedKeySigner(const AzureConfig& config)
      : config_(config), key_(CreateHmacKey(config.account_key)) {}

  // Adds the authorization header. `request` must have all of its x-ms- headers, and the parameters
  // of its URL must be in lower case and sorted.
  void SignRequest(HttpClientRequest& request) const;
  // Returns a shared access signature that allows reads of the object `key` until `expiry_time`.
  std::string CreateReadToken(std::string_view key, WallTime expiry_time) const;

 private:
  const AzureConfig& config_;
  const HmacKey key_;
};

}  // namespace coldpage
