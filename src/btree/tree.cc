#include "btree/tree.h"

#include <algorithm>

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

bool HasDuplicatePages(const TreePages& tree) {
  std::vector<PageNumber> page_numbers = tree.interior_pages;
  for (const TreeLeaf& leaf : tree.leaves) page_numbers.push_back(leaf.page_number);
  std::sort(page_numbers.begin(), page_numbers.end());
  return std::adjacent_find(page_numbers.begin(), page_numbers.end()) != page_numbers.end();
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

}  // namespace

Result<TreePages> ListTreePages(PageSource& pages, uint32_t usable_size, PageNumber root_page) {
  TreePages tree;
  tree.leaves.push_back({.page_number = root_page});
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
    pages.PrefetchPages(std::span(tree.interior_pages).subspan(level_start));
    std::vector<TreeLeaf> children;
    for (const TreeLeaf& parent : tree.leaves) {
      ASSIGN_OR_RETURN(const BtreePage page,
                       ReadBtreePage(pages, usable_size, parent.page_number, image));
      if (page.GetType() != first_page.GetType() || children.size() > pages.GetPageCount()) {
        return MakePageError(parent.page_number);
      }
      RETURN_IF_ERROR(AppendChildren(pages, page, parent, children));
    }
    tree.leaves = std::move(children);
    if (HasDuplicatePages(tree)) {
      return MakeError(StatusCode::kCorrupt, "B-tree with root_page={} references a page twice",
                       root_page);
    }
  }
  return MakeError(StatusCode::kCorrupt, "B-tree with root_page={} is deeper than {} levels",
                   root_page, kMaxTreeDepth);
}

Result<std::vector<PageNumber>> ListOverflowPages(PageSource& pages, const Cell& cell) {
  if (cell.overflow_page_count > pages.GetPageCount()) {
    return MakeError(StatusCode::kCorrupt, "cell has overflow_page_count={} with page_count={}",
                     cell.overflow_page_count, pages.GetPageCount());
  }
  std::vector<PageNumber> chain;
  for (PageNumber page_number = cell.first_overflow_page; cell.overflow_page_count != 0;) {
    RETURN_IF_ERROR(CheckPageNumber(pages, page_number));
    chain.push_back(page_number);
    if (chain.size() == cell.overflow_page_count) break;
    ASSIGN_OR_RETURN(const Bytes image, pages.ReadPage(page_number));
    if (image.size() < 4) return MakePageError(page_number);
    page_number = LoadBigEndian32(image.data());
  }
  return chain;
}

Result<std::string> ReadPayload(PageSource& pages, uint32_t usable_size, const Cell& cell) {
  ASSIGN_OR_RETURN(const std::vector<PageNumber> chain, ListOverflowPages(pages, cell));
  std::string payload(cell.local_payload);
  for (const PageNumber page_number : chain) {
    ASSIGN_OR_RETURN(const Bytes image, pages.ReadPage(page_number));
    if (image.size() < usable_size) return MakePageError(page_number);
    payload.append(
        image.view().substr(4, usable_size - 4).substr(0, cell.payload_size - payload.size()));
  }
  return payload;
}

Result<std::vector<SchemaEntry>> ReadSchema(PageSource& pages, const DatabaseHeader& header) {
  ASSIGN_OR_RETURN(const TreePages tree, ListTreePages(pages, header.usable_size, 1));
  std::vector<SchemaEntry> entries;
  uint64_t schema_bytes = 0;
  Bytes image;
  for (const TreeLeaf& leaf : tree.leaves) {
    ASSIGN_OR_RETURN(const BtreePage page,
                     ReadBtreePage(pages, header.usable_size, leaf.page_number, image));
    if (page.GetType() != PageType::kTableLeaf) return MakePageError(leaf.page_number);
    for (size_t index = 0; index < page.GetCellCount(); ++index) {
      const std::optional<Cell> cell = page.GetCell(index);
      if (!cell) return MakePageError(leaf.page_number);
      schema_bytes += sizeof(SchemaEntry) + cell->payload_size;
      if (schema_bytes > kMaxSchemaBytes) {
        return MakeError(StatusCode::kCorrupt, "the schema exceeds {} bytes", kMaxSchemaBytes);
      }
      ASSIGN_OR_RETURN(const std::string record, ReadPayload(pages, header.usable_size, *cell));
      entries.push_back(ParseSchemaRow(record, header.encoding));
    }
  }
  return entries;
}

}  // namespace coldpage
