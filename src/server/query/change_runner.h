#pragma once

#include <unordered_map>

#include "server/query/trigger_row_filter.h"
#include "server/sessions/sql_session.h"

namespace coldpage {

// Runs the changes of a push, with the database's triggers and foreign key actions, in a
// transaction that defers foreign keys. Not thread-safe. See journal/turso-push.md.
//
// A replica has foreign keys off by default, and sends REPLACE and some upserts as DELETE and
// INSERT. So a DELETE runs no action if the push inserts its row again, or gives a child row
// another parent. It fires no trigger if the next change is that insert.
//
// The session must run no statement once this object is destroyed.
class PushedChangeRunner {
 public:
  // `first_index` is that of the first of `statements` in the session's request.
  PushedChangeRunner(SqlSession& session, std::span<const BoundStatement> statements,
                     size_t first_index);

  // Call it for each change in order. Returns nullopt if the caller must call RunChange.
  std::optional<StatementResult> SkipIndirectChange(size_t index);
  StatementResult RunChange(const StatementCall& call, StatementSummary& summary);

 private:
  Status AnalyzeChanges(sqlite3* connection, size_t begin_index);
  void ParseChanges();
  void RecordWrite(RowWrite write);
  StatementResult ExecuteChange(const StatementCall& call, StatementSummary& summary);
  StatementResult ExecuteStatement(const StatementCall& call, StatementSummary& summary,
                                   bool keeps_children);
  // Calls `run`, and rolls its writes back.
  StatementWrites RunTrial(const std::function<StatementResult(StatementSummary&)>& run);
  bool KeepsChildren(size_t index, const PushedChange& change);
  bool AssignsParent(const PushedChange& change) const;
  // `find_hash` returns the hash of a column's value.
  template <typename HashFinder>
  std::optional<uint64_t> HashRowKey(const std::string& table_name, HashFinder find_hash) const;
  std::optional<uint64_t> HashRowKey(const PushedChange& change) const;
  // Returns the indexes of the changes of that row after `index`.
  std::span<const size_t> FindLaterChanges(std::optional<uint64_t> key_hash, size_t index) const;

  SqlSession& session_;
  const std::span<const BoundStatement> statements_;
  const size_t first_index_;
  std::vector<PlannedChange> changes_;  // Empty until a trigger or an action concerns the push.
  std::map<std::string, const PushedChange::ColumnValues*> table_keys_;
  std::unordered_map<uint64_t, std::vector<size_t>> row_changes_;  // By HashRowKey.
  PushTriggers triggers_;
  // These describe the changes up to the next DDL statement, which has `end_index_`.
  size_t end_index_ = 0;
  size_t last_parent_assignment_index_ = 0;
  PushEffects effects_;
  std::optional<TriggerRowFilter> filter_;  // Empty without effects.
  // These describe the running statement.
  size_t running_index_ = 0;
  StatementWrites writes_;
  bool deletes_moved_child_ = false;
  std::optional<ApiError> trial_error_;  // A trial has ended the transaction.
};

}  // namespace coldpage
