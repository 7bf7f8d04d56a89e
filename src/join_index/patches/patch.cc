#include "join_index/patches/patch.h"

#include <algorithm>
#include <climits>
#include <deque>
#include <map>
#include <numeric>
#include <unordered_map>

#include "btree/page.h"
#include "btree/record.h"
#include "btree/sqlite_coding.h"
#include "btree/tree.h"
#include "join_index/builder/source_tree.h"
#include "join_index/format/json_projection.h"
#include "join_index/format/key_prefix.h"
#include "join_index/reader/patch_set.h"

namespace coldpage {
namespace {

// A commit does not know which columns have sections. A literal keeps what can be a key or a state.
constexpr size_t kMaxPatchStateBytes = 24;
constexpr size_t kMaxIdentifierBytes = 80;  // A UUID in UTF-16 has 72.
constexpr int64_t kMaxStateInteger = 15;
constexpr size_t kMinPatchIdentifierBytes = 12;
constexpr size_t kMinIndexKeyBytes = 40;
constexpr size_t kIndexKeyMarginBytes = 8;  // For keys that are inserted beside this one later.
// A chain is followed up to four times. Only cells that share a chain, or a cycle, need many more.
constexpr size_t kMaxFollowedLinksPerPage = 64;

enum Image : uint8_t { kOldImage, kNewImage };

struct CommitPage {
  const ChangedPage* change = nullptr;
  std::optional<BtreePage> old_page;
  std::optional<BtreePage> new_page;
  bool has_changed_parent = false;
  std::vector<std::string_view> old_cells;
  std::vector<std::string_view> new_cells;
  // The cells that both images start and end with.
  size_t common_prefix_count = 0;
  size_t common_suffix_count = 0;
  bool is_malformed = false;
};

struct CellSource {
  const CommitPage* page = nullptr;
  size_t cell_index = 0;
};

// The old cells that can have moved, by their bytes.
using CellSourceMap = std::unordered_map<std::string_view, CellSource>;

bool ListCells(const BtreePage& page, size_t usable_size, std::vector<std::string_view>& cells) {
  cells.reserve(page.GetCellCount());
  for (size_t index = 0; index < page.GetCellCount(); ++index) {
    const std::optional<Cell> cell = page.GetCell(index);
    if (!cell || cell->bytes.size() > usable_size) return false;
    usable_size -= cell->bytes.size();  // Cells that overlap exceed the page.
    cells.push_back(cell->bytes);
  }
  return true;
}

Cell GetCellOrEmpty(const std::optional<BtreePage>& page, size_t cell_index) {
  return page ? page->GetCell(cell_index).value_or(Cell{}) : Cell{};
}

Value TruncateTableValue(const Value& value) {
  const bool has_space =
      value.type == ValueType::kText &&
      value.bytes.substr(0, kMaxIdentifierBytes).find(' ') != std::string_view::npos;
  return value.bytes.size() <= (has_space ? kMaxPatchStateBytes : kMaxIdentifierBytes)
             ? value
             : TruncateValue(value, 0);
}

// A value on an overflow page can change without a patch, so only one that resembles a key is kept.
bool ResemblesIdentifier(const Value& value) {
  if (value.type == ValueType::kInteger) return value.integer > kMaxStateInteger;
  return value.IsExact() && value.bytes.size() >= kMinPatchIdentifierBytes;
}

// Returns an empty string unless `value` is a JSON object that is too long to be kept whole.
std::string ProjectIdentifiers(const Value& value) {
  if (TruncateTableValue(value).IsExact()) return {};
  return ProjectJson(value, [](std::string_view, const Value& member) {
    return ResemblesIdentifier(TruncateTableValue(member)) ? std::optional(member) : std::nullopt;
  });
}

Value TruncateIndexValue(const Value& value, const CommitPage& page, size_t cell_index,
                         size_t column) {
  if (value.bytes.size() <= kMinIndexKeyBytes) return value;
  size_t length = kMinIndexKeyBytes;
  for (const size_t neighbor_index : {cell_index - 1, cell_index + 1}) {
    const std::string_view record = GetCellOrEmpty(page.new_page, neighbor_index).local_payload;
    const Value neighbor = ReadRecordColumn(record, column).value_or(Value{});
    length = std::max(length, ComputeDistinguishingLength(value, neighbor) + kIndexKeyMarginBytes);
  }
  return TruncateValue(value, length);
}

class PatchBuilder {
 public:
  PatchBuilder(std::span<const ChangedPage> changes, uint32_t usable_size)
      : usable_size_(usable_size) {
    for (const ChangedPage& change : changes) {
      pages_.push_back(
          {&change, BtreePage::Parse(change.old_image.view(), change.page_number, usable_size),
           BtreePage::Parse(change.new_image.view(), change.page_number, usable_size)});
    }
    std::ranges::sort(pages_, {}, GetPageNumber);
    for (const CommitPage& page : pages_) page_numbers_.push_back(GetPageNumber(page));
    group_parents_.resize(2 * pages_.size());
    std::iota(group_parents_.begin(), group_parents_.end(), 0);
  }

