#include "pack/shadow_table_pages.h"

#include <map>
#include <set>

#include "btree/record.h"
#include "btree/rtree_node.h"
#include "btree/text_encoding.h"
#include "btree/virtual_table_definition.h"

namespace coldpage {
namespace {

constexpr int64_t kFts5StructureRowid = 10;
constexpr int kLeavesEndBlockColumn = 3;  // Of %_segdir.
constexpr int kEndBlockColumn = 4;
// An FTS3 interior node has hundreds of children, so this covers an index of several gigabytes.
constexpr size_t kMaxFts3InteriorNodeCount = 4096;
constexpr size_t kMaxSegmentDirectoryLeafCount = 256;
// The nodes of a level are scattered, so each costs a page of the boot hint. This admits the
// children of a root, which has at most 51, and the next level only in a small tree.
constexpr size_t kMaxRtreeLevelNodeCount = 64;

// Collects the reads of many independent lookups into batches. A page reads as kCorrupt until
// LoadMissingPages has loaded it, and the caller then repeats its lookups.
class DeferredPageSource final : public PageSource {
 public:
  explicit DeferredPageSource(PageSource& source) : source_(source) {}

  uint32_t GetPageSize() const override { return source_.GetPageSize(); }
  uint32_t GetPageCount() const override { return source_.GetPageCount(); }
  Result<Bytes> ReadPage(PageNumber page_number) override {
    if (const auto page = pages_.find(page_number); page != pages_.end()) return page->second;
    missing_pages_.insert(page_number);
    return Status(StatusCode::kCorrupt, "the page is not loaded");
  }
  void PrefetchPages(std::span<const PageNumber> page_numbers) override {
    for (const PageNumber page_number : page_numbers) std::ignore = ReadPage(page_number);
  }

  bool HasMissingPages() const { return !missing_pages_.empty(); }
  Status LoadMissingPages() {
    const std::vector<PageNumber> page_numbers(missing_pages_.begin(), missing_pages_.end());
    missing_pages_.clear();
    for (const PageNumber page_number : page_numbers) pages_.try_emplace(page_number);
    const Status status =
        source_.ReadPages(page_numbers, [&](PageNumber page_number, const Bytes& page) {
          pages_[page_number] = page;
          return Status();
        });
    // A damaged page stays empty, like one of a malformed tree.
    return status.code() == StatusCode::kCorrupt ? Status() : status;
  }

 private:
  PageSource& source_;
  std::map<PageNumber, Bytes> pages_;
  std::set<PageNumber> missing_pages_;
};

// Reads rows by rowid. A malformed tree has fewer rows.
class RowReader {
 public:
  RowReader(PageSource& source, uint32_t usable_size, PageNumber root_page)
      : source_(source), usable_size_(usable_size), root_page_(root_page) {}

  // Only the first call reads a leaf, which can be a store request.
  TreeLeaf FindLeaf(int64_t rowid) {
    TreeLeaf leaf{root_page_};
    for (size_t depth = 0; depth < height_; ++depth) {
      const std::optional<BtreePage> page = ReadPage(leaf.page_number);
      if (!page) return {};
      if (page->IsLeaf()) {
        height_ = depth;
        break;
      }
      const size_t child_index = page->FindRowidLowerBound(rowid);
      if (const auto cell = page->GetCell(child_index)) leaf.max_rowid = cell->rowid;
      leaf.page_number = page->GetChild(child_index);
    }
    return leaf;
  }

  // Returns the records in the leaf: all of them, or only that of `rowid`.
  std::vector<std::string> ReadRecords(PageNumber leaf_page, std::optional<int64_t> rowid) {
    std::vector<std::string> records;
    const std::optional<BtreePage> page = ReadPage(leaf_page);
    for (size_t index = 0; page && index < page->GetCellCount(); ++index) {
      const std::optional<Cell> cell = page->GetCell(index);
      // The modules limit a node to the page size.
      if (!cell || cell->rowid != rowid.value_or(cell->rowid) || cell->overflow_page_count > 2) {
        continue;
      }
      records.push_back(GetValue(ReadPayload(source_, usable_size_, *cell)));
    }
    return records;
  }

  std::vector<PageNumber> ListLeaves(size_t max_leaf_count) {
    std::vector<PageNumber> pages;
    if (root_page_ == 0) return pages;
    for (const TreeLeaf& leaf : GetValue(ListTreePages(source_, usable_size_, root_page_)).leaves) {
      pages.push_back(leaf.page_number);
    }
    if (pages.size() > max_leaf_count) pages.clear();
    return pages;
  }

 private:
  template <typename T>
  static T GetValue(Result<T> result) {
    return result.ok() ? *std::move(result) : T();
  }

  // The result is valid until the next call.
  std::optional<BtreePage> ReadPage(PageNumber page_number) {
    if (page_number == 0 || page_number > source_.GetPageCount()) return {};
    image_ = GetValue(source_.ReadPage(page_number));
    const auto page = BtreePage::Parse(image_.view(), page_number, usable_size_);
    return page && page->IsTable() ? page : std::nullopt;
  }

