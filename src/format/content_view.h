#pragma once

#include <memory>
#include <optional>
#include <unordered_set>
#include <vector>

#include "format/content.pb.h"
#include "format/frame.h"

namespace coldpage {

// A boot, overlay or large-commit segment: a page map and embedded pages, decoded on demand.
// Thread-safe.
class Segment;
class BootParts;

// Checks `bytes` against `reference` and parses the segment's directory.
Result<std::shared_ptr<const Segment>> DecodeSegment(const SegmentRef& reference, Bytes bytes);
bool IsSameSegment(const SegmentRef& left, const SegmentRef& right);
// Returns the segments that `content` needs, oldest first.
std::vector<SegmentRef> ListSegments(const Content& content);
// Returns the stored size of the objects of `content`.
uint64_t GetObjectBytes(const Content& content);
// Returns the stored size of the boot segment, with its parts.
uint64_t GetBootBytes(const Content& content);

// What the records of a log cost to upload and to keep in memory.
struct LogSize {
  uint64_t byte_count = 0;
  size_t segment_count = 0;

  void AddRecord(const CommitRecord& record);
};

// Where the segments of a version keep a page. The log may have changed the page since.
struct PagePlacement {
  std::optional<FrameLocation> frame;
  std::string_view encoded_page;  // An embedded page. Valid as long as the view.
  bool is_in_log = false;         // Inline log records changed the page.
  uint32_t stored_bytes = 0;      // About the page's share of `frame`.

  // Whether the page reads as zeros because nothing stores it.
  bool IsHole() const { return !frame && encoded_page.empty() && !is_in_log; }
};

// What a sequence of commits has changed, without the images of the pages.
struct ChangeSummary {
  std::vector<PageNumber> page_numbers;  // In ascending order.
  // The earlier pages above this count were truncated, or have another page size.
  uint32_t inherited_page_count = 0;
  std::vector<Bytes> join_index_patches;  // Oldest first.
};

// Resolves the page numbers of one version, with no I/O. Thread-safe.
//
// Interior pages, the schema, the statistics and tiny trees are embedded in segments and need no
// frame. Every other page needs at most one frame, to which the log's diffs are applied.
//
// A lookup fails with IsMissingPartError if it needs a part of the boot segment that is not
// installed.
class ContentView {
 public:
  // `segments` corresponds to ListSegments(content). `previous` is optional: the new view reuses
  // what it decoded for the log records that both have, so a commit costs time in its own size.
  static Result<std::shared_ptr<const ContentView>> Create(
      Content content, std::vector<std::shared_ptr<const Segment>> segments,
      const ContentView* previous);
  virtual ~ContentView() = default;

  // Returns this version after `commit`, a result of EncodeCommit, without copying the log.
  // `segments` corresponds to ListSegments(commit). The view takes the images of inline pages from
  // `changed_pages`, if any, so that the next commit does not have to apply their diffs.
  virtual Result<std::shared_ptr<const ContentView>> Extend(
      Content commit, const std::vector<std::shared_ptr<const Segment>>& segments,
      PageSource* changed_pages) const = 0;

  virtual const Content& GetContent() const = 0;
  virtual LogSize GetLogSize() const = 0;
  // Returns the number of distinct pages in inline records. The view can keep an image of each.
  virtual size_t GetLoggedPageCount() const = 0;
  // Returns the frame that ReadPage needs, or nullopt if it needs none. A page that the log
  // changed needs none once it has been read.
  virtual Result<std::optional<FrameLocation>> FindFrame(PageNumber page_number) const = 0;
  // `frame` is the frame that FindFrame named, or null if it named none.
  virtual Result<Bytes> ReadPage(PageNumber page_number, const Frame* frame) const = 0;
  // Returns the pages' share of the stored bytes of their frames, resident or not. An embedded page
  // counts as zero. The result is extrapolated from at most `max_lookup_count` pages.
  uint64_t EstimateStoredBytes(std::span<const PageNumber> page_numbers,
                               size_t max_lookup_count = 32) const;

  // Null unless the boot segment has format 4.
  virtual const BootParts* GetBootParts() const = 0;
  // The encoded join index directory of the boot segment, without its parts. Empty if it has none.
  virtual Bytes GetJoinIndexDirectory() const = 0;
  // The join index patches of the overlay and of each later commit, oldest first.
  virtual std::vector<Bytes> GetJoinIndexPatches() const = 0;
  // Approximate heap bytes of this view and its segments, stored and decoded. Views share parts:
  // with `counted_parts`, this omits those in the set, and inserts the others.
  virtual size_t GetMemoryBytes(std::unordered_set<const void*>* counted_parts = nullptr) const = 0;

  // The rest serves src/pack. Its results depend on the content only, not on earlier reads.
  virtual Result<PagePlacement> GetPlacement(PageNumber page_number) const = 0;
  // Returns whether a view that has read nothing yet may need a frame for the page.
  virtual Result<bool> DependsOnFrame(PageNumber page_number) const = 0;
  // Returns the pages that the overlay or the log holds, in ascending order.
  virtual Result<std::vector<PageNumber>> ListPagesChangedSinceBoot() const = 0;
  // Summarizes the last `record_count` records of the log, which follow a version with pages of
  // `page_size` bytes. `page_numbers` can include pages that a later record truncated.
  virtual Result<ChangeSummary> SummarizeLog(int record_count, uint32_t page_size) const = 0;
  // Pages of the boot segment above this count were truncated, or have another page size.
  virtual uint32_t GetValidBootPageCount() const = 0;
  // Returns the image that the boot segment embeds, outdated or not, or else an empty range.
  virtual Result<Bytes> ReadBootPage(PageNumber page_number) const = 0;
};

}  // namespace coldpage
