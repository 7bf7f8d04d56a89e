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

IndexTerms AddUsedColumns(IndexTerms terms, const AccessPattern& pattern,
                          const std::vector<TableColumn>& columns, bool keeps_row_order) {
  const auto add_column = [&](int index) { AddTerm(terms, {index, columns[index].collation}); };
  const auto rowid = std::ranges::find_if(columns, &TableColumn::is_rowid);
  const bool only_counts_rows = terms.empty() && pattern.used_columns.empty();
  if (rowid != columns.end() &&
      (only_counts_rows || (keeps_row_order && !IsCovering(terms, pattern)))) {
    add_column(static_cast<int>(rowid - columns.begin()));
  }
  std::ranges::for_each(pattern.used_columns, add_column);
  if (terms.empty()) add_column(0);  // Any index covers count(*).
  return terms;
}

// Keeps only the longer one of two indexes if the other is its prefix.
void AddToSet(CandidateSet& indexes, const CandidateIndex& index) {
  std::erase_if(indexes, [&](const auto& other) { return IsPrefixOf(other.terms, index.terms); });
  const auto is_longer = [&](const auto& other) { return IsPrefixOf(index.terms, other.terms); };
  if (std::ranges::none_of(indexes, is_longer)) indexes.push_back(index);
}

}  // namespace

bool IsPrefixOf(const IndexTerms& prefix, const IndexTerms& terms) {
  return std::ranges::mismatch(prefix, terms).in1 == prefix.end();
}

bool IsCovering(const IndexTerms& terms, const AccessPattern& pattern) {
  return std::ranges::all_of(pattern.used_columns, [&](int column_index) {
    return std::ranges::count(terms, column_index, &IndexTerm::column_index) > 0;
  });
}

std::vector<CandidateSet> ListCandidateSets(const std::vector<AccessPattern>& patterns,
                                            const std::vector<TableColumn>& columns,
                                            bool keeps_row_order) {
  std::vector<CandidateSet> sets;
  for (const bool is_covering : {false, true}) {
    CandidateSet joint_set;
    for (const AccessPattern& pattern : patterns) {
      CandidateIndex index{.constraints = pattern.constraints};
      for (const IndexTerms& key : ListKeys(pattern, columns)) {
        index.terms = is_covering ? AddUsedColumns(key, pattern, columns, keeps_row_order) : key;
        if (!index.terms.empty()) AddIfAbsent(sets, {index});
      }
      if (!index.terms.empty() && !index.constraints.empty()) AddToSet(joint_set, index);
    }
    if (joint_set.size() > 1) AddIfAbsent(sets, joint_set);
  }
  return sets;
}

}  // namespace coldpage
