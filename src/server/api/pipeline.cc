#include "server/api/pipeline.h"

#include <algorithm>
#include <array>

#include "server/admission/limits.h"

namespace coldpage {
namespace {

// The map's node and the allocator's headers.
constexpr uint64_t kStoredSqlOverheadBytes = 96;

std::optional<ApiError> StoreSqlText(StreamRequest& request, StoredSql& stored_sql) {
  if (stored_sql.texts.contains(request.sql_id)) {
    return ToApiError(
        MakeError(StatusCode::kInvalidArgument, "sql_id {} is already in use", request.sql_id));
  }
  const Status status =
      CheckStoredSqlLimits(stored_sql.texts.size() + 1, stored_sql.byte_count + request.sql.size());
  if (!status.ok()) return ToApiError(status);
  stored_sql.byte_count += request.sql.size();
  stored_sql.texts.emplace(request.sql_id, std::move(request.sql));
  return std::nullopt;
}

}  // namespace

std::string_view GetRequestTypeName(RequestType type) {
  constexpr std::array<std::string_view, 8> kNames = {"close",     "execute",       "batch",
                                                      "sequence",  "describe",      "store_sql",
                                                      "close_sql", "get_autocommit"};
  return kNames.at(static_cast<size_t>(type));
}

uint64_t StoredSql::GetMemoryBytes() const {
  return byte_count + texts.size() * kStoredSqlOverheadBytes;
}

Status CheckStoredSqlLimits(size_t text_count, uint64_t byte_count) {
  if (text_count <= kMaxStoredSqlCount && byte_count <= kMaxStoredSqlBytes) return {};
  return MakeError(StatusCode::kLimitExceeded,
                   "a stream or WebSocket stores at most {} SQL texts and {} bytes",
                   kMaxStoredSqlCount, kMaxStoredSqlBytes);
}

Status ResolveStoredSql(Pipeline& pipeline, StoredSql& stored_sql, MemoryAccount& account) {
  for (StreamRequest& request : pipeline.moved_sql) {
    if (const auto error = StoreSqlText(request, stored_sql)) return error->ToStatus();
  }
  // The copies are charged together, so a pipeline that does not fit takes no CPU time for them.
  uint64_t copied_bytes = 0;
  uint64_t charged_bytes = 0;
  std::vector<std::pair<size_t, std::string_view>> pending_texts;
  const auto copy_pending_texts = [&]() -> Status {
    RETURN_IF_ERROR(account.Add(copied_bytes - std::exchange(charged_bytes, copied_bytes)));
    for (const auto& [index, text] : pending_texts) pipeline.statements[index].sql = text;
    pending_texts.clear();
    return {};
  };
  for (StreamRequest& request : pipeline.requests) {
    if (request.type == RequestType::kStoreSql) request.error = StoreSqlText(request, stored_sql);
    if (request.type == RequestType::kCloseSql) {
      RETURN_IF_ERROR(copy_pending_texts());
      auto closed = stored_sql.texts.extract(request.sql_id);
      request.has_closed_sql = !closed.empty();
      request.sql = closed ? std::move(closed.mapped()) : "";
      stored_sql.byte_count -= request.sql.size();
    }
    for (size_t step = 0; step < request.statement_count; ++step) {
      const size_t index = request.first_statement_index + step;
      StatementSettings& settings = pipeline.settings[index];
      const auto text =
          settings.sql_id ? stored_sql.texts.find(*settings.sql_id) : stored_sql.texts.end();
      if (text == stored_sql.texts.end()) continue;
      copied_bytes += text->second.size();
      if (copied_bytes > kMaxPipelineSqlBytes) {
        return MakeError(StatusCode::kLimitExceeded, "the pipeline's stored SQL exceeds {} bytes",
                         kMaxPipelineSqlBytes);
      }
      pending_texts.emplace_back(index, text->second);
      settings.is_resolved = true;
    }
  }
  RETURN_IF_ERROR(copy_pending_texts());
  for (const StreamRequest& request : pipeline.requests) {
    if (request.type == RequestType::kDescribe) continue;  // Its statement does not run.
    for (size_t step = 0; step < request.statement_count; ++step) {
      const size_t index = request.first_statement_index + step;
      pipeline.settings[index].analysis = AnalyzeSql(pipeline.statements[index].sql);
    }
  }
  return {};
}

Status ChargeStoredSql(StoredSql& stored_sql, MemoryBudget& budget,
                       const std::string& database_name) {
  std::unique_ptr<MemoryAccount>& account = stored_sql.account;
  if (stored_sql.texts.empty()) {
    account.reset();
    return {};
  }
  if (!account) account = std::make_unique<MemoryAccount>(budget, database_name);
  const auto byte_count = static_cast<int64_t>(stored_sql.GetMemoryBytes());
  return account->TryAdd(byte_count - account->GetUsedBytes()) ? Status() : account->GetLastError();
}

PipelineEffect ClassifyPipeline(const Pipeline& pipeline) {
  PipelineEffect effect = PipelineEffect::kReads;
  for (const StatementSettings& settings : pipeline.settings) {
    const SqlAnalysis& analysis = settings.analysis;
    if (!analysis.is_repeatable) return PipelineEffect::kCanCommit;
    if (analysis.begins_with_lock) effect = PipelineEffect::kLocks;
  }
  return effect;
}

bool IsTursoPush(const Pipeline& pipeline) {
  return pipeline.statements.size() > 2 && pipeline.requests.front().type == RequestType::kBatch &&
         pipeline.statements[0].sql == "BEGIN IMMEDIATE" &&
         pipeline.statements[1].sql.starts_with(
             "CREATE TABLE IF NOT EXISTS turso_sync_last_change_id ");
}

bool ClosesStream(const Pipeline& pipeline) {
  return !pipeline.requests.empty() && pipeline.requests.back().type == RequestType::kClose;
}

bool MayLeaveTransactionOpen(const Pipeline& pipeline, bool starts_in_transaction) {
  bool is_open = starts_in_transaction;
  for (const StatementSettings& settings : pipeline.settings) {
    const SqlAnalysis& analysis = settings.analysis;
    is_open = analysis.may_leave_transaction_open || (is_open && !analysis.ends_transaction);
  }
  return is_open;
}

}  // namespace coldpage
