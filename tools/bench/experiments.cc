#include "tools/bench/experiments.h"

#include <set>

#include "tools/store/profile.h"

namespace coldpage::bench {
namespace {

constexpr size_t kWarmQueryCount = 200;  // For each tenant.
// The second read of a database makes its placement node the owner, in the background.
constexpr size_t kWarmingPassCount = 3;
constexpr size_t kCapacityWakesPerClient = 8;
constexpr double kRecoveryLoad = 0.25;  // Of the capacity.
constexpr double kRecoveryTargetMs = 5000;

Result<std::map<std::string, QueryList>> SelectByTemplate(Benchmark& benchmark,
                                                          bool selects_writes) {
  auto groups =
      GroupByTemplate(benchmark.SelectQueries(benchmark.GetWorkload().trace), selects_writes);
  if (!groups.empty()) return groups;
  return MakeError(StatusCode::kInvalidArgument, "no {} of the trace passes the filters",
                   selects_writes ? "write" : "read");
}

// Forks the databases of `sessions`, and starts nodes that know their size classes.
Status ProvisionSessions(Benchmark& benchmark, const std::vector<Session>& sessions) {
  std::map<std::string, std::string> template_names;
  for (const Session& session : sessions) {
    template_names[session.database_name] = session.calls.front().query->template_name;
  }
  benchmark.GetTestbed().StopNodes();
  RETURN_IF_ERROR(benchmark.CreateDatabases(template_names));
  return benchmark.StartNodes();
}

// Returns the number of requests that were answered.
double AddSamples(Benchmark& benchmark, const std::string& series,
                  std::span<const Session> sessions) {
  double answered_count = 0;
  for (const Session& session : sessions) {
    for (const Outcome& outcome : session.outcomes) {
      answered_count += benchmark.AddSample(series, session, outcome).IsAnswered();
    }
  }
  return answered_count;
}

double GetSeconds(const Measurement& measurement) {
  return ToMilliseconds(measurement.elapsed_time) / 1000;
}

void AddCommitFigures(Benchmark& benchmark, std::span<const Session> sessions, const Usage& usage) {
  double commit_count = 0;
  double end_ms = 0;
  for (const Session& session : sessions) {
    for (const Outcome& outcome : session.outcomes) {
      commit_count += outcome.has_succeeded;
      end_ms = std::max(end_ms, outcome.start_ms + outcome.latency_ms);
    }
  }
  const std::string& name = sessions.front().calls.front().query->template_name;
  benchmark.AddFigure(name + ": commits saved", commit_count);
  benchmark.AddFigure(name + ": commits a second", commit_count / end_ms * 1000);
  const auto traffic = usage.by_database.find(sessions.front().database_name);
  if (traffic == usage.by_database.end()) return;
  benchmark.AddFigure(name + ": PUTs per commit", traffic->second.put_count / commit_count);
  benchmark.AddFigure(name + ": kB uploaded per commit",
                      traffic->second.received_bytes / 1000 / commit_count);
}

// Appends a cold wake of a new database.
void AddWake(const Benchmark& benchmark, const QueryList& queries, std::string_view phase,
             std::optional<double> at_ms, std::vector<Session>& sessions) {
  const size_t index = sessions.size();
  sessions.push_back({benchmark.GetDatabaseName(fmt::format("{}.{}", phase, index)),
                      {{queries[index % queries.size()], at_ms}}});
}

Result<double> MeasureCapacity(Benchmark& benchmark, const QueryList& queries,
                               size_t client_count) {
  std::vector<Session> sessions;
  while (sessions.size() < client_count * kCapacityWakesPerClient) {
    AddWake(benchmark, queries, "capacity", std::nullopt, sessions);
  }
  RETURN_IF_ERROR(ProvisionSessions(benchmark, sessions));
  LoadOptions load_options = benchmark.GetLoadOptions();
  load_options.max_session_count = client_count;
  ASSIGN_OR_RETURN(const Measurement measurement, benchmark.Measure(sessions, load_options));
  return AddSamples(benchmark, "closed loop", sessions) / GetSeconds(measurement);
}

void AddOverloadFigures(Benchmark& benchmark, const std::string& label,
                        const std::vector<Session>& sessions, double burst_ms) {
  double burst_answer_count = 0;
  std::vector<double> answer_latencies;
  std::vector<double> refusal_latencies;
  std::vector<double> recovered_latencies;
  for (const Session& session : sessions) {
    const Outcome& outcome = session.outcomes.front();
    const bool is_in_burst = outcome.start_ms < burst_ms;
    const bool is_answered =
        benchmark.AddSample(label + (is_in_burst ? "" : ", recovery"), session, outcome)
            .IsAnswered();
    burst_answer_count += is_answered && outcome.start_ms + outcome.latency_ms < burst_ms;
    if (is_in_burst && is_answered) answer_latencies.push_back(outcome.latency_ms);
    if (outcome.verdict == Verdict::kRefused) refusal_latencies.push_back(outcome.latency_ms);
    if (outcome.start_ms >= burst_ms + kRecoveryTargetMs) {
      recovered_latencies.push_back(is_answered ? outcome.latency_ms : INFINITY);
    }
  }
  benchmark.AddFigure(label + ": answers a second", burst_answer_count / burst_ms * 1000);
  benchmark.AddFigure(label + ": ms to an answer, p99", ComputePercentile(answer_latencies, 99));
  benchmark.AddFigure(label + ": ms to a refusal, p99", ComputePercentile(refusal_latencies, 99));
  benchmark.AddFigure(label + ": ms from 5 s after the burst, p99",
                      ComputePercentile(recovered_latencies, 99));
}

}  // namespace

Status RunWarmReads(Benchmark& benchmark, const WarmReadOptions& options) {
  ASSIGN_OR_RETURN(const auto reads, SelectByTemplate(benchmark, /*selects_writes=*/false));
  std::vector<Session> tenants(options.tenant_count);
  for (size_t index = 0; index < tenants.size(); ++index) {
    tenants[index].database_name = benchmark.GetDatabaseName(fmt::format("warm.{}", index));
    const QueryList& queries = std::next(reads.begin(), index % reads.size())->second;
    for (const Query* query : SampleEvenly(queries, kWarmQueryCount)) {
      tenants[index].calls.push_back({query});
    }
  }
  RETURN_IF_ERROR(ProvisionSessions(benchmark, tenants));
  LoadOptions load_options = benchmark.GetLoadOptions();
  for (size_t pass = 0; pass < kWarmingPassCount; ++pass) {
    std::vector<Session> sessions = tenants;
    RETURN_IF_ERROR(benchmark.GetTestbed().RunWithoutDelay(
        [&] { return benchmark.RunPreparation("warming", sessions, load_options); }));
  }

  std::vector<Session> sessions(options.client_count);
  for (size_t index = 0; index < sessions.size(); ++index) {
    sessions[index] = tenants[index % tenants.size()];
  }
  load_options.repeat_duration = rig::FromMilliseconds(options.duration_s * 1000);
  ASSIGN_OR_RETURN(const Measurement measurement, benchmark.Measure(sessions, load_options));
  const double read_count = AddSamples(benchmark, "warm reads", sessions);
  benchmark.AddFigure("reads a second", read_count / GetSeconds(measurement));
  if (measurement.usage.node_cpu_ms > 0) {
    benchmark.AddFigure("reads a second per node core",
                        read_count / measurement.usage.node_cpu_ms * 1000);
  }
  benchmark.AddUsageFigures("1,000 reads", read_count / 1000, measurement.usage);
  return {};
}

Status RunCommits(Benchmark& benchmark, const CommitOptions& options) {
  ASSIGN_OR_RETURN(const auto writes, SelectByTemplate(benchmark, /*selects_writes=*/true));
  const size_t client_count = std::min(options.client_count, options.commit_count);
  std::vector<Session> first_writes;
  std::vector<Session> sessions(writes.size() * client_count);
  std::vector<Session> row_counts;
  for (const auto& [template_name, queries] : writes) {
    const size_t tenant_index = first_writes.size();
    const std::string name = benchmark.GetDatabaseName(fmt::format("commits.{}", tenant_index));
    first_writes.push_back({name});
    const size_t first_write_count =
        options.warms_pages ? std::min(queries.size(), options.commit_count + 1) : 1;
    for (size_t index = 0; index < first_write_count; ++index) {
      first_writes.back().calls.push_back({queries[index]});
    }
    for (size_t index = 0; index < options.commit_count; ++index) {
      Session& session = sessions[tenant_index * client_count + index % client_count];
      session.database_name = name;
      session.calls.push_back({queries[(index + 1) % queries.size()]});
    }
    ASSIGN_OR_RETURN(auto schema,
                     ReferenceDatabase::Open(benchmark.GetChecker().GetTemplate(template_name)));
    row_counts.push_back(
        {name, {{benchmark.AddQuery(schema.BuildRowCountRequest(), template_name)}}});
  }
  RETURN_IF_ERROR(ProvisionSessions(benchmark, first_writes));
  const LoadOptions load_options = benchmark.GetLoadOptions();
  RETURN_IF_ERROR(benchmark.GetTestbed().RunWithoutDelay(
      [&] { return benchmark.RunPreparation("first writes", first_writes, load_options); }));
  ASSIGN_OR_RETURN(const Measurement measurement, benchmark.Measure(sessions, load_options, [&] {
    return benchmark.GetTestbed().DropCaches(false);
  }));
  AddSamples(benchmark, "commits", sessions);
  for (size_t index = 0; index < sessions.size(); index += client_count) {
    AddCommitFigures(benchmark, std::span(sessions).subspan(index, client_count),
                     measurement.usage);
  }
  // After the caches were dropped, every acknowledged row must be in the store.
  RETURN_IF_ERROR(benchmark.Measure(row_counts, load_options));
  AddSamples(benchmark, "cold row counts afterwards", row_counts);
  return {};
}

Status RunColdScans(Benchmark& benchmark, const std::string& sql) {
  ASSIGN_OR_RETURN(const auto reads, SelectByTemplate(benchmark, /*selects_writes=*/false));
  std::vector<Session> sessions;
  for (auto [template_name, queries] : reads) {
    if (!sql.empty()) {
      queries = {benchmark.AddQuery({.query_class = "sql", .statements = {{sql}}}, template_name)};
    }
    std::set<std::string_view> classes;
    for (const Query* query : queries) {
      if (!classes.insert(query->request->query_class).second) continue;
      AddWake(benchmark, {query}, "scan", std::nullopt, sessions);
    }
  }
  RETURN_IF_ERROR(ProvisionSessions(benchmark, sessions));
  for (Session& session : sessions) {
    ASSIGN_OR_RETURN(const Measurement measurement,
                     benchmark.Measure({&session, 1}, benchmark.GetLoadOptions()));
    const Sample& sample = benchmark.AddSample("cold scans", session, session.outcomes.front());
    const std::string label = sample.query_class + " on " + sample.template_name;
    benchmark.AddFigure(label + ": MB/s from the store",
                        measurement.usage.total.sent_bytes / 1000 / sample.latency_ms);
    benchmark.AddFigure(label + ": node cores", measurement.usage.node_cpu_ms / sample.latency_ms);
  }
  return {};
}

Status RunOverload(Benchmark& benchmark, const OverloadOptions& options) {
  QueryList queries = benchmark.SelectQueries(benchmark.GetWorkload().trace);
  std::erase_if(queries, [](const Query* query) { return !query->request->is_first; });
  if (queries.empty()) return {StatusCode::kInvalidArgument, "no first request passes the filters"};
  double capacity = options.capacity;
  if (capacity == 0) {
    ASSIGN_OR_RETURN(capacity, MeasureCapacity(benchmark, queries, options.client_count));
  }
  benchmark.AddFigure("wakes a second of capacity", capacity);
  if (capacity == 0) return {};

  const double burst_ms = options.duration_s * 1000;
  for (size_t index = 0; index < options.multiples.size(); ++index) {
    const double multiple = options.multiples[index];
    std::vector<Session> sessions;
    double at_ms = 0;
    while (at_ms < burst_ms + options.recovery_s * 1000) {
      AddWake(benchmark, queries, fmt::format("overload{}", index), at_ms, sessions);
      at_ms += 1000 / (capacity * (at_ms < burst_ms ? multiple : kRecoveryLoad));
    }
    RETURN_IF_ERROR(ProvisionSessions(benchmark, sessions));
    ASSIGN_OR_RETURN(const Measurement measurement,
                     benchmark.Measure(sessions, benchmark.GetLoadOptions()));
    const std::string label = fmt::format("{:g} times capacity", multiple);
    AddOverloadFigures(benchmark, label, sessions, burst_ms);
    benchmark.AddFigure(label + ": MB of peak memory on a node",
                        measurement.usage.peak_node_memory_bytes / 1e6);
  }
  return {};
}

}  // namespace coldpage::bench
