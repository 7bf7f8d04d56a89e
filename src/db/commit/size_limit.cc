#include "db/commit/size_limit.h"

#include <algorithm>
#include <map>
#include <set>

#include "btree/virtual_table_definition.h"
#include "sql/statement_target.h"
#include "sql/tokenizer.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr uint64_t kDeleteAllowanceFactor = 2;
// The net growth for each deleted byte. An audit row can be much longer than the row it records.
constexpr int64_t kTriggerGrowthFactor = 16;

using RowPage = std::pair<PageNumber, PageNumber>;  // A page and the root of its tree.
using RowPages = std::vector<RowPage>;
using TableNames = std::set<std::string>;  // In lower case.

// The difference between two versions of a tree.
class TreeChange {
 public:
  void AddRows(uint32_t payload_size, int64_t row_count) {
    row_increases_by_size_[payload_size] += row_count;
    row_increase_ += row_count;
    byte_increase_ += row_count * payload_size;
  }

  void AddNewLeaf(const BtreePage& leaf, PageNumber page_number) {
    if (const auto cell = leaf.GetCell(leaf.GetCellCount() - 1)) {
      new_leaves_by_last_rowid_[cell->rowid] = page_number;
    }
  }

  // Measures the rows of `leaf` whose rowids are in no leaf of AddNewLeaf.
  Status AddOldLeaf(const BtreePage& leaf, PageSource& new_pages, uint32_t usable_size) {
    int64_t deleted_bytes = deleted_bytes_.value_or(0);
    PageNumber page_number = 0;
    Bytes image;
    for (size_t index = 0; index < leaf.GetCellCount(); ++index) {
      const Cell cell = leaf.GetCell(index).value_or(Cell());
      std::optional<Cell> new_cell;
      const auto new_leaf = new_leaves_by_last_rowid_.lower_bound(cell.rowid);
      if (new_leaf != new_leaves_by_last_rowid_.end()) {
        if (std::exchange(page_number, new_leaf->second) != new_leaf->second) {
          ASSIGN_OR_RETURN(image, new_pages.ReadPage(page_number));
        }
        const auto page = BtreePage::Parse(image.view(), page_number, usable_size);
        if (page) new_cell = page->GetCell(page->FindRowidLowerBound(cell.rowid));
      }
      if (!new_cell || new_cell->rowid != cell.rowid) deleted_bytes += cell.payload_size;
    }
    deleted_bytes_ = deleted_bytes;
    return {};
  }

  int64_t GetByteIncrease() const { return byte_increase_; }

  // A tree can lose rows and grow. Its deleted rows then count as the largest that it has lost,
  // unless rowids show that they were smaller.
  int64_t EstimateRemovedBytes() const {
    int64_t removed_bytes = 0;
    int64_t remaining_count = -row_increase_;
    for (const auto& [payload_size, row_increase] : row_increases_by_size_) {
      const int64_t row_count = std::max<int64_t>(0, std::min(remaining_count, -row_increase));
      removed_bytes += row_count * payload_size;
      remaining_count -= row_count;
    }
    return std::max(std::min(removed_bytes, deleted_bytes_.value_or(removed_bytes)),
                    -byte_increase_);
  }

 private:
  std::map<uint32_t, int64_t, std::greater<>> row_increases_by_size_;
  std::map<int64_t, PageNumber> new_leaves_by_last_rowid_;
  std::optional<int64_t> deleted_bytes_;  // Unknown in a tree without rowids.
  int64_t row_increase_ = 0;
  int64_t byte_increase_ = 0;
};

using TreeChanges = std::map<PageNumber, TreeChange>;  // By the root of the tree.

uint64_t GetFileBytes(const PageSource& pages) {
  return uint64_t{pages.GetPageCount()} * pages.GetPageSize();
}

Result<uint64_t> ReadUsedBytes(PageSource& pages) {
  if (pages.GetPageCount() == 0) return uint64_t{0};
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  const uint64_t free_page_count = std::min(header.freelist_page_count, pages.GetPageCount());
  return GetFileBytes(pages) - free_page_count * pages.GetPageSize();
}

