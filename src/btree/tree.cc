#include "btree/tree.h"

#include <algorithm>
#include <map>
#include <unordered_map>

#include "btree/record.h"
#include "btree/sqlite_coding.h"
#include "btree/text_encoding.h"

namespace coldpage {
namespace {

Status CheckPageNumber(const PageSource& pages, PageNumber page_number) {
  if (page_number != 0 && page_number <= pages.GetPageCount()) return {};
  return MakeError(StatusCode::kCorrupt, "reference to page {} with page_count={}", page_number,
                   pages.GetPageCount());
}

Status MakePageError(PageNumber page_number) {
  return MakeError(StatusCode::kCorrupt, "page {} is not a valid page of its B-tree", page_number);
}

// `image` receives the bytes that the result points into.
Result<BtreePage> ReadBtreePage(PageSource& pages, uint32_t usable_size, PageNumber page_number,
                                Bytes& image) {
  RETURN_IF_ERROR(CheckPageNumber(pages, page_number));
  ASSIGN_OR_RETURN(image, pages.ReadPage(page_number));
  const std::optional<BtreePage> page = BtreePage::Parse(image.view(), page_number, usable_size);
  if (!page) return MakePageError(page_number);
  return *page;
}

Status AppendChildren(const PageSource& pages, const BtreePage& page, const TreeLeaf& parent,
                      std::vector<TreeLeaf>& children) {
  int64_t min_rowid = parent.min_rowid;
  for (size_t index = 0; index <= page.GetCellCount(); ++index) {
    TreeLeaf child{page.GetChild(index), min_rowid, parent.max_rowid};
    RETURN_IF_ERROR(CheckPageNumber(pages, child.page_number));
    if (page.IsTable() && index < page.GetCellCount()) {
      const std::optional<Cell> cell = page.GetCell(index);
      if (!cell) return MakePageError(parent.page_number);
      child.max_rowid = cell->rowid;
      min_rowid = cell->rowid == INT64_MAX ? INT64_MAX : cell->rowid + 1;
    }
    children.push_back(child);
  }
  return {};
}

Status ReadTableInteriorPages(
    PageSource& pages, uint32_t usable_size, std::span<const PageNumber> page_numbers,
    const std::function<Status(PageNumber, const BtreePage&)>& consume_page) {
  return pages.ReadPages(page_numbers, [&](PageNumber page_number, const Bytes& image) {
    const auto page = BtreePage::Parse(image.view(), page_number, usable_size);
    if (!page || page->GetType() != PageType::kTableInterior) return MakePageError(page_number);
    return consume_page(page_number, *page);
  });
}

// Returns the number of interior levels.
Result<size_t> ReadTreeHeight(PageSource& pages, uint32_t usable_size, PageNumber page_number) {
  Bytes image;
  for (size_t height = 0; height < kMaxTreeDepth; ++height) {
    ASSIGN_OR_RETURN(const BtreePage page, ReadBtreePage(pages, usable_size, page_number, image));
    if (page.IsLeaf()) return height;
    page_number = page.GetChild(0);
  }
  return MakePageError(page_number);
}

SchemaEntry ParseSchemaRow(std::string_view record, TextEncoding encoding) {
  Value columns[5];
  RecordReader reader(record);
  for (Value& column : columns) column = reader.HasNext() ? reader.ReadNext() : Value{};
  const int64_t root_page = columns[3].integer;
  return {.type = ConvertToUtf8(columns[0].bytes, encoding),
          .name = ConvertToUtf8(columns[1].bytes, encoding),
          .table_name = ConvertToUtf8(columns[2].bytes, encoding),
          .root_page = root_page > 0 && root_page <= UINT32_MAX ? PageNumber(root_page) : 0,
          .sql = ConvertToUtf8(columns[4].bytes, encoding)};
}

// Each overflow page names the next, so following a chain would take a round for each page. A
// layout stores the pages of a chain together, so each round also reads the links of adjacent
// pages.
class OverflowChainWalker {
 public:
  OverflowChainWalker(PageSource& pages, std::span<const Cell> cells)
      : pages_(pages), cells_(cells), chains_(cells.size()) {}

  Result<std::vector<std::vector<PageNumber>>> ListChains() && {
    std::vector<size_t> open_indexes;
    for (size_t index = 0; index < cells_.size(); ++index) {
      if (cells_[index].overflow_page_count == 0) continue;
      chains_[index].push_back(cells_[index].first_overflow_page);
      open_indexes.push_back(index);
    }
    while (!open_indexes.empty()) {
      for (const size_t index : open_indexes) RETURN_IF_ERROR(FollowKnownLinks(index));
      std::erase_if(open_indexes, [this](size_t index) { return CountMissingLinks(index) == 0; });
      RETURN_IF_ERROR(ReadLinks(open_indexes));
    }
    return std::move(chains_);
  }

