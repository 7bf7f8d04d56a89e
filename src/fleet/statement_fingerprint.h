#pragma once

#include <cstdint>
#include <string_view>

namespace coldpage {

// Returns a hash that is equal for SQL texts that differ only in literals, parameter names, the
// length of value lists, letter case, white space and comments. The text itself is never stored.
uint64_t ComputeStatementFingerprint(std::string_view sql_text);

// Returns one of 64 bits for each table or view that follows FROM, JOIN, INTO or UPDATE.
uint64_t ComputeTableMask(std::string_view sql_text);

}  // namespace coldpage
