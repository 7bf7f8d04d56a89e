#include "sqlite_compat/index_changes.h"

#include <algorithm>

#include "btree/error_recording_source.h"

namespace coldpage {
namespace {

// VACUUM changes the root page, and the rename of a table changes the names of its constraints'
// indexes. Returns null for a new index.
const ComputedIndex* FindBaseIndex(std::span<const ComputedIndex> base_indexes,
                                   const ComputedIndex& index) {
  auto base_index = std::ranges::find(base_indexes, index.name, &ComputedIndex::name);
  if (base_index == base_indexes.end()) {
    base_index = std::ranges::find(base_indexes, index.root_page, &ComputedIndex::root_page);
  }
  return base_index == base_indexes.end() ? nullptr : &*base_index;
}

// The pages that both versions share contribute equally to their sums of key hashes. So an index
// that agreed with its table still does if the other pages have equal key differences.
Result<std::vector<ComputedIndex>> CompareKeyDifferences(
    TreeDiff& diff, std::span<const ComputedIndex> base_indexes,
    std::span<const ComputedIndex> indexes, const KeyCheckOptions& options) {
  const ComparedVersion& base = diff.GetBase();
  const ComparedVersion& next = diff.GetNext();
  const auto compare_trees = [&](size_t base_entry_index, size_t entry_index) {
    return diff.CompareTrees(base.schema[base_entry_index].root_page,
                             next.schema[entry_index].root_page);
  };
  std::vector<ComputedIndex> unproven_indexes;
  std::vector<IndexPages> base_parts;
  std::vector<IndexPages> next_parts;
  for (const ComputedIndex& index : indexes) {
    const ComputedIndex* base_index = FindBaseIndex(base_indexes, index);
    if (base_index == nullptr) {
      unproven_indexes.push_back(index);
      continue;
    }
    ASSIGN_OR_RETURN(TreeDifference rows,
                     compare_trees(base_index->table_entry_index, index.table_entry_index));
    // Without a change of the rows, only a rebuild changes the entries.
    if (rows.IsEmpty()) continue;
    ASSIGN_OR_RETURN(TreeDifference keys,
                     compare_trees(base_index->entry_index, index.entry_index));
    base_parts.push_back({*base_index, std::move(keys.base_pages), std::move(rows.base_pages)});
    next_parts.push_back({index, std::move(keys.next_pages), std::move(rows.next_pages)});
  }
  if (next_parts.empty()) return unproven_indexes;
  ASSIGN_OR_RETURN(const auto base_differences,
                   ListKeyDifferences(base.pages, base.header, base.schema, base_parts, options));
  ASSIGN_OR_RETURN(const auto differences,
                   ListKeyDifferences(next.pages, next.header, next.schema, next_parts, options));
  for (size_t part_index = 0; part_index < next_parts.size(); ++part_index) {
    if (differences[part_index] && differences[part_index] == base_differences[part_index])
      continue;
    unproven_indexes.push_back(next_parts[part_index].index);
  }
  return unproven_indexes;
}

}  // namespace

Result<std::vector<ComputedIndex>> ListUnprovenIndexes(const IndexedPages& base,
                                                       const IndexedPages& next,
                                                       std::span<const PageNumber> changed_pages,
                                                       RecentPages& recent_pages,
                                                       const KeyCheckOptions& options) {
  const std::vector<ComputedIndex> all_indexes(next.indexes.begin(), next.indexes.end());
  if (base.indexes.empty() || base.pages.GetPageSize() != next.pages.GetPageSize())
    return all_indexes;
  ErrorRecordingSource base_pages(base.pages);
  ErrorRecordingSource next_pages(next.pages);
  const auto compare_versions = [&]() -> Result<std::vector<ComputedIndex>> {
    ASSIGN_OR_RETURN(const ComparedVersion base_version, ReadComparedVersion(base_pages));
    ASSIGN_OR_RETURN(const ComparedVersion next_version, ReadComparedVersion(next_pages));
    TreeDiff diff(base_version, next_version, changed_pages, recent_pages);
    ASSIGN_OR_RETURN(const bool has_all_owners, diff.MarkRecentOverflowOwners());
    if (!has_all_owners) return all_indexes;
    return CompareKeyDifferences(diff, base.indexes, next.indexes, options);
  };
  Result<std::vector<ComputedIndex>> result = compare_versions();
  RETURN_IF_ERROR(base_pages.GetReadStatus());
  RETURN_IF_ERROR(next_pages.GetReadStatus());
  if (result.status().code() == StatusCode::kCorrupt) return all_indexes;
  return result;
}

Result<std::optional<IndexMismatch>> FindNewMismatch(const IndexedPages& base,
                                                     const IndexedPages& next,
                                                     const KeyCheckOptions& options) {
  ASSIGN_OR_RETURN(const auto mismatches, ListMismatchedIndexes(next.pages, next.indexes, options));
  for (const IndexMismatch& index : mismatches) {
    const ComputedIndex* base_index = FindBaseIndex(base.indexes, index);
    if (base_index == nullptr || !index.key_difference) return std::optional(index);
    ASSIGN_OR_RETURN(const auto base_mismatches,
                     ListMismatchedIndexes(base.pages, {base_index, 1}, options));
    if (base_mismatches.empty() || base_mismatches.front().key_difference != index.key_difference) {
      return std::optional(index);
    }
  }
  return std::nullopt;
}

}  // namespace coldpage
