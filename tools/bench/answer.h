#pragma once

#include <span>

#include "tools/bench/workload.h"

namespace coldpage::bench {

// A digest of the result of one statement.
struct StatementAnswer {
  void AddRow(std::span<const SqlValue> row);

  uint64_t row_count = 0;
  uint64_t ordered_hash = 0;
  uint64_t unordered_hash = 0;
  std::optional<int64_t> changed_row_count;  // Nullopt if it is not compared.
};

// The result of one transaction.
struct Answer {
  std::vector<StatementAnswer> statements;
  std::string error;  // If not empty, the transaction failed.
};

// Returns a description of the first difference, or an empty string. Row order matters only for a
// statement with ORDER BY. Two failures are equal if they have the same error code.
std::string FindDifference(const TraceRequest& request, const Answer& expected,
                           const Answer& actual);

}  // namespace coldpage::bench
