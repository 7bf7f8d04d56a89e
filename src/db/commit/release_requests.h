#pragma once

// Asks a lease holder to release a database. A request is a hint: it can be lost or repeated, and
// only the manifest shows whether the release happened.
//
// A node is first asked through PeerClient, which is faster. Otherwise the request travels in the
// holder's lease.

#include "db/commit/engine_context.h"

namespace coldpage {

// In a lease, this precedes the database name of a request with ReleaseCondition::kPreempt.
inline constexpr char kPreemptionPrefix = '!';

// Succeeds once the holder has the request, or has ended. Revokes a holder that is not running.
// Blocks for a few seconds, or until `should_stop` is true. After kUnsupported, do not retry.
Status RequestRelease(EngineContext& engine, const LeaseRecord& holder,
                      const std::string& database_name, ReleaseCondition condition,
                      const std::function<bool()>& should_stop = nullptr);

}  // namespace coldpage
