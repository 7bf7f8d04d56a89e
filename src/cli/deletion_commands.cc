#include "cli/deletion_commands.h"

#include "cli/command_engine.h"
#include "cli/terminal.h"
#include "db/manifest/version_selector.h"
#include "server/admin/report_json.h"
#include "server/api/json_writer.h"

namespace coldpage {
namespace {

struct DeletionArguments {
  std::string database_name;
  uint64_t version = 0;
  bool is_forced = false;
  bool should_purge = false;
  bool should_list = false;
  bool prints_json = false;
};

void PrintDeletionResult(const PurgeReport& report) {
  PrintLine("erased {} objects ({}) from the store", report.deleted_object_count,
            FormatByteCount(report.deleted_bytes));
  for (const std::string& node_id : report.confirmed_nodes) {
    PrintLine("node {}: erased its cached bytes", node_id);
  }
  for (const UnconfirmedNode& node : report.unconfirmed_nodes) {
    PrintLine("node {}: not confirmed: {}", node.node_id, node.reason);
  }
  for (const std::string& node_id : report.retired_nodes) {
    PrintLine("node {}: stopped over a day ago, and keeps its cached bytes until it starts again",
              node_id);
  }
}

void PrintDeletionResult(const std::vector<DeletionInfo>& deletions) {
  PrintLine("{:>8}  {:<24}  {:>9}", "version", "deleted", "size");
  for (const DeletionInfo& info : deletions) {
    PrintLine("{:>8}  {:<24}  {:>9}", info.version, FormatWallTime(info.time),
              FormatByteCount(info.database_bytes));
  }
}

void PrintDeletionResult(const UndeleteReport& report) {
  PrintLine("undid the delete of {} ({}) as version {}", FormatWallTime(report.deletion.time),
            FormatByteCount(report.deletion.database_bytes), report.version);
  if (report.revokes_tokens) {
    PrintLine("another database has had this name since, so all earlier tokens are revoked");
  }
}

void PrintInSelectedFormat(const DeletionArguments& arguments, const auto& result) {
  if (!arguments.prints_json) return PrintDeletionResult(result);
  PrintLine("{}", FormatJson(ConvertToJson(result), /*indent=*/2));
}

Status RunDelete(Engine& engine, const DeletionArguments& arguments) {
  const std::string& name = arguments.database_name;
  if (!arguments.should_purge) {
    return DeleteDatabase(engine, name, {arguments.is_forced, std::bind_front(PrintWarning, name)});
  }
  ASSIGN_OR_RETURN(const PurgeReport report, PurgeDatabase(engine, name, arguments.is_forced));
  PrintInSelectedFormat(arguments, report);
  return CheckIsConfirmed(report);
}

Status RunUndelete(Engine& engine, const DeletionArguments& arguments) {
  const std::string& name = arguments.database_name;
  if (arguments.should_list) {
    ASSIGN_OR_RETURN(const auto deletions, ListDeletions(engine, name));
    PrintInSelectedFormat(arguments, deletions);
    return {};
  }
  ASSIGN_OR_RETURN(const UndeleteReport report,
                   UndeleteDatabase(engine, name, {arguments.version, arguments.is_forced}));
  PrintInSelectedFormat(arguments, report);
  return {};
}

}  // namespace

void AddDeletionCommands(CommandLine& command_line) {
  const auto arguments = std::make_shared<DeletionArguments>();
  CLI::App& deletion = AddEngineCommand(
      command_line, "delete", "Delete a database. It can be undeleted within the restore window",
      [arguments](Engine& engine) { return RunDelete(engine, *arguments); });
  AddDatabaseArgument(deletion, arguments->database_name);
  command_line.LogAsAdminAction(deletion);
  deletion.add_flag("--force", arguments->is_forced,
                    "Delete it even if it has labels, or the delete cannot be undone");
  CLI::Option* const purge = deletion.add_flag(
      "--purge", arguments->should_purge,
      "Irreversibly erase every database of this name from the store and the nodes");
  deletion.add_flag("--json", arguments->prints_json, "Print the report as JSON")->needs(purge);

  CLI::App& undeletion = AddEngineCommand(
      command_line, "undelete", "Undo a delete, with the database's history and labels",
      [arguments](Engine& engine) { return RunUndelete(engine, *arguments); });
  AddDatabaseArgument(undeletion, arguments->database_name);
  command_line.LogAsAdminAction(undeletion, [arguments] { return !arguments->should_list; });
  CLI::Option* const list = undeletion.add_flag("--list", arguments->should_list,
                                                "Only list the deletes that can be undone");
  undeletion.add_option("VERSION", arguments->version, "A version of --list. Default: the newest")
      ->check(CLI::Range(int64_t{1}, INT64_MAX).description(""))
      ->excludes(list);
  undeletion.add_flag("--force", arguments->is_forced, "Delete a database that has the name now")
      ->excludes(list);
  undeletion.add_flag("--json", arguments->prints_json, "Print JSON");
}

}  // namespace coldpage
