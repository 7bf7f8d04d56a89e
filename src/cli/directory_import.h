#pragma once

#include "cli/bulk_job.h"
#include "db/lifecycle/lifecycle.h"

namespace coldpage {

struct DirectoryImportOptions {
  bool should_update = false;
  bool includes_subdirectories = false;
};

// Imports each file of `directory` under its name without .db, .sqlite or .sqlite3. Unless
// `transfer.should_overwrite`, a file that is already imported is skipped, so a repeated run
// resumes an interrupted one. Any other file of an existing database is an error, unless
// `should_update`.
Status ImportDirectory(Engine& engine, const std::string& directory,
                       const DirectoryImportOptions& options, const TransferOptions& transfer,
                       const BulkOptions& bulk);

}  // namespace coldpage
