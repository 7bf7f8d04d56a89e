#include "format/content_view.h"

#include <random>

#include "format/commit_log.h"
#include "format/page_codec.h"
#include "format/segment.h"
#include "tests/support/assertions.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr uint32_t kSmallPageSize = 512;
constexpr uint32_t kPageCount = 300;

std::string MakePage(char fill) { return std::string(kSmallPageSize, fill); }

FrameLocation GetExpectedFrame(PageNumber page_number) {
  const uint64_t index = page_number / 2;
  return {index / 100, index * (index + 1) / 2, static_cast<uint32_t>(index + 1)};
}

// Page 1 is embedded, and the others are in frames of two pages.
class ContentViewTest : public testing::Test {
 protected:
  ContentViewTest() {
    SegmentBuilder builder(kSmallPageSize, 0);
    builder.AddEmbeddedPage(1, EncodePage(MakePage('a')));
    for (PageNumber page_number = 2; page_number <= kPageCount; page_number += 2) {
      builder.AddFrame(GetExpectedFrame(page_number), std::array{page_number, page_number + 1});
    }
    builder.SetJoinIndexData(Bytes(MakePage('j')));
    boot_ = GetValueOrThrow(std::move(builder).Build());
    content_.set_page_size(kSmallPageSize);
    content_.set_page_count(kPageCount);
    content_.mutable_boot()->set_length(boot_.size());
    content_.mutable_boot()->set_checksum(ComputeChecksum(boot_));
  }

  void AppendRecord(uint32_t page_count, PageNumber page_number, std::string_view encoded_page) {
    PageDiffsBuilder builder;
    builder.AddPage(page_number, encoded_page);
    CommitRecord& record = *content_.add_log();
    record.set_page_size(kSmallPageSize);
    record.set_page_count(page_count);
    record.set_page_diffs(builder.GetEncoded());
    content_.set_page_count(page_count);
  }

  Result<std::shared_ptr<const ContentView>> CreateView(const ContentView* previous = nullptr) {
    ASSIGN_OR_RETURN(const auto segment, DecodeSegment(content_.boot(), Bytes(boot_)));
    return ContentView::Create(content_, {segment}, previous);
  }

  std::string boot_;
  Content content_;
};

TEST_F(ContentViewTest, LocatesEveryPage) {
  const auto view = GetValueOrThrow(CreateView());
  EXPECT_EQ(GetValueOrThrow(view->FindFrame(1)), std::nullopt);
  EXPECT_EQ(GetValueOrThrow(view->ReadPage(1, nullptr)).view(), MakePage('a'));
  for (PageNumber page_number = 2; page_number <= kPageCount; ++page_number) {
    ASSERT_EQ(GetValueOrThrow(view->FindFrame(page_number)), GetExpectedFrame(page_number));
  }
  EXPECT_EQ(view->GetJoinIndexDirectory().view(), MakePage('j'));
  EXPECT_STATUS(view->FindFrame(0), kInvalidArgument);
  EXPECT_STATUS(view->ReadPage(kPageCount + 1, nullptr), kInvalidArgument);
  const Frame other_frame{{7}, Bytes(MakePage('x'))};
  EXPECT_STATUS(view->ReadPage(2, &other_frame), kCorrupt);
}

TEST_F(ContentViewTest, RegrowthReadsZeros) {
  AppendRecord(kPageCount, 9, EncodePage(MakePage('b')));
  AppendRecord(5, 1, EncodePage(MakePage('c')));
  AppendRecord(20, 20, EncodePage(MakePage('d')));
  const auto view = GetValueOrThrow(CreateView());
  EXPECT_TRUE(GetValueOrThrow(view->FindFrame(5)).has_value());
  for (const PageNumber page_number : {6, 9, 19}) {
    EXPECT_EQ(GetValueOrThrow(view->ReadPage(page_number, nullptr)).view(), MakePage(0));
  }
}

TEST_F(ContentViewTest, LaterViewsShareAMaterializedPage) {
  AppendRecord(kPageCount, 2, EncodePageDiff(MakePage('b'), MakePage('x')));
  const auto first_view = GetValueOrThrow(CreateView());
  const Frame frame{{2}, Bytes(MakePage('x'))};
  ASSERT_OK(first_view->ReadPage(2, &frame));
  AppendRecord(kPageCount, 2, EncodePageDiff(MakePage('c'), MakePage('b')));
  const auto second_view = GetValueOrThrow(CreateView(first_view.get()));
  EXPECT_EQ(GetValueOrThrow(second_view->FindFrame(2)), std::nullopt);
  EXPECT_EQ(GetValueOrThrow(second_view->ReadPage(2, nullptr)).view(), MakePage('c'));
  EXPECT_EQ(GetValueOrThrow(first_view->ReadPage(2, nullptr)).view(), MakePage('b'));
  EXPECT_TRUE(GetValueOrThrow(second_view->DependsOnFrame(2)));
}

TEST_F(ContentViewTest, IgnoresAPreviousViewOfAnotherHistory) {
  AppendRecord(kPageCount, 1, EncodePage(MakePage('b')));
  const auto refused_view = GetValueOrThrow(CreateView());
  content_.clear_log();
  AppendRecord(kPageCount, 1, EncodePage(MakePage('c')));
  const auto view = GetValueOrThrow(CreateView(refused_view.get()));
  EXPECT_EQ(GetValueOrThrow(view->ReadPage(1, nullptr)).view(), MakePage('c'));
}

TEST_F(ContentViewTest, RejectsMalformedContent) {
  content_.set_page_size(2 * kSmallPageSize);
  EXPECT_STATUS(CreateView(), kCorrupt);
  content_.set_page_size(kSmallPageSize);
  AppendRecord(5, 6, EncodePage(MakePage('b')));
  EXPECT_STATUS(CreateView(), kCorrupt);
}

// The checksum is recomputed, so that the damage reaches the decoders behind it.
TEST_F(ContentViewTest, DamagedSegmentGivesErrorsOnly) {
  std::mt19937 random(1);
  const std::string intact_boot = boot_;
  for (size_t count = 0; count < 4 * intact_boot.size(); ++count) {
    boot_ = intact_boot;
    boot_[count / 4] ^= static_cast<char>(1 + random() % 255);
    content_.mutable_boot()->set_checksum(ComputeChecksum(intact_boot));
    EXPECT_STATUS(CreateView(), kCorrupt);
    content_.mutable_boot()->set_checksum(ComputeChecksum(boot_));
    const auto view = CreateView();
    for (PageNumber page_number = 1; view.ok() && page_number <= kPageCount; ++page_number) {
      const auto frame = (*view)->FindFrame(page_number);
      if (frame.ok() && frame->has_value()) continue;
      const Result<Bytes> page = (*view)->ReadPage(page_number, nullptr);
      ASSERT_TRUE(page.ok() ? page->size() == kSmallPageSize
                            : page.status().code() == StatusCode::kCorrupt);
    }
  }
}

}  // namespace
}  // namespace coldpage
