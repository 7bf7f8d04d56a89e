#include "fetch/store_clock.h"

#include <gtest/gtest.h>

#include "store/s3_protocol.h"
#include "tests/support/skewed_runtime.h"
#include "tests/support/virtual_time_runtime.h"

namespace coldpage {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class StoreClockTest : public testing::Test {
 protected:
  // Each request reaches the store after `request_delay`, and its reply arrives at once.
  void RecordReplies(int reply_count, Duration request_delay = milliseconds(50)) {
    for (int index = 0; index < reply_count; ++index) {
      const TimePoint send_time = local_runtime_.GetTime();
      store_runtime_.SleepFor(request_delay);
      clock_.RecordReply({std::chrono::floor<seconds>(store_runtime_.GetWallTime())}, send_time);
    }
  }
  Duration GetClockError() { return clock_.GetTime() - store_runtime_.GetWallTime(); }

  VirtualTimeRuntime store_runtime_;
  SkewedRuntime local_runtime_{store_runtime_};
  StoreClock clock_{local_runtime_};
};

TEST_F(StoreClockTest, CorrectClockIsExact) {
  for (int index = 0; index < 40; ++index) {
    RecordReplies(1);
    EXPECT_EQ(GetClockError(), Duration::zero());
    if (index == 0) clock_.FinishCalibration();
    EXPECT_FALSE(clock_.NeedsCalibration());
  }
}

TEST_F(StoreClockTest, OneReplyDoesNotExcludeALag) {
  RecordReplies(1);
  EXPECT_TRUE(clock_.NeedsCalibration());
}

TEST_F(StoreClockTest, SubsecondLagIsDetected) {
  local_runtime_.SetSkew(milliseconds(-160));
  RecordReplies(20);
  EXPECT_GE(GetClockError(), Duration::zero());
  EXPECT_LE(GetClockError(), milliseconds(101));
}

TEST_F(StoreClockTest, SlowReplyConfirmsNoClockAndHasABoundedError) {
  local_runtime_.SetSkew(seconds(15));
  RecordReplies(1, seconds(20));
  EXPECT_LE(GetClockError(), StoreClock::kMaxError);
  EXPECT_TRUE(clock_.NeedsCalibration());
}

TEST_F(StoreClockTest, FastMonotonicClockDoesNotAdvanceTheTime) {
  RecordReplies(20);
  local_runtime_.SetMonotonicSkew(seconds(60));
  EXPECT_EQ(GetClockError(), Duration::zero());
  EXPECT_TRUE(clock_.NeedsCalibration());
  RecordReplies(1);
  clock_.FinishCalibration();
  EXPECT_FALSE(clock_.NeedsCalibration());
}

TEST_F(StoreClockTest, AdoptsOnlyARecentAndConsistentCalibration) {
  RecordReplies(1);
  EXPECT_FALSE(clock_.GetCalibration());
  RecordReplies(20);
  clock_.FinishCalibration();
  const auto calibration = clock_.GetCalibration().value_or(StoreClock::Calibration());
  const auto is_adopted = [&](Duration local_skew, seconds store_step) {
    SkewedRuntime runtime(store_runtime_);
    runtime.SetSkew(local_skew);
    StoreClock clock(runtime);
    clock.RecordReply({std::chrono::floor<seconds>(store_runtime_.GetWallTime()) + store_step},
                      runtime.GetTime());
    clock.AdoptCalibration(calibration);
    return !clock.NeedsCalibration();
  };
  EXPECT_TRUE(is_adopted({}, {}));
  EXPECT_FALSE(is_adopted(milliseconds(-150), {}));
  EXPECT_FALSE(is_adopted({}, seconds(1)));
  store_runtime_.SleepFor(std::chrono::minutes(9));
  EXPECT_TRUE(is_adopted({}, {}));
  store_runtime_.SleepFor(std::chrono::minutes(2));
  EXPECT_FALSE(is_adopted({}, {}));
}

TEST_F(StoreClockTest, ReplyThatContradictsLocalClockEndsAdoption) {
  const WallTime start_time = store_runtime_.GetWallTime();
  store_runtime_.SleepFor(std::chrono::ceil<seconds>(start_time) - start_time + milliseconds(450));
  local_runtime_.SetSkew(milliseconds(-500));
  RecordReplies(1);
  StoreClock other_clock(local_runtime_);
  other_clock.RecordReply({std::chrono::floor<seconds>(store_runtime_.GetWallTime())},
                          local_runtime_.GetTime());
  other_clock.FinishCalibration();
  clock_.AdoptCalibration(other_clock.GetCalibration().value_or(StoreClock::Calibration()));
  EXPECT_FALSE(clock_.NeedsCalibration());
  store_runtime_.SleepFor(milliseconds(500));
  RecordReplies(1);
  EXPECT_TRUE(clock_.NeedsCalibration());
  clock_.FinishCalibration();
  RecordReplies(20);
  EXPECT_FALSE(clock_.NeedsCalibration());
}

TEST(StoreTimeTest, IntervalOfAmazonS3IncludesThePreviousSecond) {
  const auto parse_time = [](const std::string& server) {
    return ParseStoreTime(
               {.headers = {{"date", "Thu, 01 Jan 1970 00:00:10 GMT"}, {"server", server}}})
        .value_or(StoreTime());
  };
  EXPECT_EQ(parse_time("MinIO").time, WallTime(seconds(10)));
  EXPECT_EQ(parse_time("MinIO").resolution, seconds(1));
  EXPECT_EQ(parse_time("AmazonS3").time, WallTime(seconds(9)));
  EXPECT_EQ(parse_time("AmazonS3").resolution, seconds(2));
  EXPECT_FALSE(ParseStoreTime({}));
}

}  // namespace
}  // namespace coldpage
