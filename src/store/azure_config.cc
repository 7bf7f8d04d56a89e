#include "store/azure_config.h"

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <map>

#include "net/base64.h"
#include "net/url.h"
#include "store/http_messages.h"
#include "store/text_formats.h"

namespace coldpage {
namespace {

constexpr std::string_view kLowerCaseAlphanumerics = "abcdefghijklmnopqrstuvwxyz0123456789";

// The fields of a connection string, by their names in lower case.
using Settings = std::map<std::string, std::string>;

// Each variable, and its field of a connection string.
constexpr std::pair<const char*, const char*> kVariableFields[] = {
    {"AZURE_STORAGE_ACCOUNT", "AccountName"},
    {"AZURE_STORAGE_KEY", "AccountKey"},
    {"AZURE_STORAGE_SAS_TOKEN", "SharedAccessSignature"},
    {"AZURE_STORAGE_SERVICE_ENDPOINT", "BlobEndpoint"}};

Status MakeSettingError(std::string message) {
  return {StatusCode::kInvalidArgument, std::move(message)};
}

Result<Settings> ParseConnectionString(std::string_view text) {
  std::vector<std::string> fields;
  boost::split(fields, text, boost::is_any_of(";"));
  Settings settings;
  for (const std::string& padded_field : fields) {
    const std::string_view field = TrimWhitespace(padded_field);
    if (field.empty()) continue;
    const size_t name_end = field.find('=');
    if (name_end == std::string_view::npos ||
        !settings.emplace(ConvertToLowerCase(field.substr(0, name_end)), field.substr(name_end + 1))
             .second) {
      return MakeSettingError(
          "AZURE_STORAGE_CONNECTION_STRING must have the form NAME=VALUE;NAME=VALUE, with each "
          "name once");
    }
  }
  if (settings.contains("usedevelopmentstorage")) {
    return MakeSettingError(
        "AZURE_STORAGE_CONNECTION_STRING has UseDevelopmentStorage; give the emulator's "
        "AccountName, AccountKey and BlobEndpoint instead");
  }
  return settings;
}

Result<Settings> ReadSettings(const Environment& environment, std::string_view profile_name) {
  const auto get_variable = [&](const char* name) {
    return environment(profile_name.empty() ? name
                                            : fmt::format("{}_{}", name, profile_name).c_str());
  };
  ASSIGN_OR_RETURN(Settings settings,
                   ParseConnectionString(get_variable("AZURE_STORAGE_CONNECTION_STRING")));
  for (const auto& [variable_name, field_name] : kVariableFields) {
    const std::string value(TrimWhitespace(get_variable(variable_name)));
    std::string& setting = settings[ConvertToLowerCase(field_name)];
    if (setting.empty()) setting = value;
    if (!value.empty() && setting != value) {
      return MakeSettingError(
          fmt::format("{} differs from {} in AZURE_STORAGE_CONNECTION_STRING; unset one of them",
                      variable_name, field_name));
    }
  }
  return settings;
}

// Returns `url` without a final slash. A token is valid for whoever reads it from the network.
Result<std::string> ValidateServerUrl(std::string_view setting_name, std::string url,
                                      bool receives_token) {
  while (url.ends_with('/')) url.pop_back();
  const Result<Url> parsed_url = ParseUrl(url);
  if ((!url.starts_with("http://") && !url.starts_with("https://")) || !parsed_url.ok() ||
      EncodeUriComponent(url, ":/[]") != url) {
    return MakeSettingError(
        fmt::format("{} must have the form https://HOST[:PORT][/PATH]", setting_name));
  }
  if (receives_token && !parsed_url->IsConfidential()) {
    return MakeSettingError(fmt::format(
        "{} receives a token, so it must use https:// or a loopback address", setting_name));
  }
  return url;
}

Status ParseStoreUrl(std::string_view url, AzureConfig& config) {
  const std::string_view path = url.substr(std::string_view("az://").size());
  config.container_name = path.substr(0, path.find('/'));
  const std::string& name = config.container_name;
  if (name.size() < 3 || name.size() > 63 ||
      name.find_first_not_of(std::string(kLowerCaseAlphanumerics) + '-') != std::string::npos) {
    // The URL is not repeated, because a user may have put a secret key into it.
    return MakeSettingError(
        "the container in the store URL az://CONTAINER/PREFIX must have 3 to 63 characters, all "
        "lower-case letters, digits or '-'; AZURE_STORAGE_ACCOUNT names the account");
  }
  ASSIGN_OR_RETURN(config.key_prefix, ParseKeyPrefix(path));
  return {};
}

Result<WorkloadIdentity> ReadWorkloadIdentity(const Environment& environment) {
  const std::string tenant_id = environment("AZURE_TENANT_ID");
  WorkloadIdentity identity{.client_id = environment("AZURE_CLIENT_ID"),
                            .token_path = environment("AZURE_FEDERATED_TOKEN_FILE")};
  if (identity.token_path.empty()) {
    return Status(StatusCode::kPermissionDenied,
                  "no Azure credentials are configured: set AZURE_STORAGE_CONNECTION_STRING, "
                  "AZURE_STORAGE_KEY, AZURE_STORAGE_SAS_TOKEN or AZURE_FEDERATED_TOKEN_FILE");
  }
  if (tenant_id.empty() || identity.client_id.empty()) {
    return MakeSettingError(
        "AZURE_FEDERATED_TOKEN_FILE also needs AZURE_TENANT_ID and AZURE_CLIENT_ID");
  }
  std::string authority_url = environment("AZURE_AUTHORITY_HOST");
  if (authority_url.empty()) authority_url = "login.microsoftonline.com";
  if (authority_url.find("://") == std::string::npos) authority_url.insert(0, "https://");
  ASSIGN_OR_RETURN(authority_url, ValidateServerUrl("AZURE_AUTHORITY_HOST", authority_url,
                                                    /*receives_token=*/true));
  identity.token_url =
      fmt::format("{}/{}/oauth2/v2.0/token", authority_url, EncodeUriComponent(tenant_id));
  return identity;
}

Status SetCredentials(Settings& settings, const Environment& environment, AzureConfig& config) {
  const std::string& encoded_key = settings["accountkey"];
  const std::string& sas_token = settings["sharedaccesssignature"];
  if (!encoded_key.empty() && !sas_token.empty()) {
    return MakeSettingError("both an account key and a SAS token are configured; unset one");
  }
  if (!encoded_key.empty()) {
    config.account_key = DecodeBase64(encoded_key).value_or("");
    if (!config.account_key.empty()) return {};
    return MakeSettingError("AZURE_STORAGE_KEY, or AccountKey, is not base64");
  }
  if (!sas_token.empty()) {
    config.sas_token = sas_token.substr(sas_token.starts_with('?') ? 1 : 0);
    if (EncodeUriComponent(config.sas_token, "%&=:,/+") == config.sas_token &&
        ("&" + config.sas_token).find("&sig=") != std::string::npos) {
      return {};
    }
    return MakeSettingError(
        "AZURE_STORAGE_SAS_TOKEN, or SharedAccessSignature, must be a percent-encoded query with "
        "the parameter sig");
  }
  ASSIGN_OR_RETURN(config.workload_identity, ReadWorkloadIdentity(environment));
  return {};
}

Status SetAccount(Settings& settings, AzureConfig& config) {
  config.account_name = settings["accountname"];
  std::string endpoint = settings["blobendpoint"];
  if (config.account_name.empty() && (endpoint.empty() || !settings["accountkey"].empty())) {
    return MakeSettingError(
        "no Azure storage account is configured: set AZURE_STORAGE_ACCOUNT or "
        "AZURE_STORAGE_CONNECTION_STRING");
  }
  if (config.account_name.find_first_not_of(kLowerCaseAlphanumerics) != std::string::npos) {
    return MakeSettingError(
        "AZURE_STORAGE_ACCOUNT, or AccountName, must have only lower-case letters and digits");
  }
  if (endpoint.empty()) {
    settings.emplace("defaultendpointsprotocol", "https");
    settings.emplace("endpointsuffix", "core.windows.net");
    endpoint = fmt::format("{}://{}.blob.{}", settings["defaultendpointsprotocol"],
                           config.account_name, settings["endpointsuffix"]);
  }
  ASSIGN_OR_RETURN(endpoint,
                   ValidateServerUrl("AZURE_STORAGE_SERVICE_ENDPOINT, or BlobEndpoint,", endpoint,
                                     /*receives_token=*/settings["accountkey"].empty()));
  config.container_url = fmt::format("{}/{}", endpoint, config.container_name);
  return {};
}

}  // namespace

Result<AzureConfig> LoadAzureConfig(std::string_view url, const Environment& environment,
                                    std::string_view profile_name) {
  AzureConfig config;
  RETURN_IF_ERROR(ParseStoreUrl(url, config));
  const auto apply_variables = [&]() -> Status {
    ASSIGN_OR_RETURN(Settings settings, ReadSettings(environment, profile_name));
    RETURN_IF_ERROR(SetAccount(settings, config));
    return SetCredentials(settings, environment, config);
  };
  const Status status = apply_variables();
  if (status.ok()) return config;
  if (profile_name.empty()) return status;
  return status.AddContext(
      fmt::format("the AZURE_STORAGE_ variables with the suffix _{}", profile_name));
}

}  // namespace coldpage
