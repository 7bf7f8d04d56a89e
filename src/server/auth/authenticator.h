#pragma once

#include <span>
#include <unordered_map>

#include "util/mutex.h"
#include "util/runtime.h"

namespace coldpage {

struct Credentials {
  std::string admin_token;  // For the admin API and for peers. Empty turns authentication off.
  std::string jwt_key;      // The HS256 key of database tokens. Empty for none.
  // Optional. These are accepted too, but never presented or signed with.
  std::string secondary_admin_token;
  std::string secondary_jwt_key;
};

// Reads COLDPAGE_TOKEN, COLDPAGE_JWT_KEY, and their COLDPAGE_SECONDARY_ forms.
Credentials GetCredentialsFromEnvironment();
Status ValidateCredentials(const Credentials& credentials);

// Returns whether a Host field is absent, an IP address, localhost, or the host of one of
// `own_urls`. Any other name can belong to a web page that resolves it to a loopback address.
bool IsLocalHostField(std::string_view host_field, std::span<const std::string> own_urls);

// The claims of a database token.
struct DatabaseGrant {
  std::string database_name;
  bool allows_writes = false;
  int64_t expiry_seconds = 0;  // Since 1970.
  int64_t start_seconds = 0;
  uint64_t issue_milliseconds = 0;  // Since 1970. Zero if the token has no "iat".
  bool allows_creation = false;     // Of any database. `database_name` is then empty.
  std::string subject;              // Optional. It names the holder in the log of admin actions.
};

Result<std::string> CreateDatabaseToken(const std::string& jwt_key, const DatabaseGrant& grant);

// A delete revokes only the tokens whose "iat" precedes it, so no token may be used before its
// "iat". Returns the time until then, or kPermissionDenied if that is more than clock skew
// explains.
Result<Duration> GetDelayUntilIssueTime(const DatabaseGrant& grant, WallTime now);

// What a caller may do.
struct Access {
  bool is_admin = false;
  DatabaseGrant grant;  // Unless `is_admin`.
  bool uses_secondary_token = false;
};

// Thread-safe.
class Authenticator {
 public:
  explicit Authenticator(Credentials credentials) : credentials_(std::move(credentials)) {}

  bool IsEnabled() const { return !credentials_.admin_token.empty(); }
  // `authorization` is the value of the header field. The error is kPermissionDenied.
  Result<Access> Authenticate(std::string_view authorization, WallTime now);

 private:
  Result<DatabaseGrant> VerifyToken(std::string_view token);

  const Credentials credentials_;
  Mutex mutex_;
  // Decoding a token costs as much as a warm query.
  std::unordered_map<std::string, DatabaseGrant> verified_tokens_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
