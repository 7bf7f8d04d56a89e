#pragma once

#include <vector>

#include "snapshot/snapshot.h"

namespace coldpage {

// Selects blocks of a database's objects by their distance from a frame in storage order, each at
// most once unless it is deselected. A tree's pages are stored together with their overflow pages,
// and so are the pages of one commit or flush, so that needs no knowledge of the frame's contents.
class BlockSelector {
 public:
  explicit BlockSelector(const Content& content);

  // Returns whether `content` has the same objects as the constructor's.
  bool MatchesObjects(const Content& content) const;
  // Returns whether all bytes of `frame` were selected.
  bool IsSelected(const FrameLocation& frame) const;
  // Returns the unselected blocks nearest to `frame`, in storage order, up to `max_bytes`.
  std::vector<ObjectRange> SelectNearestBlocks(const FrameLocation& frame, uint64_t max_bytes);
  // Lets the next selection return the `max_bytes` nearest to `frame` again.
  void DeselectNearestBlocks(const FrameLocation& frame, uint64_t max_bytes);

 private:
  // Returns the index of the block with the byte at `offset`, or the block count if none has it.
  size_t FindBlockIndex(uint64_t object_identity, uint64_t offset) const;
  ObjectRange GetBlock(size_t block_index) const;

  std::vector<ObjectRange> objects_;         // The frames of each.
  std::vector<size_t> first_block_indexes_;  // Of each object, and then the block count.
  std::vector<bool> is_selected_;
};

}  // namespace coldpage