// Returns the pages of all trees but full-text indexes, in ascending order.
Result<RowPages> ListRowPages(PageSource& pages) {
  RowPages page_numbers;
  if (pages.GetPageCount() == 0) return page_numbers;
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  schema.push_back({.root_page = 1});
  auto index_tables = FindShadowTables(schema);
  std::erase_if(index_tables, [](const auto& table) {
    const std::string& suffix = table.second.suffix;
    return !table.second.is_verified ||
           (suffix != "data" && suffix != "idx" && suffix != "segments" && suffix != "segdir");
  });
  for (const SchemaEntry& entry : schema) {
    if (entry.root_page == 0 || index_tables.contains(entry.name)) continue;
    ASSIGN_OR_RETURN(const TreePages tree,
                     ListTreePages(pages, header.usable_size, entry.root_page));
    for (const PageNumber number : tree.interior_pages) {
      page_numbers.emplace_back(number, entry.root_page);
    }
    for (const TreeLeaf& leaf : tree.leaves) {
      page_numbers.emplace_back(leaf.page_number, entry.root_page);
    }
    if (page_numbers.size() > pages.GetPageCount()) {
      return MakeError(StatusCode::kCorrupt, "{:?} shares pages with another tree", entry.name);
    }
  }
  std::ranges::sort(page_numbers);
  return page_numbers;
}

// Adds the rows of `row_pages`, times `sign`, to `trees`. Omits the pages that are in
// `other_row_pages` too and not in `changed_page_numbers`. The rows of `new_pages` must be added
// first.
Status AddDifferingPayloadBytes(PageSource& pages, const RowPages& row_pages,
                                const RowPages& other_row_pages,
                                const std::vector<PageNumber>& changed_page_numbers, int64_t sign,
                                PageSource& base, PageSource& new_pages, TreeChanges& trees) {
  std::vector<PageNumber> page_numbers;
  std::vector<PageNumber> unchanged_page_numbers;
  for (const RowPage& row_page : row_pages) {
    if (row_page.first > base.GetPageCount() ||
        std::ranges::binary_search(changed_page_numbers, row_page.first)) {
      page_numbers.push_back(row_page.first);
    } else if (!std::ranges::binary_search(other_row_pages, row_page)) {
      unchanged_page_numbers.push_back(row_page.first);
    }
  }
  if (page_numbers.empty() && unchanged_page_numbers.empty()) return {};
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(const DatabaseHeader new_header, ReadDatabaseHeader(new_pages));
  const auto add_page = [&](PageNumber page_number, const Bytes& image) {
    TreeChange& tree = trees[std::ranges::lower_bound(row_pages, RowPage(page_number, 0))->second];
    const auto page = BtreePage::Parse(image.view(), page_number, header.usable_size);
    for (size_t index = 0; page && index < page->GetCellCount(); ++index) {
      const uint32_t payload_size = page->GetCell(index).value_or(Cell()).payload_size;
      if (payload_size != 0) tree.AddRows(payload_size, sign);  // Zero in a table's interior page.
    }
    if (!page || page->GetType() != PageType::kTableLeaf) return Status();
    if (sign < 0) return tree.AddOldLeaf(*page, new_pages, new_header.usable_size);
    // An unchanged leaf is of a table whose root has moved, so it has no rowid of the old tree.
    if (std::ranges::binary_search(changed_page_numbers, page_number)) {
      tree.AddNewLeaf(*page, page_number);
    }
    return Status();
  };
  // Only `base` reads remote pages in batches.
  RETURN_IF_ERROR(base.ReadPages(unchanged_page_numbers, add_page));
  return pages.ReadPages(page_numbers, add_page);
}

Result<TreeChanges> MeasureTreeChanges(PageSource& base, PageChanges& changes) {
  ASSIGN_OR_RETURN(const RowPages base_pages, ListRowPages(base));
  ASSIGN_OR_RETURN(const RowPages new_pages, ListRowPages(changes));
  const std::vector<PageNumber> changed_pages = changes.ListChangedPages();
  TreeChanges trees;
  RETURN_IF_ERROR(AddDifferingPayloadBytes(changes, new_pages, base_pages, changed_pages, 1, base,
                                           changes, trees));
  RETURN_IF_ERROR(AddDifferingPayloadBytes(base, base_pages, new_pages, changed_pages, -1, base,
                                           changes, trees));
  return trees;
}

// Returns whether a foreign key action updates the table of `table_sql` after a delete from one of
// `deleted_names`, or after an update of one of `updated_names`.
bool IsUpdatedByParent(std::string_view table_sql, const TableNames& deleted_names,
                       const TableNames& updated_names) {
  SqlTokenizer tokenizer(table_sql);
  std::string parent_name;
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.Matches("REFERENCES")) {
      parent_name = ConvertToLowerCase(tokenizer.ReadToken().GetUnquotedText());
    }
    if ((token.Matches("DELETE") && tokenizer.SkipToken("SET") &&
         deleted_names.contains(parent_name)) ||
        (token.Matches("UPDATE") && tokenizer.PeekToken().MatchesAny({"SET", "CASCADE"}) &&
         updated_names.contains(parent_name))) {
      return true;
    }
  }
  return false;
}

