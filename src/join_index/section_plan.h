#pragma once

// Chooses the sections of a join index from the schema and a sample of each tree, before any tree
// is read in full. See journal/join-index-sections.md.

#include <map>
#include <vector>

#include "join_index/source_tree.h"

namespace coldpage {

// The keys that a join column can refer to.
struct KeyDomains {
  std::vector<int64_t> rowid_limits;  // About the largest rowid of each table that is not resident.
  // For unique keys of one fixed size in bytes: the prefix length that tells them apart.
  std::map<size_t, size_t> prefix_bytes_by_key_size;
  // For other primary keys that are strings: the smallest and the largest size in bytes.
  std::vector<std::pair<size_t, size_t>> key_size_ranges;

  void AddDomains(const KeyDomains& other);
};

// Returns the domain of the tree's key, if it has one.
KeyDomains SampleKeyDomain(PageSource& pages, uint32_t usable_size, const SourceTree& tree);

// Returns the candidate sections of `tree`, with estimated sizes. The overflow section is not
// among them.
std::vector<SectionEntry> PlanSections(PageSource& pages, uint32_t usable_size,
                                       const SourceTree& tree, const KeyDomains& domains);

}  // namespace coldpage
