#pragma once

#include "server/sql_session.h"

namespace coldpage {

struct StatementOutcome {
  bool is_skipped = true;
  std::optional<ApiError> error;
  StatementSummary summary;
  // The rows, separated by commas, or for a cursor as lines. For describe, its result.
  std::string json;
  int64_t row_count = 0;
  Duration duration{0};
};

struct PipelineOutcome {
  std::vector<StatementOutcome> statements;  // Parallel to Pipeline::statements.
  std::vector<bool> autocommit_states;       // After each request.
  size_t executed_request_count = 0;         // The other requests follow a close.
  bool is_stream_closed = false;
  // A commit was saved or has an unknown outcome, so the pipeline must not run again.
  bool may_have_committed = false;

  // Returns the first error that has the name of `code`, or null.
  const ApiError* FindError(StatusCode code) const;
};

struct ExecutionOptions {
  bool allows_writes = true;
  bool allows_commit = true;  // See RequestOptions.
  std::shared_ptr<QueryTrace> trace;
  ProgressCheck check_progress;  // See SqlSession::BeginRequest.
  MemoryAccount* result_account = nullptr;
};

// Runs the requests of a resolved pipeline. An error means that no statement ran. The outcome holds
// only rows that may reach the client.
Result<PipelineOutcome> ExecutePipeline(const Pipeline& pipeline, SqlSession& session,
                                        const ExecutionOptions& options);

}  // namespace coldpage
