#pragma once

#include "cli/bulk_job.h"
#include "db/engine.h"

namespace coldpage {

// Imports each file of `directory` under its name without .db, .sqlite or .sqlite3. Unless
// `should_overwrite`, a file that is already imported is skipped, so a repeated run resumes an
// interrupted one, and any other file of an existing database is an error.
Status ImportDirectory(Engine& engine, const std::string& directory, bool should_overwrite,
                       bool includes_subdirectories, const BulkOptions& options);

}  // namespace coldpage
