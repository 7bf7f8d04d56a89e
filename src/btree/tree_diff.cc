#include "btree/tree_diff.h"

#include <algorithm>

#include "btree/sqlite_coding.h"

namespace coldpage {
namespace {

// The search for overflow owners doubles its batches, so that it takes few rounds either way.
constexpr size_t kMinSearchPageCount = 16;
constexpr size_t kMaxSearchPageCount = 2048;
// A row that is appended gets overflow pages beside its leaf. Those candidates still come first.
constexpr PageNumber kLikelyPageDistance = 64;

Result<std::vector<PageNumber>> ListPagesOfTrees(const ComparedVersion& version,
                                                 std::span<const PageNumber> root_pages) {
  std::vector<PageNumber> page_numbers;
  for (const PageNumber root_page : root_pages) {
    if (root_page == 0) continue;
    ASSIGN_OR_RETURN(const auto tree_pages,
                     ListRecordPages(version.pages, version.header.usable_size, root_page));
    page_numbers.insert(page_numbers.end(), tree_pages.begin(), tree_pages.end());
  }
  return page_numbers;
}

// Requires that `page_numbers` is not empty.
PageNumber GetDistanceToNearest(const std::set<PageNumber>& page_numbers, PageNumber page_number) {
  const auto following = page_numbers.lower_bound(page_number);
  return std::min(
      following == page_numbers.end() ? UINT32_MAX : *following - page_number,
      following == page_numbers.begin() ? UINT32_MAX : page_number - *std::prev(following));
}

}  // namespace

Result<ComparedVersion> ReadComparedVersion(PageSource& pages) {
  if (pages.GetPageCount() == 0) return ComparedVersion{pages};
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  return ComparedVersion{pages, header, std::move(schema)};
}

TreeDiff::TreeDiff(const ComparedVersion& base, const ComparedVersion& next,
                   std::span<const PageNumber> changed_pages, RecentPages& recent_pages)
    : base_(base),
      next_(next),
      can_share_pages_(base.header.page_size == next.header.page_size &&
                       base.header.usable_size == next.header.usable_size),
      changed_pages_(can_share_pages_ ? changed_pages : std::span<const PageNumber>()),
      recent_pages_(recent_pages),
      is_changed_(size_t{std::max(base.pages.GetPageCount(), next.pages.GetPageCount())} + 1,
                  !can_share_pages_) {
  for (const PageNumber page_number : changed_pages_) is_changed_[page_number] = true;
}

Result<bool> TreeDiff::MarkRecentOverflowOwners() {
  RETURN_IF_ERROR(ClassifyChangedPages());
  if (!unowned_pages_.empty()) RETURN_IF_ERROR(SearchRecentPages());
  return unowned_pages_.empty();
}

Status TreeDiff::SearchRecentPages() {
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
    if (unowned_pages_.empty()) break;
    ASSIGN_OR_RETURN(auto page_numbers, ListPagesOfTrees(next_, {&root_page, 1}));
    std::erase_if(page_numbers, [&](PageNumber page) { return !is_recent[page]; });
    // The chain of a row that the connection has not read could need requests to the store.
    RETURN_IF_ERROR(MarkOwners(page_numbers, &is_recent));
  }
  return {};
}

Status TreeDiff::MarkAllOverflowOwners(const PageLister& list_likely_pages) {
  RETURN_IF_ERROR(ClassifyChangedPages());
  if (unowned_pages_.empty()) return {};
  std::vector<PageNumber> root_pages = {1};
  for (const SchemaEntry& entry : next_.schema) root_pages.push_back(entry.root_page);
  RETURN_IF_ERROR(PrefetchFirstLeaves(next_.pages, next_.header.usable_size, root_pages));
  RETURN_IF_ERROR(SearchRecentPages());
  if (unowned_pages_.empty()) return {};
  ASSIGN_OR_RETURN(std::vector<PageNumber> candidates, ListPagesOfTrees(next_, root_pages));
  std::vector<PageNumber> distances(is_changed_.size());
  for (const PageNumber page : candidates) {
    if (!is_changed_[page]) distances[page] = GetDistanceToNearest(unowned_pages_, page);
  }
  if (list_likely_pages) {
    ASSIGN_OR_RETURN(const std::vector<PageNumber> likely_pages, list_likely_pages());
    for (const PageNumber page : likely_pages) {
      if (page < distances.size()) distances[page] = std::min(distances[page], kLikelyPageDistance);
    }
  }
  std::ranges::sort(candidates, {}, [&](PageNumber page) { return distances[page]; });
  std::span<const PageNumber> remaining = candidates;
  for (size_t page_count = kMinSearchPageCount; !remaining.empty() && !unowned_pages_.empty();
       page_count = std::min(2 * page_count, kMaxSearchPageCount)) {
    const auto batch = remaining.first(std::min(page_count, remaining.size()));
    remaining = remaining.subspan(batch.size());
    RETURN_IF_ERROR(MarkOwners(batch, nullptr));
  }
  return {};
}

