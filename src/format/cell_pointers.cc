#include "format/cell_pointers.h"

#include "btree/page.h"
#include "btree/sqlite_coding.h"

namespace coldpage {
namespace {

constexpr char kIndexLeafType = static_cast<char>(PageType::kIndexLeaf);
constexpr char kTableLeafType = static_cast<char>(PageType::kTableLeaf);

// Returns the end of the cell pointer array, or zero if the page has no valid one.
size_t FindPointersEnd(std::span<const char> page) {
  if (page.size() < kLeafHeaderSize || (page[0] != kIndexLeafType && page[0] != kTableLeafType)) {
    return 0;
  }
  const size_t end = kLeafHeaderSize + kCellPointerSize * LoadBigEndian16(&page[kCellCountOffset]);
  return end <= page.size() ? end : 0;
}

// Reads no byte of the pointer array, so that encoding and decoding agree. The result is wrong for
// a cell with overflow pages, which costs only compression.
uint32_t PredictCellEnd(std::span<const char> page, size_t pointers_end, uint32_t cell_offset) {
  if (cell_offset < pointers_end || cell_offset >= page.size()) return 0;
  const char* position = &page[cell_offset];
  const char* const end = page.data() + page.size();
  uint64_t payload_size = 0;
  uint64_t rowid = 0;
  ReadSqliteVarint(position, end, payload_size);
  if (page[0] == kTableLeafType) ReadSqliteVarint(position, end, rowid);
  return static_cast<uint32_t>(position - page.data() + payload_size);
}

}  // namespace

bool EncodeCellPointers(std::span<char> page) {
  const size_t end = FindPointersEnd(page);
  for (size_t next = kLeafHeaderSize + kCellPointerSize; next < end; next += kCellPointerSize) {
    char* const pointer = &page[next - kCellPointerSize];
    StoreBigEndian16(pointer, LoadBigEndian16(pointer) -
                                  PredictCellEnd(page, end, LoadBigEndian16(&page[next])));
  }
  return end > kLeafHeaderSize + kCellPointerSize;
}

void DecodeCellPointers(std::span<char> page) {
  const size_t end = FindPointersEnd(page);
  if (end <= kLeafHeaderSize) return;
  uint16_t cell_offset = LoadBigEndian16(&page[end - kCellPointerSize]);
  for (size_t next = end - kCellPointerSize; next > kLeafHeaderSize; next -= kCellPointerSize) {
    char* const pointer = &page[next - kCellPointerSize];
    cell_offset = LoadBigEndian16(pointer) + PredictCellEnd(page, end, cell_offset);
    StoreBigEndian16(pointer, cell_offset);
  }
}

}  // namespace coldpage
