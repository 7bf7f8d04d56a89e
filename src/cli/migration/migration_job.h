#pragma once

// The forms of `coldpage sql` that read or write migration ids.

#include <optional>

#include "cli/migration/migration_runner.h"

namespace coldpage {

// An empty string stands for an option that was not given.
struct MigrationJob {
  std::optional<std::string> database_name;  // Default: all that `name_patterns` select.
  std::vector<std::string> name_patterns;
  std::string sql;
  std::string migration_id;
  std::string directory;
  std::string marked_id;
  std::string baseline_id;
  bool allows_out_of_order = false;
  bool prints_status = false;
  BulkOptions bulk;
};

// Adds the options of `job`. `all_option` is --all.
void AddMigrationOptions(CLI::App& command, CLI::Option* all_option, MigrationJob& job);

Status RunMigrationJob(Engine& engine, LeasedEngine& leased_engine, const MigrationJob& job,
                       RowPrinter& printer);

}  // namespace coldpage
