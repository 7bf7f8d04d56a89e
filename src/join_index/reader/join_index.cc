#include "join_index/reader/join_index.h"

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <unordered_map>

#include "join_index/format/overflow_section.h"
#include "join_index/reader/section_catalog.h"

namespace coldpage {
namespace {

struct ColumnLocation {
  size_t section_index = 0;
  size_t slot = 0;
};

std::optional<ColumnLocation> LocateColumn(const TreeEntry& tree, int column) {
  if (column == kRowidColumn && !tree.is_table) column = tree.rowid_position;
  std::optional<ColumnLocation> location;
  for (size_t index = 0; index < tree.sections.size(); ++index) {
    const SectionEntry& section = tree.sections[index];
    if (section.IsOverflow()) {
      if (column == kOverflowColumn) return ColumnLocation{index};
    } else if (column == kRowidColumn && tree.is_table) {
      // Every section of a table has its rowids.
      if (!location || section.size < tree.sections[location->section_index].size)
        location = {index};
    }
    for (size_t slot = 0; slot < section.columns.size(); ++slot) {
      if (section.columns[slot].position == column) return ColumnLocation{index, slot};
    }
  }
  return location;
}

// The sections of one tree. A section that is not available is requested again at its next use.
class TreeReader {
 public:
  TreeReader(SectionCatalog& catalog, const TreeEntry& tree, size_t& decoded_bytes)
      : catalog_(catalog),
        tree_(tree),
        decoded_bytes_(decoded_bytes),
        cursors_(tree.sections.size()) {}

  bool IsTable() const { return tree_.is_table; }

  TreeUsage GetUsage() const {
    return {row_count_ - std::min(row_count_, 2 * max_run_row_count_), has_absent_rows_};
  }

  // As LocateColumn, which searches all sections, but only once for each column.
  std::optional<ColumnLocation> FindColumn(int column) {
    const auto [entry, is_new] = column_locations_.try_emplace(column);
    if (is_new) entry->second = LocateColumn(tree_, column);
    return entry->second;
  }

  // Returns the rows of a run, or nullopt if no available section has them.
  std::optional<RowRange> FindRows(const LeafPiece& run) {
    if (row_section_indexes_.empty()) LoadRowSections();
    for (const size_t index : row_section_indexes_) {
      const std::optional<RowRange> rows = FindSectionRows(index, run);
      if (!rows) continue;
      row_count_ += rows->size();
      max_run_row_count_ = std::max(max_run_row_count_, rows->size());
      return rows;
    }
    has_absent_rows_ |= !row_section_indexes_.empty() && IsPartial(row_section_indexes_[0]);
    return std::nullopt;
  }

  // Requires that FindRows returned `row`.
  Value GetValue(uint64_t row, int column) {
    if (column == kRowidColumn && tree_.is_table) return GetTableRowid(row);
    // A loop reads the same few columns of every row.
    LoadedColumn& loaded = loaded_columns_[static_cast<size_t>(column) % loaded_columns_.size()];
    if (loaded.column != column || loaded.cursor == nullptr) {
      const std::optional<ColumnLocation> location =
          column == kOverflowColumn ? std::nullopt : FindColumn(column);
      SectionCursor* cursor = location ? LoadCursor(location->section_index) : nullptr;
      if (cursor == nullptr) return {};
      loaded = {column, cursor, location->slot};
    }
    const Value value = loaded.cursor->GetValue(row, loaded.slot);
    has_absent_rows_ |= value.type == ValueType::kUnknown && !loaded.cursor->HasValues(row);
    return value;
  }

  bool HasIndexRowid(RowRange rows, int64_t rowid) {
    const std::optional<ColumnLocation> location = FindColumn(kRowidColumn);
    SectionCursor* cursor = location ? LoadCursor(location->section_index) : nullptr;
    return cursor != nullptr && cursor->HasInteger(rows, location->slot, rowid);
  }

