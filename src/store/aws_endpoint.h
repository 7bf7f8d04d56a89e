#pragma once

#include "store/aws_profile.h"

namespace coldpage {

enum class AwsService { kS3, kSts, kKms };

// Returns the region that the environment or the profile sets, or else us-east-1.
Result<std::string> GetAwsRegion(const Environment& environment, const AwsProfile& profile);

// Returns the endpoint URL that the environment or the profile sets for `service`, or an empty
// string. The order of precedence is that of the AWS SDKs.
std::string GetConfiguredEndpoint(AwsService service, const Environment& environment,
                                  const AwsProfile& profile);

// Returns the URL of Amazon's own endpoint, in its FIPS or dual-stack form if that is selected.
std::string GetPublicEndpoint(AwsService service, std::string_view region,
                              const Environment& environment, const AwsProfile& profile);

// Returns whether the host of `url` is in one of Amazon's service domains.
bool IsAmazonUrl(std::string_view url);

}  // namespace coldpage
