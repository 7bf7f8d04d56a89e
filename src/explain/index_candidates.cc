#include "explain/index_candidates.h"

#include <algorithm>

namespace coldpage {
namespace {

template <typename T>
void AddIfAbsent(std::vector<T>& values, const T& value) {
  if (std::ranges::count(values, value) == 0) values.push_back(value);
}

void AddTerm(IndexTerms& terms, const IndexTerm& term) {
  if (std::ranges::count(terms, term.column_index, &IndexTerm::column_index) == 0) {
    terms.push_back(term);
  }
}

// Returns the equalities followed by nothing, by the ordering, and by each range.
std::vector<IndexTerms> ListKeys(const AccessPattern& pattern,
                                 const std::vector<TableColumn>& columns) {
  IndexTerms equalities;
  for (const ColumnConstraint& constraint : pattern.constraints) {
    if (!constraint.is_equality) continue;
    if (columns[constraint.term.column_index].is_rowid) return {};
    AddTerm(equalities, constraint.term);
  }
  std::vector<IndexTerms> keys(2, equalities);
  for (const IndexTerm& term : pattern.ordering) AddTerm(keys.back(), term);
  for (const ColumnConstraint& constraint : pattern.constraints) {
    if (!constraint.is_equality) AddTerm(keys.emplace_back(equalities), constraint.term);
  }
  return keys;
}

}  // namespace

std::vector<CandidateSet> ListCandidateSets(const std::vector<AccessPattern>& patterns,
                                            const std::vector<TableColumn>& columns) {
  std::vector<CandidateSet> sets;
  for (const bool is_covering : {false, true}) {
    CandidateSet joint_set;
    for (const AccessPattern& pattern : patterns) {
      CandidateIndex index{.constraints = pattern.constraints};
      for (IndexTerms& key : ListKeys(pattern, columns)) {
        index.terms = std::move(key);
        if (is_covering) {
          for (const int column : pattern.used_columns) {
            AddTerm(index.terms, {column, columns[column].collation});
          }
          // Any index covers count(*).
          if (index.terms.empty()) index.terms = {{0, columns[0].collation}};
        }
        if (!index.terms.empty()) AddIfAbsent(sets, {index});
      }
      if (!index.terms.empty() && !index.constraints.empty()) AddIfAbsent(joint_set, index);
    }
    if (joint_set.size() > 1) AddIfAbsent(sets, joint_set);
  }
  return sets;
}

}  // namespace coldpage