  std::string EncodePatch() {
    GroupImages();
    for (size_t index = 0; index < pages_.size(); ++index) CompareImages(index);
    PatchWriter writer;
    std::vector<PageRange> unknown_ranges;
    for (size_t index = 0; index < pages_.size(); ++index) {
      const CommitPage& page = pages_[index];
      if (!page.new_page || !page.new_page->IsLeaf()) continue;
      const bool is_table = page.new_page->IsTable();
      if (page.is_malformed) {
        unknown_ranges.push_back({page_numbers_[index], page_numbers_[index]});
      } else {
        writer.AddLeaf(page_numbers_[index], is_table,
                       DescribeLeaf(page, is_table, sources_[FindGroup(index, kNewImage)]));
      }
    }
    return writer.EncodePatch(std::move(unknown_ranges));
  }

 private:
  static PageNumber GetPageNumber(const CommitPage& page) { return page.change->page_number; }

  std::optional<size_t> FindPageIndex(PageNumber page_number) const {
    const auto position = std::ranges::lower_bound(page_numbers_, page_number);
    if (position == page_numbers_.end() || *position != page_number) return std::nullopt;
    return position - page_numbers_.begin();
  }

  size_t FindGroup(size_t page_index, Image image) {
    size_t node = 2 * page_index + image;
    while (group_parents_[node] != node)
      node = group_parents_[node] = group_parents_[group_parents_[node]];
    return node;
  }

  void GroupChildren(size_t parent_index, Image image, const std::optional<BtreePage>& parent) {
    if (!parent || parent->IsLeaf()) return;
    for (size_t index = 0; index <= parent->GetCellCount(); ++index) {
      const std::optional<size_t> child_index = FindPageIndex(parent->GetChild(index));
      if (!child_index) continue;
      pages_[*child_index].has_changed_parent = true;
      group_parents_[FindGroup(*child_index, image)] = FindGroup(parent_index, image);
    }
  }

  // Cells move between leaves only when their parent changes too. Matching within such groups
  // keeps a run from naming an equal cell of another tree, or a stale cell of a free page.
  void GroupImages() {
    for (size_t index = 0; index < pages_.size(); ++index) {
      GroupChildren(index, kOldImage, pages_[index].old_page);
      GroupChildren(index, kNewImage, pages_[index].new_page);
    }
    for (size_t index = 0; index < pages_.size(); ++index) {
      const CommitPage& page = pages_[index];
      if (!page.old_page || !page.new_page) continue;
      // A root that splits can belong to a tree with no section, so its cells become literals.
      const bool is_split_root = page.old_page->IsLeaf() && !page.new_page->IsLeaf();
      const bool stays_interior = !page.old_page->IsLeaf() && !page.new_page->IsLeaf();
      if (stays_interior || (!page.has_changed_parent && !is_split_root)) {
        group_parents_[FindGroup(index, kOldImage)] = FindGroup(index, kNewImage);
      }
    }
  }