 private:
  size_t CountMissingLinks(size_t index) const {
    return cells_[index].overflow_page_count - chains_[index].size();
  }

  Status FollowKnownLinks(size_t index) {
    for (std::vector<PageNumber>& chain = chains_[index];;) {
      RETURN_IF_ERROR(CheckPageNumber(pages_, chain.back()));
      const auto link = next_pages_.find(chain.back());
      if (link == next_pages_.end() || CountMissingLinks(index) == 0) return {};
      // A cycle, or a second chain through the page, then reaches the invalid page 0.
      chain.push_back(std::exchange(link->second, 0));
    }
  }

  Status ReadLinks(std::span<const size_t> open_indexes) {
    std::vector<PageNumber> batch;
    const auto add_page = [&](PageNumber page_number) {
      if (next_pages_.try_emplace(page_number).second) batch.push_back(page_number);
    };
    for (const size_t index : open_indexes) {
      const std::vector<PageNumber>& chain = chains_[index];
      add_page(chain.back());
      if (CountMissingLinks(index) == 1) continue;
      const size_t following_count =
          std::min(CountMissingLinks(index), kPageBatchBytes / pages_.GetPageSize() - 1);
      // A chain that needs a second round can be stored in page number order.
      const size_t preceding_count = chain.size() > 1 ? following_count : 0;
      std::ranges::for_each(
          pages_.ListAdjacentPages(chain.back(), preceding_count, following_count), add_page);
    }
    if (batch.empty()) return {};
    return pages_.ReadPages(batch, [this](PageNumber page_number, const Bytes& image) {
      if (image.size() < sizeof(PageNumber)) return MakePageError(page_number);
      next_pages_[page_number] = LoadBigEndian32(image.data());
      return Status();
    });
  }

