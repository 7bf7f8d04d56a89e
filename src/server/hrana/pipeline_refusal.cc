#include "server/hrana/pipeline_refusal.h"

#include "server/query/pipeline_encoder.h"
#include "server/sessions/baton.h"

namespace coldpage {

HttpResponse EncodePipelineRefusal(const Pipeline& pipeline, const ApiError& error,
                                   const std::string& baton) {
  Pipeline refused{.is_cursor = pipeline.is_cursor, .client = pipeline.client};
  for (const StreamRequest& request : pipeline.requests) {
    refused.requests.push_back({.type = request.type});
    if (request.type != RequestType::kGetAutocommit || !pipeline.client.IsServerless()) {
      refused.requests.back().error = error;
    }
  }
  PipelineOutcome outcome{
      .autocommit_states = std::vector<bool>(pipeline.requests.size(), !IsTransactionBaton(baton)),
      .executed_request_count = pipeline.requests.size()};
  if (pipeline.is_cursor) outcome.statements.emplace_back().error = error;
  return EncodePipelineResponse(refused, outcome, baton);
}

}  // namespace coldpage
