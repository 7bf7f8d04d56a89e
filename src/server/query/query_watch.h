#pragma once

#include <pthread.h>

#include <atomic>

#include "db/commit/ownership.h"
#include "db/manifest/manifest_tracker.h"
#include "server/admission/admission_controller.h"
#include "server/query/pipeline_request.h"
#include "server/query/request_attempt.h"
#include "server/query/running_queries.h"
#include "sqlite_guard/statement_watch.h"

namespace coldpage {

Status MakeQueryTimeoutError(Duration timeout);

// Stops the statements of one attempt of a query, for any reason, and shares the CPUs among
// queries. It is the progress monitor of the query's context while it exists.
class QueryWatch final : public ProgressMonitor {
 public:
  struct Dependencies {
    PipelineRequest& query;
    const SqlSession& session;
    const Ownership& ownership;
    const ManifestTracker& tracker;
    AdmissionController::Ticket& ticket;
    const RunningQueries::Entry& entry;
    RequestMeter& meter;
    RequestAttempt* copy;  // Null for a query without an identity.
    Duration timeout;
    const std::atomic<TimePoint>& min_start_time;  // See QueryRunner::StopQueriesBefore.
  };

  explicit QueryWatch(const Dependencies& dependencies);
  ~QueryWatch() override { run_.query.context.SetProgressMonitor(nullptr); }

  Status CheckProgress(Phase phase) override;

 private:
  // These are thread-safe, since StatementWatch calls them during a long call of SQLite.
  bool IsCancelled() const;
  bool IsPreempted();
  bool IsStalled();
  // Applies the database's setting max_query_milliseconds.
  bool HasExceededCpuLimit();
  bool HasOutlastedDrain() const { return run_.query.start_time < run_.min_start_time.load(); }
  bool HasTimedOut() const {
    return runtime_.GetTime() >
           run_.query.start_time + run_.query.throttled_duration + run_.timeout;
  }

  const Dependencies run_;
  Runtime& runtime_ = GetSystemRuntime();
  const pthread_t thread_ = pthread_self();
  std::atomic<Duration> limit_start_cpu_time_;
  std::atomic<TimePoint> next_check_time_;
  std::atomic<bool> is_checking_indexes_ = false;
  // StatementWatch can stop the statement, so these reasons must outlast their causes.
  std::atomic<bool> was_preempted_ = false;
  std::atomic<bool> was_stalled_ = false;
  std::atomic<uint32_t> exceeded_limit_milliseconds_ = 0;
  const StatementWatch statement_watch_;  // It uses all other members.
};

}  // namespace coldpage
