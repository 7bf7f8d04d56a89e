#pragma once

// libSQL's Rust client, which its native packages wrap, replaces its baton only after status 200.
// With HTTP errors alone, every call after the end of its stream would fail.

#include "server/api/pipeline.h"

namespace coldpage {

// For a pipeline whose stream has expired. Returns a reply with that error and a null baton, unless
// the client's next statements could be the rest of the lost transaction.
std::optional<HttpResponse> ResetExpiredBaton(const HttpHead& head, const Pipeline& pipeline);

}  // namespace coldpage
