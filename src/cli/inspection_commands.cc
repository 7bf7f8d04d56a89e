#include "cli/command_engine.h"
#include "cli/commands.h"
#include "cli/job_execution.h"
#include "cli/terminal.h"
#include "server/admin/report_json.h"
#include "server/api/json_writer.h"

namespace coldpage {
namespace {

struct InspectArguments {
  std::string database_name;
  bool prints_json = false;
  bool selects_all = false;
  JobArguments job{.spec = {.kind = JobKind::kVerify}};
};

void PrintInfoAsText(const DatabaseInfo& info) {
  PrintLine("name               {}", info.name);
  PrintLine("version            {} (epoch {}, format {})", info.version, info.epoch,
            info.format_version);
  PrintLine("owner              {}", info.owner);
  PrintLine("size               {} ({} pages of {} bytes)",
            FormatByteCount(uint64_t{info.page_size} * info.page_count), info.page_count,
            info.page_size);
  PrintLine("manifest           {}", FormatByteCount(info.manifest_bytes));
  PrintLine("stored             {}", FormatByteCount(info.stored_bytes));
  PrintLine("retained versions  {}", info.retained_version_count);
  PrintLine("\n{:>7}  {:>9}  role", "objects", "stored");
  for (const RoleSummary& role : info.roles) {
    PrintLine("{:>7}  {:>9}  {}", role.object_count, FormatByteCount(role.stored_bytes), role.role);
  }
}

Status RunInspect(Engine& engine, const InspectArguments& arguments) {
  ASSIGN_OR_RETURN(const DatabaseInfo info, InspectDatabase(engine, arguments.database_name));
  if (arguments.prints_json) {
    PrintLine("{}", FormatJson(ConvertToJson(info), /*indent=*/2));
  } else {
    PrintInfoAsText(info);
  }
  return {};
}

Status RunVerify(Engine& engine, const std::string& database_name) {
  ProgressBar progress("verify", ProgressBar::Unit::kBytes);
  ASSIGN_OR_RETURN(const VerifyReport report,
                   VerifyDatabase(engine, database_name, progress.GetCallback()));
  progress.Erase();
  for (const std::string& problem : report.problems) PrintLine("{}", problem);
  if (!report.problems.empty()) {
    return MakeError(StatusCode::kCorrupt, "database {} has {} problems", database_name,
                     report.problems.size());
  }
  PrintLine("ok: {} versions, {} objects, {}", report.version_count, report.object_count,
            FormatByteCount(report.checked_bytes));
  return {};
}

Status VerifyAllDatabases(Engine& engine, const JobArguments& job) {
  if (job.runs_on_nodes) return RunJobOnNodes(engine, job);
  DiscardingRowSink rows;
  return RunJobLocally({engine, nullptr, rows}, job, /*run_id=*/0, {"verify", "deleted"});
}

}  // namespace

void AddInspectionCommands(CommandLine& command_line) {
  const auto arguments = std::make_shared<InspectArguments>();
  CLI::App& inspect = AddEngineCommand(
      command_line, "inspect", "Show the manifest, owner, groups and stored bytes of a database",
      [arguments](Engine& engine) { return RunInspect(engine, *arguments); });
  AddDatabaseArgument(inspect, arguments->database_name);
  inspect.add_flag("--json", arguments->prints_json, "Print one JSON object");

  CLI::App& verify = AddEngineCommand(
      command_line, "verify", "Read and check every object of every retained version",
      [arguments](Engine& engine) {
        return arguments->selects_all ? VerifyAllDatabases(engine, arguments->job)
                                      : RunVerify(engine, arguments->database_name);
      });
  verify.add_option("NAME", arguments->database_name, "The database");
  AddJobOptions(verify, AddAllFlag(verify, arguments->selects_all, {"NAME"}, "Every database"),
                arguments->job);
}

}  // namespace coldpage
