#include "format/frame.h"

#include "tests/support/assertions.h"

namespace coldpage {
namespace {

class FrameTest : public testing::Test {
 protected:
  FrameTest() { location_ = AppendFrame(body_, 77, EncodeFramePayload(page_numbers_, pages_, 1)); }

  const std::vector<PageNumber> page_numbers_ = {UINT32_MAX - 1, 3};
  const std::string pages_ = std::string(512, 'a') + std::string(512, 'b');
  std::string body_;
  FrameLocation location_;
};

TEST_F(FrameTest, RoundTrips) {
  const Frame frame = GetValueOrThrow(DecodeFrame(body_, location_));
  EXPECT_EQ(frame.page_numbers, page_numbers_);
  EXPECT_EQ(frame.FindPage(3).view(), std::string(512, 'b'));
  EXPECT_TRUE(frame.FindPage(4).empty());
}

TEST_F(FrameTest, RejectsAnotherObjectOrOffset) {
  EXPECT_STATUS(DecodeFrame(body_, {78, 0, location_.length}), kCorrupt);
  EXPECT_STATUS(DecodeFrame(body_, {77, 1, location_.length}), kCorrupt);
}

TEST_F(FrameTest, RejectsEveryDamagedByteAndTruncation) {
  for (size_t offset = 0; offset < body_.size(); ++offset) {
    std::string damaged = body_;
    damaged[offset] ^= 1;
    EXPECT_STATUS(DecodeFrame(damaged, location_), kCorrupt);
    EXPECT_STATUS(VerifyFrame(body_.substr(0, offset), location_), kCorrupt);
  }
}

TEST_F(FrameTest, RejectsAnInvalidPageSize) {
  std::string body;
  const FrameLocation location = AppendFrame(body, 1, EncodeFramePayload(page_numbers_, "abcd", 1));
  EXPECT_STATUS(DecodeFrame(body, location), kCorrupt);
}

}  // namespace
}  // namespace coldpage
