#include "server/query/change_runner.h"

#include "server/query/row_identity_check.h"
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
      child_guard_(statements),
      replacement_guard_(statements) {}

Status PushedChangeRunner::AnalyzeSchema(sqlite3* connection) {
  connection_ = connection;
  ASSIGN_OR_RETURN(triggers_, ListTriggers(connection));
  RETURN_IF_ERROR(conflict_detector_.WatchTriggers(connection, triggers_, pushed_writes_));
  RETURN_IF_ERROR(replacement_guard_.AnalyzeTables(connection, triggers_, pushed_writes_));
  RETURN_IF_ERROR(child_guard_.CreateTriggers(connection, triggers_, pushed_writes_));
  // Otherwise the new triggers make each ROLLBACK TO parse the schema again.
  return child_guard_.HasTriggers() ? session_.ResetSchemas() : Status();
}

std::optional<ApiError> PushedChangeRunner::PrepareChange(size_t index,
                                                          const std::optional<PushedChange>& change,
                                                          bool is_ddl) {
  if (is_ddl || !has_analyzed_schema_) {
    has_analyzed_schema_ = !is_ddl;
    auto error = session_.RunInternalTask([&](sqlite3* connection) {
      if (!is_ddl) return AnalyzeSchema(connection);
      const Status status = CheckDroppedColumn(connection, statements_, index);
      return status.ok() ? child_guard_.DropTriggers(connection) : status;
    });
    if (error) return error;
  }
  child_guard_.BeginChange(index);
  if (!change && !is_ddl) conflict_detector_.RecordUnknownWrite();
  if (!change) return std::nullopt;
  if (change->kind != PushedChange::Kind::kDelete) {
    if (!conflict_detector_.WatchesChange(*change)) return std::nullopt;
    return session_.RunInternalTask(
        [&](sqlite3* connection) { return conflict_detector_.BeginWrite(connection, *change); });
  }
  if (!replacement_guard_.WatchesChange(*change)) return std::nullopt;
  // The triggers and actions of the guard's trial are rolled back.
  child_guard_.SetPaused(true);
  auto error = session_.RunInternalTask([&](sqlite3* connection) {
    return replacement_guard_.BeginDelete(connection, *change, index);
  });
  child_guard_.SetPaused(false);
  conflict_detector_.ClearFiredStatements();
  return error;
}

std::optional<ApiError> PushedChangeRunner::CheckChange(size_t index, const PushedChange& change,
                                                        int64_t direct_row_count,
                                                        int64_t indirect_row_count) {
  if (conflict_detector_.HasFiredTrigger()) {
    auto error = session_.RunInternalTask([&](sqlite3* connection) {
      return conflict_detector_.AcceptNormalization(connection, change, indirect_row_count);
    });
    if (error) return error;
  }
  conflict_detector_.EndChange(change, direct_row_count, indirect_row_count);
  if (!replacement_guard_.WatchesChange(change)) return std::nullopt;
  const Status status =
      replacement_guard_.CheckChange(change, index, direct_row_count, indirect_row_count);
  return status.ok() ? std::nullopt : std::optional(ToApiError(status));
}

StatementResult PushedChangeRunner::RunChange(const StatementCall& call,
                                              const std::optional<PushedChange>& change,
                                              StatementSummary& summary) {
  const size_t index = call.index - first_index_;
  const bool is_ddl = IsPushedDdl(statements_[index]);
  if (auto error = PrepareChange(index, change, is_ddl)) return {std::move(error)};
  const int64_t previous_change_count = change ? sqlite3_total_changes64(connection_) : 0;
  StatementResult result = session_.Execute(call, summary);
  if (change && !result.error) {
    const int64_t row_count = sqlite3_total_changes64(connection_) - previous_change_count;
    result.error = CheckChange(index, *change, summary.affected_row_count,
                               row_count - summary.affected_row_count);
  }
  // A repeated write can also violate a constraint, whose error would not name the cause.
  const Status status = conflict_detector_.CheckConflicts();
  if (!status.ok() && !session_.IsInterrupted()) result.error = ToApiError(status);
  if (!result.error && index + 1 == statements_.size()) {
    result.error = session_.RunInternalTask(
        [&](sqlite3* connection) { return child_guard_.CheckActions(connection, pushed_writes_); });
  }
  return result;
}

}  // namespace coldpage
