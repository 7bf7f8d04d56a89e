#pragma once

#include <map>

#include "snapshot/snapshot.h"

namespace coldpage {

// Reads ahead where the misses of a row feed accumulate. Long rows of many tables or commits take
// several dependent rounds each, which no batch predicts. Not thread-safe.
//
// A miss near a few earlier ones fetches all pages around it. So a region of the store costs a few
// rounds at most, and isolated misses fetch nothing extra. See journal/row-feed-rounds.md.
class FeedReadAhead {
 public:
  // Fetches up to `max_bytes` of `pages`.
  void RecordMiss(PageSource& pages, PageNumber page_number, uint64_t max_bytes);

 private:
  std::map<PageNumber, size_t> miss_counts_;
};

// The pages of one version of a row feed, with a progress check for each read. Not thread-safe.
class FeedPageSource final : public PageSource {
 public:
  // `pages` are those of `snapshot`. Listing adjacent pages takes time in the size of the database
  // for each source, and is only a hint. So `layout_source`, which has an earlier version with no
  // more pages, answers for all. The references outlive this object.
  FeedPageSource(Snapshot& snapshot, std::shared_ptr<PageSource> pages,
                 std::shared_ptr<PageSource> layout_source, FeedReadAhead& read_ahead,
                 const std::function<Status()>& check_progress)
      : snapshot_(snapshot),
        pages_(std::move(pages)),
        layout_source_(std::move(layout_source)),
        read_ahead_(read_ahead),
        check_progress_(check_progress) {}

  uint32_t GetPageSize() const override { return pages_->GetPageSize(); }
  uint32_t GetPageCount() const override { return pages_->GetPageCount(); }
  Result<Bytes> ReadPage(PageNumber page_number) override;
  void PrefetchPages(std::span<const PageNumber> page_numbers) override {
    pages_->PrefetchPages(page_numbers);
  }
  Status ReadPages(std::span<const PageNumber> page_numbers,
                   const PageConsumer& consume_page) override;
  std::span<const PageNumber> ListAdjacentPages(PageNumber page_number, size_t preceding_count,
                                                size_t following_count) override {
    return layout_source_->ListAdjacentPages(page_number, preceding_count, following_count);
  }

 private:
  // Counts a round that has a page to request as one miss.
  void DetectMiss(std::span<const PageNumber> page_numbers);

  Snapshot& snapshot_;
  const std::shared_ptr<PageSource> pages_;
  const std::shared_ptr<PageSource> layout_source_;
  FeedReadAhead& read_ahead_;
  const std::function<Status()>& check_progress_;
};

}  // namespace coldpage
