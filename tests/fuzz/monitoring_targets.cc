// The parsers of a client's traceparent, and of the load that a peer reports.

#include "server/admin/top_report.h"
#include "server/monitoring/trace_context.h"
#include "tests/fuzz/fuzz_target.h"

namespace coldpage::fuzz {
namespace {

Inputs CreateTraceParents() { return {FormatTraceParent({1, UINT64_MAX, 3, /*is_sampled=*/true})}; }

bool FuzzTraceParent(std::string_view input) {
  const std::optional<TraceContext> context = ParseTraceParent(input);
  COLDPAGE_CHECK(!context || ParseTraceParent(FormatTraceParent(*context)) == context);
  return context.has_value();
}

Inputs CreateLoadSummaries() {
  LoadProfile profile{TimePoint()};
  profile.RecordSample("tenant", "SELECT 1", {Duration(1), 2, Duration(3), Duration(4)});
  return {EncodeLoadSummary(profile.Summarize(TimePoint()), TopMetric::kCpu).dump()};
}

bool FuzzLoadSummary(std::string_view input) {
  const auto encoded = nlohmann::ordered_json::parse(input, nullptr, /*allow_exceptions=*/false);
  LoadSummary summary;
  const bool is_accepted = MergeLoadSummary(encoded, summary).ok();
  COLDPAGE_CHECK(is_accepted || summary.databases.empty());
  COLDPAGE_CHECK(MakeTopReport(summary, TopMetric::kP99, 1).at("databases").size() <= 1);
  return is_accepted;
}

}  // namespace

std::vector<FuzzTarget> ListMonitoringTargets() {
  return {{"trace_parent", CreateTraceParents, FuzzTraceParent},
          {"load_summary", CreateLoadSummaries, FuzzLoadSummary}};
}

}  // namespace coldpage::fuzz
