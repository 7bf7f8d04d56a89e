#pragma once

// Decides whether a token is still valid. See journal/request-scope.md.

#include "server/auth/authenticator.h"

namespace coldpage {

class Engine;

// How often running requests and streamed replies check their token. With the age of a recent
// manifest, that is less than the time for which a revocation waits before it returns.
inline constexpr Duration kTokenCheckInterval = std::chrono::seconds(1);

// The oldest manifest that may show that a token is not revoked.
enum class ManifestAge {
  kAny,     // For a caller that also checks the current version, when it reads that.
  kRecent,  // For one that continues to use an earlier version.
  kCurrent,
};

struct TokenCheck {
  const std::string& database_name;    // Empty for none.
  std::optional<uint64_t> issue_time;  // Of a database token.
  ManifestAge manifest_age = ManifestAge::kAny;
  bool needs_live_database = false;  // Also for an admin.
  // If set, the token in `authorization` must not have expired, and needs a current key. It then
  // determines `issue_time`. Only the node that has received a request has its token.
  Authenticator* authenticator = nullptr;
  std::string_view authorization;
};

// The error is kTokenRevoked, kNoSuchDatabase, or one of the store. May block.
Status CheckTokenValidity(Engine& engine, const TokenCheck& check);
// The part of that which routing applies to a new request. Does not block.
Status CheckTokenExpiry(const Access& access, WallTime now);

}  // namespace coldpage
