#include <sqlite3.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "tools/bench/experiments.h"
#include "tools/bench/fleet_jobs.h"
#include "tools/bench/herd.h"
#include "tools/bench/node_loss.h"
#include "tools/bench/replay.h"
#include "util/linked_sqlite.h"
#include "util/process_limits.h"

namespace coldpage::bench {
namespace {

constexpr size_t kMaxWarmUpCount = 200;

using Experiment = std::function<Status(Benchmark&)>;

void AddTestbedOptions(CLI::App& command, TestbedOptions& options) {
  CLI::App& local = *command.add_option_group("Processes that the benchmark starts");
  local.add_option("--nodes", options.node_count, "Node processes")->check(CLI::PositiveNumber);
  local.add_option("--node-cpus", options.cpus_per_node, "Pin each node to this many CPUs");
  local
      .add_option("--node-arg", options.node_arguments,
                  "For `coldpage serve`: --node-arg=--threads=2")
      ->allow_extra_args(false);
  local.add_flag_callback(
      "--no-fleet-state", [&options] { options.node_arguments.emplace_back("--no-fleet-state"); },
      "Start the nodes without fleet-wide state");
  local.add_option("--bin-dir", options.bin_directory, "Measure the `coldpage` of another build")
      ->check(CLI::ExistingDirectory);
  const std::vector<CLI::Option*> rig_options = {
      local.add_option("--data", options.data_directory, "Keep the imported templates here"),
      local.add_option("--profile", options.profile,
                       "reference, realistic, correlated, heavy-tail or instant"),
      local.add_option("--shared-mb-per-s", options.shared_mb_per_s, "Bandwidth of the store"),
      local.add_option("--connection-mb-per-s", options.connection_mb_per_s,
                       "Bandwidth of one connection"),
      local.add_option("--delay-ms", options.delay_range_ms, "MIN MAX delay")->expected(2),
      local.add_flag("--tls", options.uses_tls, "Use TLS between the nodes and the store")};

  CLI::App& remote = *command.add_option_group("Processes that are already running");
  CLI::Option* store = remote.add_option("--store", options.store_url, "s3://BUCKET/PREFIX");
  for (CLI::Option* option : rig_options) store->excludes(option);
  remote.add_option("--rig", options.rig_url, "URL of the coldpage-store behind --store")
      ->needs(store);
  remote.add_option("--node", options.node_urls, "URLs of the nodes")->delimiter(',')->needs(store);
}

void AddBenchmarkOptions(CLI::App& command, BenchmarkOptions& options) {
  command.add_option("workload", options.workload_directory, "Workload directory")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_option("--class", options.included_classes, "Only these query classes")
      ->delimiter(',');
  command.add_option("--exclude-class", options.excluded_classes, "Omit these")->delimiter(',');
  command.add_option("--template", options.included_templates, "Only these templates")
      ->delimiter(',');
  command.add_flag("--floats", options.binds_floats, "Bind integers as floats, as JavaScript does");
  command.add_option("--fault", options.fault_rules,
                     "JSON fault rule for the rig, while measuring");
  command.add_option("--client-threads", options.client_thread_count, "Load generator threads")
      ->check(CLI::Range(1, 256));
  command.add_option("--timeout-s", options.timeout_s, "Of one request")
      ->check(CLI::PositiveNumber);
  command.add_flag("--check-health", options.checks_health,
                   "Avoid the nodes whose /health fails, as a load balancer does");
  AddTestbedOptions(command, options.testbed);
}

void AddReplayOptions(CLI::App& command, ReplayOptions& options) {
  command.add_option("--wakes", options.max_wake_count, "Only the first N tenants of the trace")
      ->default_str("all");
  command.add_option("--speed", options.speed, "Divides the trace times")
      ->check(CLI::PositiveNumber);
  command.add_option("--warm-up", options.warm_up_count, "Earlier wakes of other tenants")
      ->check(CLI::Range(size_t{0}, kMaxWarmUpCount));
  command.add_option("--settle-s", options.settle_s, "Idle time before the caches are dropped");
  command.add_option("--history-speed", options.history_speed, "Divides the history times")
      ->check(CLI::PositiveNumber);
  command.add_flag("--repeat", options.repeats_first_requests,
                   "Also run each first request as history");
  command.add_flag("--keep-disk-cache", options.keeps_disk_cache, "Drop only the memory caches");
  command.add_flag("--preloaded", options.is_preloaded,
                   "Let the index preload finish first. Without it, the nodes are cold");
}

class CommandLine {
 public:
  CommandLine() {
    app_.require_subcommand(1);
    app_.option_defaults()->always_capture_default();
    AddReplayCommands();
    AddHerdCommand();
    AddNodeLossCommand();
    AddFleetJobsCommand();
    AddClosedLoopCommands();
    AddColdCommands();
    AddPopulateCommand();
    CLI::App& merge = *app_.add_subcommand("merge", "Combine the JSON reports of shards");
    merge.add_option("reports", report_paths_, "JSON reports")->required();
    AddOutputOptions(merge);
    merge.callback([this] { status_ = MergeReports(); });
  }

