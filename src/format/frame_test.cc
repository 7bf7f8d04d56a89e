#include "format/frame.h"

#include <random>

#include "btree/sqlite_coding.h"
#include "tests/support/assertions.h"
#include "util/compression.h"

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

TEST_F(FrameTest, SplitsEveryPrefixIntoItsCompleteFrames) {
  const FrameLocation second = AppendFrame(body_, 77, EncodeFramePayload(page_numbers_, pages_, 1));
  EXPECT_EQ(SplitFrames(body_, 77, 0), (std::vector{location_, second}));
  EXPECT_EQ(SplitFrames(body_.substr(second.offset), 77, second.offset), std::vector{second});
  for (size_t length = 0; length < body_.size(); ++length) {
    EXPECT_EQ(SplitFrames(body_.substr(0, length), 77, 0).size(), length < second.offset ? 0 : 1);
  }
}

TEST_F(FrameTest, RejectsAnInvalidPageSize) {
  std::string body;
  const FrameLocation location = AppendFrame(body, 1, EncodeFramePayload(page_numbers_, "abcd", 1));
  EXPECT_STATUS(DecodeFrame(body, location), kCorrupt);
}

std::string RoundTripPage(std::string_view page) {
  const PageNumber page_number = 2;
  std::string body;
  const FrameLocation location =
      AppendFrame(body, 1, EncodeFramePayload({&page_number, 1}, page, 1));
  return std::string(GetValueOrThrow(DecodeFrame(body, location)).pages.view());
}

TEST(CellPointersTest, RoundTripForArbitraryBytes) {
  std::mt19937 random(1);
  for (int attempt = 0; attempt < 2000; ++attempt) {
    std::string page(attempt % 100 == 0 ? kMaxPageSize : kMinPageSize, '\0');
    // Small bytes make pointers that lie inside the page, and inside the pointer array.
    const unsigned byte_limit = attempt % 3 == 0 ? 256 : 2;
    for (size_t offset = 0; offset < page.size(); ++offset) {
      page[offset] = static_cast<char>(random() % (offset % 2 == 0 ? byte_limit : 256));
    }
    page[0] = attempt % 2 == 0 ? 10 : 13;
    StoreBigEndian16(&page[3], random() % (page.size() / 2 + 8));
    ASSERT_EQ(RoundTripPage(page), page) << attempt;
  }
}

TEST(CellPointersTest, OfAppendedCellsTakeAlmostNoSpace) {
  constexpr size_t kCellCount = 200;
  std::mt19937 random(1);
  std::string page(4096, '\0');
  page[0] = 10;
  StoreBigEndian16(&page[3], kCellCount);
  for (size_t index = 0, offset = page.size(); index < kCellCount; ++index) {
    const size_t payload_size = 4 + random() % 16;
    offset -= payload_size + 1;
    page[offset] = static_cast<char>(payload_size);
    StoreBigEndian16(&page[8 + 2 * index], offset);
  }
  const PageNumber page_number = 2;
  EXPECT_LT(EncodeFramePayload({&page_number, 1}, page, 1).size(),
            Compress(page, 1).size() - kCellCount);
  EXPECT_EQ(RoundTripPage(page), page);
}

}  // namespace
}  // namespace coldpage
