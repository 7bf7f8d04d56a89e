#include "cli/command_engine.h"
#include "cli/commands.h"
#include "cli/deletion_commands.h"
#include "cli/terminal.h"

namespace coldpage {
namespace {

void AddCreateCommand(CommandLine& command_line) {
  const auto database_name = std::make_shared<std::string>();
  CLI::App& command =
      AddEngineCommand(command_line, "create", "Create an empty database",
                       [=](Engine& engine) { return CreateDatabase(engine, *database_name); });
  AddDatabaseArgument(command, *database_name);
  command_line.LogAsAdminAction(command);
}

Status PrintDatabaseNames(Engine& engine) {
  const auto print_name = [](const std::string& database_name) {
    PrintLine("{}", database_name);
    return Status();
  };
  return ListDatabases(engine, print_name, {.visits_unreadable = false});
}

void AddForkCommand(CommandLine& command_line) {
  struct Arguments {
    std::string source_name;
    std::string database_name;
    TransferOptions options;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = AddEngineCommand(
      command_line, "fork", "Copy a database inside the store",
      [arguments](Engine& engine) -> Status {
        RETURN_IF_ERROR(ReportSelectedVersion(engine, arguments->source_name,
                                              arguments->options.version_selector, stdout));
        ProgressBar progress("fork", ProgressBar::Unit::kBytes);
        arguments->options.report_progress = progress.GetCallback();
        arguments->options.report_warning = [&](const std::string& message) {
          progress.Erase();
          PrintWarning(arguments->database_name, message);
        };
        return ForkDatabase(engine, arguments->source_name, arguments->database_name,
                            arguments->options);
      });
  command.add_option("SOURCE", arguments->source_name, "The database to copy")->required();
  AddDatabaseArgument(command, arguments->database_name);
  command.add_flag("--force", arguments->options.should_overwrite, "Replace an existing database");
  AddVersionOption(command, arguments->options.version_selector);
  command_line.LogAsAdminAction(command);
}

}  // namespace

void AddLifecycleCommands(CommandLine& command_line) {
  AddCreateCommand(command_line);
  AddDeletionCommands(command_line);
  AddEngineCommand(command_line, "list", "Print the name of each database", PrintDatabaseNames);
  AddForkCommand(command_line);
}

}  // namespace coldpage
