#pragma once

#include <map>
#include <vector>

#include "prefetch/bytecode/register.h"
#include "prefetch/interpreter/allocation_predictor.h"

namespace coldpage {

// What the statements of one planning pass have written so far. Later statements and triggers read
// those rows, and follow their keys.
struct PlannedWrites {
  AllocationPredictor allocations;
  std::map<std::pair<PageNumber, int64_t>, Key> table_rows;  // By root page and rowid.
  std::map<PageNumber, std::vector<Key>> index_entries;      // By root page, oldest first.
  std::map<PageNumber, size_t> write_counts;                 // Near each leaf page.
  size_t searched_entry_count = 0;  // Of all searches for an index entry by its rowid.
};

}  // namespace coldpage
