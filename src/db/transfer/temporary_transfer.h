#pragma once

// Import and export through a TemporaryFile, which leaves no plaintext on the disk.

#include "db/lifecycle/lifecycle.h"
#include "keys/temporary_file.h"

namespace coldpage {

// As ImportDatabase. If `temporary_file` is set, it is read in place of `file_path`, which names
// it.
Status ImportDatabase(Engine& engine, const std::shared_ptr<const TemporaryFile>& temporary_file,
                      const std::string& file_path, const std::string& database_name,
                      const TransferOptions& options);

// As ExportDatabase, into the empty `file`.
Status ExportDatabase(Engine& engine, const std::string& database_name, TemporaryFile& file,
                      const TransferOptions& options);

}  // namespace coldpage
