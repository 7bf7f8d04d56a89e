#pragma once

#include <atomic>

#include "cluster/request_quarantine.h"
#include "server/admission/admission_controller.h"
#include "server/monitoring/metrics.h"
#include "server/query/moved_stream_tracker.h"
#include "server/query/query_watch.h"
#include "server/query/request_throttle.h"
#include "server/query/stream_manager.h"
#include "server/usage/usage_meter.h"

namespace coldpage {

// Runs Hrana pipelines on this node. Thread-safe.
class QueryRunner {
 public:
  QueryRunner(Engine& engine, const std::string& node_id, const QueryOptions& options,
              MemoryBudget& budget, Metrics& metrics, RequestQuarantine& quarantine);

  // An error means that the query's stream, if any, is closed, and, except for kCommitUnknown, that
  // the query changed nothing. An unknown baton is kNotFound. After kFenced or kCommitNotAllowed, a
  // query without a baton can run again.
  Result<HttpResponse> RunQuery(PipelineRequest& query);
  // See RequestAttempt::WaitForCachedReply. Requires `query.identity`.
  Result<HttpResponse> WaitForCachedReply(const PipelineRequest& query);
  // Adds `query` to the duration histogram and the slow-query log, unless it is already there.
  // RunQuery calls it for each query that ends here, with or without an error. Does not throw.
  void RecordTiming(PipelineRequest& query);

  // While true, optional work is dropped, and databases that hold much memory get no new stream.
  void SetMemoryPressure(bool has_pressure);
  // For a shutdown. Stops the queries that started before `time`.
  void StopQueriesBefore(TimePoint time) { scopes_.min_start_time = time; }
  // Returns whether the database has a running request, or a stream that cannot move.
  bool IsDatabaseInUse(const std::string& database_name) const;
  ScopeContext& GetScopeContext() { return scopes_; }
  bool EnforcesForeignKeys() const { return options_.session.enforces_foreign_keys; }
  SessionPool& GetSessions() { return stream_manager_.GetSessions(); }
  StreamRegistry& GetStreams() { return stream_manager_.GetStreams(); }
  StreamManager& GetStreamManager() { return stream_manager_; }
  MovedStreamTracker& GetMovedStreams() { return moved_streams_; }
  ReplyCache& GetReplies() { return replies_; }
  RunningQueries& GetRunningQueries() { return running_queries_; }
  UsageMeter& GetUsageMeter() { return usage_meter_; }
  LoadProfile& GetLoadProfile() { return load_profile_; }
  RequestThrottle& GetThrottle() { return throttle_; }
  AdmissionController& GetAdmission() { return admission_; }
  AdmissionStats GetAdmissionStats() const { return admission_.GetStats(); }

 private:
  // `copy` is null for a query without an identity.
  Result<HttpResponse> RunPipeline(PipelineRequest& query, RequestMeter& meter,
                                   RequestAttempt* copy);
  Result<PipelineOutcome> RunStatements(PipelineRequest& query, SqlSession& session,
                                        DatabaseHandle& database, RequestScope& scope,
                                        RequestMeter& meter, RequestAttempt* copy);
  // Counts the rows of `outcome`, unless the client will get the reply of another execution.
  void RecordUsage(const PipelineRequest& query, const PipelineOutcome& outcome,
                   const RequestAttempt* copy);

  Engine& engine_;
  const QueryOptions options_;
  Metrics& metrics_;
  RequestQuarantine& quarantine_;
  AdmissionController admission_;
  ScopeContext scopes_;
  StreamManager stream_manager_;
  MovedStreamTracker moved_streams_{engine_, options_.transaction_idle_timeout};
  ReplyCache replies_{GetSystemRuntime()};
  RunningQueries running_queries_;
  UsageMeter usage_meter_;
  LoadProfile load_profile_{GetSystemRuntime().GetTime()};
  RequestThrottle throttle_{engine_, load_profile_};
};

}  // namespace coldpage
