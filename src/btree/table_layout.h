#pragma once

// Maps the records of a table to its columns.

#include <map>
#include <string>
#include <vector>

#include "btree/compare.h"
#include "btree/database_header.h"
#include "btree/tree.h"

namespace coldpage {

struct TableLayout {
  struct Column {
    bool operator==(const Column&) const = default;

    std::string name;
    bool has_real_affinity = false;
    // The value in a record that was written before the column was added.
    Value default_value;  // Without its bytes.
    std::string default_bytes;
  };

  struct KeyColumn {
    bool operator==(const KeyColumn&) const = default;

    size_t column_index = 0;
    Collation collation = Collation::kBinary;
    bool is_descending = false;
  };

  // Returns whether every record of a table with the layout `earlier` means the same with this one,
  // in which it gets the defaults of the added columns.
  bool IsExtensionOf(const TableLayout& earlier) const;
  // Sets `values` to what SQLite reads for each of `columns`. They point into `record` and this.
  Status DecodeRecord(std::string_view record, int64_t rowid, std::vector<Value>& values) const;

  std::vector<Column> columns;  // In declaration order, without VIRTUAL generated columns.
  std::vector<size_t> record_column_indexes;
  std::vector<KeyColumn> primary_key;  // Empty if the table declares none.
  bool is_without_rowid = false;
  bool has_rowid_alias = false;  // The primary key is an INTEGER PRIMARY KEY.
};

// Lets SQLite parse the definitions of single tables, so its time does not depend on the rest of a
// schema. It evaluates equal defaults once. Not thread-safe.
class TableLayoutParser {
 public:
  // `header` is that of the tables' database.
  explicit TableLayoutParser(const DatabaseHeader& header) : header_(header) {}

  // `table` is an ordinary table of an untrusted schema.
  Result<TableLayout> ParseLayout(const SchemaEntry& table);

 private:
  Result<TableLayout> QueryLayout(const SchemaEntry& table);
  Result<TableLayout::Column> MakeColumn(const std::string& name, std::string_view affinity,
                                         const std::string& default_expression);

  DatabaseHeader header_;
  // By affinity and expression.
  std::map<std::pair<std::string_view, std::string>, TableLayout::Column> columns_by_default_;
};

}  // namespace coldpage