  void CompareImages(size_t page_index) {
    CommitPage& page = pages_[page_index];
    const bool is_leaf = page.new_page && page.new_page->IsLeaf();
    if (is_leaf) page.is_malformed = !ListCells(*page.new_page, usable_size_, page.new_cells);
    if (!page.old_page) return;
    const size_t group = FindGroup(page_index, kOldImage);
    if (!page.old_page->IsLeaf()) {
      if (!page.has_changed_parent) top_pages_[group] = GetPageNumber(page);
      return;
    }
    if (!ListCells(*page.old_page, usable_size_, page.old_cells)) return page.old_cells.clear();
    const auto& old_cells = page.old_cells;
    const auto& new_cells = page.new_cells;
    if (is_leaf && page.old_page->GetType() == page.new_page->GetType() &&
        group == FindGroup(page_index, kNewImage)) {
      page.common_prefix_count =
          std::ranges::mismatch(old_cells, new_cells).in1 - old_cells.begin();
      const auto prefix_count = static_cast<ptrdiff_t>(page.common_prefix_count);
      page.common_suffix_count = std::mismatch(old_cells.rbegin(), old_cells.rend() - prefix_count,
                                               new_cells.rbegin(), new_cells.rend() - prefix_count)
                                     .first -
                                 old_cells.rbegin();
    }
    for (size_t index = page.common_prefix_count;
         index + page.common_suffix_count < old_cells.size(); ++index) {
      sources_[group].try_emplace(old_cells[index], CellSource{&page, index});
      const Cell cell = GetCellOrEmpty(page.old_page, index);
      if (cell.overflow_page_count > 1) chain_sources_[cell.first_overflow_page] = {&page, index};
    }
  }

  static CellSource FindSource(const CommitPage& page, size_t cell_index,
                               const CellSourceMap& sources) {
    if (cell_index < page.common_prefix_count) return {&page, cell_index};
    const size_t distance_to_end = page.new_cells.size() - cell_index;
    if (distance_to_end <= page.common_suffix_count)
      return {&page, page.old_cells.size() - distance_to_end};
    const auto entry = sources.find(page.new_cells[cell_index]);
    return entry == sources.end() ? CellSource{} : entry->second;
  }

  // Follows the chain as far as this commit wrote it.
  OverflowChain FollowChain(const Cell& cell) const {
    if (cell.overflow_page_count == 0) return {};
    OverflowChain chain{static_cast<int>(CountLocalColumns(cell.local_payload)),
                        {cell.first_overflow_page}};
    while (chain.pages.size() < std::min<size_t>(cell.overflow_page_count, pages_.size() + 1)) {
      const std::optional<size_t> index = FindPageIndex(chain.pages.back());
      if (!index || pages_[*index].change->new_image.size() < 4) break;
      if (++followed_link_count_ > kMaxFollowedLinksPerPage * pages_.size()) break;
      chain.pages.push_back(LoadBigEndian32(pages_[*index].change->new_image.data()));
    }
    return chain;
  }

  // Returns the payload as far as this commit wrote its overflow pages.
  std::string AssemblePayload(const Cell& cell) const {
    std::string payload(cell.local_payload);
    for (const PageNumber page_number : FollowChain(cell).pages) {
      const std::optional<size_t> index = FindPageIndex(page_number);
      if (!index || pages_[*index].change->new_image.size() < usable_size_) break;
      payload.append(pages_[*index].change->new_image.view().substr(4, usable_size_ - 4));
    }
    return payload;
  }

  // A rewritten value can keep the bytes of its cell and still get other overflow pages.
  bool HasRewrittenChain(const Cell& cell) const {
    return cell.overflow_page_count > 1 &&
           FollowChain(cell).pages.size() == cell.overflow_page_count;
  }

  // Returns the old cell that `cell` overwrote in place. Such a write skips the overflow pages
  // that it does not change.
  CellSource FindChainSource(const Cell& cell) const {
    const auto entry = chain_sources_.find(cell.first_overflow_page);
    if (entry == chain_sources_.end() || HasRewrittenChain(cell)) return {};
    const Cell old_cell = GetCellOrEmpty(entry->second.page->old_page, entry->second.cell_index);
    return old_cell.rowid == cell.rowid && old_cell.payload_size == cell.payload_size
               ? entry->second
               : CellSource{};
  }

  // Returns the leaf that held `rowid` before, in the table of `page`, if its old image is not part
  // of this commit. SQLite does not always write a leaf that a merge frees. Returns zero otherwise.
  PageNumber FindUnseenLeaf(const CommitPage& page, int64_t rowid) {
    const auto top = top_pages_.find(FindGroup(&page - pages_.data(), kNewImage));
    if (top == top_pages_.end()) return 0;
    PageNumber page_number = top->second;
    for (size_t depth = 0; depth < kMaxTreeDepth; ++depth) {
      const std::optional<size_t> index = FindPageIndex(page_number);
      if (!index) return page_number;
      const std::optional<BtreePage>& old_page = pages_[*index].old_page;
      if (!old_page) return page_number;
      if (old_page->GetType() != PageType::kTableInterior) break;
      page_number = old_page->GetChild(old_page->FindRowidLowerBound(rowid));
    }
    return 0;
  }

