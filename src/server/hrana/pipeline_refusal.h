#pragma once

#include "server/api/pipeline.h"

namespace coldpage {

// Returns a reply with status 200 and `baton` for a pipeline that does not run. Its requests get
// `error`, except that the serverless client gets the autocommit state of `baton`.
HttpResponse EncodePipelineRefusal(const Pipeline& pipeline, const ApiError& error,
                                   const std::string& baton);

}  // namespace coldpage
