#pragma once

// A sample of a tree's rows, and statistics of one column in it.

#include <span>
#include <vector>

#include "join_index/builder/source_tree.h"

namespace coldpage {

// Later columns are sampled only if the schema or a query plan shows that they are keys.
inline constexpr size_t kMaxProfiledColumnCount = 128;
// A column with at most this many distinct values is a flag or a state.
inline constexpr size_t kMaxStateCount = 16;
// Longer strings are prose, which a filter cannot test on a prefix.
inline constexpr size_t kMaxFilterValueBytes = 48;

struct TreeSample {
  std::vector<LeafCells> leaves;
  double scale = 0;  // The tree's leaves for each sampled leaf.

  // Returns the values in key order, cut as a section stores them.
  std::vector<Value> ListValues(const SectionColumn& column);
  std::vector<Value> ListWholeValues(size_t position);
  // Returns the encoded size, in the whole tree, of the column whose sampled values are `values`.
  uint64_t EstimateSize(std::span<const Value> values) const;
};

// Reads evenly spaced leaves, the first and the last among them. Empty for a malformed tree.
TreeSample ReadTreeSample(PageSource& pages, uint32_t usable_size, const SourceTree& tree);

struct ColumnProfile {
  size_t row_count = 0;
  size_t null_count = 0;
  size_t integer_count = 0;
  int64_t min_integer = INT64_MAX;
  int64_t max_integer = INT64_MIN;
  size_t string_count = 0;  // Text and blobs.
  size_t min_string_bytes = SIZE_MAX;
  size_t max_string_bytes = 0;
  size_t timestamp_count = 0;
  size_t distinct_count = 0;  // Counted up to kMaxStateCount + 1.

  bool HasFixedSize() const { return min_string_bytes == max_string_bytes; }
  bool HasFewValues() const { return distinct_count <= kMaxStateCount; }
  bool HasTimestamps() const { return 2 * timestamp_count > row_count - null_count; }
};

// Empty strings count as NULL, because some applications store them for a missing reference.
ColumnProfile ProfileColumn(std::span<const Value> values);

}  // namespace coldpage
