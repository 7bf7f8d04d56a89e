#include "tools/bench/report.h"

#include <algorithm>
#include <cmath>
#include <fstream>
#include <nlohmann/json.hpp>

namespace coldpage::bench {

NLOHMANN_JSON_SERIALIZE_ENUM(Verdict, {{Verdict::kWrong, "wrong"},
                                       {Verdict::kError, "error"},
                                       {Verdict::kRefused, "refused"},
                                       {Verdict::kUnchecked, "unchecked"},
                                       {Verdict::kCorrect, "correct"}})
// Reports of earlier releases lack some fields.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Sample, series, template_name, template_bytes,
                                                query_class, label, verdict, start_ms, latency_ms,
                                                server_cpu_ms, round_count, store_request_count,
                                                store_bytes, database_name, placement_node_id,
                                                reference_page_count, reference_warm_ms, entry_node,
                                                send_lag_ms, server_total_ms, problem)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Summary, series, grouping, group, request_count, p50_ms, p95_ms,
                                   p99_ms, max_ms, miss_percent, wrong_count, error_count,
                                   refusal_count, unchecked_count, mean_round_count,
                                   max_round_count, p99_server_cpu_ms, mean_store_request_count,
                                   mean_store_mb, mean_reference_page_count, mean_reference_warm_ms)

