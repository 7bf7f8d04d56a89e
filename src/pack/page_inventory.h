#pragma once

#include <span>
#include <vector>

#include "btree/database_header.h"
#include "util/runtime.h"

namespace coldpage {

// What a page looks like by its own bytes. A free or overflow page can look like any kind.
enum class PageKind : uint8_t { kNotListed, kOther, kLeaf, kInterior };

// Returns the header, or defaults for the page size if page 1 has no valid one.
Result<DatabaseHeader> ReadHeaderOrDefaults(PageSource& source);
PageKind ClassifyPage(std::string_view page, PageNumber page_number, uint32_t usable_size);

// The pages that a layout has to place, with the links from cells to overflow pages. Collecting
// those in one pass, in storage order, means that following a chain needs no read. Each page can be
// taken once, so every layout is a permutation of the pages whatever their bytes are.
class PageInventory {
 public:
  static Result<PageInventory> Scan(Runtime& runtime, PageSource& source,
                                    std::vector<PageNumber> page_numbers, size_t concurrency);

  const DatabaseHeader& GetHeader() const { return header_; }
  // In the order that Scan received.
  const std::vector<PageNumber>& GetPages() const { return page_numbers_; }
  PageKind GetKind(PageNumber page_number) const;
  // Returns whether the page is listed and not yet taken.
  bool IsAvailable(PageNumber page_number) const;

  // Returns the number of `pages`, plus that of the overflow pages that their cells claim.
  uint64_t CountWithOverflow(std::span<const PageNumber> pages) const;
  size_t CountOverflowChains(PageNumber page_number) const { return FindLinks(page_number).size(); }
  // Passes the available overflow pages of the page's cells to `visit`, unless an earlier call has.
  void VisitOverflowPages(PageNumber page_number, const std::function<void(PageNumber)>& visit);
  // These append the page to `output` if it is available.
  void TakePage(PageNumber page_number, std::vector<PageNumber>& output);
  void TakePageWithOverflow(PageNumber page_number, std::vector<PageNumber>& output);
  // Appends the available overflow pages of the page's cells to `output`.
  void TakeOverflowPages(PageNumber page_number, std::vector<PageNumber>& output);

 private:
  struct OverflowLink {
    PageNumber owner_page = 0;
    PageNumber first_page = 0;
    uint32_t page_count = 0;
  };

  void RecordPage(PageNumber page_number, std::string_view page, std::vector<OverflowLink>& links);
  std::span<const OverflowLink> FindLinks(PageNumber page_number) const;

  DatabaseHeader header_;
  std::vector<PageNumber> page_numbers_;
  std::vector<OverflowLink> links_;  // Sorted.
  // Indexed by page number.
  std::vector<PageKind> kinds_;
  std::vector<PageNumber> next_overflow_pages_;
  std::vector<bool> is_taken_;
  std::vector<bool> is_visited_;
};

}  // namespace coldpage
