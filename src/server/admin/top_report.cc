#include "server/admin/top_report.h"

namespace coldpage {
namespace {

using nlohmann::ordered_json;

ordered_json EncodeLoadTotals(const LoadTotals& totals) {
  auto latencies = ordered_json::array();
  for (const LatencyHistogram::Bucket& bucket : totals.latencies.GetBuckets()) {
    latencies.push_back({bucket.max_nanoseconds, bucket.count});
  }
  return {{"cpu_ns", totals.cpu_nanoseconds},
          {"store_bytes", totals.store_bytes},
          {"refused_count", totals.refused_count},
          {"latencies", std::move(latencies)}};
}

// A conversion from a floating-point number could overflow.
uint64_t DecodeCount(const ordered_json& number) {
  return number.get_ref<const ordered_json::number_unsigned_t&>();
}

LoadTotals DecodeLoadTotals(const ordered_json& encoded) {
  LoadTotals totals{.cpu_nanoseconds = DecodeCount(encoded.at("cpu_ns")),
                    .store_bytes = DecodeCount(encoded.at("store_bytes")),
                    .refused_count = DecodeCount(encoded.at("refused_count"))};
  for (const ordered_json& bucket : encoded.at("latencies")) {
    totals.latencies.AddBucket({DecodeCount(bucket.at(0)), DecodeCount(bucket.at(1))});
  }
  return totals;
}

ordered_json EncodeHeavyHitters(const HeavyHitterMap& entries, TopMetric metric) {
  auto encoded = ordered_json::array();
  for (const auto* const ranked :
       RankHeavyHitters(entries, metric, HeavyHitterSketch::kKeptCount)) {
    const auto& [key, entry] = *ranked;
    encoded.push_back({{"key", key},
                       {"name", entry.name},
                       {"totals", EncodeLoadTotals(entry.totals)},
                       {"candidate", entry.main_database.candidate},
                       {"margin", entry.main_database.margin}});
  }
  return encoded;
}

HeavyHitterMap DecodeHeavyHitters(const ordered_json& encoded) {
  HeavyHitterMap entries;
  for (const ordered_json& entry : encoded) {
    entries[DecodeCount(entry.at("key"))] = {
        .name = entry.at("name").get<std::string>(),
        .totals = DecodeLoadTotals(entry.at("totals")),
        .main_database = {entry.at("candidate").get<std::string>(),
                          DecodeCount(entry.at("margin"))}};
  }
  return entries;
}

ordered_json DescribeLoadTotals(const LoadTotals& totals, ordered_json row) {
  const auto convert_to_milliseconds = [](uint64_t nanoseconds) {
    return std::round(static_cast<double>(nanoseconds) / 1000) / 1000;
  };
  row["cpu_ms"] = convert_to_milliseconds(totals.cpu_nanoseconds);
  row["requests"] = totals.GetValue(TopMetric::kRequests);
  row["refused_requests"] = totals.refused_count;
  row["p99_ms"] = convert_to_milliseconds(totals.GetValue(TopMetric::kP99));
  row["store_bytes"] = totals.store_bytes;
  return row;
}

}  // namespace

Result<TopMetric> ParseTopMetric(std::string_view name) {
  const auto* const position = std::ranges::find(kTopMetricNames, name);
  if (position == kTopMetricNames.end()) {
    return MakeError(StatusCode::kInvalidArgument, "by is {:?}, not cpu, requests, p99 or bytes",
                     name);
  }
  return static_cast<TopMetric>(position - kTopMetricNames.begin());
}

ordered_json EncodeLoadSummary(const LoadSummary& summary, TopMetric metric) {
  return {{"window_ns", static_cast<uint64_t>(summary.window.count())},
          {"totals", EncodeLoadTotals(summary.totals)},
          {"databases", EncodeHeavyHitters(summary.databases, metric)},
          {"statements", EncodeHeavyHitters(summary.statements, metric)}};
}

Status MergeLoadSummary(const ordered_json& encoded, LoadSummary& merged) {
  LoadSummary summary;
  try {
    summary = {.window = Duration(DecodeCount(encoded.at("window_ns"))),
               .totals = DecodeLoadTotals(encoded.at("totals")),
               .databases = DecodeHeavyHitters(encoded.at("databases")),
               .statements = DecodeHeavyHitters(encoded.at("statements"))};
  } catch (const ordered_json::exception& exception) {
    return MakeError(StatusCode::kCorrupt, "malformed reply: {}", exception.what());
  }
  merged.window = std::max(merged.window, summary.window);
  merged.totals.AddTotals(summary.totals);
  for (const auto& [key, entry] : summary.databases) merged.databases[key].Merge(entry);
  for (const auto& [key, entry] : summary.statements) merged.statements[key].Merge(entry);
  return {};
}

ordered_json MakeTopReport(const LoadSummary& summary, TopMetric metric, size_t row_count) {
  ordered_json report = {{"by", kTopMetricNames[static_cast<size_t>(metric)]},
                         {"window_seconds", std::round(ToMilliseconds(summary.window)) / 1000},
                         {"total", DescribeLoadTotals(summary.totals, {})},
                         {"databases", ordered_json::array()},
                         {"statements", ordered_json::array()}};
  for (const auto* const ranked : RankHeavyHitters(summary.databases, metric, row_count)) {
    const HeavyHitter& entry = ranked->second;
    report["databases"].push_back(DescribeLoadTotals(entry.totals, {{"database", entry.name}}));
  }
  for (const auto* const ranked : RankHeavyHitters(summary.statements, metric, row_count)) {
    const HeavyHitter& entry = ranked->second;
    ordered_json row = {{"sql", entry.name}, {"database", nullptr}};
    if (entry.main_database.margin > entry.totals.cpu_nanoseconds / 2) {
      row["database"] = entry.main_database.candidate;
    }
    report["statements"].push_back(DescribeLoadTotals(entry.totals, std::move(row)));
  }
  return report;
}

}  // namespace coldpage
