#pragma once

// The client side of Hrana 2 over HTTP, with the requests that @libsql/client sends.

#include "tools/bench/answer.h"

namespace coldpage::bench {

// Returns the body of a pipeline: `execute` for one statement, or else a transactional `batch`.
std::string BuildPipelineBody(const TraceRequest& request, bool is_write);
// Returns kCorrupt if `body` is not a reply to BuildPipelineBody(`request`).
Result<Answer> ParsePipelineReply(const TraceRequest& request, std::string_view body);

// Returns the number in "`metric`;dur=N" or "`metric`;desc=N" of a Server-Timing header, or zero.
double GetServerTiming(std::string_view header, std::string_view metric);

// Accepts input with or without padding.
std::string DecodeBase64(std::string_view text);

}  // namespace coldpage::bench
