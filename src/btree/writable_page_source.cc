#include "btree/writable_page_source.h"

#include <algorithm>

namespace coldpage {

uint32_t WritablePageSource::GetPageCount() const {
  return std::max(base_.GetPageCount(),
                  written_pages_.empty() ? 0 : written_pages_.rbegin()->first);
}

Result<Bytes> WritablePageSource::ReadPage(PageNumber page_number) {
  if (const auto page = written_pages_.find(page_number); page != written_pages_.end()) {
    return page->second;
  }
  // SQLite does not write the lock-byte page.
  if (page_number > base_.GetPageCount()) return Bytes(std::string(page_size_, '\0'));
  Result<Bytes> page = base_.ReadPage(page_number);
  if (!page.ok()) read_error_ = page.status();
  return page;
}

Status WritablePageSource::ReadPages(std::span<const PageNumber> page_numbers,
                                     const PageConsumer& consume_page) {
  const auto consume_base_page = [&](PageNumber page_number, const Bytes& image) {
    const auto page = written_pages_.find(page_number);
    return consume_page(page_number, page == written_pages_.end() ? image : page->second);
  };
  const auto is_new = [this](PageNumber page_number) { return page_number > base_.GetPageCount(); };
  const auto base_count = std::ranges::find_if(page_numbers, is_new) - page_numbers.begin();
  RETURN_IF_ERROR(base_.ReadPages(page_numbers.first(base_count), consume_base_page));
  return PageSource::ReadPages(page_numbers.subspan(base_count), consume_page);
}

void WritablePageSource::WritePage(PageNumber page_number, Bytes image) {
  written_pages_[page_number] = std::move(image);
}

}  // namespace coldpage
