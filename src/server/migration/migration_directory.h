#pragma once

#include <filesystem>

#include "server/migration/migration.h"

namespace coldpage {

struct DirectoryMigration {
  std::string id;
  // The ids that a run of the single file can have recorded: its hashes, number and file name.
  std::vector<std::string> alternative_ids;
  std::vector<std::string> sql_hashes;  // As in Migration.
  std::string sql;  // Without a down section, BEGIN and COMMIT. Its lines keep their numbers.
  // Not ok if the file can have another meaning. Only a database that lacks the migration fails.
  Status ambiguity;
  bool is_drizzle = false;  // drizzle-kit has written its directory.
  // Other tools record these two. Each can be empty.
  std::string file_sha256;
  std::string journal_time;  // See MigrationFile.
};

// Reads and validates every migration of `directory`, and returns them in order.
Result<std::vector<DirectoryMigration>> ReadMigrationDirectory(
    const std::filesystem::path& directory, const WarningReporter& report_warning);

}  // namespace coldpage
