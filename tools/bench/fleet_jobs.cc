#include "tools/bench/fleet_jobs.h"

#include <fstream>
#include <future>
#include <thread>

#include "db/manifest/version_selector.h"
#include "tools/store/profile.h"

namespace coldpage::bench {
namespace {

constexpr std::string_view kMarkSql =
    "CREATE TABLE IF NOT EXISTS job_marks(value); INSERT INTO job_marks VALUES (1);";

class FleetJobRun {
 public:
  FleetJobRun(Benchmark& benchmark, const FleetJobOptions& options, std::vector<Session> sessions)
      : benchmark_(benchmark), options_(options), sessions_(std::move(sessions)) {}

  Status Run() {
    const std::string start_time = FormatWallTime(std::chrono::system_clock::now());
    ASSIGN_OR_RETURN(const auto names, RunCheck({"sql", "--status"}));
    tenant_count_ = names.size();
    RETURN_IF_ERROR(MeasureJob("migration", {"sql", std::string(kMarkSql) + options_.extra_sql}));
    RETURN_IF_ERROR(RequireLines({"sql", "SELECT count(*) FROM job_marks"}, "|1"));
    ASSIGN_OR_RETURN(const std::string job_id,
                     MeasureJob("restore", {"restore", "--at", start_time}));
    RETURN_IF_ERROR(RequireLines({"restore", "--undo", job_id, "--dry-run"}, "undo 1 commit,"));
    return RequireLines({"sql", "SELECT count(*) FROM sqlite_schema WHERE name = 'job_marks'"},
                        "|0");
  }

 private:
  // Runs a command on all tenants, and returns its output.
  Result<std::vector<std::string>> RunOnTenants(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), testbed_.GetColdpagePath());
    arguments.insert(arguments.end(), {"--store", testbed_.GetOptions().store_url, "--all",
                                       "--match", benchmark_.GetDatabaseName("*")});
    const std::string log_path = testbed_.GetScratchPath(fmt::format("job-{}.log", ++run_count_));
    RETURN_IF_ERROR(RunCommand(arguments, log_path));
    std::vector<std::string> lines;
    std::ifstream log(log_path);
    for (std::string line; std::getline(log, line);) lines.push_back(line);
    return lines;
  }

  // Returns the lines about tenants.
  Result<std::vector<std::string>> RunCheck(std::vector<std::string> arguments) {
    arguments.insert(arguments.end(), {"--jobs", "32", "--rate", "100000"});
    std::vector<std::string> lines;
    RETURN_IF_ERROR(testbed_.RunWithoutDelay([&]() -> Status {
      ASSIGN_OR_RETURN(lines, RunOnTenants(arguments));
      return {};
    }));
    const std::string prefix = benchmark_.GetDatabaseName("");
    std::erase_if(lines, [&](const std::string& line) { return !line.starts_with(prefix); });
    return lines;
  }

  Status RequireLines(const std::vector<std::string>& arguments, std::string_view fragment) {
    ASSIGN_OR_RETURN(const auto lines, RunCheck(arguments));
    const size_t count = std::ranges::count_if(
        lines, [&](const std::string& line) { return line.find(fragment) != std::string::npos; });
    if (count == tenant_count_) return {};
    return MakeError(StatusCode::kInternal, "`{}` printed {:?} for {} of {} tenants",
                     fmt::join(arguments, " "), fragment, count, tenant_count_);
  }

  // Removes the sessions of the next `wake_duration_s`, and makes their times relative to its
  // start.
  std::vector<Session> TakeSessions() {
    const double duration_ms = 1000 * options_.wake_duration_s;
    std::vector<Session> taken;
    for (Session& session : std::exchange(sessions_, {})) {
      std::erase_if(session.calls, [](const Call& call) { return call.query->is_write; });
      if (session.calls.empty()) continue;
      const bool is_taken = session.calls.front().at_ms < duration_ms;
      for (Call& call : session.calls)
        call.at_ms = call.at_ms.value_or(0) - (is_taken ? 0 : duration_ms);
      (is_taken ? taken : sessions_).push_back(std::move(session));
    }
    return taken;
  }

  // Returns the job's id.
  Result<std::string> MeasureJob(const std::string& name, std::vector<std::string> arguments) {
    arguments.insert(arguments.end(),
                     {"--on-nodes", "--rate", std::to_string(options_.max_items_per_second)});
    std::vector<Session> sessions = TakeSessions();
    LoadOptions load_options = benchmark_.GetLoadOptions();
    const size_t node_count = load_options.node_urls.size();
    const bool kills_node = options_.kill_time_s > 0;
    if (kills_node) load_options.node_urls.erase(load_options.node_urls.begin());
    const WallTime start_time = std::chrono::system_clock::now() + std::chrono::seconds(1);
    load_options.start_time = start_time;
    double job_ms = 0;
    auto job = std::async(std::launch::async, [&] {
      std::this_thread::sleep_until(start_time);
      auto lines = RunOnTenants(arguments);
      job_ms = ToMilliseconds(std::chrono::system_clock::now() - start_time);
      return lines;
    });
    auto failure = std::async(std::launch::async, [&] {
      std::this_thread::sleep_until(start_time +
                                    rig::FromMilliseconds(1000 * options_.kill_time_s));
      return testbed_.FailNodes(kills_node ? 1 : 0, NodeFailure::kKill);
    });
    const Result<Measurement> measurement = benchmark_.Measure(sessions, load_options);
    ASSIGN_OR_RETURN(const auto lines, job.get());
    RETURN_IF_ERROR(failure.get());
    testbed_.RemoveNodes(kills_node ? 1 : 0);
    RETURN_IF_ERROR(measurement);
    for (const Session& session : sessions) {
      for (const Outcome& outcome : session.outcomes) {
        benchmark_.AddSample(
            fmt::format("{} the {}", outcome.start_ms < job_ms ? "during" : "after", name), session,
            outcome);
      }
    }
    std::ranges::stable_sort(benchmark_.GetReport().samples, {}, &Sample::series);
    benchmark_.AddFigure(name + ": databases", static_cast<double>(tenant_count_));
    benchmark_.AddFigure(name + ": seconds", job_ms / 1000);
    benchmark_.AddFigure(name + ": databases a second for each initial node",
                         1000 * static_cast<double>(tenant_count_) / job_ms / node_count);
    benchmark_.AddFigure(
        name + ": store requests a second, with the wakes",
        measurement->usage.total.request_count / ToSeconds(measurement->elapsed_time));
    return lines.front();
  }

  Benchmark& benchmark_;
  Testbed& testbed_ = benchmark_.GetTestbed();
  const FleetJobOptions& options_;
  std::vector<Session> sessions_;
  size_t tenant_count_ = 0;
  size_t run_count_ = 0;
};

}  // namespace

Status RunFleetJobs(Benchmark& benchmark, const ReplayOptions& replay_options,
                    const FleetJobOptions& options) {
  const Testbed& testbed = benchmark.GetTestbed();
  if (!testbed.OwnsNodes() || testbed.GetOptions().node_count < 3) {
    return {StatusCode::kInvalidArgument, "--nodes must be at least 3, without --node"};
  }
  Replay replay(benchmark, replay_options);
  RETURN_IF_ERROR(replay.CreateTenants());
  RETURN_IF_ERROR(benchmark.StartNodes());
  RETURN_IF_ERROR(replay.PrepareNodes());
  return FleetJobRun(benchmark, options, replay.BuildTraceSessions()).Run();
}

}  // namespace coldpage::bench
