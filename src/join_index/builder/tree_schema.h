#pragma once

// What the declared schema and the observed query plans say about the stored columns of each tree.

#include <string>
#include <vector>

#include "btree/compare.h"
#include "join_index/builder/builder.h"

namespace coldpage {

// In order of increasing evidence.
enum class JoinRole : uint8_t {
  kNone,
  kPossibleJoin,  // Its values only resemble those of a key.
  kResidentJoin,  // A foreign key whose parent is resident and leads to no other leaves.
  kJoin,          // A declared or inferred foreign key, or its parent key.
};

// Identifies a column in its table and in all indexes of that table.
struct ColumnId {
  PageNumber table_root_page = 0;
  int number = 0;  // In declaration order. Negative for the rowid and for an expression.

  // clang-tidy 14 takes the zeros in a defaulted comparison for null pointers.
  auto operator<=>(const ColumnId&) const = default;  // NOLINT(modernize-use-nullptr)
};

struct KeyReference {
  ColumnId child;
  ColumnId parent;
  JoinRole role = JoinRole::kJoin;
  uint64_t json_member_mask = 0;  // Not zero if the reference is a member of the child's JSON.
};

struct ColumnSchema {
  std::string name;  // In lower case. Empty for an expression.
  ColumnId id;
  bool is_primary_key = false;    // By itself, or with other columns.
  bool is_rowid_alias = false;    // Stored as NULL.
  bool is_indexed = false;        // Part of the key of an index.
  bool is_alternate_key = false;  // Unique by itself, and not the primary key.
  bool is_locator = false;        // Index b-trees: the rowid, or a column of the primary key.
  bool is_observed_key = false;
  bool is_observed_filter = false;
};

struct TreeSchema {
  std::string name;
  std::string table_name;  // Equal to `name` for a table, with or without a rowid.
  PageNumber root_page = 0;
  PageNumber table_root_page = 0;
  bool is_table = false;  // False for indexes and WITHOUT ROWID tables.
  bool is_resident = false;
  bool is_shadow_table = false;  // Only the module of a virtual table reads it.
  bool is_unique = false;        // A unique index, or a WITHOUT ROWID table.
  bool has_unique_leading_key = false;
  bool is_leading_key_descending = false;
  Collation leading_collation = Collation::kBinary;
  int rowid_position = -1;
  size_t key_column_count = 0;             // The leading columns that order an index b-tree.
  std::vector<ColumnSchema> columns;       // In record order.
  std::vector<KeyReference> foreign_keys;  // Only in the tree that holds a table's rows.

  uint32_t ComputeSchemaChecksum() const;
};

// Returns the trees of the user's tables and indexes, ordered by root page. Returns none if SQLite
// cannot load the schema, or is not thread-safe: the builder runs on the library's own threads.
Result<std::vector<TreeSchema>> ReadTreeSchemas(PageSource& pages,
                                                const JoinIndexBuildOptions& options);

}  // namespace coldpage
