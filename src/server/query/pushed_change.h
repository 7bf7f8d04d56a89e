#pragma once

#include <map>
#include <optional>
#include <span>

#include "prefetch/bytecode/bound_statement.h"
#include "util/status.h"

namespace coldpage {

// A statement that @tursodatabase/sync has generated for one changed row:
//   INSERT INTO "t"("c", ...) VALUES (?, ...), and any upsert clause
//   UPDATE "t" SET "c" = ?, ... WHERE "k" = ? AND ...
//   DELETE FROM "t" WHERE "k" = ? AND ...
struct PushedChange {
  enum class Kind { kInsert, kUpdate, kDelete };
  // By the column's name in lower case. They point to the statement's arguments.
  using ColumnValues = std::map<std::string, const SqlValue*>;

  bool HasNullKey() const;
  // The client selects a row by the key that it has after the update, which can be a new one.
  bool AssignsKey() const;
  bool AssignsOnlyKey() const;

  Kind kind = Kind::kInsert;
  std::string table_name;  // In lower case.
  ColumnValues values;
  ColumnValues key;         // Empty for an insert, and with `uses_rowid`.
  bool uses_rowid = false;  // The table has no primary key, so this is the replica's own rowid.
  bool is_upsert = false;   // An insert into a table with a primary key.
  // The replica has since dropped or renamed the table, or dropped a column, so the statement names
  // fewer columns than it has values. It cannot run, and `values` and `key` are empty.
  bool has_unnamed_values = false;
};

// Builds a query for a row of one table. Each bound value gets the affinity and collation of its
// column, and must outlive this object.
class RowQuery {
 public:
  RowQuery(const std::string& table_name, std::string alias);

  // These append conditions to `sql`, each after AND.
  void AppendEquality(const std::string& column_name, const SqlValue& value);
  void AppendEqualities(const PushedChange::ColumnValues& columns);
  // Unlike an equality, it matches NULL, and ignores the column's collation.
  void AppendIdentity(const std::string& column_name, const SqlValue& value);
  // kIoError means that `connection` holds the error of a SQLite call.
  Result<bool> HasRow(sqlite3* connection) const;

  std::string sql;

 private:
  std::string alias_;
  std::vector<const SqlValue*> arguments_;
};

// Runs `sql` up to its first row, and returns whether it has one. kIoError means that `connection`
// holds the error of a SQLite call.
Result<bool> StepBoundSql(sqlite3* connection, const std::string& sql,
                          std::span<const SqlValue* const> arguments);

// The resolution of a refused push that depends on no interpretation of its changes.
inline constexpr std::string_view kCopyRowsRemedy =
    "keep the replica's files and do not call pull(), copy its changed rows with a remote client "
    "in one transaction, compare the result, and then create a new replica; "
    "see docs/guides/replicas.md";

// Returns nullopt for any other statement.
std::optional<PushedChange> ParsePushedChange(const BoundStatement& statement);

// If that statement is one of at most `max_delete_count` adjacent DELETEs, which an insert into the
// same table follows, returns the index of that insert.
std::optional<size_t> FindAdjacentInsert(std::span<const BoundStatement> statements, size_t index,
                                         size_t max_delete_count);

// Returns whether that statement is one of at most `unique_key_count` adjacent DELETEs, which the
// insert of one of their primary keys follows. That is how the client sends REPLACE, which deletes
// a row for each violated key, and an upsert that assigns an integer key or that a pull repeats.
bool IsReplacement(std::span<const BoundStatement> statements, size_t index,
                   size_t unique_key_count);

// The refusal of a push that does not show whether `change` has had `effect` on the replica.
Status MakeAmbiguousChangeError(const PushedChange& change, std::string_view effect);

SqlValue CopySqliteValue(sqlite3_value* value);
// An integer and the equal real number have the same hash.
uint64_t HashPushedValue(const SqlValue& value, uint64_t seed);

}  // namespace coldpage
