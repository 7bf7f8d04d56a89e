#pragma once

// Finds the pages in which two versions of a B-tree differ, from the pages that a transaction has
// changed, without a table scan.

#include <map>
#include <set>
#include <span>
#include <vector>

#include "btree/tree.h"

namespace coldpage {

// The pages that a connection has last read or written.
//
// An UPDATE that keeps the size of a row can write only an overflow page, and nothing in that page
// names its row. The row's B-tree page is usually among these.
class RecentPages {
 public:
  void AddPage(PageNumber page_number) {
    if (page_numbers_.size() == kMaxPageCount)
      page_numbers_.erase(page_numbers_.begin(), page_numbers_.begin() + kMaxPageCount / 2);
    page_numbers_.push_back(page_number);
  }
  std::span<const PageNumber> GetPages() const { return page_numbers_; }

 private:
  static constexpr size_t kMaxPageCount = 8192;

  std::vector<PageNumber> page_numbers_;
};

// A database before or after a transaction.
struct ComparedVersion {
  PageSource& pages;
  DatabaseHeader header;
  std::vector<SchemaEntry> schema;
};

// A database without pages has a default header and no schema.
Result<ComparedVersion> ReadComparedVersion(PageSource& pages);

// The ListRecordPages of two versions of a tree, without the unchanged pages of both. Leaves are in
// key order.
struct TreeDifference {
  bool IsEmpty() const { return base_pages.empty() && next_pages.empty(); }

  std::vector<PageNumber> base_pages;
  std::vector<PageNumber> next_pages;
};

using PageLister = std::function<Result<std::vector<PageNumber>>()>;

// Call one of the two functions that mark overflow owners first. Not thread-safe.
class TreeDiff {
 public:
  // The arguments outlive this object. `changed_pages` is sorted, and within `next`. It is ignored
  // if the page sizes differ, since the versions then share no page.
  TreeDiff(const ComparedVersion& base, const ComparedVersion& next,
           std::span<const PageNumber> changed_pages, RecentPages& recent_pages);

  const ComparedVersion& GetBase() const { return base_; }
  const ComparedVersion& GetNext() const { return next_; }

  // Makes each B-tree page with a changed overflow page count as changed. Reads only changed and
  // recent pages, and interior pages. Returns false if it has not found all owners among those.
  //
  // If the payload of a cell changes but its page does not, then the first changed page of its
  // chain is an overflow page of that cell in both versions.
  Result<bool> MarkRecentOverflowOwners();
  // The same, but it searches all trees for the remaining owners: first the pages that
  // `list_likely_pages` returns, if it is set, and then those with the nearest page numbers.
  Status MarkAllOverflowOwners(const PageLister& list_likely_pages = nullptr);

  // A root of zero stands for a tree that the version lacks. It reads the interior pages above the
  // changed pages of a rowid table, and all interior pages of another tree.
  Result<TreeDifference> CompareTrees(PageNumber base_root_page, PageNumber next_root_page);
  // Returns whether the cells of two versions have equal payloads, without reading overflow pages.
  // False proves nothing. Requires MarkAllOverflowOwners.
  bool IsSameCell(const Cell& base_cell, const Cell& next_cell) const;

 private:
  // Records a rowid of a table B-tree page, by which a search from the root finds that page.
  void AddRowid(const std::optional<BtreePage>& page);
  Status ClassifyChangedPages();
  Status SearchRecentPages();
  Status ExcludeFreePages(const ComparedVersion& version);
  // Follows the chains of `page_numbers`: all, or those whose first page has `*is_selected`.
  Status MarkOwners(std::span<const PageNumber> page_numbers, const std::vector<bool>* is_selected);

  const ComparedVersion& base_;
  const ComparedVersion& next_;
  const bool can_share_pages_;
  const std::span<const PageNumber> changed_pages_;
  RecentPages& recent_pages_;
  std::vector<bool> is_changed_;  // By page number.
  std::vector<int64_t> changed_rowids_;
  // Changed pages that can be overflow pages of an unknown cell.
  std::set<PageNumber> unowned_pages_;
  std::set<PageNumber> changed_chains_;                                      // Their first pages.
  std::map<std::pair<PageNumber, PageNumber>, TreeDifference> differences_;  // By root pages.
};

}  // namespace coldpage
