#include "db/size_limit.h"

#include <algorithm>
#include <map>
#include <set>

#include "btree/virtual_table_definition.h"
#include "sql/tokenizer.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr uint64_t kDeleteAllowanceFactor = 2;
// The net growth for each deleted byte. An audit row can be much longer than the row it records.
constexpr int64_t kTriggerGrowthFactor = 16;

using RowPage = std::pair<PageNumber, PageNumber>;  // A page and the root of its tree.
using RowPages = std::vector<RowPage>;
using PayloadIncreases = std::map<PageNumber, int64_t>;  // In bytes, by the root of the tree.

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
  std::set<std::string> full_text_tables;
  for (const SchemaEntry& entry : schema) {
    if (!IsVirtualTable(entry) || !VirtualTableDefinition(entry).IsFullText()) continue;
    for (const char* suffix : {"_data", "_idx", "_segments", "_segdir", "_stat"}) {
      full_text_tables.insert(entry.name + suffix);
    }
  }
  schema.push_back({.root_page = 1});
  for (const SchemaEntry& entry : schema) {
    if (entry.root_page == 0 || full_text_tables.contains(entry.name)) continue;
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

// Adds the payload bytes of `row_pages`, times `sign`, to `increases`. Omits the pages that are in
// `other_row_pages` too and not in `changed_page_numbers`.
Status AddDifferingPayloadBytes(PageSource& pages, const RowPages& row_pages,
                                const RowPages& other_row_pages,
                                const std::vector<PageNumber>& changed_page_numbers, int64_t sign,
                                PayloadIncreases& increases) {
  std::vector<PageNumber> page_numbers;
  for (const RowPage& row_page : row_pages) {
    if (!std::ranges::binary_search(other_row_pages, row_page) ||
        std::ranges::binary_search(changed_page_numbers, row_page.first)) {
      page_numbers.push_back(row_page.first);
    }
  }
  if (page_numbers.empty()) return {};
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  return pages.ReadPages(page_numbers, [&](PageNumber page_number, const Bytes& image) {
    int64_t& increase =
        increases[std::ranges::lower_bound(row_pages, RowPage(page_number, 0))->second];
    const auto page = BtreePage::Parse(image.view(), page_number, header.usable_size);
    for (size_t index = 0; page && index < page->GetCellCount(); ++index) {
      increase += sign * static_cast<int64_t>(page->GetCell(index).value_or(Cell()).payload_size);
    }
    return Status();
  });
}

Result<PayloadIncreases> MeasurePayloadIncreases(PageSource& base, PageChanges& changes) {
  ASSIGN_OR_RETURN(const RowPages base_pages, ListRowPages(base));
  ASSIGN_OR_RETURN(const RowPages new_pages, ListRowPages(changes));
  const std::vector<PageNumber> changed_pages = changes.ListChangedPages();
  PayloadIncreases increases;
  RETURN_IF_ERROR(
      AddDifferingPayloadBytes(base, base_pages, new_pages, changed_pages, -1, increases));
  RETURN_IF_ERROR(
      AddDifferingPayloadBytes(changes, new_pages, base_pages, changed_pages, 1, increases));
  return increases;
}

// Returns whether `table_sql` has a foreign key with ON DELETE SET NULL or SET DEFAULT, whose
// parent is in `parent_names`.
bool IsUpdatedByParentDelete(std::string_view table_sql,
                             const std::set<std::string>& parent_names) {
  SqlTokenizer tokenizer(table_sql);
  bool is_parent_selected = false;
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.Matches("REFERENCES")) {
      is_parent_selected =
          parent_names.contains(ConvertToLowerCase(tokenizer.ReadToken().GetUnquotedText()));
    }
    if (is_parent_selected && token.Matches("DELETE") && tokenizer.SkipToken("SET")) return true;
  }
  return false;
}

// Returns whether a table that has lost payload bytes has a trigger, or a foreign key action that
// updates its child rows.
Result<bool> HasTriggerOnShrunkTable(PageSource& base, const PayloadIncreases& increases) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(base));
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> schema, ReadSchema(base, header));
  std::set<std::string> shrunk_table_names;
  std::set<std::string> parent_names;  // Omits tables of which only an index has shrunk.
  for (const SchemaEntry& entry : schema) {
    const auto increase = increases.find(entry.root_page);
    // The rows of a view or virtual table are in other trees.
    if (entry.root_page == 0 ? entry.type != "trigger"
                             : increase != increases.end() && increase->second < 0) {
      shrunk_table_names.insert(ConvertToLowerCase(entry.table_name));
      if (entry.type == "table") parent_names.insert(ConvertToLowerCase(entry.table_name));
    }
  }
  return std::ranges::any_of(schema, [&](const SchemaEntry& entry) {
    if (entry.type == "table") {
      return increases.contains(entry.root_page) &&
             IsUpdatedByParentDelete(entry.sql, parent_names);
    }
    return entry.type == "trigger" &&
           shrunk_table_names.contains(ConvertToLowerCase(entry.table_name));
  });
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
    ASSIGN_OR_RETURN(const PayloadIncreases increases, MeasurePayloadIncreases(base, changes));
    int64_t total_increase = 0;
    int64_t removed_bytes = 0;
    for (const auto& [root_page, increase] : increases) {
      if (increase < 0) removed_bytes -= increase;
      total_increase += increase;
    }
    if (total_increase < 0) return {};
    // The triggers of a delete may use free pages.
    if (!grows_file && removed_bytes > 0 &&
        total_increase <= kTriggerGrowthFactor * removed_bytes + int64_t{changes.GetPageSize()}) {
      ASSIGN_OR_RETURN(const bool has_trigger, HasTriggerOnShrunkTable(base, increases));
      if (has_trigger) return {};
    }
  }
  return MakeError(StatusCode::kLimitExceeded,
                   "database {:?} would grow to {} bytes, above its size limit of {}",
                   database_name, grows_file ? file_bytes : used_bytes, max_bytes);
}

}  // namespace coldpage
