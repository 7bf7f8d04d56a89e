#include "store/credential_cache.h"

#include <algorithm>

#include "store/aws_credentials.h"
#include "store/azure_credentials.h"
#include "util/backoff.h"
#include "util/cancellation.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr Duration kMinRefreshInterval = std::chrono::seconds(1);
constexpr Duration kRefreshStopTimeout = std::chrono::seconds(2);
constexpr int kMaxInitialAttemptCount = 3;
constexpr Backoff kInitialLoadBackoff{std::chrono::milliseconds(200)};

}  // namespace

template <typename Credentials>
Result<std::shared_ptr<CredentialCache<Credentials>>> CredentialCache<Credentials>::Create(
    Runtime& runtime, Loader load_credentials) {
  std::shared_ptr<CredentialCache> cache(new CredentialCache(runtime, std::move(load_credentials)));
  for (int attempt_count = 1;; ++attempt_count) {
    const Status status = cache->RefreshCredentials();
    if (status.ok()) return cache;
    if (status.code() != StatusCode::kUnavailable || attempt_count == kMaxInitialAttemptCount) {
      return status.AddContext(
          fmt::format("cannot obtain {} credentials", Credentials::kProviderName));
    }
    runtime.SleepFor(kInitialLoadBackoff.ComputeDelay(attempt_count, runtime.GenerateRandom()));
  }
}

template <typename Credentials>
Result<std::shared_ptr<const Credentials>> CredentialCache<Credentials>::GetCredentials() {
  const WallTime now = runtime_.GetWallTime();
  const MutexLock lock(mutex_);
  if (now >= refresh_time_ && runtime_.GetTime() >= earliest_refresh_time_ && !is_stopped_) {
    earliest_refresh_time_ = kNoDeadline;
    runtime_.Spawn([self = this->shared_from_this()] {
      const CancellationCheck is_stopped = [&] { return self->is_stopped_.load(); };
      const CancellationScope scope(&is_stopped);
      const Status status = self->RefreshCredentials();
      if (status.ok() || is_stopped()) return;
      GetLogger().warn("cannot refresh {} credentials: {}", Credentials::kProviderName,
                       status.message());
    });
  }
  if (now < credentials_->expiration_time || credentials_->is_usable_after_expiration) {
    return credentials_;
  }
  return MakeError(StatusCode::kUnavailable, "the {} credentials have expired: {}",
                   Credentials::kProviderName,
                   refresh_status_.ok() ? "a refresh is pending" : refresh_status_.message());
}

template <typename Credentials>
bool CredentialCache<Credentials>::RequestRefresh() {
  const MutexLock lock(mutex_);
  if (credentials_->expiration_time == WallTime::max()) return false;
  refresh_time_ = WallTime::min();
  return true;
}

template <typename Credentials>
void CredentialCache<Credentials>::StopRefreshes() {
  MutexLock lock(mutex_);
  is_stopped_ = true;
  refresh_ended_->WaitUntil(lock, runtime_.GetTime() + kRefreshStopTimeout, [&]() REQUIRES(mutex_) {
    return earliest_refresh_time_ != kNoDeadline;
  });
}

template <typename Credentials>
Status CredentialCache<Credentials>::RefreshCredentials() {
  Result<Credentials> loaded = load_credentials_();
  const MutexLock lock(mutex_);
  refresh_status_ = loaded.status();
  earliest_refresh_time_ = runtime_.GetTime() + kMinRefreshInterval;
  refresh_ended_->NotifyAll();
  RETURN_IF_ERROR(loaded);
  const Duration lifetime = loaded->expiration_time - runtime_.GetWallTime();
  refresh_time_ = loaded->expiration_time -
                  std::clamp(lifetime / 2, Duration::zero(), Credentials::kMaxRefreshLeadTime);
  credentials_ = std::make_shared<const Credentials>(*std::move(loaded));
  return {};
}

template class CredentialCache<AwsCredentials>;
template class CredentialCache<AzureCredentials>;

}  // namespace coldpage
