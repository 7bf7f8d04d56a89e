#pragma once

#include <climits>
#include <optional>
#include <string>
#include <vector>

#include "btree/virtual_table_definition.h"
#include "prefetch/analysis/data_flow.h"
#include "prefetch/bytecode/planner_connection.h"

namespace coldpage {

struct FullTextColumn {
  std::string name;
  bool is_indexed = true;
  std::optional<int> content_column;  // Its position in a record of `content_root`.
};

// The definition of an FTS3, FTS4 or FTS5 table.
struct FullTextSchema {
  // The hidden column after the declared ones has the name of the table.
  const std::string& GetColumnName(size_t column) const {
    return column < columns.size() ? columns[column].name : name;
  }

  std::string name;
  bool is_fts5 = false;
  PageNumber blocks_root = 0;  // Of %_data or %_segments.
  std::vector<FullTextColumn> columns;
  std::vector<std::string> tokenizer;  // Its name and arguments.
  std::vector<size_t> prefix_lengths;  // Of the prefix indexes.
  std::string language_column;         // FTS4.
  bool is_descending = false;          // FTS4: the default order of rows.

  bool has_own_content = true;
  // The table that has each row's values under the same rowid, or zero.
  PageNumber content_root = 0;
  int last_content_column = INT_MAX;  // The module reads a record up to this column.
  // For content in a join or behind an index: the module's lookup, with the rowid as its argument.
  std::optional<Program> content_lookup;
  std::map<TreeColumn, ColumnRole> content_lookup_uses;
};

FullTextSchema ReadFullTextSchema(const VirtualTableDefinition& definition,
                                  PlannerConnection& connection, PageReader& reader);

}  // namespace coldpage
