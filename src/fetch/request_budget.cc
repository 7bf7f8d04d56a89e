#include "fetch/request_budget.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace coldpage {
namespace {

// Lowered by 20 throttled replies in a row, or by a lasting share above 60%, which the retries of
// any lasting overload reach. If 40% of the replies are throttled at random, that happens about
// once in 10^6 requests. An effective limit is lowered again by a share above a third. The minimum
// is a third of a node's share of one S3 partition in a fleet of 200. The retries of a herd end
// within a second. Until then, the accepted rate is far below the rate that the store allows.
constexpr AdaptiveRateLimit::Options kLimitOptions{.throttled_weight = 2.0 / 3,
                                                   .effective_limit_weight = 2,
                                                   .max_score = 13,
                                                   .needs_several_tenants = true,
                                                   .max_burst_time = std::chrono::seconds(1),
                                                   .pause_time = Duration::zero(),
                                                   .accepted_rate_share = 0.85,
                                                   .min_rate = 10,
                                                   .doubling_time = std::chrono::seconds(2),
                                                   .hold_time = Duration::zero(),
                                                   .recovery_step = std::chrono::milliseconds(200)};
// Lowered by 3 throttled replies in about 35, and an effective limit by one. The accepted rate
// includes the burst that has emptied the store's bucket, and queries need about half of the limit.
// The rate rises quickly after its hold, because few nodes notice a slight overload.
constexpr AdaptiveRateLimit::Options kDeferrableLimitOptions{
    .throttled_weight = 32,
    .effective_limit_weight = 65,
    .max_score = 65,
    .needs_several_tenants = false,
    .max_burst_time = Duration::zero(),
    .pause_time = std::chrono::seconds(3),
    .accepted_rate_share = 0.375,
    .min_rate = 4,
    .doubling_time = std::chrono::seconds(5),
    .hold_time = std::chrono::minutes(2),
    .recovery_step = std::chrono::milliseconds(750)};

constexpr int kLimitDurationInDoublingTimes = 3;
// A limit is effective if at most this many of the first replies under it were throttled.
constexpr int kMaxThrottledProbeReplyCount = 2;
constexpr int kProbeReplyCount = 16;
constexpr double kUnlimitedRate = std::numeric_limits<double>::infinity();
constexpr double kAcceptedRateWindowSeconds = 1;
constexpr double kBucketSeconds = 0.25;
constexpr double kMinBucketTokenCount = 8;
constexpr double kQueryTokenShare = 0.5;
// A commit can wait for a flush, and an admin request for background reads.
constexpr double kGuaranteedRateShare = 1.0 / 6;
// A store that accepts no request for this long is not merely throttling a burst.
constexpr Duration kMaxBurstAcceptanceGap = std::chrono::milliseconds(250);
constexpr Duration kMinOutageDuration = std::chrono::seconds(2);
// A running preload sends requests with Priority::kDeferrable at least this often.
constexpr Duration kMaxPreloadGap = std::chrono::seconds(5);
constexpr Duration kMinDelay = std::chrono::milliseconds(1);

double GetBucketTokenCount(double rate) {
  return std::max(kMinBucketTokenCount, rate * kBucketSeconds);
}

Duration ComputeTokenTime(double token_count, double rate) {
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(token_count / rate));
}

bool IsLimited(const Fetch& fetch) { return fetch.options.context.priority != Priority::kControl; }

bool IsDeferrable(const Fetch& fetch) {
  return fetch.options.context.priority >= Priority::kDeferrable;
}

bool HasGuaranteedShare(const Fetch& fetch) {
  return fetch.options.context.priority > Priority::kInteractive && !IsDeferrable(fetch) &&
         fetch.CountAttemptsInFlight() == 0;
}

size_t GetPriorityIndex(const Fetch& fetch) {
  return static_cast<size_t>(fetch.options.context.priority);
}

}  // namespace

