#pragma once

// What the declared schema says about the stored columns of each tree.

#include <string>
#include <vector>

#include "join_index/builder.h"

namespace coldpage {

// In order of increasing evidence.
enum class JoinRole : uint8_t {
  kNone,
  kResidentJoin,  // A foreign key whose parent is resident and leads to no other leaves.
  kJoin,          // A foreign key, its parent key, or a column whose name suggests one of them.
  kObservedJoin,
};

struct ColumnSchema {
  std::string name;  // In lower case. Empty for an expression.
  JoinRole role = JoinRole::kNone;
  bool is_rowid_alias = false;    // Stored as NULL.
  bool is_indexed = false;        // The leading column of an index.
  bool is_alternate_key = false;  // Unique by itself, and not the primary key.
  bool is_locator = false;        // Index b-trees: the rowid, or a column of the primary key.
};

struct TreeSchema {
  std::string name;
  PageNumber root_page = 0;
  bool is_table = false;  // False for indexes and WITHOUT ROWID tables.
  bool is_resident = false;
  bool has_unique_leading_key = false;
  int rowid_position = -1;
  size_t key_column_count = 0;        // The leading columns that order an index b-tree.
  std::vector<ColumnSchema> columns;  // In record order.

  uint32_t ComputeSchemaChecksum() const;
};

// Returns the trees of the user's tables and indexes, ordered by root page. Returns none if SQLite
// cannot load the schema.
Result<std::vector<TreeSchema>> ReadTreeSchemas(PageSource& pages,
                                                const JoinIndexBuildOptions& options);

}  // namespace coldpage