  void AppendOverflowChains(const LeafPiece& run, std::vector<OverflowChain>& chains) {
    const std::optional<ColumnLocation> location = FindColumn(kOverflowColumn);
    SectionCursor* cursor = location ? LoadCursor(location->section_index) : nullptr;
    if (cursor == nullptr) return;
    for (OverflowRow& row :
         FindOverflowRows(*cursor, tree_.is_table, run.source_page, run.first, run.last)) {
      chains.push_back(std::move(row.chain));
    }
  }

 private:
  struct LoadedColumn {
    int column = 0;
    SectionCursor* cursor = nullptr;
    size_t slot = 0;
  };

  SectionCursor* LoadCursor(size_t index) {
    if (!cursors_[index]) {
      if (auto section = catalog_.LoadAvailableParts(tree_, tree_.sections[index])) {
        cursors_[index] = std::make_unique<SectionCursor>(std::move(section), &decoded_bytes_);
      }
    }
    return cursors_[index].get();
  }

  bool IsPartial(size_t index) const { return cursors_[index]->GetSection().is_partial; }

  // Any section but the overflow section can address rows. Embedded ones are tried first. One
  // complete section suffices, and otherwise each partial one can have other rows.
  void LoadRowSections() {
    for (const bool is_external : {false, true}) {
      for (size_t index = 0; index < cursors_.size(); ++index) {
        const SectionEntry& section = tree_.sections[index];
        if (section.IsOverflow() || section.bytes.empty() != is_external ||
            LoadCursor(index) == nullptr) {
          continue;
        }
        if (!IsPartial(index)) return row_section_indexes_.assign(1, index);
        row_section_indexes_.push_back(index);
      }
    }
  }

  std::optional<RowRange> FindSectionRows(size_t index, const LeafPiece& run) {
    SectionCursor& cursor = *cursors_[index];
    if (tree_.is_table) {
      const RowRange rows = cursor.FindRowidRange(run.first, run.last);
      return rows.size() == 0 && IsPartial(index) ? std::nullopt : std::optional(rows);
    }
    const std::optional<RowRange> rows = cursor.FindLeafRows(run.source_page);
    if (!rows) return std::nullopt;
    if (IsPartial(index) && !(cursor.HasValues(rows->begin) && cursor.HasValues(rows->end - 1))) {
      return std::nullopt;
    }
    return RowRange{std::min(rows->begin + run.first, rows->end),
                    std::min(rows->begin + run.last + 1, rows->end)};
  }

  Value GetTableRowid(uint64_t row) {
    for (const size_t index : row_section_indexes_) {
      if (const Value rowid = cursors_[index]->GetRowid(row); rowid.IsExact()) return rowid;
    }
    return {};
  }

  SectionCatalog& catalog_;
  const TreeEntry& tree_;
  size_t& decoded_bytes_;
  boost::unordered_flat_map<int, std::optional<ColumnLocation>> column_locations_;
  std::vector<std::unique_ptr<SectionCursor>> cursors_;
  std::array<LoadedColumn, 8> loaded_columns_;  // A direct-mapped cache.
  std::vector<size_t> row_section_indexes_;     // The loaded sections that address rows.
  uint64_t row_count_ = 0;                      // Of all results of FindRows.
  uint64_t max_run_row_count_ = 0;
  bool has_absent_rows_ = false;
};

// A sequence of literal cells and of row ranges in the tree's sections.
class PiecewiseSummary : public LeafSummary {
 public:
  PiecewiseSummary(TreeReader* tree, bool is_table) : tree_(tree), is_table_(is_table) {}

  // Returns false if the cells of `piece` are not known.
  bool AddPiece(const LeafPiece& piece) {
    std::optional<RowRange> rows = RowRange{0, 1};
    if (!piece.IsLiteral()) rows = tree_ != nullptr ? tree_->FindRows(piece) : std::nullopt;
    if (!rows || cell_count_ + rows->size() > kMaxLeafCellCount) return false;
    segments_.push_back({cell_count_, *rows, piece});
    cell_count_ += rows->size();
    return true;
  }

  size_t GetCellCount() const override { return cell_count_; }