  int Run(int argc, char** argv) {
    command_text_ = fmt::format("{}", fmt::join(argv + 1, argv + argc, " "));
    CLI11_PARSE(app_, argc, argv);
    if (!status_.ok()) fmt::print(stderr, "coldpage-bench: {}\n", status_.message());
    return status_.ok() ? 0 : 1;
  }

 private:
  void AddOutputOptions(CLI::App& command) {
    command.add_flag("--brief", is_brief_, "Print only the totals and the slowest groups");
    command.add_option("--json", json_path_, "Write the report and every sample as JSON");
    command.add_option("--html", html_path_, "Write the report as one HTML page with plots");
  }

  CLI::App& AddCommand(const std::string& name, const std::string& description, size_t node_count,
                       Experiment experiment) {
    CLI::App& command = *app_.add_subcommand(name, description);
    BenchmarkOptions& options = options_[name];
    options.testbed.node_count = node_count;
    AddBenchmarkOptions(command, options);
    AddOutputOptions(command);
    command.callback([this, name, experiment = std::move(experiment)] {
      status_ = RunExperiment(name, experiment);
    });
    return command;
  }

  void AddReplayCommands() {
    CLI::App& replay = AddCommand(
        "replay", "Replay a trace, open loop", 8, [this](Benchmark& benchmark) -> Status {
          if (replay_.shard_index >= replay_.shard_count) {
            return {StatusCode::kInvalidArgument, "--shard must be less than --shards"};
          }
          Replay run(benchmark, replay_);
          const bool is_prepared = !options_["replay"].run_name.empty();
          if (!is_prepared) RETURN_IF_ERROR(run.CreateTenants());
          RETURN_IF_ERROR(benchmark.StartNodes());
          RETURN_IF_ERROR(is_prepared ? run.AdoptPreparedTenants() : run.PrepareNodes());
          return run.MeasureTrace();
        });
    CLI::App& setup = AddCommand(
        "setup", "Only import the templates and fork the tenants", 0,
        [this](Benchmark& benchmark) { return Replay(benchmark, replay_).CreateTenants(); });
    CLI::App& prepare = AddCommand(
        "prepare", "Only replay history and warm-up, and drop the caches", 0,
        [this](Benchmark& benchmark) { return Replay(benchmark, replay_).PrepareNodes(); });
    for (CLI::App* command : {&replay, &setup, &prepare}) {
      AddReplayOptions(*command, replay_);
      command
          ->add_option("--run-name", options_[command->get_name()].run_name,
                       "Prefix of the tenants that `setup` creates and the other steps use")
          ->required(command != &replay)
          ->needs("--store");
    }
    prepare.get_option("--node")->required();

    replay
        .add_flag("--preloading", replay_.is_preloading, "Start the index preload with the trace")
        ->excludes("--preloaded");
    replay.add_option("--baselines", replay_.baseline_query_count,
                      "Run both baselines on N queries");
    replay.add_option("--age-commits", replay_.aging_commit_count, "Commits before the first wake")
        ->excludes("--run-name");
    replay.add_option("--age-workload", replay_.aging_workload_directory,
                      "Take those commits from here");
    replay.add_flag("--crash-after-aging", replay_.crashes_after_aging, "Kill the node after them")
        ->excludes("--node");
    replay.add_flag("--no-reference-costs", replay_.omits_reference_costs,
                    "Omit the pages and warm time of stock SQLite, which is slow for a long trace");
    replay.add_option("--shards", replay_.shard_count, "Load machines")->needs("--run-name");
    replay.add_option("--shard", replay_.shard_index, "Index of this load machine");
    replay.add_option("--start-at", replay_.start_unix_time, "Unix time of the trace's time zero");
  }

