#pragma once

// Experiments that take their statements from a workload, and set their own timing.

#include "tools/bench/benchmark.h"

namespace coldpage::bench {

struct WarmReadOptions {
  size_t tenant_count = 16;
  size_t client_count = 64;
  double duration_s = 5;
  size_t query_count = 200;   // For each tenant.
  bool is_forwarded = false;  // Whether each read enters at a node that does not own its tenant.
  bool is_zipf = false;       // Whether each read draws its tenant, with the weight 1 / rank.
  double read_rate = 0;       // Reads a second of all clients. Zero for a closed loop.
};

// Reads of cached pages. Each client keeps its own connections.
Status RunWarmReads(Benchmark& benchmark, const WarmReadOptions& options);

struct CommitOptions {
  size_t commit_count = 500;  // For each template.
  size_t client_count = 1;    // For each template.
  bool warms_pages = false;   // Whether each write runs once beforehand, which caches its pages.
};

// Closed-loop writes to one tenant of each template, with flush and compaction counted.
Status RunCommits(Benchmark& benchmark, const CommitOptions& options);

// One cold read at a time: `sql`, or else one query of each class, on each template.
Status RunColdScans(Benchmark& benchmark, const std::string& sql);

struct OverloadOptions {
  double capacity = 0;             // Cold wakes a second. Zero to search for it with rising loads.
  double initial_wake_rate = 200;  // Of that search.
  std::vector<double> multiples = {2, 5, 10};
  double duration_s = 8;
  double recovery_s = 8;
};

// Cold wakes at each multiple of the capacity, each followed by wakes at a quarter of it.
Status RunOverload(Benchmark& benchmark, const OverloadOptions& options);

struct IsolationOptions {
  std::string scan_sql;
  size_t client_count = 8;   // Of the heavy tenant.
  size_t tenant_count = 16;  // Warm tenants that read. As many again are idle.
  double read_rate = 1000;   // Warm reads a second.
  double wake_rate = 25;     // Cold wakes a second.
  double duration_s = 15;
};

// Warm reads and cold wakes, first alone, and then while a tenant of the largest template repeats a
// scan, a query with a 50 MB result, or an endless query. Its replies are counted and not checked.
Status RunIsolation(Benchmark& benchmark, const IsolationOptions& options);

}  // namespace coldpage::bench
