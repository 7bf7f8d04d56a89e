#include "cli/jobs_command.h"

#include <nlohmann/json.hpp>

#include "cli/command_engine.h"
#include "cli/job_execution.h"
#include "cli/terminal.h"
#include "db/manifest/version_selector.h"
#include "server/api/json_writer.h"

namespace coldpage {
namespace {

// A pause waits for the databases that are in progress.
constexpr Duration kJobStopTimeout = std::chrono::seconds(30);

struct JobsArguments {
  std::string action;  // The subcommand, or empty.
  std::string id;
  std::optional<uint64_t> max_failure_count;
  bool prints_json = false;
};

void PrintJobLine(const JobRecord& record) {
  PrintLine("{}  {}  {:<7}  {:<10}  {}", FormatRunId(record.id),
            FormatWallTime(GetRunStartTime(record.id)), record.kind_name, DescribeJobState(record),
            FormatJobCounts(record.progress));
}

Status PrintJobList(JobStore& store, bool prints_json) {
  ASSIGN_OR_RETURN(const std::vector<JobRecord> records, store.ListJobs());
  if (!prints_json) {
    std::ranges::for_each(records, PrintJobLine);
    return {};
  }
  auto jobs = nlohmann::ordered_json::array();
  for (const JobRecord& record : records) jobs.push_back(DescribeJob(record, false));
  PrintLine("{}", FormatJson(jobs));
  return {};
}

void PrintJob(const JobRecord& record, bool prints_json) {
  if (prints_json) return PrintLine("{}", FormatJson(DescribeJob(record, true)));
  PrintJobLine(record);
  if (!record.error.empty()) PrintLine("{}", record.error);
  for (const JobFailure& failure : record.progress.failures) {
    // A tenant's identifiers can hold control characters.
    PrintLine("{}: {:?}", failure.database_name, failure.error);
  }
}

Status RunJobsCommand(Engine& engine, const JobsArguments& arguments) {
  JobStore store(engine);
  if (arguments.action.empty()) return PrintJobList(store, arguments.prints_json);
  ASSIGN_OR_RETURN(const uint64_t id, ParseRunId(arguments.id));
  if (arguments.action == "wait") return FollowJob(engine, id);
  const std::optional<JobCommand> command = ParseJobCommand(arguments.action);
  if (command) RETURN_IF_ERROR(store.ControlJob(id, *command, arguments.max_failure_count));
  const TimePoint deadline = engine.GetRuntime().GetTime() + kJobStopTimeout;
  ASSIGN_OR_RETURN(const JobRecord record, command&& command != JobCommand::kResume
                                               ? WaitForJobToStop(engine, id, deadline)
                                               : store.ReadJob(id));
  PrintJob(record, arguments.prints_json);
  return {};
}

}  // namespace

void AddJobsCommand(CommandLine& command_line) {
  const auto arguments = std::make_shared<JobsArguments>();
  CLI::App& command =
      AddEngineCommand(command_line, "jobs", "List and control the jobs that nodes execute",
                       [arguments](Engine& engine) { return RunJobsCommand(engine, *arguments); });
  command.add_flag("--json", arguments->prints_json, "Print JSON");
  command.require_subcommand(0, 1);
  const auto add_action = [&](const char* name, const char* description) -> CLI::App& {
    CLI::App& action = *command.add_subcommand(name, description);
    action.fallthrough();
    action.add_option("ID", arguments->id, "The job")->required();
    action.callback([arguments, name] { arguments->action = name; });
    if (ParseJobCommand(name)) command_line.LogAsAdminAction(action);
    return action;
  };
  add_action("show", "Print a job and its failed databases");
  add_action("wait", "Print a job's progress until it stops");
  add_action("pause", "Start no further database of a job");
  add_action("resume", "Continue a paused or failed job, and retry its failed databases")
      .add_option("--max-failures", arguments->max_failure_count, "Replace the job's threshold");
  add_action("cancel", "End a job. Its finished databases keep their changes");
}

}  // namespace coldpage
