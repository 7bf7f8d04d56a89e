#include "join_index/builder/tree_sample.h"

#include <algorithm>

#include "join_index/builder/leaf_batch.h"
#include "join_index/builder/value_heuristics.h"
#include "join_index/format/column_chunk.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr size_t kTargetSampleRowCount = 1024;
constexpr size_t kMinSampleLeafCount = 4;
constexpr size_t kMaxSampleLeafCount = 64;
// Reaching a column after a long value reads all of that value. Once a sample has read this much,
// such columns stay unknown in its remaining leaves.
constexpr uint64_t kMaxSampleOverflowBytes = 16 * kMiB;

// SQLite converts text to a number to compare it with an integer key. A polymorphic column often
// stores integer keys as text.
std::optional<int64_t> GetIntegerKey(const Value& value) {
  if (value.type == ValueType::kInteger) return value.integer;
  return value.type == ValueType::kText ? ParseNumber<int64_t>(value.bytes) : std::nullopt;
}

}  // namespace

std::vector<Value> TreeSample::ListValues(const SectionColumn& column) {
  std::vector<Value> values;
  for (LeafCells& leaf : leaves) AppendColumnValues(leaf, column, true, values);
  return values;
}

std::vector<Value> TreeSample::ListWholeValues(size_t position) {
  return ListValues({static_cast<int>(position), kMaxSummaryValueBytes});
}

uint64_t TreeSample::EstimateSize(std::span<const Value> values) const {
  return static_cast<uint64_t>(scale * static_cast<double>(EncodeColumnChunk(values).size()));
}

TreeSample ReadTreeSample(PageSource& pages, uint32_t usable_size, const SourceTree& tree) {
  if (tree.leaves.empty()) return {};
  LeafBatch batch(pages, usable_size, tree.schema.is_table);
  if (!batch.ReadLeaves({&tree.leaves[0].page_number, 1}).ok()) return {};
  const size_t leaf_count =
      std::min(tree.leaves.size(), std::clamp(kTargetSampleRowCount / (batch.GetCellCount() + 1),
                                              kMinSampleLeafCount, kMaxSampleLeafCount));
  std::vector<PageNumber> page_numbers;
  for (size_t index = 1; index < leaf_count; ++index) {
    page_numbers.push_back(
        tree.leaves[index * (tree.leaves.size() - 1) / (leaf_count - 1)].page_number);
  }
  if (!batch.ReadLeaves(page_numbers).ok()) return {};
  batch.SkipChainsWithoutColumns(kMaxProfiledColumnCount);
  if (!batch.ReadOverflow(kMaxProfiledColumnCount, kMaxSampleOverflowBytes).ok()) return {};
  TreeSample sample{.scale =
                        static_cast<double>(tree.leaves.size()) / static_cast<double>(leaf_count)};
  while (sample.leaves.size() < leaf_count) {
    Result<LeafCells> leaf = batch.TakeNextLeaf();
    if (!leaf.ok()) return {};
    sample.leaves.push_back(*std::move(leaf));
  }
  return sample;
}

ColumnProfile ProfileColumn(std::span<const Value> values) {
  ColumnProfile profile{.row_count = values.size()};
  std::vector<Value> distinct_values;
  for (const Value& value : values) {
    if (distinct_values.size() <= kMaxStateCount &&
        std::ranges::find(distinct_values, value) == distinct_values.end()) {
      distinct_values.push_back(value);
    }
    if (const std::optional<int64_t> integer = GetIntegerKey(value)) {
      ++profile.integer_count;
      profile.min_integer = std::min(profile.min_integer, *integer);
      profile.max_integer = std::max(profile.max_integer, *integer);
    }
    if (!value.bytes.empty()) {
      ++profile.string_count;
      profile.min_string_bytes = std::min(profile.min_string_bytes, value.bytes.size());
      profile.max_string_bytes = std::max(profile.max_string_bytes, value.bytes.size());
    } else if (value.is_missing || value.type == ValueType::kNull ||
               (value.HasBytes() && value.IsExact())) {
      ++profile.null_count;
    }
    if (ResemblesTimestamp(value)) ++profile.timestamp_count;
  }
  profile.distinct_count = distinct_values.size();
  return profile;
}

}  // namespace coldpage
