#pragma once

// Asks a live lease holder to release a database. A request is a hint: it can be lost or repeated,
// and only the manifest shows whether the release happened.
//
// A node is asked through PeerClient. A holder without a URL polls the key releases/<node_id>,
// which contenders overwrite.

#include "db/engine_context.h"

namespace coldpage {

// Blocks for about a second at most.
Status RequestRelease(EngineContext& engine, const LeaseRecord& holder,
                      const std::string& database_name);

// Calls `release_database` for each new request to `lease`, until the engine shuts down.
void PollReleaseRequests(EngineContext& engine, const LeaseOptions& lease,
                         const std::function<Status(const std::string&)>& release_database);

}  // namespace coldpage
