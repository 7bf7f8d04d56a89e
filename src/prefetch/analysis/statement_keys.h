#pragma once

#include <string>
#include <vector>

#include "prefetch/bytecode/bound_statement.h"

namespace coldpage {

// See EncodePartKey.
std::string ConvertToPartKey(const SqlValue& value);

// Returns the part key of each literal and parameter that ComputeStatementFingerprint lists. Needs
// no schema, so it can run before round 1.
std::vector<std::string> ListStatementKeys(const BoundStatement& statement);

}  // namespace coldpage
