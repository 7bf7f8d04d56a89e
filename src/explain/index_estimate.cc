#include "explain/index_estimate.h"

#include <cmath>

#include "explain/schema_copy.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// The shares of the rows that are assumed to match a value that is known only at run time.
constexpr double kUnknownEqualitySelectivity = 0.1;
constexpr double kUnknownBoundSelectivity = 0.25;
// The cell pointer, the sizes of the cell and of its header, and the rowid.
constexpr size_t kIndexEntryOverheadBytes = 8;

struct SampleTotals {
  double row_count = 0;
  double entry_bytes = 0;
  double matching_entry_bytes = 0;
  double matching_leaf_count = 0;
};

std::string FormatLeafQuery(const TableReads& reads, size_t leaf_index) {
  const std::string query =
      fmt::format("SELECT * FROM {} NOT INDEXED", QuoteIdentifier(reads.table_name));
  if (reads.has_rowid) {
    const TreeLeaf& leaf = reads.sample_leaves[leaf_index];
    return fmt::format("{} WHERE _rowid_ BETWEEN {} AND {}", query, leaf.min_rowid, leaf.max_rowid);
  }
  const auto row_count = static_cast<size_t>(std::ceil(reads.rows_per_leaf));
  return fmt::format("{} LIMIT {} OFFSET {}", query, row_count, leaf_index * row_count);
}

// `entry_size` and `filter` are SQL expressions over the columns of the table.
Result<SampleTotals> MeasureSample(sqlite3* source, const TableReads& reads,
                                   const std::string& entry_size, const std::string& filter) {
  SampleTotals totals;
  for (size_t index = 0; index < reads.sample_leaves.size(); ++index) {
    const std::string query =
        fmt::format("SELECT count(*), sum({0}), sum({0}) FILTER (WHERE {1}) FROM ({2})", entry_size,
                    filter, FormatLeafQuery(reads, index));
    ASSIGN_OR_RETURN(const TextRows rows, QueryTextRows(source, query));
    const auto get_sum = [&](size_t column) { return ParseUnsigned(rows[0][column]).value_or(0); };
    totals.row_count += get_sum(0);
    totals.entry_bytes += get_sum(1);
    totals.matching_entry_bytes += get_sum(2);
    totals.matching_leaf_count += get_sum(2) > 0 ? 1 : 0;
  }
  return totals;
}

}  // namespace

Result<IndexEstimate> EstimateIndexUse(sqlite3* source, uint32_t page_size, const TableReads& reads,
                                       const std::vector<TableColumn>& columns,
                                       const IndexUse& use) {
  const auto quote_column = [&](const IndexTerm& term) {
    return QuoteIdentifier(columns[term.column_index].name);
  };
  std::string entry_size = std::to_string(kIndexEntryOverheadBytes + use.terms.size());
  for (const IndexTerm& term : use.terms) {
    entry_size += fmt::format(" + ifnull(octet_length({}), 0)", quote_column(term));
  }
  std::string filter = "1";
  const auto add_to_filter = [&](const ColumnConstraint& constraint) {
    if (constraint.comparison.empty()) return false;
    filter += fmt::format(" AND {} COLLATE {} {}", quote_column(constraint.term),
                          QuoteIdentifier(constraint.term.collation), constraint.comparison);
    return true;
  };
  double row_count = reads.row_count;
  for (const ColumnConstraint& constraint : use.new_constraints) {
    if (add_to_filter(constraint)) continue;
    row_count *= constraint.is_equality ? kUnknownEqualitySelectivity : kUnknownBoundSelectivity;
  }
  // On a sample of the whole table, these would exclude rows that `reads` already excludes.
  if (reads.was_sample_read) std::ranges::for_each(use.old_constraints, add_to_filter);

  ASSIGN_OR_RETURN(const SampleTotals sample, MeasureSample(source, reads, entry_size, filter));
  if (sample.row_count == 0) return IndexEstimate{.page_count = reads.page_count};
  const double scale = row_count / sample.row_count;
  double page_count = scale * sample.matching_entry_bytes / page_size;
  // The rows of the result can all be on different leaves.
  const double result_page_count = use.result_row_count * reads.pages_per_leaf;
  if (!use.is_covering) {
    const bool has_unknown_values = row_count < reads.row_count;
    page_count += std::max(scale * sample.matching_leaf_count * reads.pages_per_leaf,
                           has_unknown_values ? result_page_count : 0);
  }
  if (use.stops_at_limit) page_count = std::min(page_count, result_page_count);
  return IndexEstimate{page_count, sample.entry_bytes / sample.row_count};
}

}  // namespace coldpage
