#include "btree/page.h"

#include "btree/database_header.h"
#include "btree/sqlite_coding.h"

namespace coldpage {

std::optional<BtreePage> BtreePage::Parse(std::string_view image, PageNumber page_number,
                                          uint32_t usable_size) {
  if (usable_size < 480 || usable_size > image.size()) return std::nullopt;
  const uint32_t header_offset = page_number == 1 ? kDatabaseHeaderSize : 0;
  const auto type = static_cast<uint8_t>(image[header_offset]);
  if (type != 2 && type != 5 && type != 10 && type != 13) return std::nullopt;
  BtreePage page;
  page.image_ = image.data();
  page.usable_size_ = usable_size;
  page.type_ = static_cast<PageType>(type);
  page.pointer_array_offset_ =
      header_offset + (page.IsLeaf() ? kLeafHeaderSize : kInteriorHeaderSize);
  page.cell_count_ = LoadBigEndian16(image.data() + header_offset + kCellCountOffset);
  // Each cell takes a 2-byte pointer and at least 4 bytes.
  if (page.pointer_array_offset_ + 6 * page.cell_count_ > usable_size) return std::nullopt;
  return page;
}

const char* BtreePage::FindCellStart(size_t cell_index) const {
  if (cell_index >= cell_count_) return nullptr;
  const uint32_t offset = LoadBigEndian16(image_ + pointer_array_offset_ + 2 * cell_index);
  if (offset < pointer_array_offset_ + 2 * cell_count_ || offset + 4 > usable_size_) return nullptr;
  return image_ + offset;
}

size_t BtreePage::ComputeLocalSize(uint32_t payload_size) const {
  const uint32_t max_local = IsTable() ? usable_size_ - 35 : (usable_size_ - 12) * 64 / 255 - 23;
  if (payload_size <= max_local) return payload_size;
  const uint32_t min_local = (usable_size_ - 12) * 32 / 255 - 23;
  const uint32_t local_size = min_local + (payload_size - min_local) % (usable_size_ - 4);
  return local_size <= max_local ? local_size : min_local;
}

std::optional<Cell> BtreePage::GetCell(size_t cell_index) const {
  const char* const start = FindCellStart(cell_index);
  if (start == nullptr) return std::nullopt;
  const char* const end = image_ + usable_size_;
  const char* position = start;
  Cell cell;
  uint64_t value = 0;
  if (!IsLeaf()) {
    cell.left_child = LoadBigEndian32(position);
    position += 4;
  }
  if (type_ != PageType::kTableInterior) {
    if (!ReadSqliteVarint(position, end, value) || value > INT32_MAX) return std::nullopt;
    cell.payload_size = value;
  }
  if (IsTable()) {
    if (!ReadSqliteVarint(position, end, value)) return std::nullopt;
    cell.rowid = static_cast<int64_t>(value);
  }
  const size_t local_size = ComputeLocalSize(cell.payload_size);
  const size_t pointer_size = local_size < cell.payload_size ? 4 : 0;
  if (local_size + pointer_size > static_cast<size_t>(end - position)) return std::nullopt;
  cell.local_payload = {position, local_size};
  if (pointer_size != 0) {
    cell.first_overflow_page = LoadBigEndian32(position + local_size);
    cell.overflow_page_count = (cell.payload_size - local_size - 1) / (usable_size_ - 4) + 1;
  }
  cell.bytes = {start, position + local_size + pointer_size};
  return cell;
}

PageNumber BtreePage::GetChild(size_t child_index) const {
  if (IsLeaf()) return 0;
  if (child_index == cell_count_) return LoadBigEndian32(image_ + pointer_array_offset_ - 4);
  const char* const start = FindCellStart(child_index);
  return start == nullptr ? 0 : LoadBigEndian32(start);
}

size_t BtreePage::FindRowidLowerBound(int64_t rowid) const {
  size_t low = 0;
  for (size_t high = cell_count_; low < high;) {
    const size_t middle = (low + high) / 2;
    const std::optional<Cell> cell = GetCell(middle);
    if (cell && cell->rowid < rowid) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

}  // namespace coldpage
