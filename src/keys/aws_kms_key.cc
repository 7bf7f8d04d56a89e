#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "keys/key_server.h"
#include "net/base64.h"
#include "store/aws_endpoint.h"
#include "store/sigv4.h"
#include "store/text_formats.h"

namespace coldpage {
namespace {

class AwsKmsKey final : public MasterKey {
 public:
  AwsKmsKey(std::string key_id, const AwsClientSettings& settings, CredentialSource source,
            HttpClientOptions client_options)
      : key_id_(std::move(key_id)),
        endpoint_url_(settings.endpoint_url),
        credential_source_(std::move(source)),
        client_options_(std::move(client_options)),
        signer_(settings.region, "kms") {}

  std::string GetIdentifier() const override { return "aws-kms://" + key_id_; }

  Result<std::string> WrapKey(std::string_view branch_key) override {
    ASSIGN_OR_RETURN(const auto reply, CallOperation("Encrypt", "Plaintext", branch_key));
    return DecodeReplyField(reply, "/CiphertextBlob");
  }

  Result<std::string> UnwrapKey(std::string_view wrapped_key) override {
    constexpr const char* kPointer = "/Plaintext";
    ASSIGN_OR_RETURN(const auto reply,
                     CallOperation("Decrypt", "CiphertextBlob", wrapped_key, kPointer));
    return DecodeReplyField(reply, kPointer);
  }

 private:
  // Decrypt does not need KeyId, but without it would accept a branch key that whoever can write
  // to the key store has wrapped with a key of their own.
  Result<nlohmann::json> CallOperation(std::string_view operation, const char* field_name,
                                       std::string_view bytes,
                                       const char* confirmed_pointer = nullptr) {
    const std::string body = nlohmann::json{{"KeyId", key_id_},
                                            {field_name, EncodeBase64(bytes)},
                                            {"EncryptionContext", {{"coldpage", "branch key"}}}}
                                 .dump();
    const auto build_request = [&]() -> Result<HttpClientRequest> {
      ASSIGN_OR_RETURN(const AwsCredentials credentials,
                       credential_source_([this](const HttpClientRequest& request) {
                         return ExecuteHttpRequest(request, client_options_);
                       }));
      HttpClientRequest request{
          .method = "POST",
          .url = endpoint_url_ + "/",
          .headers = {{"content-type", "application/x-amz-json-1.1"},
                      {"x-amz-target", fmt::format("TrentService.{}", operation)}},
          .body = Bytes(std::string(body))};
      if (credentials.access_key_id.empty()) return request;
      signer_.SignRequest(request, ComputeSha256Hex(body), credentials,
                          GetSystemRuntime().GetWallTime());
      return request;
    };
    return CallKeyServer(build_request, client_options_, confirmed_pointer);
  }

  const std::string key_id_;
  const std::string endpoint_url_;
  const CredentialSource credential_source_;
  const HttpClientOptions client_options_;
  RequestSigner signer_;
};

// An ARN has the form arn:PARTITION:kms:REGION:ACCOUNT:RESOURCE.
std::string GetArnRegion(std::string_view key_id) {
  if (!key_id.starts_with("arn:")) return "";
  std::vector<std::string> parts;
  boost::split(parts, key_id, boost::is_any_of(":"));
  return parts.size() > 3 ? parts[3] : "";
}

}  // namespace

Result<std::unique_ptr<MasterKey>> OpenAwsKmsKey(std::string_view key_id,
                                                 const Environment& environment) {
  if (key_id.empty() || EncodeUriComponent(key_id, ":/") != key_id) {
    return Status(StatusCode::kInvalidArgument,
                  "aws-kms:// must be followed by a key's id, its ARN or alias/NAME");
  }
  ASSIGN_OR_RETURN(const AwsProfile profile, LoadAwsProfile(environment));
  AwsClientSettings settings{.region = GetArnRegion(key_id)};
  if (settings.region.empty()) {
    ASSIGN_OR_RETURN(settings.region, GetAwsRegion(environment, profile));
  }
  std::string url = GetConfiguredEndpoint(AwsService::kKms, environment, profile);
  settings.has_explicit_endpoint = !url.empty();
  if (url.empty()) url = GetPublicEndpoint(AwsService::kKms, settings.region, environment, profile);
  ASSIGN_OR_RETURN(settings.endpoint_url, CheckKeyServerUrl("AWS_ENDPOINT_URL_KMS", url));
  ASSIGN_OR_RETURN(CredentialSource source, SelectCredentialSource(environment, profile, settings));
  return std::make_unique<AwsKmsKey>(
      std::string(key_id), settings, std::move(source),
      HttpClientOptions{
          .ca_bundle_path = GetAwsSetting(environment, profile, "AWS_CA_BUNDLE", "ca_bundle"),
          .environment = environment});
}

}  // namespace coldpage
