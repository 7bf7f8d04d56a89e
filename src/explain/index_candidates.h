#pragma once

#include "explain/access_patterns.h"

namespace coldpage {

struct CandidateIndex {
  IndexTerms terms;
  std::vector<ColumnConstraint> constraints;  // Of the access pattern that it serves.

  bool operator==(const CandidateIndex&) const = default;
};

// Indexes that are tried together. SQLite uses an index for one branch of an OR only if the other
// branches have one too.
using CandidateSet = std::vector<CandidateIndex>;

bool IsPrefixOf(const IndexTerms& prefix, const IndexTerms& terms);
bool IsCovering(const IndexTerms& terms, const AccessPattern& pattern);

// With `keeps_row_order`, a covering index has the rowid between its key and its other columns. A
// search that stops at its first match could otherwise find all matches at the end of the range.
std::vector<CandidateSet> ListCandidateSets(const std::vector<AccessPattern>& patterns,
                                            const std::vector<TableColumn>& columns,
                                            bool keeps_row_order);

}  // namespace coldpage
