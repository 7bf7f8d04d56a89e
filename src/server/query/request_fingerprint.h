#pragma once

#include "server/api/pipeline.h"

namespace coldpage {

// Returns a hash of the database name, the SQL texts and the arguments of a resolved pipeline.
// A retry has the same fingerprint, whatever its baton, endpoint and JSON formatting.
//
// A pipeline that only ends a transaction has the same text for every transaction. So its hash
// includes the transaction's fingerprint, which is the sum of those of its earlier requests.
uint64_t ComputeRequestFingerprint(std::string_view database_name, const Pipeline& pipeline);

}  // namespace coldpage
