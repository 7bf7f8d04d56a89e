#include "sqlite_compat/index_changes.h"

#include <algorithm>
#include <map>
#include <set>

#include "btree/error_recording_source.h"
#include "btree/sqlite_coding.h"

namespace coldpage {
namespace {

struct ComparedVersion {
  PageSource& pages;
  DatabaseHeader header;
  std::vector<SchemaEntry> schema;
};

Result<ComparedVersion> ReadComparedVersion(PageSource& pages) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  return ComparedVersion{pages, header, std::move(schema)};
}

Result<std::vector<PageNumber>> ListSubtreePages(const ComparedVersion& version,
                                                 std::span<const PageNumber> root_pages) {
  std::vector<PageNumber> page_numbers;
  for (const PageNumber root_page : root_pages) {
    ASSIGN_OR_RETURN(const auto subtree_pages,
                     ListRecordPages(version.pages, version.header.usable_size, root_page));
    page_numbers.insert(page_numbers.end(), subtree_pages.begin(), subtree_pages.end());
  }
  return page_numbers;
}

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

// Compares the rows and index entries of two versions of a database with one page size.
class VersionComparer {
 public:
  VersionComparer(ComparedVersion base, ComparedVersion next,
                  std::span<const PageNumber> changed_pages, RecentPages& recent_pages)
      : base_(std::move(base)),
        next_(std::move(next)),
        changed_pages_(changed_pages),
        recent_pages_(recent_pages),
        is_changed_(size_t{std::max(base_.pages.GetPageCount(), next_.pages.GetPageCount())} + 1) {
    for (const PageNumber page_number : changed_pages) is_changed_[page_number] = true;
  }

  // Makes each B-tree page with a changed overflow page count as changed. Returns false if it has
  // not found all of them.
  //
  // If the payload of a cell changes but its page does not, then the first changed page of its
  // chain is an overflow page of that cell in both versions.
  Result<bool> MarkOverflowOwners() {
    RETURN_IF_ERROR(ClassifyChangedPages());
    RETURN_IF_ERROR(ExcludeFreePages(base_));
    RETURN_IF_ERROR(ExcludeFreePages(next_));
    if (unowned_pages_.empty()) return true;
    std::vector<bool> is_recent = is_changed_;
    for (const PageNumber page_number : recent_pages_.GetPages()) {
      if (page_number < is_recent.size()) is_recent[page_number] = true;
    }
    // A free page can still have its cells, so only the pages of a tree are evidence.
    std::vector<PageNumber> root_pages = {1};
    for (const SchemaEntry& entry : next_.schema) {
      if (entry.root_page == 0 || entry.root_page >= is_recent.size()) continue;
      root_pages.push_back(entry.root_page);
    }
    std::partition(root_pages.begin(), root_pages.end(),
                   [&](PageNumber page) -> bool { return is_recent[page]; });
    for (const PageNumber root_page : root_pages) {
      if (!unowned_pages_.empty()) RETURN_IF_ERROR(MarkOwnersInTree(root_page, is_recent));
    }
    return unowned_pages_.empty();
  }