double AdaptiveRateLimit::GetRate(TimePoint now) const {
  if (now >= growth_start_time_ + kLimitDurationInDoublingTimes * options_.doubling_time) {
    return kUnlimitedRate;
  }
  const double age =
      std::max(ToSeconds(now - growth_start_time_), 0.0) / ToSeconds(options_.doubling_time);
  return lowered_rate_ * std::exp2(age * age);
}

double AdaptiveRateLimit::CountTokens(double rate, TimePoint now) const {
  return std::min(token_count_ + rate * ToSeconds(now - token_time_), GetBucketTokenCount(rate));
}

Duration AdaptiveRateLimit::ComputeDelay(double reserved_share, TimePoint now) const {
  const double rate = GetRate(now);
  if (rate == kUnlimitedRate) return Duration::zero();
  if (now < pause_end_time_) return pause_end_time_ - now;
  const double missing_count =
      1 + reserved_share * GetBucketTokenCount(rate) - CountTokens(rate, now);
  if (missing_count <= 0) return Duration::zero();
  return std::max(kMinDelay, ComputeTokenTime(missing_count, rate));
}

void AdaptiveRateLimit::TakeToken(TimePoint now) {
  const double rate = GetRate(now);
  if (rate == kUnlimitedRate) return;
  token_count_ = CountTokens(rate, now) - 1;
  token_time_ = now;
}

double AdaptiveRateLimit::GetAcceptedRate(TimePoint now) const {
  if (accepted_rate_ == 0) return 0;
  return accepted_rate_ * std::exp(-ToSeconds(now - accepted_time_) / kAcceptedRateWindowSeconds);
}

void AdaptiveRateLimit::RecordAcceptedRequest(TimePoint now) {
  accepted_rate_ = GetAcceptedRate(now) + 1 / kAcceptedRateWindowSeconds;
  accepted_time_ = now;
  if (is_outage_limit_ && GetRate(now) != kUnlimitedRate) {
    growth_start_time_ -= options_.recovery_step;
  }
}

bool AdaptiveRateLimit::IsLimitEffective(TimePoint now) const {
  return probe_reply_count_ == kProbeReplyCount &&
         throttled_probe_reply_count_ <= kMaxThrottledProbeReplyCount &&
         GetRate(now) != kUnlimitedRate;
}

bool AdaptiveRateLimit::IsThrottledBurst(TimePoint now) const {
  return GetRate(now) == kUnlimitedRate && now < first_throttled_time_ + options_.max_burst_time &&
         now < std::max(accepted_time_, first_throttled_time_) + kMaxBurstAcceptanceGap;
}

bool AdaptiveRateLimit::RecordReply(const std::string& tenant, bool is_throttled,
                                    TimePoint send_time, TimePoint now, bool may_be_outage) {
  // The reply to an earlier request says nothing about the current rate.
  if (send_time < lowering_time_) return false;
  if (probe_reply_count_ < kProbeReplyCount) {
    ++probe_reply_count_;
    throttled_probe_reply_count_ += is_throttled;
  }
  if (!is_throttled) {
    score_ = std::max(score_ - 1, 0.0);
    return false;
  }
  if (score_ == 0) {
    first_throttled_tenant_ = tenant;
    first_throttled_time_ = now;
    has_several_throttled_tenants_ = false;
  }
  has_several_throttled_tenants_ |= tenant != first_throttled_tenant_;
  score_ += IsLimitEffective(now) ? options_.effective_limit_weight : options_.throttled_weight;
  score_ = std::min(score_, options_.max_score);
  if (score_ < options_.max_score || IsThrottledBurst(now) ||
      (options_.needs_several_tenants && !has_several_throttled_tenants_)) {
    return false;
  }
  const double previous_rate = GetRate(now);
  const double accepted_rate = std::min(GetAcceptedRate(now), previous_rate);
  lowered_rate_ = std::max(options_.min_rate, options_.accepted_rate_share * accepted_rate);
  is_outage_limit_ = may_be_outage && lowered_rate_ == options_.min_rate;
  growth_start_time_ = now + (is_outage_limit_ ? Duration::zero() : options_.hold_time);
  // Under random throttling, pauses at the minimum rate would follow each other without a gap.
  if (!is_outage_limit_ && previous_rate > options_.min_rate) {
    pause_end_time_ = now + options_.pause_time;
  }
  probe_reply_count_ = throttled_probe_reply_count_ = 0;
  lowering_time_ = token_time_ = now;
  token_count_ = 0;
  score_ = 0;
  return true;
}

