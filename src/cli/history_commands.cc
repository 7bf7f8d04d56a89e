#include <nlohmann/json.hpp>

#include "cli/command_engine.h"
#include "cli/commands.h"
#include "cli/restore_command.h"
#include "cli/terminal.h"
#include "db/manifest/version_selector.h"
#include "server/admin/history_routes.h"
#include "server/api/json_writer.h"

namespace coldpage {
namespace {

struct HistoryArguments {
  std::string database_name;
  std::string selector;
  VersionRange range;
  bool prints_json = false;
  bool deletes_label = false;
};

void PrintVersionAsJson(const VersionInfo& info, bool is_first) {
  PrintText(fmt::format("{}\n  {}", is_first ? "[" : ",", FormatJson(ConvertToJson(info))));
}

void PrintVersionAsText(const VersionInfo& info, bool is_first) {
  if (is_first) PrintLine("{:>8}  {:<24}  {:>9}  label", "version", "time", "size");
  PrintLine("{:>8}  {:<24}  {:>9}  {}{}", info.version, FormatWallTime(info.time),
            FormatByteCount(info.database_bytes), info.is_current ? "(current) " : "", info.label);
}

Status RunVersions(Engine& engine, const HistoryArguments& arguments) {
  const auto print_version = arguments.prints_json ? PrintVersionAsJson : PrintVersionAsText;
  bool is_first = true;
  RETURN_IF_ERROR(
      ListVersions(engine, arguments.database_name, arguments.range, [&](const VersionInfo& info) {
        print_version(info, std::exchange(is_first, false));
        return Status();
      }));
  if (arguments.prints_json) PrintLine("{}]", is_first ? "[" : "\n");
  return {};
}

Status RunSnapshot(Engine& engine, const HistoryArguments& arguments) {
  if (arguments.deletes_label) {
    return DeleteSnapshotLabel(engine, arguments.database_name, arguments.selector);
  }
  ASSIGN_OR_RETURN(const VersionInfo info,
                   CreateSnapshotLabel(engine, arguments.database_name, arguments.selector));
  PrintLine("{} is version {}", arguments.selector, info.version);
  return {};
}

}  // namespace

void AddHistoryCommands(CommandLine& command_line) {
  const auto arguments = std::make_shared<HistoryArguments>();
  const auto add_command = [&](const char* name, const char* description, auto run) -> CLI::App& {
    CLI::App& command = AddEngineCommand(command_line, name, description,
                                         [=](Engine& engine) { return run(engine, *arguments); });
    AddDatabaseArgument(command, arguments->database_name);
    return command;
  };

  CLI::App& versions = add_command(
      "versions", "List the retained versions of a database, oldest first", RunVersions);
  versions.add_flag("--json", arguments->prints_json, "Print one JSON array");
  versions.add_option("--from", arguments->range.start, "Start at this version")
      ->type_name("VERSION|TIME")
      ->check(RefuseEmptyValue);
  versions.add_option("--limit", arguments->range.max_count, "List at most this many versions")
      ->check(CLI::Range(int64_t{1}, INT64_MAX).description(""));

  CLI::App& snapshot =
      add_command("snapshot", "Retain the current version under a label", RunSnapshot);
  snapshot.add_option("LABEL", arguments->selector, "The label")->required();
  snapshot.add_flag("--delete", arguments->deletes_label, "Remove the label");
  command_line.LogAsAdminAction(snapshot);

  AddRestoreCommand(command_line);
}

}  // namespace coldpage
