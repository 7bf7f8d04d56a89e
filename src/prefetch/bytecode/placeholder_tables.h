#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "util/sqlite_api.h"

namespace coldpage {

// Returns the last part of `name`, a result of FindErrorSubject.
std::string GetUnqualifiedName(std::string_view name);

// Defines the tables that only the application's connection has as eponymous virtual tables: those
// of its own modules, its table-valued functions, and its temporary or attached tables. A statement
// that joins them to stored tables then compiles, with unknown values for their columns. They
// cannot be read. Not thread-safe.
class PlaceholderTables {
 public:
  // Defines the table or column that the last prepare on `connection` did not find. Returns false
  // after any other error, or if too many names are defined. The object outlives `connection`.
  bool DefineMissingName(sqlite3* connection);

 private:
  bool DefineColumn(sqlite3* connection, std::string_view qualified_name);

  std::map<std::string, std::set<std::string>> columns_by_table_;  // In lower case.
  std::string last_table_name_;
  size_t name_count_ = 0;
};

}  // namespace coldpage
