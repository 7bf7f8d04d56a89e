#pragma once

// A segment is one layer of a version: where its pages are, the pages that it embeds, and its join
// index data. Positions below the embedded page count are embedded pages. Each entry of the frame
// table has the same number of positions after those, and a frame with more pages takes several
// entries.

#include <functional>
#include <unordered_map>

#include "format/boot_parts.h"
#include "format/content_view.h"
#include "format/frame_table.h"
#include "format/page_map.h"
#include "util/mutex.h"

namespace coldpage {

// Collects the pages of a segment, in any order. Each page is added at most once.
class SegmentBuilder {
 public:
  // Pages of older layers above `inherited_page_count` read as zeros.
  SegmentBuilder(uint32_t page_size, uint32_t inherited_page_count)
      : page_size_(page_size), inherited_page_count_(inherited_page_count) {}

  // `encoded_page` comes from page_codec.h. Only an overlay may hold a diff, and its base is the
  // same page as the boot segment embeds it.
  void AddEmbeddedPage(PageNumber page_number, std::string encoded_page);
  // Allocates for this many further frames and pages, and for the pages embedded so far.
  void ReserveFrames(size_t frame_count, size_t page_count);
  // `page_numbers` are the pages of the frame that are still current.
  void AddFrame(const FrameLocation& location, std::span<const PageNumber> page_numbers);
  // The directory for a boot segment, and a patch for any other.
  void SetJoinIndexData(Bytes data) { join_index_data_ = std::move(data); }
  const Bytes& GetJoinIndexData() const { return join_index_data_; }
  // Makes this the head of a boot segment of format 4, which can have no parts.
  void SetBootParts(std::vector<SegmentRef> references) { boot_parts_ = std::move(references); }

  bool IsEmpty() const { return embedded_pages_.empty() && frames_.empty(); }
  void VisitPages(const std::function<void(PageNumber, const PagePlacement&)>& visit) const;
  // Returns about the bytes that a page adds to a segment.
  static uint64_t EstimatePageBytes(const PagePlacement& placement);
  // Distributes the pages among `builder_count` builders, which have no join index data.
  std::vector<SegmentBuilder> Split(size_t builder_count,
                                    const std::function<size_t(PageNumber)>& get_builder_index) &&;

  // Returns kLimitExceeded if the positions or embedded bytes do not fit 32 bits.
  Result<std::string> Build() &&;

 private:
  uint8_t ChoosePositionsPerEntry() const;
  // Gives `frame_pages_` their final positions, and returns the entries of the frame table.
  std::vector<FrameLocation> AssignFramePositions(size_t positions_per_entry);

  uint32_t page_size_;
  uint32_t inherited_page_count_;
  std::vector<std::pair<PageNumber, std::string>> embedded_pages_;
  std::vector<FrameLocation> frames_;
  std::vector<PageMapEntry> frame_pages_;  // The position is the index into `frames_`.
  std::vector<uint8_t> frame_page_counts_;
  Bytes join_index_data_;
  std::optional<std::vector<SegmentRef>> boot_parts_;
};

// Returns the reference to `segment`, which is stored at `offset` in that object.
SegmentRef DescribeSegment(uint64_t object_identity, uint64_t offset, std::string_view segment);

// Thread-safe.
class Segment {
 public:
  // Parses the directories only. DecodeSegment also verifies the checksum.
  static Result<std::shared_ptr<const Segment>> Parse(Bytes bytes);

  uint32_t GetPageSize() const { return page_size_; }
  uint32_t GetInheritedPageCount() const { return inherited_page_count_; }
  const Bytes& GetJoinIndexData() const { return join_index_data_; }
  // Null unless this is a boot segment of format 4.
  const BootParts* GetBootParts() const { return boot_parts_.get(); }
  // Omits the pages of parts.
  Result<std::vector<PageNumber>> ListPages() const { return page_map_.ListPages(); }
  const PageMap& GetPageMap() const { return page_map_; }
  size_t GetMemoryBytes() const;

  // Returns a hole if neither the segment nor its parts hold the page. See IsMissingPartError.
  Result<PagePlacement> GetPlacement(PageNumber page_number) const;
  // Returns an empty range if the segment does not embed the page. `boot` is needed for a diff.
  Result<Bytes> ReadEmbeddedPage(PageNumber page_number, const Segment* boot) const;

 private:
  Bytes FindDecodedPage(PageNumber page_number) const;

  Bytes bytes_;
  uint32_t page_size_ = 0;
  uint32_t inherited_page_count_ = 0;
  uint32_t positions_per_entry_ = 0;
  PageMap page_map_;
  FrameTable frame_table_;
  std::string_view embedded_end_offsets_;  // 32 bits for each embedded page.
  std::string_view embedded_data_;
  Bytes join_index_data_;
  bool is_join_index_compressed_ = false;  // `join_index_data_` is then not part of `bytes_`.
  std::unique_ptr<const BootParts> boot_parts_;

  mutable Mutex mutex_;
  mutable std::unordered_map<PageNumber, Bytes> decoded_pages_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
