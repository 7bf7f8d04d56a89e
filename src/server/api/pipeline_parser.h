#pragma once

#include "server/admission/memory_budget.h"
#include "server/api/pipeline.h"

namespace coldpage {

// Spare capacity in the body that saves ParsePipeline a reallocation.
inline constexpr size_t kJsonPaddingBytes = 64;

// Parses Hrana's PipelineReqBody, or with `is_cursor` its CursorReqBody. Changes only the capacity
// of `body`. Errors are kInvalidArgument and kLimitExceeded.
Result<Pipeline> ParsePipeline(std::string& body, bool is_cursor);
// The same, but first charges `account` for the parser. The charge for the result stays.
Result<Pipeline> ParsePipeline(std::string& body, bool is_cursor, MemoryAccount& account);
// Returns the text of the object that is the field `name` of the object `body`.
Result<std::string_view> FindObjectField(std::string& body, std::string_view name,
                                         MemoryAccount& account);

}  // namespace coldpage
