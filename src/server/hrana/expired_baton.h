#pragma once

// libSQL's Rust client, which its native packages wrap, replaces its baton only after status 200.
// With HTTP errors alone, every call after the end of its stream would fail. The packages also send
// ROLLBACK after any error of a transaction, and an error of that would hide the original one, such
// as COMMIT_OUTCOME_UNKNOWN. Both hold for a transaction of the client in serverless_client.h.

#include "server/api/pipeline.h"

namespace coldpage {

// If `response` is STREAM_EXPIRED, or any HTTP error of a lone ROLLBACK, returns a reply that lets
// the client start a new stream, unless its next statements could be the rest of the lost
// transaction. The caller must then close the stream. A success hides no loss of the serverless
// client's settings: it has a baton of `node_id` that gets STREAM_EXPIRED.
std::optional<HttpResponse> ResetExpiredBaton(const Pipeline& pipeline, std::string_view node_id,
                                              std::string_view database_name,
                                              const Result<HttpResponse>& response);

// Returns a success for a lone ROLLBACK without a baton, since a failed COMMIT has closed its
// stream.
std::optional<HttpResponse> AcceptRollbackWithoutStream(const Pipeline& pipeline);

}  // namespace coldpage
