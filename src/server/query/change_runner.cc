#include "server/query/change_runner.h"

#include "sql/tokenizer.h"

namespace coldpage {
namespace {

bool IsPushedDdl(const BoundStatement& statement) {
  return TokenizeFirstStatement(statement.sql).PeekToken().MatchesAny({"CREATE", "ALTER", "DROP"});
}

}  // namespace

PushedChangeRunner::PushedChangeRunner(SqlSession& session,
                                       std::span<const BoundStatement> statements,
                                       size_t first_index)
    : session_(session),
      statements_(statements),
      first_index_(first_index),
      pushed_writes_(ListPushedWrites(statements)),
      child_guard_(statements) {}

Status PushedChangeRunner::AnalyzeSchema(sqlite3* connection) {
  RETURN_IF_ERROR(conflict_detector_.WatchTriggers(connection, pushed_writes_));
  RETURN_IF_ERROR(child_guard_.CreateTriggers(connection, pushed_writes_));
  // Otherwise the new triggers make each ROLLBACK TO parse the schema again.
  return child_guard_.HasTriggers() ? session_.ResetSchemas() : Status();
}

StatementResult PushedChangeRunner::RunChange(const StatementCall& call,
                                              StatementSummary& summary) {
  const size_t index = call.index - first_index_;
  const bool is_ddl = IsPushedDdl(statements_[index]);
  if (is_ddl || !has_analyzed_schema_) {
    has_analyzed_schema_ = !is_ddl;
    auto error = session_.RunInternalTask([&](sqlite3* connection) {
      return is_ddl ? child_guard_.DropTriggers(connection) : AnalyzeSchema(connection);
    });
    if (error) return {std::move(error)};
  }
  child_guard_.BeginChange(index);
  StatementResult result = session_.Execute(call, summary);
  // A repeated write can also violate a constraint, whose error would not name the cause.
  const Status status = conflict_detector_.CheckFiredTriggers();
  if (!status.ok() && !session_.IsInterrupted()) result.error = ToApiError(status);
  return result;
}

}  // namespace coldpage
