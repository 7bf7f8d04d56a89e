#pragma once

#include "server/query/child_row_guard.h"
#include "server/query/trigger_conflict_detector.h"
#include "server/sessions/sql_session.h"

namespace coldpage {

// Runs every change of a push, in order, with the database's triggers and foreign key actions, in
// a transaction that defers foreign keys. Not thread-safe. See journal/turso-push.md.
//
// The client also sends some writes of its own triggers, and marks none. So a change fails if it
// fires a trigger whose write is not idempotent, and can be in the push too. A DELETE
// fails if it can be part of a REPLACE, which fires no DELETE trigger, and such a trigger writes.
//
// The session must write no row once this object is destroyed.
class PushedChangeRunner {
 public:
  // `first_index` is that of the first of `statements` in the session's request.
  PushedChangeRunner(SqlSession& session, std::span<const BoundStatement> statements,
                     size_t first_index);

  // The caller must fail the transaction after an error.
  StatementResult RunChange(const StatementCall& call, StatementSummary& summary);

 private:
  Status AnalyzeSchema(sqlite3* connection);
  Status CheckDeleteTriggers(size_t index, int64_t indirect_row_count) const;

  SqlSession& session_;
  const std::span<const BoundStatement> statements_;
  const size_t first_index_;
  const PushedWrites pushed_writes_;
  TriggerConflictDetector conflict_detector_;
  ChildRowGuard child_guard_;
  std::map<std::string, size_t> tables_with_delete_triggers_;  // With their unique key counts.
  sqlite3* connection_ = nullptr;     // The session's, from the first analysis on.
  bool has_analyzed_schema_ = false;  // A DDL statement resets it.
};

}  // namespace coldpage
