#pragma once

#include <algorithm>
#include <string_view>

#include "btree/sqlite_coding.h"

namespace coldpage {

// A bounds-checked view of a blob in the %_node table of an R-tree. The blob has a depth and a cell
// count of 2 bytes each. A cell has an id of 8 bytes and coordinates of 4 bytes.
class RtreeNode {
 public:
  static constexpr int64_t kRootId = 1;

  RtreeNode(std::string_view blob, size_t coordinate_count)
      : blob_(blob.size() < kHeaderBytes ? std::string_view("\0\0\0\0", kHeaderBytes) : blob),
        cell_bytes_(sizeof(int64_t) + coordinate_count * sizeof(uint32_t)) {}

  // Returns the number of levels below this node, which must be the root.
  int GetDepth() const {
    return std::min(static_cast<int>(LoadBigEndian16(blob_.data())), kMaxDepth);
  }
  size_t GetCapacity() const { return (blob_.size() - kHeaderBytes) / cell_bytes_; }
  size_t GetCellCount() const {
    return std::min<size_t>(LoadBigEndian16(blob_.data() + 2), GetCapacity());
  }
  // Returns the rowid in a leaf, and the child's node number in any other node.
  int64_t GetId(size_t cell_index) const {
    return static_cast<int64_t>(uint64_t{LoadWord(cell_index, 0)} << 32 | LoadWord(cell_index, 1));
  }
  uint32_t GetCoordinateBits(size_t cell_index, size_t coordinate_index) const {
    return LoadWord(cell_index, 2 + coordinate_index);
  }

 private:
  static constexpr size_t kHeaderBytes = 4;
  static constexpr int kMaxDepth = 40;  // As in SQLite.

  uint32_t LoadWord(size_t cell_index, size_t word_index) const {
    return LoadBigEndian32(blob_.data() + kHeaderBytes + cell_index * cell_bytes_ +
                           word_index * sizeof(uint32_t));
  }

  std::string_view blob_;
  size_t cell_bytes_;
};

}  // namespace coldpage
