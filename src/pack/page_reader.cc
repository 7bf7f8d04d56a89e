#include "pack/page_reader.h"

#include <algorithm>
#include <numeric>
#include <tuple>
#include <unordered_map>

namespace coldpage {
namespace {

std::span<const PageNumber> GetBatch(std::span<const PageNumber> page_numbers, size_t batch_index,
                                     uint32_t page_size) {
  const size_t batch_page_count = kPageBatchBytes / page_size;
  page_numbers =
      page_numbers.subspan(std::min(page_numbers.size(), batch_index * batch_page_count));
  return page_numbers.first(std::min(page_numbers.size(), batch_page_count));
}

size_t CountBatches(size_t page_count, uint32_t page_size) {
  return (page_count * page_size + kPageBatchBytes - 1) / kPageBatchBytes;
}

}  // namespace

Status VisitPages(PageSource& source, std::span<const PageNumber> page_numbers,
                  const PageVisitor& visit_page) {
  const uint32_t page_size = source.GetPageSize();
  return source.ReadPages(page_numbers, [&](PageNumber page_number, const Bytes& page) {
    if (page.size() == page_size) return visit_page(page_number, page.view());
    return MakeError(StatusCode::kInternal, "page {} has {} bytes, expected page_size={}",
                     page_number, page.size(), page_size);
  });
}

Status ProcessPageBatches(Runtime& runtime, std::span<const PageNumber> page_numbers,
                          uint32_t page_size, size_t concurrency,
                          const std::function<Status(std::span<const PageNumber>)>& process_batch) {
  return RunInParallel(
      runtime, CountBatches(page_numbers.size(), page_size), concurrency,
      [&](size_t index) { return process_batch(GetBatch(page_numbers, index, page_size)); });
}

Result<StoredPages> LocatePages(const ContentView& view, std::span<const PageNumber> page_numbers) {
  const auto& objects = view.GetContent().objects();
  std::unordered_map<uint64_t, int> object_indexes;
  for (int index = 0; index < objects.size(); ++index) {
    object_indexes[objects[index].identity()] = index;
  }
  StoredPages stored;
  stored.frame_pages.reserve(page_numbers.size());
  for (const PageNumber page_number : page_numbers) {
    ASSIGN_OR_RETURN(const PagePlacement placement, view.GetPlacement(page_number));
    if (placement.IsHole()) continue;
    if (placement.is_in_log || !placement.frame) {
      stored.other_pages.push_back(page_number);
      continue;
    }
    const FrameLocation& frame = *placement.frame;
    const auto found = object_indexes.find(frame.object_identity);
    if (found == object_indexes.end() || frame.offset > UINT32_MAX ||
        frame.offset + frame.length > objects[found->second].size()) {
      return MakeError(StatusCode::kCorrupt, "the frame of page {} is in no listed object",
                       page_number);
    }
    stored.frame_pages.push_back(
        {static_cast<uint32_t>(found->second), static_cast<uint32_t>(frame.offset), page_number});
  }
  std::ranges::sort(stored.frame_pages, {}, [](const FramePage& page) {
    return std::tuple(page.object_index, page.frame_offset, page.page_number);
  });
  return stored;
}

Result<StoredPages> LocateAllPages(const ContentView& view) {
  return LocatePages(view, ListAllPages(view.GetContent().page_count()));
}

Status VisitFrames(const ContentView& view, std::span<const FramePage> frame_pages,
                   const FrameVisitor& visit_frame) {
  std::vector<PageNumber> page_numbers;
  for (auto page = frame_pages.begin(); page != frame_pages.end();) {
    const FramePage& first = *page;
    page_numbers.clear();
    for (; page != frame_pages.end() && page->object_index == first.object_index &&
           page->frame_offset == first.frame_offset;
         ++page) {
      page_numbers.push_back(page->page_number);
    }
    ASSIGN_OR_RETURN(const PagePlacement placement, view.GetPlacement(first.page_number));
    if (!placement.frame || page_numbers.size() > kMaxFramePageCount) {
      return MakeError(StatusCode::kCorrupt, "page {} has no valid frame", first.page_number);
    }
    RETURN_IF_ERROR(visit_frame(*placement.frame, page_numbers));
  }
  return {};
}

std::vector<PageNumber> ListAllPages(uint32_t page_count) {
  std::vector<PageNumber> page_numbers(page_count);
  std::iota(page_numbers.begin(), page_numbers.end(), 1);
  return page_numbers;
}

}  // namespace coldpage
