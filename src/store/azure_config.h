#pragma once

#include "store/azure_credentials.h"
#include "util/environment.h"

namespace coldpage {

struct AzureConfig {
  std::string account_name;  // Can be empty without an account key.
  std::string container_name;
  std::string key_prefix;     // Empty, or ends with "/".
  std::string container_url;  // Without a final "/".
  // Exactly one of these three is set.
  std::string account_key;  // Decoded.
  std::string sas_token;    // Without a leading "?".
  std::optional<WorkloadIdentity> workload_identity;
};

// Combines the store `url`, az://CONTAINER/PREFIX, with the variables in docs/guides/azure.md.
// Unless `profile_name` is empty, each AZURE_STORAGE_ variable has it as a suffix, after a "_".
// No error repeats a secret.
Result<AzureConfig> LoadAzureConfig(std::string_view url, const Environment& environment,
                                    std::string_view profile_name = "");

}  // namespace coldpage