  void AddHerdCommand() {
    CLI::App& command =
        AddCommand("herd", "Repeated herds, with each node's share of a large fleet", 4,
                   [this](Benchmark& benchmark) { return RunHerds(benchmark, replay_, herd_); });
    AddReplayOptions(command, replay_);
    for (const char* name : {"--speed", "--keep-disk-cache"}) {
      command.remove_option(command.get_option(name));
    }
    command.add_option("--wakes-per-node", herd_.wakes_per_node, "In each herd")
        ->check(CLI::PositiveNumber);
    command.add_option("--mb-per-s-per-node", herd_.mb_per_s_per_node, "During a herd")
        ->check(CLI::PositiveNumber);
    command.add_option("--spread-s", herd_.spread_s, "Duration of a herd's arrivals")
        ->check(CLI::NonNegativeNumber);
    command.add_option("--idle-s", herd_.idle_s, "Time without a request before each herd")
        ->check(CLI::NonNegativeNumber);
  }

  void AddNodeLossCommand() {
    CLI::App& command = AddCommand(
        "node-loss", "Replay a trace during which some nodes fail", 9,
        [this](Benchmark& benchmark) { return RunNodeLoss(benchmark, replay_, node_loss_); });
    AddReplayOptions(command, replay_);
    const std::map<std::string, NodeFailure> failures = {
        {"kill", NodeFailure::kKill},
        {"pause", NodeFailure::kPause},
        {"store-partition", NodeFailure::kStorePartition}};
    command.add_option("--failure", node_loss_.failure, "kill, pause or store-partition")
        ->transform(CLI::CheckedTransformer(failures).description(""))
        ->type_name("TEXT")
        ->default_str("pause");
    command.add_option("--window-fault", node_loss_.window_fault_rule,
                       "JSON fault rule for the rig, during the window after the failure");
    command.add_option("--failed-nodes", node_loss_.failed_node_count, "Of --nodes");
    command
        .add_option("--fail-at-s", node_loss_.failure_time_s, "Time of the failure in the trace")
        ->check(CLI::NonNegativeNumber);
    command
        .add_option("--window-s", node_loss_.window_s, "Reported separately, before and after it")
        ->check(CLI::PositiveNumber);
  }

  void AddFleetJobsCommand() {
    CLI::App& command = AddCommand(
        "jobs", "Migrate and restore every tenant on the nodes, while a trace wakes tenants", 8,
        [this](Benchmark& benchmark) { return RunFleetJobs(benchmark, replay_, fleet_jobs_); });
    AddReplayOptions(command, replay_);
    command.add_option("--extra-sql", fleet_jobs_.extra_sql,
                       "Of the migration, beside a new table");
    command.add_option("--rate", fleet_jobs_.max_items_per_second, "Of each node")
        ->check(CLI::PositiveNumber);
    command.add_option("--wake-duration-s", fleet_jobs_.wake_duration_s, "For each job")
        ->check(CLI::PositiveNumber);
    command.add_option("--kill-at-s", fleet_jobs_.kill_time_s, "In each job. Zero for no kill")
        ->check(CLI::NonNegativeNumber);
  }

