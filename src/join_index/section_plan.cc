#include "join_index/section_plan.h"

#include <algorithm>

#include "join_index/key_prefix.h"
#include "join_index/section.h"

namespace coldpage {
namespace {

constexpr size_t kMaxSampleLeafCount = 64;
constexpr size_t kTargetSampleRowCount = 1024;
constexpr size_t kMinSampleLeafCount = 4;
constexpr size_t kMaxProfiledColumnCount = 128;  // Further columns need a join role.
constexpr size_t kMaxStateCount = 16;            // Distinct values of a flag or state.
constexpr size_t kMaxStateBytes = 48;
constexpr size_t kMaxJoinValueBytes = 80;
constexpr size_t kMinIdentifierBytes = 12;
constexpr size_t kKeySizeToleranceBytes = 2;  // A sample can miss the extreme sizes.
// A further key column is essential if the columns before it leave this many rows to choose from.
constexpr size_t kMinSelectiveGroupSize = 16;
constexpr size_t kSectionOverheadBytes = 24;
// Each section parses every record again, and each column is compared with every key domain.
constexpr size_t kMaxSectionsPerTree = 2 * kMaxProfiledColumnCount;
constexpr size_t kMaxKeyDomainCount = 1024;

struct TreeSample {
  std::vector<LeafCells> leaves;
  double scale = 0;  // The tree's leaves for each sampled leaf.

  std::vector<Value> ListValues(const SectionColumn& column) const {
    std::vector<Value> values;
    for (const LeafCells& leaf : leaves) AppendColumnValues(leaf, column, true, values);
    return values;
  }
  std::vector<Value> ListWholeValues(size_t position) const {
    return ListValues({static_cast<int>(position), kMaxSummaryValueBytes});
  }
  uint64_t EstimateSize(std::span<const Value> values) const {
    return static_cast<uint64_t>(scale * static_cast<double>(EncodeColumnChunk(values).size()));
  }
};

// Reads evenly spaced leaves, the first and the last among them. Empty for a malformed tree.
TreeSample ReadSample(PageSource& pages, uint32_t usable_size, const SourceTree& tree) {
  if (tree.leaves.empty()) return {};
  const auto read_leaf = [&](PageNumber page_number) -> Result<LeafCells> {
    ASSIGN_OR_RETURN(LeafCells leaf,
                     ReadLeafCells(pages, usable_size, page_number, tree.schema.is_table));
    RETURN_IF_ERROR(ReadOverflowColumns(pages, usable_size, kMaxProfiledColumnCount, leaf));
    return leaf;
  };
  const Result<LeafCells> first_leaf = read_leaf(tree.leaves[0].page_number);
  if (!first_leaf.ok()) return {};
  const size_t leaf_count = std::min(
      tree.leaves.size(), std::clamp(kTargetSampleRowCount / (first_leaf->cells.size() + 1),
                                     kMinSampleLeafCount, kMaxSampleLeafCount));
  std::vector<PageNumber> page_numbers;
  for (size_t index = 1; index < leaf_count; ++index) {
    page_numbers.push_back(
        tree.leaves[index * (tree.leaves.size() - 1) / (leaf_count - 1)].page_number);
  }
  pages.PrefetchPages(page_numbers);
  TreeSample sample{{*first_leaf},
                    static_cast<double>(tree.leaves.size()) / static_cast<double>(leaf_count)};
  for (const PageNumber page_number : page_numbers) {
    Result<LeafCells> leaf = read_leaf(page_number);
    if (!leaf.ok()) return {};
    sample.leaves.push_back(*std::move(leaf));
  }
  return sample;
}

struct ColumnProfile {
  size_t row_count = 0;
  size_t null_count = 0;
  size_t integer_count = 0;
  int64_t min_integer = INT64_MAX;
  int64_t max_integer = INT64_MIN;
  size_t string_count = 0;
  size_t min_string_bytes = SIZE_MAX;
  size_t max_string_bytes = 0;
  bool has_punctuation = false;  // Text with a space or a colon: prose or a time.
  size_t distinct_count = 0;     // Counted up to kMaxStateCount + 1.