  LeafPiece CreateLiteral(const CommitPage& page, bool is_table, size_t cell_index) {
    const Cell cell = GetCellOrEmpty(page.new_page, cell_index);
    std::vector<Value> values;
    RecordReader reader(cell.local_payload);
    while (reader.HasNext()) {
      const Value value = reader.ReadNext();
      if (std::string projection = ProjectIdentifiers(value); !projection.empty()) {
        values.push_back(CreateProjectionValue(literals_.emplace_back(std::move(projection))));
        continue;
      }
      values.push_back(is_table ? TruncateTableValue(value)
                                : TruncateIndexValue(value, page, cell_index, values.size()));
    }
    const std::string payload =
        is_table && HasOverflowColumns(cell, INT_MAX) ? AssemblePayload(cell) : "";
    RecordReader whole_reader(payload);
    for (size_t column = 0; column < values.size() && whole_reader.HasNext(); ++column) {
      const Value value = TruncateTableValue(whole_reader.ReadNext());
      if (ResemblesIdentifier(value)) values[column] = value;
    }
    LeafPiece piece{
        0, cell.rowid, cell.rowid,
        literals_.emplace_back(EncodeLiteralCell(values, !reader.IsHeaderIncomplete()))};
    if (const CellSource source = FindChainSource(cell); source.page != nullptr) {
      piece.source_page = GetPageNumber(*source.page);
      if (!is_table) piece.first = piece.last = static_cast<int64_t>(source.cell_index);
      return piece;
    }
    const OverflowChain chain = FollowChain(cell);
    if (is_table && chain.pages.size() < cell.overflow_page_count)
      piece.source_page = FindUnseenLeaf(page, cell.rowid);
    if (!piece.HasSource()) piece.chain = literals_.emplace_back(EncodeLiteralChain(chain));
    return piece;
  }

  std::vector<LeafPiece> DescribeLeaf(const CommitPage& page, bool is_table,
                                      const CellSourceMap& sources) {
    std::vector<LeafPiece> pieces;
    CellSource previous;
    for (size_t index = 0; index < page.new_cells.size(); ++index) {
      CellSource source = FindSource(page, index, sources);
      const Cell cell = is_table ? GetCellOrEmpty(page.new_page, index) : Cell{};
      if (HasRewrittenChain(cell)) source = {};
      const int64_t key = is_table ? cell.rowid : static_cast<int64_t>(source.cell_index);
      if (source.page == nullptr) {
        pieces.push_back(CreateLiteral(page, is_table, index));
      } else if (source.page == previous.page && source.cell_index == previous.cell_index + 1) {
        pieces.back().last = key;
      } else {
        pieces.push_back({GetPageNumber(*source.page), key, key});
      }
      previous = source;
    }
    return pieces;
  }

  uint32_t usable_size_;
  std::vector<CommitPage> pages_;  // By page number.
  std::vector<PageNumber> page_numbers_;
  std::vector<size_t> group_parents_;        // A disjoint-set forest over both images of `pages_`.
  std::map<size_t, CellSourceMap> sources_;  // By group.
  std::map<PageNumber, CellSource> chain_sources_;  // By first overflow page.
  std::map<size_t, PageNumber> top_pages_;          // The highest old interior page of each group.
  std::deque<std::string> literals_;
  mutable size_t followed_link_count_ = 0;
};

}  // namespace

std::string ComputeJoinIndexPatch(std::span<const ChangedPage> pages, uint32_t usable_size) {
  return PatchBuilder(pages, usable_size).EncodePatch();
}

std::string CreateInvalidatingPatch(std::span<const PageNumber> page_numbers) {
  std::vector<PageRange> ranges;
  for (const PageNumber page_number : page_numbers) ranges.push_back({page_number, page_number});
  return PatchWriter().EncodePatch(std::move(ranges));
}

std::string ComposeJoinIndexPatches(std::span<const Bytes> patches) {
  return PatchSet(patches).ComposePatch();
}

}  // namespace coldpage
