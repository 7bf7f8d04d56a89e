#include <filesystem>

#include "cli/command_engine.h"
#include "cli/commands.h"
#include "cli/directory_export.h"
#include "cli/directory_import.h"
#include "cli/export_warnings.h"
#include "cli/terminal.h"
#include "db/base/memory_pool.h"
#include "db/transfer/import_source.h"
#include "vfs/fts5_export.h"

namespace coldpage {
namespace {

// A small database spends most of its transfer waiting for the store, so many run at a time. These
// memory limits make large ones wait. See journal/cutover.md.
constexpr BulkOptions kBulkTransferDefaults{.job_count = 64, .max_items_per_second = 2000};
constexpr uint64_t kBulkTransferMemoryBytes = 768 * kMiB;
constexpr uint64_t kFileCopyMemoryBytes = 384 * kMiB;

struct TransferArguments {
  std::string path;
  std::string database_name;
  TransferOptions options;
  BulkOptions bulk = kBulkTransferDefaults;
  DirectoryImportOptions directory;
  bool selects_all = false;
};

EngineOptions MakeTransferEngineOptions() {
  EngineOptions options;
  options.cache.learns_hot_frames = false;  // The pages that an update reads predict no query.
  return options;
}

EngineOptions MakeBulkTransferOptions(const BulkOptions& bulk) {
  EngineOptions options = MakeTransferEngineOptions();
  options.transfer_concurrency = 8;
  options.bulk_memory_bytes = kBulkTransferMemoryBytes;
  options.limits.max_open_database_count = 4 * bulk.job_count;
  return options;
}

Status RunImport(const CommandLine& command_line, const TransferArguments& arguments) {
  std::error_code error;
  const bool is_directory = std::filesystem::is_directory(arguments.path, error);
  if (is_directory != arguments.database_name.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "expected 'import FILE NAME' or 'import DIRECTORY', but {} is {} directory",
                     arguments.path, is_directory ? "a" : "not a");
  }
  MemoryPool file_copy_memory(GetSystemRuntime(), kFileCopyMemoryBytes);
  TransferOptions options = arguments.options;
  options.file_copy_memory = &file_copy_memory;
  options.allows_missing_tables = is_directory;
  options.recovers_unused_name = !arguments.directory.should_update;
  if (is_directory) {
    return RunWithEngine(command_line, MakeBulkTransferOptions(arguments.bulk),
                         [&](Engine& engine) {
                           LoadObservedColumns(engine);
                           return ImportDirectory(engine, arguments.path, arguments.directory,
                                                  options, arguments.bulk);
                         });
  }
  return RunWithEngines(command_line, MakeTransferEngineOptions(),
                        [&](Engine& engine, LeasedEngine& leased_engine) -> Status {
                          LoadObservedColumns(engine);
                          ProgressBar progress("import", ProgressBar::Unit::kBytes);
                          options.file_metadata_hash = HashFileMetadata(arguments.path);
                          options.report_progress = progress.GetCallback();
                          options.report_warning = [&](const std::string& message) {
                            progress.Erase();
                            PrintWarning(arguments.database_name, message);
                          };
                          const std::string& name = arguments.database_name;
                          if (arguments.directory.should_update) {
                            return UpdateDatabase(engine, arguments.path, name, options).status();
                          }
                          Status status = ImportDatabase(engine, arguments.path, name, options);
                          if (status.code() != StatusCode::kFenced || !options.should_overwrite)
                            return status;
                          // An operator's delete or import leaves no owner, and is not undone.
                          ASSIGN_OR_RETURN(const auto stored, ReadManifest(engine.GetScheduler(),
                                                                           name, Priority::kLarge));
                          if (stored->manifest.owner().node_id().empty()) return status;
                          ASSIGN_OR_RETURN(Engine* const retry_engine, leased_engine.GetEngine());
                          return ImportDatabase(*retry_engine, arguments.path, name, options);
                        });
}

Status RunExport(const CommandLine& command_line, TransferArguments& arguments) {
  if (arguments.selects_all) {
    const std::string& directory = arguments.database_name;  // The only positional argument.
    return RunWithEngine(
        command_line, MakeBulkTransferOptions(arguments.bulk), [&](Engine& engine) {
          return ExportDirectory(engine, directory, arguments.options.should_overwrite,
                                 arguments.bulk);
        });
  }
  return RunWithEngine(command_line, {}, [&](Engine& engine) -> Status {
    RETURN_IF_ERROR(ReportSelectedVersion(engine, arguments.database_name,
                                          arguments.options.version_selector, stdout));
    ProgressBar progress("export", ProgressBar::Unit::kBytes);
    arguments.options.report_progress = progress.GetCallback();
    arguments.options.modify_file = Fts5ExportOptimizer();
    RETURN_IF_ERROR(
        ExportDatabase(engine, arguments.database_name, arguments.path, arguments.options));
    PrintExportWarnings(arguments.database_name, arguments.path);
    return {};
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
  command.add_flag("--update", arguments->directory.should_update,
                   "Upload only the pages that changed since the last import");
  command.add_flag("--keep-indexes", arguments->options.keeps_indexes,
                   "Rebuild no index, because the application replaces a built-in function");
  command.add_flag("--accept-differences", arguments->options.accepts_differences,
                   "Import a file with which nodes can give other answers, also in later updates");
  command
      .add_option("--rebuild-full-text", arguments->options.full_text.rebuilt_tables,
                  "Rebuild a full-text index from its content, also in later updates. Repeatable")
      ->type_name("TABLE")
      ->allow_extra_args(false);
  command
      .add_option("--keep-full-text", arguments->options.full_text.kept_tables,
                  "Store a full-text index unchanged, also in later updates. Repeatable")
      ->type_name("TABLE")
      ->allow_extra_args(false);
  command
      .add_flag("--subdirectories", arguments->directory.includes_subdirectories,
                "Also store the SQLite file of each subdirectory, under the subdirectory's name")
      ->excludes("NAME");
  AddBulkOptions(command, arguments->bulk);
  AddShardOption(command, arguments->bulk.shard)->excludes("NAME");
  command_line.LogAsAdminAction(command);
}

void AddExportCommand(CommandLine& command_line) {
  const auto arguments = std::make_shared<TransferArguments>();
  CLI::App& command = command_line.AddCommand(
      "export", "Write a database to a SQLite file, or all of them to a directory",
      [&command_line, arguments] { return RunExport(command_line, *arguments); });
  command.add_option("NAME", arguments->database_name, "The database, or with --all the directory")
      ->required();
  CLI::Option* file = command.add_option("FILE", arguments->path, "The file to write");
  command.add_flag("--force", arguments->options.should_overwrite, "Replace an existing file");
  AddVersionOption(command, arguments->options.version_selector);
  CLI::Option* all =
      command.add_flag("--all", arguments->selects_all, "Write each database to NAME.db")
          ->excludes(file)
          ->excludes("--at");
  AddBulkOptions(command, arguments->bulk);
  AddShardOption(command, arguments->bulk.shard)->needs(all);
  command_line.LogAsAdminAction(command);
  command.parse_complete_callback([file, all] {
    if (file->empty() && all->empty()) throw CLI::RequiredError("FILE");
  });
}

}  // namespace

void AddTransferCommands(CommandLine& command_line) {
  AddImportCommand(command_line);
  AddExportCommand(command_line);
}

}  // namespace coldpage
