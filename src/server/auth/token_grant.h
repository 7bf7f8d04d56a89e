#pragma once

// The claims of a token.

#include <nlohmann/json.hpp>
#include <set>

#include "execution/sql_limits.h"
#include "util/runtime.h"

namespace coldpage {

enum class GrantKind { kDatabase, kCreation, kSignup, kAdmin };

struct TokenGrant {
  GrantKind kind = GrantKind::kDatabase;
  int64_t expiry_seconds = 0;  // Since 1970.
  int64_t start_seconds = 0;
  uint64_t issue_milliseconds = 0;  // Since 1970. Zero if the token has no "iat".
  std::string subject;              // Names the holder in the audit log. An admin token has one.

  // For kDatabase.
  std::string database_name;
  bool allows_writes = false;
  std::shared_ptr<const SqlLimits> sql_limits;  // Null for none.
  // For kSignup.
  std::string template_name;
  uint64_t max_bytes = 0;  // Zero for no limit.
  // For kAdmin.
  std::set<std::string, std::less<>> scopes;
};

// The error is kPermissionDenied.
Result<TokenGrant> ParseClaims(nlohmann::json claims);
// Omits `start_seconds`.
nlohmann::json ConvertToClaims(const TokenGrant& grant);

// For the request of one node to another. The parser's error is kPermissionDenied.
std::string FormatSqlLimits(const SqlLimits& limits);
Result<std::shared_ptr<const SqlLimits>> ParseSqlLimits(std::string_view text);

// A delete revokes only the tokens whose "iat" precedes it, so no token may be used before its
// "iat", or its "nbf". Returns the time until then, or kPermissionDenied if that is more than clock
// skew explains.
Result<Duration> GetDelayUntilValid(const TokenGrant& grant, WallTime now);

}  // namespace coldpage
