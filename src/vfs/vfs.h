#pragma once

#include <functional>

#include "vfs/database_file.h"

namespace coldpage {

struct VfsOptions {
  const char* name = nullptr;
  // `file_name` is valid for sqlite3_uri_parameter. `flags` are those of xOpen, and can be changed
  // to report a read-only file.
  std::function<Result<std::unique_ptr<File>>(const char* file_name, int& flags)> open_database;
  // Returns the space for sorts and temporary tables. If it is set, the VFS opens no file by name.
  // Otherwise databases whose name has a slash belong to the default VFS. So do those files, unless
  // a master key requires their encryption.
  std::function<std::shared_ptr<TemporarySpace>()> get_temporary_space;
};

// Registers a VFS with SQLite for the life of the process.
void RegisterVfs(VfsOptions options);

}  // namespace coldpage
