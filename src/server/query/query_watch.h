#pragma once

#include <pthread.h>

#include <atomic>

#include "db/manifest/manifest_tracker.h"
#include "server/query/pipeline_request.h"
#include "server/query/request_scope.h"
#include "server/query/running_queries.h"
#include "sqlite_guard/statement_watch.h"

namespace coldpage {

// Stops the statements of one attempt of a query, for the reasons of its scope and for those that
// only queries have. It is the progress monitor of the query's context while it exists.
class QueryWatch final : public ProgressMonitor {
 public:
  struct Dependencies {
    PipelineRequest& query;
    RequestScope& scope;
    const ManifestTracker& tracker;
    const RunningQueries::Entry& entry;
    RequestMeter& meter;
  };

  explicit QueryWatch(const Dependencies& dependencies);
  ~QueryWatch() override { run_.query.context.SetProgressMonitor(nullptr); }

  Status CheckProgress(Phase phase) override;
  bool HasCpuLimit() const override { return GetCpuLimitMilliseconds() != 0; }
  void SetCountsCpuTime(bool counts_cpu_time) override;

 private:
  Status MakeCpuLimitError() const;
  // These are thread-safe, since StatementWatch calls them during a long call of SQLite.
  bool IsStalled();
  // Returns the database's setting max_query_milliseconds, or 0 if no limit applies.
  uint32_t GetCpuLimitMilliseconds() const;
  bool HasExceededCpuLimit();

  const Dependencies run_;
  Runtime& runtime_ = GetSystemRuntime();
  const pthread_t thread_ = pthread_self();
  Duration pause_cpu_time_;                     // When `counts_cpu_time_` became false.
  std::atomic<Duration> limit_start_cpu_time_;  // Each pause advances it by its CPU time.
  std::atomic<bool> counts_cpu_time_ = false;
  // StatementWatch can stop the statement, so these reasons must outlast their causes.
  std::atomic<bool> was_stalled_ = false;
  std::atomic<uint32_t> exceeded_limit_milliseconds_ = 0;
  const StatementWatch statement_watch_;  // It uses all other members.
};

}  // namespace coldpage
