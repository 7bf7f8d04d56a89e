#include "server/changes/feed_page_source.h"

#include <algorithm>

namespace coldpage {
namespace {

// One changed long row takes fewer rounds, in both versions together.
constexpr size_t kMinNearbyMissCount = 5;
// On each side of a miss.
constexpr uint64_t kFeedReadAheadBytes = kPageBatchBytes / 2;
// The misses of a feed take about 200 KB at most.
constexpr size_t kMaxRecordedMissCount = 4096;

}  // namespace

void FeedReadAhead::RecordMiss(PageSource& pages, PageNumber page_number) {
  if (missed_pages_.size() == kMaxRecordedMissCount) missed_pages_.clear();
  missed_pages_.insert(page_number);
  if (missed_pages_.size() < kMinNearbyMissCount) return;
  const size_t page_count = kFeedReadAheadBytes / pages.GetPageSize();
  const auto region = pages.ListAdjacentPages(page_number, page_count, page_count);
  size_t miss_count = 0;
  for (const PageNumber page : region) miss_count += missed_pages_.count(page);
  if (miss_count >= kMinNearbyMissCount) pages.PrefetchPages(region);
}

Result<Bytes> FeedPageSource::ReadPage(PageNumber page_number) {
  RETURN_IF_ERROR(check_progress_());
  DetectMiss({&page_number, 1});
  return pages_->ReadPage(page_number);
}

Status FeedPageSource::ReadPages(std::span<const PageNumber> page_numbers,
                                 const PageConsumer& consume_page) {
  DetectMiss(page_numbers.first(std::min(page_numbers.size(), kPageBatchBytes / GetPageSize())));
  return pages_->ReadPages(page_numbers, [&](PageNumber page_number, const Bytes& image) {
    const Status status = check_progress_();
    return status.ok() ? consume_page(page_number, image) : status;
  });
}

void FeedPageSource::DetectMiss(std::span<const PageNumber> page_numbers) {
  const auto missed_page = std::ranges::find_if_not(
      page_numbers, [this](PageNumber page) { return snapshot_.IsPageRequested(page); });
  if (missed_page == page_numbers.end()) return;
  // The reader does not wait for the larger replies.
  pages_->PrefetchPages(page_numbers);
  read_ahead_.RecordMiss(*this, *missed_page);
}

}  // namespace coldpage
