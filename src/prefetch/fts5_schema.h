#pragma once

#include <optional>
#include <string>
#include <vector>

#include "prefetch/planner_connection.h"

namespace coldpage {

// The definition of an FTS5 table and the roots of its shadow tables. A missing table has root 0.
struct Fts5Schema {
  std::string name;
  std::vector<std::string> column_names;
  std::vector<std::string> tokenizer;  // Its name and arguments.
  std::vector<size_t> prefix_lengths;  // Of the prefix indexes, in characters.
  PageNumber data_root = 0;
  PageNumber index_root = 0;
  PageNumber docsize_root = 0;
  PageNumber content_root = 0;
  bool has_external_content = false;
};

// A key of the full-text index: the byte that selects the index, then the token.
struct Fts5Term {
  std::string key;
  bool is_prefix = false;
};

// Returns nullopt if `table_name` is not an FTS5 table.
std::optional<Fts5Schema> ReadFts5Schema(const PlannerConnection& connection,
                                         const std::string& table_name);

// Returns the terms that the MATCH expression `query` looks up, by the table's own tokenizer.
std::vector<Fts5Term> ListFts5Terms(PlannerConnection& connection, const Fts5Schema& schema,
                                    std::string_view query);

}  // namespace coldpage
