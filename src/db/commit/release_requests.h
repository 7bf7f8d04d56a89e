#pragma once

// Asks a lease holder to release a database. A request is a hint: it can be lost or repeated, and
// only the manifest shows whether the release happened.
//
// A node is first asked through PeerClient, which is faster. Otherwise the request travels in the
// holder's lease, or for the previous release in the key releases/<node_id>.

#include "db/commit/engine_context.h"

namespace coldpage {

// In a lease, this precedes the database name of a request with ReleaseCondition::kPreempt. Earlier
// releases refuse that as an invalid name.
inline constexpr char kPreemptionPrefix = '!';

// Succeeds once the holder has the request, or has ended. Revokes a holder that is not running.
// Blocks for a few seconds, or until `should_stop` is true. After kUnsupported, do not retry.
Status RequestRelease(EngineContext& engine, const LeaseRecord& holder,
                      const std::string& database_name, ReleaseCondition condition,
                      const std::function<bool()>& should_stop = nullptr);

// Calls `release_database` for each request of the previous release to this process, which has no
// URL. Returns at shutdown, or when the upgrade is finalized.
void PollPreviousReleaseRequests(EngineContext& engine,
                                 const std::function<void(const std::string&)>& release_database);

}  // namespace coldpage
