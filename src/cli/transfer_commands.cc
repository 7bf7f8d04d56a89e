#include <filesystem>

#include "cli/command_engine.h"
#include "cli/commands.h"
#include "cli/directory_import.h"
#include "cli/terminal.h"

namespace coldpage {
namespace {

// The tasks of all concurrent imports together, which bound their memory.
constexpr size_t kBulkImportTaskCount = 32;

struct TransferArguments {
  std::string path;
  std::string database_name;
  TransferOptions options;
  BulkOptions bulk;
  bool includes_subdirectories = false;
};

Status RunImport(const CommandLine& command_line, TransferArguments& arguments) {
  std::error_code error;
  const bool is_directory = std::filesystem::is_directory(arguments.path, error);
  if (is_directory != arguments.database_name.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "expected 'import FILE NAME' or 'import DIRECTORY', but {} is {} directory",
                     arguments.path, is_directory ? "a" : "not a");
  }
  EngineOptions engine_options;
  if (is_directory) {
    engine_options.transfer_concurrency =
        std::max<size_t>(kBulkImportTaskCount / arguments.bulk.job_count, 2);
  }
  return RunWithEngine(command_line, engine_options, [&](Engine& engine) {
    if (is_directory) {
      return ImportDirectory(engine, arguments.path, arguments.options.should_overwrite,
                             arguments.includes_subdirectories, arguments.bulk);
    }
    ProgressBar progress("import", ProgressBar::Unit::kBytes);
    arguments.options.report_progress = progress.GetCallback();
    arguments.options.report_warning = [&](const std::string& message) {
      progress.Erase();
      PrintWarning(arguments.database_name, message);
    };
    return ImportDatabase(engine, arguments.path, arguments.database_name, arguments.options);
  });
}

void AddImportCommand(CommandLine& command_line) {
  const auto arguments = std::make_shared<TransferArguments>();
  CLI::App& command = command_line.AddCommand(
      "import", "Store a SQLite file, or every file of a directory",
      [&command_line, arguments] { return RunImport(command_line, *arguments); });
  command.add_option("FILE", arguments->path, "A SQLite file, or a directory of them")->required();
  command.add_option("NAME", arguments->database_name, "The database. Omit it for a directory");
  command.add_flag("--force", arguments->options.should_overwrite, "Replace an existing database");
  command
      .add_flag("--subdirectories", arguments->includes_subdirectories,
                "Also store the SQLite file of each subdirectory, under the subdirectory's name")
      ->excludes("NAME");
  AddBulkOptions(command, arguments->bulk);
}

void AddExportCommand(CommandLine& command_line) {
  const auto arguments = std::make_shared<TransferArguments>();
  CLI::App& command = AddEngineCommand(
      command_line, "export", "Write a database to a SQLite file",
      [arguments](Engine& engine) -> Status {
        RETURN_IF_ERROR(ReportSelectedVersion(engine, arguments->database_name,
                                              arguments->options.version_selector, stdout));
        ProgressBar progress("export", ProgressBar::Unit::kBytes);
        arguments->options.report_progress = progress.GetCallback();
        return ExportDatabase(engine, arguments->database_name, arguments->path,
                              arguments->options);
      });
  AddDatabaseArgument(command, arguments->database_name);
  command.add_option("FILE", arguments->path, "The file to write")->required();
  command.add_flag("--force", arguments->options.should_overwrite, "Replace an existing file");
  AddVersionOption(command, arguments->options.version_selector);
}

}  // namespace

void AddTransferCommands(CommandLine& command_line) {
  AddImportCommand(command_line);
  AddExportCommand(command_line);
}

}  // namespace coldpage
