#include "server/auth/token_grant.h"

#include <boost/algorithm/string.hpp>
#include <cmath>

#include "db/engine/settings.h"
#include "format/keys.h"
#include "server/auth/signed_token.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr const char* kAudience = "coldpage";
constexpr double kMaxClaimSeconds = 1e15;
constexpr size_t kMaxSubjectBytes = 256;

Status MakeClaimError(std::string_view requirement) {
  return MakeError(StatusCode::kPermissionDenied, "the token needs {}", requirement);
}

// RFC 7519, section 4.1.3: a token that names its recipients is not valid for any other.
bool IsForThisService(const nlohmann::json& audience) {
  if (!audience.is_array()) return audience.is_null() || audience == kAudience;
  return std::find(audience.begin(), audience.end(), kAudience) != audience.end();
}

Result<std::string> ParseNameClaim(const nlohmann::json& claims, const char* claim_name) {
  std::string name = GetStringMember(claims, claim_name);
  if (ValidateDatabaseName(name).ok()) return name;
  return MakeClaimError(fmt::format(R"(a database name in the claim "{}")", claim_name));
}

// `tables` is null for all tables.
Result<std::shared_ptr<const SqlLimits>> ParseTables(const nlohmann::json& tables) {
  SqlLimits limits;
  if (tables.is_null()) return std::make_shared<const SqlLimits>(limits);
  const Status error = MakeClaimError(R"(a claim "tables" such as {"notes": "rw", "users": "ro"})");
  if (!tables.is_object()) return error;
  limits.tables.emplace();
  for (const auto& [name, access] : tables.items()) {
    if (access != "ro" && access != "rw") return error;
    (*limits.tables)[ConvertToLowerCase(name)] |= access == "rw";
  }
  return std::make_shared<const SqlLimits>(std::move(limits));
}

nlohmann::json ConvertTablesToJson(const SqlLimits& limits) {
  if (!limits.tables) return nullptr;
  auto tables = nlohmann::json::object();
  for (const auto& [name, is_writable] : *limits.tables) tables[name] = is_writable ? "rw" : "ro";
  return tables;
}

// Each kind of limit has a value of "access" that releases without that limit refuse.
Status ParseDatabaseClaims(nlohmann::json& claims, std::string_view access, TokenGrant& grant) {
  ASSIGN_OR_RETURN(grant.database_name, ParseNameClaim(claims, "db"));
  grant.allows_writes = access != "ro";
  if ((access == "tables") == claims["tables"].is_null()) {
    return MakeClaimError(R"(both the "access" "tables" and the claim "tables", or neither)");
  }
  if (access == "ro" || access == "rw") return {};
  ASSIGN_OR_RETURN(grant.sql_limits, ParseTables(claims["tables"]));
  if (const auto& tables = grant.sql_limits->tables) {
    grant.allows_writes = std::ranges::any_of(*tables, [](auto& entry) { return entry.second; });
  }
  return {};
}

Status ParseSignupClaims(nlohmann::json& claims, TokenGrant& grant) {
  grant.kind = GrantKind::kSignup;
  ASSIGN_OR_RETURN(grant.template_name, ParseNameClaim(claims, "template"));
  if (!claims.contains("max_bytes")) return {};
  if (!claims["max_bytes"].is_number_unsigned() || claims["max_bytes"] == 0) {
    return MakeClaimError(R"(a positive integer in "max_bytes", or no such claim)");
  }
  grant.max_bytes = claims["max_bytes"];
  return {};
}

Status ParseAdminClaims(const nlohmann::json& claims, TokenGrant& grant) {
  grant.kind = GrantKind::kAdmin;
  boost::split(grant.scopes, GetStringMember(claims, "scope"), boost::is_space());
  grant.scopes.erase("");
  if (!grant.subject.empty() && !grant.scopes.empty()) return {};
  return MakeClaimError(R"(the claims "sub" and "scope", as strings)");
}

}  // namespace

