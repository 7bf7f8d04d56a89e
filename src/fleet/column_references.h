#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string_view>

namespace coldpage {

// What the text of a statement says about the sections that its plan can use. It is found without
// the schema, so an unqualified column counts for each table of the statement.
struct ColumnReferences {
  // A hash of the statement's first keyword and of its set of tables and views. Zero if it has
  // none.
  uint64_t table_set_hash = 0;
  // MakeColumnId of each column that appears outside the result list of the outermost SELECT.
  std::set<uint32_t> column_ids;
  // By column id: the index of a value that can be the key of a short seek, as in `column = ?`, or
  // in `column < ?` with a LIMIT. See ComputeStatementFingerprint.
  std::map<uint32_t, size_t> value_indexes;
  std::set<uint16_t> table_ids;  // ComputeNameId of each table and view.
  // One bit for each value that can be part of a full-text query, as in `MATCH ? || '*'`,
  // `table(?)` and `table = ?`. The term sections of all tables are then among `column_ids`.
  uint32_t search_mask = 0;
  bool has_join = false;  // It reads several tables, or one several times.
};

// Takes linear time and bounded memory.
ColumnReferences FindColumnReferences(std::string_view sql_text);

}  // namespace coldpage
