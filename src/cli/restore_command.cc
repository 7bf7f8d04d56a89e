#include "cli/restore_command.h"

#include "cli/command_engine.h"
#include "cli/job_execution.h"
#include "cli/terminal.h"
#include "db/manifest/version_selector.h"
#include "server/jobs/job_operation.h"

namespace coldpage {
namespace {

struct RestoreArguments {
  std::string database_name;
  std::string selector;
  bool selects_all = false;
  bool is_dry_run = false;
  std::string resumed_run_id;
  JobArguments job{.spec = {.kind = JobKind::kRestore}};
};

std::string_view DescribeSkippedRestores(const RestoreTarget& target) {
  return target.undone_run_id.empty() ? "unchanged, or created later"
                                      : "not restored by that run, or already undone";
}

Status RestoreOneDatabase(Engine& engine, const RestoreArguments& arguments) {
  ASSIGN_OR_RETURN(const RestoreReport report,
                   RestoreDatabase(engine, arguments.database_name, arguments.selector));
  PrintLine("selected {}", FormatVersion(report.source.version, report.source.time));
  PrintLine("restored {} as version {}", arguments.selector, report.published.version);
  return {};
}

Status PrintPlannedRestores(Engine& engine, const JobArguments& job, uint64_t run_id) {
  const auto print_plan = [&](const std::string& name) -> Result<ItemOutcome> {
    ASSIGN_OR_RETURN(const auto plan, PlanRestore(engine, name, job.spec.restore, run_id));
    if (!plan || plan->is_applied) return ItemOutcome::kSkipped;
    ASSIGN_OR_RETURN(const uint64_t count, CountLaterCommits(engine, name, plan->source.version));
    PrintLine("{}: would undo {} commit{}, back to {}", name, count, count == 1 ? "" : "s",
              FormatVersion(plan->source.version, plan->source.time));
    return ItemOutcome::kDone;
  };
  ASSIGN_OR_RETURN(const auto names, SelectDatabases(engine, job.spec));
  return RunBulkJob(names, job.bulk, {"dry run", DescribeSkippedRestores(job.spec.restore)},
                    [&](const std::string& name) {
                      return RunAndCloseDatabase(engine, name, std::bind_front(print_plan, name));
                    });
}

Status RestoreAllDatabases(Engine& engine, const RestoreArguments& arguments) {
  const JobArguments& job = arguments.job;
  RETURN_IF_ERROR(ResolveRestoreTarget(engine, job.spec.restore));
  ASSIGN_OR_RETURN(const uint64_t run_id, arguments.resumed_run_id.empty()
                                              ? GenerateRunId(engine)
                                              : ParseRunId(arguments.resumed_run_id));
  if (FormatRunId(run_id) == job.spec.restore.undone_run_id) {
    return {StatusCode::kInvalidArgument,
            "an undo is a run with its own id; pass the id that it printed to --resume"};
  }
  if (arguments.is_dry_run) return PrintPlannedRestores(engine, job, run_id);
  if (job.runs_on_nodes) return RunJobOnNodes(engine, job);
  ASSIGN_OR_RETURN(const StoreFormat format, engine.GetContext().store_format.ReadStoreFormat());
  BulkLabels labels{"restore", DescribeSkippedRestores(job.spec.restore)};
  if (GetStoreFeatures(format).has_restore_records) {
    labels.remedy = "run the command again with --resume " + FormatRunId(run_id);
    PrintLine("{}", FormatRunId(run_id));
    PrintDiagnostic(
        "restore: `coldpage restore --all --undo {0}` undoes this run. To repeat it without "
        "restoring a database twice, add `--resume {0}`\n",
        FormatRunId(run_id));
  } else if (arguments.resumed_run_id.empty() && job.spec.restore.undone_run_id.empty()) {
    PrintDiagnostic("restore: `coldpage restore --all --at {}` undoes this run\n",
                    FormatWallTime(GetRunStartTime(run_id)));
  } else {
    return {StatusCode::kUnsupported,
            "a store records no restore before `coldpage upgrade --finalize`; use only --at"};
  }
  RETURN_IF_ERROR(FlushOutput());
  DiscardingRowSink rows;
  Status status = RunJobLocally({engine, nullptr, rows}, job, run_id, labels);
  if (const Status stored = engine.StoreFleetChanges(); !stored.ok()) {
    PrintWarning("restore", "the next cold queries can be slower: " + stored.ToString());
  }
  return status;
}

}  // namespace

void AddRestoreCommand(CommandLine& command_line) {
  const auto arguments = std::make_shared<RestoreArguments>();
  CLI::App& command = AddEngineCommand(
      command_line, "restore", "Publish a retained version as the new current version",
      [arguments](Engine& engine) {
        return (arguments->selects_all ? RestoreAllDatabases : RestoreOneDatabase)(engine,
                                                                                   *arguments);
      });
  command.add_option("NAME", arguments->database_name, "The database");
  command.add_option("VERSION", arguments->selector,
                     "A label, a version number or an RFC 3339 time");
  CLI::Option* const all = AddAllFlag(command, arguments->selects_all, {"NAME", "VERSION"},
                                      "Every database that has changed since --at");
  const auto add_option = [&](const char* name, const char* type_name, std::string& value,
                              const char* description) {
    return command.add_option(name, value, description)
        ->type_name(type_name)
        ->check(RefuseEmptyValue)
        ->needs(all);
  };
  RestoreTarget& target = arguments->job.spec.restore;
  add_option("--at", "TIME", target.time, "The RFC 3339 time to return to");
  add_option("--undo", "ID", target.undone_run_id,
             "Instead of --at, return to the versions that this run replaced")
      ->excludes("--at");
  command
      .add_flag("--dry-run", arguments->is_dry_run,
                "List each database with the commits that it would lose, and change nothing")
      ->needs(all);
  CLI::Option* const on_nodes = AddJobOptions(command, all, arguments->job);
  add_option("--resume", "ID", arguments->resumed_run_id,
             "Omit the databases that this run has restored")
      ->excludes(on_nodes);
  command_line.LogAsAdminAction(command, [arguments] { return !arguments->is_dry_run; });
}

}  // namespace coldpage
