#pragma once

// libSQL's Rust client, which its native packages wrap, replaces its baton only after status 200.
// With HTTP errors alone, every call after the end of its stream would fail. The packages also send
// ROLLBACK after any error of a transaction, and an error of that would hide the original one, such
// as COMMIT_OUTCOME_UNKNOWN.

#include "server/api/pipeline.h"

namespace coldpage {

// For a pipeline whose stream has expired. Returns a reply that lets the client start a new stream,
// unless its next statements could be the rest of the lost transaction.
std::optional<HttpResponse> ResetExpiredBaton(const HttpHead& head, const Pipeline& pipeline);

// Returns a success for a lone ROLLBACK without a baton, since a failed COMMIT has closed its
// stream.
std::optional<HttpResponse> AcceptRollbackWithoutStream(const HttpHead& head,
                                                        const Pipeline& pipeline);

}  // namespace coldpage
