#include "store/aws_profile.h"

#include <fstream>

#include "store/text_formats.h"
#include "util/text.h"

namespace coldpage {
namespace {

std::string GetFilePath(const Environment& environment, const char* variable_name,
                        std::string_view file_name) {
  if (std::string path = environment(variable_name); !path.empty()) return path;
  const std::string home_directory = environment("HOME");
  return home_directory.empty() ? "" : fmt::format("{}/.aws/{}", home_directory, file_name);
}

// Adds the settings of a section to `profile`, and returns whether the file has that section.
bool ReadSection(const std::string& path, std::string_view section_name, AwsProfile& profile) {
  std::ifstream file(path);
  bool has_section = false;
  bool is_in_section = false;
  size_t setting_indent = std::string::npos;
  std::string parent_name;
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(kByteOrderMark)) line.erase(0, kByteOrderMark.size());
    const std::string_view text = TrimWhitespace(line);
    if (text.empty() || text.starts_with('#') || text.starts_with(';')) continue;
    if (text.starts_with('[')) {
      is_in_section = TrimWhitespace(text.substr(1, text.find(']') - 1)) == section_name;
      has_section |= is_in_section;
      setting_indent = std::string::npos;
      continue;
    }
    // A line that is indented further than the previous setting is nested in that setting.
    const size_t indent = text.data() - line.data();
    const size_t separator = text.find('=');
    if (!is_in_section || separator == std::string::npos) continue;
    std::string name = ConvertToLowerCase(TrimWhitespace(text.substr(0, separator)));
    if (indent > setting_indent) {
      name = fmt::format("{}.{}", parent_name, name);
    } else {
      setting_indent = indent;
      parent_name = name;
    }
    profile.settings[name] = TrimWhitespace(text.substr(separator + 1));
  }
  return has_section;
}

}  // namespace

std::string AwsProfile::GetSetting(const std::string& setting_name) const {
  const auto setting = settings.find(setting_name);
  return setting == settings.end() ? "" : setting->second;
}

Result<AwsProfile> LoadAwsProfile(const Environment& environment) {
  AwsProfile profile{.name = environment("AWS_PROFILE")};
  if (profile.name.empty()) profile.name = "default";
  const bool is_default = profile.name == "default";
  const std::string config_path = GetFilePath(environment, "AWS_CONFIG_FILE", "config");
  const std::string credentials_path =
      GetFilePath(environment, "AWS_SHARED_CREDENTIALS_FILE", "credentials");
  if (is_default) ReadSection(config_path, profile.name, profile);
  const bool is_in_config = ReadSection(config_path, "profile " + profile.name, profile);
  const bool is_in_credentials = ReadSection(credentials_path, profile.name, profile);
  if (!is_default && !is_in_config && !is_in_credentials) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the AWS profile '{}' is in neither '{}' nor '{}'", profile.name, config_path,
                     credentials_path);
  }
  const std::string services_name = profile.GetSetting("services");
  if (services_name.empty()) return profile;
  AwsProfile services;
  if (!ReadSection(config_path, "services " + services_name, services)) {
    return MakeError(StatusCode::kInvalidArgument, "the section [services {}] is not in '{}'",
                     services_name, config_path);
  }
  for (const auto& [name, value] : services.settings) profile.settings["services." + name] = value;
  return profile;
}

std::string GetAwsSetting(const Environment& environment, const AwsProfile& profile,
                          const char* variable_name, const std::string& setting_name) {
  const std::string value = environment(variable_name);
  return value.empty() ? profile.GetSetting(setting_name) : value;
}

}  // namespace coldpage
