#include "util/backoff.h"

#include <gtest/gtest.h>

namespace coldpage {
namespace {

TEST(BackoffTest, DoublesUpToMaxLimitWithinJitterRange) {
  Backoff backoff{Duration(10), Duration(50)};
  for (const auto& [failure_count, expected_ns] : {std::pair(1, 10), {3, 40}, {4, 50}, {999, 50}}) {
    EXPECT_EQ(backoff.ComputeDelay(failure_count, 0).count(), expected_ns);
  }
  EXPECT_EQ(backoff.ComputeDelay(1, 9).count(), 6);
  backoff.has_full_jitter = true;
  EXPECT_EQ(backoff.ComputeDelay(1, 9).count(), 1);
}

}  // namespace
}  // namespace coldpage
