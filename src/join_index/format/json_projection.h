#pragma once

// A projection is a JSON object with only those members of a document that hold keys. A summary has
// it in place of the document, marked as a prefix. The planner extracts members from it as SQLite
// does from the document. Only UTF-8 text is recognized, and members inside arrays are omitted.

#include <functional>
#include <optional>
#include <string>

#include "btree/value.h"

namespace coldpage {

// Returns one bit that depends on the name of a member, so that a set of members is a bit mask.
uint64_t GetJsonMemberBit(std::string_view name);

// Receives the name of a member, and its value: an integer, or a string without escapes. Returns
// that value or a prefix of it to keep the member, or nullopt to omit it.
using JsonMemberFilter = std::function<std::optional<Value>(std::string_view, const Value&)>;

// Returns an empty string if `document` is not a JSON object, or if no member is kept. A document
// that is truncated or malformed gives the members before that point.
std::string ProjectJson(const Value& document, const JsonMemberFilter& filter_member);

// The result points into `projection`.
Value CreateProjectionValue(std::string_view projection);
bool IsJsonProjection(const Value& value);
// Converts a member that SQLite extracted from a projection to what is known of the stored member.
Value DecodeProjectedMember(const Value& member);

}  // namespace coldpage
