#include "server/query/turso_push.h"

#include "execution/table_queries.h"
#include "server/query/row_identity_check.h"

namespace coldpage {
namespace {

constexpr std::string_view kQueryPushPositionSql =
    "SELECT pull_gen, change_id FROM turso_sync_last_change_id WHERE client_id = ?";
constexpr std::string_view kSavePushPositionPrefix =
    "INSERT INTO turso_sync_last_change_id(client_id, pull_gen, change_id) VALUES (?, ?, ?)";
constexpr size_t kCreatePushTableIndex = 1;
constexpr size_t kFirstChangeIndex = 2;
constexpr size_t kMaxClientIdBytes = 1024;

bool IsPushPositionQuery(std::span<const BoundStatement> statements) {
  return statements.size() == 1 && statements[0].sql == kQueryPushPositionSql &&
         statements[0].arguments.size() == 1 &&
         std::holds_alternative<std::string>(statements[0].arguments[0]);
}

bool SavesPushPosition(const BoundStatement& statement) {
  const std::vector<SqlValue>& arguments = statement.arguments;
  return statement.sql.starts_with(kSavePushPositionPrefix) && arguments.size() == 3 &&
         std::holds_alternative<std::string>(arguments[0]) &&
         std::holds_alternative<int64_t>(arguments[1]) &&
         std::holds_alternative<int64_t>(arguments[2]);
}

ApiError MakeRowKeyError(const PushedChange& change, std::string_view cause) {
  return ToApiError(MakeError(
      StatusCode::kUnsupported,
      "the push cannot identify a row of table {:?}: {}; rewrite that change with the client's "
      "option transform, which has the old row, or {}",
      change.table_name, cause, kCopyRowsRemedy));
}

}  // namespace

bool TursoPush::HandlesPipeline(const Pipeline& pipeline, const SqlSession& session,
                                const RequestContext& context) {
  // A token that is limited to tables has no replica.
  const SqlLimits* const limits = context.permissions.sql_limits.get();
  if ((limits != nullptr && limits->tables) || !session.GetVersionSelector().empty()) return false;
  return !pipeline.baton && pipeline.requests.size() == 1 &&
         pipeline.requests[0].type == RequestType::kBatch &&
         (IsTursoPush(pipeline) || IsPushPositionQuery(pipeline.statements));
}

uint64_t TursoPush::GetClientKey(std::string_view client_id) const {
  return PushTracker::ComputeClientKey(session_.GetDatabaseName(), client_id);
}

std::span<const BoundStatement> TursoPush::GetChanges() const {
  const std::span<const BoundStatement> changes = statements_.subspan(kFirstChangeIndex);
  return changes.first(changes.size() - (pushed_ ? 2 : 1));
}

StatementResult TursoPush::Execute(StatementCall call, StatementSummary& summary) {
  if (IsPushPositionQuery(statements_)) return QueryPosition(std::move(call), summary);
  if (!running_push_) running_push_ = tracker_.StartPush(session_.GetDatabaseName());
  if (!session_.IsInWriteTransaction() || !context_.GetFailure().ok()) {
    return session_.Execute(call, summary);
  }
  if (call.index == kCreatePushTableIndex) {
    call.is_exempt_from_sql_limits = statements_[call.index].sql == kCreatePushTableSql;
    StatementResult result = session_.Execute(call, summary);
    if (result.error) return result;
    result.error = session_.RunInternalTask(std::bind_front(&TursoPush::BeginChanges, this));
    return result;
  }
  // The conditions of a batch can skip any step.
  if (!has_changed_session_) return session_.Execute(call, summary);
  if (call.index + 1 == statements_.size()) return CommitChanges(call, summary);
  const size_t change_index = call.index - kFirstChangeIndex;
  if (runner_ && change_index >= GetChanges().size()) return session_.Execute(call, summary);
  if (runner_) return ApplyChange(*runner_, call, summary);
  summary.columns_json = "[]";
  return {};
}

StatementResult TursoPush::QueryPosition(StatementCall call, StatementSummary& summary) {
  const auto& client_id = std::get<std::string>(statements_[0].arguments[0]);
  const ManifestPointer stored = session_.GetLatestManifest();
  const std::optional<PushPosition> record =
      stored ? FindPushRecord(stored->manifest, client_id) : std::nullopt;
  const RowConsumer consume_row = std::move(call.consume_row);
  std::optional<PushPosition> position;
  const RowConsumer return_row = [&](sqlite3_stmt* row) {
    position = {sqlite3_column_int64(row, 0), sqlite3_column_int64(row, 1)};
    return consume_row && position >= record ? consume_row(row) : Status();
  };
  call.consume_row = return_row;
  StatementResult result = session_.Execute(call, summary);
  if (result.error && !result.error->message.starts_with("no such table")) return result;
  if (position < record) {
    result.error = session_.RunInternalTask([&](sqlite3* connection) {
      const std::string sql = fmt::format("SELECT {} AS pull_gen, {} AS change_id",
                                          record->pull_generation, record->change_id);
      return VisitQueryRows(connection, sql, [&](sqlite3_stmt* row) -> Status {
        summary.columns_json.clear();
        RETURN_IF_ERROR(AppendColumns(summary.columns_json, row, call.reserve_bytes));
        return return_row(row);
      });
    });
  }
  tracker_.RecordRead(GetClientKey(client_id), position);
  return result;
}

Status TursoPush::BeginChanges(sqlite3* connection) {
  has_changed_session_ = true;
  // This pragma also keeps the session from being reused.
  RETURN_IF_ERROR(QueryFirstColumn(connection, "PRAGMA defer_foreign_keys = ON"));
  RETURN_IF_ERROR(ReadPosition(connection));
  if (!is_already_saved_) runner_.emplace(session_, GetChanges(), kFirstChangeIndex);
  return {};
}

Status TursoPush::ReadPosition(sqlite3* connection) {
  const BoundStatement& last_write = statements_[statements_.size() - 2];
  if (!SavesPushPosition(last_write)) return {};
  const std::vector<SqlValue>& arguments = last_write.arguments;
  const auto& client_id = std::get<std::string>(arguments[0]);
  if (client_id.size() > kMaxClientIdBytes) {
    return MakeError(StatusCode::kLimitExceeded, "the replica's clientName exceeds {} bytes",
                     kMaxClientIdBytes);
  }
  pushed_ = {client_id, {std::get<int64_t>(arguments[1]), std::get<int64_t>(arguments[2])}};
  ASSIGN_OR_RETURN(const auto row, ReadPushPosition(connection, client_id));
  const std::optional<PushPosition> saved =
      std::max(row, FindPushRecord(session_.GetLatestManifest()->manifest, client_id));
  return saved ? CheckPosition(*saved) : Status();
}

Status TursoPush::CheckPosition(const PushPosition& saved) {
  const PushPosition& position = pushed_->position;
  is_already_saved_ = position == saved;
  if (is_already_saved_ || position.pull_generation > saved.pull_generation) return {};
  // Each change has its own id.
  if (position > saved &&
      GetChanges().size() <= static_cast<uint64_t>(position.change_id) - saved.change_id &&
      !tracker_.DetectOverlap(GetClientKey(pushed_->client_id), saved, GetChanges())) {
    return {};
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "this push can repeat changes of another push of the replica, which is saved "
                   "with pull_gen={} and change_id={}; call push() again",
                   saved.pull_generation, saved.change_id);
}

Status TursoPush::CheckRowKey(sqlite3* connection, const PushedChange& change, size_t index) {
  const Status status = CheckKeyColumns(connection, change);
  std::optional<size_t>& drop_index = drop_indexes_[change.table_name];
  if (status.ok() || drop_index > index) return {};
  ASSIGN_OR_RETURN(drop_index,
                   FindDiscardingDrop(connection, GetChanges(), index, change.table_name));
  return drop_index ? Status() : status;
}

StatementResult TursoPush::ApplyChange(PushedChangeRunner& runner, const StatementCall& call,
                                       StatementSummary& summary) {
  const std::optional<PushedChange> change = ParsePushedChange(statements_[call.index]);
  if (!change) return runner.RunChange(call, change, summary);
  if (change->kind != PushedChange::Kind::kInsert || change->has_unnamed_values) {
    auto error = session_.RunInternalTask([&](sqlite3* connection) {
      return CheckRowKey(connection, *change, call.index - kFirstChangeIndex);
    });
    if (error) return {std::move(error)};
  }
  if (change->has_unnamed_values) {
    // CheckRowKey has found the DROP TABLE that discards this change.
    summary.columns_json = "[]";
    return {};
  }
  if (change->HasNullKey()) return {MakeRowKeyError(*change, "its primary key is NULL")};
  StatementResult result = runner.RunChange(call, change, summary);
  // UPDATE OR REPLACE can have moved a row to the key of another one, which then matches.
  if (!result.error && change->AssignsKey() &&
      (summary.affected_row_count == 0 || change->AssignsOnlyKey())) {
    result.error = MakeRowKeyError(
        *change,
        "an UPDATE assigns its primary key, and the client does not send the old value (change a "
        "key with DELETE and INSERT; if ON UPDATE CASCADE has made the change, skip it, because "
        "the database runs that action)");
  }
  return result;
}

StatementResult TursoPush::CommitChanges(const StatementCall& call, StatementSummary& summary) {
  edit_manifest_ = [pushed = pushed_](Manifest& next) {
    if (pushed) SetPushRecord(pushed->client_id, pushed->position, next);
  };
  if (pushed_ && !is_already_saved_) {
    tracker_.RecordPush(GetClientKey(pushed_->client_id), pushed_->position, GetChanges());
  }
  StatementResult result = session_.Execute(call, summary);
  if (result.error && result.error->message == "FOREIGN KEY constraint failed") {
    result.error->message +=
        "; call pull(), correct or delete the replica's rows that have no parent row, and call "
        "push() again";
  }
  return result;
}

}  // namespace coldpage
