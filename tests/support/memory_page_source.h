#pragma once

#include <atomic>
#include <string>

#include "btree/page_source.h"
#include "btree/sqlite_coding.h"

namespace coldpage {

// The pages of a database file that is held in memory.
class MemoryPageSource : public PageSource {
 public:
  explicit MemoryPageSource(std::string file) : file_(std::move(file)) {
    if (file_.size() >= 512) page_size_ = LoadBigEndian16(file_.data() + 16);
    if (page_size_ <= 1) page_size_ = 65536;
  }

  uint32_t GetPageSize() const override { return page_size_; }
  uint32_t GetPageCount() const override { return file_.size() / page_size_; }
  Result<Bytes> ReadPage(PageNumber page_number) override {
    COLDPAGE_CHECK(page_number >= 1 && page_number <= GetPageCount());
    ++read_count_;
    return file_.Slice(size_t{page_number - 1} * page_size_, page_size_);
  }

  size_t GetReadCount() const { return read_count_; }

 private:
  Bytes file_;
  uint32_t page_size_ = 4096;
  std::atomic<size_t> read_count_ = 0;
};

}  // namespace coldpage
