#pragma once

#include "btree/page_source.h"
#include "util/mutex.h"

namespace coldpage {

// Forwards to another source, and records its first failed read. SQLite and the tree walks report
// such a failure like a malformed tree. Thread-safe.
class ErrorRecordingSource : public PageSource {
 public:
  // `pages` outlives this source.
  explicit ErrorRecordingSource(PageSource& pages) : pages_(pages) {}

  uint32_t GetPageSize() const override { return pages_.GetPageSize(); }
  uint32_t GetPageCount() const override { return pages_.GetPageCount(); }
  Result<Bytes> ReadPage(PageNumber page_number) override;
  void PrefetchPages(std::span<const PageNumber> page_numbers) override {
    pages_.PrefetchPages(page_numbers);
  }
  // An error of `consume_page` is returned, and not recorded.
  Status ReadPages(std::span<const PageNumber> page_numbers,
                   const PageConsumer& consume_page) override;
  std::span<const PageNumber> ListAdjacentPages(PageNumber page_number, size_t preceding_count,
                                                size_t following_count) override {
    return pages_.ListAdjacentPages(page_number, preceding_count, following_count);
  }

  Status GetReadStatus();

 private:
  void RecordStatus(const Status& status);

  PageSource& pages_;
  Mutex mutex_;
  Status read_status_ GUARDED_BY(mutex_);
};

// Returns the result of `read(pages)`, or an empty value if `read` finds a malformed structure. A
// failed page read stays an error, although a damaged store reply is kCorrupt too.
template <typename Reader>
auto ReadUnlessMalformed(PageSource& pages, const Reader& read) -> decltype(read(pages)) {
  ErrorRecordingSource recording_pages(pages);
  auto result = read(recording_pages);
  if (result.status().code() != StatusCode::kCorrupt) return result;
  RETURN_IF_ERROR(recording_pages.GetReadStatus());
  return std::remove_cvref_t<decltype(*result)>();
}

}  // namespace coldpage
