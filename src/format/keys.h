#pragma once

// The object keys of a database. All start with GetDatabasePrefix.

#include <optional>
#include <string>
#include <string_view>

#include "format/content.pb.h"
#include "util/status.h"

namespace coldpage {

// Returns kInvalidArgument unless `database_name` matches [A-Za-z0-9][A-Za-z0-9._-]{0,127}.
Status ValidateDatabaseName(std::string_view database_name);

// Returns "<4 hexadecimal digits of the name's hash>-<database_name>/".
std::string GetDatabasePrefix(std::string_view database_name);
// The inverse of GetDatabasePrefix. Returns nullopt for any other prefix.
std::optional<std::string> ParseDatabasePrefix(std::string_view prefix);

std::string GetManifestKey(std::string_view database_name);
std::string GetObjectKey(std::string_view database_name, const ObjectName& object_name);
// The inverse of GetObjectKey. Returns nullopt for any other key.
std::optional<ObjectName> ParseObjectKey(std::string_view database_name, std::string_view key);

// Hint keys: overwritten freely, and losing one costs time only.
std::string GetBootHintKey(std::string_view database_name);
std::string GetSectionKey(std::string_view database_name, std::string_view section_name);

}  // namespace coldpage
