#pragma once

// Limits the request rate of one process to what a throttling store accepts. See
// journal/request-budget.md.
//
// Invariants:
//  1. Nothing is limited until the store throttles, and each limit ends by itself.
//  2. Priority::kControl is never limited. Every other attempt, retries included, needs a token.
//  3. Duplicates and requests from Priority::kBackground on leave half of the tokens to queries.
//  4. Each priority from kLarge to kBackground gets a sixth of the rate on demand. Such an attempt
//     borrows its token if none is available.

#include <array>
#include <optional>

#include "fetch/fetch.h"
#include "fetch/priority_class.h"

namespace coldpage {

// A token bucket whose rate falls when too many replies are throttled, and then rises ever faster
// until it is unlimited. Not thread-safe.
class AdaptiveRateLimit {
 public:
  struct Options {
    // A throttled reply adds `throttled_weight` to a score, and another reply subtracts 1. So the
    // score rises only while more than 1 in `throttled_weight` + 1 replies is throttled.
    double throttled_weight;
    // Replaces it during a limit under which the throttling had stopped, and so depends on the
    // rate.
    double effective_limit_weight;
    double max_score;            // Reaching it lowers the rate.
    bool needs_several_tenants;  // Whether the throttled replies of one tenant never lower it.
    // While the store accepts some requests, throttling that is shorter than this starts no limit.
    Duration max_burst_time;
    // No token is available for this long after the rate falls, so that the store's bucket refills.
    Duration pause_time;
    double accepted_rate_share;  // The lowered rate, divided by the rate that the store accepted.
    double min_rate;             // Requests a second.
    // After `n` times this, the rate is 2^(n * n) times the lowered rate. The limit ends at n = 3.
    Duration doubling_time;
    // The lowered rate first stays for this long, since each rise ends in throttled requests.
    Duration hold_time;
    // A fall to `min_rate` is an outage, and says nothing about the store's limit. The rate is then
    // not held, and each accepted request adds this to the age of the limit.
    Duration recovery_step;
  };

  explicit AdaptiveRateLimit(const Options& options) : options_(options) {}

  // Returns requests a second, or infinity.
  double GetRate(TimePoint now) const;
  // Returns the time until a token is available beyond `reserved_share` of a full bucket.
  Duration ComputeDelay(double reserved_share, TimePoint now) const;
  void TakeToken(TimePoint now);
  // Records an unthrottled reply to a request that needed a token.
  void RecordAcceptedRequest(TimePoint now);
  // Records any reply that tells whether the store throttles. Returns whether the rate was lowered.
  // Without `may_be_outage`, even `min_rate` is held.
  bool RecordReply(const std::string& tenant, bool is_throttled, TimePoint send_time, TimePoint now,
                   bool may_be_outage = true);

 private:
  double CountTokens(double rate, TimePoint now) const;
  double GetAcceptedRate(TimePoint now) const;

  bool IsLimitEffective(TimePoint now) const;
  bool IsThrottledBurst(TimePoint now) const;

  const Options options_;
  double score_ = 0;
  // Of the first replies since `lowering_time_`.
  int probe_reply_count_ = 0;
  int throttled_probe_reply_count_ = 0;
  // Of the first throttled reply since `score_` was zero.
  std::string first_throttled_tenant_;
  TimePoint first_throttled_time_;
  bool has_several_throttled_tenants_ = false;
  double accepted_rate_ = 0;  // A moving average, as of `accepted_time_`.
  TimePoint accepted_time_;
  double lowered_rate_ = 0;
  bool is_outage_limit_ = false;
  TimePoint growth_start_time_ = TimePoint::min();  // The age of the limit counts from it.
  TimePoint lowering_time_ = TimePoint::min();
  TimePoint pause_end_time_ = TimePoint::min();
  double token_count_ = 0;  // As of `token_time_`.
  TimePoint token_time_;
};

// Not thread-safe.
class RequestBudget {
 public:
  RequestBudget();

  // Returns zero if another attempt of `fetch` may be sent now, and otherwise when to ask again. An
  // attempt is a duplicate if `fetch` has one in flight.
  Duration ComputeDelay(const Fetch& fetch, TimePoint now) const;
  void RecordAttempt(const Fetch& fetch, TimePoint now);
  // Returns whether the reply lowered the rate of the reads of queries.
  bool RecordReply(const Fetch& fetch, StatusCode code, TimePoint send_time, TimePoint now);
  // Returns whether the store has recently throttled several percent of the reads.
  bool HasThrottledReads(TimePoint now) const;
  // Returns whether one read for each of `tenant_count` tenants exceeds a full bucket.
  bool IsReadBacklogLong(size_t tenant_count, TimePoint now) const;

 private:
  // Indexed by Fetch::IsWrite. Stores limit reads and writes separately.
  std::array<AdaptiveRateLimit, 2> limits_;
  // Of the last unthrottled replies. Indexed by Fetch::IsWrite.
  std::array<TimePoint, 2> last_acceptance_times_{};
  // Indexed by Fetch::IsWrite, and then by Priority.
  std::array<std::array<TimePoint, kPriorityCount>, 2> last_attempt_times_{};
  // Applies in addition from Priority::kDeferrable on. It keeps the store below its limit, so that
  // the requests of queries are not throttled at all.
  AdaptiveRateLimit deferrable_limit_;
};

}  // namespace coldpage
