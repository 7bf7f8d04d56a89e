#pragma once

#include <cstdint>
#include <span>

#include "util/bytes.h"
#include "util/status.h"

namespace coldpage {

using PageNumber = uint32_t;  // Starts at 1, as in SQLite.

// The pages of one unchanging database version. Thread-safe.
class PageSource {
 public:
  virtual ~PageSource() = default;

  virtual uint32_t GetPageSize() const = 0;
  // Zero for an empty database.
  virtual uint32_t GetPageCount() const = 0;
  // May block. A page that was never written, such as the lock-byte page, reads as zeros.
  virtual Result<Bytes> ReadPage(PageNumber page_number) = 0;
  // Announces pages that the caller will read soon. Does not block.
  virtual void PrefetchPages(std::span<const PageNumber> /*page_numbers*/) {}
};

}  // namespace coldpage
