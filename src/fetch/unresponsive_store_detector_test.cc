#include "fetch/unresponsive_store_detector.h"

#include "tests/support/assertions.h"

namespace coldpage {
namespace {

using std::chrono::milliseconds;

TEST(UnresponsiveStoreDetectorTest, NeedsThreeSmallRequestsAndMoreThanTheUsualLatency) {
  UnresponsiveStoreDetector detector;
  const TimePoint start_time;
  for (int index = 0; index < 64; ++index) {
    detector.RecordLatency(start_time, start_time + milliseconds(index < 3 ? 3000 : 400));
  }
  const auto get_silence = [&](int elapsed_ms) {
    return detector.GetUnresponsiveDuration(start_time + milliseconds(elapsed_ms));
  };
  detector.RecordRequest({.method = StoreMethod::kGet}, start_time);
  detector.RecordRequest({.method = StoreMethod::kPut}, start_time);
  detector.RecordRequest({.method = StoreMethod::kList}, start_time);
  detector.RecordRequest({.method = StoreMethod::kPut, .body = Bytes(std::string(kMiB, 'x'))},
                         start_time);
  EXPECT_EQ(get_silence(1000), Duration::zero());
  detector.RecordRequest({.method = StoreMethod::kGet}, start_time + milliseconds(1000));
  EXPECT_EQ(get_silence(1500), Duration::zero());
  EXPECT_EQ(get_silence(1700), milliseconds(700));
  detector.RecordReply(start_time + milliseconds(1700));
  EXPECT_EQ(get_silence(1700), Duration::zero());
}

TEST(UnresponsiveStoreDetectorTest, NoticesAnUnansweredBurstSooner) {
  UnresponsiveStoreDetector detector;
  const TimePoint start_time;
  for (int index = 0; index < 64; ++index) {
    detector.RecordLatency(start_time, start_time + milliseconds(100));
  }
  for (int index = 0; index < 5; ++index) detector.RecordRequest({}, start_time);
  EXPECT_EQ(detector.GetUnresponsiveDuration(start_time + milliseconds(140)), Duration::zero());
  detector.RecordRequest({}, start_time + milliseconds(20));
  detector.RecordRequest({}, start_time + milliseconds(100));
  EXPECT_EQ(detector.GetUnresponsiveDuration(start_time + milliseconds(125)), Duration::zero());
  EXPECT_EQ(detector.GetUnresponsiveDuration(start_time + milliseconds(135)), milliseconds(135));
}

TEST(UnresponsiveStoreDetectorTest, LearnsFromASlowStoreButNotFromOneOutage) {
  UnresponsiveStoreDetector detector;
  TimePoint now;
  // Returns the silence just before the replies.
  const auto run_requests = [&](Duration latency) {
    const TimePoint send_time = now;
    for (int index = 0; index < 16; ++index) detector.RecordRequest({}, send_time);
    now += latency;
    const Duration silence = detector.GetUnresponsiveDuration(now);
    for (int index = 0; index < 16; ++index) {
      detector.RecordReply(now);
      detector.RecordLatency(send_time, now);
    }
    return silence;
  };
  run_requests(milliseconds(50));
  EXPECT_EQ(run_requests(milliseconds(5000)), milliseconds(5000));
  run_requests(milliseconds(50));
  EXPECT_EQ(run_requests(milliseconds(500)), milliseconds(500));
  for (int index = 0; index < 16; ++index) run_requests(milliseconds(500));
  EXPECT_EQ(run_requests(milliseconds(500)), Duration::zero());
}

TEST(UnresponsiveStoreDetectorTest, ForgetsASlowStoreAfterFewSamples) {
  UnresponsiveStoreDetector detector;
  const TimePoint start_time;
  for (int index = 0; index < 160; ++index) {
    detector.RecordLatency(start_time, start_time + milliseconds(index < 128 ? 900 : 100));
  }
  for (int index = 0; index < 3; ++index) detector.RecordRequest({}, start_time);
  EXPECT_EQ(detector.GetUnresponsiveDuration(start_time + milliseconds(200)), milliseconds(200));
}

}  // namespace
}  // namespace coldpage
