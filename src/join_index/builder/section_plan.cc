#include "join_index/builder/section_plan.h"

#include <algorithm>

#include "join_index/builder/tree_sample.h"
#include "join_index/format/section.h"

namespace coldpage {
namespace {

// For a join value whose key was not found. A UUID in UTF-16 has 72 bytes.
constexpr size_t kMaxJoinValueBytes = 80;
// A further key column is essential if the columns before it leave this many rows to choose from.
constexpr size_t kMinSelectiveGroupSize = 16;
constexpr size_t kSectionOverheadBytes = 24;
// Each section parses every record again.
constexpr size_t kMaxSectionsPerTree = 2 * kMaxProfiledColumnCount;

// What is known about one stored column of one tree.
struct ColumnEvidence {
  const ColumnSchema& schema;
  InferredKey key;
  ColumnProfile profile;
  bool is_sort_key = false;   // The column orders this tree.
  bool is_selective = false;  // See kMinSelectiveGroupSize.
};

bool IsJoinColumn(const ColumnEvidence& column) {
  // Applications index the keys that they follow. A unique column is rather a token to look up.
  const bool is_followed = column.schema.is_indexed && !column.schema.is_alternate_key;
  return column.key.role == JoinRole::kJoin || column.schema.is_primary_key ||
         (column.key.role != JoinRole::kNone && is_followed);
}

// A join value needs the prefix that finds its row among the parent's keys.
uint32_t ChoosePrefixBytes(const ColumnEvidence& column) {
  if (column.key.role == JoinRole::kNone && !column.schema.is_primary_key &&
      !column.schema.is_observed_key) {
    return column.is_sort_key ? 0 : kMaxFilterValueBytes;
  }
  // A chunk stores each distinct string once, so a few whole values cost almost nothing.
  const bool needs_whole_value = column.key.prefix_bytes == 0 || column.profile.HasFewValues();
  return std::max(column.key.prefix_bytes, needs_whole_value ? kMaxJoinValueBytes : 0);
}

std::optional<SectionPriority> ChoosePriority(const TreeSchema& tree,
                                              const ColumnEvidence& column) {
  const ColumnProfile& profile = column.profile;
  if (column.schema.is_rowid_alias) return std::nullopt;
  if (column.schema.is_observed_key) return SectionPriority::kKey;
  if (tree.is_shadow_table) return std::nullopt;
  // A write finds its old index entries by their rowid, which a WITHOUT ROWID table lacks.
  const bool locates_index_entry =
      !tree.is_table && !column.is_sort_key && column.schema.is_indexed;
  if (IsJoinColumn(column) || column.is_selective || locates_index_entry)
    return SectionPriority::kJoin;
  const bool is_short = profile.max_string_bytes <= kMaxFilterValueBytes;
  if (is_short && (profile.HasFewValues() || 2 * profile.null_count >= profile.row_count ||
                   column.schema.is_observed_filter)) {
    return SectionPriority::kFilter;
  }
  if (column.is_sort_key || column.key.role != JoinRole::kNone) return SectionPriority::kInferred;
  if (is_short && profile.HasTimestamps()) return SectionPriority::kSort;
  if (column.schema.is_indexed && profile.string_count == 0) return SectionPriority::kInferred;
  return std::nullopt;
}

// Marks the rows that start a new value of the key columns seen so far. Returns true if the rows
// were mostly in large groups before `values` divided them.
bool DivideGroups(std::span<const Value> values, std::vector<bool>& group_starts) {
  group_starts.resize(values.size());
  size_t large_group_row_count = 0;
  for (size_t row = 1, group_start = 0; row <= values.size(); ++row) {
    if (row == values.size() || group_starts[row]) {
      if (row - group_start >= kMinSelectiveGroupSize) large_group_row_count += row - group_start;
      group_start = row;
    } else if (values[row] != values[row - 1]) {
      group_starts[row] = true;
    }
  }
  return 2 * large_group_row_count >= values.size();
}

// The sample's rowids are replaced by their gaps, which hides the jumps between sampled leaves.
uint64_t EstimateRowidSize(const TreeSample& sample) {
  std::vector<Value> gaps;
  for (const LeafCells& leaf : sample.leaves) {
    for (size_t index = 1; index < leaf.cells.size(); ++index) {
      gaps.push_back(Value::CreateInteger(static_cast<int64_t>(
          static_cast<uint64_t>(leaf.cells[index].rowid) - leaf.cells[index - 1].rowid)));
    }
  }
  return std::ranges::count(gaps, 1, &Value::integer) == std::ssize(gaps)
             ? 0
             : sample.EstimateSize(gaps);
}

// Every section of a table has its rowids. The section that has nothing else is redundant if they
// are most of another one, as random rowids are. It is essential if no other one is, because a
// table without sections gets no overflow section either.
void PrioritizeRowidSection(std::vector<SectionEntry>& sections) {
  uint64_t min_essential_bytes = UINT64_MAX;
  for (const SectionEntry& section : std::span(sections).subspan(1)) {
    if (IsEssential(section.priority))
      min_essential_bytes = std::min(min_essential_bytes, section.size);
  }
  if (min_essential_bytes == UINT64_MAX) return;
  sections[0].priority = SectionPriority::kFilter;
  if (sections[0].size - kSectionOverheadBytes > min_essential_bytes / 3)
    sections.erase(sections.begin());
}

}  // namespace

std::vector<SectionEntry> PlanSections(PageSource& pages, uint32_t usable_size,
                                       const SourceTree& tree, const InferredKeys& keys) {
  const TreeSchema& schema = tree.schema;
  TreeSample sample = ReadTreeSample(pages, usable_size, tree);
  if (sample.leaves.empty()) return {};
  const uint64_t base_size = kSectionOverheadBytes +
                             (schema.is_table ? EstimateRowidSize(sample) : 3 * tree.leaves.size());
  // The first section has the rowids of a table, or the leading key and row locator of an index.
  std::vector<SectionEntry> sections = {{.priority = SectionPriority::kKey, .size = base_size}};
  std::vector<bool> group_starts;
  for (size_t position = 0; position < schema.columns.size(); ++position) {
    ColumnEvidence column{.schema = schema.columns[position],
                          .is_sort_key = position < schema.key_column_count};
    if (const auto key = keys.find(column.schema.id); key != keys.end()) column.key = key->second;
    const bool is_in_first_section = !schema.is_table &&
                                     (position == 0 || column.schema.is_locator) &&
                                     sections[0].columns.size() < kMaxSectionColumnCount;
    const bool is_candidate =
        position < kMaxProfiledColumnCount || IsJoinColumn(column) || column.schema.is_observed_key;
    if (!is_in_first_section && (!is_candidate || sections.size() >= kMaxSectionsPerTree)) continue;
    const std::vector<Value> values = sample.ListWholeValues(position);
    column.profile = ProfileColumn(values);
    column.is_selective = column.is_sort_key && DivideGroups(values, group_starts);
    if (!is_in_first_section) {
      const std::optional<SectionPriority> priority = ChoosePriority(schema, column);
      // A resident tree has sections only so that later commits can refer to its cells.
      if (!priority || (schema.is_resident && !IsEssential(*priority))) continue;
      sections.push_back({.priority = *priority, .size = base_size});
    }
    SectionEntry& section = is_in_first_section ? sections.front() : sections.back();
    const bool is_unique_key = position == 0 && schema.has_unique_leading_key;
    section.columns.push_back({static_cast<int>(position),
                               is_unique_key ? 0 : ChoosePrefixBytes(column), column.is_sort_key,
                               column.key.json_member_mask});
    section.size += sample.EstimateSize(sample.ListValues(section.columns.back()));
  }
  if (schema.is_table) PrioritizeRowidSection(sections);
  return sections;
}

}  // namespace coldpage
