#pragma once

#include <compare>
#include <string_view>

#include "btree/value.h"

namespace coldpage {

enum class Collation : uint8_t { kBinary, kNoCase, kRtrim, kUnknown };

// Ignores case. Returns kUnknown for an application-defined collation.
Collation ParseCollation(std::string_view name);

// Orders values as an ascending index does: NULL, numbers, text, blobs. Two NULLs are equivalent.
// Returns `unordered` if a value is kUnknown, if a prefix is too short to decide, or if texts that
// are not identical have a kUnknown collation.
std::partial_ordering CompareValues(const Value& left, const Value& right, Collation collation,
                                    TextEncoding encoding);

}  // namespace coldpage
