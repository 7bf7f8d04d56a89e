#pragma once

#include <string_view>

namespace coldpage {

// An estimate of the work of a statement, in ascending order. It orders requests, and limits none.
enum class CostClass {
  kLookup,    // One table, selected by equality.
  kModerate,  // Joins, ranges, sorts and writes.
  kScan,      // A query that probably reads a whole table.
};

// Returns the highest class of the statements of `sql`.
CostClass EstimateCostClass(std::string_view sql);

}  // namespace coldpage
