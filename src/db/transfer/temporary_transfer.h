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

using TemporaryFileEdit = std::function<Status(TemporaryFile&, uint32_t page_size)>;

// As ExportDatabase, into the empty `file`. `modify_file` replaces that of `options`.
Status ExportDatabase(Engine& engine, const std::string& database_name, TemporaryFile& file,
                      const TransferOptions& options, const TemporaryFileEdit& modify_file);

}  // namespace coldpage
