#include "fetch/silence_detector.h"

#include "tests/support/assertions.h"

namespace coldpage {
namespace {

using std::chrono::milliseconds;

TEST(SilenceDetectorTest, NeedsThreeSmallRequestsAndMoreThanTheUsualLatency) {
  LatencyModel latency_model;
  for (int index = 0; index < 64; ++index) {
    latency_model.AddSample(milliseconds(index < 3 ? 3000 : 400));
  }
  SilenceDetector detector;
  const TimePoint start_time;
  const auto get_silence = [&](int elapsed_ms) {
    return detector.GetSilenceDuration(latency_model, start_time + milliseconds(elapsed_ms));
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
  detector.RecordReply();
  EXPECT_EQ(get_silence(1700), Duration::zero());
}

}  // namespace
}  // namespace coldpage
