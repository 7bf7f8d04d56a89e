#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "btree/row_filter.h"
#include "btree/tree.h"

namespace coldpage {

// The tables and views of a schema that some statements can reach, each with its indexes and
// triggers. SQLite compiles those statements against the subset as it does against the whole
// schema. Any token that equals a table's name counts as a reference to it. Not thread-safe.
class SchemaSubset {
 public:
  SchemaSubset() = default;
  // `schema` outlives the subset, which starts with SQLite's internal tables.
  explicit SchemaSubset(std::span<const SchemaEntry> schema);

  // Adds what the single statement `sql` can reach. Returns whether the subset changed, which the
  // first call always does. Once the successive subsets have together been as large as the schema,
  // the subset is the whole schema.
  bool AddStatement(std::string_view sql);
  // Removes the virtual tables of a module permanently. Returns whether there was one.
  bool ExcludeModule(std::string_view module_name);

  bool ContainsTable(std::string_view table_name) const;
  // Returns the pages with which sqlite_schema and the statistics tables describe only the subset.
  Result<PageOverlay> CreateOverlay(PageSource& pages, const DatabaseHeader& header) const;

 private:
  enum class Access { kNone, kRead, kWrite };

  struct Table {
    std::vector<const SchemaEntry*> entries;  // The table or view, its indexes and its triggers.
    Access access = Access::kNone;
    bool is_excluded = false;
    // The members below are set by LinkForeignKeys.
    std::vector<Table*> parents;
    std::vector<Table*> children;
    bool has_foreign_key_action = false;  // A write to a parent can write this table.
  };

  Table* FindTable(std::string_view table_name);
  void AddTable(Table& table, Access access);
  void AddNamedTables(std::string_view sql, Access access);
  void AddTablesWithPrefix(const std::string& prefix, Access access);
  void AddDependencies(const Table& table);
  // Tokenizes every table's definition, so only the first write calls it.
  void LinkForeignKeys();

  std::map<std::string, Table> tables_;  // By name in lower case.
  std::vector<Table*> pending_tables_;   // Their dependencies are yet to be added.
  size_t subset_entry_count_ = 0;
  std::optional<size_t> reported_entry_count_;  // At the end of the last AddStatement.
  // The schema's entry count, less the entry count of each subset so far.
  int64_t remaining_entry_count_ = 0;
  bool is_whole_schema_ = false;
  bool has_excluded_tables_ = false;
  bool are_foreign_keys_linked_ = false;
};

}  // namespace coldpage
