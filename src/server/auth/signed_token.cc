#include "server/auth/signed_token.h"

#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <boost/beast/core/detail/base64.hpp>

namespace coldpage {
namespace {

std::string EncodeBase64Url(std::string_view bytes) {
  namespace base64 = boost::beast::detail::base64;
  std::string text(base64::encoded_size(bytes.size()), '\0');
  base64::encode(text.data(), bytes.data(), bytes.size());
  std::ranges::replace(text, '+', '-');
  std::ranges::replace(text, '/', '_');
  std::erase(text, '=');
  return text;
}

nlohmann::json DecodeTokenPart(std::string text) {
  std::ranges::replace(text, '-', '+');
  std::ranges::replace(text, '_', '/');
  std::string bytes(text.size(), '\0');
  bytes.resize(boost::beast::detail::base64::decode(bytes.data(), text.data(), text.size()).first);
  return nlohmann::json::parse(bytes, nullptr, false);
}

std::string ComputeSignature(std::string_view message, std::string_view key) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  COLDPAGE_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                      reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                      reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr);
  return EncodeBase64Url(digest);
}

}  // namespace

std::string SignClaims(const nlohmann::json& claims, std::string_view key) {
  const std::string message =
      EncodeBase64Url(R"({"alg":"HS256","typ":"JWT"})") + "." + EncodeBase64Url(claims.dump());
  return message + "." + ComputeSignature(message, key);
}

bool IsSignedWithKey(std::string_view token, std::string_view key) {
  if (key.empty() || std::ranges::count(token, '.') != 2) return false;
  const size_t separator = token.rfind('.');
  return IsEqualSecret(token.substr(separator + 1),
                       ComputeSignature(token.substr(0, separator), key));
}

bool IsEqualSecret(std::string_view text, std::string_view secret) {
  return text.size() == secret.size() &&
         CRYPTO_memcmp(text.data(), secret.data(), text.size()) == 0;
}

Result<nlohmann::json> ReadSignedClaims(std::string_view token) {
  const size_t separator = token.find('.');
  nlohmann::json header = DecodeTokenPart(std::string(token.substr(0, separator)));
  // RFC 7515, section 4.1.11: "crit" lists extensions that the recipient must understand.
  if (!header.is_object() || header["alg"] != "HS256" || header.contains("crit")) {
    return Status(StatusCode::kPermissionDenied,
                  R"(the token's header must have the "alg" HS256, and no "crit")");
  }
  return DecodeTokenPart(
      std::string(token.substr(separator + 1, token.rfind('.') - separator - 1)));
}

}  // namespace coldpage
