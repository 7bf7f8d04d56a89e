#pragma once

// A bounds-checked view of one B-tree page. Nothing here allocates or trusts the page's bytes.

#include <optional>
#include <string_view>

#include "btree/page_source.h"

namespace coldpage {

// The values are the first byte of the page header. WITHOUT ROWID tables use index pages.
enum class PageType : uint8_t {
  kIndexInterior = 2,
  kTableInterior = 5,
  kIndexLeaf = 10,
  kTableLeaf = 13,
};

inline constexpr size_t kLeafHeaderSize = 8;
inline constexpr size_t kInteriorHeaderSize = 12;
inline constexpr size_t kCellCountOffset = 3;  // In the page header.
inline constexpr size_t kCellPointerSize = 2;

struct Cell {
  PageNumber left_child = 0;  // Interior pages only.
  int64_t rowid = 0;          // Table pages only.
  uint32_t payload_size = 0;  // With the part that is on overflow pages.
  std::string_view local_payload;
  PageNumber first_overflow_page = 0;
  uint32_t overflow_page_count = 0;  // Follows from `payload_size`: bound it before allocating.
  std::string_view bytes;            // The whole cell.
};

// Valid as long as the image that it was parsed from.
class BtreePage {
 public:
  // Returns nullopt if `image` has no valid B-tree page header and cell pointer array.
  static std::optional<BtreePage> Parse(std::string_view image, PageNumber page_number,
                                        uint32_t usable_size);

  PageType GetType() const { return type_; }
  bool IsLeaf() const { return type_ == PageType::kIndexLeaf || type_ == PageType::kTableLeaf; }
  bool IsTable() const {
    return type_ == PageType::kTableInterior || type_ == PageType::kTableLeaf;
  }
  size_t GetCellCount() const { return cell_count_; }

  // Returns nullopt if the cell is malformed or `cell_index` is not below the cell count.
  std::optional<Cell> GetCell(size_t cell_index) const;
  // Returns the left child of a cell, or the rightmost child if `child_index` is the cell count.
  // Returns zero on a leaf or for a malformed cell.
  PageNumber GetChild(size_t child_index) const;
  // Table pages: returns the index of the first cell whose rowid is at least `rowid`, or the cell
  // count. On an interior page this is the index of the child that covers `rowid`.
  size_t FindRowidLowerBound(int64_t rowid) const;

 private:
  // Returns the start of the cell, or null. At least 4 bytes follow it.
  const char* FindCellStart(size_t cell_index) const;
  size_t ComputeLocalSize(uint32_t payload_size) const;

  const char* image_ = nullptr;
  uint32_t usable_size_ = 0;
  uint32_t pointer_array_offset_ = 0;
  uint32_t cell_count_ = 0;
  PageType type_ = PageType::kTableLeaf;
};

}  // namespace coldpage
