#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "util/bytes.h"
#include "util/status.h"

namespace coldpage {

using PageNumber = uint32_t;  // Starts at 1, as in SQLite.
using PageConsumer = std::function<Status(PageNumber page_number, const Bytes& page)>;

// Large enough that one round trip for each batch does not limit a task's throughput.
inline constexpr uint64_t kPageBatchBytes = 8 * kMiB;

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
  // Passes the pages to `consume_page` in order, and stops at the first error. A remote source
  // takes one round of requests for each kPageBatchBytes, whatever its cache evicts meanwhile.
  virtual Status ReadPages(std::span<const PageNumber> page_numbers,
                           const PageConsumer& consume_page) {
    PrefetchPages(page_numbers);
    for (const PageNumber page_number : page_numbers) {
      ASSIGN_OR_RETURN(const Bytes page, ReadPage(page_number));
      RETURN_IF_ERROR(consume_page(page_number, page));
    }
    return {};
  }
  // Returns the pages that a remote source stores directly before and after `page_number`, with
  // that page. Returns none if the page never needs a request. Does not block.
  virtual std::span<const PageNumber> ListAdjacentPages(PageNumber /*page_number*/,
                                                        size_t /*preceding_count*/,
                                                        size_t /*following_count*/) {
    return {};
  }
};

}  // namespace coldpage
