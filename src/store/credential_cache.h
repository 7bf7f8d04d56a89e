#pragma once

#include <atomic>

#include "util/runtime.h"
#include "util/status.h"

namespace coldpage {

// Holds the current credentials, and replaces them in the background before they expire.
// `Credentials` is AwsCredentials or AzureCredentials. Thread-safe.
template <typename Credentials>
class CredentialCache : public std::enable_shared_from_this<CredentialCache<Credentials>> {
 public:
  using Loader = std::function<Result<Credentials>()>;

  // Blocks until `load_credentials` has succeeded once.
  static Result<std::shared_ptr<CredentialCache>> Create(Runtime& runtime, Loader load_credentials);

  // Does not block. Returns kUnavailable while the credentials are expired.
  Result<std::shared_ptr<const Credentials>> GetCredentials();
  // Reports that the store found the credentials expired. Returns whether a refresh can help.
  bool RequestRefresh();
  // Cancels a refresh and waits for its end, since exit() frees the state of OpenSSL. None follows.
  void StopRefreshes();

 private:
  CredentialCache(Runtime& runtime, Loader load_credentials)
      : runtime_(runtime), load_credentials_(std::move(load_credentials)) {}

  Status RefreshCredentials();

  Runtime& runtime_;
  const Loader load_credentials_;
  std::atomic<bool> is_stopped_ = false;
  Mutex mutex_;
  const std::unique_ptr<Condition> refresh_ended_ = runtime_.CreateCondition();
  std::shared_ptr<const Credentials> credentials_ GUARDED_BY(mutex_);
  Status refresh_status_ GUARDED_BY(mutex_);
  WallTime refresh_time_ GUARDED_BY(mutex_);
  TimePoint earliest_refresh_time_ GUARDED_BY(mutex_);  // kNoDeadline during a refresh.
};

}  // namespace coldpage
