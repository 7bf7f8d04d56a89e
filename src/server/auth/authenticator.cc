#include "server/auth/authenticator.h"

#include <arpa/inet.h>
#include <strings.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>

#include "server/auth/signed_token.h"
#include "util/bytes.h"

namespace coldpage {
namespace {

constexpr size_t kMinJwtKeyBytes = 32;  // RFC 7518, section 3.2.
constexpr size_t kMaxCachedTokenBytes = 4 * kMiB;
constexpr std::string_view kBearerPrefix = "Bearer ";

std::string_view ToView(const char* text) { return text == nullptr ? "" : text; }

Status CheckJwtKey(const std::string& key, std::string_view variable_name) {
  // An environment file can leave these in the value, which then differs from the issuer's key.
  if (key != boost::trim_copy(key) || key.find(" #") != std::string::npos ||
      key.find("\t#") != std::string::npos) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} has a # comment, or starts or ends with white space or a line end",
                     variable_name);
  }
  if (key.size() >= kMinJwtKeyBytes) return {};
  return MakeError(StatusCode::kInvalidArgument, "{} has {} bytes, and needs {}", variable_name,
                   key.size(), kMinJwtKeyBytes);
}

// Returns an empty string if `authorization` has none.
std::string_view GetBearerToken(std::string_view authorization) {
  const bool has_prefix =
      authorization.size() > kBearerPrefix.size() &&
      strncasecmp(authorization.data(), kBearerPrefix.data(), kBearerPrefix.size()) == 0;
  return has_prefix ? authorization.substr(kBearerPrefix.size()) : "";
}

Status CheckAdminToken(const std::string& token, std::string_view variable_name) {
  if (std::ranges::all_of(token, [](char byte) { return byte > ' ' && byte < 127; })) return {};
  return MakeError(StatusCode::kInvalidArgument, "{} must be printable ASCII without spaces",
                   variable_name);
}

}  // namespace

Credentials GetCredentialsFromEnvironment() {
  const auto get_variable = [](const char* name) { return std::string(ToView(std::getenv(name))); };
  return {get_variable("COLDPAGE_TOKEN"), get_variable("COLDPAGE_JWT_KEY"),
          get_variable("COLDPAGE_SECONDARY_TOKEN"), get_variable("COLDPAGE_SECONDARY_JWT_KEY")};
}

Status ValidateCredentials(const Credentials& credentials) {
  const auto& [token, key, secondary_token, secondary_key] = credentials;
  RETURN_IF_ERROR(CheckAdminToken(token, "COLDPAGE_TOKEN"));
  RETURN_IF_ERROR(CheckAdminToken(secondary_token, "COLDPAGE_SECONDARY_TOKEN"));
  if (token.empty() && !(key.empty() && secondary_token.empty() && secondary_key.empty())) {
    return {StatusCode::kInvalidArgument,
            "a JWT key or a secondary token also needs COLDPAGE_TOKEN, the credential of admins "
            "and peers"};
  }
  if (!key.empty()) RETURN_IF_ERROR(CheckJwtKey(key, "COLDPAGE_JWT_KEY"));
  return secondary_key.empty() ? Status()
                               : CheckJwtKey(secondary_key, "COLDPAGE_SECONDARY_JWT_KEY");
}

bool IsLocalHostField(std::string_view host_field, std::span<const std::string> own_urls) {
  const auto remove_port = [](std::string_view authority) {
    return std::string(authority.substr(0, authority.find(':')));
  };
  const std::string host = remove_port(host_field);
  in_addr address{};
  if (host.empty() || host.starts_with('[') || inet_pton(AF_INET, host.c_str(), &address) == 1 ||
      strcasecmp(host.c_str(), "localhost") == 0 || host.ends_with(".localhost")) {
    return true;
  }
  return std::ranges::any_of(own_urls, [&](std::string_view url) {
    return strcasecmp(host.c_str(), remove_port(url.substr(url.rfind('/') + 1)).c_str()) == 0;
  });
}

