#pragma once

// A section holds some columns of the cells of one tree, as rows in key order. It is
// self-contained: a table section finds rows by rowid, and an index section by leaf page.

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "btree/page_source.h"
#include "join_index/format/column_chunk.h"

namespace coldpage {

// Rows that are encoded together. Larger chunks compress better and cost more for each lookup.
inline constexpr size_t kMaxChunkRowCount = 1024;
inline constexpr size_t kMaxSectionColumnCount = 16;
// A page of 65,536 bytes holds at most 10,921 cells.
inline constexpr uint64_t kMaxLeafCellCount = 1 << 14;

// Consecutive rows of a section. Tasks encode parts independently.
class SectionPart {
 public:
  // Index sections: records that the next `row_count` rows are the cells of `leaf_page`.
  void AddLeaf(PageNumber leaf_page, size_t row_count);
  // Adds the first `row_count` rows of `columns`, from 1 to kMaxChunkRowCount. `rowids` has that
  // many values, or none for an index section.
  void AddChunk(size_t row_count, std::span<const int64_t> rowids,
                std::span<const std::vector<Value>> columns);
  void AppendPart(const SectionPart& part);

  std::string EncodeSection() const;

 private:
  std::vector<int64_t> row_counts_;
  std::vector<int64_t> chunk_sizes_;
  std::vector<int64_t> first_rowids_;
  std::vector<int64_t> absent_rowid_counts_;
  std::vector<int64_t> leaf_pages_;
  std::vector<int64_t> leaf_row_counts_;
  std::string chunks_;
};

struct RowRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  uint64_t size() const { return end - begin; }
};

// The parsed header of a section. Immutable.
struct Section {
  // `objects` is the whole section, or some of its parts. Returns null if one is malformed.
  static std::shared_ptr<const Section> Parse(std::span<const Bytes> objects, bool is_table,
                                              bool is_partial = false);

  // Returns a section with the same header, in which a chunk is empty unless its element of
  // `part_masks` has the bit `part_index`.
  std::string EncodePart(std::span<const uint32_t> part_masks, size_t part_index) const;

  std::vector<Bytes> buffers;  // What the views point into.
  // The header before and after its stream of chunk sizes. These are equal in all parts.
  std::string_view header_prefix;
  std::string_view header_suffix;
  // A chunk that no loaded part has is empty. Its values are unknown.
  std::vector<std::string_view> chunks;
  bool is_partial = false;                // Some parts are not loaded.
  std::vector<int64_t> chunk_first_rows;  // One more than there are chunks.
  std::vector<int64_t> first_rowids;
  std::vector<int64_t> absent_rowid_counts;  // Zero if the rowids of a chunk are consecutive.
  std::vector<PageNumber> leaf_pages;
  std::vector<int64_t> leaf_first_rows;  // One more than there are leaves.
};

// Decodes the chunks of a section on demand, and keeps them. Not thread-safe.
class SectionCursor {
 public:
  // Adds the size of what it decodes to `decoded_bytes`, which is optional and outlives it.
  explicit SectionCursor(std::shared_ptr<const Section> section, size_t* decoded_bytes = nullptr);

  const Section& GetSection() const { return *section_; }

  // Table sections. The bounds are inclusive. Omits the rows at either end whose rowids are only in
  // a part that is not loaded.
  RowRange FindRowidRange(int64_t min_rowid, int64_t max_rowid);
  Value GetRowid(uint64_t row);
  // Index sections.
  std::optional<RowRange> FindLeafRows(PageNumber leaf_page);
  // `slot` is the position of the column in the section. The value is valid as long as the cursor.
  Value GetValue(uint64_t row, size_t slot);
  bool HasInteger(RowRange rows, size_t slot, int64_t integer);
  // Returns false if `row` is only in a part that is not loaded, or if the section has no columns.
  bool HasValues(uint64_t row) { return SeekRow(row) && !section_->chunks[chunk_index_].empty(); }

  // Bounds the memory of a scan. The values of those chunks become invalid.
  void ReleaseChunksBefore(size_t chunk_index);

 private:
  struct Chunk {
    std::vector<int64_t> rowids;  // Empty if they are consecutive.
    std::vector<std::string_view> encoded_columns;
    std::vector<std::unique_ptr<ColumnChunk>> columns;
  };

  std::optional<size_t> FindLeafIndex(PageNumber leaf_page);
  Chunk& LoadChunk(size_t chunk_index);
  // Returns the column of the chunk that has `row` and sets `chunk_index_`, or returns null.
  const ColumnChunk* LoadColumn(uint64_t row, size_t slot);
  // Sets `chunk_index_` to the chunk of `row`. Returns false if the section has no such row.
  bool SeekRow(uint64_t row);
  // `counts_absent_chunk` tells whether the rows of a chunk with unknown rowids count.
  uint64_t CountRowsUpTo(int64_t max_rowid, bool counts_absent_chunk);

  std::shared_ptr<const Section> section_;
  std::vector<std::unique_ptr<Chunk>> chunks_;
  size_t* decoded_bytes_;
  size_t released_chunk_count_ = 0;
  size_t chunk_index_ = 0;
  size_t compared_leaf_count_ = 0;                                // By linear searches.
  boost::unordered_flat_map<PageNumber, uint32_t> leaf_indexes_;  // Built on demand.
  size_t leaf_index_ = 0;  // The last result of FindLeafRows, since scans visit its neighbors.
};

}  // namespace coldpage
