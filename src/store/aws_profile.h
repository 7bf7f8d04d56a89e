#pragma once

#include <map>

#include "store/environment.h"
#include "util/status.h"

namespace coldpage {

// The settings of one profile in the shared AWS config and credentials files.
struct AwsProfile {
  // Returns an empty string if `setting_name` is not set.
  std::string GetSetting(const std::string& setting_name) const;

  std::string name;
  std::map<std::string, std::string> settings;
};

// Reads the profile that AWS_PROFILE names, or else the default profile, which may be missing.
Result<AwsProfile> LoadAwsProfile(const Environment& environment);

}  // namespace coldpage