  void AddClosedLoopCommands() {
    CLI::App& reads =
        AddCommand("warm-reads", "Throughput of cached reads", 1,
                   [this](Benchmark& benchmark) { return RunWarmReads(benchmark, warm_reads_); });
    reads.add_option("--tenants", warm_reads_.tenant_count)->check(CLI::PositiveNumber);
    reads.add_option("--clients", warm_reads_.client_count)->check(CLI::PositiveNumber);
    reads.add_option("--duration-s", warm_reads_.duration_s)->check(CLI::PositiveNumber);
    reads.add_option("--queries", warm_reads_.query_count, "Different reads of each tenant")
        ->check(CLI::PositiveNumber);
    reads.add_flag("--forwarded", warm_reads_.is_forwarded,
                   "Send each read to a node that does not own its tenant");
    reads.add_flag("--zipf", warm_reads_.is_zipf, "Draw each read's tenant with weight 1 / rank");
    reads.add_option("--read-rate", warm_reads_.read_rate, "Reads a second. Default: closed loop")
        ->check(CLI::PositiveNumber);

    for (const auto& [name, description, options] :
         {std::tuple("commits", "Latency and cost of commits from one writer", &commits_),
          std::tuple("hot-tenant", "Commit throughput with many writers", &hot_tenant_)}) {
      CLI::App& command = AddCommand(
          name, description, 1,
          [options = options](Benchmark& benchmark) { return RunCommits(benchmark, *options); });
      command.add_option("--commits", options->commit_count, "For each template")
          ->check(CLI::PositiveNumber);
      command.add_flag("--warm", options->warms_pages, "Run each write once beforehand");
      command.add_option("--clients", options->client_count, "For each template")
          ->check(CLI::PositiveNumber);
    }
  }

  void AddColdCommands() {
    AddCommand("scan", "Throughput of cold scans, one at a time", 1, [this](Benchmark& benchmark) {
      return RunColdScans(benchmark, scan_sql_);
    }).add_option("--sql", scan_sql_, "Run this in place of the queries of the trace");

    CLI::App& overload =
        AddCommand("overload", "Cold wakes at multiples of the capacity", 1,
                   [this](Benchmark& benchmark) { return RunOverload(benchmark, overload_); });
    overload.add_option("--capacity", overload_.capacity, "Wakes a second; 0 measures it")
        ->check(CLI::NonNegativeNumber);
    overload.add_option("--initial-rate", overload_.initial_wake_rate, "Of that measurement")
        ->check(CLI::PositiveNumber);
    overload.add_option("--multiples", overload_.multiples)
        ->delimiter(',')
        ->check(CLI::PositiveNumber);
    overload.add_option("--duration-s", overload_.duration_s, "Of each burst")
        ->check(CLI::PositiveNumber);
    overload.add_option("--recovery-s", overload_.recovery_s, "Of light load after each burst");

    CLI::App& isolation =
        AddCommand("isolation", "Reads and wakes beside the heavy queries of one tenant", 1,
                   [this](Benchmark& benchmark) { return RunIsolation(benchmark, isolation_); });
    isolation.add_option("--scan-sql", isolation_.scan_sql, "The heavy tenant's scan")->required();
    isolation.add_option("--clients", isolation_.client_count, "Of the heavy tenant")
        ->check(CLI::PositiveNumber);
    isolation.add_option("--tenants", isolation_.tenant_count, "Warm tenants that read")
        ->check(CLI::PositiveNumber);
    isolation.add_option("--read-rate", isolation_.read_rate, "Warm reads a second")
        ->check(CLI::PositiveNumber);
    isolation.add_option("--wake-rate", isolation_.wake_rate, "Wakes a second")
        ->check(CLI::PositiveNumber);
    isolation.add_option("--duration-s", isolation_.duration_s, "Of each heavy query")
        ->check(CLI::PositiveNumber);
  }