  Value GetColumn(size_t cell_index, int column) override {
    if (cell_index >= cell_count_) return {};
    const Segment& segment =
        std::ranges::upper_bound(segments_, cell_index, {}, &Segment::first_cell)[-1];
    if (!segment.piece.IsLiteral())
      return tree_->GetValue(segment.rows.begin + cell_index - segment.first_cell, column);
    if (column == kRowidColumn && is_table_) return Value::CreateInteger(segment.piece.first);
    return ReadLiteralColumn(segment.piece.literal, column);
  }

  bool HasRowid(int64_t rowid) override {
    return std::ranges::any_of(segments_, [&](const Segment& segment) {
      return segment.piece.IsLiteral()
                 ? GetColumn(segment.first_cell, kRowidColumn) == Value::CreateInteger(rowid)
                 : tree_->HasIndexRowid(segment.rows, rowid);
    });
  }

 private:
  struct Segment {
    size_t first_cell = 0;
    RowRange rows;
    LeafPiece piece;
  };

  TreeReader* tree_;  // Null if the tree has no sections.
  bool is_table_;
  std::vector<Segment> segments_;
  size_t cell_count_ = 0;
};

class CatalogReader : public JoinIndexReader {
 public:
  CatalogReader(DecodedDirectory directory, std::vector<Bytes> patches, SectionSource& sections)
      : catalog_(std::move(directory), std::move(patches), sections), source_(sections) {}

  std::vector<SectionInfo> DescribeSections() const override {
    std::vector<SectionInfo> sections;
    for (const TreeEntry& tree : catalog_.GetTrees()) {
      for (const SectionEntry& section : tree.sections)
        sections.push_back(DescribeSection(tree, section));
      if (tree.term_section) sections.push_back(DescribeSection(tree, *tree.term_section));
    }
    return sections;
  }

  std::optional<SectionInfo> FindSectionInfo(PageNumber root_page, int column) const override {
    const TreeEntry* tree = catalog_.FindTree(root_page);
    if (column == kTermsColumn && tree != nullptr && tree->term_section) {
      return DescribeSection(*tree, *tree->term_section);
    }
    const auto location = tree != nullptr ? LocateColumn(*tree, column) : std::nullopt;
    if (!location) return std::nullopt;
    return DescribeSection(*tree, tree->sections[location->section_index]);
  }

  Bytes FindTermPart(PageNumber root_page, std::optional<std::string_view> term) override {
    const std::optional<SectionInfo> section = FindSectionInfo(root_page, kTermsColumn);
    if (!section) return {};
    const size_t part_index = term ? section->layout.GetTermPartIndex(*term) : 0;
    return source_.FindSection(ListSectionObjects(*section)[part_index]);
  }

  LeafSummary* FindLeafSummary(const LeafAddress& leaf) override {
    std::unique_ptr<LeafSummary>& summary =
        summaries_[uint64_t{leaf.root_page} << 32 | leaf.leaf_page];
    if (summary) return summary.get();
    TreeReader* tree = FindTreeReader(leaf.root_page);
    if (const ResolvedLeaf* patched = FindPatchedLeaf(leaf.leaf_page)) {
      summary = CreateSummary(tree, *patched);
    } else if (tree != nullptr && !catalog_.GetPatches().IsChanged(leaf.leaf_page)) {
      summary = CreateSummary(tree, {tree->IsTable(), {CreateWholeRun(leaf, tree->IsTable())}});
    }
    if (summary) memory_bytes_ += sizeof(PiecewiseSummary) + sizeof(LeafPiece);
    return summary.get();
  }

  std::vector<OverflowChain> FindOverflowChains(const LeafAddress& leaf,
                                                std::optional<int64_t> rowid) override {
    TreeReader* tree = FindTreeReader(leaf.root_page);
    std::vector<OverflowChain> chains;
    if (const ResolvedLeaf* patched = FindPatchedLeaf(leaf.leaf_page)) {
      for (const LeafPiece& piece : patched->pieces)
        AppendChains(tree, piece, patched->is_table ? rowid : std::nullopt, chains);
    } else if (tree != nullptr) {
      // For an invalidated leaf too: most of its rows probably kept their chains.
      AppendChains(tree, CreateWholeRun(leaf, tree->IsTable()),
                   tree->IsTable() ? rowid : std::nullopt, chains);
    }
    return chains;
  }

