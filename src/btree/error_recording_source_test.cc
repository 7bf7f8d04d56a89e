#include "btree/error_recording_source.h"

#include <gtest/gtest.h>

#include <array>

namespace coldpage {
namespace {

// Only page 1 is readable.
struct PartlyUnavailableSource final : PageSource {
  uint32_t GetPageSize() const override { return 512; }
  uint32_t GetPageCount() const override { return 2; }
  Result<Bytes> ReadPage(PageNumber page_number) override {
    if (page_number == 1) return Bytes(std::string(GetPageSize(), '\0'));
    return MakeError(error_code, "page {} is unavailable", page_number);
  }
  Status ReadPages(std::span<const PageNumber> page_numbers,
                   const PageConsumer& consume_page) override {
    ++batch_count;
    return PageSource::ReadPages(page_numbers, consume_page);
  }

  int batch_count = 0;
  StatusCode error_code = StatusCode::kUnavailable;
};

TEST(ErrorRecordingSourceTest, ForwardsBatchesAndRecordsOnlyReadErrors) {
  PartlyUnavailableSource pages;
  ErrorRecordingSource source(pages);
  const auto reject_page = [](PageNumber, const Bytes&) {
    return Status(StatusCode::kCorrupt, "malformed page");
  };
  EXPECT_EQ(source.ReadPages(std::array{1U, 2U}, reject_page).code(), StatusCode::kCorrupt);
  EXPECT_TRUE(source.GetReadStatus().ok());
  EXPECT_EQ(source.ReadPages(std::array{2U}, reject_page).code(), StatusCode::kUnavailable);
  EXPECT_TRUE(source.ReadPage(1).ok());
  EXPECT_EQ(source.GetReadStatus().code(), StatusCode::kUnavailable);
  EXPECT_EQ(pages.batch_count, 2);
}

TEST(ErrorRecordingSourceTest, DamagedReplyIsNotAMalformedStructure) {
  PartlyUnavailableSource pages;
  pages.error_code = StatusCode::kCorrupt;
  const auto parse_page = [&](PageNumber page_number) {
    return ReadUnlessMalformed(pages, [&](PageSource& source) -> Result<int> {
      RETURN_IF_ERROR(source.ReadPage(page_number));
      return Status(StatusCode::kCorrupt, "malformed page");
    });
  };
  EXPECT_TRUE(parse_page(1).ok());
  EXPECT_EQ(parse_page(2).status().code(), StatusCode::kCorrupt);
}

}  // namespace
}  // namespace coldpage
