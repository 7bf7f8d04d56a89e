#include "keys/key_server.h"
#include "net/base64.h"
#include "store/text_formats.h"
#include "util/text.h"

namespace coldpage {
namespace {

class VaultKey final : public MasterKey {
 public:
  VaultKey(std::string address, std::string mount_path, std::string key_name, HttpHeaders headers,
           HttpClientOptions client_options)
      : address_(std::move(address)),
        mount_path_(std::move(mount_path)),
        key_name_(std::move(key_name)),
        headers_(std::move(headers)),
        client_options_(std::move(client_options)) {}

  std::string GetIdentifier() const override {
    return fmt::format("vault://{}/{}", mount_path_, key_name_);
  }

  Result<std::string> WrapKey(std::string_view branch_key) override {
    ASSIGN_OR_RETURN(const auto reply,
                     CallOperation("encrypt", "plaintext", EncodeBase64(branch_key)));
    return GetReplyField(reply, "/data/ciphertext");
  }

  Result<std::string> WrapKeyOnce(std::string_view branch_key) override {
    ASSIGN_OR_RETURN(const auto reply, SendKeyServerRequest(MakeRequest("encrypt", "plaintext",
                                                                        EncodeBase64(branch_key)),
                                                            client_options_));
    return GetReplyField(reply, "/data/ciphertext");
  }

  Result<std::string> UnwrapKey(std::string_view wrapped_key) override {
    constexpr const char* kPointer = "/data/plaintext";
    ASSIGN_OR_RETURN(const auto reply,
                     CallOperation("decrypt", "ciphertext", wrapped_key, kPointer));
    return DecodeReplyField(reply, kPointer);
  }

  // A ciphertext has the form vault:vVERSION:BASE64.
  uint64_t GetKeyVersion(std::string_view wrapped_key) const override {
    constexpr std::string_view kVersionPrefix = "vault:v";
    if (!wrapped_key.starts_with(kVersionPrefix)) return 0;
    wrapped_key.remove_prefix(kVersionPrefix.size());
    return ParseUnsigned(wrapped_key.substr(0, wrapped_key.find(':'))).value_or(0);
  }

  // Vault checks the version of a ciphertext before its content.
  bool MayHaveLaterVersion(std::string_view wrapped_key) override {
    const std::string relabeled_key = fmt::format("vault:v{}:{}", GetKeyVersion(wrapped_key) + 1,
                                                  wrapped_key.substr(wrapped_key.rfind(':') + 1));
    const Status status = UnwrapKey(relabeled_key).status();
    return status.message().find("version is too new") == std::string::npos;
  }

 private:
  // Only a key with derivation uses the context.
  HttpClientRequest MakeRequest(std::string_view operation, const char* field_name,
                                std::string_view text) const {
    const nlohmann::json body = {{field_name, text},
                                 {"context", EncodeBase64("coldpage branch key")}};
    return {.method = "POST",
            .url = fmt::format("{}/v1/{}/{}/{}", address_, mount_path_, operation, key_name_),
            .headers = headers_,
            .body = Bytes(body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace))};
  }

  Result<nlohmann::json> CallOperation(std::string_view operation, const char* field_name,
                                       std::string_view text,
                                       const char* confirmed_pointer = nullptr) {
    const HttpClientRequest request = MakeRequest(operation, field_name, text);
    return CallKeyServer([&]() -> Result<HttpClientRequest> { return request; }, client_options_,
                         confirmed_pointer);
  }

  const std::string address_;
  const std::string mount_path_;
  const std::string key_name_;
  const HttpHeaders headers_;
  const HttpClientOptions client_options_;
};

}  // namespace

Result<std::unique_ptr<MasterKey>> OpenVaultKey(std::string_view key_path,
                                                const Environment& environment) {
  const size_t slash_offset = key_path.rfind('/');
  const bool has_mount = slash_offset != std::string_view::npos;
  const std::string_view mount_path = has_mount ? key_path.substr(0, slash_offset) : "transit";
  const std::string_view key_name = has_mount ? key_path.substr(slash_offset + 1) : key_path;
  if (mount_path.empty() || key_name.empty() || EncodeUriComponent(key_path, "/") != key_path) {
    return Status(StatusCode::kInvalidArgument,
                  "vault:// must be followed by a transit key's NAME, or by MOUNT/NAME; the "
                  "server's address is in VAULT_ADDR");
  }
  ASSIGN_OR_RETURN(std::string address, CheckKeyServerUrl("VAULT_ADDR", environment("VAULT_ADDR")));
  // Vault's proxy adds a token itself, and can require this header.
  HttpHeaders headers = {{"x-vault-request", "true"}};
  for (const auto& [variable_name, header_name] :
       {std::pair("VAULT_TOKEN", "x-vault-token"), {"VAULT_NAMESPACE", "x-vault-namespace"}}) {
    const std::string value(TrimWhitespace(environment(variable_name)));
    if (HasControlCharacter(value)) {
      return MakeError(StatusCode::kInvalidArgument, "{} has a control character", variable_name);
    }
    if (!value.empty()) headers.emplace_back(header_name, value);
  }
  return std::make_unique<VaultKey>(
      std::move(address), std::string(mount_path), std::string(key_name), std::move(headers),
      HttpClientOptions{.ca_bundle_path = environment("VAULT_CACERT"), .environment = environment});
}

}  // namespace coldpage
