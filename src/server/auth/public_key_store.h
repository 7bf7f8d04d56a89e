#pragma once

#include <atomic>

#include "server/auth/public_key.h"
#include "util/mutex.h"
#include "util/periodic_task.h"

namespace coldpage {

struct PublicKeySources {
  bool IsEmpty() const { return file_paths.empty() && key_set_url.empty(); }

  std::vector<std::string> file_paths;
  std::string key_set_url;
  std::vector<std::string> issuers;  // The accepted values of the claim "iss".
};

// The public keys that verify tokens. It reads its sources again periodically, and keeps the last
// keys of one that fails. Thread-safe.
class PublicKeyStore {
 public:
  // Fails for a wrong source, but not for a server that is unavailable. Blocks.
  static Result<std::unique_ptr<PublicKeyStore>> Open(const PublicKeySources& sources);
  ~PublicKeyStore() { is_closing_ = true; }

  // Also checks the token's issuer. The error is kPermissionDenied, or kUnavailable while the key
  // set has never been loaded.
  Status VerifySignature(const SignedToken& token) const;
  // Changes whenever the keys do, and after they have.
  uint64_t GetGeneration() const { return generation_; }

  // Call it for a token that no key verifies. Returns false if a recent refresh had that cause.
  // Does not block.
  bool RequestRefresh();
  // Blocks until the requested refresh has ended.
  void WaitForRefresh() const;

 private:
  struct Source {
    std::string location;
    bool is_url = false;
    std::optional<std::string> text;  // Of the last successful load.
    std::vector<PublicKey> keys;
  };

  PublicKeyStore() = default;
  Status LoadSource(size_t index);
  void RefreshIfDue();
  Status CheckIssuer(const SignedToken& token, const Source& source) const;

  std::vector<std::string> issuers_;
  mutable Mutex mutex_;
  // Only one thread loads at a time. It replaces the list.
  std::shared_ptr<const std::vector<Source>> sources_ GUARDED_BY(mutex_);
  TimePoint next_request_time_ GUARDED_BY(mutex_);
  std::atomic<bool> is_refresh_requested_ = false;
  std::atomic<uint64_t> generation_ = 0;
  std::atomic<bool> is_closing_ = false;
  TimePoint next_refresh_time_;
  std::optional<PeriodicTask> refresh_task_;
};

}  // namespace coldpage
