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

std::vector<CandidateSet> ListCandidateSets(const std::vector<AccessPattern>& patterns,
                                            const std::vector<TableColumn>& columns);

}  // namespace coldpage
