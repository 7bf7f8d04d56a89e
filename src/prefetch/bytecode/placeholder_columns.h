#pragma once

#include <map>
#include <span>
#include <string>

#include "btree/tree.h"
#include "btree/writable_page_source.h"
#include "util/sqlite_api.h"

namespace coldpage {

// Adds the columns that an UPDATE or INSERT names and its table lacks. The planner reads a stored
// version, but a backfill follows an ALTER TABLE of its own transaction. Not thread-safe.
class PlaceholderColumns {
 public:
  bool IsEmpty() const { return table_sql_.empty(); }
  // Adds the column that the last prepare of `sql` on `connection` did not find. Returns false
  // after any other error, or if too many columns are added.
  bool AddMissingColumn(sqlite3* connection, std::string_view sql,
                        std::span<const SchemaEntry> schema);
  // Writes the definitions with those columns to sqlite_schema.
  Status WriteSchema(WritablePageSource& pages) const;

 private:
  std::map<std::string, std::string> table_sql_;  // By table name.
  int column_count_ = 0;
};

}  // namespace coldpage
