#pragma once

// Lists the terms that a full-text query looks up, with the table's own tokenizer. The structure of
// the query does not matter, because the module reads the doclist of every term in it.

#include "prefetch/virtual_tables/full_text_schema.h"

namespace coldpage {

struct FullTextTerm {
  std::string text;
  bool is_prefix = false;
  size_t index_number = 0;  // Zero for the main index. The prefix indexes follow.
  std::string query_text;   // FTS3: a query for this term alone.
};

// Returns an FTS5 query for the rows that have every trigram of a LIKE or GLOB pattern. It is empty
// if the pattern has none.
std::string ConvertPatternToQuery(std::string_view pattern, bool is_glob);

// These return nullopt if the tokenizer is not available on `connection`.
std::optional<std::vector<FullTextTerm>> ListFts3Terms(sqlite3* connection,
                                                       const FullTextSchema& schema,
                                                       std::string_view query);
std::optional<std::vector<FullTextTerm>> ListFts5Terms(sqlite3* connection,
                                                       const FullTextSchema& schema,
                                                       std::string_view query);

}  // namespace coldpage