  bool MayHaveOverflowChains(const LeafAddress& leaf) override {
    TreeReader* tree = FindTreeReader(leaf.root_page);
    return (tree != nullptr && tree->FindColumn(kOverflowColumn)) ||
           catalog_.GetPatches().IsChanged(leaf.leaf_page);
  }

  TreeUsage GetTreeUsage(PageNumber root_page) const override {
    const auto tree = trees_.find(root_page);
    return tree != trees_.end() ? tree->second.GetUsage() : TreeUsage();
  }

  size_t GetMemoryBytes() const override { return memory_bytes_; }

  SectionCatalog& GetCatalog() override { return catalog_; }

 private:
  static LeafPiece CreateWholeRun(const LeafAddress& leaf, bool is_table) {
    if (is_table) return {leaf.leaf_page, leaf.min_rowid, leaf.max_rowid};
    return {leaf.leaf_page, 0, kMaxLeafCellCount - 1};
  }

  static std::unique_ptr<LeafSummary> CreateSummary(TreeReader* tree, const ResolvedLeaf& leaf) {
    // A root page can have been reused for a tree of the other type.
    if (tree != nullptr && tree->IsTable() != leaf.is_table) tree = nullptr;
    auto summary = std::make_unique<PiecewiseSummary>(tree, leaf.is_table);
    for (const LeafPiece& piece : leaf.pieces) {
      if (!summary->AddPiece(piece)) return nullptr;
    }
    return summary;
  }

  static void AppendChains(TreeReader* tree, LeafPiece piece, std::optional<int64_t> rowid,
                           std::vector<OverflowChain>& chains) {
    if (rowid) {
      if (*rowid < piece.first || *rowid > piece.last) return;
      piece.first = piece.last = *rowid;
    }
    if (piece.HasSource()) {
      if (tree != nullptr) tree->AppendOverflowChains(piece, chains);
    } else if (std::optional<OverflowChain> chain = DecodeLiteralChain(piece.chain)) {
      chains.push_back(*std::move(chain));
    }
  }

  TreeReader* FindTreeReader(PageNumber root_page) {
    const TreeEntry* tree = catalog_.FindTree(root_page);
    return tree != nullptr
               ? &trees_.try_emplace(root_page, catalog_, *tree, memory_bytes_).first->second
               : nullptr;
  }

  // Returns null if the leaf is unchanged or unknown.
  const ResolvedLeaf* FindPatchedLeaf(PageNumber page_number) {
    if (!catalog_.GetPatches().IsChanged(page_number)) return nullptr;
    const auto [entry, is_new] = patched_leaves_.try_emplace(page_number);
    std::optional<ResolvedLeaf>& leaf = entry->second;
    if (is_new) leaf = catalog_.GetPatches().ResolveLeaf(page_number);
    return leaf ? &*leaf : nullptr;
  }

  SectionCatalog catalog_;
  SectionSource& source_;
  size_t memory_bytes_ = 0;
  std::unordered_map<PageNumber, TreeReader> trees_;
  std::unordered_map<PageNumber, std::optional<ResolvedLeaf>> patched_leaves_;
  std::unordered_map<uint64_t, std::unique_ptr<LeafSummary>> summaries_;  // By root and leaf.
};

}  // namespace

std::vector<SectionInfo> JoinIndexReader::ListSections() const {
  std::vector<SectionInfo> objects;
  for (const SectionInfo& section : DescribeSections()) {
    std::ranges::move(ListSectionObjects(section), std::back_inserter(objects));
  }
  return objects;
}

std::unique_ptr<JoinIndexReader> JoinIndexReader::Create(const Bytes& directory,
                                                         std::vector<Bytes> patches,
                                                         SectionSource& sections) {
  return Create(std::make_shared<const std::vector<TreeEntry>>(DecodeDirectory(directory)),
                std::move(patches), sections);
}

std::unique_ptr<JoinIndexReader> JoinIndexReader::Create(DecodedDirectory directory,
                                                         std::vector<Bytes> patches,
                                                         SectionSource& sections) {
  return std::make_unique<CatalogReader>(std::move(directory), std::move(patches), sections);
}

}  // namespace coldpage