namespace {

using Json = nlohmann::json;
using SampleList = std::vector<const Sample*>;

constexpr size_t kSlowestLabelCount = 12;
// With this many rows of each grouping, a brief report of a replay has under 2,000 characters.
constexpr size_t kBriefRowsPerGrouping = 3;

Summary SummarizeGroup(const char* grouping, const std::string& group, const SampleList& samples) {
  Summary summary{samples.front()->series, grouping, group, samples.size()};
  const auto count = static_cast<double>(samples.size());
  std::vector<double> latencies;
  std::vector<double> cpu_times;
  for (const Sample* sample : samples) {
    latencies.push_back(sample->IsAnswered() ? sample->latency_ms : INFINITY);
    cpu_times.push_back(sample->server_cpu_ms);
    if (latencies.back() > kLatencyTargetMs) summary.miss_percent += 100 / count;
    summary.wrong_count += sample->verdict == Verdict::kWrong;
    summary.error_count += sample->verdict == Verdict::kError;
    summary.refusal_count += sample->verdict == Verdict::kRefused;
    summary.unchecked_count += sample->verdict == Verdict::kUnchecked;
    summary.mean_round_count += sample->round_count / count;
    summary.max_round_count = std::max(summary.max_round_count, sample->round_count);
    summary.mean_store_request_count += sample->store_request_count / count;
    summary.mean_store_mb += sample->store_bytes / 1e6 / count;
    summary.mean_reference_page_count += sample->reference_page_count / count;
    summary.mean_reference_warm_ms += sample->reference_warm_ms / count;
  }
  summary.p50_ms = ComputePercentile(latencies, 50);
  summary.p95_ms = ComputePercentile(latencies, 95);
  summary.p99_ms = ComputePercentile(latencies, 99);
  summary.max_ms = ComputePercentile(latencies, 100);
  summary.p99_server_cpu_ms = ComputePercentile(cpu_times, 99);
  return summary;
}

void SummarizePageCounts(const SampleList& samples, std::vector<Summary>& summaries) {
  std::map<std::string_view, SampleList> by_comparison;
  for (const Sample* sample : samples) {
    if (sample->reference_warm_ms == 0) continue;
    const bool is_small = sample->reference_page_count <= kMaxSmallRequestPageCount;
    by_comparison[is_small ? "<=" : ">"].push_back(sample);
  }
  for (const auto& [comparison, group] : by_comparison) {
    const std::string name = fmt::format("{}{} pages", comparison, kMaxSmallRequestPageCount);
    summaries.push_back(SummarizeGroup("pages", name, group));
  }
}

// Ranks by the median, because a label has too few samples for a higher percentile.
void SummarizeSlowestLabels(const SampleList& samples, std::vector<Summary>& summaries) {
  std::map<std::string, SampleList> by_label;
  for (const Sample* sample : samples) {
    if (sample->label.empty()) continue;
    by_label[fmt::format("{} on {}", sample->label, sample->template_name)].push_back(sample);
  }
  std::vector<Summary> labels;
  labels.reserve(by_label.size());
  for (const auto& [name, group] : by_label) labels.push_back(SummarizeGroup("label", name, group));
  std::ranges::stable_sort(labels, std::greater(), &Summary::p50_ms);
  labels.resize(std::min(labels.size(), kSlowestLabelCount));
  std::ranges::move(labels, std::back_inserter(summaries));
}

void SummarizeSeries(const SampleList& samples, std::vector<Summary>& summaries) {
  std::map<std::pair<uint64_t, std::string>, SampleList> by_size;
  std::map<std::string, SampleList> by_class;
  for (const Sample* sample : samples) {
    by_size[{sample->template_bytes, sample->template_name}].push_back(sample);
    by_class[sample->query_class].push_back(sample);
  }
  summaries.push_back(SummarizeGroup("all", "all", samples));
  SummarizePageCounts(samples, summaries);
  for (const auto& [size, group] : by_size) {
    summaries.push_back(SummarizeGroup("size", size.second, group));
  }
  for (const auto& [query_class, group] : by_class) {
    summaries.push_back(SummarizeGroup("class", query_class, group));
  }
  SummarizeSlowestLabels(samples, summaries);
}

// Keeps the total of each series, and the groups of the first series that have the highest p99.
std::vector<Summary> SelectBriefSummaries(std::vector<Summary> summaries) {
  std::vector<Summary> selected;
  for (auto begin = summaries.begin(); begin != summaries.end();) {
    const auto end = std::find_if(begin, summaries.end(), [&](const Summary& summary) {
      return summary.grouping != begin->grouping;
    });
    if (begin->grouping == "all") {
      selected.emplace_back(*begin).group = begin->series;
    } else if (begin->series == summaries.front().series) {
      std::ranges::stable_sort(begin, end, std::greater(), &Summary::p99_ms);
      std::copy_n(begin, std::min<size_t>(end - begin, kBriefRowsPerGrouping),
                  std::back_inserter(selected));
    }
    begin = end;
  }
  return selected;
}

std::string FormatTextRow(const std::vector<std::string>& cells, size_t label_width) {
  const std::vector<std::string> header = GetTableHeader();
  std::string row = fmt::format("  {:<{}}", cells.front(), label_width);
  for (size_t index = 1; index < cells.size(); ++index) {
    row += fmt::format("  {:>{}}", cells[index], std::max<size_t>(header[index].size(), 7));
  }
  return row + "\n";
}

}  // namespace

bool Report::IsClean() const {
  return std::ranges::none_of(
      samples, [](const Sample& sample) { return sample.verdict >= Verdict::kError; });
}

double ComputePercentile(std::vector<double> values, double percent) {
  if (values.empty()) return 0;
  const auto rank = static_cast<ptrdiff_t>(std::ceil(percent * values.size() / 100));
  const auto element = values.begin() + std::max<ptrdiff_t>(rank, 1) - 1;
  std::ranges::nth_element(values, element);
  return *element;
}

std::vector<Summary> SummarizeSamples(std::span<const Sample> samples) {
  std::map<std::string_view, size_t> series_indexes;
  std::vector<SampleList> series;
  for (const Sample& sample : samples) {
    const auto [entry, is_new] = series_indexes.emplace(sample.series, series.size());
    if (is_new) series.emplace_back();
    series[entry->second].push_back(&sample);
  }
  std::vector<Summary> summaries;
  for (const SampleList& list : series) SummarizeSeries(list, summaries);
  return summaries;
}

