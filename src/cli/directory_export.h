#pragma once

#include "cli/bulk_job.h"
#include "db/engine/engine.h"

namespace coldpage {

// Writes each database to `directory`/NAME.db, and creates `directory` if necessary. Unless
// `should_overwrite`, an existing file is skipped if it has the database's current pages, so a
// repeated run resumes an interrupted one, and is an error otherwise.
Status ExportDirectory(Engine& engine, const std::string& directory, bool should_overwrite,
                       const BulkOptions& options);

}  // namespace coldpage
