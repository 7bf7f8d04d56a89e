#pragma once

#include <atomic>

#include "server/audit/audit_log.h"
#include "server/query/request_meter.h"
#include "server/sessions/sql_session.h"

namespace coldpage {

struct StatementOutcome {
  bool is_skipped = true;
  bool was_autocommit = true;                       // Before the statement.
  CommitOutcome commit = CommitOutcome::kNotSaved;  // For a sequence, of all its statements.
  std::optional<ApiError> error;
  StatementSummary summary;
  // The rows, separated by commas, or for a cursor as lines. For describe, its result.
  std::string json;
  int64_t row_count = 0;
  RowCounts usage;
  Duration duration{0};
};

struct PipelineOutcome {
  std::vector<StatementOutcome> statements;  // Parallel to Pipeline::statements.
  std::vector<bool> autocommit_states;       // After each request.
  size_t executed_request_count = 0;         // The other requests follow a close.
  bool is_stream_closed = false;
  bool has_failed_transaction = false;  // The client has not ended it, so the stream is closed.
};

struct ExecutionOptions {
  Duration upgrade_lock_timeout{0};             // See RequestOptions.
  Duration max_lock_timeout = Duration::max();  // See WriterContext.
  std::shared_ptr<QueryTrace> trace;
  MemoryAccount* result_account = nullptr;
  TrackedRequest* tracked_request = nullptr;               // Optional.
  RowConsumer consume_row;                                 // If set, the outcome has no rows.
  std::atomic<size_t>* running_statement_index = nullptr;  // Optional. An output.
  RequestMeter* meter = nullptr;                           // Optional.
  SchemaChangeAudit* schema_change_audit = nullptr;        // Optional.
};

// Runs the requests of a resolved pipeline. A commit that another write follows is deferred, so
// they share manifest writes. See journal/statement-outcomes.md and journal/deferred-commits.md.
//
// Invariants:
//  1. Every result and SQL error in the outcome derives only from saved commits.
//  2. After an error of the node or the store, the pipeline saves nothing more.
//  3. No error is retryable if a commit of the pipeline is saved, or may be.
//
// After an error the caller must close the session. Nothing was saved, unless it is kCommitUnknown.
Result<PipelineOutcome> ExecutePipeline(const Pipeline& pipeline, SqlSession& session,
                                        RequestContext& context, const ExecutionOptions& options);

}  // namespace coldpage
