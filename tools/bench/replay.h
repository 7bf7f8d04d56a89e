#pragma once

// The open-loop replay of a trace, in three steps that can run in separate processes.

#include "tools/bench/benchmark.h"

namespace coldpage::bench {

struct ReplayOptions {
  size_t max_wake_count = SIZE_MAX;
  double speed = 1;  // Divides the times of the trace.
  size_t warm_up_count = 200;
  double settle_s = 3;
  double history_speed = 1;
  bool repeats_first_requests = false;  // Whether they also run once as history.
  bool keeps_disk_cache = false;
  bool omits_reference_costs = false;
  bool is_preloaded = false;   // Whether the index preload finishes before the measurement.
  bool is_preloading = false;  // Whether it starts with the measurement.

  size_t aging_commit_count = 0;
  std::string aging_workload_directory;  // The source of those commits. Default: the workload.
  bool crashes_after_aging = false;

  size_t baseline_query_count = 0;

  size_t shard_index = 0;
  size_t shard_count = 1;
  int64_t start_unix_time = 0;  // Zero for now.
};

class Replay {
 public:
  Replay(Benchmark& benchmark, ReplayOptions options);

  // Imports the templates, ages them, and forks every tenant and the warm-up tenants.
  Status CreateTenants();
  // Replays the history and the warm-up wakes, drops the caches, and runs the index preload.
  Status PrepareNodes();
  // In place of PrepareNodes, if another process has run it: updates only the answer checker.
  Status AdoptPreparedTenants();
  // Replays the trace and the baselines, and fills the report.
  Status MeasureTrace();

  const QueryList& GetFirstQueries() const { return first_queries_; }
  std::vector<Session> BuildTraceSessions() const { return BuildSessions(trace_, options_.speed); }

 private:
  Status AgeTemplates();
  Status PreloadIndexes();
  // `replies` are those of each node's /admin/preload.
  void AddPreloadCounts(const std::vector<nlohmann::json>& replies);
  std::vector<Session> BuildSessions(const QueryList& queries, double speed) const;
  std::vector<Session> BuildWarmUpSessions() const;
  void ReportSessions(const std::vector<Session>& sessions, const Measurement& measurement);
  Status AddReferenceCosts(const std::vector<Session>& sessions);
  Status CompareWithBaselines(const std::vector<Session>& sessions);

  Benchmark& benchmark_;
  const ReplayOptions options_;
  QueryList trace_;
  QueryList first_queries_;
  QueryList history_;
};

}  // namespace coldpage::bench
