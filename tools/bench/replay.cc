#include "tools/bench/replay.h"

#include <set>
#include <thread>

#include "tools/bench/baselines.h"
#include "tools/bench/reference_cost.h"
#include "util/checksum.h"

namespace coldpage::bench {
namespace {

constexpr double kWarmUpIntervalMs = 40;
constexpr std::string_view kFirstSeries = "first requests";

std::vector<double> GetLatencies(const Report& report, std::string_view series) {
  std::vector<double> latencies;
  for (const Sample& sample : report.samples) {
    if (sample.series == series) latencies.push_back(sample.latency_ms);
  }
  return latencies;
}

}  // namespace

Replay::Replay(Benchmark& benchmark, ReplayOptions options)
    : benchmark_(benchmark), options_(std::move(options)) {
  std::set<std::string_view> tenants;
  for (const Query* query : benchmark_.SelectQueries(benchmark_.GetWorkload().trace)) {
    const std::string& tenant = query->request->tenant;
    if (tenants.size() < options_.max_wake_count) tenants.insert(tenant);
    if (!tenants.contains(tenant)) continue;
    trace_.push_back(query);
    if (query->request->is_first) first_queries_.push_back(query);
  }
  // Nodes learn statements from every tenant's history, so `max_wake_count` does not shorten it.
  history_ = benchmark_.SelectQueries(benchmark_.GetWorkload().history);
}

Status Replay::CreateTenants() {
  if (trace_.empty()) return {StatusCode::kInvalidArgument, "no request passes the filters"};
  if (options_.aging_commit_count > 0) RETURN_IF_ERROR(AgeTemplates());
  const Workload& workload = benchmark_.GetWorkload();
  std::map<std::string, std::string> template_names;
  for (const QueryList* queries : {&trace_, &history_}) {
    for (const Query* query : *queries) {
      template_names[benchmark_.GetDatabaseName(query->request->tenant)] = query->template_name;
    }
  }
  // Tenants without a request are part of the fleet too.
  if (trace_.size() == workload.trace.size() || options_.is_preloading) {
    for (const auto& [tenant, template_name] : workload.tenant_templates) {
      if (!workload.templates.contains(template_name)) continue;
      template_names[benchmark_.GetDatabaseName(tenant)] = template_name;
    }
  }
  for (const Session& session : BuildWarmUpSessions()) {
    template_names[session.database_name] = session.calls.front().query->template_name;
  }
  return benchmark_.CreateDatabases(template_names);
}

// Each template is aged once, and its forks inherit the commit log and the overlay.
Status Replay::AgeTemplates() {
  Workload other_workload;
  if (!options_.aging_workload_directory.empty()) {
    ASSIGN_OR_RETURN(other_workload, LoadWorkload(options_.aging_workload_directory));
  }
  const Workload& workload = benchmark_.GetWorkload();
  const Workload& source = other_workload.trace.empty() ? workload : other_workload;
  QueryList queries;
  for (const TraceRequest& request : source.trace) {
    const std::string& template_name = source.tenant_templates.at(request.tenant);
    if (!workload.templates.contains(template_name)) continue;
    queries.push_back(benchmark_.AddQuery(request, template_name));
  }
  std::map<std::string, QueryList> writes = GroupByTemplate(queries, /*selects_writes=*/true);

  std::map<std::string, std::string> template_names;
  std::vector<Session> sessions;
  for (const auto& [name, unused] : workload.templates) {
    if (writes[name].empty()) {
      return MakeError(StatusCode::kInvalidArgument,
                       "no write to template {} is in the trace; see --age-workload", name);
    }
    Session& session = sessions.emplace_back(
        Session{benchmark_.GetDatabaseName(fmt::format("aged.{}", sessions.size()))});
    for (size_t index = 0; index < options_.aging_commit_count; ++index) {
      session.calls.push_back({writes[name][index % writes[name].size()]});
    }
    template_names[session.database_name] = name;
  }
  RETURN_IF_ERROR(benchmark_.CreateDatabases(template_names));
  Testbed& testbed = benchmark_.GetTestbed();
  RETURN_IF_ERROR(testbed.RunWithoutDelay([&]() -> Status {
    RETURN_IF_ERROR(testbed.StartNodes(1));
    RETURN_IF_ERROR(RunSessions(sessions, benchmark_.GetLoadOptions()));
    if (!options_.crashes_after_aging) RETURN_IF_ERROR(testbed.DropCaches(false));
    testbed.StopNodes(options_.crashes_after_aging ? SIGKILL : SIGTERM);
    return benchmark_.RequireCorrectAnswers("aging", sessions);
  }));
  for (const Session& session : sessions) {
    const std::string& name = template_names[session.database_name];
    benchmark_.ReplaceTemplate(name, session.database_name);
    // A repeated write can violate a constraint.
    benchmark_.AddFigure(name + ": commits saved while aging",
                         std::ranges::count(session.outcomes, true, &Outcome::has_succeeded));
  }
  return {};
}

std::vector<Session> Replay::BuildSessions(const QueryList& queries, double speed) const {
  std::map<std::string_view, size_t> session_indexes;
  std::vector<Session> sessions;
  for (const Query* query : queries) {
    const std::string& tenant = query->request->tenant;
    if (ComputeChecksum(tenant) % options_.shard_count != options_.shard_index) continue;
    const auto [entry, is_new] = session_indexes.emplace(tenant, sessions.size());
    if (is_new) sessions.push_back({benchmark_.GetDatabaseName(tenant)});
    sessions[entry->second].calls.push_back({query, query->request->at_ms / speed});
  }
  return sessions;
}

std::vector<Session> Replay::BuildWarmUpSessions() const {
  std::vector<Session> sessions;
  for (const Query* query : SampleEvenly(first_queries_, options_.warm_up_count)) {
    const size_t index = sessions.size();
    sessions.push_back({benchmark_.GetDatabaseName(fmt::format("warm-up.{}", index)),
                        {{query, index * kWarmUpIntervalMs}}});
  }
  return sessions;
}

Status Replay::PrepareNodes() {
  const LoadOptions load_options = benchmark_.GetLoadOptions();
  std::vector<Session> sessions = BuildSessions(history_, options_.history_speed);
  RETURN_IF_ERROR(benchmark_.RunPreparation("history", sessions, load_options));
  if (options_.repeats_first_requests) {
    sessions = BuildSessions(first_queries_, options_.history_speed);
    RETURN_IF_ERROR(benchmark_.RunPreparation("previous wakes", sessions, load_options));
  }
  sessions = BuildWarmUpSessions();
  RETURN_IF_ERROR(benchmark_.RunPreparation("warm-up", sessions, load_options));
  std::this_thread::sleep_for(std::chrono::duration<double>(options_.settle_s));
  RETURN_IF_ERROR(benchmark_.GetTestbed().DropCaches(options_.keeps_disk_cache));
  return PreloadIndexes();
}

Status Replay::PreloadIndexes() {
  if (!options_.is_preloaded) return {};
  Testbed& testbed = benchmark_.GetTestbed();
  ASSIGN_OR_RETURN(const Usage start_usage, testbed.ReadUsage());
  const TimePoint start_time = GetSystemRuntime().GetTime();
  RETURN_IF_ERROR(testbed.StartPreload());
  ASSIGN_OR_RETURN(const auto replies, testbed.WaitForPreload());
  benchmark_.AddFigure("preload: seconds", ToSeconds(GetSystemRuntime().GetTime() - start_time));
  ASSIGN_OR_RETURN(Usage usage, testbed.ReadUsage());
  usage.Subtract(start_usage);
  benchmark_.AddFigure("preload: store requests", usage.total.request_count);
  benchmark_.AddFigure("preload: MB from the store", usage.total.sent_bytes / 1e6);
  benchmark_.AddFigure("preload: ms of node CPU time", usage.node_cpu_ms);
  AddPreloadCounts(replies);
  return {};
}

void Replay::AddPreloadCounts(const std::vector<nlohmann::json>& replies) {
  uint64_t placed_count = 0;
  uint64_t loaded_count = 0;
  for (const nlohmann::json& reply : replies) {
    placed_count += reply.at("placed_databases").get<uint64_t>();
    loaded_count += reply.at("loaded_databases").get<uint64_t>();
  }
  benchmark_.AddFigure("preload: placed databases", placed_count);
  benchmark_.AddFigure("preload: loaded databases", loaded_count);
  std::string summary = fmt::format("{} of {} databases", loaded_count, placed_count);
  if (options_.is_preloaded && loaded_count < placed_count) {
    summary += "; the others wake cold. Raise the nodes' --cache-size (see --node-arg)";
  }
  benchmark_.GetReport().settings.emplace_back("preloaded", summary);
}

Status Replay::AdoptPreparedTenants() {
  QueryList queries = history_;
  if (options_.repeats_first_requests) {
    queries.insert(queries.end(), first_queries_.begin(), first_queries_.end());
  }
  for (const Session& session : BuildSessions(queries, 1)) {
    RETURN_IF_ERROR(benchmark_.GetChecker().ApplyWrites(session));
  }
  return PreloadIndexes();
}

Status Replay::MeasureTrace() {
  std::vector<Session> sessions = BuildSessions(trace_, options_.speed);
  LoadOptions load_options = benchmark_.GetLoadOptions();
  if (options_.start_unix_time != 0) {
    load_options.start_time = std::chrono::system_clock::from_time_t(options_.start_unix_time);
  }
  // Dropping the caches finishes the background work that the wakes caused, so that it counts. A
  // replay must not do that while others run, which a start time implies.
  const auto finish_background_work = [&]() -> Status {
    if (options_.is_preloading) {
      ASSIGN_OR_RETURN(const auto replies, benchmark_.GetTestbed().ReadPreloadStates());
      AddPreloadCounts(replies);
    }
    const bool runs_alone = options_.shard_count == 1 && options_.start_unix_time == 0;
    return runs_alone ? benchmark_.GetTestbed().DropCaches(false) : Status();
  };
  ASSIGN_OR_RETURN(const auto membership, benchmark_.GetTestbed().ReadMembership());
  if (options_.is_preloading) RETURN_IF_ERROR(benchmark_.GetTestbed().StartPreload());
  ASSIGN_OR_RETURN(const Measurement measurement,
                   benchmark_.Measure(sessions, load_options, finish_background_work));
  ReportSessions(sessions, measurement);
  if (!options_.omits_reference_costs) RETURN_IF_ERROR(AddReferenceCosts(sessions));
  for (Sample& sample : benchmark_.GetReport().samples) {
    const std::optional<Member> member = membership->FindRemotePlacement(sample.database_name);
    if (member) sample.placement_node_id = member->node_id;
  }
  return options_.baseline_query_count > 0 ? CompareWithBaselines(sessions) : Status();
}

void Replay::ReportSessions(const std::vector<Session>& sessions, const Measurement& measurement) {
  const Usage& usage = measurement.usage;
  std::vector<double> send_lags;
  double unchecked_count = 0;
  for (const Session& session : sessions) {
    for (const Outcome& outcome : session.outcomes) {
      const std::string series(outcome.query->request->is_first ? kFirstSeries : "later requests");
      Sample& sample = benchmark_.AddSample(series, session, outcome);
      const auto traffic = usage.by_database.find(session.database_name);
      // A gateway counts none of the traffic of nodes on other machines.
      if (session.outcomes.size() == 1 && traffic != usage.by_database.end() &&
          traffic->second.request_count > 0) {
        sample.store_request_count = traffic->second.request_count;
        sample.store_bytes = traffic->second.sent_bytes + traffic->second.received_bytes;
      }
      send_lags.push_back(outcome.send_lag_ms);
      unchecked_count += outcome.verdict == Verdict::kUnchecked;
    }
  }
  // The rig's totals include the traffic of all shards.
  const double wake_count = std::max(first_queries_.size(), std::max<size_t>(sessions.size(), 1));
  benchmark_.AddFigure("wakes", wake_count);
  benchmark_.AddFigure("seconds", ToMilliseconds(measurement.elapsed_time) / 1000);
  benchmark_.AddUsageFigures("wake", wake_count, usage);
  benchmark_.AddFigure("answers not checked", unchecked_count);
  benchmark_.AddFigure("ms of load generator lag, p99", ComputePercentile(send_lags, 99));
}

// Each request runs on its template, without the earlier writes of its tenant.
Status Replay::AddReferenceCosts(const std::vector<Session>& sessions) {
  QueryList queries;
  for (const Session& session : sessions) {
    std::ranges::transform(session.outcomes, std::back_inserter(queries), &Outcome::query);
  }
  std::vector<Sample>& samples = benchmark_.GetReport().samples;
  COLDPAGE_CHECK(samples.size() == queries.size());
  const auto add_cost = [&](size_t index) -> Status {
    const Query& query = *queries[index];
    const FileSource& source = benchmark_.GetChecker().GetTemplate(query.template_name);
    ASSIGN_OR_RETURN(const ReferenceCost cost, MeasureReferenceCost(source, *query.request));
    samples[index].reference_page_count = cost.page_count;
    samples[index].reference_warm_ms = cost.warm_ms;
    return {};
  };
  return RunInParallel(GetSystemRuntime(), queries.size(), std::thread::hardware_concurrency(),
                       add_cost);
}

Status Replay::CompareWithBaselines(const std::vector<Session>& sessions) {
  // Sorted by size and class, an even sample has the mix of the whole trace.
  QueryList queries;
  std::map<const Query*, double> latencies;
  for (const Session& session : sessions) {
    const Outcome& outcome = session.outcomes.front();
    queries.push_back(outcome.query);
    latencies[outcome.query] = outcome.verdict == Verdict::kCorrect ? outcome.latency_ms : INFINITY;
  }
  std::ranges::stable_sort(queries, {}, [](const Query* query) {
    return std::tie(query->template_name, query->request->query_class);
  });
  queries = SampleEvenly(queries, options_.baseline_query_count);
  RETURN_IF_ERROR(RunBaselines(benchmark_, queries));

  std::vector<double> own_latencies;
  for (const Query* query : queries) own_latencies.push_back(latencies[query]);
  for (const std::string_view baseline : {kPageBaseline, kDownloadBaseline}) {
    for (const double percent : {50, 99}) {
      benchmark_.AddFigure(
          fmt::format("times faster than {} at p{}, on the same queries", baseline, percent),
          ComputePercentile(GetLatencies(benchmark_.GetReport(), baseline), percent) /
              ComputePercentile(own_latencies, percent));
    }
  }
  return {};
}

}  // namespace coldpage::bench