  bool HasFixedSize() const { return min_string_bytes == max_string_bytes; }
};

ColumnProfile ProfileColumn(std::span<const Value> values) {
  ColumnProfile profile{.row_count = values.size()};
  std::vector<Value> distinct_values;
  for (const Value& value : values) {
    if (distinct_values.size() <= kMaxStateCount &&
        std::ranges::find(distinct_values, value) == distinct_values.end()) {
      distinct_values.push_back(value);
    }
    if (value.type == ValueType::kNull || value.is_missing) {
      ++profile.null_count;
    } else if (value.type == ValueType::kInteger) {
      ++profile.integer_count;
      profile.min_integer = std::min(profile.min_integer, value.integer);
      profile.max_integer = std::max(profile.max_integer, value.integer);
    } else if (value.HasBytes()) {
      ++profile.string_count;
      profile.min_string_bytes = std::min(profile.min_string_bytes, value.bytes.size());
      profile.max_string_bytes = std::max(profile.max_string_bytes, value.bytes.size());
      profile.has_punctuation |= value.type == ValueType::kText &&
                                 value.bytes.find_first_of(" :") != std::string_view::npos;
    }
  }
  profile.distinct_count = distinct_values.size();
  return profile;
}

bool ResemblesKey(const ColumnProfile& profile, const KeyDomains& domains) {
  if (profile.string_count != 0) {
    if (profile.has_punctuation) return false;
    return (profile.HasFixedSize() &&
            domains.prefix_bytes_by_key_size.contains(profile.max_string_bytes)) ||
           std::ranges::any_of(domains.key_size_ranges, [&](const auto& range) {
             return profile.min_string_bytes + kKeySizeToleranceBytes >= range.first &&
                    profile.max_string_bytes <= range.second + kKeySizeToleranceBytes;
           });
  }
  return profile.integer_count != 0 && profile.min_integer >= 0 &&
         std::ranges::any_of(domains.rowid_limits, [&](int64_t limit) {
           return profile.max_integer >= limit / 2 && profile.max_integer - limit <= limit / 8;
         });
}

bool HasTimeName(const std::string& name) {
  return name.ends_with("_at") || name.ends_with("edat") || name.ends_with("date") ||
         name.ends_with("time") || name.ends_with("timestamp");
}

// A join value needs the prefix that finds its row among the parent's keys.
uint32_t ChoosePrefixBytes(const ColumnSchema& column, const ColumnProfile& profile, bool is_key,
                           const KeyDomains& domains) {
  const bool is_join =
      column.role != JoinRole::kNone || column.is_locator || ResemblesKey(profile, domains);
  if (!is_join) return is_key ? 0 : kMaxStateBytes;
  const auto domain = domains.prefix_bytes_by_key_size.find(profile.max_string_bytes);
  const bool has_domain =
      profile.HasFixedSize() && domain != domains.prefix_bytes_by_key_size.end();
  return has_domain ? domain->second : kMaxJoinValueBytes;
}

std::optional<SectionPriority> ChoosePriority(const ColumnSchema& column,
                                              const ColumnProfile& profile, bool is_key,
                                              bool is_selective_key, const KeyDomains& domains) {
  if (column.is_rowid_alias) return std::nullopt;
  if (column.role == JoinRole::kObservedJoin) return SectionPriority::kKey;
  if (column.role == JoinRole::kJoin || is_selective_key) return SectionPriority::kJoin;
  const bool is_short = profile.max_string_bytes <= kMaxStateBytes;
  if (is_short && profile.distinct_count <= kMaxStateCount) return SectionPriority::kFilter;
  if (column.role == JoinRole::kResidentJoin) return std::nullopt;
  // Applications index their foreign keys, whatever they name them.
  if (column.is_indexed && !column.is_alternate_key && ResemblesKey(profile, domains))
    return SectionPriority::kJoin;
  if (is_short && 2 * profile.null_count >= profile.row_count) return SectionPriority::kFilter;
  const bool is_indexed_value =
      column.is_indexed && profile.string_count == 0 && !HasTimeName(column.name);
  if (is_key || is_indexed_value || ResemblesKey(profile, domains))
    return SectionPriority::kInferred;
  if (is_short && HasTimeName(column.name)) return SectionPriority::kSort;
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

}  // namespace

void KeyDomains::AddDomains(const KeyDomains& other) {
  if (rowid_limits.size() + key_size_ranges.size() >= kMaxKeyDomainCount) return;
  rowid_limits.insert(rowid_limits.end(), other.rowid_limits.begin(), other.rowid_limits.end());
  std::ranges::copy(other.key_size_ranges, std::back_inserter(key_size_ranges));
  for (const auto& [key_size, prefix_bytes] : other.prefix_bytes_by_key_size) {
    prefix_bytes_by_key_size[key_size] = std::max(prefix_bytes_by_key_size[key_size], prefix_bytes);
  }
}

KeyDomains SampleKeyDomain(PageSource& pages, uint32_t usable_size, const SourceTree& tree) {
  if (tree.leaves.empty()) return {};
  if (tree.schema.is_table && !tree.schema.is_resident && tree.leaves.back().min_rowid > 0) {
    return {.rowid_limits = {tree.leaves.back().min_rowid}};
  }
  if (!tree.schema.has_unique_leading_key) return {};
  const TreeSample sample = ReadSample(pages, usable_size, tree);
  const std::vector<Value> keys = sample.ListWholeValues(0);
  const ColumnProfile profile = ProfileColumn(keys);
  const size_t key_size = profile.max_string_bytes;
  if (profile.string_count < 2) return {};
  if (!profile.HasFixedSize() || key_size < kMinIdentifierBytes) {
    if (tree.schema.is_resident || tree.schema.columns[0].is_alternate_key ||
        key_size > kMaxJoinValueBytes)
      return {};
    return {.key_size_ranges = {{profile.min_string_bytes, key_size}}};
  }
  std::vector<size_t> lengths;
  for (size_t index = 1; index < keys.size(); ++index)
    lengths.push_back(ComputeDistinguishingLength(keys[index], keys[index - 1]));
  std::ranges::sort(lengths);
  // One more character covers the last percent of keys, and growth until the next plan.
  const size_t prefix_bytes = lengths[lengths.size() * 99 / 100] + 1 + key_size / 64;
  return {.prefix_bytes_by_key_size = {{key_size, std::min(prefix_bytes, kMaxSummaryValueBytes)}}};
}

std::vector<SectionEntry> PlanSections(PageSource& pages, uint32_t usable_size,
                                       const SourceTree& tree, const KeyDomains& domains) {
  const TreeSchema& schema = tree.schema;
  const TreeSample sample = ReadSample(pages, usable_size, tree);
  if (sample.leaves.empty()) return {};
  const uint64_t base_size = kSectionOverheadBytes +
                             (schema.is_table ? EstimateRowidSize(sample) : 3 * tree.leaves.size());
  // The first section has the rowids of a table, or the leading key and row locator of an index.
  std::vector<SectionEntry> sections = {
      {.priority = schema.is_table ? SectionPriority::kFilter : SectionPriority::kKey,
       .size = base_size}};
  std::vector<bool> group_starts;
  for (size_t position = 0; position < schema.columns.size(); ++position) {
    const ColumnSchema& column = schema.columns[position];
    if (position >= kMaxProfiledColumnCount && column.role < JoinRole::kJoin && !column.is_locator)
      continue;
    const std::vector<Value> values = sample.ListWholeValues(position);
    const ColumnProfile profile = ProfileColumn(values);
    const bool is_key = position < schema.key_column_count;
    const bool is_selective_key = is_key && DivideGroups(values, group_starts);
    const bool is_in_first_section = !schema.is_table && (position == 0 || column.is_locator) &&
                                     sections[0].columns.size() < kMaxSectionColumnCount;
    if (!is_in_first_section) {
      if (sections.size() >= kMaxSectionsPerTree) continue;
      const auto priority = ChoosePriority(column, profile, is_key, is_selective_key, domains);
      // A resident tree has sections only so that later commits can refer to its cells.
      if (!priority || (schema.is_resident && !IsEssential(*priority))) continue;
      sections.push_back({.priority = *priority, .size = base_size});
    }
    SectionEntry& section = is_in_first_section ? sections.front() : sections.back();
    const bool is_unique_key = position == 0 && schema.has_unique_leading_key;
    section.columns.push_back(
        {static_cast<int>(position),
         is_unique_key ? 0 : ChoosePrefixBytes(column, profile, is_key, domains), is_key});
    section.size += sample.EstimateSize(sample.ListValues(section.columns.back()));
  }
  return sections;
}

}  // namespace coldpage
