#include "keys/master_key.h"

#include <fmt/ranges.h>
#include <openssl/crypto.h>

#include <span>

#include "keys/cipher.h"
#include "keys/key_server.h"

namespace coldpage {
namespace {

constexpr std::string_view kBranchKeyContext = "coldpage branch key";

class LocalMasterKey final : public MasterKey {
 public:
  explicit LocalMasterKey(const SecretKey& key) : key_(key) {}

  std::string GetIdentifier() const override {
    const SecretKey digest = DeriveKey(key_, "coldpage master key identifier");
    return fmt::format("local:{:02x}", fmt::join(std::span(digest).first(8), ""));
  }

  Result<std::string> WrapKey(std::string_view branch_key) override {
    return EncryptValue(key_, kBranchKeyContext, branch_key);
  }

  Result<std::string> UnwrapKey(std::string_view wrapped_key) override {
    std::optional<std::string> branch_key = DecryptValue(key_, kBranchKeyContext, wrapped_key);
    if (!branch_key) return Status(StatusCode::kCorrupt, "the wrapped key fails authentication");
    return *std::move(branch_key);
  }

 private:
  const SecretKey key_;
};

std::optional<SecretKey> ParseHexadecimalKey(std::string_view digits) {
  SecretKey key{};
  if (digits.size() != 2 * key.size()) return std::nullopt;
  for (size_t index = 0; index < digits.size(); ++index) {
    const int digit = OPENSSL_hexchar2int(digits[index]);
    if (digit < 0) return std::nullopt;
    key[index / 2] = key[index / 2] * 16 + digit;
  }
  return key;
}

}  // namespace

Result<std::unique_ptr<MasterKey>> OpenMasterKey(std::string_view variable_name,
                                                 std::string_view value) {
  if (const std::optional<SecretKey> key = ParseHexadecimalKey(value)) {
    return std::make_unique<LocalMasterKey>(*key);
  }
  for (const auto& [prefix, open_key] :
       {std::pair(std::string_view("aws-kms://"), &OpenAwsKmsKey), {"vault://", &OpenVaultKey}}) {
    if (!value.starts_with(prefix)) continue;
    auto key = open_key(value.substr(prefix.size()), GetProcessVariable);
    if (!key.ok()) return key.status().AddContext(variable_name);
    return key;
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "{} must be aws-kms://KEY, vault://KEY or 64 hexadecimal digits, such as the "
                   "output of `openssl rand -hex 32`, but has {} characters",
                   variable_name, value.size());
}

}  // namespace coldpage
