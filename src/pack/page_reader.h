#pragma once

#include <functional>
#include <span>
#include <vector>

#include "format/content_view.h"
#include "util/runtime.h"

namespace coldpage {

using PageVisitor = std::function<Status(PageNumber page_number, std::string_view page)>;

// As PageSource::ReadPages, and checks the size of each page.
Status VisitPages(PageSource& source, std::span<const PageNumber> page_numbers,
                  const PageVisitor& visit_page);

// Splits `page_numbers` into batches of consecutive elements, and calls `process_batch` for each on
// at most `concurrency` tasks.
Status ProcessPageBatches(Runtime& runtime, std::span<const PageNumber> page_numbers,
                          uint32_t page_size, size_t concurrency,
                          const std::function<Status(std::span<const PageNumber>)>& process_batch);

struct FramePage {
  uint32_t object_index = 0;  // In Content::objects.
  uint32_t frame_offset = 0;
  PageNumber page_number = 0;
};

// Pages by where they are stored. Holes are in neither list.
struct StoredPages {
  std::vector<FramePage> frame_pages;   // Sorted, which is the order of their bytes in the store.
  std::vector<PageNumber> other_pages;  // Embedded, or changed by the log.
};

// Returns kCorrupt if a frame lies outside the objects of the content.
Result<StoredPages> LocatePages(const ContentView& view, std::span<const PageNumber> page_numbers);
Result<StoredPages> LocateAllPages(const ContentView& view);

using FrameVisitor = std::function<Status(const FrameLocation&, std::span<const PageNumber>)>;

// Calls `visit_frame` once for each frame of the sorted `frame_pages`, with its pages.
Status VisitFrames(const ContentView& view, std::span<const FramePage> frame_pages,
                   const FrameVisitor& visit_frame);

// Returns 1 to `page_count`.
std::vector<PageNumber> ListAllPages(uint32_t page_count);

}  // namespace coldpage
