#include "cli/command_engine.h"
#include "cli/commands.h"
#include "cli/job_execution.h"
#include "cli/retention_options.h"
#include "cli/terminal.h"
#include "cli/transfer_meter.h"

namespace coldpage {
namespace {

struct MaintenanceArguments {
  std::string database_name;
  bool selects_all = false;
  BulkCleanupOptions cleanup;
  EngineOptions engine;
  JobArguments job{.spec = {.kind = JobKind::kCleanup}};
};

void PrintCleanupReport(std::string_view name, const CleanupReport& report, bool is_dry_run) {
  PrintLine("{}: {} {} objects ({}) and {} versions", name, is_dry_run ? "would delete" : "deleted",
            report.deleted_object_count, FormatByteCount(report.deleted_bytes),
            report.expired_version_count);
}

Status CleanUpAllDatabases(Engine& engine, BulkCleanupOptions options) {
  ASSIGN_OR_RETURN(options.shard, ResolveShard(engine, options.shard));
  const bool is_dry_run = options.is_dry_run;
  CleanupReport total;
  uint64_t database_count = 0;
  uint64_t failed_count = 0;
  StatusCode error_code = StatusCode::kOk;
  const auto add_report = [&](const std::string& name, const Result<CleanupReport>& report) {
    ++database_count;
    if (!report.ok()) {
      ++failed_count;
      const StatusCode code = report.status().code();
      if (GetFailureSeverity(code) >= GetFailureSeverity(error_code)) error_code = code;
      PrintDiagnostic("coldpage: {}: {}\n", name, report.status().ToString());
    } else if (report->deleted_object_count + report->expired_version_count > 0) {
      PrintCleanupReport(name, *report, is_dry_run);
      total.deleted_object_count += report->deleted_object_count;
      total.deleted_bytes += report->deleted_bytes;
      total.expired_version_count += report->expired_version_count;
    }
    return Status();
  };
  RETURN_IF_ERROR(CollectAllGarbage(engine, options, add_report));
  PrintCleanupReport(fmt::format("{} databases", database_count), total, is_dry_run);
  if (failed_count == 0) return {};
  return MakeError(error_code, "the cleanup of {} databases failed", failed_count);
}

Status RunCleanup(Engine& engine, MaintenanceArguments& arguments) {
  arguments.job.spec.shard = arguments.cleanup.shard;
  if (arguments.job.runs_on_nodes) return RunJobOnNodes(engine, arguments.job);
  if (arguments.selects_all) return CleanUpAllDatabases(engine, arguments.cleanup);
  ASSIGN_OR_RETURN(const CleanupReport report,
                   CollectGarbage(engine, arguments.database_name, arguments.cleanup.is_dry_run));
  PrintCleanupReport(arguments.database_name, report, arguments.cleanup.is_dry_run);
  return {};
}

}  // namespace

void AddMaintenanceCommands(CommandLine& command_line) {
  const auto arguments = std::make_shared<MaintenanceArguments>();
  arguments->engine.retention.applies_to_all_databases = false;
  CLI::App& compact = command_line.AddCommand(
      "compact", "Fold recent commits into groups by role", [&command_line, arguments] {
        return RunWithEngine(command_line, arguments->engine, [&](Engine& engine) {
          LoadObservedColumns(engine);
          const TransferMeter meter("compact", engine.GetScheduler());
          return CompactDatabase(engine, arguments->database_name, /*erases_garbage=*/true);
        });
      });
  AddDatabaseArgument(compact, arguments->database_name);
  AddRetentionOptions(compact, arguments->engine.retention);
  command_line.LogAsAdminAction(compact);

  CLI::App& cleanup = command_line.AddCommand(
      "gc", "Expire old versions and delete unreferenced objects", [&command_line, arguments] {
        if (arguments->selects_all != arguments->database_name.empty()) {
          return Status(StatusCode::kInvalidArgument, "expected either NAME or --all");
        }
        return RunWithEngine(command_line, arguments->engine,
                             [&](Engine& engine) { return RunCleanup(engine, *arguments); });
      });
  cleanup.add_option("NAME", arguments->database_name, "The database");
  CLI::Option* all =
      cleanup.add_flag("--all", arguments->selects_all, "Every database, deleted ones included");
  AddJobsOption(cleanup, arguments->cleanup.job_count)->needs(all);
  AddShardOption(cleanup, arguments->cleanup.shard)->needs(all);
  cleanup.add_flag("--dry-run", arguments->cleanup.is_dry_run, "Report, and change nothing");
  AddRetentionOptions(cleanup, arguments->engine.retention);
  CLI::Option* const rate = cleanup.add_option("--rate", arguments->job.spec.max_items_per_second,
                                               "Databases that each node starts a second, at most");
  // Nodes apply their own retention.
  rate->needs(AddNodeJobOptions(cleanup, all, arguments->job)
                  ->excludes("--dry-run", "--restore-window", "--reader-grace-period"));
  command_line.LogAsAdminAction(cleanup, [arguments] { return !arguments->cleanup.is_dry_run; });
}

}  // namespace coldpage
