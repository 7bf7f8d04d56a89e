#pragma once

#include "server/query/push_effects.h"

namespace coldpage {

// Runs each program that the client can have sent as DELETE and INSERT, in a savepoint that it
// rolls back, and compares the rows that they leave. The result only decides whether the push is
// refused. Not thread-safe. The connection must be in a write transaction, and have no update hook.
class ReplacementTrial {
 public:
  // `triggers` must outlive this object, which a DDL statement invalidates.
  ReplacementTrial(sqlite3* connection, std::span<const TriggerDefinition> triggers)
      : connection_(connection), triggers_(triggers) {}

  // `changes` are DELETEs and then one insert. Returns whether they leave the same rows as REPLACE,
  // and with `can_be_upsert` as an upsert of the deleted row. Any two times in a column of
  // ListTimestampColumns are equal. kIoError means that the connection holds SQLite's error.
  // After false, a trigger can have rolled the transaction back.
  Result<bool> CompareReadings(std::span<const PushedChange> changes, bool can_be_upsert);

 private:
  struct Statement {
    std::string sql;
    std::vector<const SqlValue*> arguments;
  };
  using Reading = std::vector<Statement>;

  static Statement MakeDelete(const PushedChange& deletion);
  static Statement MakeInsert(const PushedChange& insert, std::string_view keyword);
  static Statement MakeUpsert(const PushedChange& insert,
                              const PushedChange::ColumnValues& assigned_columns);
  Result<std::vector<Reading>> ListReadings(std::span<const PushedChange> changes,
                                            bool can_be_upsert) const;
  // Returns false if it violates a constraint, or writes a row that the update hook omits.
  Result<bool> RunReading(const Reading& reading);
  // Returns the hash of the rows that it leaves, or nullopt where RunReading returns false.
  Result<std::optional<uint64_t>> TryReading(const Reading& reading);
  Result<uint64_t> HashWrittenRows();
  static void RecordRow(void* trial, int operation, const char* schema_name, const char* table_name,
                        sqlite3_int64 rowid);

  sqlite3* const connection_;
  const std::span<const TriggerDefinition> triggers_;
  std::map<std::string, std::set<std::string>> timestamp_columns_;  // A cache, by the table.
  std::map<std::string, std::set<int64_t>> written_rowids_;  // Of all readings, by the table.
  size_t written_row_count_ = 0;                             // Their total.
  int64_t recorded_change_count_ = 0;                        // Of the running reading.
};

}  // namespace coldpage
