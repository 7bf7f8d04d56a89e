#pragma once

#include <set>

#include "server/changes/change_lines.h"

namespace coldpage {

using TableNames = std::set<std::string>;  // In lower case.

// Describes consecutive versions of a database as changes of its schema and rows. Not thread-safe.
class VersionDiffer {
 public:
  struct Change {
    uint64_t version = 0;
    WallTime time;
    PageSource* base = nullptr;  // Null if the reader starts from an empty database.
    PageSource& pages;
    std::span<const PageNumber> changed_pages;
    PageLister list_recently_changed_pages;
    bool is_reset = false;
  };

  // Without `table_names`, it describes all tables. `reserve_memory` gets the size of each large
  // allocation.
  VersionDiffer(std::optional<TableNames> table_names,
                std::function<Status(uint64_t byte_count)> reserve_memory)
      : table_names_(std::move(table_names)), reserve_memory_(std::move(reserve_memory)) {}

  // A base must have the pages of the previous call, if any. An error invalidates this object.
  Status WriteChange(const Change& change, const BodyConsumer& write);
  // Call it before a wait. Discards large caches, and returns the size of the others.
  uint64_t ShrinkCaches();

 private:
  // The entries that a reader sees, by type and name.
  using VisibleSchema = std::map<std::pair<std::string, std::string>, SchemaEntry>;

  struct TableChange {
    const SchemaEntry* entry = nullptr;  // Of the next version.
    PageNumber base_root_page = 0;
    TreeDifference pages;
  };

  VisibleSchema SelectVisibleEntries(std::span<const SchemaEntry> schema) const;
  Result<const TableLayout*> ReadLayout(const SchemaEntry& table);
  // Adds the tables that do not keep their rows to `emptied_table_names`.
  Status WriteSchemaChange(TreeDiff& diff, const VisibleSchema& base_schema,
                           ChangeLineWriter& writer, std::set<std::string>& emptied_table_names);
  static Status PrefetchTables(const TreeDiff& diff, std::span<const TableChange> tables);
  Status WriteTableChanges(TreeDiff& diff, std::vector<TableChange> tables,
                           ChangeLineWriter& writer);

  const std::optional<TableNames> table_names_;
  const std::function<Status(uint64_t)> reserve_memory_;
  // These describe the last version.
  std::optional<DatabaseHeader> header_;
  std::vector<SchemaEntry> schema_;
  VisibleSchema visible_schema_;
  std::map<std::string, TableLayout> layouts_by_sql_;
  std::optional<TableLayoutParser> layout_parser_;  // Only during WriteChange.
  RecentPages recent_pages_;
};

}  // namespace coldpage