  // The pages that both versions share contribute equally to their sums of key hashes. So an index
  // that agreed with its table still does if the other pages have equal key differences.
  Result<std::vector<ComputedIndex>> ListUnprovenIndexes(
      std::span<const ComputedIndex> base_indexes, std::span<const ComputedIndex> indexes,
      const KeyCheckOptions& options) {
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
                       CompareTrees(base_index->table_entry_index, index.table_entry_index));
      // Without a change of the rows, only a rebuild changes the entries.
      if (rows.base_pages.empty() && rows.next_pages.empty()) continue;
      ASSIGN_OR_RETURN(TreeDifference keys,
                       CompareTrees(base_index->entry_index, index.entry_index));
      base_parts.push_back({*base_index, std::move(keys.base_pages), std::move(rows.base_pages)});
      next_parts.push_back({index, std::move(keys.next_pages), std::move(rows.next_pages)});
    }
    if (next_parts.empty()) return unproven_indexes;
    ASSIGN_OR_RETURN(
        const auto base_differences,
        ListKeyDifferences(base_.pages, base_.header, base_.schema, base_parts, options));
    ASSIGN_OR_RETURN(const auto differences, ListKeyDifferences(next_.pages, next_.header,
                                                                next_.schema, next_parts, options));
    for (size_t part_index = 0; part_index < next_parts.size(); ++part_index) {
      if (differences[part_index] && differences[part_index] == base_differences[part_index])
        continue;
      unproven_indexes.push_back(next_parts[part_index].index);
    }
    return unproven_indexes;
  }

 private:
  // The ListRecordPages of two versions of a tree, without the unchanged pages of both.
  struct TreeDifference {
    std::vector<PageNumber> base_pages;
    std::vector<PageNumber> next_pages;
  };

  // Records a rowid of a table B-tree page, by which a search from the root finds that page.
  void AddRowid(const std::optional<BtreePage>& page) {
    if (!page || !page->IsTable()) return;
    if (const std::optional<Cell> cell = page->GetCell(0)) changed_rowids_.push_back(cell->rowid);
  }

  Status ClassifyChangedPages() {
    for (const PageNumber page_number : changed_pages_) {
      // A new page has a changed parent.
      if (page_number > base_.pages.GetPageCount()) break;
      ASSIGN_OR_RETURN(const Bytes image, next_.pages.ReadPage(page_number));
      AddRowid(BtreePage::Parse(image.view(), page_number, next_.header.usable_size));
      // An overflow page starts with a page number. As such a number, the first bytes of a B-tree
      // page or a pointer map page exceed 16 million.
      if (LoadBigEndian32(image.data()) <= next_.pages.GetPageCount()) {
        unowned_pages_.insert(page_number);
      }
    }
    return {};
  }

  // A trunk page has the number of the next trunk, a count, and that many numbers of free pages.
  Status ExcludeFreePages(const ComparedVersion& version) {
    PageNumber trunk = version.header.first_freelist_trunk;
    for (size_t trunk_count = 0; trunk_count < changed_pages_.size(); ++trunk_count) {
      if (unowned_pages_.empty() || trunk > version.pages.GetPageCount() || !is_changed_[trunk])
        break;
      ASSIGN_OR_RETURN(const Bytes image, version.pages.ReadPage(trunk));
      unowned_pages_.erase(std::exchange(trunk, LoadBigEndian32(image.data())));
      const size_t end_offset =
          std::min(image.size(), 8 + size_t{4} * LoadBigEndian32(image.data() + 4));
      for (size_t offset = 8; offset < end_offset; offset += 4) {
        unowned_pages_.erase(LoadBigEndian32(image.data() + offset));
      }
    }
    return {};
  }

  Status MarkOwnersInTree(PageNumber root_page, const std::vector<bool>& is_recent) {
    const uint32_t usable_size = next_.header.usable_size;
    ASSIGN_OR_RETURN(const auto page_numbers, ListRecordPages(next_.pages, usable_size, root_page));
    for (const PageNumber page_number : page_numbers) {
      if (!is_recent[page_number] || unowned_pages_.empty()) continue;
      ASSIGN_OR_RETURN(const Bytes image, next_.pages.ReadPage(page_number));
      const auto page = BtreePage::Parse(image.view(), page_number, usable_size);
      for (size_t cell_index = 0; page && cell_index < page->GetCellCount(); ++cell_index) {
        const std::optional<Cell> cell = page->GetCell(cell_index);
        // The chain of a row that the connection has not read could need requests to the store.
        if (!cell || cell->first_overflow_page >= is_recent.size() ||
            !is_recent[cell->first_overflow_page])
          continue;
        ASSIGN_OR_RETURN(const auto chain, ListOverflowPages(next_.pages, *cell));
        if (std::ranges::count_if(
                chain, [&](PageNumber link) { return unowned_pages_.erase(link) != 0; }) == 0)
          continue;
        is_changed_[page_number] = true;
        AddRowid(page);
        recent_pages_.AddPage(page_number);
        recent_pages_.AddPage(chain.front());
      }
    }
    return {};
  }

  // Takes the positions of the tree in both schemas.
  Result<TreeDifference> CompareTrees(size_t base_entry_index, size_t entry_index) {
    const std::pair key(base_.schema[base_entry_index].root_page,
                        next_.schema[entry_index].root_page);
    if (const auto entry = differences_.find(key); entry != differences_.end())
      return entry->second;
    std::vector<PageNumber> base_roots = {key.first};
    std::vector<PageNumber> next_roots = {key.second};
    // A changed page without a changed ancestor has the same position in both versions.
    if (key.first == key.second) {
      ASSIGN_OR_RETURN(next_roots, FindMarkedSubtrees(next_.pages, next_.header.usable_size,
                                                      key.second, changed_rowids_, is_changed_));
      base_roots = next_roots;
    }
    ASSIGN_OR_RETURN(auto base_pages, ListSubtreePages(base_, base_roots));
    ASSIGN_OR_RETURN(auto next_pages, ListSubtreePages(next_, next_roots));
    std::vector<bool> is_unchanged_base_page(is_changed_.size());
    for (const PageNumber page : base_pages) is_unchanged_base_page[page] = !is_changed_[page];
    std::vector<bool> is_shared(is_changed_.size());
    for (const PageNumber page : next_pages) is_shared[page] = is_unchanged_base_page[page];
    for (std::vector<PageNumber>* pages : {&base_pages, &next_pages}) {
      std::erase_if(*pages, [&](PageNumber page) -> bool { return is_shared[page]; });
    }
    return differences_[key] = {std::move(base_pages), std::move(next_pages)};
  }

  const ComparedVersion base_;
  const ComparedVersion next_;
  const std::span<const PageNumber> changed_pages_;
  RecentPages& recent_pages_;
  std::vector<bool> is_changed_;  // By page number.
  std::vector<int64_t> changed_rowids_;
  // Changed pages that can be overflow pages of an unknown cell.
  std::set<PageNumber> unowned_pages_;
  std::map<std::pair<PageNumber, PageNumber>, TreeDifference> differences_;  // By root pages.
};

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
    ASSIGN_OR_RETURN(ComparedVersion base_version, ReadComparedVersion(base_pages));
    ASSIGN_OR_RETURN(ComparedVersion next_version, ReadComparedVersion(next_pages));
    VersionComparer comparer(std::move(base_version), std::move(next_version), changed_pages,
                             recent_pages);
    ASSIGN_OR_RETURN(const bool has_all_owners, comparer.MarkOverflowOwners());
    if (!has_all_owners) return all_indexes;
    return comparer.ListUnprovenIndexes(base.indexes, next.indexes, options);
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
