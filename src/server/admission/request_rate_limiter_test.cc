#include "server/admission/request_rate_limiter.h"

#include <gtest/gtest.h>

namespace coldpage {
namespace {

int CountAcceptedRequests(RequestRateLimiter& limiter, TimePoint now) {
  int accepted_count = 0;
  while (!limiter.AcquireToken("tenant", /*can_be_refused=*/true, now).is_refused) ++accepted_count;
  return accepted_count;
}

TEST(RequestRateLimiterTest, BucketHoldsOneSecondAndRefusalsTakeNoToken) {
  RequestRateLimiter limiter;
  const TimePoint start_time;
  limiter.SetLimit("tenant", 30);
  EXPECT_EQ(CountAcceptedRequests(limiter, start_time), 30);
  limiter.SetLimit("tenant", 30);
  EXPECT_EQ(CountAcceptedRequests(limiter, start_time + std::chrono::milliseconds(100)), 3);
  EXPECT_EQ(CountAcceptedRequests(limiter, start_time + std::chrono::hours(1)), 30);
  EXPECT_EQ(limiter.AcquireToken("other", /*can_be_refused=*/true, start_time).max_rate, 0U);
}

TEST(RequestRateLimiterTest, DelayAndDebtAreAtMostOneSecond) {
  RequestRateLimiter limiter;
  const TimePoint start_time;
  limiter.SetLimit("tenant", 10);
  for (int count = 1; count <= 100; ++count) {
    EXPECT_EQ(limiter.AcquireToken("tenant", /*can_be_refused=*/false, start_time).delay,
              std::chrono::milliseconds(100 * std::clamp(count - 10, 0, 10)));
  }
  EXPECT_EQ(CountAcceptedRequests(limiter, start_time + std::chrono::milliseconds(1100)), 1);
}

TEST(RequestRateLimiterTest, OnlyIdleBucketsAreRemoved) {
  RequestRateLimiter limiter;
  const TimePoint start_time;
  limiter.SetLimit("tenant", 1);
  EXPECT_EQ(CountAcceptedRequests(limiter, start_time), 1);
  limiter.RemoveIdleBuckets(start_time);
  EXPECT_EQ(CountAcceptedRequests(limiter, start_time), 0);
  limiter.RemoveIdleBuckets(start_time + std::chrono::seconds(2));
  EXPECT_EQ(limiter.AcquireToken("tenant", /*can_be_refused=*/true, start_time).max_rate, 0U);
}

}  // namespace
}  // namespace coldpage
