#pragma once

// The forms of `coldpage sql` that read or write migration ids, or run on many databases.

#include <optional>

#include "cli/job_execution.h"
#include "cli/row_printer.h"

namespace coldpage {

// An empty string stands for an option that was not given.
struct MigrationJob {
  std::optional<std::string> database_name;  // Default: all that `arguments` select.
  std::string directory;
  std::string result_path;
  bool prints_status = false;
  JobArguments arguments;
};

// Adds the options of `job`. `all_option` is --all.
void AddMigrationOptions(CLI::App& command, CLI::Option* all_option, MigrationJob& job);

Status RunMigrationJob(Engine& engine, LeasedEngine& leased_engine, MigrationJob job,
                       RowPrinter& printer);

}  // namespace coldpage
