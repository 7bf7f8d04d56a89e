#include "server/auth/authenticator.h"

#include <arpa/inet.h>
#include <strings.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <cmath>

#include "db/engine/settings.h"
#include "format/keys.h"
#include "server/auth/signed_token.h"

namespace coldpage {
namespace {

constexpr size_t kMinJwtKeyBytes = 32;  // RFC 7518, section 3.2.
constexpr size_t kMaxCachedTokenCount = 16'384;
constexpr size_t kMaxCachedTokenBytes = 1024;
constexpr std::string_view kBearerPrefix = "Bearer ";
constexpr const char* kAudience = "coldpage";
constexpr double kMaxClaimSeconds = 1e15;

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

// RFC 7519, section 4.1.3: a token that names its recipients is not valid for any other.
bool IsForThisService(const nlohmann::json& audience) {
  if (!audience.is_array()) return audience.is_null() || audience == kAudience;
  return std::find(audience.begin(), audience.end(), kAudience) != audience.end();
}

// Times can have a fraction, which is rounded toward the shorter validity.
Result<DatabaseGrant> ParseClaims(nlohmann::json claims) {
  if (!claims.is_object()) claims = nlohmann::json::object();
  if (!claims.contains("nbf")) claims["nbf"] = 0;
  if (!claims["iat"].is_number()) claims["iat"] = 0;
  const bool allows_creation = claims["access"] == "create" && !claims.contains("db");
  if (allows_creation) claims["db"] = "";
  if (!claims["db"].is_string() ||
      (claims["access"] != "ro" && claims["access"] != "rw" && !allows_creation) ||
      !claims["exp"].is_number() || !claims["nbf"].is_number()) {
    return Status(StatusCode::kPermissionDenied,
                  R"(the token needs the claims "db", "access" ("ro" or "rw") and "exp"; )"
                  R"("exp" and "nbf" are numbers)");
  }
  if (!allows_creation && !ValidateDatabaseName(claims["db"].get<std::string>()).ok()) {
    return Status(StatusCode::kPermissionDenied, R"(the token's "db" is not a database name)");
  }
  if (!IsForThisService(claims["aud"])) {
    return MakeError(StatusCode::kPermissionDenied, R"(the token's "aud" is not "{}")", kAudience);
  }
  const auto get_seconds = [&](const char* name) {
    return std::clamp(claims[name].get<double>(), 0.0, kMaxClaimSeconds);
  };
  return DatabaseGrant{
      .database_name = claims["db"],
      .allows_writes = claims["access"] == "rw",
      .expiry_seconds = static_cast<int64_t>(get_seconds("exp")),
      .start_seconds = static_cast<int64_t>(std::ceil(get_seconds("nbf"))),
      .issue_milliseconds = static_cast<uint64_t>(std::llround(get_seconds("iat") * 1000)),
      .allows_creation = allows_creation,
      .subject = claims["sub"].is_string() ? claims["sub"].get<std::string>() : ""};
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

Result<std::string> CreateDatabaseToken(const std::string& jwt_key, const DatabaseGrant& grant) {
  RETURN_IF_ERROR(CheckJwtKey(jwt_key, "COLDPAGE_JWT_KEY"));
  nlohmann::json claims = {{"access", "create"},
                           {"exp", grant.expiry_seconds},
                           {"iat", static_cast<double>(grant.issue_milliseconds) / 1000}};
  if (!grant.allows_creation) {
    claims.update({{"db", grant.database_name}, {"access", grant.allows_writes ? "rw" : "ro"}});
  }
  return SignClaims(claims, jwt_key);
}

Result<Duration> GetDelayUntilIssueTime(const DatabaseGrant& grant, WallTime now) {
  using std::chrono::milliseconds;
  const milliseconds delay = milliseconds(grant.issue_milliseconds) -
                             std::chrono::floor<milliseconds>(now.time_since_epoch());
  if (delay <= kMaxIssuerClockLead) return Duration(std::max(delay, milliseconds::zero()));
  return MakeError(StatusCode::kPermissionDenied,
                   R"(the token's "iat" of {} is in the future; it counts seconds since 1970, )"
                   "and the time is {}",
                   grant.issue_milliseconds / 1000, std::chrono::system_clock::to_time_t(now));
}

Result<DatabaseGrant> Authenticator::VerifyToken(std::string_view token) {
  std::string key(token);
  {
    const MutexLock lock(mutex_);
    const auto cached = verified_tokens_.find(key);
    if (cached != verified_tokens_.end()) return cached->second;
  }
  if (!IsSignedWithKey(token, credentials_.jwt_key) &&
      !IsSignedWithKey(token, credentials_.secondary_jwt_key)) {
    return Status(StatusCode::kPermissionDenied, "the bearer token is not valid");
  }
  ASSIGN_OR_RETURN(nlohmann::json claims, ReadSignedClaims(token));
  ASSIGN_OR_RETURN(DatabaseGrant grant, ParseClaims(std::move(claims)));
  const MutexLock lock(mutex_);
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
  if (IsEqualSecret(token, credentials_.admin_token)) return Access{.is_admin = true};
  if (IsEqualSecret(token, credentials_.secondary_admin_token)) {
    return Access{.is_admin = true, .uses_secondary_token = true};
  }
  ASSIGN_OR_RETURN(DatabaseGrant grant, VerifyToken(token));
  const int64_t now_seconds = std::chrono::system_clock::to_time_t(now);
  if (now_seconds >= grant.expiry_seconds || now_seconds < grant.start_seconds) {
    return Status(StatusCode::kPermissionDenied, "the token has expired, or is not yet valid");
  }
  return Access{.grant = std::move(grant)};
}

}  // namespace coldpage
