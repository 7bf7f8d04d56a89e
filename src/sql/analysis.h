#pragma once

// Lexical analysis of SQL, without a schema. Routing and scheduling need it before any database is
// open. The results are hints: SQLite and the VFS enforce what a request may do.

#include <optional>
#include <string>
#include <string_view>

#include "sql/tokenizer.h"

namespace coldpage {

enum class StatementKind {
  kNone,           // There is only white space, comments and semicolons.
  kQuery,          // Also EXPLAIN.
  kWrite,          // Changes rows or the schema.
  kConfiguration,  // PRAGMA, ATTACH or DETACH.
  kBegin,
  kBeginWithLock,   // BEGIN IMMEDIATE or BEGIN EXCLUSIVE.
  kSavepoint,       // SAVEPOINT, RELEASE or ROLLBACK TO.
  kEndTransaction,  // COMMIT, END or ROLLBACK.
  kInvalid,
};

struct StatementAnalysis {
  std::string_view text;  // From the first token to the last, without the final semicolon.
  StatementKind kind = StatementKind::kNone;
};

// Analyzes the first statement of `sql`, and removes it and its semicolon from `sql`. The body of a
// trigger is part of its CREATE TRIGGER statement.
StatementAnalysis ConsumeStatement(std::string_view& sql);

// Returns the value that a statement assigns to PRAGMA foreign_keys, if any. `tokenizer` is then
// positioned after that value.
std::optional<bool> ParseForeignKeysAssignment(SqlTokenizer& tokenizer);

inline bool HasStatement(std::string_view sql) {
  return ConsumeStatement(sql).kind != StatementKind::kNone;
}

// Returns whether the first statement of `sql` is a pragma that never writes a database on a node.
// It can change a setting of its connection.
bool IsReadOnlyPragma(std::string_view sql);

// Returns whether the statement `sql` calls optimize() of FTS3 or FTS4, or reads pragma_optimize
// with no mask or a literal one that allows ANALYZE. Both write within a SELECT.
bool HasWritingOptimize(std::string_view sql);

// A summary of the statements of one text.
struct SqlAnalysis {
  // The text holds only queries, read-only pragmas and transaction control, so on a new stream it
  // saves nothing.
  bool is_repeatable = true;
  // A statement changes rows or the schema before the first COMMIT, END or ROLLBACK.
  bool writes_before_transaction_end = false;
  bool ends_transaction = false;
  bool begins_with_lock = false;
  // BEGIN or a savepoint statement follows the last COMMIT, END or ROLLBACK.
  bool may_leave_transaction_open = false;
};

SqlAnalysis AnalyzeSql(std::string_view sql, bool stops_at_transaction_end = false);

// Returns the size of the suffix of `sql` that starts with its last statement that can write.
size_t MeasureSuffixFromLastWrite(std::string_view sql);

// Returns about the first `max_length` bytes of `sql`, without comments, and with `?` in place of
// every literal, malformed token and name that SQLite could take as a string.
//
// Only the first `prepared_size` bytes are known to be valid. Any later word can be part of a value
// with missing or unbalanced quotes. So of the rest, the result has only the keywords and table
// names that precede the first value or condition, and then "...".
std::string RedactLiterals(std::string_view sql, size_t max_length, size_t prepared_size);
// For a text that SQLite has prepared.
inline std::string RedactLiterals(std::string_view sql, size_t max_length) {
  return RedactLiterals(sql, max_length, sql.size());
}

}  // namespace coldpage
