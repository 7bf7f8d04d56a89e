#pragma once

#include "server/query/child_row_guard.h"
#include "server/query/replacement_guard.h"
#include "server/query/trigger_conflict_detector.h"
#include "server/sessions/sql_session.h"

namespace coldpage {

// Runs every change of a push, in order, with the database's triggers and foreign key actions, in
// a transaction that defers foreign keys. Not thread-safe. See journal/turso-push.md.
//
// The client also sends some writes of its own triggers, and marks none. So a change fails if it
// fires a trigger whose write is not idempotent, and the push makes that write too. The two guards
// refuse a push whose result depends on a trigger or action that the replica may not have run.
//
// The session must write no row once this object is destroyed.
class PushedChangeRunner {
 public:
  // `first_index` is that of the first of `statements` in the session's request.
  PushedChangeRunner(SqlSession& session, std::span<const BoundStatement> statements,
                     size_t first_index);

  // `change` is the parsed statement of `call`. The caller must fail the transaction after an
  // error.
  StatementResult RunChange(const StatementCall& call, const std::optional<PushedChange>& change,
                            StatementSummary& summary);

 private:
  Status AnalyzeSchema(sqlite3* connection);
  std::optional<ApiError> PrepareChange(size_t index, const std::optional<PushedChange>& change,
                                        bool is_ddl);
  // For a change that has succeeded. The row counts are those of ReplacementGuard::CheckChange.
  std::optional<ApiError> CheckChange(size_t index, const PushedChange& change,
                                      int64_t direct_row_count, int64_t indirect_row_count);

  SqlSession& session_;
  const std::span<const BoundStatement> statements_;
  const size_t first_index_;
  const PushedWrites pushed_writes_;
  std::vector<TriggerDefinition> triggers_;
  TriggerConflictDetector conflict_detector_;
  ChildRowGuard child_guard_;
  ReplacementGuard replacement_guard_;
  sqlite3* connection_ = nullptr;     // The session's, from the first analysis on.
  bool has_analyzed_schema_ = false;  // A DDL statement resets it.
};

}  // namespace coldpage
