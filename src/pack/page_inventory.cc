#include "pack/page_inventory.h"

#include <algorithm>
#include <tuple>

#include "btree/page.h"
#include "btree/sqlite_coding.h"
#include "pack/page_reader.h"

namespace coldpage {

Result<DatabaseHeader> ReadHeaderOrDefaults(PageSource& source) {
  ASSIGN_OR_RETURN(const Bytes first_page, source.ReadPage(1));
  const Result<DatabaseHeader> header = ParseDatabaseHeader(first_page.view());
  if (header.ok() && header->page_size == source.GetPageSize()) return *header;
  return DatabaseHeader{.page_size = source.GetPageSize(), .usable_size = source.GetPageSize()};
}

PageKind ClassifyPage(std::string_view page, PageNumber page_number, uint32_t usable_size) {
  const std::optional<BtreePage> parsed = BtreePage::Parse(page, page_number, usable_size);
  if (!parsed) return PageKind::kOther;
  return parsed->IsLeaf() ? PageKind::kLeaf : PageKind::kInterior;
}

Result<PageInventory> PageInventory::Scan(Runtime& runtime, PageSource& source,
                                          std::vector<PageNumber> page_numbers,
                                          size_t concurrency) {
  PageInventory inventory;
  ASSIGN_OR_RETURN(inventory.header_, ReadHeaderOrDefaults(source));
  const size_t slot_count = size_t{source.GetPageCount()} + 1;
  inventory.kinds_.resize(slot_count);
  inventory.next_overflow_pages_.resize(slot_count);
  inventory.is_taken_.resize(slot_count);
  Mutex mutex;
  const auto scan_batch = [&](std::span<const PageNumber> batch) {
    std::vector<OverflowLink> links;
    Status status = VisitPages(source, batch, [&](PageNumber page_number, std::string_view page) {
      inventory.RecordPage(page_number, page, links);
      return Status();
    });
    const MutexLock lock(mutex);
    inventory.links_.insert(inventory.links_.end(), links.begin(), links.end());
    return status;
  };
  RETURN_IF_ERROR(
      ProcessPageBatches(runtime, page_numbers, source.GetPageSize(), concurrency, scan_batch));
  std::ranges::sort(inventory.links_, {}, [](const OverflowLink& link) {
    return std::tuple(link.owner_page, link.first_page, link.page_count);
  });
  inventory.page_numbers_ = std::move(page_numbers);
  return inventory;
}

void PageInventory::RecordPage(PageNumber page_number, std::string_view page,
                               std::vector<OverflowLink>& links) {
  kinds_[page_number] = ClassifyPage(page, page_number, header_.usable_size);
  next_overflow_pages_[page_number] = LoadBigEndian32(page.data());
  const std::optional<BtreePage> parsed = BtreePage::Parse(page, page_number, header_.usable_size);
  for (size_t index = 0; parsed && index < parsed->GetCellCount(); ++index) {
    const std::optional<Cell> cell = parsed->GetCell(index);
    if (!cell) break;
    if (cell->first_overflow_page != 0) {
      links.push_back({page_number, cell->first_overflow_page, cell->overflow_page_count});
    }
  }
}

PageKind PageInventory::GetKind(PageNumber page_number) const {
  return page_number < kinds_.size() ? kinds_[page_number] : PageKind::kNotListed;
}

bool PageInventory::IsAvailable(PageNumber page_number) const {
  return GetKind(page_number) != PageKind::kNotListed && !is_taken_[page_number];
}

std::span<const PageInventory::OverflowLink> PageInventory::FindLinks(
    PageNumber page_number) const {
  return {std::ranges::lower_bound(links_, page_number, {}, &OverflowLink::owner_page),
          std::ranges::upper_bound(links_, page_number, {}, &OverflowLink::owner_page)};
}

uint64_t PageInventory::CountWithOverflow(std::span<const PageNumber> pages) const {
  uint64_t page_count = pages.size();
  for (const PageNumber page_number : pages) {
    for (const OverflowLink& link : FindLinks(page_number)) page_count += link.page_count;
  }
  return page_count;
}

void PageInventory::VisitOverflowPages(PageNumber page_number,
                                       const std::function<void(PageNumber)>& visit) {
  is_visited_.resize(is_taken_.size());
  for (const OverflowLink& link : FindLinks(page_number)) {
    PageNumber page = link.first_page;
    for (uint32_t count = 0; count < link.page_count && IsAvailable(page) && !is_visited_[page];
         ++count, page = next_overflow_pages_[page]) {
      is_visited_[page] = true;
      visit(page);
    }
  }
}

void PageInventory::TakePage(PageNumber page_number, std::vector<PageNumber>& output) {
  if (!IsAvailable(page_number)) return;
  is_taken_[page_number] = true;
  output.push_back(page_number);
}

void PageInventory::TakeOverflowPages(PageNumber page_number, std::vector<PageNumber>& output) {
  for (const OverflowLink& link : FindLinks(page_number)) {
    PageNumber overflow_page = link.first_page;
    for (uint32_t count = 0; count < link.page_count && IsAvailable(overflow_page); ++count) {
      TakePage(overflow_page, output);
      overflow_page = next_overflow_pages_[overflow_page];
    }
  }
}

void PageInventory::TakePageWithOverflow(PageNumber page_number, std::vector<PageNumber>& output) {
  if (!IsAvailable(page_number)) return;
  const size_t start = output.size();
  TakePage(page_number, output);
  TakeOverflowPages(page_number, output);
  // SQLite allocates a cell's overflow pages before its new leaf. Ascending order keeps the runs of
  // the page map intact.
  std::sort(output.begin() + start, output.end());
}

}  // namespace coldpage