  PageSource& source_;
  uint32_t usable_size_;
  PageNumber root_page_;
  size_t height_ = kMaxTreeDepth;
  Bytes image_;
};

class ShadowPageLister {
 public:
  ShadowPageLister(PageSource& source, const DatabaseHeader& header)
      : source_(source), header_(header) {}

  std::vector<std::vector<PageNumber>> ListPages(const std::vector<SchemaEntry>& schema) && {
    if (std::ranges::none_of(schema, IsVirtualTable)) return groups_;
    for (const SchemaEntry& entry : schema) root_pages_[entry.name] = entry.root_page;
    for (const SchemaEntry& entry : schema) {
      if (!IsVirtualTable(entry)) continue;
      const VirtualTableDefinition table(entry);
      if (table.IsFts3()) AddFts3Pages(table.name);
      if (table.IsRtree()) AddRtreePages(table);
      if (table.IsFts5()) {
        groups_.push_back(
            {OpenTree(table.name + "_data").FindLeaf(kFts5StructureRowid).page_number});
      }
    }
    return std::move(groups_);
  }

 private:
  // A malformed schema can repeat a root page, so a tree is empty when it is opened again.
  RowReader OpenTree(const std::string& name) {
    const PageNumber root_page = root_pages_[name];
    const bool is_new = opened_root_pages_.insert(root_page).second;
    return {source_, header_.usable_size, is_new ? root_page : 0};
  }

  // The end block is an integer, or a text with that integer and a size.
  int64_t ReadBlockId(std::string_view record, int column) const {
    const Value value = ReadRecordColumn(record, column).value_or(Value());
    const std::string text = ConvertToUtf8(value.bytes, header_.encoding);
    const int64_t block_id =
        ParseNumber<int64_t>(text.substr(0, text.find(' '))).value_or(value.integer);
    return std::clamp<int64_t>(block_id, 0, INT64_MAX / 2);
  }

  // %_segdir has the root of each segment. Its other interior nodes are the rows of %_segments
  // between its last leaf and its end block.
  void AddFts3Pages(const std::string& name) {
    RowReader directory = OpenTree(name + "_segdir");
    RowReader blocks = OpenTree(name + "_segments");
    groups_.push_back(OpenTree("sqlite_autoindex_" + name + "_segdir_1")
                          .ListLeaves(kMaxSegmentDirectoryLeafCount));
    groups_.push_back(directory.ListLeaves(kMaxSegmentDirectoryLeafCount));
    std::set<PageNumber> pages;
    size_t node_count = 0;
    for (const PageNumber directory_leaf : groups_.back()) {
      for (const std::string& record : directory.ReadRecords(directory_leaf, std::nullopt)) {
        const int64_t end_block = ReadBlockId(record, kEndBlockColumn);
        for (int64_t block_id = ReadBlockId(record, kLeavesEndBlockColumn);
             block_id < end_block && ++node_count <= kMaxFts3InteriorNodeCount;) {
          const TreeLeaf leaf = blocks.FindLeaf(block_id + 1);
          pages.insert(leaf.page_number);
          block_id = leaf.max_rowid;
        }
      }
    }
    groups_.emplace_back(pages.begin(), pages.end());
  }

  void AddRtreePages(const VirtualTableDefinition& table) {
    RowReader nodes = OpenTree(table.name + "_node");
    std::set<int64_t> node_ids = {RtreeNode::kRootId};
    for (std::optional<int> height; !node_ids.empty() && node_ids.size() <= kMaxRtreeLevelNodeCount;
         height = height.value_or(0) - 1) {
      std::set<PageNumber> pages;
      for (const int64_t node_id : std::exchange(node_ids, {})) {
        const PageNumber leaf_page = *pages.insert(nodes.FindLeaf(node_id).page_number).first;
        if (height.value_or(2) < 2 || node_ids.size() > kMaxRtreeLevelNodeCount) continue;
        for (const std::string& record : nodes.ReadRecords(leaf_page, node_id)) {
          const RtreeNode node(ReadRecordColumn(record, 1).value_or(Value()).bytes,
                               table.CountRtreeCoordinates());
          if (!height) height = node.GetDepth();
          for (size_t index = 0; height >= 2 && index < node.GetCellCount(); ++index) {
            node_ids.insert(node.GetId(index));
          }
        }
      }
      groups_.emplace_back(pages.begin(), pages.end());
    }
  }

  PageSource& source_;
  const DatabaseHeader& header_;
  std::map<std::string, PageNumber> root_pages_;
  std::set<PageNumber> opened_root_pages_;
  std::vector<std::vector<PageNumber>> groups_;
};

}  // namespace

Result<std::vector<std::vector<PageNumber>>> ListShadowTableInteriorPages(
    PageSource& source, const DatabaseHeader& header, const std::vector<SchemaEntry>& schema) {
  DeferredPageSource deferred_source(source);
  for (;;) {
    auto groups = ShadowPageLister(deferred_source, header).ListPages(schema);
    if (!deferred_source.HasMissingPages()) return groups;
    RETURN_IF_ERROR(deferred_source.LoadMissingPages());
  }
}

}  // namespace coldpage
