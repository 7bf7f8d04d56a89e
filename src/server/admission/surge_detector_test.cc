#include "server/admission/surge_detector.h"

#include <gtest/gtest.h>

#include <random>

namespace coldpage {
namespace {

class SurgeDetectorTest : public testing::Test {
 protected:
  // Returns the number of Poisson arrivals that are reported as a surge.
  int RecordArrivals(int arrival_count, double arrivals_per_second) {
    std::exponential_distribution<double> distribution(arrivals_per_second);
    int surge_count = 0;
    for (int index = 0; index < arrival_count; ++index) {
      now_ += Duration(std::llround(distribution(generator_) * 1e9));
      surge_count += detector_.RecordArrival(now_);
    }
    return surge_count;
  }

  std::mt19937_64 generator_;
  SurgeDetector detector_;
  TimePoint now_;
};

TEST_F(SurgeDetectorTest, IgnoresPoissonArrivalsAtAnyRate) {
  for (const double arrivals_per_second : {12.5, 3.0, 0.125}) {
    EXPECT_LE(RecordArrivals(100'000, arrivals_per_second), 20);
  }
}

TEST_F(SurgeDetectorTest, IgnoresUsualRateAfterLongPause) {
  RecordArrivals(100, 12.5);
  now_ += std::chrono::hours(1);
  EXPECT_EQ(RecordArrivals(100, 12.5), 0);
}

TEST_F(SurgeDetectorTest, ReportsRateThatOnlyThisNodeFindsUnusual) {
  RecordArrivals(100, 0.125);
  EXPECT_GE(RecordArrivals(8, 7.5), 2);
}

TEST_F(SurgeDetectorTest, ReportsFourthSimultaneousArrivalWithoutHistory) {
  EXPECT_EQ(RecordArrivals(4, 10'000), 1);
}

}  // namespace
}  // namespace coldpage
