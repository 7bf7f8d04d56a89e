#include "tools/bench/node_loss.h"

#include <future>
#include <thread>

#include "tools/store/profile.h"

namespace coldpage::bench {
namespace {

// For the load generator's setup.
constexpr std::chrono::seconds kTraceStartDelay(1);

// Returns an empty name for a request that precedes the first window.
std::string GetSeriesName(const Outcome& outcome, bool is_on_failed_node,
                          const NodeLossOptions& options) {
  const double time_s = outcome.start_ms / 1000 - options.failure_time_s;
  if (time_s < -options.window_s) return "";
  const char* kind = outcome.query->request->is_first ? "first requests" : "later reads";
  if (outcome.query->is_write) kind = "writes";
  if (time_s < 0) return fmt::format("1. before the failure: {}", kind);
  return fmt::format("{}, {}: {}",
                     time_s < options.window_s ? fmt::format("2. first {:g} s", options.window_s)
                                               : "3. afterwards",
                     is_on_failed_node ? "failed nodes' tenants" : "other tenants", kind);
}

}  // namespace

Status RunNodeLoss(Benchmark& benchmark, const ReplayOptions& replay_options,
                   const NodeLossOptions& options) {
  Testbed& testbed = benchmark.GetTestbed();
  if (!testbed.OwnsNodes() || options.failed_node_count >= testbed.GetOptions().node_count) {
    return {StatusCode::kInvalidArgument,
            "--failed-nodes must be less than --nodes, without --node"};
  }
  Replay replay(benchmark, replay_options);
  RETURN_IF_ERROR(replay.CreateTenants());
  RETURN_IF_ERROR(benchmark.StartNodes());
  RETURN_IF_ERROR(replay.PrepareNodes());
  ASSIGN_OR_RETURN(const auto membership, testbed.ReadMembership());
  std::vector<Session> sessions = replay.BuildTraceSessions();
  LoadOptions load_options = benchmark.GetLoadOptions();
  std::vector<std::string>& entry_urls = load_options.node_urls;
  entry_urls.erase(entry_urls.begin(),
                   entry_urls.begin() + static_cast<ptrdiff_t>(options.failed_node_count));
  const WallTime start_time = std::chrono::system_clock::now() + kTraceStartDelay;
  load_options.start_time = start_time;
  auto failure = std::async(std::launch::async, [&]() -> Result<std::set<std::string>> {
    std::this_thread::sleep_until(start_time +
                                  rig::FromMilliseconds(1000 * options.failure_time_s));
    auto node_ids = testbed.FailNodes(options.failed_node_count, options.failure);
    if (!options.window_fault_rule.empty()) {
      RETURN_IF_ERROR(testbed.InjectFault(options.window_fault_rule,
                                          rig::FromMilliseconds(1000 * options.window_s)));
    }
    return node_ids;
  });
  const Result<Measurement> measurement = benchmark.Measure(sessions, load_options);
  const Result<std::set<std::string>> failed_node_ids = failure.get();
  testbed.RemoveNodes(options.failed_node_count);
  RETURN_IF_ERROR(measurement);
  RETURN_IF_ERROR(failed_node_ids);

  std::vector<double> send_lags;
  for (const Session& session : sessions) {
    const std::string node_id =
        membership->FindRemotePlacement(session.database_name).value_or(Member()).node_id;
    for (const Outcome& outcome : session.outcomes) {
      const std::string series =
          GetSeriesName(outcome, failed_node_ids->contains(node_id), options);
      if (series.empty() && outcome.verdict <= Verdict::kUnchecked) continue;
      benchmark.AddSample(series.empty() ? "0. errors at the start" : series, session, outcome)
          .placement_node_id = node_id;
      send_lags.push_back(outcome.send_lag_ms);
    }
  }
  std::ranges::stable_sort(benchmark.GetReport().samples, {}, &Sample::series);
  benchmark.AddFigure("node CPUs in use",
                      measurement->usage.node_cpu_ms / ToMilliseconds(measurement->elapsed_time));
  benchmark.AddFigure("ms of load generator lag, p99", ComputePercentile(send_lags, 99));
  return {};
}

}  // namespace coldpage::bench
