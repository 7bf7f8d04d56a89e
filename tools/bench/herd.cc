#include "tools/bench/herd.h"

#include <cmath>
#include <random>
#include <thread>

namespace coldpage::bench {
namespace {

constexpr double kOrdinaryWakeIntervalMs = 20;

bool IsScan(const Query* query) { return query->request->query_class.starts_with("scan"); }

struct Herd {
  // One for each node. They precede the idle time and have the store's whole bandwidth, so that the
  // nodes keep the estimates of a running fleet.
  QueryList ordinary_queries;
  QueryList queries;
};

// Each herd gets about the trace's mix of sizes and classes.
std::vector<Herd> DivideIntoHerds(const QueryList& queries, size_t node_count, size_t herd_size) {
  std::vector<Herd> herds(queries.size() / (node_count + herd_size));
  if (herds.empty()) return herds;
  QueryList herd_queries;
  size_t ordinary_count = 0;
  for (const Query* query : queries) {
    if (ordinary_count < herds.size() * node_count && !IsScan(query)) {
      herds[ordinary_count++ % herds.size()].ordinary_queries.push_back(query);
    } else if (herd_queries.size() < herds.size() * herd_size) {
      herd_queries.push_back(query);
    }
  }
  std::ranges::stable_sort(herd_queries, {}, [](const Query* query) {
    return std::tuple(IsScan(query), query->template_name, query->request->query_class);
  });
  for (size_t index = 0; index < herd_queries.size(); ++index) {
    herds[index % herds.size()].queries.push_back(herd_queries[index]);
  }
  std::mt19937_64 generator(herd_queries.size());
  for (Herd& herd : herds) std::ranges::shuffle(herd.queries, generator);
  return herds;
}

std::vector<Session> BuildWakeSessions(const Benchmark& benchmark, const QueryList& queries,
                                       double interval_ms) {
  std::vector<Session> sessions;
  for (const Query* query : queries) {
    const double at_ms = sessions.size() * interval_ms;
    sessions.push_back({benchmark.GetDatabaseName(query->request->tenant), {{query, at_ms}}});
  }
  return sessions;
}

}  // namespace

Status RunHerds(Benchmark& benchmark, const ReplayOptions& replay_options,
                const HerdOptions& options) {
  Testbed& testbed = benchmark.GetTestbed();
  Replay replay(benchmark, replay_options);
  const size_t node_count =
      testbed.OwnsNodes() ? testbed.GetOptions().node_count : testbed.GetOptions().node_urls.size();
  const auto herd_size = static_cast<size_t>(std::ceil(options.wakes_per_node * node_count));
  const std::vector<Herd> herds = DivideIntoHerds(replay.GetFirstQueries(), node_count, herd_size);
  if (herds.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "one herd on {} nodes needs {} first requests, but the trace has {}",
                     node_count, node_count + herd_size, replay.GetFirstQueries().size());
  }
  RETURN_IF_ERROR(replay.CreateTenants());
  RETURN_IF_ERROR(benchmark.StartNodes());
  RETURN_IF_ERROR(replay.PrepareNodes());
  const LoadOptions load_options = benchmark.GetLoadOptions();
  const nlohmann::json herd_profile = {{"shared_mb_per_s", options.mb_per_s_per_node * node_count}};
  Usage usage;
  for (const Herd& herd : herds) {
    std::vector<Session> sessions =
        BuildWakeSessions(benchmark, herd.ordinary_queries, kOrdinaryWakeIntervalMs);
    RETURN_IF_ERROR(benchmark.RunPreparation("ordinary wakes", sessions, load_options));
    RETURN_IF_ERROR(testbed.DropCaches(replay_options.is_preloaded));
    std::this_thread::sleep_for(std::chrono::duration<double>(options.idle_s));
    sessions = BuildWakeSessions(benchmark, herd.queries, 1000 * options.spread_s / herd_size);
    RETURN_IF_ERROR(testbed.RunWithProfile(herd_profile, [&]() -> Status {
      ASSIGN_OR_RETURN(const Measurement measurement, benchmark.Measure(sessions, load_options));
      usage.Add(measurement.usage);
      return {};
    }));
    // The report lists the series in the order of their first samples.
    std::ranges::stable_sort(
        sessions, {}, [](const Session& session) { return IsScan(session.calls.front().query); });
    for (const Session& session : sessions) {
      const Outcome& outcome = session.outcomes.front();
      benchmark.AddSample(IsScan(outcome.query) ? "scans" : "first requests", session, outcome);
    }
  }
  const size_t wake_count = benchmark.GetReport().samples.size();
  benchmark.AddFigure("herds", herds.size());
  benchmark.AddFigure("wakes", wake_count);
  benchmark.AddUsageFigures("wake", wake_count, usage);
  return {};
}

}  // namespace coldpage::bench
