#pragma once

// Access to the request records of a database, apart from the commits that carry them.

#include "db/engine/engine.h"
#include "db/manifest/request_records.h"

namespace coldpage {

// Sets `request.lookup` from the newest records that this process knows. The open commit queue, or
// else the next, also admits the request, which then does not expire while it waits or runs. Does
// not block.
Status AdmitRequest(Engine& engine, const std::string& database_name, TrackedRequest& request);

// Saves a manifest, after which no other copy of the request commits, and sets `request.lookup`
// from it. An absent id gets an empty record. Requires that `request` has not committed. Blocks.
Status FenceRequest(Engine& engine, const std::string& database_name, TrackedRequest& request,
                    bool holds_writer_lock, Duration lock_timeout);

}  // namespace coldpage
