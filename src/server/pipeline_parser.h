#pragma once

#include "server/pipeline.h"

namespace coldpage {

// Spare capacity in the body that saves ParsePipeline a reallocation.
inline constexpr size_t kJsonPaddingBytes = 64;

// Parses Hrana's PipelineReqBody, or with `is_cursor` its CursorReqBody. Changes only the capacity
// of `body`. Errors are kInvalidArgument and kLimitExceeded.
Result<Pipeline> ParsePipeline(std::string& body, bool is_cursor);

}  // namespace coldpage
