#include "vfs/extension/open_parameters.h"

#include <algorithm>
#include <charconv>

#include "util/absolute_path.h"
#include "util/sqlite_api.h"

namespace coldpage {
namespace {

// SQLite's own parameters, and the prefix of those that language bindings add.
constexpr std::string_view kSqliteParameters[] = {"vfs",    "mode",      "cache", "psow",
                                                  "nolock", "immutable", "modeof"};
constexpr std::string_view kBindingPrefix = "_";

Result<uint64_t> ParseByteCount(std::string_view text) {
  constexpr std::pair<std::string_view, uint64_t> kUnits[] = {
      {"", 1}, {"KiB", kKiB}, {"MiB", kMiB}, {"GiB", kGiB}};
  uint64_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  for (const auto& [unit_name, unit_bytes] : kUnits) {
    if (error == std::errc() && std::string_view(end, text.end()) == unit_name &&
        count <= UINT64_MAX / unit_bytes) {
      return count * unit_bytes;
    }
  }
  return MakeError(StatusCode::kInvalidArgument, "expected a size such as 512MiB, got '{}'", text);
}

Result<bool> ParseBoolean(const char* file_name, const char* name) {
  // SQLite returns the default for a value that it does not recognize.
  const int value = sqlite3_uri_boolean(file_name, name, 0);
  if (value == sqlite3_uri_boolean(file_name, name, 1)) return value != 0;
  return MakeError(StatusCode::kInvalidArgument, "expected on or off, got '{}'",
                   sqlite3_uri_parameter(file_name, name));
}

Status ParseParameter(const char* file_name, const char* name, OpenParameters& parameters) {
  const std::string_view key = name;
  const std::string value = sqlite3_uri_parameter(file_name, name);
  // These would select the default store, and the current version with writes.
  if (value.empty() && (key == "store" || key == "version")) {
    return {StatusCode::kInvalidArgument, "the value is empty; omit the parameter for its default"};
  }
  if (key == "store") {
    parameters.store.url = value;
  } else if (key == "memory_cache_size") {
    ASSIGN_OR_RETURN(parameters.store.memory_cache_bytes, ParseByteCount(value));
  } else if (key == "cache_dir") {
    parameters.store.disk_cache_directory = value;
  } else if (key == "cache_size") {
    ASSIGN_OR_RETURN(parameters.store.disk_cache_bytes, ParseByteCount(value));
  } else if (key == "hydration") {
    ASSIGN_OR_RETURN(parameters.store.hydrates, ParseBoolean(file_name, name));
  } else if (key == "lease") {
    ASSIGN_OR_RETURN(parameters.store.holds_lease, ParseBoolean(file_name, name));
  } else if (key == "node_id") {
    parameters.store.node_id = value;
  } else if (key == "version") {
    parameters.connection.version_selector = value;
  } else if (key == "temp_dir") {
    parameters.connection.temporary_directory = MakeAbsolutePath(value);
  } else if (key == "prefetch") {
    ASSIGN_OR_RETURN(const bool prefetches, ParseBoolean(file_name, name));
    parameters.connection.prefetch.mode = prefetches ? PrefetchMode::kPlan : PrefetchMode::kOff;
  } else if (std::ranges::count(kSqliteParameters, key) == 0 && !key.starts_with(kBindingPrefix)) {
    return {StatusCode::kInvalidArgument,
            "unknown; expected store, version, lease, node_id, memory_cache_size, cache_dir, "
            "cache_size, temp_dir, hydration or prefetch"};
  }
  return {};
}

}  // namespace

Result<OpenParameters> ParseOpenParameters(const char* file_name) {
  OpenParameters parameters;
  for (int index = 0; const char* name = sqlite3_uri_key(file_name, index); ++index) {
    if (const Status status = ParseParameter(file_name, name, parameters); !status.ok()) {
      return status.AddContext(fmt::format("URI parameter {}", name));
    }
  }
  return parameters;
}

}  // namespace coldpage
