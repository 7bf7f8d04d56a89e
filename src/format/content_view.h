#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "format/content.pb.h"
#include "format/frame.h"

namespace coldpage {

// A boot, overlay or large-commit segment: a page map and embedded pages, decoded on demand.
// Thread-safe.
class Segment;

// Checks `bytes` against `reference` and parses the segment's directory.
Result<std::shared_ptr<const Segment>> DecodeSegment(const SegmentRef& reference, Bytes bytes);
// Returns the segments that `content` needs, oldest first.
std::vector<SegmentRef> ListSegments(const Content& content);

// Resolves the page numbers of one version, with no I/O. Thread-safe.
//
// Interior pages, the schema, the statistics and tiny trees are embedded in segments and need no
// frame. Every other page needs at most one frame, to which the log's diffs are applied.
class ContentView {
 public:
  // `segments` corresponds to ListSegments(content). `previous` is optional: the new view reuses
  // what it decoded for the log records that both have, so a commit costs time in its own size.
  static Result<std::shared_ptr<const ContentView>> Create(
      Content content, std::vector<std::shared_ptr<const Segment>> segments,
      const ContentView* previous);
  virtual ~ContentView() = default;

  virtual const Content& GetContent() const = 0;
  // Returns the frame that ReadPage needs, or nullopt if it needs none.
  virtual Result<std::optional<FrameLocation>> FindFrame(PageNumber page_number) const = 0;
  // `frame` is the frame that FindFrame named, or null if it named none.
  virtual Result<Bytes> ReadPage(PageNumber page_number, const Frame* frame) const = 0;

  // The encoded join index directory of the boot segment. Empty if it has none.
  virtual Bytes GetJoinIndexDirectory() const = 0;
  // The join index patches of the overlay and of each later commit, oldest first.
  virtual std::vector<Bytes> GetJoinIndexPatches() const = 0;
  // Approximate heap bytes of this view and its segments, stored and decoded.
  virtual size_t GetMemoryBytes() const = 0;
};

}  // namespace coldpage
