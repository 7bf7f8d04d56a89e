#pragma once

#include "server/pipeline_executor.h"

namespace coldpage {

// Returns Hrana's PipelineRespBody, or the lines of a cursor. `baton` is empty for a closed stream.
HttpResponse EncodePipelineResponse(const Pipeline& pipeline, const PipelineOutcome& outcome,
                                    const std::string& baton);

}  // namespace coldpage
