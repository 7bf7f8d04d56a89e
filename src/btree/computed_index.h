#pragma once

// A computed index is one whose entries can depend on the version of SQLite that wrote them: its
// keys, its WHERE clause or its generated columns convert between text and real numbers, or call a
// function that is not known to be stable. See journal/sqlite-versions.md.

#include <set>
#include <span>
#include <string>
#include <vector>

#include "btree/tree.h"

namespace coldpage {

struct ComputedIndex {
  std::string name;
  PageNumber root_page = 0;
  // The positions of the index and its table in the result of ReadSchema.
  size_t entry_index = 0;
  size_t table_entry_index = 0;
  bool is_partial = false;
  // Each UPDATE recomputes a STORED column, but updates its index only if its inputs were assigned.
  bool uses_stored_column = false;
};

enum class IndexUser {
  kWriter,
  // It reads STORED values instead of computing them. A number that it extracts from JSON is as
  // exact as one that it parses from a query, unless the expression converts it.
  kReplica,
};

// The analysis is lexical, and can list an index that is stable. It takes linear time.
std::vector<ComputedIndex> ListComputedIndexes(std::span<const SchemaEntry> schema,
                                               IndexUser user = IndexUser::kWriter);
// The result is empty if the database is empty or ReadSchema finds it malformed.
Result<std::vector<ComputedIndex>> ReadComputedIndexes(PageSource& pages);

// These include the generated columns that the expression reads.
struct ExpressionTraits {
  // It calls a function such as lower, trim or like, on which all versions of SQLite agree.
  bool calls_text_function = false;
  // Its value can depend on the version, apart from the text of real numbers.
  bool has_unstable_operation = false;
  // It has CASE or iif, so an unstable operation can select any other text.
  bool has_conditional = false;
};
std::vector<ExpressionTraits> ClassifyExpressions(std::string_view table_sql,
                                                  std::span<const std::string> expressions);

// Returns false only if the index needs no function or collation, which an application can replace.
bool MayUseReplaceableFunction(std::string_view table_sql, std::string_view index_sql);

// The parts of a CREATE INDEX statement. They refer to its text.
struct IndexExpressions {
  std::vector<std::string_view> keys;  // Without ASC and DESC.
  std::string_view condition;          // Empty unless the index is partial.
};
IndexExpressions ParseIndexExpressions(std::string_view sql);

// A column of a CREATE TABLE statement. It refers to that text.
struct DeclaredColumn {
  std::string name;
  std::string_view definition;  // The type and the constraints.
  bool has_text_affinity = false;
  bool has_numeric_affinity = false;  // INTEGER, REAL or NUMERIC.
  bool has_real_affinity = false;
  bool is_in_unique_constraint = false;
  bool is_child_key = false;
  std::string_view expression;  // Empty unless the column is generated.
  bool is_stored = false;
  // Rows that are older than an added column compute its default whenever they are read.
  bool has_unstable_default = false;
};
std::vector<DeclaredColumn> ParseDeclaredColumns(std::string_view sql);

// A PRIMARY KEY or UNIQUE constraint. Its names are in lower case.
struct DeclaredKey {
  bool is_primary = false;
  std::vector<std::string> column_names;
  std::vector<std::string> collation_names;  // Empty for a column whose key has no COLLATE.
};
std::vector<DeclaredKey> ParseDeclaredKeys(std::string_view table_sql);

// Returns the names of the STORED columns that `expressions` read, also through generated columns.
std::set<std::string> ListStoredDependencies(std::string_view table_sql,
                                             std::vector<std::string_view> expressions);

}  // namespace coldpage
