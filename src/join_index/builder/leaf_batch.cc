#include "join_index/builder/leaf_batch.h"

#include <algorithm>

#include "btree/record.h"
#include "join_index/format/column_chunk.h"

namespace coldpage {
namespace {

// Returns the offsets in the payload between which a summary can hold the next column's bytes.
std::pair<uint64_t, uint64_t> GetSummaryRange(RecordReader reader, const Cell& cell) {
  const uint64_t begin = std::min<uint64_t>(reader.GetNextOffset(), cell.payload_size);
  reader.SkipNext();
  return {begin, std::min<uint64_t>(
                     {reader.GetNextOffset(), begin + kMaxSummaryValueBytes, cell.payload_size})};
}

// Reads byte ranges of pages in one batch, and concatenates them.
class PageSliceReader {
 public:
  void AddSlice(PageNumber page_number, size_t offset, size_t size) {
    if (page_numbers_.empty() || page_numbers_.back() != page_number) {
      page_numbers_.push_back(page_number);
    }
    slices_.push_back({page_number, static_cast<uint32_t>(offset), static_cast<uint32_t>(size)});
  }

  Result<std::string> ReadSlices(PageSource& pages) const {
    std::string bytes;
    auto slice = slices_.begin();
    RETURN_IF_ERROR(pages.ReadPages(page_numbers_, [&](PageNumber page_number, const Bytes& image) {
      for (; slice != slices_.end() && slice->page_number == page_number; ++slice) {
        if (image.size() < slice->offset + slice->size) {
          return MakeError(StatusCode::kCorrupt, "page {} has {} bytes", page_number, image.size());
        }
        bytes += image.view().substr(slice->offset, slice->size);
      }
      return Status();
    }));
    return bytes;
  }

 private:
  struct Slice {
    PageNumber page_number;
    uint32_t offset;
    uint32_t size;
  };

  std::vector<PageNumber> page_numbers_;
  std::vector<Slice> slices_;
};

}  // namespace

Result<std::vector<Cell>> LeafBatch::ParseCells(size_t leaf_index) const {
  const PageNumber page_number = page_numbers_[leaf_index];
  const std::optional<BtreePage> page =
      BtreePage::Parse(leaves_[leaf_index].image.view(), page_number, usable_size_);
  if (!page || !page->IsLeaf() || page->IsTable() != is_table_) {
    return MakeError(StatusCode::kCorrupt, "page {} is not a leaf of its B-tree", page_number);
  }
  std::vector<Cell> cells;
  cells.reserve(page->GetCellCount());
  size_t cell_bytes = 0;  // Exceeds the page if cells overlap.
  for (size_t index = 0; index < page->GetCellCount(); ++index) {
    const std::optional<Cell> cell = page->GetCell(index);
    if (!cell || (cell_bytes += cell->bytes.size()) > usable_size_)
      return MakeError(StatusCode::kCorrupt, "cell {} of page {} is malformed", index, page_number);
    cells.push_back(*cell);
  }
  return cells;
}

Status LeafBatch::ReadLeaves(std::span<const PageNumber> page_numbers) {
  return pages_.ReadPages(page_numbers, [&](PageNumber page_number, const Bytes& image) -> Status {
    const size_t leaf_index = leaves_.size();
    page_numbers_.push_back(page_number);
    leaves_.push_back({.image = image});
    ASSIGN_OR_RETURN(const std::vector<Cell> cells, ParseCells(leaf_index));
    cell_count_ += cells.size();
    for (size_t index = 0; index < cells.size(); ++index) {
      if (cells[index].overflow_page_count != 0)
        overflow_cells_.push_back({leaf_index, index, cells[index]});
    }
    return {};
  });
}

void LeafBatch::SkipChainsWithoutColumns(int max_position) {
  std::erase_if(overflow_cells_, [&](const OverflowCell& overflow) {
    return !HasOverflowColumns(overflow.cell, max_position);
  });
}

Status LeafBatch::ReadOverflow(int max_position, uint64_t max_chain_bytes) {
  std::vector<Cell> cells;
  uint64_t chain_bytes = 0;
  size_t previous_leaf_index = 0;
  for (const auto& [leaf_index, cell_index, cell] : overflow_cells_) {
    if (chain_bytes > max_chain_bytes && leaf_index != previous_leaf_index) break;
    previous_leaf_index = leaf_index;
    chain_bytes += cell.payload_size;
    cells.push_back(cell);
  }
  overflow_cells_.resize(cells.size());
  ASSIGN_OR_RETURN(auto chains, ListOverflowChains(pages_, cells));
  for (size_t index = 0; index < chains.size(); ++index) {
    const OverflowCell& overflow = overflow_cells_[index];
    leaves_[overflow.leaf_index].overflow_chains[overflow.cell_index] = std::move(chains[index]);
  }
  SkipChainsWithoutColumns(max_position);
  return ReadOverflowColumns(max_position);
}

Status LeafBatch::ReadOverflowColumns(int max_position) {
  const size_t bytes_per_page = usable_size_ - sizeof(PageNumber);
  PageSliceReader slices;
  for (const auto& [leaf_index, cell_index, cell] : overflow_cells_) {
    const std::vector<PageNumber>& chain = leaves_[leaf_index].overflow_chains[cell_index];
    const uint64_t local_size = cell.local_payload.size();
    RecordReader reader(cell.local_payload);
    for (int position = 0; position <= max_position && reader.HasNext(); ++position) {
      const auto [begin, end] = GetSummaryRange(reader, cell);
      reader.SkipNext();
      for (uint64_t offset = std::max(begin, local_size); offset < end;) {
        const size_t page_offset = (offset - local_size) % bytes_per_page;
        const size_t size = std::min(end - offset, bytes_per_page - page_offset);
        slices.AddSlice(chain[(offset - local_size) / bytes_per_page],
                        sizeof(PageNumber) + page_offset, size);
        offset += size;
      }
    }
  }
  ASSIGN_OR_RETURN(const std::string overflow_bytes, slices.ReadSlices(pages_));
  size_t overflow_offset = 0;
  for (const auto& [leaf_index, cell_index, cell] : overflow_cells_) {
    LeafCells& leaf = leaves_[leaf_index];
    std::vector<Value>& values = leaf.overflow_values[cell_index];
    RecordReader reader(cell.local_payload);
    while (reader.HasNext() && std::ssize(values) <= max_position) {
      const auto [begin, end] = GetSummaryRange(reader, cell);
      std::string body(
          cell.local_payload.substr(std::min(begin, cell.local_payload.size()), end - begin));
      const size_t overflow_size = end - begin - body.size();
      body.append(overflow_bytes, overflow_offset, overflow_size);
      overflow_offset += overflow_size;
      Value& value = values.emplace_back(reader.DecodeNext(body));
      if (value.HasBytes())
        value.bytes = leaf.strings.emplace_back(std::string(value.bytes)).view();
    }
  }
  return {};
}

Result<LeafCells> LeafBatch::TakeNextLeaf() {
  ASSIGN_OR_RETURN(leaves_[taken_count_].cells, ParseCells(taken_count_));
  return std::move(leaves_[taken_count_++]);
}

}  // namespace coldpage
