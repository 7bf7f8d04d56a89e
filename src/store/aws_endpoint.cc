#include "store/aws_endpoint.h"

#include <algorithm>

#include "store/text_formats.h"

namespace coldpage {
namespace {

struct Partition {
  std::string_view region_prefix;
  std::string_view domain;
  std::string_view dual_stack_domain;  // S3 does not use it.
};

constexpr Partition kPartitions[] = {{"cn-", "amazonaws.com.cn", "api.amazonwebservices.com.cn"},
                                     {"eusc-", "amazonaws.eu", "api.amazonwebservices.eu"},
                                     {"", "amazonaws.com", "api.aws"}};

struct ServiceNames {
  const char* name;
  const char* endpoint_variable;
};

// In the order of AwsService.
constexpr ServiceNames kServiceNames[] = {{"s3", "AWS_ENDPOINT_URL_S3"},
                                          {"sts", "AWS_ENDPOINT_URL_STS"},
                                          {"kms", "AWS_ENDPOINT_URL_KMS"}};

bool IsEnabled(const Environment& environment, const AwsProfile& profile, const char* variable_name,
               const std::string& setting_name) {
  return ConvertToLowerCase(GetAwsSetting(environment, profile, variable_name, setting_name)) ==
         "true";
}

}  // namespace

Result<std::string> GetAwsRegion(const Environment& environment, const AwsProfile& profile) {
  std::string region = GetFirstVariable(environment, {"AWS_REGION", "AWS_DEFAULT_REGION"});
  if (region.empty()) region = profile.GetSetting("region");
  if (region.empty()) region = "us-east-1";
  if (EncodeUriComponent(region) == region) return region;
  return MakeError(StatusCode::kInvalidArgument, "AWS_REGION '{}' is not a region name",
                   EncodeUriComponent(region));
}

std::string GetConfiguredEndpoint(AwsService service, const Environment& environment,
                                  const AwsProfile& profile) {
  if (IsEnabled(environment, profile, "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS",
                "ignore_configured_endpoint_urls")) {
    return {};
  }
  const ServiceNames& names = kServiceNames[static_cast<size_t>(service)];
  for (const std::string& url :
       {environment(names.endpoint_variable), environment("AWS_ENDPOINT_URL"),
        profile.GetSetting(fmt::format("services.{}.endpoint_url", names.name)),
        profile.GetSetting("endpoint_url")}) {
    if (!url.empty()) return url;
  }
  return {};
}

std::string GetPublicEndpoint(AwsService service, std::string_view region,
                              const Environment& environment, const AwsProfile& profile) {
  const Partition& partition = *std::ranges::find_if(kPartitions, [&](const Partition& candidate) {
    return region.starts_with(candidate.region_prefix);
  });
  const bool uses_fips =
      IsEnabled(environment, profile, "AWS_USE_FIPS_ENDPOINT", "use_fips_endpoint");
  const bool is_dual_stack =
      IsEnabled(environment, profile, "AWS_USE_DUALSTACK_ENDPOINT", "use_dualstack_endpoint");
  if (service == AwsService::kS3) {
    return fmt::format("https://s3{}{}.{}.{}", uses_fips ? "-fips" : "",
                       is_dual_stack ? ".dualstack" : "", region, partition.domain);
  }
  // In GovCloud the ordinary IPv4 endpoint of STS is the FIPS endpoint.
  const bool has_fips_label =
      uses_fips && (service != AwsService::kSts || is_dual_stack || !region.starts_with("us-gov-"));
  return fmt::format("https://{}{}.{}.{}", kServiceNames[static_cast<size_t>(service)].name,
                     has_fips_label ? "-fips" : "", region,
                     is_dual_stack ? partition.dual_stack_domain : partition.domain);
}

bool IsAmazonUrl(std::string_view url) {
  url.remove_prefix(url.find("://") + 3);
  const std::string_view host = url.substr(0, url.find_first_of(":/"));
  return std::ranges::any_of(kPartitions, [&](const Partition& partition) {
    return host.ends_with(fmt::format(".{}", partition.domain));
  });
}

}  // namespace coldpage
