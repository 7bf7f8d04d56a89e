#pragma once

#include <map>

#include "util/environment.h"
#include "util/status.h"

namespace coldpage {

// The settings of one profile in the shared AWS config and credentials files.
struct AwsProfile {
  // Returns an empty string if `setting_name` is not set. Nested settings have dotted names, such
  // as s3.addressing_style or services.s3.endpoint_url.
  std::string GetSetting(const std::string& setting_name) const;

  std::string name;
  std::map<std::string, std::string> settings;
};

// Reads the profile that AWS_PROFILE names, or else the default profile, which may be missing.
Result<AwsProfile> LoadAwsProfile(const Environment& environment);

// Returns the value of a variable, or else of a profile setting, or else an empty string.
std::string GetAwsSetting(const Environment& environment, const AwsProfile& profile,
                          const char* variable_name, const std::string& setting_name);

}  // namespace coldpage
