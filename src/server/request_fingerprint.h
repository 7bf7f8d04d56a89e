#pragma once

#include "server/pipeline.h"

namespace coldpage {

// Returns a hash of the database name, the SQL texts and the arguments of an unresolved pipeline.
// A retry has the same fingerprint, whatever its baton, endpoint and JSON formatting.
uint64_t ComputeRequestFingerprint(std::string_view database_name, const Pipeline& pipeline);

}  // namespace coldpage
