#pragma once

// The header fields in which nodes announce their builds to each other.

#include "db/base/store_format.h"
#include "net/http_connection.h"

namespace coldpage {

void AddBuildFields(const BuildInfo& build, HttpFields& fields);
// Returns nullopt if a field is missing or malformed.
std::optional<BuildInfo> ParseBuildFields(const HttpHead& head);

}  // namespace coldpage
