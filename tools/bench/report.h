#pragma once

#include <span>

#include "tools/bench/session.h"

namespace coldpage::bench {

inline constexpr double kLatencyTargetMs = 300;
// Requests that read more pages are summarized separately, since bandwidth can dominate their time.
inline constexpr uint64_t kMaxSmallRequestPageCount = 500;

// One measured request.
struct Sample {
  bool IsAnswered() const { return verdict <= Verdict::kUnchecked; }

  std::string series;  // Such as "first requests".
  std::string template_name;
  uint64_t template_bytes = 0;
  std::string query_class;
  std::string label;
  Verdict verdict = Verdict::kCorrect;
  double start_ms = 0;
  double latency_ms = 0;
  double server_cpu_ms = 0;
  double round_count = 0;
  double store_request_count = 0;
  double store_bytes = 0;
  std::string database_name;
  std::string placement_node_id;  // At the start of a replay.
  // The request's ReferenceCost. Both are zero if it was not measured.
  uint64_t reference_page_count = 0;
  double reference_warm_ms = 0;
  std::string entry_node;  // HOST:PORT.
  double send_lag_ms = 0;
  double server_total_ms = 0;  // On the node that ran the request.
  std::string problem;         // Of an error, a refusal or a wrong answer.
};

struct Report {
  // Returns whether no sample is wrong or an error.
  bool IsClean() const;

  std::string title;
  std::vector<std::pair<std::string, std::string>> settings;
  std::vector<std::pair<std::string, double>> figures;
  std::vector<std::string> problems;  // Examples of wrong answers and errors.
  std::vector<Sample> samples;
};

// A request that was not answered correctly has an infinite latency here.
struct Summary {
  std::string series;
  std::string grouping;  // "all", "pages", "size", "class" or "label".
  std::string group;
  size_t request_count = 0;
  double p50_ms = 0;
  double p95_ms = 0;
  double p99_ms = 0;
  double max_ms = 0;
  double miss_percent = 0;  // Of requests over kLatencyTargetMs.
  size_t wrong_count = 0;
  size_t error_count = 0;
  size_t refusal_count = 0;
  size_t unchecked_count = 0;
  double mean_round_count = 0;
  double max_round_count = 0;
  double p99_server_cpu_ms = 0;
  double mean_store_request_count = 0;
  double mean_store_mb = 0;
  double mean_reference_page_count = 0;
  double mean_reference_warm_ms = 0;
};

// Returns the nearest-rank percentile, or zero for no values.
double ComputePercentile(std::vector<double> values, double percent);
// Returns, for each series, the summary of all its samples, of the requests that read few and many
// pages, of each size, of each class, and of the labels with the highest median on one template.
std::vector<Summary> SummarizeSamples(std::span<const Sample> samples);

// The cells of a summary table.
std::vector<std::string> GetTableHeader();
std::vector<std::string> FormatTableRow(const Summary& summary);
std::string FormatFigure(double value);

std::string FormatText(const Report& report);
// Omits the settings, the padding and all but the slowest groups, for logs that keep little output.
std::string FormatBriefText(const Report& report);
std::string FormatJson(const Report& report);
std::string FormatHtml(const Report& report);
// Reads the title, settings, problems and samples of FormatJson's output.
Result<Report> ReadJsonReport(const std::string& path);

}  // namespace coldpage::bench