  PageSource& pages_;
  std::span<const Cell> cells_;
  std::vector<std::vector<PageNumber>> chains_;  // Corresponds to `cells_`.
  std::unordered_map<PageNumber, PageNumber> next_pages_;
};

}  // namespace

Result<TreePages> ListTreePages(PageSource& pages, uint32_t usable_size, PageNumber root_page) {
  TreePages tree;
  tree.leaves.push_back({.page_number = root_page});
  std::vector<bool> is_child;
  Bytes image;
  for (size_t depth = 0; depth < kMaxTreeDepth; ++depth) {
    // All leaves have one depth, so the first page of a level gives the type of the level.
    ASSIGN_OR_RETURN(const BtreePage first_page,
                     ReadBtreePage(pages, usable_size, tree.leaves[0].page_number, image));
    if (depth == 0) tree.is_table = first_page.IsTable();
    if (first_page.IsTable() != tree.is_table) return MakePageError(tree.leaves[0].page_number);
    if (first_page.IsLeaf()) return tree;

    const size_t level_start = tree.interior_pages.size();
    for (const TreeLeaf& parent : tree.leaves) tree.interior_pages.push_back(parent.page_number);
    std::vector<TreeLeaf> children;
    auto parent = tree.leaves.begin();
    const auto add_children = [&, type = first_page.GetType()](PageNumber page_number,
                                                               const Bytes& bytes) {
      const auto page = BtreePage::Parse(bytes.view(), page_number, usable_size);
      if (!page || page->GetType() != type || children.size() > pages.GetPageCount()) {
        return MakePageError(page_number);
      }
      return AppendChildren(pages, *page, *parent++, children);
    };
    RETURN_IF_ERROR(
        pages.ReadPages(std::span(tree.interior_pages).subspan(level_start), add_children));
    tree.leaves = std::move(children);
    is_child.resize(size_t{pages.GetPageCount()} + 1);
    for (const TreeLeaf& child : tree.leaves) {
      if (is_child[child.page_number] || child.page_number == root_page) {
        return MakeError(StatusCode::kCorrupt, "B-tree with root_page={} references a page twice",
                         root_page);
      }
      is_child[child.page_number] = true;
    }
  }
  return MakeError(StatusCode::kCorrupt, "B-tree with root_page={} is deeper than {} levels",
                   root_page, kMaxTreeDepth);
}

Result<std::vector<PageNumber>> ListRecordPages(PageSource& pages, uint32_t usable_size,
                                                PageNumber root_page) {
  ASSIGN_OR_RETURN(TreePages tree, ListTreePages(pages, usable_size, root_page));
  std::vector<PageNumber> page_numbers;
  if (!tree.is_table) page_numbers = std::move(tree.interior_pages);
  for (const TreeLeaf& leaf : tree.leaves) page_numbers.push_back(leaf.page_number);
  return page_numbers;
}

Status PrefetchFirstLeaves(PageSource& pages, uint32_t usable_size,
                           std::vector<PageNumber> root_pages) {
  std::vector<PageNumber> next_level = std::move(root_pages);
  for (size_t depth = 0; depth < kMaxTreeDepth && !next_level.empty(); ++depth) {
    std::vector<PageNumber> level = std::exchange(next_level, {});
    std::erase_if(level, [&](PageNumber page) { return page == 0 || page > pages.GetPageCount(); });
    pages.PrefetchPages(level);
    for (const PageNumber page_number : level) {
      ASSIGN_OR_RETURN(const Bytes image, pages.ReadPage(page_number));
      const auto page = BtreePage::Parse(image.view(), page_number, usable_size);
      if (page && !page->IsLeaf()) next_level.push_back(page->GetChild(0));
    }
  }
  return {};
}

Result<std::vector<Subtree>> FindMarkedSubtrees(PageSource& pages, uint32_t usable_size,
                                                PageNumber root_page,
                                                std::span<const int64_t> rowids,
                                                const std::vector<bool>& is_marked) {
  Bytes image;
  ASSIGN_OR_RETURN(const BtreePage root, ReadBtreePage(pages, usable_size, root_page, image));
  if (!root.IsTable() || is_marked[root_page]) return std::vector{Subtree{root_page}};
  ASSIGN_OR_RETURN(const size_t height, ReadTreeHeight(pages, usable_size, root_page));
  if (height == 0) return std::vector<Subtree>();
  std::map<PageNumber, std::pair<int64_t, size_t>> rowids_and_depths;  // By subtree.
  std::map<PageNumber, std::vector<int64_t>> rowids_by_page;
  rowids_by_page[root_page].assign(rowids.begin(), rowids.end());
  for (size_t depth = 1; depth <= height; ++depth) {
    const auto parents = std::exchange(rowids_by_page, {});
    std::vector<PageNumber> level;
    level.reserve(parents.size());
    for (const auto& parent : parents) level.push_back(parent.first);
    const auto add_children = [&](PageNumber page_number, const BtreePage& page) -> Status {
      for (const int64_t rowid : parents.at(page_number)) {
        const PageNumber child = page.GetChild(page.FindRowidLowerBound(rowid));
        RETURN_IF_ERROR(CheckPageNumber(pages, child));
        if (is_marked[child]) {
          rowids_and_depths[child] = {rowid, depth};
        } else if (depth < height) {
          rowids_by_page[child].push_back(rowid);
        }
      }
      return {};
    };
    RETURN_IF_ERROR(ReadTableInteriorPages(pages, usable_size, level, add_children));
  }
  std::vector<Subtree> subtrees;
  subtrees.reserve(rowids_and_depths.size());
  for (const auto& [page, position] : rowids_and_depths)
    subtrees.push_back({page, position.second});
  std::ranges::sort(subtrees, {},
                    [&](const Subtree& subtree) { return rowids_and_depths[subtree.root_page]; });
  return subtrees;
}

Result<std::vector<PageNumber>> ListSubtreeRecordPages(PageSource& pages, uint32_t usable_size,
                                                       PageNumber root_page,
                                                       std::vector<Subtree> subtrees) {
  if (subtrees.size() == 1 && subtrees[0].depth == 0) {
    return ListRecordPages(pages, usable_size, root_page);
  }
  // All leaves have one depth, so the depth of a page gives its type.
  ASSIGN_OR_RETURN(const size_t height, ReadTreeHeight(pages, usable_size, root_page));
  for (size_t depth = 1; depth < height; ++depth) {
    const std::vector<Subtree> parents = std::exchange(subtrees, {});
    std::vector<PageNumber> level;
    for (const Subtree& parent : parents) {
      RETURN_IF_ERROR(CheckPageNumber(pages, parent.root_page));
      if (parent.depth == depth) level.push_back(parent.root_page);
    }
    auto parent = parents.begin();
    const auto add_children = [&](PageNumber page_number, const BtreePage& page) {
      while (parent->depth != depth) subtrees.push_back(*parent++);
      ++parent;
      for (size_t index = 0; index <= page.GetCellCount(); ++index) {
        subtrees.push_back({page.GetChild(index), depth + 1});
      }
      return subtrees.size() > pages.GetPageCount() ? MakePageError(page_number) : Status();
    };
    RETURN_IF_ERROR(ReadTableInteriorPages(pages, usable_size, level, add_children));
    subtrees.insert(subtrees.end(), parent, parents.end());
  }
  std::vector<PageNumber> leaves;
  for (const Subtree& leaf : subtrees) {
    RETURN_IF_ERROR(CheckPageNumber(pages, leaf.root_page));
    if (leaf.depth != height) return MakePageError(leaf.root_page);
    leaves.push_back(leaf.root_page);
  }
  return leaves;
}

Result<std::vector<PageNumber>> ListOverflowPages(PageSource& pages, const Cell& cell) {
  ASSIGN_OR_RETURN(auto chains, ListOverflowChains(pages, {&cell, 1}));
  return std::move(chains.front());
}

Result<std::vector<std::vector<PageNumber>>> ListOverflowChains(PageSource& pages,
                                                                std::span<const Cell> cells) {
  return OverflowChainWalker(pages, cells).ListChains();
}

Result<std::string> ReadPayload(PageSource& pages, uint32_t usable_size, const Cell& cell) {
  std::string payload(cell.local_payload);
  if (cell.overflow_page_count == 0) return payload;
  ASSIGN_OR_RETURN(const std::vector<PageNumber> chain, ListOverflowPages(pages, cell));
  RETURN_IF_ERROR(pages.ReadPages(chain, [&](PageNumber page_number, const Bytes& image) {
    if (image.size() < usable_size) return MakePageError(page_number);
    payload.append(
        image.view().substr(4, usable_size - 4).substr(0, cell.payload_size - payload.size()));
    return Status();
  }));
  return payload;
}

uint64_t GetSchemaBytes(std::span<const SchemaEntry> entries) {
  uint64_t byte_count = 0;
  for (const SchemaEntry& entry : entries) {
    byte_count += sizeof(entry) + entry.name.size() + entry.table_name.size() + entry.sql.size();
  }
  return byte_count;
}

Status MakeSchemaSizeError(uint64_t max_bytes) {
  return MakeError(StatusCode::kLimitExceeded,
                   "the schema exceeds the limit of {} bytes; drop or shorten some of its tables, "
                   "views or triggers",
                   max_bytes);
}

Result<std::vector<SchemaEntry>> ReadSchema(PageSource& pages, const DatabaseHeader& header,
                                            uint64_t max_bytes) {
  ASSIGN_OR_RETURN(const TreePages tree, ListTreePages(pages, header.usable_size, 1));
  std::vector<SchemaEntry> entries;
  uint64_t schema_bytes = 0;
  uint64_t record_bytes = 0;
  const auto add_entries = [&](PageNumber page_number, const Bytes& image) -> Status {
    const auto page = BtreePage::Parse(image.view(), page_number, header.usable_size);
    if (!page || page->GetType() != PageType::kTableLeaf) return MakePageError(page_number);
    for (size_t index = 0; index < page->GetCellCount(); ++index) {
      const std::optional<Cell> cell = page->GetCell(index);
      if (!cell) return MakePageError(page_number);
      // Only cells that share bytes can exceed the file.
      record_bytes += kCellPointerSize + cell->payload_size;
      if (record_bytes > uint64_t{pages.GetPageCount()} * header.page_size) {
        return MakePageError(page_number);
      }
      // A record is less than four times as large as its entry, also in UTF-16.
      if (cell->payload_size / 4 > max_bytes) return MakeSchemaSizeError(max_bytes);
      std::string long_record;
      if (cell->overflow_page_count > 0) {
        ASSIGN_OR_RETURN(long_record, ReadPayload(pages, header.usable_size, *cell));
      }
      entries.push_back(
          ParseSchemaRow(long_record.empty() ? cell->local_payload : long_record, header.encoding));
      schema_bytes += GetSchemaBytes({&entries.back(), 1});
      if (schema_bytes > max_bytes) return MakeSchemaSizeError(max_bytes);
    }
    return {};
  };
  std::vector<PageNumber> leaves(tree.leaves.size());
  std::ranges::transform(tree.leaves, leaves.begin(), &TreeLeaf::page_number);
  RETURN_IF_ERROR(pages.ReadPages(leaves, add_entries));
  return entries;
}

}  // namespace coldpage