std::vector<std::string> GetTableHeader() {
  return {"",        "count",    "p50 ms", "p95 ms",  "p99 ms", "max ms",
          ">300 ms", "wrong",    "errors", "refused", "rounds", "max rounds",
          "CPU p99", "requests", "MB",     "pages",   "warm ms"};
}

std::vector<std::string> FormatTableRow(const Summary& summary) {
  return {summary.group,
          fmt::to_string(summary.request_count),
          fmt::format("{:.1f}", summary.p50_ms),
          fmt::format("{:.1f}", summary.p95_ms),
          fmt::format("{:.1f}", summary.p99_ms),
          fmt::format("{:.1f}", summary.max_ms),
          fmt::format("{:.2f}%", summary.miss_percent),
          fmt::to_string(summary.wrong_count),
          fmt::to_string(summary.error_count),
          fmt::to_string(summary.refusal_count),
          fmt::format("{:.2f}", summary.mean_round_count),
          fmt::format("{:.0f}", summary.max_round_count),
          fmt::format("{:.1f}", summary.p99_server_cpu_ms),
          fmt::format("{:.1f}", summary.mean_store_request_count),
          fmt::format("{:.3f}", summary.mean_store_mb),
          fmt::format("{:.0f}", summary.mean_reference_page_count),
          fmt::format("{:.2f}", summary.mean_reference_warm_ms)};
}

std::string FormatFigure(double value) {
  return value >= 1000 || value == std::round(value) ? fmt::format("{:.0f}", value)
                                                     : fmt::format("{:.2f}", value);
}

std::string FormatText(const Report& report) {
  std::string text = report.title + "\n";
  for (const auto& [name, value] : report.settings) text += fmt::format("  {}: {}\n", name, value);
  const std::vector<Summary> summaries = SummarizeSamples(report.samples);
  size_t label_width = 0;
  for (const Summary& summary : summaries)
    label_width = std::max(label_width, summary.group.size());
  for (const Summary& summary : summaries) {
    if (summary.grouping == "all") {
      text += fmt::format("\n{}\n{}", summary.series, FormatTextRow(GetTableHeader(), label_width));
    }
    text += FormatTextRow(FormatTableRow(summary), label_width);
  }
  text += "\n";
  for (const auto& [name, value] : report.figures) {
    text += fmt::format("{:>12}  {}\n", FormatFigure(value), name);
  }
  for (const std::string& problem : report.problems) text += fmt::format("problem: {}\n", problem);
  return text;
}

std::string FormatBriefText(const Report& report) {
  std::string text;
  if (!report.problems.empty()) text = fmt::format("problem: {:.200}\n", report.problems.front());
  for (const auto& [name, value] : report.figures) {
    text += fmt::format("{} {}\n", FormatFigure(value), name);
  }
  text += fmt::format("{}\n", fmt::join(GetTableHeader(), "|"));
  for (const Summary& summary : SelectBriefSummaries(SummarizeSamples(report.samples))) {
    text += fmt::format("{}\n", fmt::join(FormatTableRow(summary), "|"));
  }
  return text;
}

std::string FormatJson(const Report& report) {
  const Json json = {{"title", report.title},
                     {"settings", std::map(report.settings.begin(), report.settings.end())},
                     {"figures", std::map(report.figures.begin(), report.figures.end())},
                     {"problems", report.problems},
                     {"summaries", SummarizeSamples(report.samples)},
                     {"samples", report.samples}};
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

Result<Report> ReadJsonReport(const std::string& path) {
  std::ifstream input(path);
  if (!input) return MakeErrnoError("open " + path);
  try {
    const Json json = Json::parse(input);
    Report report;
    json.at("title").get_to(report.title);
    json.at("problems").get_to(report.problems);
    json.at("samples").get_to(report.samples);
    for (const auto& [name, value] : json.at("settings").items()) {
      report.settings.emplace_back(name, value.get<std::string>());
    }
    return report;
  } catch (const Json::exception& error) {
    return MakeError(StatusCode::kInvalidArgument, "{} is not a report: {}", path, error.what());
  }
}

}  // namespace coldpage::bench
