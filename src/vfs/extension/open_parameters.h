#pragma once

#include <optional>
#include <string>

#include "vfs/connection_options.h"

namespace coldpage {

// The settings that all connections of a process to one store share. Unset means: any.
struct StoreSettings {
  std::string url;
  std::optional<uint64_t> memory_cache_bytes;
  std::optional<std::string> disk_cache_directory;
  std::optional<uint64_t> disk_cache_bytes;
  std::optional<bool> hydrates;
  std::optional<bool> holds_lease;
  std::optional<std::string> node_id;
};

struct OpenParameters {
  StoreSettings store;
  ConnectionOptions connection;
};

// Reads the URI parameters of `file_name`, which SQLite passed to xOpen. An unknown parameter is an
// error, so that a misspelled `store` cannot select the default store.
Result<OpenParameters> ParseOpenParameters(const char* file_name);

}  // namespace coldpage