Result<std::string> CreateToken(const Credentials& credentials, const TokenGrant& grant) {
  const bool is_admin = grant.kind == GrantKind::kAdmin;
  const std::string& key = is_admin ? credentials.admin_token : credentials.jwt_key;
  RETURN_IF_ERROR(CheckJwtKey(key, is_admin ? "COLDPAGE_TOKEN" : "COLDPAGE_JWT_KEY"));
  const nlohmann::json claims = ConvertToClaims(grant);
  if (const auto parsed = ParseClaims(claims); !parsed.ok()) {
    return Status(StatusCode::kInvalidArgument, parsed.status().message());
  }
  return SignClaims(claims, key);
}

Result<TokenGrant> Authenticator::VerifyToken(std::string_view text) const {
  ASSIGN_OR_RETURN(const SignedToken token, ParseSignedToken(text));
  // The holder of a token could find a short secret offline.
  const auto is_signed_with = [&token](const std::string& secret) {
    return secret.size() >= kMinJwtKeyBytes && IsSignedWithSecret(token, secret);
  };
  const bool has_admin_signature = is_signed_with(credentials_.admin_token) ||
                                   is_signed_with(credentials_.secondary_admin_token);
  const bool has_key_signature =
      is_signed_with(credentials_.jwt_key) || is_signed_with(credentials_.secondary_jwt_key);
  const Status invalid(StatusCode::kPermissionDenied, "the bearer token is not valid");
  if (IsPublicKeyAlgorithm(token.algorithm)) {
    RETURN_IF_ERROR(public_keys_->VerifySignature(token));
  } else if (!has_admin_signature && !has_key_signature) {
    return invalid;
  }
  ASSIGN_OR_RETURN(TokenGrant grant, ParseClaims(ReadClaims(token)));
  if (grant.kind == GrantKind::kAdmin && !has_admin_signature) {
    return Status(StatusCode::kPermissionDenied, "an admin token is signed with COLDPAGE_TOKEN");
  }
  if (grant.kind != GrantKind::kAdmin && has_admin_signature && !has_key_signature) return invalid;
  // Without "iat", a new token cannot be told from an earlier one, and must keep working.
  if (grant.kind == GrantKind::kDatabase && grant.issue_milliseconds != 0 &&
      grant.issue_milliseconds < recovery_time_) {
    return MakeError(
        StatusCode::kPermissionDenied,
        R"(the store was recovered from a backup, so a token needs an "iat" of at least {})",
        recovery_time_ / 1000);
  }
  return grant;
}

Result<TokenGrant> Authenticator::VerifyCachedToken(std::string_view text) {
  std::string key(text);
  const uint64_t generation = public_keys_->GetGeneration();
  {
    const MutexLock lock(mutex_);
    const auto cached = verified_tokens_.find(key);
    if (cached != verified_tokens_.end() && key_generation_ == generation) return cached->second;
  }
  ASSIGN_OR_RETURN(TokenGrant grant, VerifyToken(text));
  const MutexLock lock(mutex_);
  if (std::exchange(key_generation_, generation) != generation ||
      verified_token_bytes_ >= kMaxCachedTokenBytes) {
    verified_tokens_.clear();
    verified_token_bytes_ = 0;
  }
  verified_token_bytes_ += key.size();
  verified_tokens_.emplace(std::move(key), grant);
  return grant;
}

Result<Access> Authenticator::Authenticate(std::string_view authorization) {
  if (!IsEnabled()) return Access{.is_admin = true};
  const std::string_view token = GetBearerToken(authorization);
  if (token.empty()) {
    return Status(StatusCode::kPermissionDenied, "the request has no bearer token");
  }
  if (IsEqualSecret(token, credentials_.admin_token)) return Access{.is_admin = true};
  if (IsEqualSecret(token, credentials_.secondary_admin_token)) {
    return Access{.is_admin = true, .uses_secondary_token = true};
  }
  ASSIGN_OR_RETURN(TokenGrant grant, VerifyCachedToken(token));
  return Access{.grant = std::move(grant)};
}

bool Authenticator::RequestKeyRefresh(std::string_view authorization) {
  const Result<SignedToken> token = ParseSignedToken(GetBearerToken(authorization));
  return token.ok() && IsPublicKeyAlgorithm(token->algorithm) && public_keys_->RequestRefresh();
}

}  // namespace coldpage
