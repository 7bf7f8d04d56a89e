#include "tools/bench/benchmark.h"

#include <thread>

#include "tools/bench/hrana_client.h"
#include "tools/store/profile.h"

namespace coldpage::bench {
namespace {

constexpr size_t kMaxProblemCount = 10;

bool IsIncluded(const std::vector<std::string>& included_names, const std::string& name) {
  return included_names.empty() || std::ranges::count(included_names, name) != 0;
}

std::string DescribeProblem(const Session& session, const Outcome& outcome) {
  return fmt::format("{} on {} ({}): {}", outcome.query->request->query_class,
                     session.database_name, outcome.query->template_name, outcome.problem);
}

}  // namespace

Result<std::unique_ptr<Benchmark>> Benchmark::Start(BenchmarkOptions options) {
  ASSIGN_OR_RETURN(Workload workload,
                   LoadWorkload(options.workload_directory, options.binds_floats));
  std::erase_if(workload.templates, [&](const auto& entry) {
    return !IsIncluded(options.included_templates, entry.first);
  });
  if (options.run_name.empty()) {
    options.run_name = fmt::format("r{:08x}", GetSystemRuntime().GenerateRandom() >> 32);
  }
  ASSIGN_OR_RETURN(auto testbed, Testbed::Start(options.testbed));
  ASSIGN_OR_RETURN(const std::string profile, testbed->DescribeProfile());
  const size_t node_count =
      testbed->OwnsNodes() ? options.testbed.node_count : options.testbed.node_urls.size();
  auto benchmark = std::make_unique<Benchmark>(std::move(options), std::move(testbed));
  benchmark->workload_ = std::move(workload);
  benchmark->report_.settings = {{"store", profile},
                                 {"nodes", fmt::to_string(node_count)},
                                 {"CPUs", fmt::to_string(std::thread::hardware_concurrency())}};
  RETURN_IF_ERROR(benchmark->LoadTemplates());
  return benchmark;
}

Benchmark::~Benchmark() {
  testbed_->StopNodes();
  if (!testbed_->OwnsStore() || options_.testbed.data_directory.empty()) return;
  const Status status = provisioner_.PurgeForks();
  if (!status.ok()) fmt::print(stderr, "cannot delete the forks: {}\n", status.message());
}

Status Benchmark::LoadTemplates() {
  for (const auto& [name, source] : workload_.templates) {
    ASSIGN_OR_RETURN(const FileSource file, OpenFileSource(source.path));
    Result<ReferenceDatabase> schema = ReferenceDatabase::Open(file);
    if (!schema.ok()) return schema.status().AddContext(source.path);
    schemas_.emplace(name, *std::move(schema));
    checker_.SetTemplate(name, file);
  }
  return {};
}

LoadOptions Benchmark::GetLoadOptions() const {
  return {.node_urls = testbed_->GetOptions().node_urls,
          .token = GetEnvironmentValue("COLDPAGE_TOKEN"),
          .thread_count = options_.client_thread_count,
          .timeout = rig::FromMilliseconds(options_.timeout_s * 1000),
          .checks_health = options_.checks_health};
}

QueryList Benchmark::SelectQueries(const std::vector<TraceRequest>& requests) {
  QueryList queries;
  for (const TraceRequest& request : requests) {
    const std::string& template_name = workload_.tenant_templates.at(request.tenant);
    if (workload_.templates.contains(template_name) &&
        IsIncluded(options_.included_classes, request.query_class) &&
        std::ranges::count(options_.excluded_classes, request.query_class) == 0) {
      queries.push_back(AddQuery(request, template_name));
    }
  }
  return queries;
}

const Query* Benchmark::AddQuery(TraceRequest request, const std::string& template_name) {
  const TraceRequest& stored = requests_.emplace_back(std::move(request));
  const bool is_write = schemas_.at(template_name).IsWrite(stored);
  return &queries_.emplace_back(
      Query{&stored, template_name, is_write, BuildPipelineBody(stored, is_write)});
}

std::string Benchmark::GetDatabaseName(std::string_view tenant) const {
  return fmt::format("{}-{}", options_.run_name, tenant);
}

Status Benchmark::CreateDatabases(const std::map<std::string, std::string>& template_names) {
  std::map<std::string, Template> new_templates;
  for (const auto& [database_name, name] : template_names) {
    if (!source_names_.contains(name))
      new_templates.try_emplace(name, workload_.templates.at(name));
  }
  ASSIGN_OR_RETURN(auto imported_names, provisioner_.ImportTemplates(new_templates));
  source_names_.merge(imported_names);
  std::vector<Fork> forks;
  forks.reserve(template_names.size());
  for (const auto& [database_name, template_name] : template_names) {
    forks.push_back({source_names_.at(template_name), database_name});
  }
  return provisioner_.ForkDatabases(forks);
}

void Benchmark::ReplaceTemplate(const std::string& template_name,
                                const std::string& database_name) {
  source_names_[template_name] = database_name;
  if (std::optional<FileSource> content = checker_.FindWrittenContent(database_name)) {
    checker_.SetTemplate(template_name, *std::move(content));
  }
}

Status Benchmark::RunPreparation(std::string_view name, std::span<Session> sessions,
                                 const LoadOptions& load_options) {
  if (sessions.empty()) return {};
  fmt::print(stderr, "{}: {} clients\n", name, sessions.size());
  RETURN_IF_ERROR(RunSessions(sessions, load_options));
  return RequireCorrectAnswers(name, sessions);
}

Status Benchmark::RequireCorrectAnswers(std::string_view name, std::span<Session> sessions) {
  RETURN_IF_ERROR(checker_.CheckAnswers(sessions));
  for (const Session& session : sessions) {
    for (const Outcome& outcome : session.outcomes) {
      if (outcome.verdict == Verdict::kCorrect) continue;
      return MakeError(StatusCode::kInternal, "{}: {}", name, DescribeProblem(session, outcome));
    }
  }
  return {};
}

Result<Measurement> Benchmark::Measure(std::span<Session> sessions, const LoadOptions& load_options,
                                       const std::function<Status()>& finish) {
  for (const std::string& rule : std::exchange(options_.fault_rules, {})) {
    RETURN_IF_ERROR(testbed_->AddFault(rule));
  }
  fmt::print(stderr, "measuring: {} clients\n", sessions.size());
  Measurement measurement;
  ASSIGN_OR_RETURN(const Usage initial_usage, testbed_->ReadUsage());
  ASSIGN_OR_RETURN(measurement.elapsed_time, RunSessions(sessions, load_options));
  // The samples are worth reporting even if a node has failed.
  if (const Status status = finish ? finish() : Status(); !status.ok()) {
    report_.problems.push_back(status.message());
  }
  ASSIGN_OR_RETURN(measurement.usage, testbed_->ReadUsage());
  measurement.usage.Subtract(initial_usage);
  RETURN_IF_ERROR(checker_.CheckAnswers(sessions));
  return measurement;
}

Sample& Benchmark::AddSample(const std::string& series, const Session& session,
                             const Outcome& outcome) {
  // Wrong answers are listed even after many errors.
  if ((outcome.verdict == Verdict::kError && report_.problems.size() < kMaxProblemCount) ||
      (outcome.verdict == Verdict::kWrong && report_.problems.size() < 2 * kMaxProblemCount)) {
    report_.problems.push_back(DescribeProblem(session, outcome));
  }
  const Query& query = *outcome.query;
  return report_.samples.emplace_back(
      Sample{.series = series,
             .template_name = query.template_name,
             .template_bytes = workload_.templates.at(query.template_name).size,
             .query_class = query.request->query_class,
             .label = query.request->label,
             .verdict = outcome.verdict,
             .start_ms = outcome.start_ms,
             .latency_ms = outcome.latency_ms,
             .server_cpu_ms = GetServerTiming(outcome.server_timing, "cpu"),
             .round_count = GetServerTiming(outcome.server_timing, "rounds"),
             .store_request_count = GetServerTiming(outcome.server_timing, "requests"),
             .store_bytes = GetServerTiming(outcome.server_timing, "bytes"),
             .database_name = session.database_name,
             .entry_node = outcome.entry_node,
             .send_lag_ms = outcome.send_lag_ms,
             .server_total_ms = GetServerTiming(outcome.server_timing, "total"),
             .problem = outcome.problem});
}

void Benchmark::AddUsageFigures(std::string_view unit, double unit_count, const Usage& usage) {
  const auto add_share = [&](std::string_view name, double total) {
    AddFigure(fmt::format("{} per {}", name, unit), total / unit_count);
  };
  if (!testbed_->GetOptions().rig_url.empty()) {
    double database_request_count = 0;
    for (const auto& [name, traffic] : usage.by_database) {
      database_request_count += traffic.request_count;
    }
    add_share("store requests", usage.total.request_count);
    add_share("store requests for leases, membership and fleet-wide state",
              usage.total.request_count - database_request_count);
    add_share("PUTs", usage.total.put_count);
    add_share("kB downloaded", usage.total.sent_bytes / 1000);
    add_share("kB uploaded", usage.total.received_bytes / 1000);
    add_share("new store connections", usage.connection_count);
  }
  if (testbed_->OwnsNodes()) {
    add_share("ms of node CPU", usage.node_cpu_ms);
    AddFigure("MB of peak memory on a node", usage.peak_node_memory_bytes / 1e6);
  }
}

std::map<std::string, QueryList> GroupByTemplate(const QueryList& queries, bool selects_writes) {
  std::map<std::string, QueryList> groups;
  for (const Query* query : queries) {
    if (query->is_write == selects_writes) groups[query->template_name].push_back(query);
  }
  return groups;
}

QueryList SampleEvenly(const QueryList& queries, size_t count) {
  QueryList sample(std::min(count, queries.size()));
  for (size_t index = 0; index < sample.size(); ++index) {
    sample[index] = queries[(2 * index + 1) * queries.size() / (2 * sample.size())];
  }
  return sample;
}

}  // namespace coldpage::bench
