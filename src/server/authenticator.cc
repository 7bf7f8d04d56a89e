#include "server/authenticator.h"

#include <jwt.h>
#include <openssl/crypto.h>
#include <strings.h>

#include <algorithm>

namespace coldpage {
namespace {

constexpr size_t kMinJwtKeyBytes = 32;  // RFC 7518, section 3.2.
constexpr size_t kMaxCachedTokenCount = 16'384;
constexpr size_t kMaxCachedTokenBytes = 1024;
constexpr std::string_view kBearerPrefix = "Bearer ";

using JwtHandle = std::unique_ptr<jwt_t, void (*)(jwt_t*)>;

std::string_view ToView(const char* text) { return text == nullptr ? "" : text; }

const unsigned char* GetKeyBytes(const std::string& key) {
  return reinterpret_cast<const unsigned char*>(key.data());
}

Status CheckJwtKey(const std::string& key) {
  if (key.size() >= kMinJwtKeyBytes) return {};
  return MakeError(StatusCode::kInvalidArgument, "COLDPAGE_JWT_KEY has {} bytes, and needs {}",
                   key.size(), kMinJwtKeyBytes);
}

Result<DatabaseGrant> DecodeToken(const std::string& token, const std::string& key) {
  jwt_t* decoded = nullptr;
  const int error = key.empty() ? EINVAL
                                : jwt_decode(&decoded, token.c_str(), GetKeyBytes(key),
                                             static_cast<int>(key.size()));
  const JwtHandle jwt(decoded, jwt_free);
  if (error != 0 || jwt_get_alg(decoded) != JWT_ALG_HS256) {
    return Status(StatusCode::kPermissionDenied, "the bearer token is not valid");
  }
  const std::string_view access = ToView(jwt_get_grant(decoded, "access"));
  DatabaseGrant grant{.database_name = std::string(ToView(jwt_get_grant(decoded, "db"))),
                      .allows_writes = access == "rw",
                      .expiry_seconds = jwt_get_grant_int(decoded, "exp"),
                      .start_seconds = jwt_get_grant_int(decoded, "nbf")};
  if (grant.database_name.empty() || (access != "ro" && access != "rw") ||
      grant.expiry_seconds <= 0) {
    return Status(StatusCode::kPermissionDenied,
                  R"(the token needs the claims "db", "access" ("ro" or "rw") and "exp")");
  }
  return grant;
}

}  // namespace

Credentials GetCredentialsFromEnvironment() {
  return {std::string(ToView(std::getenv("COLDPAGE_TOKEN"))),
          std::string(ToView(std::getenv("COLDPAGE_JWT_KEY")))};
}

Status ValidateCredentials(const Credentials& credentials) {
  const std::string& token = credentials.admin_token;
  if (!std::all_of(token.begin(), token.end(),
                   [](char byte) { return byte > ' ' && byte < 127; })) {
    return {StatusCode::kInvalidArgument, "COLDPAGE_TOKEN must be printable ASCII without spaces"};
  }
  if (credentials.jwt_key.empty()) return {};
  if (token.empty()) {
    return {StatusCode::kInvalidArgument,
            "COLDPAGE_JWT_KEY also needs COLDPAGE_TOKEN, the credential of admins and peers"};
  }
  return CheckJwtKey(credentials.jwt_key);
}

Result<std::string> CreateDatabaseToken(const std::string& jwt_key, const DatabaseGrant& grant) {
  RETURN_IF_ERROR(CheckJwtKey(jwt_key));
  jwt_t* created = nullptr;
  COLDPAGE_CHECK(jwt_new(&created) == 0);
  const JwtHandle jwt(created, jwt_free);
  const bool is_complete =
      jwt_add_grant(created, "db", grant.database_name.c_str()) == 0 &&
      jwt_add_grant(created, "access", grant.allows_writes ? "rw" : "ro") == 0 &&
      jwt_add_grant_int(created, "exp", grant.expiry_seconds) == 0 &&
      jwt_set_alg(created, JWT_ALG_HS256, GetKeyBytes(jwt_key), static_cast<int>(jwt_key.size())) ==
          0;
  const std::unique_ptr<char, void (*)(char*)> text(is_complete ? jwt_encode_str(created) : nullptr,
                                                    [](char* encoded) { free(encoded); });
  if (!text) return Status(StatusCode::kInternal, "the token could not be encoded");
  return std::string(text.get());
}

Result<DatabaseGrant> Authenticator::VerifyToken(std::string_view token) {
  std::string key(token);
  {
    const std::lock_guard lock(mutex_);
    const auto cached = verified_tokens_.find(key);
    if (cached != verified_tokens_.end()) return cached->second;
  }
  ASSIGN_OR_RETURN(DatabaseGrant grant, DecodeToken(key, credentials_.jwt_key));
  const std::lock_guard lock(mutex_);
  if (verified_tokens_.size() >= kMaxCachedTokenCount) verified_tokens_.clear();
  if (key.size() <= kMaxCachedTokenBytes) verified_tokens_.emplace(std::move(key), grant);
  return grant;
}

Result<Access> Authenticator::Authenticate(std::string_view authorization, WallTime now) {
  if (!IsEnabled()) return Access{.is_admin = true};
  if (authorization.size() <= kBearerPrefix.size() ||
      strncasecmp(authorization.data(), kBearerPrefix.data(), kBearerPrefix.size()) != 0) {
    return Status(StatusCode::kPermissionDenied, "the request has no bearer token");
  }
  const std::string_view token = authorization.substr(kBearerPrefix.size());
  if (token.size() == credentials_.admin_token.size() &&
      CRYPTO_memcmp(token.data(), credentials_.admin_token.data(), token.size()) == 0) {
    return Access{.is_admin = true};
  }
  ASSIGN_OR_RETURN(DatabaseGrant grant, VerifyToken(token));
  const int64_t now_seconds = std::chrono::system_clock::to_time_t(now);
  if (now_seconds >= grant.expiry_seconds || now_seconds < grant.start_seconds) {
    return Status(StatusCode::kPermissionDenied, "the token has expired, or is not yet valid");
  }
  return Access{.grant = std::move(grant)};
}

}  // namespace coldpage
