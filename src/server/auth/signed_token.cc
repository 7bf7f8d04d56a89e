#include "server/auth/signed_token.h"

#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "net/base64.h"

namespace coldpage {
namespace {

nlohmann::json DecodeJson(std::string_view text) {
  return nlohmann::json::parse(DecodeBase64Url(text).value_or(""), nullptr,
                               /*allow_exceptions=*/false);
}

std::string ComputeHmac(std::string_view message, std::string_view key) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  COLDPAGE_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                      reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                      reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr);
  return digest;
}

}  // namespace

std::string EncodeBase64Url(std::string_view bytes) {
  std::string text = EncodeBase64(bytes);
  std::ranges::replace(text, '+', '-');
  std::ranges::replace(text, '/', '_');
  std::erase(text, '=');
  return text;
}

std::optional<std::string> DecodeBase64Url(std::string_view text) {
  if (text.find_first_of("+/") != std::string_view::npos) return std::nullopt;
  std::string standard_text(text);
  std::ranges::replace(standard_text, '-', '+');
  std::ranges::replace(standard_text, '_', '/');
  return DecodeBase64(standard_text);
}

std::string GetStringMember(const nlohmann::json& object, const char* name) {
  const auto member = object.find(name);
  return member != object.end() && member->is_string() ? member->get<std::string>() : "";
}

Result<SignedToken> ParseSignedToken(std::string_view text) {
  const Status invalid(StatusCode::kPermissionDenied, "the bearer token is not valid");
  if (std::ranges::count(text, '.') != 2) return invalid;
  const size_t header_end = text.find('.');
  const size_t payload_end = text.rfind('.');
  const nlohmann::json header = DecodeJson(text.substr(0, header_end));
  std::optional<std::string> signature = DecodeBase64Url(text.substr(payload_end + 1));
  if (!header.is_object() || !signature) return invalid;
  // RFC 7515, section 4.1.11: "crit" lists extensions that the recipient must understand.
  if (header.contains("crit")) {
    return Status(StatusCode::kPermissionDenied, R"(the token's header must have no "crit")");
  }
  return SignedToken{.algorithm = GetStringMember(header, "alg"),
                     .key_id = GetStringMember(header, "kid"),
                     .message = text.substr(0, payload_end),
                     .payload = text.substr(header_end + 1, payload_end - header_end - 1),
                     .signature = *std::move(signature)};
}

nlohmann::json ReadClaims(const SignedToken& token) { return DecodeJson(token.payload); }

std::string SignClaims(const nlohmann::json& claims, std::string_view key) {
  const std::string message =
      EncodeBase64Url(R"({"alg":"HS256","typ":"JWT"})") + "." +
      EncodeBase64Url(claims.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  return message + "." + EncodeBase64Url(ComputeHmac(message, key));
}

bool IsSignedWithSecret(const SignedToken& token, std::string_view key) {
  return !key.empty() && token.algorithm == "HS256" &&
         IsEqualSecret(token.signature, ComputeHmac(token.message, key));
}

bool IsEqualSecret(std::string_view text, std::string_view secret) {
  return text.size() == secret.size() &&
         CRYPTO_memcmp(text.data(), secret.data(), text.size()) == 0;
}

}  // namespace coldpage