// Times can have a fraction, which is rounded toward the shorter validity.
Result<TokenGrant> ParseClaims(nlohmann::json claims) {
  if (!claims.is_object()) claims = nlohmann::json::object();
  if (!claims.contains("nbf")) claims["nbf"] = 0;
  if (!claims["iat"].is_number()) claims["iat"] = 0;
  const Status incomplete = MakeClaimError(
      R"(the claims "db", "access" (such as "ro" or "rw") and "exp"; "exp" and "nbf" are numbers)");
  if (!claims["exp"].is_number() || !claims["nbf"].is_number()) return incomplete;
  if (!IsForThisService(claims["aud"])) {
    return MakeError(StatusCode::kPermissionDenied, R"(the token's "aud" is not "{}")", kAudience);
  }
  const auto get_seconds = [&](const char* name) {
    return std::clamp(claims[name].get<double>(), 0.0, kMaxClaimSeconds);
  };
  TokenGrant grant{
      .expiry_seconds = static_cast<int64_t>(get_seconds("exp")),
      .start_seconds = static_cast<int64_t>(std::ceil(get_seconds("nbf"))),
      .issue_milliseconds = static_cast<uint64_t>(std::llround(get_seconds("iat") * 1000)),
      .subject = GetStringMember(claims, "sub").substr(0, kMaxSubjectBytes)};
  const std::string access = GetStringMember(claims, "access");
  if (access != "signup" && access != "ro" && access != "rw" &&
      (claims.contains("template") || claims.contains("max_bytes"))) {
    return MakeClaimError(R"(the "access" "signup" beside "template" or "max_bytes")");
  }
  if (claims.contains("db")) {
    if (access != "ro" && access != "rw" && access != "data" && access != "tables") {
      return incomplete;
    }
    RETURN_IF_ERROR(ParseDatabaseClaims(claims, access, grant));
  } else if (access == "create") {
    grant.kind = GrantKind::kCreation;
  } else if (access == "signup") {
    RETURN_IF_ERROR(ParseSignupClaims(claims, grant));
  } else if (access == "admin") {
    RETURN_IF_ERROR(ParseAdminClaims(claims, grant));
  } else {
    return incomplete;
  }
  return grant;
}

nlohmann::json ConvertToClaims(const TokenGrant& grant) {
  nlohmann::json claims = {{"exp", grant.expiry_seconds},
                           {"iat", static_cast<double>(grant.issue_milliseconds) / 1000}};
  if (!grant.subject.empty()) claims["sub"] = grant.subject;
  switch (grant.kind) {
    case GrantKind::kDatabase:
      claims.update({{"db", grant.database_name}, {"access", grant.allows_writes ? "rw" : "ro"}});
      if (grant.sql_limits) claims["access"] = "data";
      if (grant.sql_limits && grant.sql_limits->tables) {
        claims.update({{"access", "tables"}, {"tables", ConvertTablesToJson(*grant.sql_limits)}});
      }
      break;
    case GrantKind::kCreation:
      claims["access"] = "create";
      break;
    case GrantKind::kSignup:
      claims.update({{"access", "signup"}, {"template", grant.template_name}});
      if (grant.max_bytes != 0) claims["max_bytes"] = grant.max_bytes;
      break;
    case GrantKind::kAdmin:
      claims.update({{"access", "admin"}, {"scope", boost::join(grant.scopes, " ")}});
      break;
  }
  return claims;
}

std::string FormatSqlLimits(const SqlLimits& limits) {
  return EncodeBase64Url(ConvertTablesToJson(limits).dump());
}

Result<std::shared_ptr<const SqlLimits>> ParseSqlLimits(std::string_view text) {
  return ParseTables(nlohmann::json::parse(DecodeBase64Url(text).value_or(""), nullptr,
                                           /*allow_exceptions=*/false));
}

Result<Duration> GetDelayUntilValid(const TokenGrant& grant, WallTime now) {
  using std::chrono::milliseconds;
  const milliseconds issue_time(grant.issue_milliseconds);
  const milliseconds valid_time =
      std::max<milliseconds>(issue_time, std::chrono::seconds(grant.start_seconds));
  const milliseconds delay = valid_time - std::chrono::floor<milliseconds>(now.time_since_epoch());
  if (delay <= kMaxIssuerClockLead) return Duration(std::max(delay, milliseconds::zero()));
  return MakeError(StatusCode::kPermissionDenied,
                   R"(the token's "{}" of {} is in the future; it counts seconds since 1970, )"
                   "and the time is {}",
                   valid_time == issue_time ? "iat" : "nbf", valid_time.count() / 1000,
                   std::chrono::system_clock::to_time_t(now));
}

}  // namespace coldpage
