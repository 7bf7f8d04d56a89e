#include <nlohmann/json.hpp>

#include "cli/command_engine.h"
#include "cli/commands.h"
#include "cli/terminal.h"

namespace coldpage {
namespace {

struct HistoryArguments {
  std::string database_name;
  std::string selector;
  bool prints_json = false;
  bool deletes_label = false;
};

void PrintVersionsAsJson(const std::vector<VersionInfo>& versions) {
  auto array = nlohmann::ordered_json::array();
  for (const VersionInfo& info : versions) {
    array.push_back({{"version", info.version},
                     {"time", FormatWallTime(info.time)},
                     {"label", info.label},
                     {"database_bytes", info.database_bytes},
                     {"is_current", info.is_current}});
  }
  PrintLine("{}", array.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
}

void PrintVersionsAsText(const std::vector<VersionInfo>& versions) {
  PrintLine("{:>8}  {:<24}  {:>9}  label", "version", "time", "size");
  for (const VersionInfo& info : versions) {
    PrintLine("{:>8}  {:<24}  {:>9}  {}{}", info.version, FormatWallTime(info.time),
              FormatByteCount(info.database_bytes), info.is_current ? "(current) " : "",
              info.label);
  }
}

Status RunVersions(Engine& engine, const HistoryArguments& arguments) {
  ASSIGN_OR_RETURN(const auto versions, ListVersions(engine, arguments.database_name));
  (arguments.prints_json ? PrintVersionsAsJson : PrintVersionsAsText)(versions);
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

Status RunRestore(Engine& engine, const HistoryArguments& arguments) {
  ASSIGN_OR_RETURN(const VersionInfo info,
                   RestoreDatabase(engine, arguments.database_name, arguments.selector));
  PrintLine("restored {} as version {}", arguments.selector, info.version);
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

  add_command("versions", "List the retained versions of a database", RunVersions)
      .add_flag("--json", arguments->prints_json, "Print one JSON array");

  CLI::App& snapshot =
      add_command("snapshot", "Retain the current version under a label", RunSnapshot);
  snapshot.add_option("LABEL", arguments->selector, "The label")->required();
  snapshot.add_flag("--delete", arguments->deletes_label, "Remove the label");

  add_command("restore", "Publish a retained version as the new current version", RunRestore)
      .add_option("VERSION", arguments->selector, "A label, a version number or an RFC 3339 time")
      ->required();
}

}  // namespace coldpage
