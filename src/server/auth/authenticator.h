#pragma once

#include <span>
#include <unordered_map>

#include "server/auth/public_key_store.h"
#include "server/auth/token_grant.h"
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

// Signs an admin token with `admin_token`, and any other with `jwt_key`. So the holder of that key,
// or of a private key, cannot make itself an admin.
Result<std::string> CreateToken(const Credentials& credentials, const TokenGrant& grant);

// What a caller may do.
struct Access {
  bool is_admin = false;  // It has presented `admin_token` itself.
  TokenGrant grant;       // Unless `is_admin`.
  bool uses_secondary_token = false;
};

// Thread-safe.
class Authenticator {
 public:
  // `recovery_time` is the result of ReadRecoveryTime.
  Authenticator(Credentials credentials, std::unique_ptr<PublicKeyStore> public_keys,
                uint64_t recovery_time)
      : credentials_(std::move(credentials)),
        public_keys_(std::move(public_keys)),
        recovery_time_(recovery_time) {}

  bool IsEnabled() const { return !credentials_.admin_token.empty(); }
  // `authorization` is the value of the header field. The error is kPermissionDenied, or that of
  // PublicKeyStore. It does not compare the token's times with the current one.
  Result<Access> Authenticate(std::string_view authorization);
  // For a failed Authenticate. Returns whether the public keys are being read again for it.
  bool RequestKeyRefresh(std::string_view authorization);
  void WaitForKeyRefresh() const { public_keys_->WaitForRefresh(); }

 private:
  Result<TokenGrant> VerifyToken(std::string_view text) const;
  Result<TokenGrant> VerifyCachedToken(std::string_view text);

  const Credentials credentials_;
  const std::unique_ptr<PublicKeyStore> public_keys_;
  const uint64_t recovery_time_;
  Mutex mutex_;
  // Decoding a token costs as much as a warm query.
  std::unordered_map<std::string, TokenGrant> verified_tokens_ GUARDED_BY(mutex_);
  size_t verified_token_bytes_ GUARDED_BY(mutex_) = 0;
  uint64_t key_generation_ GUARDED_BY(mutex_) = 0;  // Of the keys that verified them.
};

}  // namespace coldpage
