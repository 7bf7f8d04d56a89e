#pragma once

#include <map>

#include "btree/page_source.h"

namespace coldpage {

// The pages of `base` with changes that stay in memory. Not thread-safe.
class WritablePageSource : public PageSource {
 public:
  // `page_size` must be that of `base`, unless that has no pages.
  WritablePageSource(PageSource& base, uint32_t page_size) : base_(base), page_size_(page_size) {}

  uint32_t GetPageSize() const override { return page_size_; }
  uint32_t GetPageCount() const override;
  Result<Bytes> ReadPage(PageNumber page_number) override;
  Status ReadPages(std::span<const PageNumber> page_numbers,
                   const PageConsumer& consume_page) override;

  void WritePage(PageNumber page_number, Bytes image);
  const std::map<PageNumber, Bytes>& GetWrittenPages() const { return written_pages_; }
  // The last error of ReadPage, which SQLite reports without its cause.
  const Status& GetReadError() const { return read_error_; }

 private:
  PageSource& base_;
  const uint32_t page_size_;
  std::map<PageNumber, Bytes> written_pages_;
  Status read_error_;
};

}  // namespace coldpage
