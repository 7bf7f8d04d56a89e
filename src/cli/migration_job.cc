#include "cli/migration_job.h"

#include <nlohmann/json.hpp>

#include "cli/command_line.h"
#include "cli/result_file.h"
#include "cli/terminal.h"
#include "server/api/json_writer.h"
#include "server/jobs/job_operation.h"
#include "server/migration/migration_steps.h"

namespace coldpage {
namespace {

std::string FormatMigrationReport(const std::string& database_name, const MigrationReport& report,
                                  bool is_json) {
  const std::pair<const char*, const std::vector<std::string>&> lists[] = {
      {"applied", report.applied_ids},
      {"pending", report.pending_ids},
      {"changed", report.changed_ids},
      {"other", report.other_ids}};
  nlohmann::json object = {{"_database", database_name}};
  std::string line = database_name;
  for (const auto& [label, ids] : lists) {
    object[label] = ids;
    if (!ids.empty()) line += fmt::format("|{}: {}", label, fmt::join(ids, ", "));
  }
  return is_json ? FormatJson(object) : line + '\n';
}

std::string_view DescribeSkippedDatabases(const JobSpec& spec) {
  const MigrationPlan& plan = spec.migration;
  if (!spec.version_selector.empty()) return "created later";
  if (!plan.marked_id.empty() || !plan.baseline_id.empty()) return "already marked, or empty";
  return plan.migrations.empty() ? "this migration id is already applied"
                                 : "no migration is pending";
}

Status PrintMigrationStatus(const MigrationContext& context, const MigrationJob& job,
                            RowPrinter& printer) {
  const JobSpec& spec = job.arguments.spec;
  const std::vector<DirectoryMigration>& migrations = spec.migration.migrations;
  Mutex mutex;
  std::map<std::string, size_t> applied_counts;
  size_t database_count = 0;
  const MigrationStep print_report = [&](const MigrationTransaction& transaction) {
    const MigrationReport report = CompareMigrations(migrations, transaction.records);
    printer.PrintRow(FormatMigrationReport(transaction.connection.GetDatabase().GetName(), report,
                                           printer.PrintsJson()));
    const MutexLock lock(mutex);
    ++database_count;
    for (const std::string& id : report.applied_ids) ++applied_counts[id];
    return StepOutcome::kDone;
  };
  const auto report_database = [&](const std::string& name) {
    return RunAndCloseDatabase(context.engine, name,
                               [&] { return RunMigrationSteps(context, name, print_report); });
  };
  Status status;
  if (job.database_name) {
    status = report_database(*job.database_name).status();
  } else {
    ASSIGN_OR_RETURN(const auto names, SelectDatabases(context.engine, spec));
    status =
        RunBulkJob(names, job.arguments.bulk, {"sql", "deleted"}, [&](const std::string& name) {
          return SkipDeletedDatabase(context.engine, name, report_database(name));
        });
  }
  for (const DirectoryMigration& migration : migrations) {
    if (database_count == 0) break;
    PrintDiagnostic("{}: applied to {} of {} databases\n", migration.id,
                    applied_counts[migration.id], database_count);
  }
  return status;
}

Status ApplyMigrationJob(const MigrationContext& context, const MigrationJob& job) {
  const JobArguments& arguments = job.arguments;
  if (arguments.runs_on_nodes) {
    return job.result_path.empty() ? RunJobOnNodes(context.engine, arguments)
                                   : RunQueryOnNodes(context.engine, arguments, context.rows);
  }
  const std::string_view skip_reason = DescribeSkippedDatabases(arguments.spec);
  if (!job.database_name)
    return RunJobLocally(context, arguments, /*run_id=*/0, {"sql", skip_reason});
  ASSIGN_OR_RETURN(const auto operation, JobOperation::Create(arguments.spec, /*run_id=*/0));
  ASSIGN_OR_RETURN(const ItemOutcome outcome,
                   operation->RunOnDatabase(context, *job.database_name));
  if (outcome == ItemOutcome::kSkipped) PrintDiagnostic("sql: skipped ({})\n", skip_reason);
  return {};
}

}  // namespace

void AddMigrationOptions(CLI::App& command, CLI::Option* all_option, MigrationJob& job) {
  const auto add_option = [&](const char* name, const char* type_name, auto& value,
                              const char* description) {
    return command.add_option(name, value, description)
        ->type_name(type_name)
        ->check(RefuseEmptyValue)
        ->excludes("--at");
  };
  MigrationPlan& plan = job.arguments.spec.migration;
  CLI::Option* id_option =
      add_option("--migration-id", "ID", plan.migration_id,
                 "Writes are applied to each database once for each id. Default with --all: a hash "
                 "of SQL");
  CLI::Option* directory_option =
      add_option("--migrations", "DIRECTORY", job.directory,
                 "Instead of SQL, apply the pending migrations of this directory in order")
          ->excludes(id_option);
  command
      .add_flag("--allow-out-of-order", plan.allows_out_of_order,
                "Also apply a migration that sorts before an applied one")
      ->needs(directory_option);
  CLI::Option* status_option =
      command.add_flag("--status", job.prints_status, "Only print each database's migrations")
          ->excludes("--at", "--migration-id");
  CLI::Option* mark_option = add_option("--mark-applied", "ID", plan.marked_id,
                                        "Only record this migration as applied, without running it")
                                 ->needs(directory_option)
                                 ->excludes(status_option);
  add_option("--baseline", "ID", plan.baseline_id, "As --mark-applied, with all earlier migrations")
      ->needs(directory_option)
      ->excludes(status_option, mark_option);
  AddJobOptions(command, all_option, job.arguments)->excludes("--status", "--json");
  command
      .add_option("--into", job.result_path,
                  "Write the rows to the table `results` of this new SQLite file")
      ->type_name("FILE")
      ->check(RefuseEmptyValue)
      ->needs(all_option)
      ->excludes("--status", "--json", "--detach", "--max-failures");
}

Status RunMigrationJob(Engine& engine, LeasedEngine& leased_engine, MigrationJob job,
                       RowPrinter& printer) {
  if (!job.directory.empty()) {
    ASSIGN_OR_RETURN(job.arguments.spec.migration.migrations,
                     ReadMigrationDirectory(job.directory, PrintWarning));
  }
  const MigrationContext context{engine, &leased_engine, printer, PrintWarning};
  if (job.prints_status) return PrintMigrationStatus(context, job, printer);
  if (job.result_path.empty()) return ApplyMigrationJob(context, job);
  ResultFile file;
  RETURN_IF_ERROR(file.Create(job.result_path));
  const Status status = ApplyMigrationJob({engine, &leased_engine, file, PrintWarning}, job);
  const Status close_status = file.Close(/*keeps_empty_file=*/status.ok());
  return status.ok() ? close_status : status;
}

}  // namespace coldpage
