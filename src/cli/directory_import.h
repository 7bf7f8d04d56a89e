#pragma once

#include "cli/bulk_job.h"
#include "db/engine.h"

namespace coldpage {

// Imports each file of `directory` under its name without .db, .sqlite or .sqlite3. Databases that
// exist are skipped unless `should_overwrite`, so a repeated run resumes an interrupted one.
Status ImportDirectory(Engine& engine, const std::string& directory, bool should_overwrite,
                       bool includes_subdirectories, const BulkOptions& options);

}  // namespace coldpage
