#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "sql/tokenizer.h"

namespace coldpage {

// Statements that differ only after this offset share a prediction, which bounds the memory used.
inline constexpr size_t kMaxFingerprintedBytes = 1 << 20;
// With kTreeEndBit, these fill KeyAccess::value_mask.
inline constexpr size_t kMaxStatementValueCount = 31;

// Returns a hash that is equal for SQL texts that differ only in literals, parameter names, the
// length of value lists, letter case, white space and comments. The text itself is never stored.
//
// `value_tokens` is optional. It receives the first kMaxStatementValueCount literals and
// parameters, of a list only the first, so an index means the same in all texts with one
// fingerprint.
uint64_t ComputeStatementFingerprint(std::string_view sql_text,
                                     std::vector<SqlToken>* value_tokens = nullptr);

}  // namespace coldpage
