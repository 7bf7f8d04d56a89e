#pragma once

// What the tokens of a SQL text tell, without a schema. Routing needs this before any database is
// open.

#include <string>
#include <string_view>

namespace coldpage {

struct SqlTextTraits {
  // The text holds only queries and transaction control, so on a new stream it changes nothing.
  bool is_repeatable = true;
  // A statement changes rows or the schema before the first COMMIT, END or ROLLBACK.
  bool writes_before_transaction_end = false;
  bool ends_transaction = false;
  bool begins_with_lock = false;  // It holds BEGIN IMMEDIATE or BEGIN EXCLUSIVE.
};

// `sql` can hold several statements.
SqlTextTraits ClassifySql(std::string_view sql, bool stops_at_transaction_end = false);

// A guess at the work of a statement, from least to most. It orders requests, and limits none.
enum class CostClass {
  kLookup,    // One table, selected by equality.
  kModerate,  // Joins, ranges, sorts and writes.
  kScan,      // A query that probably reads a whole table.
};

// Returns the highest class of the statements in `sql`.
CostClass EstimateCostClass(std::string_view sql);

enum class StatementKind { kOther, kPragma, kVacuum, kBeginReadOnly };

// Classifies the first statement of `sql`.
StatementKind GetStatementKind(std::string_view sql);
// Returns whether `sql` holds anything but white space, comments and semicolons.
bool HasStatement(std::string_view sql);
// Returns about the first `max_length` bytes of `sql`, without comments, and with `?` in place of
// every literal and double-quoted name.
std::string RedactLiterals(std::string_view sql, size_t max_length);

}  // namespace coldpage
