#pragma once

#include "server/query/pipeline_executor.h"

namespace coldpage {

// Returns Hrana's PipelineRespBody, or the lines of a cursor. `baton` is empty for a closed stream.
HttpResponse EncodePipelineResponse(const Pipeline& pipeline, const PipelineOutcome& outcome,
                                    const std::string& baton);

// The JSON parsers of libSQL's Go and Rust clients reject a whole response that holds 1e999, and
// accept no other number as an infinity. For those clients, this replaces each infinite float by
// SQLite's text for it, "Inf" or "-Inf", which both languages convert back. The Rust client
// also keeps the autocommit state from before a close, so that is replaced by true.
void AdaptResponseToClient(const ClientProfile& client, HttpResponse& response);

}  // namespace coldpage
