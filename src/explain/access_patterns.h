#pragma once

// Finds how a statement could use an index on a table, without parsing the statement. The table is
// replaced by a virtual table, to which SQLite's planner offers the constraints and the ordering.

#include <string>
#include <vector>

#include "util/sqlite_api.h"
#include "util/status.h"

namespace coldpage {

struct TableColumn {
  std::string name;
  std::string declared_type;
  std::string collation;  // In lower case, as are all collations below.
  bool is_rowid = false;
};

struct IndexTerm {
  int column_index = 0;
  std::string collation;
  bool is_descending = false;

  bool operator==(const IndexTerm&) const = default;
};

using IndexTerms = std::vector<IndexTerm>;

struct ColumnConstraint {
  IndexTerm term;
  bool is_equality = false;  // Otherwise it is one end of a range.
  // The operator and its value as SQL, such as "= 7". Empty unless the value is a literal.
  std::string comparison;

  bool operator==(const ColumnConstraint&) const = default;
};

// One way in which the planner considered reading the table.
struct AccessPattern {
  std::vector<ColumnConstraint> constraints;
  IndexTerms ordering;
  std::vector<int> used_columns;
};

Result<std::vector<TableColumn>> ListTableColumns(sqlite3* connection,
                                                  const std::string& table_name);

// `schema_copy` comes from CopySchema, and is the same afterwards.
Result<std::vector<AccessPattern>> ListAccessPatterns(sqlite3* schema_copy,
                                                      const std::string& table_name,
                                                      const std::vector<TableColumn>& columns,
                                                      std::string_view sql);

}  // namespace coldpage
