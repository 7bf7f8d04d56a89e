#include "cli/restore_command.h"

#include "cli/command_engine.h"
#include "cli/job_execution.h"
#include "cli/terminal.h"
#include "db/manifest/version_selector.h"

namespace coldpage {
namespace {

constexpr std::string_view kSkippedRestoreReason = "deleted, or restored since the selection";

struct RestoreArguments {
  std::string database_name;
  std::string selector;
  bool selects_all = false;
  bool is_dry_run = false;
  std::string resumed_run_id;
  JobArguments job{.spec = {.kind = JobKind::kRestore}};
};

Status RestoreOneDatabase(Engine& engine, const RestoreArguments& arguments) {
  ASSIGN_OR_RETURN(const RestoreReport report,
                   RestoreDatabase(engine, arguments.database_name, arguments.selector));
  PrintLine("selected {}", FormatVersion(report.source.version, report.source.time));
  PrintLine("restored {} as version {}", arguments.selector, report.published.version);
  return {};
}

// Returns an error if an option of `spec` differs from that of the resumed run.
Status CheckResumedOptions(const JobSpec& spec, const JobSpec& stored) {
  const RestoreTarget& target = spec.restore;
  const NameShard& shard = spec.shard;
  if (ParseTime(target.time) == ParseTime(stored.restore.time) &&
      target.undone_run_id == stored.restore.undone_run_id &&
      (spec.name_patterns.empty() ||
       std::ranges::is_permutation(spec.name_patterns, stored.name_patterns)) &&
      (shard.count == 1 ||
       (shard.index == stored.shard.index && shard.count == stored.shard.count))) {
    return {};
  }
  const bool is_undo = stored.restore.time.empty();
  return MakeError(StatusCode::kInvalidArgument,
                   "--resume keeps the options of its run; pass `--{} {}` without --match and "
                   "--shard, or start a new run",
                   is_undo ? "undo" : "at",
                   is_undo ? stored.restore.undone_run_id : stored.restore.time);
}

Result<std::vector<std::string>> LoadRestoreSelection(Engine& engine, const JobSpec& spec,
                                                      uint64_t resumed_run_id,
                                                      std::atomic<size_t>& omitted_count) {
  const auto omit_database = [&](const std::string& name, const Status& error) {
    PrintDiagnostic("coldpage: {}: {}\n", name, error.ToString());
    ++omitted_count;
    return Status();
  };
  if (resumed_run_id == 0) return SelectDatabases(engine, spec, omit_database);
  ASSIGN_OR_RETURN(RestoreRun run, JobStore(engine).ReadRestoreRun(resumed_run_id));
  RETURN_IF_ERROR(CheckResumedOptions(spec, run.spec));
  return std::move(run.names);
}

Status PrintPlannedRestores(Engine& engine, const JobArguments& job,
                            std::span<const std::string> names, uint64_t run_id) {
  const auto print_plan = [&](const std::string& name) -> Result<ItemOutcome> {
    ASSIGN_OR_RETURN(const auto plan, PlanRestore(engine, name, job.spec.restore, run_id));
    if (!plan || plan->is_applied || plan->is_superseded) return ItemOutcome::kSkipped;
    ASSIGN_OR_RETURN(const uint64_t count, CountLaterCommits(engine, name, plan->source.version));
    PrintLine("{}: would undo {} commit{}, back to {}", name, count, count == 1 ? "" : "s",
              FormatVersion(plan->source.version, plan->source.time));
    return ItemOutcome::kDone;
  };
  return RunBulkJob(
      names, job.bulk, {"dry run", kSkippedRestoreReason}, [&](const std::string& name) {
        return SkipDeletedDatabase(
            engine, name, RunAndCloseDatabase(engine, name, std::bind_front(print_plan, name)));
      });
}

Status RestoreSelectedDatabases(Engine& engine, const RestoreArguments& arguments,
                                std::atomic<size_t>& omitted_count) {
  const JobArguments& job = arguments.job;
  RETURN_IF_ERROR(ResolveRestoreTarget(engine, job.spec.restore));
  if (job.runs_on_nodes && !arguments.is_dry_run) return RunJobOnNodes(engine, job);
  uint64_t run_id = 0;
  if (!arguments.resumed_run_id.empty()) {
    ASSIGN_OR_RETURN(run_id, ParseRunId(arguments.resumed_run_id));
  }
  if (FormatRunId(run_id) == job.spec.restore.undone_run_id) {
    return {StatusCode::kInvalidArgument,
            "an undo is a run with its own id; pass the id that it printed to --resume"};
  }
  ASSIGN_OR_RETURN(const StoreFormat format, engine.GetContext().store_format.ReadStoreFormat());
  const bool has_records = GetStoreFeatures(format).has_restore_records;
  if (!has_records && (run_id != 0 || !job.spec.restore.undone_run_id.empty())) {
    return {StatusCode::kUnsupported,
            "a store records no restore before `coldpage upgrade --finalize`; use only --at"};
  }
  ASSIGN_OR_RETURN(const auto names, LoadRestoreSelection(engine, job.spec, run_id, omitted_count));
  if (arguments.is_dry_run) {
    return PrintPlannedRestores(engine, job, names, run_id != 0 ? run_id : GenerateRunId(engine));
  }
  BulkLabels labels{"restore", kSkippedRestoreReason};
  if (has_records) {
    if (run_id == 0) {
      ASSIGN_OR_RETURN(run_id, JobStore(engine).CreateRestoreRun({job.spec, names}));
    }
    labels.remedy = "run the command again with --resume " + FormatRunId(run_id);
    PrintLine("{}", FormatRunId(run_id));
    PrintDiagnostic(
        "restore: `coldpage restore --all --undo {0}` undoes this run. To repeat it without "
        "restoring a database twice, add `--resume {0}`\n",
        FormatRunId(run_id));
  } else {
    run_id = GenerateRunId(engine);
    labels.remedy = "repeat the command with a --match for each of them, and for no other";
  }
  RETURN_IF_ERROR(FlushOutput());
  ASSIGN_OR_RETURN(const auto operation, JobOperation::Create(job.spec, run_id));
  DiscardingRowSink rows;
  Status status =
      RunOnDatabases({engine, nullptr, rows, PrintWarning}, *operation, names, job.bulk, labels);
  if (const Status stored = engine.StoreFleetChanges(); !stored.ok()) {
    PrintWarning("restore", "the next cold queries can be slower: " + stored.ToString());
  }
  return status;
}

Status RestoreAllDatabases(Engine& engine, const RestoreArguments& arguments) {
  std::atomic<size_t> omitted_count = 0;
  Status status = RestoreSelectedDatabases(engine, arguments, omitted_count);
  if (omitted_count == 0) return status;
  return MakeError(StatusCode::kCorrupt,
                   "{}{} databases are lost or damaged, and not part of this run; repair them, and "
                   "restore those that need it in a new run with --match",
                   status.ok() ? "" : status.message() + ". Another ", omitted_count.load());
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
             "Restore only the databases that this run selected and has not restored")
      ->excludes(on_nodes);
  command_line.LogAsAdminAction(command, [arguments] { return !arguments->is_dry_run; });
}

}  // namespace coldpage