  void AddPopulateCommand() {
    CLI::App& command = *app_.add_subcommand("populate", "Fork idle tenants, with no workload");
    command.add_option("--store", population_.testbed.store_url, "s3://BUCKET/PREFIX")->required();
    command.add_option("--rig", population_.testbed.rig_url, "URL of its coldpage-store");
    command.add_option("--run-name", population_.name_prefix, "Prefix of the tenants")->required();
    command.add_option("--sources", population_.source_names, "Databases to fork")->required();
    command.add_option("--counts", population_.fork_counts, "Forks of each source")->required();
    command.callback([this] { status_ = PopulateStore(population_); });
  }

  Status RunExperiment(const std::string& name, const Experiment& experiment) {
    ASSIGN_OR_RETURN(const auto benchmark, Benchmark::Start(options_[name]));
    // The steps of a named run leave the preload of running nodes as the next step needs it.
    const Testbed& testbed = benchmark->GetTestbed();
    const bool is_step = !options_[name].run_name.empty();
    const bool keeps_preload_state = replay_.is_preloaded || replay_.start_unix_time != 0;
    if (!is_step || !keeps_preload_state) RETURN_IF_ERROR(testbed.StopPreload());
    const Status status = experiment(*benchmark);
    const Status restart_status =
        is_step || testbed.OwnsNodes() ? Status() : testbed.StartPreload();
    RETURN_IF_ERROR(status);
    RETURN_IF_ERROR(restart_status);
    Report& report = benchmark->GetReport();
    report.title = "coldpage-bench " + name;
    report.settings.emplace(report.settings.begin(), "arguments", command_text_);
    return report.samples.empty() ? Status() : WriteReport(report);
  }

  Status MergeReports() const {
    Report merged;
    for (const std::string& path : report_paths_) {
      ASSIGN_OR_RETURN(Report report, ReadJsonReport(path));
      merged.title = report.title;
      merged.settings = report.settings;
      std::ranges::move(report.problems, std::back_inserter(merged.problems));
      std::ranges::move(report.samples, std::back_inserter(merged.samples));
    }
    return WriteReport(merged);
  }

  Status WriteReport(const Report& report) const {
    std::cout << (is_brief_ ? FormatBriefText(report) : FormatText(report)) << std::flush;
    for (const auto& [path, format] :
         {std::pair(json_path_, &FormatJson), std::pair(html_path_, &FormatHtml)}) {
      if (!path.empty() && !(std::ofstream(path) << format(report) << std::flush)) {
        return MakeErrnoError("write " + path);
      }
    }
    if (report.IsClean()) return {};
    return {StatusCode::kInternal, "some requests got a wrong answer or an error"};
  }

  CLI::App app_{"Measures Coldpage on a workload, and checks every answer against stock SQLite"};
  std::map<std::string, BenchmarkOptions> options_;  // By subcommand.
  ReplayOptions replay_;
  HerdOptions herd_;
  NodeLossOptions node_loss_;
  FleetJobOptions fleet_jobs_;
  WarmReadOptions warm_reads_;
  CommitOptions commits_;
  CommitOptions hot_tenant_{.commit_count = 10'000, .client_count = 256};
  OverloadOptions overload_;
  IsolationOptions isolation_;
  Population population_;
  std::string scan_sql_;
  std::vector<std::string> report_paths_;
  bool is_brief_ = false;
  std::string json_path_;
  std::string html_path_;
  std::string command_text_;
  Status status_;
};

}  // namespace
}  // namespace coldpage::bench

// NOLINTNEXTLINE(bugprone-exception-escape): an exception is a programmer error.
int main(int argc, char** argv) {
  coldpage::RequireBundledSqliteVersion();
  coldpage::ReserveDescriptors();
  // Memory statistics would make the threads of the answer checker share one lock.
  sqlite3_config(SQLITE_CONFIG_MEMSTATUS, 0);
  coldpage::InitializeLinkedSqlite();
  return coldpage::bench::CommandLine().Run(argc, argv);
}