RequestBudget::RequestBudget()
    : limits_{AdaptiveRateLimit(kLimitOptions), AdaptiveRateLimit(kLimitOptions)},
      deferrable_limit_(kDeferrableLimitOptions) {}

Duration RequestBudget::ComputeDelay(const Fetch& fetch, TimePoint now) const {
  if (!IsLimited(fetch)) return Duration::zero();
  const bool needs_spare_token =
      fetch.options.context.priority >= Priority::kBackground || fetch.CountAttemptsInFlight() > 0;
  const AdaptiveRateLimit& limit = limits_[fetch.IsWrite()];
  const Duration delay = limit.ComputeDelay(needs_spare_token ? kQueryTokenShare : 0, now);
  if (delay > Duration::zero() && HasGuaranteedShare(fetch)) {
    const TimePoint due_time = last_attempt_times_[fetch.IsWrite()][GetPriorityIndex(fetch)] +
                               ComputeTokenTime(1 / kGuaranteedRateShare, limit.GetRate(now));
    return std::clamp(due_time - now, Duration::zero(), delay);
  }
  return IsDeferrable(fetch) ? std::max(delay, deferrable_limit_.ComputeDelay(0, now)) : delay;
}

void RequestBudget::RecordAttempt(const Fetch& fetch, TimePoint now) {
  last_attempt_times_[fetch.IsWrite()][GetPriorityIndex(fetch)] = now;
  if (IsLimited(fetch)) limits_[fetch.IsWrite()].TakeToken(now);
  if (IsDeferrable(fetch)) deferrable_limit_.TakeToken(now);
}

bool RequestBudget::RecordReply(const Fetch& fetch, StatusCode code, TimePoint send_time,
                                TimePoint now) {
  if (code == StatusCode::kUnavailable) return false;
  const bool is_throttled = code == StatusCode::kThrottled;
  AdaptiveRateLimit& limit = limits_[fetch.IsWrite()];
  if (!is_throttled && IsLimited(fetch)) limit.RecordAcceptedRequest(now);
  if (!is_throttled && IsDeferrable(fetch)) deferrable_limit_.RecordAcceptedRequest(now);
  // If the store throttles only one partition, its retries would outnumber the other replies. So
  // retries count only in an outage.
  TimePoint& last_acceptance_time = last_acceptance_times_[fetch.IsWrite()];
  const bool is_sample =
      fetch.failure_count == 0 || last_acceptance_time < fetch.attempts.front().start_time;
  if (!is_throttled) last_acceptance_time = now;
  // Deferrable requests lower only their own limit, or a starting preload would limit the queries.
  const bool is_lowered = is_sample && !IsDeferrable(fetch) &&
                          limit.RecordReply(fetch.options.tenant, is_throttled, send_time, now);
  if (fetch.IsWrite()) return false;
  // A preload that got almost nothing of a shared limit would return to its full rate in seconds.
  const bool is_preloading =
      now < last_attempt_times_[0][static_cast<size_t>(Priority::kDeferrable)] + kMaxPreloadGap;
  const bool may_be_outage = !is_preloading || now > last_acceptance_time + kMinOutageDuration;
  deferrable_limit_.RecordReply(fetch.options.tenant, is_throttled, send_time, now, may_be_outage);
  return is_lowered;
}

bool RequestBudget::HasThrottledReads(TimePoint now) const {
  return deferrable_limit_.GetRate(now) != kUnlimitedRate;
}

bool RequestBudget::IsReadBacklogLong(size_t tenant_count, TimePoint now) const {
  return tenant_count > GetBucketTokenCount(limits_[0].GetRate(now));
}

}  // namespace coldpage
