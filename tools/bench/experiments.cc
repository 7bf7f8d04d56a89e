#include "tools/bench/experiments.h"

#include <future>
#include <random>
#include <set>

#include "tools/store/profile.h"

namespace coldpage::bench {
namespace {

constexpr size_t kWarmQueryCount = 200;  // For each tenant.
constexpr size_t kWarmingClientCount = 64;
constexpr size_t kClosedLoopCallCount = 8192;  // A client then repeats them.
// A read makes the placement node the owner, in the background. Under load, only a second one does.
constexpr size_t kWarmingPassCount = 3;
// The search for the capacity raises the load by this factor, until the node falls behind.
constexpr double kCapacitySearchFactor = 1.3;
constexpr double kSaturatedGoodputShare = 0.9;  // Of the offered load.
// The share of a burst that passes before the answers arrive at a steady rate.
constexpr double kRampUpShare = 0.25;
constexpr double kRecoveryLoad = 0.25;  // Of the capacity.
constexpr double kRecoveryTargetMs = 2000;
constexpr std::string_view kHugeResultSql =
    "WITH RECURSIVE counter(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM counter LIMIT 50000) "
    "SELECT hex(zeroblob(500)) FROM counter";
constexpr std::string_view kEndlessSql =
    "WITH RECURSIVE counter(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM counter) "
    "SELECT max(n) FROM counter";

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

struct Burst {
  std::vector<Session> sessions;
  double goodput = 0;  // Correct answers a second.
  Usage usage;
};

// Offers `wake_rate` wakes a second to a new node, and then `recovery_rate`, which can be zero.
Result<Burst> RunBurst(Benchmark& benchmark, const QueryList& queries,
                       const OverloadOptions& options, double wake_rate, double recovery_rate) {
  const double burst_ms = options.duration_s * 1000;
  const double end_ms = burst_ms + (recovery_rate > 0 ? options.recovery_s * 1000 : 0);
  const std::string phase = fmt::format("burst{:08x}", GetSystemRuntime().GenerateRandom() >> 32);
  Burst burst;
  for (double at_ms = 0; at_ms < end_ms;) {
    AddWake(benchmark, queries, phase, at_ms, burst.sessions);
    at_ms += 1000 / (at_ms < burst_ms ? wake_rate : recovery_rate);
  }
  RETURN_IF_ERROR(ProvisionSessions(benchmark, burst.sessions));
  ASSIGN_OR_RETURN(Measurement measurement,
                   benchmark.Measure(burst.sessions, benchmark.GetLoadOptions()));
  burst.usage = std::move(measurement.usage);
  const auto answer_count = std::ranges::count_if(burst.sessions, [&](const Session& session) {
    const Outcome& outcome = session.outcomes.front();
    const double answer_ms = outcome.start_ms + outcome.latency_ms;
    return outcome.verdict == Verdict::kCorrect && answer_ms >= kRampUpShare * burst_ms &&
           answer_ms < burst_ms;
  });
  burst.goodput = static_cast<double>(answer_count) / ((1 - kRampUpShare) * options.duration_s);
  return burst;
}

// Returns the highest goodput of a series of rising loads, the last two of which saturate the node.
Result<double> MeasureCapacity(Benchmark& benchmark, const QueryList& queries,
                               const OverloadOptions& options) {
  double capacity = 0;
  double wake_rate = options.initial_wake_rate;
  for (int saturated_count = 0; saturated_count < 2; wake_rate *= kCapacitySearchFactor) {
    ASSIGN_OR_RETURN(const Burst burst, RunBurst(benchmark, queries, options, wake_rate, 0));
    AddSamples(benchmark, "capacity search", burst.sessions);
    benchmark.AddFigure(fmt::format("{:.0f} wakes a second: answers a second", wake_rate),
                        burst.goodput);
    capacity = std::max(capacity, burst.goodput);
    saturated_count += burst.goodput < kSaturatedGoodputShare * wake_rate;
  }
  return capacity;
}

void AddOverloadFigures(Benchmark& benchmark, const std::string& label, const Burst& burst,
                        double burst_ms) {
  std::vector<double> answer_latencies;
  std::vector<double> refusal_latencies;
  std::vector<double> recovered_latencies;
  for (const Session& session : burst.sessions) {
    const Outcome& outcome = session.outcomes.front();
    const bool is_in_burst = outcome.start_ms < burst_ms;
    const bool is_recovered = outcome.start_ms >= burst_ms + kRecoveryTargetMs;
    const char* const later_phase = is_recovered ? ", after recovery" : ", recovery";
    const bool is_answered =
        benchmark.AddSample(label + (is_in_burst ? "" : later_phase), session, outcome)
            .IsAnswered();
    if (is_in_burst && is_answered) answer_latencies.push_back(outcome.latency_ms);
    if (outcome.verdict == Verdict::kRefused) refusal_latencies.push_back(outcome.latency_ms);
    if (is_recovered) {
      recovered_latencies.push_back(is_answered ? outcome.latency_ms : INFINITY);
    }
  }
  benchmark.AddFigure(label + ": answers a second", burst.goodput);
  benchmark.AddFigure(label + ": ms to an answer, p99", ComputePercentile(answer_latencies, 99));
  benchmark.AddFigure(label + ": ms to a refusal, p99", ComputePercentile(refusal_latencies, 99));
  benchmark.AddFigure(label + ": ms from 2 s after the burst, p99",
                      ComputePercentile(recovered_latencies, 99));
  benchmark.AddFigure(label + ": MB of peak memory on a node",
                      burst.usage.peak_node_memory_bytes / 1e6);
}

// Returns one session for each tenant, with a sample of the reads of its template.
std::vector<Session> ListWarmTenants(const Benchmark& benchmark,
                                     const std::map<std::string, QueryList>& reads,
                                     std::string_view phase, size_t tenant_count,
                                     size_t query_count = kWarmQueryCount) {
  std::vector<Session> tenants(tenant_count);
  for (size_t index = 0; index < tenants.size(); ++index) {
    tenants[index].database_name = benchmark.GetDatabaseName(fmt::format("{}.{}", phase, index));
    const QueryList& queries = std::next(reads.begin(), index % reads.size())->second;
    for (const Query* query : SampleEvenly(queries, query_count)) {
      tenants[index].calls.push_back({query});
    }
  }
  return tenants;
}

Status WarmTenants(Benchmark& benchmark, const std::vector<Session>& tenants) {
  for (size_t pass = 0; pass < kWarmingPassCount; ++pass) {
    for (size_t index = 0; index < tenants.size(); index += kWarmingClientCount) {
      std::vector<Session> sessions(
          tenants.begin() + static_cast<ptrdiff_t>(index),
          tenants.begin() +
              static_cast<ptrdiff_t>(std::min(index + kWarmingClientCount, tenants.size())));
      RETURN_IF_ERROR(benchmark.GetTestbed().RunWithoutDelay([&] {
        return benchmark.RunPreparation("warming", sessions, benchmark.GetLoadOptions());
      }));
    }
  }
  return {};
}

// Returns, for each tenant, the index of the node after the one on which it is placed.
Result<std::vector<size_t>> ListEntryNodeIndexes(Testbed& testbed,
                                                 const std::vector<Session>& tenants) {
  const std::vector<std::string>& urls = testbed.GetOptions().node_urls;
  if (urls.size() < 2) return Status(StatusCode::kInvalidArgument, "--forwarded needs two nodes");
  ASSIGN_OR_RETURN(const auto membership, testbed.ReadMembership());
  std::vector<size_t> node_indexes;
  for (const Session& tenant : tenants) {
    const Member owner = membership->FindRemotePlacement(tenant.database_name).value_or(Member());
    const auto url = std::ranges::find(urls, owner.url);
    if (url == urls.end()) {
      return MakeError(StatusCode::kInvalidArgument, "--forwarded needs the node {:?} in --node",
                       owner.url);
    }
    node_indexes.push_back((url - urls.begin() + 1) % urls.size());
  }
  return node_indexes;
}

// `entry_node_indexes` is empty, or has one for each tenant.
std::vector<Session> ListWarmReadClients(const WarmReadOptions& options,
                                         const std::vector<Session>& tenants, size_t template_count,
                                         const std::vector<size_t>& entry_node_indexes) {
  std::mt19937_64 generator(options.tenant_count);
  const auto call_count = static_cast<size_t>(
      options.read_rate > 0 ? options.read_rate * options.duration_s / options.client_count
                            : kClosedLoopCallCount);
  std::vector<Session> clients(options.client_count);
  for (size_t client_index = 0; client_index < clients.size(); ++client_index) {
    const size_t home_index = client_index % tenants.size();
    clients[client_index].database_name = tenants[home_index].database_name;
    // A client's answers are checked against one template.
    std::vector<double> weights(tenants.size());
    for (size_t index = home_index % template_count; index < tenants.size();
         index += template_count) {
      weights[index] = 1.0 / static_cast<double>(index + 1);
    }
    std::discrete_distribution<size_t> distribution(weights.begin(), weights.end());
    for (size_t call_index = 0; call_index < call_count; ++call_index) {
      const size_t index = options.is_zipf ? distribution(generator) : home_index;
      const Session& tenant = tenants[index];
      Call call = tenant.calls[call_index % tenant.calls.size()];
      call.database_name = &tenant.database_name;
      if (!entry_node_indexes.empty()) call.node_index = entry_node_indexes[index];
      if (options.read_rate > 0) {
        call.at_ms = (call_index * clients.size() + client_index) * 1000 / options.read_rate;
      }
      clients[client_index].calls.push_back(call);
    }
  }
  return clients;
}

// Measures the other tenants of a new node while the clients of one repeat `heavy_query`, if any.
Status MeasureIsolation(Benchmark& benchmark, const std::map<std::string, QueryList>& reads,
                        const QueryList& first_requests, const IsolationOptions& options,
                        const Query* heavy_query) {
  const std::string label = heavy_query != nullptr ? heavy_query->request->query_class : "alone";
  const double end_ms = options.duration_s * 1000;
  std::vector<Session> tenants =
      ListWarmTenants(benchmark, reads, label + ".warm", 2 * options.tenant_count);
  const std::span idle_tenants = std::span(tenants).subspan(options.tenant_count);
  std::vector<Session> sessions;
  for (size_t index = 0; index < options.tenant_count; ++index) {
    Session& session = sessions.emplace_back(Session{tenants[index].database_name});
    const double interval_ms = 1000 / options.read_rate;
    for (size_t number = index; number * interval_ms < end_ms; number += options.tenant_count) {
      const std::vector<Call>& calls = tenants[index].calls;
      session.calls.push_back(
          {calls[session.calls.size() % calls.size()].query, number * interval_ms});
    }
  }
  std::vector<Session> wakes;
  while (wakes.size() < options.duration_s * options.wake_rate) {
    AddWake(benchmark, first_requests, label + ".cold", wakes.size() * 1000 / options.wake_rate,
            wakes);
  }
  sessions.insert(sessions.end(), wakes.begin(), wakes.end());
  std::vector<Session> heavy_clients(heavy_query != nullptr ? options.client_count : 0,
                                     {benchmark.GetDatabaseName(label), {{heavy_query}}});
  wakes.insert(wakes.end(), tenants.begin(), tenants.end());
  wakes.insert(wakes.end(), heavy_clients.begin(), heavy_clients.end());
  RETURN_IF_ERROR(ProvisionSessions(benchmark, wakes));
  RETURN_IF_ERROR(WarmTenants(benchmark, tenants));

  LoadOptions heavy_options = benchmark.GetLoadOptions();
  heavy_options.timeout = heavy_options.repeat_duration = rig::FromMilliseconds(end_ms);
  heavy_options.discards_replies = true;
  auto heavy_run =
      std::async(std::launch::async, [&] { return RunSessions(heavy_clients, heavy_options); });
  ASSIGN_OR_RETURN(const Measurement measurement,
                   benchmark.Measure(sessions, benchmark.GetLoadOptions(),
                                     [&] { return heavy_run.get().status(); }));
  AddSamples(benchmark, label + ": warm reads", std::span(sessions).first(options.tenant_count));
  AddSamples(benchmark, label + ": wakes", std::span(sessions).subspan(options.tenant_count));
  ASSIGN_OR_RETURN(const Measurement rereads,
                   benchmark.Measure(idle_tenants, benchmark.GetLoadOptions()));
  AddSamples(benchmark, label + ": idle tenants afterwards", idle_tenants);
  const auto get_traffic = [](const Usage& usage, const Session& session) {
    const auto traffic = usage.by_database.find(session.database_name);
    return traffic == usage.by_database.end() ? Traffic() : traffic->second;
  };
  double refetched_bytes = 0;
  for (const Session& tenant : tenants) {
    refetched_bytes += get_traffic(measurement.usage, tenant).sent_bytes +
                       get_traffic(rereads.usage, tenant).sent_bytes;
  }
  benchmark.AddFigure(label + ": kB downloaded for warm tenants", refetched_bytes / 1000);
  benchmark.AddFigure(label + ": MB of peak memory on a node",
                      measurement.usage.peak_node_memory_bytes / 1e6);
  if (heavy_clients.empty()) return {};
  double reply_count = 0;
  for (const Session& client : heavy_clients) {
    reply_count += std::ranges::count(client.outcomes, 200, &Outcome::http_status);
  }
  benchmark.AddFigure(label + ": replies to the heavy tenant", reply_count);
  benchmark.AddFigure(label + ": MB downloaded for the heavy tenant",
                      get_traffic(measurement.usage, heavy_clients.front()).sent_bytes / 1e6);
  return {};
}

Result<QueryList> SelectFirstRequests(Benchmark& benchmark) {
  QueryList queries = benchmark.SelectQueries(benchmark.GetWorkload().trace);
  std::erase_if(queries, [](const Query* query) { return !query->request->is_first; });
  if (!queries.empty()) return queries;
  return Status(StatusCode::kInvalidArgument, "no first request passes the filters");
}

}  // namespace

Status RunWarmReads(Benchmark& benchmark, const WarmReadOptions& options) {
  ASSIGN_OR_RETURN(const auto reads, SelectByTemplate(benchmark, /*selects_writes=*/false));
  const std::vector<Session> tenants =
      ListWarmTenants(benchmark, reads, "warm", options.tenant_count, options.query_count);
  RETURN_IF_ERROR(ProvisionSessions(benchmark, tenants));
  RETURN_IF_ERROR(WarmTenants(benchmark, tenants));

  std::vector<size_t> entry_node_indexes;
  if (options.is_forwarded) {
    ASSIGN_OR_RETURN(entry_node_indexes, ListEntryNodeIndexes(benchmark.GetTestbed(), tenants));
  }
  std::vector<Session> sessions =
      ListWarmReadClients(options, tenants, reads.size(), entry_node_indexes);
  LoadOptions load_options = benchmark.GetLoadOptions();
  load_options.shares_connections = false;
  if (options.read_rate == 0) {
    load_options.repeat_duration = rig::FromMilliseconds(options.duration_s * 1000);
  }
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
  const double commit_count = AddSamples(benchmark, "commits", sessions);
  if (benchmark.GetTestbed().OwnsNodes()) {
    benchmark.AddFigure("ms of node CPU per commit", measurement.usage.node_cpu_ms / commit_count);
  }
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
  ASSIGN_OR_RETURN(const QueryList queries, SelectFirstRequests(benchmark));
  double capacity = options.capacity;
  if (capacity == 0) {
    ASSIGN_OR_RETURN(capacity, MeasureCapacity(benchmark, queries, options));
  }
  benchmark.AddFigure("wakes a second of capacity", capacity);
  if (capacity == 0) return {};

  std::vector<double> goodputs;
  for (const double multiple : options.multiples) {
    ASSIGN_OR_RETURN(const Burst burst, RunBurst(benchmark, queries, options, multiple * capacity,
                                                 kRecoveryLoad * capacity));
    AddOverloadFigures(benchmark, fmt::format("{:g} times capacity", multiple), burst,
                       options.duration_s * 1000);
    goodputs.push_back(burst.goodput);
  }
  const auto [lowest, highest] = std::ranges::minmax(goodputs);
  benchmark.AddFigure("lowest goodput, % of the peak", 100 * lowest / std::max(highest, capacity));
  return {};
}

Status RunIsolation(Benchmark& benchmark, const IsolationOptions& options) {
  ASSIGN_OR_RETURN(const auto reads, SelectByTemplate(benchmark, /*selects_writes=*/false));
  ASSIGN_OR_RETURN(const QueryList first_requests, SelectFirstRequests(benchmark));
  const std::string& largest_name =
      std::ranges::max_element(benchmark.GetWorkload().templates, {}, [](const auto& entry) {
        return entry.second.size;
      })->first;
  RETURN_IF_ERROR(MeasureIsolation(benchmark, reads, first_requests, options, nullptr));
  for (const auto& [name, sql] : {std::pair<std::string, std::string>("scan", options.scan_sql),
                                  {"huge-result", std::string(kHugeResultSql)},
                                  {"endless-query", std::string(kEndlessSql)}}) {
    const Query* query =
        benchmark.AddQuery({.query_class = name, .statements = {{sql}}}, largest_name);
    RETURN_IF_ERROR(MeasureIsolation(benchmark, reads, first_requests, options, query));
  }
  return {};
}

}  // namespace coldpage::bench
