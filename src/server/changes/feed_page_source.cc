#include "server/changes/feed_page_source.h"

#include <algorithm>

namespace coldpage {
namespace {

// One changed long row takes fewer rounds, in both versions together.
constexpr size_t kMinNearbyMissCount = 5;
constexpr uint64_t kMaxFeedReadAheadBytes = 2 * kPageBatchBytes;
// The misses of a feed take about 200 KB at most.
constexpr size_t kMaxRecordedMissCount = 4096;

}  // namespace

void FeedReadAhead::RecordMiss(PageSource& pages, PageNumber page_number, uint64_t max_bytes) {
  if (miss_counts_.size() >= kMaxRecordedMissCount) miss_counts_.clear();
  miss_counts_.emplace(page_number, 1);
  if (miss_counts_.size() < kMinNearbyMissCount) return;
  const size_t page_count = std::min(max_bytes, kMaxFeedReadAheadBytes) / 2 / pages.GetPageSize();
  const auto region = pages.ListAdjacentPages(page_number, page_count, page_count);
  size_t miss_count = 0;
  for (const PageNumber page : region) {
    if (const auto entry = miss_counts_.find(page); entry != miss_counts_.end()) {
      miss_count += entry->second;
    }
  }
  if (miss_count < kMinNearbyMissCount) return;
  pages.PrefetchPages(region);
  // The first miss beyond either end continues it.
  miss_counts_[region.front()] = miss_counts_[region.back()] = kMinNearbyMissCount;
}

Result<Bytes> FeedPageSource::ReadPage(PageNumber page_number) {
  RETURN_IF_ERROR(check_progress_());
  DetectMiss({&page_number, 1});
  return pages_->ReadPage(page_number);
}

Status FeedPageSource::ReadPages(std::span<const PageNumber> page_numbers,
                                 const PageConsumer& consume_page) {
  if (page_numbers.empty()) return {};  // An empty database has no page size.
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
  read_ahead_.RecordMiss(*this, *missed_page, snapshot_.GetMaxPrefetchBytes());
}

}  // namespace coldpage
