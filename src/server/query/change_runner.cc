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
      child_guard_(statements) {}

Status PushedChangeRunner::AnalyzeSchema(sqlite3* connection) {
  connection_ = connection;
  if (!pushed_writes_.deleted_tables.empty()) {
    ASSIGN_OR_RETURN(tables_with_delete_triggers_, ListTablesWithDeleteTriggers(connection));
  }
  RETURN_IF_ERROR(conflict_detector_.WatchTriggers(connection, pushed_writes_));
  RETURN_IF_ERROR(child_guard_.CreateTriggers(connection, pushed_writes_));
  // Otherwise the new triggers make each ROLLBACK TO parse the schema again.
  return child_guard_.HasTriggers() ? session_.ResetSchemas() : Status();
}

Status PushedChangeRunner::CheckDeleteTriggers(size_t index, int64_t indirect_row_count) const {
  if (indirect_row_count <= 0 || tables_with_delete_triggers_.empty()) return {};
  const std::optional<PushedChange> deletion = ParsePushedChange(statements_[index]);
  if (!deletion) return {};
  const auto table = tables_with_delete_triggers_.find(deletion->table_name);
  if (table == tables_with_delete_triggers_.end() ||
      !IsReplacement(statements_, index, table->second)) {
    return {};
  }
  return MakeAmbiguousDeleteError(*deletion, "the table's DELETE triggers");
}

StatementResult PushedChangeRunner::RunChange(const StatementCall& call,
                                              StatementSummary& summary) {
  const size_t index = call.index - first_index_;
  const bool is_ddl = IsPushedDdl(statements_[index]);
  if (is_ddl || !has_analyzed_schema_) {
    has_analyzed_schema_ = !is_ddl;
    auto error = session_.RunInternalTask([&](sqlite3* connection) {
      if (!is_ddl) return AnalyzeSchema(connection);
      const Status status = CheckDroppedColumn(connection, statements_, index);
      return status.ok() ? child_guard_.DropTriggers(connection) : status;
    });
    if (error) return {std::move(error)};
  }
  child_guard_.BeginChange(index);
  const auto get_change_count = [&] { return is_ddl ? 0 : sqlite3_total_changes64(connection_); };
  const int64_t previous_change_count = get_change_count();
  StatementResult result = session_.Execute(call, summary);
  // A repeated write can also violate a constraint, whose error would not name the cause.
  Status status = conflict_detector_.CheckFiredTriggers();
  if (status.ok() && !result.error) {
    // A pushed DELETE has at most one row of its own.
    status = CheckDeleteTriggers(index, get_change_count() - previous_change_count - 1);
  }
  if (!status.ok() && !session_.IsInterrupted()) result.error = ToApiError(status);
  if (!result.error && index + 1 == statements_.size()) {
    result.error = session_.RunInternalTask(
        [&](sqlite3* connection) { return child_guard_.CheckActions(connection, pushed_writes_); });
  }
  return result;
}

}  // namespace coldpage