Result<TreeDifference> TreeDiff::CompareTrees(PageNumber base_root_page,
                                              PageNumber next_root_page) {
  const std::pair key(base_root_page, next_root_page);
  if (const auto entry = differences_.find(key); entry != differences_.end()) return entry->second;
  std::vector<Subtree> subtrees = {{}};
  // A changed page without a changed ancestor has the same position in both versions.
  if (base_root_page == next_root_page) {
    ASSIGN_OR_RETURN(subtrees, FindMarkedSubtrees(next_.pages, next_.header.usable_size,
                                                  next_root_page, changed_rowids_, is_changed_));
    if (subtrees.empty()) return TreeDifference();
  }
  const auto list_pages = [&](const ComparedVersion& version,
                              PageNumber root_page) -> Result<std::vector<PageNumber>> {
    if (root_page == 0) return std::vector<PageNumber>();
    return ListSubtreeRecordPages(version.pages, version.header.usable_size, root_page, subtrees);
  };
  ASSIGN_OR_RETURN(auto base_pages, list_pages(base_, base_root_page));
  ASSIGN_OR_RETURN(auto next_pages, list_pages(next_, next_root_page));
  std::vector<bool> is_unchanged_base_page(is_changed_.size());
  for (const PageNumber page : base_pages) is_unchanged_base_page[page] = !is_changed_[page];
  std::vector<bool> is_shared(is_changed_.size());
  for (const PageNumber page : next_pages) is_shared[page] = is_unchanged_base_page[page];
  for (std::vector<PageNumber>* pages : {&base_pages, &next_pages}) {
    std::erase_if(*pages, [&](PageNumber page) -> bool { return is_shared[page]; });
  }
  return differences_[key] = {std::move(base_pages), std::move(next_pages)};
}

bool TreeDiff::IsSameCell(const Cell& base_cell, const Cell& next_cell) const {
  return base_cell.payload_size == next_cell.payload_size &&
         base_cell.local_payload == next_cell.local_payload &&
         (next_cell.overflow_page_count == 0 ||
          (can_share_pages_ && base_cell.first_overflow_page == next_cell.first_overflow_page &&
           !changed_chains_.contains(next_cell.first_overflow_page)));
}

void TreeDiff::AddRowid(const std::optional<BtreePage>& page) {
  if (!page || !page->IsTable()) return;
  if (const std::optional<Cell> cell = page->GetCell(0)) changed_rowids_.push_back(cell->rowid);
}

Status TreeDiff::ClassifyChangedPages() {
  // A new page has a changed parent.
  const std::span<const PageNumber> existing_pages(
      changed_pages_.begin(), std::ranges::upper_bound(changed_pages_, base_.pages.GetPageCount()));
  const auto classify_page = [this](PageNumber page_number, const Bytes& image) {
    AddRowid(BtreePage::Parse(image.view(), page_number, next_.header.usable_size));
    // An overflow page starts with a page number. As such a number, the first bytes of a B-tree
    // page or a pointer map page exceed 16 million.
    if (LoadBigEndian32(image.data()) <= next_.pages.GetPageCount()) {
      unowned_pages_.insert(page_number);
    }
    return Status();
  };
  RETURN_IF_ERROR(next_.pages.ReadPages(existing_pages, classify_page));
  RETURN_IF_ERROR(ExcludeFreePages(base_));
  return ExcludeFreePages(next_);
}

// A trunk page has the number of the next trunk, a count, and that many numbers of free pages.
Status TreeDiff::ExcludeFreePages(const ComparedVersion& version) {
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

Status TreeDiff::MarkOwners(std::span<const PageNumber> page_numbers,
                            const std::vector<bool>* is_selected) {
  const uint32_t usable_size = next_.header.usable_size;
  while (!page_numbers.empty() && !unowned_pages_.empty()) {
    const auto batch = page_numbers.first(std::min(page_numbers.size(), kMaxSearchPageCount));
    page_numbers = page_numbers.subspan(batch.size());
    std::vector<Cell> cells;  // Only their numbers stay valid.
    std::vector<PageNumber> owners;
    RETURN_IF_ERROR(next_.pages.ReadPages(batch, [&](PageNumber page_number, const Bytes& image) {
      const auto page = BtreePage::Parse(image.view(), page_number, usable_size);
      for (size_t cell_index = 0; page && cell_index < page->GetCellCount(); ++cell_index) {
        const std::optional<Cell> cell = page->GetCell(cell_index);
        if (!cell || cell->overflow_page_count == 0 ||
            cell->first_overflow_page >= is_changed_.size() ||
            (is_selected != nullptr && !(*is_selected)[cell->first_overflow_page])) {
          continue;
        }
        cells.push_back(*cell);
        owners.push_back(page_number);
      }
      return Status();
    }));
    ASSIGN_OR_RETURN(const auto chains, ListOverflowChains(next_.pages, cells));
    for (size_t index = 0; index < chains.size(); ++index) {
      const auto erase_page = [this](PageNumber link) { return unowned_pages_.erase(link) != 0; };
      if (std::ranges::count_if(chains[index], erase_page) == 0) continue;
      const PageNumber owner = owners[index];
      if (!is_changed_[owner]) changed_rowids_.push_back(cells[index].rowid);
      is_changed_[owner] = true;
      changed_chains_.insert(chains[index].front());
      recent_pages_.AddPage(owner);
      recent_pages_.AddPage(chains[index].front());
    }
  }
  return {};
}

}  // namespace coldpage