void AddTriggerTargets(std::string_view trigger_sql, TableNames& target_names) {
  SqlTokenizer tokenizer(trigger_sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.MatchesAny({"BEGIN", ";"})) target_names.insert(ReadRowChangeTarget(tokenizer).name);
  }
}

// Returns the tables that triggers and foreign key actions can write after a change of
// `changed_names`, directly or through others.
TableNames ListTriggeredTables(const std::vector<SchemaEntry>& schema, TableNames changed_names) {
  TableNames triggered_names = {"sqlite_sequence"};
  const auto shadow_tables = FindShadowTables(schema);
  for (size_t previous_count = 0; previous_count != triggered_names.size();) {
    previous_count = triggered_names.size();
    for (const SchemaEntry& entry : schema) {
      const std::string name = ConvertToLowerCase(entry.table_name);
      if (entry.type == "trigger") {
        if (changed_names.contains(name)) AddTriggerTargets(entry.sql, triggered_names);
      } else if (const auto shadow = shadow_tables.find(entry.name);
                 shadow != shadow_tables.end() && shadow->second.is_verified) {
        if (triggered_names.contains(ConvertToLowerCase(shadow->second.virtual_table->name))) {
          triggered_names.insert(name);
        }
      } else if (entry.type == "table" &&
                 IsUpdatedByParent(entry.sql, changed_names, triggered_names)) {
        triggered_names.insert(name);
      }
    }
    changed_names.insert(triggered_names.begin(), triggered_names.end());
  }
  return triggered_names;
}

// Returns the bytes that the triggers and foreign key actions of a delete can have added.
Result<int64_t> MeasureTriggeredGrowth(PageSource& base, const TreeChanges& trees) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(base));
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> schema, ReadSchema(base, header));
  TableNames shrunk_names;
  for (const SchemaEntry& entry : schema) {
    if (entry.type != "table" && entry.type != "view") continue;
    const auto tree = trees.find(entry.root_page);
    // The rows of a view or virtual table are in other trees.
    if (entry.root_page == 0 || (tree != trees.end() && tree->second.EstimateRemovedBytes() > 0)) {
      shrunk_names.insert(ConvertToLowerCase(entry.table_name));
    }
  }
  const TableNames triggered_names = ListTriggeredTables(schema, std::move(shrunk_names));
  int64_t added_bytes = 0;
  for (const SchemaEntry& entry : schema) {
    const auto tree = trees.find(entry.root_page);
    if (tree != trees.end() && triggered_names.contains(ConvertToLowerCase(entry.table_name))) {
      added_bytes += std::max<int64_t>(0, tree->second.GetByteIncrease());
    }
  }
  return added_bytes;
}

}  // namespace

Status CheckSizeLimit(const std::string& database_name, uint64_t max_bytes, PageSource& base,
                      PageChanges& changes) {
  const uint64_t file_bytes = GetFileBytes(changes);
  if (max_bytes == 0 || file_bytes <= max_bytes) return {};
  const bool grows_file = file_bytes > GetFileBytes(base);
  ASSIGN_OR_RETURN(const uint64_t base_used_bytes, ReadUsedBytes(base));
  ASSIGN_OR_RETURN(const uint64_t used_bytes, ReadUsedBytes(changes));
  if (!grows_file && used_bytes <= std::max(base_used_bytes, max_bytes)) return {};
  if (!grows_file || file_bytes <= kDeleteAllowanceFactor * max_bytes) {
    if (used_bytes < base_used_bytes) return {};
    ASSIGN_OR_RETURN(const TreeChanges trees, MeasureTreeChanges(base, changes));
    int64_t total_increase = 0;
    int64_t removed_bytes = 0;
    for (const auto& [root_page, tree] : trees) {
      removed_bytes += tree.EstimateRemovedBytes();
      total_increase += tree.GetByteIncrease();
    }
    if (total_increase < 0) return {};
    // The triggers of a delete may use free pages.
    if (!grows_file && removed_bytes > 0 &&
        total_increase <= kTriggerGrowthFactor * removed_bytes + int64_t{changes.GetPageSize()}) {
      ASSIGN_OR_RETURN(const int64_t triggered_bytes, MeasureTriggeredGrowth(base, trees));
      if (triggered_bytes > 0 && total_increase <= triggered_bytes) return {};
    }
  }
  return MakeError(StatusCode::kLimitExceeded,
                   "database {:?} would grow to {} bytes, above its size limit of {}",
                   database_name, grows_file ? file_bytes : used_bytes, max_bytes);
}

}  // namespace coldpage
