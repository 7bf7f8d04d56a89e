#pragma once

// Import and export through a TemporaryFile, which leaves no plaintext on the disk.

#include "db/lifecycle/lifecycle.h"
#include "keys/temporary_file.h"

namespace coldpage {

// As ImportDatabase. `file_path` only names `file`.
Status ImportDatabase(Engine& engine, const std::shared_ptr<const TemporaryFile>& file,
                      const std::string& file_path, const std::string& database_name,
                      const TransferOptions& options);

// As ExportDatabase, into the empty `file`.
Status ExportDatabase(Engine& engine, const std::string& database_name, TemporaryFile& file,
                      const TransferOptions& options);

}  // namespace coldpage
