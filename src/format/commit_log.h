#pragma once

// The inline pages of commit records: their encoding, and an index over those of one version.

#include <functional>
#include <memory>
#include <vector>

#include "btree/page_source.h"
#include "util/mutex.h"

namespace coldpage {

// Builds CommitRecord::page_diffs.
class PageDiffsBuilder {
 public:
  // Pages are added in ascending order. `encoded_page` comes from page_codec.h.
  void AddPage(PageNumber page_number, std::string_view encoded_page);
  const std::string& GetEncoded() const { return encoded_; }

 private:
  std::string encoded_;
  PageNumber last_page_number_ = 0;
};

// The image of a page after some log records. Views share it until a record changes the page again.
// Thread-safe.
class LoggedPage {
 public:
  // `older` is the page before these changes, or null if the segments hold it. `encoded_pages` is
  // ordered oldest first.
  LoggedPage(const LoggedPage* older, std::vector<Bytes> encoded_pages);

  // Whether the changes start from the page in the segments.
  bool IsBasedOnSegments() const { return is_based_on_segments_; }
  // Whether Materialize would call `read_stored_page`.
  bool NeedsStoredPage() const;
  // Applies the changes once, and keeps the result.
  Result<Bytes> Materialize(uint32_t page_size,
                            const std::function<Result<Bytes>()>& read_stored_page) const;
  // Keeps `image`, which must be the result of the changes.
  void SetImage(Bytes image) const;
  size_t GetMemoryBytes() const;

 private:
  struct State {
    Bytes image;                       // Empty if no image is known yet.
    std::vector<Bytes> encoded_pages;  // Still to be applied to `image`.
  };

  State GetState() const;

  bool is_based_on_segments_ = true;
  mutable Mutex mutex_;
  mutable State state_ GUARDED_BY(mutex_);
};

// The pages that inline records changed. A copy shares its LoggedPage objects.
class LogIndex {
 public:
  struct Entry {
    PageNumber page_number = 0;
    std::shared_ptr<const LoggedPage> page;
  };

  // Queues the pages of one record. Returns kCorrupt for a page above `page_count`.
  Status AddPageDiffs(std::string_view page_diffs, uint32_t page_count);
  // Applies the queued pages. Merging many records at once keeps a cold load linear in the log.
  // `images` is optional, and has the queued pages as they are afterwards.
  void MergeQueuedPages(PageSource* images);
  // Removes the pages, queued ones included, for which `should_remove` is true.
  void RemovePages(const std::function<bool(PageNumber)>& should_remove);

  // These two ignore queued pages.
  const LoggedPage* FindPage(PageNumber page_number) const;
  const std::vector<Entry>& GetEntries() const { return entries_; }

 private:
  std::vector<Entry> entries_;  // In ascending order of page number.
  std::vector<std::pair<PageNumber, Bytes>> queued_pages_;
};

}  // namespace coldpage
